# Audits

## The page and the command line

An independent reader found 7 faults, each on real peers, and one loose test. One more fault was known. All are mended, each with a test, but for one.

| Seen | Cause | Fix |
|---|---|---|
| An import that opened tank 2 opened tank 1, with no warning. | Words were matched across lines, and a colleague had added a look-alike line beside one that they changed. | Words merge only where each old line has one new line. |
| The same, between two peers that are apart. | The edit that `import` sends is a diff by word, and a file does not say which line is which. | Open, and a stated limit. Replacing whole lines would strand every late edit to them. |
| `export` overwrote a user's own file, just after `import` had advised an export. | Any file without a base was taken for the remains of a stopped export. | It notes the hashes of what it writes. |
| `export` replaced a good backup with what was left of a damaged document. | Mending in place had made such a document readable. | It refuses that file. |
| An impostor got the token. | The proof covered only the dialled address, on which the peer could start while the client waited. | It covers both ends. |
| `append` dropped what it had read when its input failed, as when an instrument is unplugged. | The error was returned before the rest was sent. | It saves, and then fails. |
| `append` saved nothing of lines that end in a carriage return, until it had 1 MiB. | It knew only line feeds. | It knows both. |
| The page dropped a delete of text that an old disk lacked. | Missing text was taken for deleted. | [It asks the peer](typing-by-id.md#a-delete-of-text-that-is-not-there), and lists the delete. |
| `replica-fuzz.test.ts` passed a planted replica that lists typing which has a place. | It had been loosened to accept anything on the list. | Typing may be listed only after a gap that took both its neighbours. |

**Suspicions left,** from reading alone. A signed-in browser gives the token to whatever takes the port. `export` from an old disk that
has not caught up writes older text over a backup. Both are stated as limits. Something that holds the port and says nothing
makes a command wait for ever. A file of an export that has got another owner is, if imported by itself, named as if it were in no export.

**What held.** The page's placing by id, now with line ends among the typing: 2,000 runs, with 123,586 edits and 8,813 line ends.
Only one line end is on its way at a time, and no run has an old disk. A retired laptop's editor is read-only. By reading: retries and
drafts, stopped imports, names and links.

## The council and administration

An independent reader carried out every procedure in [the operator's guide](../docs/operating.md) with the command line, on real peers with
clocks at ten times their speed. Meanwhile a ship ran in a network namespace of its own, with an edit made at sea, and it came back at the end.
The fleets of two had no ship. `status` was read after each step.

| Procedure | Result |
|---|---|
| Two laptops: default ports and folders, real clock, cable pulled | Held. |
| As a service | `systemd-analyze verify` passes the unit. It was not run, for want of a running systemd. The guide now says how to give commands to it. |
| Invite and join; a taken name, and joining again | Fault 4. |
| Rename, new site, new address; a taken name | Held. |
| Voters: named, automatic, replaced, away | Faults 6 and 7. |
| Policy: change, never, removal of the ship and its return | Held, but for fault 11. |
| Remove, preview, remove oneself; retire and replace a laptop; revoke; switch both on again | Held, but for fault 5. |
| Undo by `export` and `import --replace`; restore a folder; lose `data/`; run a copy; new token | Held. |
| Move all the voters; lose the data of most | The first held. Fault 3. |
| Restore the founder's first backup | Fault 2. `--find-again` held. |
| Lose `key`, and then its spare too; `doctor`, `--salvage`, join anew, import | Held, but for fault 9. |
| The same damage on all three voters: `losses`, `give-up`, `import --replace` | Held, after the advised `restore-council`. The ship finds its edit in `losses`. |
| A lost council; one that works; a fleet of two with one dead | Held. |
| A lost cut, written off by a second `restore-council` | Held. The ship's edit kept its place. |
| A fork; the whole shore restored from one backup | Faults 1, 8, 10 and 12. |

That found 12 faults. None is in the agreement itself: they are in what a person is told to do. `processes/guide.rs` and `lost_council.rs` test
1, 2, 4 to 6, 9 and 10. The rest are wording, or open.

| | Seen | Cause | Fix |
|--:|---|---|---|
| 1 | After a fork, the advised export was imported with "no changes", and that side's edits were left behind. The same goes for a retired laptop's. | A file equal to its base has nothing to import, whoever made the base. | A base names its peer. If that one is not in contact, `import` warns of the lines that the document lacks. The guide has the steps. They are still copied by hand. |
| 2 | A founder on its first backup was advised to restore the council, which forks a living fleet. | The advice left out `--find-again`. | It says that first. |
| 3 | Voters that had lost their data advised a restoration, which shuts out the one that kept its own. | "No old backup" was true of an empty disk. | Only for data that was moved, or peers that can never come. |
| 4 | A peer that was refused a name, and took another, stayed at the site of the name's owner. | The site defaults to the name, and was kept. | It follows the name. |
| 5 | Once a laptop was replaced, its key could not be revoked: the name means the new one. | Peers were given only by name. | A key may be given. |
| 6 | `voters` with an absent ship said "Agreed", and nothing showed that its seat was waiting. | Named voters were not in the API. | `voters` shows them. |
| 7 | `voters ada` was said to let one of two remove the other. After a restart it does not. | The guide. | It says so. |
| 8 | `restore-council` left out its warning about peers that heard more, just when voters were missing. The guide blamed forks on living councils alone. | Wording. | Both say it. |
| 9 | A start without any key gave no advice, and `join` in the old folder suggested `--find-again`. `doctor` spoke of a lost key when it was sound. | Wording. | Mended. |
| 10 | A forked peer was also listed as out of contact, with advice to check the link. | Two waits for one peer. | One. |
| 11 | `policy --warn-after 10d` advised setting `--warn-after`. | Wording. | Mended. |
| 12 | A peer that wrongly restored the council, and retired the voters as advised, never says that it has forked from them. They do. | A retired key is not believed, and retiring is how the notice is ended. | Open, and a stated limit. |

**Suspicions left.** After a restoration, `reach` went back from `another-site` to `this-peer`, and said so until the next checkpoint, since a claim makes links forget
what they delivered. It errs on the safe side. Naming one absent voter shrinks the council to its leader before that one is back. While an idle
council is stuck on a voter's restart, only the voters say so. The
fuzzer takes most causes that need a person, such as a fork or a lost cut, to be true without looking, and cannot judge the wording of any.

**What held,** by reading: the checks on motions, petitions and their repeats, seating, confirmation, the policy's limit, fork detection and the write-off.

## Limits, thin links and strangers

An independent reader found 5 faults, each in a scripted test that failed, and none on real peers. Two that were known are mended with them.

| Seen | Cause | Fix |
|---|---|---|
| A base of five minutes never reached a laptop that was shut every two. | A peer that wakes subscribes afresh, so as to trust nothing old, and that dropped the base. | [A base goes on from where it was.](limits.md#going-on-with-a-base) |
| The same, if the laptop was switched off (known). | What had come was only in memory. | The same. |
| A relay at 2 kbit/s sent nothing to its last neighbour once the others were cut off. The fuzzer found it, with every fleet made thin. | Probes wait for no pacer, and three a second fill that link. | On a very thin uplink they take turns with data. |
| One host with no key kept every new caller out, members too. | It held all 256 handshakes, and further ones were ignored. | The most crowded host gives way. An IPv6 /64 is one host. |
| Strangers at many addresses, or at a newcomer's own, pushed it out (known). | The transport could not tell it from them. | Its first knock shows the ticket. |
| A revoked key added an entry to every peer's ledger with each byte that it sent. | Its request to return was passed on, and the council recorded the denial. | Its neighbour denies it. |
| A revoked operator's ticket held every newcomer's place. | The network's list of tickets went by expiry alone. | It goes by the issuer too. |

**Still open,** and stated as limits. A member can stop inserts in a document with a clock right at the ceiling, and again after each entry:
any rule that lets honest inserts pass it lets the liar pass too. A member or a removed peer can send a costly subscription: an honest
one has no bound to refuse at. A base may begin again if its sender restarts, and one change or ledger update does with any new link. From
reading alone, a stranger's greeting can put a wait into `status`. The fuzzer's bases are mostly too short for their senders to be interrupted.

**What held.** By reading: custody, backlogs, dates, `Repeat`, and all that crews send are dropped undecoded from an untrusted key. Renames, give-ups,
write-offs and uptimes travel only in the ledger, or between members. A voter on a thin link got its base through six claims.

**The checks.** Every rule that had been replaced for these four issues was read against the old one, and six excused too much. They were a
socket opened during a recovery (for as long as it stayed open), the keystrokes before a lost one in its run, a doubled report of a revoked peer's
text, `joining` for a newcomer's open document, `reach` before a peer had moved, and a write-off in a fleet that had lost nothing.

## Disks and start-up

An independent reader found 12 faults. Ten are mended, each with a test, and two are stated limits. The first and the two of `doctor` were seen on real peers,
the next three on real files, and the rest in memory. All but the first, the contacts and those of `doctor` need damage that gets past parity and copies.

| Seen | Cause | Fix |
|---|---|---|
| With an older `blobs.parity` beside a sound table, a start undid saved edits, and said nothing. | After a small flush each stripe differs in one page, so all could be "mended". | The table counts its commits, and the newer wins. |
| One flipped bit cut the end off a journal, and nothing said so. | It was in redb's length of a value, and the cut fell between two blocks. | Each blob ends with its length. |
| Reading a damaged table ended the process, as `doctor` would. | redb commits as it closes, and panicked twice over. | It is closed without that. |
| Damaged contacts were taken for an edit, or replaced by older ones. | Their spare was renewed only at a start. | It is written with them, and nonsense is damage. |
| `doctor` said that a sound peer had lost its table. | A file called `log` made the peer's folder pass for `data`. | It looks for `data` first. |
| `doctor` said that all was sound, and the peer could not start. | It did not read the settings. | It does. |
| A lost edit was never named, so its retry would be called saved. | The check of receipts waited for a ledger, and a restart forgot that it was due. | That is on the disk. |
| A peer panicked at a start. | An unfinished delete outlived its document. | It goes with it. |
| A start left a damaged note of progress, for which the scrub restarts the peer. | The list of notes to check lacked the newest. | All are checked. |
| A peer sent a crewmate the same empty base without end. The new draw below found it. | It had lost its checkpoint, and a large document at checkpoint 0 counted as empty. | It sends no base that is incomplete. |
| A lone voter that loses an edit of its own cut must give the document up. | Nobody else has a base that new. | Open. Its sound text is in the report. |
| A document that is damaged on the leader at a write-off keeps everyone else `rejoining`. | They must take every base from it. | Open. Giving it up frees them, and hands each its text. |

Two wrong answers to retries were mended later. After a document was given up, a retry of an edit in the cut was told "saved", since the cut's ids stay held.
Those receipts now go with the text. To drop only the damaged edits' would need the cut of an old base, which nobody keeps, and edits outside the cut
were all treated as lost already. And a peer that had lost its checkpoint called its folded edits lost (seed 827030077). What a cut covers now counts as kept.

Fresh seeds then found four more, each of damage together with other trouble:

| Seen | Cause | Fix |
|---|---|---|
| Reports of losses were gone, and nothing said so (27737054). | One copy had vanished and the other was unreadable, which read as an empty slot. | That is a hole. |
| Sound edits were lost after both heads were damaged under a running peer (27744837). | A flush emptied the older log before the new head was durable, and a power cut followed. | It checks the head first, and if that is damaged, waits for the new one. |
| A peer waited for good for a document that its parent had got back (27735502). | Saying "missing" counted as having sent the base. | It stays owed. |
| A revoked ship never reported the edits that a shipmate had brought home (3289093570). | It waited for its damaged document, which nobody would send it. | It reports without. |

A lost cut was never written off (1953902904), because two gateways asked each other for a link every 25 s and both refused. A late repeat then made
a link for a moment, so the leader was never starved for long. A random pause after a refusal did not part them, since the next round of knocks came later than that.
Now the lower key gives way.

The second and third in the first table were found by putting back a test that had been replaced by a weaker one: twelve flipped bits among the keys of each page, not one in every other page.

**The checker's rules** were too wide in six ways. All are now narrower.

| It excused | Now |
|---|---|
| Text handed back in any report, less what anyone ever deleted | In a report without a name, less what that disk could read a delete of |
| A loss, by any report about the document, even an older one or one of another edit | A later report, or one that names the edit |
| Whatever the peer's own decoders could no longer read | A flipped bit may spoil one own edit |
| An unfinished delete for good, if the lost commit that held its target counted as one that might have held the note | Only a later loss does |
| Every right neighbour and every needless `moved`, once any disk was damaged | Only once there has been a patchwork |
| From outside, edits within 1 KiB of damage to the table | Within 128 bytes |

The fuzzer lost a document's name in 3 seeds of 600, so the rule for text handed back hardly ran. It now hits both copies of what is kept twice, and loses one in 43 of 1,500.
Two excuses remain wider than the promise, and apply only past parity: others' changes that share a block with a damaged one or lean on it, and
all reports from before a lost commit.

**Suspicions left,** from reading alone. A flipped key in the table can make up a slot that no start mends. A `data` that is a mount point cannot be made anew.
Settings that are edited under a running peer have no spare until its next start.

**What held.** All 15 scripted faults of the issue, on real peers. The 14 that damage the table or a log, or meet a full disk, hold too with the parity deleted or both logs
damaged. A damaged ship that is retired or revoked gets its sound edits back. `doctor --salvage` writes out documents whose names clash as paths.

## Removal, return and reports

An independent reader found 7 faults, all in the simulator or by reading, and three wrong checks. One fault came of mending the first.

| Seen | Cause | Fix |
|---|---|---|
| `exact`, of a delete that the fleet had made already. Two seeds. | A shipmate's claim had forecast `exact`. The author looked only when it let the change go, and by then cleanup had taken the markers. | [One moment](someone-is-always-away.md#one-moment-to-look) at which every returning edit is looked at. |
| `exact` over an earlier `already-gone`. One seed. | Damage stranded the change, and it was reported afresh. Only `moved` outlasted a later `exact`. | Nothing that was found becomes `exact` again. |
| `moved`, of an edit that kept its place. | The new look took an anchor that damage had taken, and that a shipmate had yet to bring, for a purged one. | Only what a cut holds can have been purged. |
| `exact`, though a member had deleted the text first. | That delete had reached the removed ship before any cut held it, and so passed for a shipmate's. | The own side is only those who were out of the fleet too. |
| The fuzzer failed a true `moved`. | A re-issue had given the insert a new anchor, which another peer deleted during a second removal. No text had shown the two together. | The check follows the anchors of re-issues. |
| `moved`, after a second removal, though only the author had deleted the anchor. | That delete was stranded and purged before the look, and so was not known as its own. | Each admission notes the own side of every document that is still owed a look. |
| The check failed two true reports. | The last holder of a damaged edit was away. And cleanup had passed a peer that was removed again, before its crew brought it up to date. | It waits for that holder, and knows that those markers are gone. |
| A revoked laptop never reported edits that a shipmate had delivered. | It waited for its damaged document to be mended, which nobody would do. | It reports without the document. |
| By reading: a refusal could outlive the delivery of an edit that had been renamed. | It was held against the cut under its first ids. | Its present ids. |

Five earlier fixes that only seeds had shown now have scripts, each seen to fail without its fix. So do the two above that first had none.

**Left open,** as stated limits. A retired or revoked laptop says `exact` of edits that merely arrived. A shipmate that is admitted again
exchanges nothing with the rest of its crew until they are too.

**Suspicions left,** from reading alone. The look at stranded changes reads all such documents in one poll, and was not timed on a large vessel.
Two others are settled in [the long tail](the-long-tail-of-reports.md#suspicions-from-the-audits).

**What held,** by reading: the dropping of a thief's text, the deferral of a removed crew, and the order of its links.

## Real networks

An independent reader listed what [the network](../docs/network.md) and [paths](../docs/paths.md) promise, and tried some forty cases that `rigs/networks` lacked. They were real peers
in network namespaces, behind the kernel's NAT, on 352 kbit/s and 700 ms unless it says otherwise, on a busy machine. Nearly all recorded each edit that a peer confirmed, and compared
every text with that record at the end. None was lost, doubled or changed: all 8 faults cost time, but for one that showed a secret.

| | Seen | Cause | Fix |
|--:|---|---|---|
| 1 | With the ship's UDP blocked and the shore's passing, nothing arrived in six minutes, no tunnel was tried, and `status` listed no address. | The shore's probes passed for answers. | The session tells the transport that it is stalled. 38 s. |
| 2 | After an outage on TCP, the ship's edits stood for two minutes. Once by chance, and then by design. | The same, in a tunnel whose two ends back off separately. | The same. 30 s. |
| 3 | Under 1,228 bytes with no ICMP, a peer that restarted or moved never connected again. | Neither a QUIC handshake fitted, nor a tunnel's segments. | Segments of 536 bytes. 13 s. |
| 4 | 140 idle TCP connections from as many addresses kept a member out for as long as they were held. | The "oldest" tunnel went by its id, which begins with the host. So the lowest address always gave way, and IPv6 before IPv4. | It goes by its number. |
| 5 | `status` showed part of a proxy's password, if that had an `@`, a `/` or a `#`. | That part was taken for the proxy's name. | It says where the proxy is set, and not what it is. |
| 6 | A proxy that agreed and then passed nothing cost 265 s after it was well again. | A tunnel that was opening barred the next, for five minutes. | For 40 s. |
| 7 | A fleet on one private network had no fallback to TCP. | Tunnels went only to public addresses. | They follow the plan's rule. 24 s. |
| 8 | After a fall from 352 to 2.4 kbit/s in a catch-up, the sender kept its rate for two minutes, and an edit to an open document took over 200 s. | A packet takes seconds, so the session stalls, and it took its own queue for another's. | [The rate follows](link-rate.md#a-fall-to-a-trickle) within 20 s. The edit's wait is [a stated limit](../docs/network.md#limits). |

Faults 1 and 3 have cases in `rigs/networks`, and 4 to 7 have tests in `make test`. Each was seen to fail without its fix. The fuzzer draws none of the first seven, since it has no transport.

**Left open,** as [stated limits](../docs/paths.md#limits). A stranger who sent 58 kbit/s of echoes to a station on 22/88 stopped its edits. A ration of replies would let any stranger
use up the members' share at a hub, and 88 kbit/s of anything fills that link anyway. A laptop whose proxy is on another network tries no tunnel without it, and
peers of one site try none at all. A path of 300 bytes passes short edits until the first long one, and `status` still shows contact. A taken TCP port is only in the log.

**Suspicions left,** from reading alone. A machine whose interfaces keep changing, as with containers, starts afresh each time, and so may never dial cheaply. A reply
to an echo can be forged from the local network, and buys a handshake there each time. UDP that is rationed to a trickle put the tunnel off for 47 and 67 s, and a little more might put it off for good.

**What held.**

| | Real; one run each |
|---|---|
| TCP, with UDP blocked and opened again in mid-transfer, or one of the two blocked at random | 27 s at most to the next edit |
| TCP after outages of 5 to 153 s; after a kill of either end; after 40 s of sleep | 3 to 12 s, but for fault 2; 6 to 14 s; 0.7 s |
| TCP with 3% loss; in a queue of 30 s on 22/88; behind mail that fills it | an edit in 3 s, 18 s and 50 s at most; a start behind the mail takes five minutes |
| TCP through a fall from 5,000 to 88 kbit/s in mid-transfer | the first edit in 39 s, and then 3 s |
| A proxy with an idle limit of 10 s; one that is stopped for a minute | 0.4 s; 1.2 s once it runs |
| 2.4 kbit/s; 100 Mbit/s | an edit in 1.7 s, and 10 kB in 43 s; 18 MB in 4.7 s |
| Caps of 50 and 100 kbit/s on a link of 5,000 | 48 and 97 |
| Three laptops with nobody to reach; one whose only way was TCP. Clocks at ten times their speed | 2.7 MB a day for all three; 2.0 |
| An IPv6-only peer and an IPv4-only one, through two hubs, with each restarted | 4.4 s at most |
| Two fleets with the same names on one network, which swap addresses; a stranger who forges announcements | no text crossed; 1.2 s |
| Two laptops that move six times between their ship and a network with no UDP | 27 s at most |
| 8,000 half-finished TLS greetings from one host; echoes, noise and unknown versions | 5 MB more memory and 128 sockets, and a member got in; no reply longer than its cause |

**Again,** after the last of these fixes, at c1d3027: thirty of the cases, and the 24 of `rigs/networks`. In the 23 that ran to a comparison, all 2,820 confirmed edits were on every peer, once.
Faults 1 to 7 stayed mended. After the fall to 2.4 kbit/s the rate followed, and an edit still took over 200 s. The first edit after the fall on TCP took 82 s, and one after a move 30 s.

## Two streams, the fitted tree and old copies

An independent reader found 4 faults, each in a scripted test on simulated peers, and none on real ones. None loses an edit or changes a text. Three are mended, each with its test.

| Seen | Cause | Fix |
|---|---|---|
| A voter's removal was never decided while guests kept asking to return. Two stolen laptops could have kept a seat that way. | A fix for a removal that waits for a guest had it give way to every guest's request. | It gives way only to one that has waited a minute. |
| Twelve strangers moved most of 60 idle sites, and gave the tree more layers. | The root counted all that it read as the load, and a stranger is read for 4 kB on each new link. | It counts only members. |
| A station on 352 kbit/s was found to have 12 Mbit/s, which would make it the hub. | Its path dropped long packets. So the filler took no time, and the short mark after it said that it had set out. | That mark is as long as the filler. |
| Typing took 70 s each way behind a paste of 1 MB at 88 kbit/s, in place of 1 s. | Someone else's claim came meanwhile. It waits for the bulk, and no change passes before it. | Open, and [a stated limit](../docs/network.md#limits). It need wait only if something in transit was withdrawn or renamed. |

**Suspicions left.** Merging a shipmate's old copy is one turn, and takes longer than in proportion: about 12, 50 and 430 ms for 1,000, 4,000 and 16,000 stranded keystrokes,
on a busy machine. From reading alone: no seed of the decoders' fuzzer has an old copy in it, and a shipmate's changes are not held to the size of one batch. A link that
lets a burst through and drops the rest may pass for a fast one.

**What held.** 2.4 million packets with wild offsets, islands and acknowledgements on both streams, from a member and from a stranger: no panic, no packet too long, and no more
read of the stranger than is allowed. Sixty histories at the usual thresholds, with pastes of up to 60 kB on 22 to 352 kbit/s, removals, cuts and power failures, kept every promise
through 6,884 beginnings of bulk, 580 claims and 64 merges. By reading: the order of bulk, subscriptions and `Holds`, the early join, the plan's arithmetic on any survey, and twins.

## The cures of the protocol's roots

An independent reader took receipts, notices, runs, names and the trash, giving up, old disks, the paged logs, the lock, and the conversion of d614c6e3's data.
They found 8 faults, each on real peers. Seven are mended, each with a test, and one answer is reworded. Five are in names, whose retries and collisions the fuzzer never meets: its clients hold identities.
Each case was run once before its fix, and with no control.

| Seen | Cause | Fix |
|---|---|---|
| `trash empty log` also destroyed an older `log`, with a ship's edit. | A name counted as naming every edited document that had it. | [Only if it can mean no other](bugs/emptying-took-an-edited-namesake.md). |
| A retry by name took effect again in another document, after a collision or two renames. | The peer worked out afterwards where a name had led. | [It writes that down](bugs/retry-by-name-reached-another-document.md). |
| After a lost disk, the retry of a rename moved another document. | It had neither a stub nor a run. | [A stub](bugs/retried-rename-moved-another-document.md). |
| A day after an edit was saved, its retry was told "had not saved this edit; send it again". | Its receipt had expired. | The answer speaks of the last 24 hours. No peer can know more. |
| `rm plan "plan (2)"` left the second, as `plan`. | The first deletion passed the name on. | [It looks all names up first](bugs/rm-followed-a-name-that-had-moved.md). |
| An emptied document that a removed ship had renamed was said to be kept. | One wording served deleting and emptying. | [It says that the text may be gone](bugs/emptied-document-was-called-kept.md). |
| After an upgrade, a document that had been given up and left empty was on some peers only. | It had no change to travel by. | [It gets one](bugs/empty-successor-was-on-some-peers-only.md). |
| After an upgrade and a lost disk, a bare retry was doubled in a document that had once been given up. | Its stub is filed under the old identity. | [The conversion passes it on](bugs/stub-from-before-an-upgrade-is-not-found.md). |

**Suspicions left,** from reading alone.

- A neighbour that is new since the start is told the digests of only the last four documents to rest. A difference in another stays unseen until that is next edited.
- A power cut in the middle of a commit may leave new inode times on both files of a log, with the old pages. A sound disk then counts as a copy, and an only voter waits for `restore-council`.
- An edit whose ids a write-off covers, and which it kept, becomes `absent` once a colleague deletes its text.
- `trash empty NAME` takes an edit that arrives after its operator has looked at the list.

**What held,** on real peers.

- Ten edits of a removed crew, with a mended typo, a shared footing and deletes that the shore had made too. Each had the outcome that the rule gives, through a rename and the reuse of the name.
  So they did when made by d614c6e3 and converted at sea, and when a shipmate brought them home first, though six were then `unchecked`.
- Fourteen harms to the logs and the tally. No harm to one file of each log lost anything. Every other loss was reported, or the disk counted as a copy, and no saved edit was called "not saved".
- A backup of format 7, put back over its converted folder. A second folder with a link to the same data, also with the file `lock` deleted.
- A member that missed 8,800 entries of a converted ledger, with claims and a retirement in it, saw no fork.
- A give-up across a rename at sea. An emptying by an old disk that had missed the restoration. Two first texts under one name, one of them renamed, which make a conflict.

Notices of a new order, the comparing of digests and deletes after a write-off were only read.

## Segments, the archive, folders, metered links, early readers, returns and syncs

An independent reader took these at d8b544b4, in one sitting, and wrote thirteen stories for them. That found five faults, each on real peers. The cases and the upgrade found three more. None loses text.

| Seen | Cause |
|---|---|
| A newcomer that was vouched for could read a document, but neither list nor search. | Lists waited for its admission. |
| [`shown` was true of an edit in a folder that the peer had dropped](bugs/shown-in-a-folder-that-is-not-held.md). | A partial peer's version has ids that it never saw. |
| [After `folders add` at sea, no document could be renamed or deleted](bugs/renames-wait-for-another-folder.md). | The names waited for every chosen folder. |
| [A pause on a full disk was gone after a restart](bugs/pause-on-a-full-disk-is-forgotten.md). | It was answered before it was written. |
| [At a silent site, an empty disk did not talk to its shipmate](bugs/silent-to-its-shipmate-after-a-lost-disk.md). | Only the roster says who is a shipmate. |
| [Large pastes fill a small volume for good](bugs/large-pastes-fill-the-disk-again.md), as they did not at d614c6e3. | Not traced. |
| [A return to 2,000 documents stops the peer for 20 s](bugs/reports-of-many-documents-stop-the-peer.md), as it did not then. | Each document walks all receipts, in one poll. |
| [A shipmate showed two edits of one author in the wrong order](bugs/shipmate-shows-a-passing-order.md), for 0.4 ms. | Not traced. |

All five lie where a new feature meets an old one that it did not change: lists, `shown`, names, a full disk, a lost one.

**Suspicions left,** from reading alone.

- Replacing a base deletes the segments that no manifest lists. If another document's manifest is damaged just then, its sound segments go too, and no salvage has them.
- `folders_arriving` leaves out a document that was moved into a chosen folder and is not joined yet. An `export` at that moment succeeds without it.
- A clock that is a month wrong has a site count another month's bytes, and so spend past its budget.
- An erasure counts its author as an operator whatever became of it since. That is right for a retired one, and lets a thief's order stand once a cut has it.

**Wrong guesses.** A revoked laptop cannot pause its site. A backup of the inviter cannot revive a used ticket, since the history counts its uses (read, not tried). An empty disk beside a partial peer answers 503, and never 404.
Two sites that both have budgets still find each other.

**What held,** on real peers under load.

- 400,000 characters typed and deleted in one document while two sites were away and typed in it, with kills during their returns and a harmed table. Nothing outside says whether segments were used, but that is six times their threshold.
- 800 starts, and then a return, a newcomer and a lost disk.
- Folders that were added, dropped and moved between, through removals, power cuts, damage and a write-off.
- A removed reader brought a dead shipmate's edits home.
- A silent site sent no byte, through kills and its removal, and `usage` was within 3% of the relay's count.
- An erasure reached a ship that heard late.

By reading alone: the log's thread and the gate, the marks of `Syncs`, a step's cut and checksum, the archive's generations, and suspect ids after a claim. The merging of old copies and the coding of segments in `crates/text` were not read.

## Padded logs, shared coders and sticks

The product's changes from b400a554 to 799f2bb8, and then 48c46059 and a64fd9fa, by a reader who wrote none of them. [The changed checks](changed-checks/since-b400a554.md) have their own verdicts.
Nothing was found that loses an edit. Text that had passed its seals was called fresh ashore, and that design has since been taken out.

**What held,** on real peers at 799f2bb8.

- 30 kills and power cuts, with one harm to a log after most cuts. 22 of those logs ended in a padded commit. None of 3,372 saves was lost, nor any of 4,831 in 60 rounds on an earlier build.
- Sticks that were full or copied, and that met a partial peer, an old disk or an empty one. On an earlier build, also an exFAT image. After an old or empty disk, reads wait another 30 s though `stick` has said that it is done.

The shared coder, and packets that pass a typist's sync, were read, and had no trial of their own.

## Handbooks, the idle mirror, choices and the swap file

An independent tester tried e1ec58cc and the changes that followed it, on real peers, on a machine with a load of about 100. That found 7 faults.

| Seen | |
|---|---|
| A side that knew only its line overwrote a look-alike line, in 1 of 142 choices beside a manual that was pasted anew. | It came with 8f791123, which is [taken out again](choosing-a-side.md), and was never released. |
| After two equal choices and an entry, a side lacked a word that everybody had kept, and choosing it deleted that word. | [Mended](bugs/a-side-lacked-a-word-that-went-as-a-spare-copy.md). Also at 5d386a62. |
| The same story leaves a stray copy of a word, under a conflict. | [Open](bugs/an-entry-after-two-equal-choices-raises-a-conflict.md). |
| [Links to tabs, and pictures in figures](bugs/handbooks-tabs-and-figures-were-misread.md): two faults. | Mended. |
| [Other marks stay as text](bugs/some-marks-of-handbooks-stay-as-text.md). | Open. |
| [A killed export leaves a hidden draft](bugs/a-killed-export-can-leave-a-hidden-draft.md). | Open. |

**What held.**

| | |
|---|---|
| ExpressLRS's handbook (MkDocs): 84 documents, 352 attachments | Exported byte for byte on another peer. All 73 pages were opened: 303 boxes and 407 pictures were drawn. |
| Another student's vault (Obsidian): 838 and 1,048 | The same, but five names with `?`, `"` or `>` come out [spelt for Windows](../docs/files.md#names). A sixth of the pages were opened: 527 boxes, and all 195 pictures. |
| Both oracles of attachments | Seeds 907310000 to 907313000. |
| `rigs/attachments.py`, one run each | 10 MB took 1.068 times their size, and 1.069 with outages, which swallowed another 0.024. Text's p99 rose from 0.555 to 0.575 s during the first 61 of 100 MB. The sender peaked at 29 MiB for 10 MB, and 31 for 1 GB. |
| Attachments across nine kinds of crossed rename; 12 renames retried after a kill | No bytes lost, and both peers alike. |
| `mirror`, from rest, in 19 stories | Ten ways to save, folders moved and swapped, rotation, git, a full queue of notices, an old disk, and 32 kills. None missed a change. |
| `import` and `export` that pass over files | 3,600 random steps gave the same texts, files and messages as at f6d0a51f. 284 kills in mid-run, and a full disk, lost and doubled nothing. |
| 850 documents, changed and then settled on two or three peers apart; four stories on the page | No added line was lost. The second fault above is from these. |
| The swap file, with 1.6 million starts and three typists | Kills, a full and a read-only disk, a live backup, and the file cut short or overwritten. Of 6,262 saves one was lost, which only the disk had that was wiped for the backup. |

The changed checks of crossed attachments, old disks, invented words, written-off deletes and backups were read against their diffs. None excuses a fault that the old one caught.
The first leaves one thing unsaid: its oracle now counts a stray's second line as emptied, once an operator has emptied the trash of it.
