# Parcels belong to a site

**Problem.** The manual said that any laptop can unpack, and that one laptop's pack speaks for all. That held for text, among laptops with every folder. An independent test found nine ways in which it did not.
All had one root: what is known of the other site, which folders are served and which files are wanted all lived on one laptop.

**Invariant.** Whichever laptops pack and unpack, everything that the site holds and asks for crosses, and what cannot is named.

The options were weighed by argument. Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does the packer learn what a shipmate has unpacked? | A *bulletin* for each other site: its last word, receipts and roll call. Shipmates keep the latest whole, and pass it on when they meet. | Handing the request to the gateway. It changes when a laptop is shut, so the state must be shared anyway, and a pack of 64 MiB would cross the LAN within one request. Passing each parcel to all shipmates misses those that sleep. |
| Which bulletin is the latest? | The one that has read the highest stamp, and then the one changed most often. | A counter alone: a laptop that once unpacked fifty mails would outrank newer news. |
| Two laptops each have some pieces of a long bundle | A range is acknowledged only if all have it, and each pack is cut at other places. | Each laptop's own receipts: with strict turns, the two get the same halves for ever. Pooling the pieces would finish a bundle outside any `unpack`, where nobody takes its enclosures. |
| The laptop that does the post lacks a shipmate's folder | It holds that for three days, by the gateway's own mechanism. Shipmates tell each other what they need. | Going by what its parent holds: each would then keep a dropped folder for the other's sake. |
| A folder is renamed at the base | The camp tells what its user has asked for, and the base works out what that has become. | Waiting for the camp to seek it. That is one more exchange, or a week, in which it can add nothing there. |
| A request for a file that the reader lacks | It becomes the reader's own, with a count of the parcels that it has taken. | A line in the fleet's table, which every metered site would pay for at each Fetch. Without the count, two shipmates would keep a withdrawn request alive between two sites. |

A laptop that is still fetching a shipmate's folder holds no checkpoint from a parcel. A folder can be joined only from a list that is as new, and the shipmate's would then be too old.

**A wrong guess.** The first version always told the packer's own holdings. In 3 of 450 random stories a camp then stood still: one laptop had got ahead while its shipmate, with more folders, slept.
Neither could serve the other, and an answer that was made for one was of no use to the other. A laptop that unpacks in vain now leaves its holdings in the bulletin, and the next pack tells those.
With each job kept by one laptop, 10 of 500 stories still stood still. The two can differ in single documents' checkpoints alone, and a shipmate cannot get on without a folder that it has yet to drop. Both now count.

## Figures

A paste of 40 kB takes 20 mails of 2,000 bytes. One is lost, and the other two laptops carry the answer. The next pack had all 20 again, and now has three at most.

## Checks

`parcels_alone_bring_every_laptop_its_folders` draws choices of folders, moves, sleeping laptops, and lost and late parcels on the real core.
The oracle of attachments draws parcels between any laptops, tight disks, and laptops that are replaced as soon as they warn of nothing.

| Stories | Fresh seeds | Failed |
|---|--:|---|
| On the real core | 600 | One: the camp was in step after the fifth exchange, and its acknowledgement needed a sixth. |
| The oracle with parcels, first run | 3,000 | Ten. In nine its model lacked the core's fetching of shipmates' folders. One is [open](bugs/spared-bytes-can-stay-with-no-line.md). |
| The same, with that in the model | 3,000 | None |
| Its three other kinds | 3,000 each | None |

Before a retired laptop ceased to count as a copy, the oracle found a false "safe" in 2 of its first 200 seeds.

## Not done

- A laptop's motions leave only in its own parcels.
- A site's last word is that of one laptop. One that packs while its shipmates sleep speaks only for itself, until the next pack.
- A thousand requests that nobody can meet keep later ones out of a pack.
