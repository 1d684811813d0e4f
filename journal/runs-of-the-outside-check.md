# Every run of the check from outside

All on real processes, as [promises.md](../rigs/promises/README.md) describes: 7,680 runs and 75,583,243 saved edits, of which 160 runs failed.

**At `3f6ffeb`, 340 runs with 3,603,341 saved edits broke no promise.** 180 of them were heavy, and six long.
The runs of batch 61 are not among those: we deleted their folders by mistake while they ran.

| Batch | Commit | Seeds | Runs | Saved edits | Failed |
|--:|---|---|--:|--:|--:|
| 1 | `4f5cf56` | 0–4 | 5 | 46,278 | 5 |
| 2 | `4f5cf56` | 5–14 | 10 | 80,932 | 9 |
| 3 | `28e0a63` | 15–44 | 30 | 260,255 | 28 |
| 4 | `3d71819` | 45–59 | 15 | 108,475 | 14 |
| 5 | `d9e8388` | 0–59 | 60 | 483,584 | 3 |
| 6 | `0dc2aab` | 100–159 | 60 | 544,433 | 4 |
| 7 | `4cf3074` | 200–359 | 160 | 1,511,988 | 0 |
| 8 | `c2e54c6` | 0–89 | 90 | 725,422 | 1 |
| 9 | `febac09` | 1000–1104 | 105 | 842,778 | 1 |
| 10 | `febac09` | 400–639 | 240 | 2,235,831 | 8 |
| 11 | `6e92291` | 2002–2007, 2009, 2060–2069, 2120–2130, 2133–2134, 2136, 2180–2189, 2191–2193, 2195, 2197 | 46 | 374,432 | 4 |
| 12 | `ee664cd` | 2000–2089 | 90 | 799,842 | 7 |
| 13 | `ee664cd` | 2000–2239 | 240 | 2,281,741 | 3 |
| 14 | `c1638f9` | 2000–2239 | 240 | 2,323,343 | 0 |
| 15 | `be20b18` | 3000–3099 | 100 | 831,603 | 0 |
| 16 | `0bc3413` | 2000–2239 | 240 | 2,333,748 | 1 |
| 17 | `47afae2` | 3000–3199 | 200 | 1,841,663 | 2 |
| 18 | `ee1e205` | 5015–5019, 5035–5039 | 10 | 97,230 | 0 |
| 19 | `ee1e205` | 4000–4059 | 60 | 531,710 | 0 |
| 20 | `1f3a77c` | 4060–4119 | 60 | 515,449 | 0 |
| 21 | `afe9151` | 4229, 5058–5059, 5081, 5103, 5125, 5147 | 7 | 88,925 | 1 |
| 22 | `ff2aab3` | 4120–4179 | 60 | 576,078 | 0 |
| 23 | `afe9151` | 4180–4239 | 60 | 526,586 | 1 |
| 24 | `73efe3c` | 4240–4299 | 60 | 574,041 | 0 |
| 25 | `956dee4` | 5163, 5185, 5207, 5229, 5251, 5273 | 6 | 66,649 | 1 |
| 26 | `956dee4` | 4300–4359 | 60 | 510,504 | 0 |
| 27 | `8bc46f8` | 4229, 5251, 5295, 5317, 5339, 5361, 5383, 5405, 5427 | 9 | 114,401 | 0 |
| 28 | `4d11d70` | 4360–4419 | 60 | 528,014 | 0 |
| 29 | `36e2a54` | 4420–4479 | 60 | 558,201 | 0 |
| 30 | `06a9153` | 6000–6219 | 220 | 1,920,961 | 2 |
| 31 | `b6d84d5` | 7000–7219 | 220 | 1,970,289 | 1 |
| 32 | `1b2f38c` | 8000–8219 | 220 | 1,881,758 | 1 |
| 33 | `3d2bc7a` | 9000–9899 | 900 | 8,478,113 | 1 |
| 34 | `3d2bc7a` | 11996–12000 | 5 | 45,753 | 0 |
| 35 | `3d2bc7a` | 10000–10899 | 900 | 7,913,919 | 1 |
| 36 | `3d2bc7a` | 12024, 12049, 12074 | 3 | 87,674 | 3 |
| 37 | `652bf8f` | 13000–13319 | 320 | 2,805,523 | 0 |
| 38 | `652bf8f` | 14024–17749, every 25th | 150 | 1,537,990 | 9 |
| 39 | `a56e936` | 20000–20279 | 280 | 2,512,676 | 0 |
| 40 | `a56e936` | 21024–24999, every 25th | 160 | 1,645,893 | 1 |
| 41 | `a56e936` | 26000–26059 | 60 | 2,755,201 | 2 |
| 42 | `0964110` | 30000–30254 | 255 | 2,312,191 | 0 |
| 43 | `0964110` | 31024–32649, every 25th | 66 | 633,536 | 1 |
| 44 | `0964110` | 36000–36009 | 10 | 313,286 | 0 |
| 45 | `8f7a75d` | 40000–40239 | 240 | 2,315,116 | 2 |
| 46 | `8f7a75d` | 41572–42647, every 25th | 44 | 436,218 | 0 |
| 47 | `8f7a75d` | 42674–43199, every 25th | 22 | 222,854 | 0 |
| 48 | `55a3913` | 50000–50007 | 8 | 447,750 | 0 |
| 49 | `55a3913` | 50100–50159 | 60 | 612,850 | 0 |
| 50 | `55a3913` | 50200–50205 | 6 | 76,098 | 0 |
| 51 | `e76eac5` | 51001–51161, mostly odd | 101 | 1,159,482 | 23 |
| 52 | `d1a2c47` | 51162–51242, mostly odd | 51 | 541,250 | 0 |
| 53 | `b6b75b3` | 51243–51362, mostly odd | 75 | 833,954 | 0 |
| 54 | `b6b75b3` | 50021–50023 | 3 | 147,964 | 1 |
| 55 | `0ea0071` | 51363–51386, mostly odd | 15 | 184,185 | 0 |
| 56 | `ce6d982` | 60000–60128 | 129 | 1,488,099 | 0 |
| 57 | `ce6d982` | 61001–61004 | 4 | 219,150 | 0 |
| 58 | `634a91c` | 62000–62185, 62187 | 187 | 2,118,428 | 0 |
| 59 | `634a91c` | 64049–64749, every 50th | 15 | 163,443 | 0 |
| 60 | `634a91c` | 50021, 63001–63004 | 5 | 324,830 | 1 |
| 61 | `3f6ffeb` | 70005–70006, 70008, 70015, 70017, 70019 | 6 | 38,633 | 6 |
| 62 | `3f6ffeb` | 65000–65017, 65019–65030, 65100–65239 | 170 | 1,586,426 | 0 |
| 63 | `3f6ffeb` | 70020–70062, 70064 | 44 | 413,651 | 0 |
| 64 | `3f6ffeb` | 72000–72099 | 100 | 950,071 | 0 |
| 65 | `3f6ffeb` | 67049–67999, every 50th | 20 | 269,452 | 0 |
| 66 | `3f6ffeb` | 66021–66025 | 5 | 314,823 | 0 |
| 67 | `3f6ffeb` | 50021 | 1 | 68,918 | 0 |
| 68 | `88f13e35` | 0–59 | 60 | 549,120 | 3 |
| 69 | `14b8a757` | 715610231–715610254 | 24 | 177,472 | 7 |
| 70 | `14b8a757` | 715610253–715610270 | 18 | 153,748 | 1 |
| 71 | `14b8a757` | 715610235, 715610237, 715610238 | 3 | 24,685 | 0 |
| 72 | `d922c34d` | 597548271–597548310 | 40 | 514,880 | 1 |
| 73 | `adb94106` | 800272725–800272736 | 12 | 100,794 | 0 |

In batch 18, and from 21 on, the check has searches and more stories, so a seed draws other faults than before. Seed 4229
failed in batch 23, and was run once more to see its bug again, and once after the fix. Seeds in the 5000s were picked for
their first story.

From batch 34 on the check also asks for reach and authors, and has two more stories; from 36 on, a third. Every 25th seed
begins with that one, a return with the council out of reach, or in batch 46 with a removal by policy.
Batches 41 and 44 are long runs, with 240 and 200 s of faults or more. Ten more were under way in batch 44 when its
machine was given up, and have no verdict.

From batch 50 on, odd seeds are heavy, and the check also tries sockets, import and a full API. Batches 48, 54, 57, 60, 66 and 67
are long runs. Those of batches 59 and 65 begin with the council out of reach. Seed 50021 was run again after each of its two bugs was fixed.
From batch 48 on the peers' folders were in memory, where a sync takes no time unless the check slows it.

A sweep was cut short whenever a newer commit came, and the runs under way have no verdict: six at `ce6d982`, seven at `634a91c`, and about twenty at
`3f6ffeb`. Nor have nineteen more, five of them long, that lost their folders with batch 61.

The short form, and the runs of `planted/catch`, are not in the table. With five bugs, `catch` ran four times and caught
all each time; its runs with no bug awake failed the first time, on bugs 1 and 2. With seven, the first
time it caught the early discard only under other names, [which led to a sharper story](bugs-found-from-outside.md#in-the-check).
Then it caught all seven five times, last at `a56e936`. At `0964110` each of the seven failed its run, but the missing report
did so only as `one-order`: its peer's disk was replaced later in that run, which excuses reports. So `catch` itself failed.
At `8f7a75d` it caught all seven by name. So it did at `634a91c`.

**At `3f6ffeb`, `catch` first failed**, on overloaded processors. The short search went unseen, since it left out the seventh document, which was empty and which no
query named. The copy's story was put off by mishaps, and never struck. The missing report and, in one of its two runs, the early discard broke only other promises.
So a query now names that document, the copy has a seed without mishaps, and every fortieth report is left out, where it had been those whose ids end in 77.
With that, and less load, it caught all seven by name. The early discard's short story is as it was, and still depends on timing.

## Since the check was sharpened

Those runs [missed the known faults](what-the-checks-missed.md). The check now has 29 stories, judges half of its runs while a member
is away, and refutes `exact`, so a seed draws other faults than before. These runs are not in the totals above. They used the development
build, on a machine with two to four times as much work as cores. Those marked short had 5 to 12 s of faults.

| Program | Seeds | Runs | Failed | Why |
|---|---|--:|--:|---|
| `9923177` | 0, 3, short | 2 | 2 | `waits-show`, and in seed 3 `reports-true`, `strangers-out` and `waits-for-nobody`. |
| `a33dd84` | 24–29, short | 6 | 4 | Faults that were still to be mended: `exact`, a revoked peer writing through its ship, a removed crew, and the old rescue. |
| `efa5fbc` | 100–119, short | 20 | 3 | A removed crew, twice. In 105 the shell that started the batch closed, and a peer was sent SIGHUP. |
| `7b30a63` | 9, 25, 28, 38, 57, 67, short | 6 | 2 | In 9 a damaged peer showed others' edits out of order for half a second, which `1b94616` mends. In 67 the check's first rule for damage was too narrow: it allowed no older text before `confirmed`, and no commit of over 256 bytes. |
| `c99e60e` | 1–3, 8, 11, 12, 26, 27, 40, 56, 69, 85, short | 12 | 0 | |
| `ff436f6` | 9–386, every 29th, which begin with flipped bits, short | 14 | 0 | |
| `ff436f6` | 1000–1028 | 29 | 0 | 387,305 saved edits. |
| `de99275` | 2000–2028 | 29 | 0 | 375,859 saved edits. |

Each of the eight planted bugs was caught by name, at `2569fb1` or `2a1793e`, with the seeds of `catch` and the development build.

## With the links that find their rate

Someone who wrote neither the program nor the check repeated it on the release build, from random first seeds, with
`run --seeds 29 --jobs 10`. The machine had three to four times as much work as cores. No seed was run twice.

| Program | Seeds | Runs | Saved edits | Failed |
|---|---|--:|--:|--:|
| `425439b` | 39127584–39127612 | 29 | 329,220 | 0 |
| `7820241` | 63894665–63894693 | 29 | 352,221 | **1** |
| `dc7f660` | 45580493–45580521 | 29 | 346,540 | 0 |
| `32dc844` | 481715148–481715176 | 29 | 348,029 | 0 |

**Seed 63894679 broke `reaches-all`.** It told the story of a removed crew twice in a row. In between, the crew was admitted again,
and each of the three stranded about 570 changes. They were cut off and removed again before any had claimed. So all their later edits were stranded
from birth: in half an hour on their clocks, none of 10,292 characters showed on a shipmate. The edit that the check had waited for
showed on both within six real seconds of the link's return. Nothing was lost, and no other promise was broken.

That was a stated limit, but also an exception to "delivery waits for nobody" that lasted as long as the outage. The story was not eased, and
[shipmates now merge their old copies](a-crew-in-mid-return.md).

## With two streams

Another reader who wrote neither the program nor the check compared it with the promises, and ran it on the release build from random first seeds.
The machine had about four times as much work as cores. No seed was run twice, but for 63894679, which passed each time since its fix.

| Program | Seeds | Runs | Saved edits | Failed |
|---|---|--:|--:|--:|
| `4e1e84a` | 63894679 | 1 | 13,875 | 0 |
| `4e1e84a` | 357753450–357753507 | 58 | 709,370 | **1** |
| `4e1e84a`, with the long split of the branch below | 379983629–379983641, every fourth | 4 | 85,606 | **1** |
| `dd49335` | 975918379–975918418 | 40 | 517,496 | **1** |
| `6ad6180` | 236158455–236158512 | 58 | 756,260 | 0 |
| `3e86d56` | 685739872–685739911, 63894679 | 41 | 527,817 | **1** |
| `5822b79` | 927937314–927937371, 63894679 | 59 | 752,392 | **1** |
| `614c80e` | 1070036980–1070036999 | 20 | 252,346 | 0 |

**Seed 357753466 broke `reports-true`.** A ship was cut off in the middle of its return, and removed again. When its link came back, the rest of its catch-up
arrived ahead of that news. It issued its edits again and called them `exact`. They died once more, and it corrected four reports 19 s later. No peer can know
that in time. We could have withheld an `exact` until a cut has it, but a ship would then be back with nothing to show. So the report now says that it
is `provisional`. The judge lets only such a one be wrong, and newly fails any other that is taken back, and any that stays provisional. Someone else checked that change.

**Seed 379983637 broke `between-neighbours`.** A script appended behind a character, and the typist beside it had just typed there. So the script's text
hung on the typist's, and went along when that was issued again past the character, which two shipmates had deleted. The typist's edit was `moved`, and the script's `exact`.
One peer showed both, with the deleted character on their other side, for less than a millisecond. It may have had the cause of 676129699. The judge is as it was. It also found corrected reports in that run, as that program had no `provisional`.

**Seed 975918387 broke `reports-true`, and is not mended.** A ship was admitted again, cut off before it had caught up, and removed once more. Cleanup passed it, so no marker was left to say
that the shore had deleted what the ship had deleted too. It called at least four such edits `exact`. Every text was right. That is [a stated limit](../docs/operating.md#limits-of-absence), which the lab's checker knows.
The judge does not, and is as it was.

**Seed 685739895 broke `reports-true`**, by the new rule that only a provisional `exact` may be corrected. A ship's edits entered a cut just after its second removal. So they were no longer provisional,
but it looked at them again on its return, and called two of them `moved`. They now stay provisional until that look (`6f8a876`). That fix has a test.

**Seed 2 of `make promises-short` broke `reports-true` once, and that is not mended.** The peers were those of `614c80e`, on which it had passed before. A ship was removed, began to return, and was
removed again while cleanup went past it. Its last report of an insert was a final `exact`, though the neighbour had been deleted ashore. That looks like the fault of seed 975918387,
but we have not shown that it is. So `make test` can fail by chance until this is mended.

**Seed 927937336 broke `waits-show`, by a fault of the check that is not mended.** The member that was to stay away had just been removed by the story before, and had not yet heard when it was chosen.
So cleanup rightly did not wait for it. The check should ask the others whether it is a member.

### On the branch `markers-next`

That branch keeps markers in segments, and shows a side's text ahead of its keystrokes. Its check ends a quarter of the runs with a split of ten minutes, to reach those.

| Program | Seeds | Runs | Saved edits | Failed |
|---|---|--:|--:|--:|
| `077db56`, with the long split | 1001 | 1 | 24,611 | **1** |
| `ef02a82`, with the long split | 916171709–916171753, every fourth | 12 | 279,949 | **4** |
| `8715f52`, with the long split | 676129663–676129702 | 40 | 615,654 | **2** |
| `e3587a8` | 901761649–901761709, every fourth | 16 | 355,737 | **1** |

Seven of those eight failures came of the branch's own mechanisms, and its copy of this file has them. **Seed 676129699 broke `between-neighbours` by a fault that was here too.**
A shipmate's old copy had deleted the stranded character that an insert hung on. The merge put the insert before that marker, and it was issued there as `exact`.
A script showed that it stays there for good if the delete is refused. An insert now keeps its side of such markers.

## A damaged ship

[Trials of one harm each](../rigs/promises/README.md#a-damaged-ship), on real processes, with 5,000 unsent keystrokes. Each cell has the counts for a
flipped bit, a zeroed sector and an unreadable one.

| | At `9923177` | At `c17f320`, and again at `de99275` | At `c17f320`, with parity and copies deleted first |
|---|--:|--:|--:|
| Trials | 1,000 · 1,000 · 1,000 | 1,000 · 1,000 · 1,000 | 100 · 100 · 100 |
| No keystroke lost | 839 · 294 · 14 | **1,000 · 1,000 · 1,000** | 63 · 57 · 60 |
| 1 lost | 0 · 0 · 0 | 0 | 37 · 0 · 0 |
| 2 to 99 | 0 · 442 · 0 | 0 | 0 · 36 · 34 |
| 100 to 999 | 25 · 21 · 0 | 0 | 0 · 7 · 5 |
| 1,000 to 3,999 | 26 · 56 · 0 | 0 | 0 · 0 · 1 |
| 4,000 or more | 110 · 187 · 986 | 0 | 0 · 0 · 0 |
| Lost edits outside the damage | 161 · 268 · 986 | 0 | 0 · 5 · 4 |
| Lost edits with no report | 161 · 706 · 986 | 0 | 0 · 0 · 0 |
| Did not recover | 0 · 0 · 986 | 0 | 0 · 0 · 0 |

The repeats with the links that find their rate used `damage --jobs 6` and fresh ships: from 740289735 at `425439b`, 53246754 at `7820241`, 980357709 at `dc7f660`, 579636005 at `32dc844`, 0 at `4e1e84a`, and 360760949 at `6ad6180`.
Each time, **none of the 3 × 1,000 trials lost a keystroke**, reported a loss, left a wrong text or failed to recover.

A keystroke counts as lost if it never reaches the shore, also if it is still on a ship that has stopped working. `9923177` had no reports of
losses, only a general notice. The last column is two faults at once, which is more than is promised: eight of its nine failures were sectors of
`blobs.redb`, which took 151 to 1,100 keystrokes, some of them outside the sector.

## Since the first release

By a reader who wrote none of the product. Development builds and fresh seeds, with the folders in memory, under a load of 20 to 215 on 32 cores. These are not in the totals above.

| Commit | Seeds from | Runs | Saved edits | Failed |
|---|---|--:|--:|---|
| d03eb874 | 60297142 | 6 | 77,135 | None |
| 3e92689e | 751488558 | 12 | 145,427 | 751488564, as `reports-true`. [The judge was wrong](changed-checks/promises.md), and the record passes the mended one. |
| 753dc47e | 499342375 | 3 | | **All**: they had not ended after eight minutes, and were stopped. |
| 180cf18d | 668896232 | 11 | 111,475 | 668896234, as `one-order` |
| **baa77075**, after the last fixes | 729711985 | 24 | 275,469 | 729711999, as `one-order` |

No run that ended lost or doubled a saved edit. Both breaches of `one-order` are [a member's edit that follows a moved one](bugs/follower-of-a-moved-edit-is-quiet.md), which is open.

At 753dc47e, the first build with [seals](seals.md) that was tried, all peers spun, with up to 380 MB each, and some answered no status. The build before had taken 45 to 100 s under the same load.
Stacks showed each review, and each status, replaying the seals' whole journal or joining every wording. 22214a34 and 180cf18d mend that.

The sweep at 180cf18d was cut short to free the machine, and the runs under way have no verdict. Nor have two on a build between those two commits.
`planted/catch` was built at 89b6dae7, and stopped as its runs began. **So it has not been seen to catch its bugs with these judges.**

## Reviews of the judge

Each change that excuses something was read by someone who had not made it, who tried to get a real fault past it.

| Excuse | Was the old rule wrong? | What still slipped through | Now |
|---|---|---|---|
| Passing a character whose delete was refused (seed 26035, `0643c4e`) | Yes. The insert stood right behind its anchor, which was reported as moved. | It could pass without that anchor, and nothing held it behind a moved anchor at all. | Both are breaches (`fa042ec`). |
| `shown` while a document is damaged (seed 31174, `0643c4e`) | Yes. The status listed the document, and no read was answered meanwhile. But the manual said so only afterwards. | A denial after the status had called the document whole again, and one excused by a listing from a later flip. | Both are breaches (`fa042ec`). |
| A moved insert passing a kept character (seed 40049, `fa042ec`) | Yes. It stood behind its anchor, as the design says. | It could stop short of its anchor. | That is a breach (`095481e`). In a text that lacks the anchor, it is enough that the anchor was once shown to pass. |

Each of those faults is a test of the judge. The three records pass, and every kept record of a real bug still fails.
The power cut with a lock for each file (`761e01c`) was found as strict as before.

## The runs that failed

The numbers are those of [the bugs](bugs-found-from-outside.md). Each verdict is the judge's of that time.

| Batch | Seeds | Breach | Cause |
|--:|---|---|---|
| 1 | 0–1 | `catches-up-first`, `cleans-up`, `one-order` | 1, the check |
| 1 | 2–4 | `cleans-up`, `one-order` | the check |
| 2 | 5–6, 9 | `catches-up-first`, `reports-true` | 1, 2 |
| 2 | 8, 10–14 | `reports-true` | 2 |
| 3 | 15, 20–21, 23–24, 26–29, 32–34, 36–41, 43 | `reports-true` | 2 |
| 3 | 16, 18–19, 22, 25, 30–31, 42, 44 | `catches-up-first`, `reports-true` | 1, 2 |
| 4 | 45, 47–58 | `reports-true` | 2 |
| 4 | 46 | `catches-up-first`, `reports-true` | 1, 2 |
| 5 | 2 | `comes-back`, `stays-up` | 4 |
| 5 | 4 | `between-neighbours` | 3 |
| 5 | 53 | `reports-true` | the check |
| 6 | 105 | `deleted-stays` | 5 |
| 6 | 106 | `deleted-stays`, `nothing-lost` | 6 |
| 6 | 112 | `deleted-stays`, `nothing-lost` | the check |
| 6 | 135 | `reports-true` | 8 |
| 8 | 13 | `between-neighbours` | the check |
| 9 | 1087 | `between-neighbours` | the check |
| 10 | 413, 559, 618 | `reports-true` | the check |
| 10 | 498 | `between-neighbours` | 3 |
| 10 | 580, 582, 589 | `reports-true` | 7 |
| 10 | 602 | `between-neighbours` | 5 |
| 11 | 2067, 2184, 2189 | `reports-true` | 7 |
| 11 | 2123 | `nothing-lost` | the check |
| 12 | 2039, 2070, 2079 | `reports-true` | 7 |
| 12 | 2067 | `catches-up-first` | the check |
| 12 | 2081, 2087 | `comes-back`, `stays-up` | not Driftline: the shell that started the batch closed, and peers were sent SIGHUP |
| 12 | 2082 | `stays-up` | not Driftline: the shell that started the batch closed, and peers were sent SIGHUP |
| 13 | 2170 | `between-neighbours` | 3 |
| 13 | 2189 | `between-neighbours` | the check |
| 13 | 2199 | `reports-true` | 7 |
| 16 | 2142 | `between-neighbours` | 3 |
| 17 | 3114 | `between-neighbours`, `deleted-stays` | 9 |
| 17 | 3151 | `reported` | 10 |
| 21 | 4229 | `comes-back` | 11 |
| 23 | 4229 | `comes-back` | 11 |
| 25 | 5251 | `comes-back` | 11 |
| 30 | 6016 | `reports-true` | the check |
| 30 | 6109 | `nothing-lost` | 12 |
| 31 | 7057 | `deleted-stays`, `nothing-lost` | 12 |
| 32 | 8008 | `reports-true` | 13 |
| 33 | 9510 | `reaches-all` | 14 |
| 35 | 10593 | `comes-back`, `stays-up` | 15 |
| 36 | 12024 | `reaches-all` | 14 |
| 36 | 12049 | `reaches-all` | 14 |
| 36 | 12074 | `reaches-all` | 14 |
| 38 | 14074 | `reports-true` | 16 |
| 38 | 15274 | `reports-true` | 17 |
| 38 | 15449 | `reports-true` | 17 |
| 38 | 16249 | `reports-true` | 16 |
| 38 | 17074 | `between-neighbours` | 17 |
| 38 | 17399 | `reports-true` | 17 |
| 38 | 17474 | `reports-true` | 16 |
| 38 | 17549 | `reports-true` | 16 |
| 38 | 17674 | `reports-true` | 16 |
| 40 | 24924 | `between-neighbours`, `one-order` | 18 |
| 41 | 26035 | `between-neighbours` | the check |
| 41 | 26050 | `removal-explicit` | 19 |
| 43 | 31174 | `reach-true` | the check |
| 45 | 40049 | `between-neighbours` | the check (20) |
| 45 | 40114 | `search-as-read` | 21 |
| 51 | 51001, 51003, 51007, 51009, 51015, 51017, 51021, 51023, 51025, 51027, 51031, 51033, 51035, 51039, 51047 | `reports-true` | the check |
| 51 | 51005, 51037 | `deleted-stays`, `nothing-lost` | 22 |
| 51 | 51013, 51043, 51073, 51083, 51155 | `deleted-stays`, `nothing-lost` | 23 |
| 51 | 51095 | `all-or-none`, `deleted-stays`, `nothing-lost` | 23 |
| 54 | 50021 | `crowd-shuts-nobody-out` | 24 |
| 60 | 50021 | `between-neighbours` | 25 |
| 61 | 70005, 70019 | `comes-back`, `runs-at-all`, `stays-up` | not Driftline: their folders were deleted under them, by mistake |
| 61 | 70006 | `one-order`, `runs-at-all`, `stays-up` | not Driftline: their folders were deleted under them, by mistake |
| 61 | 70008, 70015, 70017 | `runs-at-all`, `stays-up` | not Driftline: their folders were deleted under them, by mistake |
| 68 | 1 | `between-neighbours`, `one-order` | [a deleted edit followed a move](bugs/deleted-edit-followed-a-move-unreported.md) |
| 68 | 46 | `comes-back` | [a starved voter](bugs/starved-voter-stalls-a-council-of-two.md) |
| 68 | 53 | `one-order` | [old copies differed in their order](bugs/members-edits-change-sides-in-old-copies.md) |
| 69 | 715610235 | `between-neighbours` | [the check](bugs/judge-missed-a-distant-anchor.md) |
| 69 | 715610235 | `one-order` | a circle [through deleted characters](bugs/bystander-waits-for-a-claim.md) |
| 69 | 715610235, 715610237 | `comes-back` | it looks like [starved voters](bugs/starved-voter-stalls-a-council-of-two.md); only the second was traced |
| 69 | 715610237, 715610238 | `one-order` | [old copies differed in their order](bugs/members-edits-change-sides-in-old-copies.md) |
| 69, 70 | 715610238, 715610250, 715610268 | `reports-true` | [an edit that died twice](bugs/moved-with-an-anchor-from-its-first-issue.md), as far as the records show |
| 69 | 715610249, 715610251, 715610253 | `crowd-shuts-nobody-out` | [each stranger that was evicted could cost a commit](bugs/crowd-holds-up-a-busy-peer.md) |
| 72 | 597548301 | `one-order` | [old copies differed in their order](bugs/members-edits-change-sides-in-old-copies.md), as far as the record shows |

Batch 68 was a tester's, under a load of up to 240 on 32 cores. It also ran the twelve tries of the planted bugs, twice. **The first run failed**: under that load all three controls broke `comes-back` or `waits-show`,
and `missing-report` and `copy-unnoticed` were not caught. The second, two at a time, gave all twelve verdicts as expected.

Batches 69 to 71 were [another tester's](runs-of-the-stories.md#at-14b8a757-by-another-tester), under a load of 200 to 350. The first had its folders on a busy disk, and the others in memory.
Batch 71 ran three failed seeds again, to tell the disk from the program. Their failures stand.

Batch 72 came [after the last fixes](runs-of-the-stories.md#at-d922c34d-after-the-last-fixes), with its folders in memory.

## What struck and what was checked, at `3f6ffeb`

| Fault | Times |
|---|--:|
| `both-sides-remove-each-other` | 34 |
| `clock/days-ahead` | 277 |
| `clock/days-behind` | 253 |
| `council-gone-during-rejoin` | 34 |
| `council-lost` | 29 |
| `donor-dies` | 41 |
| `empty-disk` | 7 |
| `empty-disk/voter` | 25 |
| `everyone/killed` | 3 |
| `everyone/paused` | 11 |
| `everyone/power-loss` | 20 |
| `failing-disk` | 432 |
| `failing-disk/at-a-start` | 100 |
| `flipped-bits` | 4 |
| `flipped-bits/voter` | 28 |
| `full-disk` | 431 |
| `full-disk/at-a-start` | 120 |
| `kill` | 579 |
| `knock/crowd` | 34 |
| `knock/expired-ticket` | 340 |
| `knock/revoked-issuer` | 340 |
| `knock/revoked-key` | 38 |
| `knock/stranger` | 41 |
| `knock/used-ticket` | 41 |
| `leader-lost-in-mid-removal` | 28 |
| `lone-voter/chosen` | 11 |
| `lone-voter/crash-before-finding` | 21 |
| `lone-voter/founder` | 42 |
| `lone-voter/last-member` | 18 |
| `lone-voter/moved` | 29 |
| `majority-lost-in-mid-removal` | 29 |
| `mid-flush/crash` | 326 |
| `mid-flush/failing` | 188 |
| `mid-flush/full` | 185 |
| `newcomer` | 32 |
| `newcomer/early` | 24 |
| `old-disk` | 3 |
| `old-disk/voter` | 32 |
| `old-disk/whole-council` | 39 |
| `partition` | 101 |
| `partition/delivered-within-a-side` | 131 |
| `partition/inside-a-site` | 103 |
| `partition/one-way` | 208 |
| `partition/site-cut-off` | 122 |
| `pause` | 457 |
| `power-loss` | 832 |
| `power-loss/tearing-writes` | 260 |
| `power-loss/undoing-writes` | 665 |
| `power-loss/while-starting` | 508 |
| `rejoin-crash/back` | 5 |
| `rejoin-crash/catching-up` | 22 |
| `rejoin-crash/claiming` | 30 |
| `rejoin-crash/issued-again` | 39 |
| `rejoin-crash/rejoining` | 8 |
| `rejoin-crash/told` | 18 |
| `removal` | 38 |
| `removal/by-policy` | 32 |
| `removal/cleanup-went-past` | 228 |
| `removal/while-in-contact` | 7 |
| `restart` | 207 |
| `second-removal-during-rejoin` | 23 |
| `silent-members` | 36 |
| `silent-members/named` | 36 |
| `silent-members/stale` | 29 |
| `slow-disk` | 547 |
| `slow-disk/at-a-start` | 90 |
| `sole-holder-offline` | 33 |
| `sole-holder-offline/author-loses-disk` | 14 |

| Checked | Count |
|---|--:|
| already-gone | 29,950 |
| answers on whether an edit is shown | 1,094,987 |
| damaged disks set aside | 26 |
| damaged disks that had to keep everything | 3 |
| edits left in doubt at first | 36,299 |
| edits that outlived their disk by their reach | 5,029 |
| epochs | 4,632 |
| exact | 264,579 |
| lists of authors | 100,696 |
| lone voters on a copy | 100 |
| marker counts while a member was away | 132,733 |
| moved | 42,292 |
| reaches asked across a partition | 183,274 |
| reads after a start alone | 8,400 |
| refused | 4,089 |
| rejected edits | 47,771 |
| repeats of a saved edit | 61,726 |
| reports owed | 174,140 |
| searches at rest | 102,986 |
| searches for deleted text | 108,247 |
| searches that had to find | 41,401 |
| steady characters | 5,838,199 |
| texts | 27,856,959 |
| texts on a revoked peer | 13,009 |

## Each run

As `seed:saved edits`, with ✗ if it failed.

**1.** 0:9508✗ 1:8156✗ 2:7784✗ 3:10450✗ 4:10380✗

**2.** 5:8832✗ 6:7018✗ 7:10750 8:8604✗ 9:7986✗ 10:7709✗ 11:7275✗ 12:6929✗ 13:7536✗ 14:8293✗

**3.** 15:9601✗ 16:9658✗ 17:8951 18:7736✗ 19:7858✗ 20:10055✗ 21:8295✗ 22:8540✗ 23:6948✗ 24:9291✗ 25:7723✗ 26:6843✗ 27:7775✗ 28:8086✗ 29:5997✗ 30:6610✗ 31:9986✗ 32:8962✗ 33:7221✗ 34:6073✗ 35:8100 36:9857✗ 37:10447✗ 38:11665✗ 39:8843✗ 40:8180✗ 41:9929✗ 42:12698✗ 43:8703✗ 44:9624✗

**4.** 45:6906✗ 46:7338✗ 47:6182✗ 48:7038✗ 49:5811✗ 50:6593✗ 51:7939✗ 52:7640✗ 53:8557✗ 54:7256✗ 55:8304✗ 56:6146✗ 57:6706✗ 58:6792✗ 59:9267

**5.** 0:6257 1:6722 2:5401✗ 3:6085 4:5706✗ 5:12027 6:6344 7:8333 8:6838 9:7312 10:8835 11:6562 12:7566 13:6619 14:5751 15:7792 16:7634 17:7560 18:6308 19:10114 20:9933 21:7971 22:7203 23:6141 24:7927 25:5315 26:6762 27:8333 28:9098 29:5685 30:7226 31:10885 32:8294 33:10121 34:6132 35:7524 36:9047 37:8550 38:6585 39:8629 40:8325 41:6955 42:12947 43:10538 44:9759 45:8911 46:7817 47:7930 48:7427 49:7347 50:7224 51:10844 52:8903 53:9815✗ 54:8891 55:8703 56:9032 57:9984 58:9735 59:9370

**6.** 100:7623 101:8062 102:7820 103:8117 104:8275 105:10188✗ 106:8100✗ 107:6818 108:7897 109:7426 110:10808 111:7520 112:7607✗ 113:11156 114:12111 115:10200 116:8071 117:10089 118:8682 119:9247 120:6249 121:12296 122:9608 123:6794 124:7889 125:13368 126:11146 127:14668 128:8929 129:9045 130:8662 131:8206 132:7921 133:9442 134:8248 135:8289✗ 136:9216 137:10033 138:9170 139:7640 140:9100 141:10533 142:8085 143:11125 144:7989 145:9875 146:8390 147:9088 148:10294 149:10420 150:8703 151:9325 152:10408 153:8262 154:8749 155:9617 156:7512 157:7466 158:7960 159:8896

**7.** 200:9688 201:8159 202:10825 203:7239 204:7379 205:6737 206:7960 207:14358 208:11556 209:9339 210:9841 211:8075 212:12129 213:8183 214:9998 215:9394 216:9473 217:10480 218:9233 219:7270 220:13831 221:9831 222:8462 223:9279 224:7804 225:9488 226:8469 227:8442 228:8966 229:7273 230:11775 231:11565 232:6605 233:18471 234:7089 235:8783 236:12616 237:9130 238:16323 239:8712 240:10604 241:12109 242:9980 243:9173 244:8873 245:10933 246:8658 247:12344 248:9496 249:7066 250:8753 251:11632 252:9298 253:14748 254:9651 255:7892 256:7894 257:8826 258:10812 259:9955 260:8774 261:9312 262:7542 263:10582 264:10617 265:7853 266:8685 267:11448 268:10178 269:10960 270:9242 271:9717 272:11765 273:8080 274:6782 275:8208 276:12565 277:10071 278:10401 279:9681 280:7014 281:6429 282:8840 283:7988 284:5982 285:7752 286:7455 287:6154 288:7792 289:6510 290:8251 291:8465 292:7997 293:9928 294:9295 295:12294 296:8491 297:8162 298:8930 299:7365 300:8945 301:9160 302:8824 303:8764 304:6924 305:8057 306:7642 307:8636 308:9854 309:7085 310:9556 311:8672 312:11002 313:9618 314:8385 315:7489 316:6889 317:8514 318:9560 319:10510 320:7604 321:8900 322:10802 323:11224 324:8776 325:7005 326:7980 327:13460 328:9669 329:10003 330:9522 331:9927 332:12871 333:8648 334:11117 335:9457 336:9265 337:8481 338:11497 339:7819 340:10857 341:8573 342:7825 343:12081 344:8287 345:8691 346:9267 347:10564 348:13656 349:8310 350:9197 351:14017 352:10020 353:7737 354:10117 355:10292 356:8101 357:11598 358:9960 359:12241

**8.** 0:6979 1:7664 2:6735 3:6170 4:5299 5:7890 6:7350 7:9499 8:7315 9:7309 10:7069 11:7068 12:7095 13:6922✗ 14:6242 15:8921 16:7591 17:8228 18:6889 19:9704 20:10694 21:6755 22:7416 23:5825 24:7790 25:5876 26:7129 27:8013 28:7485 29:5772 30:7232 31:10776 32:8689 33:6085 34:6552 35:7854 36:8552 37:8392 38:9471 39:9092 40:6670 41:7231 42:12684 43:8958 44:9750 45:7382 46:7579 47:8076 48:7920 49:6378 50:7208 51:7803 52:8995 53:9803 54:8757 55:8697 56:6514 57:9324 58:14906 59:10134 60:8333 61:6625 62:11645 63:6475 64:7174 65:7440 66:9064 67:8053 68:7628 69:7247 70:8660 71:6348 72:8621 73:12250 74:7295 75:7691 76:8018 77:8163 78:9478 79:9394 80:6570 81:7748 82:7734 83:10071 84:9312 85:7948 86:6699 87:7398 88:9055 89:9127

**9.** 1000:7275 1001:8069 1002:9872 1003:8349 1004:8490 1005:6803 1006:7377 1007:10382 1008:7413 1009:9380 1010:8997 1011:6715 1012:10095 1013:6197 1014:6810 1015:8331 1016:8962 1017:8860 1018:6443 1019:8369 1020:8332 1021:8710 1022:11543 1023:7024 1024:7540 1025:8289 1026:7446 1027:5971 1028:7766 1029:7152 1030:6674 1031:8101 1032:5980 1033:9253 1034:8683 1035:9290 1036:7619 1037:6817 1038:6807 1039:9412 1040:9021 1041:7002 1042:6808 1043:9494 1044:6552 1045:7153 1046:8808 1047:7099 1048:8055 1049:7399 1050:9010 1051:7887 1052:8388 1053:8100 1054:7447 1055:6922 1056:6384 1057:11499 1058:6190 1059:7321 1060:5205 1061:9901 1062:6841 1063:7573 1064:8307 1065:6731 1066:7869 1067:8876 1068:7051 1069:7890 1070:7841 1071:6767 1072:9165 1073:6538 1074:8039 1075:6789 1076:10983 1077:7906 1078:10605 1079:6457 1080:6644 1081:6914 1082:7192 1083:6342 1084:8616 1085:8241 1086:7771 1087:8990✗ 1088:7673 1089:8490 1090:8474 1091:5954 1092:9316 1093:8463 1094:7985 1095:8257 1096:13812 1097:9048 1098:6531 1099:7219 1100:8544 1101:8225 1102:10428 1103:10490 1104:7688

**10.** 400:6588 401:7012 402:9466 403:13077 404:7838 405:10537 406:9443 407:8439 408:8448 409:9090 410:7971 411:7590 412:9205 413:8518✗ 414:10119 415:11754 416:7644 417:9045 418:7443 419:9165 420:11764 421:11753 422:9168 423:10510 424:8874 425:7262 426:9013 427:12198 428:7714 429:9916 430:11104 431:9916 432:8419 433:9696 434:9626 435:10016 436:8630 437:11229 438:9994 439:8910 440:11038 441:10553 442:10184 443:8276 444:7610 445:7212 446:7873 447:7717 448:10547 449:8914 450:8155 451:9533 452:9465 453:7978 454:10537 455:8947 456:9800 457:17016 458:9252 459:9899 460:9496 461:9813 462:10392 463:9378 464:9170 465:9182 466:9215 467:9337 468:8004 469:12204 470:8129 471:10161 472:8387 473:11122 474:9681 475:10592 476:6597 477:11894 478:11132 479:8112 480:10192 481:8873 482:6770 483:8158 484:8928 485:8583 486:13992 487:9517 488:9384 489:8159 490:7902 491:9015 492:12707 493:13260 494:8626 495:7088 496:11387 497:8281 498:9533✗ 499:8664 500:9817 501:9115 502:11038 503:9569 504:12918 505:10363 506:8019 507:8304 508:9892 509:9253 510:9902 511:6900 512:12314 513:8012 514:8425 515:12347 516:9223 517:7622 518:10931 519:9158 520:6549 521:7785 522:9187 523:7666 524:7562 525:7656 526:7607 527:12943 528:10628 529:7733 530:10050 531:8595 532:10229 533:8781 534:8271 535:8480 536:9902 537:8174 538:10143 539:7707 540:7226 541:7315 542:11799 543:12025 544:9641 545:7262 546:10577 547:8239 548:11341 549:8528 550:8080 551:9276 552:8368 553:9929 554:7529 555:11681 556:7706 557:11297 558:7857 559:8585✗ 560:8890 561:10423 562:7416 563:9717 564:15796 565:7377 566:9149 567:8369 568:9340 569:10641 570:9739 571:9317 572:6670 573:7643 574:7423 575:11230 576:8423 577:8621 578:8018 579:10105 580:8593✗ 581:8253 582:8693✗ 583:10932 584:7995 585:6865 586:9190 587:16116 588:8118 589:10189✗ 590:7172 591:8928 592:7509 593:7203 594:10435 595:10244 596:9080 597:7519 598:7116 599:10495 600:11546 601:8177 602:8613✗ 603:7377 604:10074 605:8432 606:5659 607:6723 608:10225 609:7207 610:10135 611:7304 612:13257 613:9368 614:7817 615:9092 616:9535 617:7656 618:10104✗ 619:9517 620:10710 621:12163 622:8976 623:8445 624:9151 625:12805 626:9391 627:7890 628:10430 629:8267 630:9099 631:10595 632:10183 633:14087 634:8809 635:8021 636:10896 637:8566 638:7408 639:8511

**11.** 2002:6504 2003:7684 2004:5534 2005:5714 2006:6145 2007:6879 2009:11134 2060:7592 2061:12646 2062:6520 2063:6078 2064:6589 2065:6184 2066:5487 2067:10901✗ 2068:5963 2069:12661 2120:8870 2121:7534 2122:8720 2123:7834✗ 2124:10566 2125:6699 2126:6818 2127:8419 2128:10103 2129:8414 2130:7967 2133:7965 2134:7735 2136:8530 2180:7782 2181:11892 2182:7333 2183:9593 2184:12008✗ 2185:9439 2186:6117 2187:8218 2188:9852 2189:7239✗ 2191:8535 2192:7759 2193:8335 2195:6445 2197:7496

**12.** 2000:7227 2001:9624 2002:7316 2003:11875 2004:6990 2005:8999 2006:9338 2007:10272 2008:20040 2009:7252 2010:8565 2011:8819 2012:7369 2013:6562 2014:12210 2015:7412 2016:8390 2017:7964 2018:9165 2019:11296 2020:8950 2021:8481 2022:7806 2023:8601 2024:8774 2025:8566 2026:7650 2027:12187 2028:8638 2029:8194 2030:8014 2031:7047 2032:10236 2033:7807 2034:9066 2035:7672 2036:6868 2037:9640 2038:8859 2039:8044✗ 2040:9033 2041:9247 2042:9791 2043:10255 2044:10068 2045:6981 2046:8045 2047:7856 2048:8954 2049:8354 2050:7670 2051:11428 2052:11841 2053:8155 2054:7585 2055:8237 2056:6664 2057:8345 2058:7678 2059:7497 2060:7642 2061:11079 2062:7713 2063:7038 2064:6984 2065:6611 2066:6303 2067:11098✗ 2068:6946 2069:8302 2070:7629✗ 2071:9404 2072:8696 2073:6009 2074:10295 2075:7403 2076:10174 2077:8391 2078:6821 2079:5716✗ 2080:11433 2081:7279✗ 2082:21605✗ 2083:11027 2084:7467 2085:10002 2086:10607 2087:10969✗ 2088:9898 2089:7832

**13.** 2000:8525 2001:8672 2002:11084 2003:10525 2004:8140 2005:9340 2006:7604 2007:8518 2008:11655 2009:7607 2010:8263 2011:8630 2012:8764 2013:9032 2014:13311 2015:7864 2016:8873 2017:8738 2018:9541 2019:8047 2020:9480 2021:8935 2022:7428 2023:9036 2024:8864 2025:11956 2026:10305 2027:12850 2028:9307 2029:8677 2030:7938 2031:7177 2032:14011 2033:8139 2034:10982 2035:7933 2036:6662 2037:9308 2038:8912 2039:12634 2040:9520 2041:9004 2042:13093 2043:10583 2044:11364 2045:7352 2046:8582 2047:8409 2048:9128 2049:8931 2050:8074 2051:9312 2052:12232 2053:9776 2054:11137 2055:8636 2056:6894 2057:9426 2058:10241 2059:13390 2060:9102 2061:12026 2062:9218 2063:10478 2064:9744 2065:11379 2066:7257 2067:11174 2068:10738 2069:11040 2070:8461 2071:8834 2072:8604 2073:6679 2074:9783 2075:10761 2076:11519 2077:8832 2078:9499 2079:8573 2080:12276 2081:8433 2082:8090 2083:11272 2084:8838 2085:10650 2086:11091 2087:10202 2088:10218 2089:8103 2090:11494 2091:9140 2092:9998 2093:11005 2094:7573 2095:6830 2096:8168 2097:7422 2098:9474 2099:10273 2100:9948 2101:11991 2102:10884 2103:13490 2104:8852 2105:9077 2106:7892 2107:8863 2108:10905 2109:10575 2110:8130 2111:8090 2112:7894 2113:10920 2114:12319 2115:10203 2116:15261 2117:11244 2118:8417 2119:8421 2120:8518 2121:7312 2122:8196 2123:8557 2124:10348 2125:6927 2126:6572 2127:7591 2128:8829 2129:8328 2130:7716 2131:8821 2132:8122 2133:7892 2134:7979 2135:10307 2136:8479 2137:8527 2138:7485 2139:8156 2140:8634 2141:7488 2142:10010 2143:7899 2144:6528 2145:9957 2146:9767 2147:8179 2148:7293 2149:8966 2150:9569 2151:14144 2152:8605 2153:10417 2154:9545 2155:10392 2156:6560 2157:13435 2158:9085 2159:13406 2160:9073 2161:9698 2162:9444 2163:11125 2164:11648 2165:8645 2166:14892 2167:11472 2168:9393 2169:9336 2170:8717✗ 2171:7210 2172:9406 2173:9396 2174:8923 2175:11458 2176:10193 2177:8942 2178:9869 2179:9853 2180:7633 2181:13943 2182:7426 2183:10030 2184:12105 2185:9261 2186:6796 2187:8295 2188:9922 2189:7360✗ 2190:10197 2191:8677 2192:10058 2193:9436 2194:10771 2195:6684 2196:8009 2197:7516 2198:11104 2199:10318✗ 2200:8092 2201:6989 2202:9296 2203:8231 2204:9028 2205:8531 2206:8186 2207:8422 2208:7169 2209:8521 2210:9467 2211:9197 2212:8263 2213:9220 2214:10143 2215:14153 2216:9076 2217:13706 2218:10109 2219:8809 2220:22113 2221:9220 2222:7633 2223:8149 2224:11088 2225:12009 2226:9270 2227:7891 2228:8511 2229:8044 2230:10137 2231:8090 2232:9762 2233:10488 2234:8048 2235:8924 2236:11652 2237:13952 2238:8523 2239:8876

**14.** 2000:8052 2001:8510 2002:10682 2003:9982 2004:8657 2005:9603 2006:6641 2007:7988 2008:15578 2009:7654 2010:8292 2011:9531 2012:8644 2013:9234 2014:14318 2015:8501 2016:8834 2017:8703 2018:9512 2019:11556 2020:10113 2021:9292 2022:7809 2023:9100 2024:9551 2025:11968 2026:9639 2027:8466 2028:9199 2029:8688 2030:8006 2031:7341 2032:13463 2033:8847 2034:10795 2035:7337 2036:6694 2037:10055 2038:7898 2039:8641 2040:9739 2041:9031 2042:14044 2043:9971 2044:11247 2045:8777 2046:8579 2047:10510 2048:8981 2049:8823 2050:8094 2051:12529 2052:12442 2053:10254 2054:11596 2055:9513 2056:8194 2057:8738 2058:11486 2059:13440 2060:9145 2061:12063 2062:9285 2063:10467 2064:9937 2065:7586 2066:7313 2067:11147 2068:10898 2069:11181 2070:8369 2071:8898 2072:8560 2073:6671 2074:9666 2075:10866 2076:11507 2077:9305 2078:9595 2079:8580 2080:12210 2081:8424 2082:7793 2083:11242 2084:8748 2085:10622 2086:11134 2087:10233 2088:10043 2089:8921 2090:11393 2091:9159 2092:10110 2093:10943 2094:7572 2095:7208 2096:7961 2097:7200 2098:9336 2099:9082 2100:9736 2101:11601 2102:9600 2103:8385 2104:8017 2105:9088 2106:7883 2107:7421 2108:10140 2109:9906 2110:8791 2111:10548 2112:7562 2113:10932 2114:11792 2115:9959 2116:16045 2117:8304 2118:7925 2119:8391 2120:8638 2121:7737 2122:10166 2123:8527 2124:11476 2125:7347 2126:9448 2127:9538 2128:10767 2129:9738 2130:8231 2131:9791 2132:13524 2133:9163 2134:7962 2135:10432 2136:8412 2137:9034 2138:7604 2139:8325 2140:11052 2141:7316 2142:11480 2143:9077 2144:6669 2145:9971 2146:8375 2147:8258 2148:7419 2149:8627 2150:10270 2151:14183 2152:8480 2153:9064 2154:17214 2155:10488 2156:6673 2157:13299 2158:10543 2159:13413 2160:8839 2161:9716 2162:10987 2163:11114 2164:8158 2165:8526 2166:8012 2167:11632 2168:9098 2169:10753 2170:14022 2171:7255 2172:9440 2173:8275 2174:9121 2175:13786 2176:10169 2177:8883 2178:9513 2179:9776 2180:14310 2181:12015 2182:7725 2183:10602 2184:12139 2185:8949 2186:7797 2187:8813 2188:9879 2189:7530 2190:10453 2191:8795 2192:9441 2193:8845 2194:10392 2195:6195 2196:7495 2197:7211 2198:13783 2199:10433 2200:8328 2201:7059 2202:9276 2203:10358 2204:12067 2205:9456 2206:8531 2207:8516 2208:8277 2209:8675 2210:8561 2211:9637 2212:9675 2213:9910 2214:10182 2215:13792 2216:8686 2217:9585 2218:10023 2219:8809 2220:22019 2221:10423 2222:7691 2223:8133 2224:10660 2225:11989 2226:9233 2227:7942 2228:8380 2229:8080 2230:10435 2231:8059 2232:9753 2233:10526 2234:8798 2235:9269 2236:11512 2237:13830 2238:8944 2239:8895

**15.** 3000:6972 3001:8525 3002:10860 3003:5843 3004:5419 3005:9791 3006:5434 3007:9494 3008:6980 3009:8149 3010:7161 3011:6803 3012:6645 3013:7185 3014:6697 3015:7677 3016:10182 3017:6061 3018:8500 3019:6783 3020:9423 3021:8315 3022:8879 3023:7721 3024:8556 3025:6421 3026:5597 3027:7253 3028:6788 3029:7511 3030:11261 3031:11795 3032:7171 3033:16574 3034:7129 3035:6222 3036:6896 3037:9294 3038:8403 3039:6978 3040:10191 3041:8280 3042:6039 3043:7712 3044:6370 3045:7520 3046:8565 3047:6751 3048:8732 3049:9322 3050:9713 3051:6063 3052:6534 3053:6100 3054:8482 3055:8150 3056:6657 3057:11113 3058:8704 3059:9533 3060:7337 3061:10447 3062:8713 3063:7687 3064:9206 3065:9091 3066:16432 3067:6494 3068:9644 3069:11775 3070:7012 3071:7366 3072:6566 3073:7464 3074:8080 3075:8062 3076:6265 3077:8649 3078:7222 3079:6458 3080:8316 3081:6623 3082:7797 3083:7114 3084:7664 3085:7045 3086:8141 3087:8132 3088:9569 3089:9067 3090:17333 3091:11154 3092:9699 3093:9407 3094:8382 3095:8669 3096:11595 3097:9692 3098:8633 3099:7722

**16.** 2000:9073 2001:8872 2002:12323 2003:10804 2004:8383 2005:10551 2006:8000 2007:10248 2008:16851 2009:7978 2010:8242 2011:9658 2012:8650 2013:9899 2014:13073 2015:7878 2016:8835 2017:8843 2018:9524 2019:8121 2020:9537 2021:9266 2022:7314 2023:13710 2024:9372 2025:11911 2026:10475 2027:11697 2028:9330 2029:7878 2030:8244 2031:7415 2032:13962 2033:10572 2034:11143 2035:7654 2036:6858 2037:10155 2038:8461 2039:13449 2040:9855 2041:9118 2042:13135 2043:10487 2044:11048 2045:8775 2046:7213 2047:10539 2048:8980 2049:8848 2050:8066 2051:10200 2052:12470 2053:10289 2054:11123 2055:8793 2056:8239 2057:9429 2058:10372 2059:14050 2060:9059 2061:11979 2062:9218 2063:8762 2064:10096 2065:7533 2066:7280 2067:11135 2068:10656 2069:11192 2070:8023 2071:9004 2072:8198 2073:6677 2074:10529 2075:10763 2076:11439 2077:8739 2078:8982 2079:8571 2080:12185 2081:8369 2082:8108 2083:11307 2084:8860 2085:10370 2086:11167 2087:10213 2088:10379 2089:8152 2090:11516 2091:9113 2092:9928 2093:11144 2094:7632 2095:6830 2096:8238 2097:7332 2098:9404 2099:10772 2100:9925 2101:11883 2102:10104 2103:13683 2104:8342 2105:9019 2106:7927 2107:7629 2108:10843 2109:10033 2110:8010 2111:8073 2112:9804 2113:10835 2114:12321 2115:10166 2116:15775 2117:8873 2118:7895 2119:8487 2120:9353 2121:10724 2122:10213 2123:9138 2124:11865 2125:8345 2126:9494 2127:9525 2128:9809 2129:9985 2130:8194 2131:8129 2132:13676 2133:8068 2134:8002 2135:13623 2136:8358 2137:8417 2138:7670 2139:9723 2140:11024 2141:7835 2142:23650✗ 2143:9102 2144:6748 2145:10234 2146:9720 2147:8245 2148:7401 2149:8950 2150:10357 2151:14068 2152:7830 2153:10501 2154:17234 2155:10680 2156:6607 2157:13212 2158:9195 2159:13522 2160:8898 2161:9786 2162:11122 2163:11150 2164:11715 2165:8528 2166:7785 2167:11555 2168:9085 2169:9518 2170:7839 2171:7880 2172:9035 2173:9441 2174:9159 2175:10376 2176:10131 2177:10541 2178:9752 2179:9638 2180:14116 2181:12881 2182:7647 2183:10490 2184:12401 2185:9573 2186:7547 2187:8796 2188:9792 2189:7613 2190:10910 2191:8773 2192:9172 2193:7246 2194:9382 2195:6459 2196:7405 2197:6816 2198:10363 2199:6701 2200:7833 2201:6290 2202:8940 2203:8886 2204:11885 2205:9112 2206:8192 2207:8550 2208:6553 2209:8194 2210:8014 2211:8224 2212:8187 2213:9094 2214:7725 2215:12759 2216:8513 2217:9002 2218:10219 2219:6862 2220:20643 2221:8737 2222:7562 2223:7479 2224:11277 2225:11354 2226:9704 2227:7260 2228:8146 2229:9596 2230:9812 2231:14429 2232:9179 2233:11268 2234:7639 2235:8142 2236:11991 2237:9747 2238:8659 2239:8928

**17.** 3000:9643 3001:10341 3002:11346 3003:9154 3004:10417 3005:11529 3006:7490 3007:10897 3008:8643 3009:7803 3010:8048 3011:6646 3012:11266 3013:10455 3014:9261 3015:9556 3016:8604 3017:11598 3018:9392 3019:9397 3020:8942 3021:8391 3022:9487 3023:9725 3024:9664 3025:9103 3026:7121 3027:7692 3028:8286 3029:9686 3030:9504 3031:8445 3032:8070 3033:17680 3034:7367 3035:9093 3036:7793 3037:7854 3038:9088 3039:7777 3040:7298 3041:8316 3042:6589 3043:7249 3044:8048 3045:7625 3046:10111 3047:6548 3048:8674 3049:7651 3050:8302 3051:9793 3052:9460 3053:6708 3054:8342 3055:9030 3056:10071 3057:9840 3058:9769 3059:8790 3060:8265 3061:11609 3062:8513 3063:9220 3064:9695 3065:14917 3066:17535 3067:8012 3068:11313 3069:12327 3070:8674 3071:7013 3072:6531 3073:11338 3074:8172 3075:8729 3076:7249 3077:12212 3078:7725 3079:9482 3080:8674 3081:11864 3082:9254 3083:7226 3084:9225 3085:8318 3086:8359 3087:8540 3088:13028 3089:8687 3090:13286 3091:8356 3092:9807 3093:9387 3094:8261 3095:8256 3096:11125 3097:9079 3098:7498 3099:8935 3100:9923 3101:9630 3102:9557 3103:9887 3104:9691 3105:7652 3106:7943 3107:10158 3108:6488 3109:7363 3110:7354 3111:6404 3112:6017 3113:6143 3114:6753✗ 3115:7003 3116:5280 3117:5782 3118:7624 3119:8825 3120:10406 3121:13130 3122:10659 3123:8511 3124:7372 3125:8661 3126:9614 3127:9542 3128:9946 3129:9418 3130:8430 3131:7963 3132:9157 3133:12183 3134:8255 3135:9666 3136:7672 3137:8821 3138:7107 3139:8349 3140:10801 3141:8925 3142:9753 3143:8514 3144:7638 3145:9774 3146:7629 3147:10234 3148:10834 3149:7581 3150:7657 3151:9206✗ 3152:8217 3153:15906 3154:8922 3155:11318 3156:10630 3157:9229 3158:12089 3159:15449 3160:8609 3161:8855 3162:10953 3163:8865 3164:10850 3165:7612 3166:8452 3167:8642 3168:10549 3169:8330 3170:8459 3171:12473 3172:9703 3173:7721 3174:7395 3175:9390 3176:8800 3177:14811 3178:11255 3179:8972 3180:7070 3181:8482 3182:8868 3183:7479 3184:9116 3185:8467 3186:11245 3187:10123 3188:8057 3189:9532 3190:10145 3191:7115 3192:12275 3193:8579 3194:11359 3195:8195 3196:9162 3197:9555 3198:9911 3199:9423

**18.** 5015:12584 5016:9585 5017:8899 5018:7492 5019:8797 5035:9612 5036:11905 5037:9528 5038:10531 5039:8297

**19.** 4000:9021 4001:8386 4002:8648 4003:7619 4004:7937 4005:7852 4006:9011 4007:9919 4008:7637 4009:7847 4010:8736 4011:9513 4012:9371 4013:7750 4014:9078 4015:6916 4016:6583 4017:8400 4018:7613 4019:8737 4020:7584 4021:8450 4022:7973 4023:10004 4024:6986 4025:6627 4026:7321 4027:11692 4028:10985 4029:7569 4030:6935 4031:7904 4032:10377 4033:8799 4034:7055 4035:8306 4036:6818 4037:7757 4038:5504 4039:12439 4040:8184 4041:8060 4042:8352 4043:9921 4044:7592 4045:11213 4046:9578 4047:7648 4048:11522 4049:7409 4050:11723 4051:13705 4052:11855 4053:5875 4054:10850 4055:9192 4056:9622 4057:9562 4058:10232 4059:15956

**20.** 4060:7539 4061:7527 4062:10782 4063:9947 4064:7340 4065:7139 4066:10506 4067:9282 4068:7163 4069:10147 4070:6720 4071:8687 4072:8941 4073:11496 4074:7063 4075:8608 4076:7917 4077:13307 4078:9297 4079:9697 4080:7150 4081:11354 4082:12139 4083:7981 4084:9275 4085:6538 4086:8569 4087:10308 4088:13986 4089:9001 4090:7268 4091:8532 4092:8170 4093:9957 4094:9266 4095:8654 4096:10178 4097:7288 4098:8284 4099:10120 4100:8291 4101:9538 4102:9577 4103:8533 4104:6568 4105:6701 4106:6059 4107:7697 4108:9249 4109:5940 4110:6363 4111:8149 4112:6648 4113:11336 4114:8152 4115:5631 4116:7302 4117:7763 4118:6052 4119:6777

**21.** 4229:12153✗ 5058:11960 5059:16974 5081:12595 5103:11449 5125:8318 5147:15476

**22.** 4120:7599 4121:11653 4122:7513 4123:8508 4124:9977 4125:6558 4126:6903 4127:8758 4128:12644 4129:10800 4130:6932 4131:9924 4132:11585 4133:7007 4134:11651 4135:9924 4136:9367 4137:7582 4138:9007 4139:7900 4140:8347 4141:11902 4142:12092 4143:8018 4144:15029 4145:10246 4146:11834 4147:7453 4148:10838 4149:8292 4150:7756 4151:7311 4152:8920 4153:9683 4154:15439 4155:11528 4156:9795 4157:9090 4158:13554 4159:13934 4160:10132 4161:12697 4162:8644 4163:7638 4164:8549 4165:8875 4166:9303 4167:7690 4168:8861 4169:6860 4170:6732 4171:9644 4172:13676 4173:6951 4174:5638 4175:7507 4176:9247 4177:9384 4178:9409 4179:15788

**23.** 4180:6433 4181:8784 4182:5755 4183:5643 4184:7577 4185:6745 4186:9473 4187:7105 4188:8171 4189:7932 4190:10680 4191:10046 4192:10303 4193:12945 4194:7168 4195:11707 4196:8573 4197:7408 4198:11157 4199:9839 4200:10340 4201:9860 4202:8060 4203:7840 4204:10861 4205:7641 4206:5945 4207:6050 4208:10115 4209:9749 4210:6700 4211:9737 4212:8356 4213:9060 4214:8003 4215:8008 4216:9365 4217:6641 4218:13093 4219:7325 4220:8573 4221:8292 4222:8990 4223:6311 4224:7861 4225:6242 4226:5353 4227:9160 4228:11060 4229:9713✗ 4230:12378 4231:9260 4232:10814 4233:6984 4234:6378 4235:12060 4236:7084 4237:7841 4238:13689 4239:12350

**24.** 4240:9805 4241:9499 4242:11414 4243:7803 4244:11338 4245:10215 4246:6980 4247:8020 4248:7796 4249:8226 4250:6186 4251:7391 4252:8291 4253:9614 4254:7004 4255:7931 4256:9250 4257:8743 4258:8273 4259:8384 4260:8105 4261:8788 4262:9067 4263:9466 4264:9662 4265:12671 4266:8669 4267:8977 4268:14157 4269:11828 4270:11557 4271:6953 4272:14020 4273:12258 4274:7141 4275:12192 4276:8203 4277:9080 4278:6736 4279:8791 4280:8859 4281:12397 4282:12374 4283:10694 4284:12447 4285:10989 4286:7697 4287:8241 4288:7639 4289:8129 4290:8038 4291:13090 4292:7076 4293:17578 4294:9496 4295:8059 4296:8285 4297:10728 4298:12363 4299:9378

**25.** 5163:9649 5185:15222 5207:8762 5229:7261 5251:10042✗ 5273:15713

**26.** 4300:5231 4301:7250 4302:5323 4303:9101 4304:11373 4305:10680 4306:6302 4307:10169 4308:7238 4309:6065 4310:15156 4311:5830 4312:8704 4313:13368 4314:9803 4315:9236 4316:11104 4317:10560 4318:7554 4319:8027 4320:11384 4321:8478 4322:7515 4323:7209 4324:7663 4325:8090 4326:7149 4327:7909 4328:8705 4329:7082 4330:8587 4331:6790 4332:7326 4333:10464 4334:6189 4335:7495 4336:7888 4337:6221 4338:5956 4339:7812 4340:7493 4341:12936 4342:10929 4343:10058 4344:6046 4345:6518 4346:5910 4347:7564 4348:6169 4349:9084 4350:7580 4351:10275 4352:11836 4353:9246 4354:8272 4355:7815 4356:7738 4357:7489 4358:12496 4359:11064

**27.** 4229:8066 5251:11885 5295:13589 5317:10932 5339:14546 5361:12662 5383:17776 5405:11691 5427:13254

**28.** 4360:10547 4361:6868 4362:7690 4363:11312 4364:5963 4365:10668 4366:7432 4367:6208 4368:6626 4369:12130 4370:9010 4371:11889 4372:7554 4373:8154 4374:10780 4375:7959 4376:10692 4377:11520 4378:6680 4379:11498 4380:9631 4381:9562 4382:6468 4383:5870 4384:7781 4385:8889 4386:7631 4387:8328 4388:10121 4389:9225 4390:9768 4391:9878 4392:14076 4393:7929 4394:8053 4395:10702 4396:7050 4397:7587 4398:8094 4399:10324 4400:7662 4401:8673 4402:8062 4403:8429 4404:8422 4405:8009 4406:10059 4407:8133 4408:7329 4409:8702 4410:8258 4411:7229 4412:8586 4413:8881 4414:8690 4415:9526 4416:8299 4417:8935 4418:9971 4419:8012

**29.** 4420:9669 4421:15903 4422:7517 4423:6567 4424:9066 4425:10270 4426:11224 4427:13392 4428:9932 4429:7625 4430:7451 4431:9045 4432:9548 4433:6553 4434:7344 4435:9563 4436:12560 4437:9253 4438:6506 4439:7616 4440:8999 4441:6656 4442:5771 4443:7750 4444:10557 4445:8526 4446:9171 4447:10359 4448:8055 4449:10241 4450:12127 4451:6550 4452:7139 4453:7683 4454:8263 4455:12130 4456:7573 4457:7771 4458:7115 4459:12774 4460:7773 4461:9217 4462:10813 4463:9800 4464:8924 4465:12538 4466:10691 4467:8797 4468:10933 4469:6269 4470:8279 4471:7986 4472:11535 4473:10253 4474:8198 4475:11650 4476:7613 4477:9363 4478:12550 4479:13205

**30.** 6000:5208 6001:9522 6002:8383 6003:8800 6004:5852 6005:7659 6006:7381 6007:5950 6008:9038 6009:5655 6010:5708 6011:6368 6012:9250 6013:5513 6014:11729 6015:5656 6016:6037✗ 6017:8050 6018:12423 6019:6231 6020:7446 6021:14155 6022:6404 6023:7290 6024:6762 6025:7315 6026:6892 6027:6464 6028:6528 6029:12718 6030:5458 6031:7740 6032:5520 6033:7638 6034:6905 6035:6122 6036:7029 6037:8476 6038:8279 6039:8174 6040:7510 6041:10166 6042:15079 6043:7294 6044:6528 6045:7975 6046:7611 6047:8163 6048:7625 6049:5519 6050:11586 6051:10589 6052:8976 6053:7559 6054:7114 6055:7806 6056:9163 6057:9807 6058:7892 6059:8326 6060:9334 6061:8861 6062:7497 6063:11143 6064:8237 6065:5562 6066:6242 6067:8361 6068:8418 6069:7659 6070:10587 6071:11150 6072:10451 6073:11007 6074:8066 6075:6890 6076:6950 6077:9345 6078:7229 6079:7972 6080:5469 6081:6902 6082:5780 6083:7362 6084:9146 6085:7891 6086:7052 6087:8658 6088:9920 6089:7237 6090:6841 6091:8680 6092:9385 6093:6122 6094:8138 6095:8598 6096:8168 6097:6581 6098:11594 6099:6892 6100:6608 6101:9401 6102:7465 6103:9217 6104:7750 6105:6190 6106:16634 6107:7580 6108:11854 6109:8167✗ 6110:7336 6111:7617 6112:14358 6113:6716 6114:14914 6115:6797 6116:8995 6117:6826 6118:12976 6119:8703 6120:8701 6121:7166 6122:9842 6123:12648 6124:10895 6125:5949 6126:9829 6127:9766 6128:9371 6129:9208 6130:8588 6131:7468 6132:7506 6133:10142 6134:8785 6135:7393 6136:6780 6137:8034 6138:6663 6139:12558 6140:7628 6141:7563 6142:13678 6143:12102 6144:7708 6145:6233 6146:8011 6147:9488 6148:9653 6149:9759 6150:7715 6151:10094 6152:7466 6153:14750 6154:7334 6155:7249 6156:12847 6157:6556 6158:10452 6159:10813 6160:8034 6161:8136 6162:10866 6163:8189 6164:9839 6165:15214 6166:8088 6167:7783 6168:8502 6169:10321 6170:8719 6171:9240 6172:9515 6173:9537 6174:10851 6175:12014 6176:9084 6177:11744 6178:10082 6179:7574 6180:10726 6181:17202 6182:8215 6183:12753 6184:6392 6185:9079 6186:7374 6187:10128 6188:6442 6189:11571 6190:10185 6191:11536 6192:7676 6193:8680 6194:7185 6195:8241 6196:10909 6197:7963 6198:7942 6199:9512 6200:10894 6201:6814 6202:6784 6203:7429 6204:14494 6205:16034 6206:7922 6207:6064 6208:8875 6209:7260 6210:11992 6211:9719 6212:7147 6213:6272 6214:13199 6215:5574 6216:10298 6217:7762 6218:10166 6219:9331

**31.** 7000:5251 7001:6475 7002:6540 7003:9645 7004:5310 7005:6332 7006:12120 7007:5790 7008:7474 7009:6191 7010:7614 7011:6957 7012:5459 7013:10711 7014:6774 7015:12238 7016:7998 7017:6352 7018:8127 7019:5459 7020:11892 7021:10383 7022:13189 7023:11250 7024:6347 7025:12688 7026:8050 7027:8589 7028:9018 7029:6008 7030:8154 7031:8501 7032:7543 7033:6155 7034:7390 7035:7704 7036:11803 7037:7246 7038:10475 7039:7524 7040:10084 7041:12659 7042:6694 7043:6073 7044:11120 7045:8885 7046:7997 7047:7441 7048:9348 7049:12821 7050:10893 7051:8085 7052:5173 7053:7445 7054:10016 7055:13388 7056:7588 7057:7056✗ 7058:9329 7059:6061 7060:13649 7061:10193 7062:7502 7063:6108 7064:7461 7065:7523 7066:8869 7067:6343 7068:6798 7069:7428 7070:6337 7071:9679 7072:9784 7073:5965 7074:6574 7075:10827 7076:7675 7077:9757 7078:5853 7079:10360 7080:10730 7081:6173 7082:11213 7083:6284 7084:10247 7085:10511 7086:9490 7087:14821 7088:7557 7089:6869 7090:7438 7091:11864 7092:8040 7093:9553 7094:9754 7095:8325 7096:7369 7097:7519 7098:7355 7099:5740 7100:6401 7101:11212 7102:12831 7103:7428 7104:11573 7105:9628 7106:7067 7107:8753 7108:7813 7109:8067 7110:8585 7111:13351 7112:8283 7113:7685 7114:9073 7115:14072 7116:10341 7117:6736 7118:14723 7119:8075 7120:12601 7121:9824 7122:9955 7123:6810 7124:7961 7125:11863 7126:6873 7127:14028 7128:8199 7129:9919 7130:6221 7131:7593 7132:8475 7133:6415 7134:9123 7135:8263 7136:6586 7137:9238 7138:9173 7139:8976 7140:8067 7141:9616 7142:10073 7143:10664 7144:7006 7145:7774 7146:8954 7147:6614 7148:15216 7149:11168 7150:12188 7151:7730 7152:10213 7153:7591 7154:10193 7155:8588 7156:19628 7157:10314 7158:13866 7159:10179 7160:10602 7161:7382 7162:8075 7163:9068 7164:9396 7165:10013 7166:7843 7167:7036 7168:6983 7169:9011 7170:9391 7171:9175 7172:14278 7173:14186 7174:6913 7175:7980 7176:5520 7177:7998 7178:11924 7179:11067 7180:11013 7181:7939 7182:8696 7183:8749 7184:7814 7185:6661 7186:12200 7187:12405 7188:8184 7189:8206 7190:8961 7191:7332 7192:6996 7193:7286 7194:10816 7195:7780 7196:7676 7197:14335 7198:9553 7199:9438 7200:7372 7201:8157 7202:8036 7203:11030 7204:7289 7205:9053 7206:8390 7207:11883 7208:10676 7209:8080 7210:6532 7211:8262 7212:8476 7213:9334 7214:11824 7215:7951 7216:12562 7217:9033 7218:7756 7219:8858

**32.** 8000:7120 8001:10138 8002:8606 8003:7324 8004:6430 8005:5456 8006:7360 8007:10676 8008:5773✗ 8009:7319 8010:5675 8011:12793 8012:7631 8013:8555 8014:7931 8015:8884 8016:5439 8017:7090 8018:5963 8019:7030 8020:6103 8021:8202 8022:13425 8023:6077 8024:5457 8025:8375 8026:7972 8027:6087 8028:6932 8029:7998 8030:5961 8031:9898 8032:5413 8033:8564 8034:9922 8035:5947 8036:6631 8037:9738 8038:7414 8039:6834 8040:8880 8041:6701 8042:8254 8043:9394 8044:8661 8045:14321 8046:6025 8047:11432 8048:8664 8049:8329 8050:8153 8051:6364 8052:6692 8053:10970 8054:5571 8055:6428 8056:5384 8057:6574 8058:10664 8059:5845 8060:7829 8061:12513 8062:6475 8063:8062 8064:10082 8065:8959 8066:7447 8067:9770 8068:6235 8069:8299 8070:9081 8071:7190 8072:10736 8073:6567 8074:8807 8075:17050 8076:5650 8077:8219 8078:8613 8079:7264 8080:10462 8081:5770 8082:6911 8083:10375 8084:9827 8085:6553 8086:8084 8087:7674 8088:11409 8089:7390 8090:6203 8091:7641 8092:13057 8093:6917 8094:8334 8095:6310 8096:6403 8097:11027 8098:9467 8099:7045 8100:9930 8101:10082 8102:6503 8103:8096 8104:5241 8105:8936 8106:11097 8107:7213 8108:11117 8109:10268 8110:12633 8111:8381 8112:9311 8113:7444 8114:9911 8115:7575 8116:9456 8117:6275 8118:8015 8119:14179 8120:7922 8121:7980 8122:6292 8123:13034 8124:9481 8125:5835 8126:7192 8127:6895 8128:7775 8129:10041 8130:8135 8131:7651 8132:6917 8133:7698 8134:7435 8135:8164 8136:5897 8137:11618 8138:12052 8139:9773 8140:7083 8141:8365 8142:10343 8143:7126 8144:7205 8145:7680 8146:9577 8147:8169 8148:11657 8149:9312 8150:7966 8151:6159 8152:10254 8153:8152 8154:8907 8155:7681 8156:8871 8157:8629 8158:6946 8159:9401 8160:8863 8161:8999 8162:6931 8163:8015 8164:15607 8165:9911 8166:8681 8167:7946 8168:6760 8169:10828 8170:6547 8171:8873 8172:7187 8173:7635 8174:12355 8175:10232 8176:7350 8177:7771 8178:6374 8179:9919 8180:10712 8181:8397 8182:7049 8183:14256 8184:8125 8185:8087 8186:8171 8187:9632 8188:7783 8189:9542 8190:7404 8191:7923 8192:7995 8193:7713 8194:10779 8195:8173 8196:6926 8197:10490 8198:7876 8199:7468 8200:8251 8201:7100 8202:9433 8203:10601 8204:13118 8205:14747 8206:9186 8207:8757 8208:9509 8209:8563 8210:7938 8211:8495 8212:8360 8213:8599 8214:13787 8215:8666 8216:10518 8217:9311 8218:17071 8219:8374

**33.** 9000:11834 9001:11037 9002:8750 9003:8566 9004:5219 9005:12696 9006:7378 9007:6328 9008:5505 9009:10107 9010:7934 9011:12170 9012:6985 9013:12131 9014:7398 9015:8646 9016:7243 9017:13210 9018:13422 9019:11846 9020:9064 9021:9327 9022:9520 9023:10461 9024:13172 9025:9127 9026:13283 9027:7477 9028:6965 9029:9064 9030:8151 9031:7586 9032:8481 9033:8378 9034:8328 9035:8993 9036:7684 9037:9633 9038:9240 9039:12185 9040:11142 9041:13372 9042:8563 9043:6824 9044:9838 9045:7146 9046:7849 9047:10410 9048:9815 9049:8126 9050:9846 9051:9040 9052:9588 9053:6671 9054:8750 9055:15874 9056:8214 9057:8436 9058:7139 9059:6586 9060:8390 9061:6530 9062:7194 9063:10682 9064:6970 9065:6744 9066:12777 9067:8077 9068:9072 9069:9909 9070:11344 9071:6090 9072:6880 9073:11877 9074:8669 9075:8495 9076:7377 9077:9110 9078:8306 9079:15021 9080:8419 9081:9069 9082:15533 9083:9947 9084:8332 9085:11754 9086:6568 9087:11714 9088:9839 9089:8580 9090:9274 9091:7300 9092:9577 9093:14706 9094:10394 9095:8456 9096:6191 9097:9046 9098:11346 9099:10404 9100:6425 9101:10700 9102:9510 9103:8204 9104:13265 9105:11989 9106:8076 9107:8194 9108:10482 9109:7909 9110:6936 9111:8656 9112:8750 9113:10852 9114:10906 9115:16294 9116:11526 9117:8204 9118:6885 9119:8380 9120:5829 9121:9590 9122:13678 9123:13188 9124:7828 9125:7432 9126:13774 9127:8240 9128:8529 9129:12374 9130:12684 9131:9632 9132:8700 9133:11586 9134:8544 9135:10535 9136:7739 9137:10552 9138:12064 9139:8190 9140:8942 9141:8479 9142:15142 9143:9927 9144:9400 9145:8885 9146:6882 9147:11574 9148:10961 9149:8926 9150:10967 9151:6511 9152:8425 9153:8974 9154:8278 9155:9099 9156:6942 9157:7706 9158:8677 9159:11432 9160:7468 9161:7191 9162:7677 9163:13719 9164:7629 9165:11072 9166:8433 9167:13034 9168:8227 9169:6970 9170:12862 9171:7143 9172:13158 9173:11879 9174:8326 9175:7060 9176:11659 9177:8411 9178:7220 9179:8989 9180:13539 9181:8819 9182:8148 9183:14140 9184:8076 9185:7668 9186:14602 9187:12922 9188:8586 9189:8069 9190:9888 9191:9673 9192:8249 9193:8773 9194:14473 9195:12577 9196:8428 9197:13204 9198:13806 9199:10572 9200:7314 9201:7848 9202:8143 9203:10561 9204:10282 9205:13532 9206:8231 9207:6717 9208:7897 9209:12153 9210:15122 9211:8331 9212:8763 9213:8444 9214:8214 9215:7950 9216:8706 9217:10649 9218:8453 9219:8050 9220:9075 9221:10561 9222:7289 9223:13793 9224:6927 9225:9724 9226:12177 9227:8645 9228:11830 9229:7489 9230:9423 9231:10903 9232:9829 9233:15268 9234:7554 9235:7152 9236:14348 9237:8313 9238:8179 9239:15511 9240:10212 9241:10340 9242:6448 9243:7828 9244:13992 9245:8048 9246:9306 9247:8972 9248:6204 9249:9824 9250:6900 9251:7447 9252:9347 9253:7359 9254:9781 9255:13615 9256:8584 9257:9221 9258:10161 9259:11940 9260:9890 9261:10767 9262:6258 9263:9840 9264:8199 9265:13645 9266:9894 9267:10580 9268:6721 9269:10257 9270:8771 9271:9507 9272:6641 9273:13177 9274:11114 9275:16411 9276:11770 9277:8390 9278:7446 9279:6386 9280:13130 9281:8653 9282:12136 9283:7895 9284:14705 9285:11475 9286:8317 9287:9576 9288:8574 9289:9215 9290:9537 9291:9159 9292:7737 9293:13094 9294:8946 9295:7233 9296:11688 9297:9748 9298:9061 9299:14960 9300:5136 9301:11084 9302:6482 9303:9209 9304:5523 9305:6327 9306:7360 9307:9041 9308:5901 9309:6414 9310:5844 9311:7669 9312:8854 9313:7621 9314:7099 9315:6400 9316:6687 9317:6862 9318:6098 9319:5835 9320:12887 9321:7307 9322:8291 9323:7327 9324:7362 9325:6353 9326:10069 9327:5751 9328:8696 9329:9836 9330:6493 9331:13628 9332:6647 9333:8856 9334:8944 9335:11811 9336:8663 9337:6731 9338:7637 9339:5600 9340:7392 9341:8689 9342:11546 9343:6911 9344:5686 9345:8453 9346:6860 9347:8389 9348:8506 9349:6245 9350:6632 9351:6946 9352:7852 9353:9236 9354:8147 9355:8731 9356:8920 9357:7089 9358:6712 9359:13658 9360:7018 9361:11198 9362:9395 9363:8605 9364:6556 9365:8073 9366:5763 9367:7736 9368:7940 9369:6327 9370:6888 9371:9240 9372:5783 9373:13446 9374:8671 9375:5768 9376:6258 9377:14271 9378:7385 9379:8936 9380:5155 9381:12562 9382:9138 9383:8282 9384:6615 9385:10600 9386:8019 9387:6234 9388:8518 9389:6182 9390:8893 9391:6898 9392:7416 9393:10284 9394:13648 9395:6712 9396:8841 9397:5547 9398:7445 9399:8704 9400:6227 9401:9910 9402:5217 9403:12295 9404:10526 9405:9538 9406:7183 9407:7383 9408:6284 9409:7369 9410:7066 9411:8110 9412:9929 9413:7338 9414:9031 9415:10012 9416:10463 9417:9637 9418:5596 9419:5289 9420:11277 9421:6904 9422:9910 9423:5986 9424:7463 9425:6348 9426:10376 9427:12259 9428:7130 9429:6489 9430:6788 9431:8743 9432:7215 9433:11843 9434:8600 9435:6330 9436:6223 9437:10476 9438:10233 9439:9381 9440:11556 9441:10703 9442:9041 9443:10308 9444:7621 9445:7237 9446:8381 9447:9154 9448:13238 9449:9445 9450:9130 9451:13363 9452:7635 9453:7490 9454:6994 9455:8614 9456:7401 9457:7304 9458:10938 9459:7480 9460:7147 9461:6171 9462:7600 9463:5605 9464:10015 9465:10722 9466:7503 9467:12201 9468:7773 9469:7656 9470:10967 9471:11649 9472:10655 9473:11674 9474:9260 9475:11761 9476:8804 9477:9072 9478:8642 9479:9899 9480:10358 9481:11744 9482:8431 9483:8355 9484:6914 9485:9684 9486:12952 9487:10588 9488:15030 9489:6993 9490:9978 9491:9438 9492:7014 9493:13116 9494:6774 9495:12531 9496:10597 9497:11013 9498:8650 9499:10868 9500:7846 9501:8755 9502:8020 9503:11238 9504:10777 9505:8820 9506:8026 9507:6674 9508:13599 9509:8782 9510:27449✗ 9511:6273 9512:7382 9513:11188 9514:9119 9515:9480 9516:8483 9517:10075 9518:8245 9519:10998 9520:7839 9521:8394 9522:12273 9523:11174 9524:11916 9525:7879 9526:9345 9527:7673 9528:9255 9529:12745 9530:13034 9531:14182 9532:8674 9533:14048 9534:13064 9535:9374 9536:6604 9537:11794 9538:10922 9539:10089 9540:7198 9541:7434 9542:8700 9543:9357 9544:8386 9545:6640 9546:8839 9547:6774 9548:14984 9549:8323 9550:6555 9551:13783 9552:13345 9553:9673 9554:6328 9555:7201 9556:8842 9557:7945 9558:9996 9559:6390 9560:9888 9561:12985 9562:13954 9563:7031 9564:8511 9565:11641 9566:12491 9567:13891 9568:8337 9569:10320 9570:7159 9571:9096 9572:8421 9573:7968 9574:6695 9575:10326 9576:7948 9577:12660 9578:11129 9579:6376 9580:6021 9581:7384 9582:7886 9583:14637 9584:8514 9585:14140 9586:8302 9587:8250 9588:9525 9589:9025 9590:13715 9591:13957 9592:9135 9593:15970 9594:6645 9595:5856 9596:12315 9597:6802 9598:14993 9599:11920 9600:13469 9601:10388 9602:9383 9603:9967 9604:9452 9605:10050 9606:8579 9607:7991 9608:7261 9609:6575 9610:6261 9611:7380 9612:9288 9613:6197 9614:7105 9615:11874 9616:9508 9617:5780 9618:11223 9619:9076 9620:5676 9621:14175 9622:11197 9623:9850 9624:9223 9625:9419 9626:6878 9627:11692 9628:8241 9629:6697 9630:7778 9631:8215 9632:8248 9633:10418 9634:9087 9635:8292 9636:18046 9637:9365 9638:9184 9639:5986 9640:7384 9641:13436 9642:11421 9643:7497 9644:8382 9645:7033 9646:12354 9647:11582 9648:8033 9649:8112 9650:7945 9651:7218 9652:7796 9653:9030 9654:8281 9655:7559 9656:6762 9657:6600 9658:8650 9659:7422 9660:8881 9661:9063 9662:10000 9663:9542 9664:8332 9665:8748 9666:12602 9667:10309 9668:8021 9669:11975 9670:6725 9671:13457 9672:7987 9673:8112 9674:8915 9675:8456 9676:8224 9677:8573 9678:9027 9679:14684 9680:7716 9681:7473 9682:9924 9683:7787 9684:11262 9685:7063 9686:9106 9687:7906 9688:10698 9689:10287 9690:12610 9691:7032 9692:10876 9693:14944 9694:9836 9695:6176 9696:8429 9697:7811 9698:9813 9699:8531 9700:8424 9701:7055 9702:8618 9703:13202 9704:14209 9705:6531 9706:11539 9707:8480 9708:13965 9709:10564 9710:7246 9711:7170 9712:8455 9713:7559 9714:8951 9715:9227 9716:8830 9717:13497 9718:7805 9719:9934 9720:7180 9721:9538 9722:8192 9723:7749 9724:5348 9725:8578 9726:10816 9727:6007 9728:6090 9729:11377 9730:6980 9731:6514 9732:9832 9733:10494 9734:7477 9735:8490 9736:8507 9737:10647 9738:9572 9739:9619 9740:7538 9741:7509 9742:10311 9743:11159 9744:10232 9745:8686 9746:8807 9747:7257 9748:6335 9749:9702 9750:7833 9751:6387 9752:11616 9753:5968 9754:9016 9755:6891 9756:14220 9757:5345 9758:6402 9759:12504 9760:7343 9761:9651 9762:10348 9763:9130 9764:8859 9765:9312 9766:11300 9767:12229 9768:9306 9769:7719 9770:9141 9771:9828 9772:12776 9773:9024 9774:7864 9775:8855 9776:7788 9777:12222 9778:8205 9779:8131 9780:7655 9781:10394 9782:9610 9783:9658 9784:9289 9785:8820 9786:9508 9787:8782 9788:11845 9789:12129 9790:14868 9791:7993 9792:8718 9793:6888 9794:11964 9795:13856 9796:9565 9797:10240 9798:10939 9799:9475 9800:10451 9801:9329 9802:13055 9803:12461 9804:12256 9805:8781 9806:9592 9807:8842 9808:10886 9809:9054 9810:10929 9811:8235 9812:13662 9813:11078 9814:8357 9815:8428 9816:14408 9817:8685 9818:7586 9819:20607 9820:9582 9821:10228 9822:11391 9823:13893 9824:9435 9825:18482 9826:10790 9827:8170 9828:7137 9829:6787 9830:13201 9831:8054 9832:7338 9833:15134 9834:9752 9835:11318 9836:8732 9837:7879 9838:10349 9839:7231 9840:7960 9841:12299 9842:8284 9843:9143 9844:8286 9845:7568 9846:8880 9847:12218 9848:9942 9849:7658 9850:9261 9851:15711 9852:9389 9853:6510 9854:7184 9855:8386 9856:13412 9857:17539 9858:12334 9859:6638 9860:13378 9861:8877 9862:9281 9863:11104 9864:9182 9865:12103 9866:10619 9867:10447 9868:12273 9869:13372 9870:7662 9871:10854 9872:10980 9873:9359 9874:8137 9875:8441 9876:11103 9877:11387 9878:11088 9879:9691 9880:8515 9881:11363 9882:13017 9883:8161 9884:11762 9885:7880 9886:10652 9887:8548 9888:8057 9889:9852 9890:12196 9891:12650 9892:8468 9893:12625 9894:9543 9895:15403 9896:8597 9897:15040 9898:14115 9899:15552

**34.** 11996:9938 11997:9391 11998:8153 11999:8366 12000:9905

**35.** 10000:6444 10001:7054 10002:5274 10003:6523 10004:7673 10005:5409 10006:6753 10007:8579 10008:6226 10009:6572 10010:11894 10011:7048 10012:8114 10013:6963 10014:9026 10015:8627 10016:9006 10017:7123 10018:7196 10019:9012 10020:11833 10021:6872 10022:5463 10023:7103 10024:7648 10025:7959 10026:8752 10027:6545 10028:10901 10029:11072 10030:7510 10031:7662 10032:9463 10033:12085 10034:9751 10035:14442 10036:8315 10037:6265 10038:9536 10039:13564 10040:10561 10041:7566 10042:6714 10043:9688 10044:10284 10045:8459 10046:12822 10047:11644 10048:8363 10049:7625 10050:10453 10051:11535 10052:7177 10053:13632 10054:14402 10055:5419 10056:6962 10057:10006 10058:7857 10059:9933 10060:14984 10061:12021 10062:8544 10063:10275 10064:8401 10065:8975 10066:9780 10067:9400 10068:11559 10069:7517 10070:7417 10071:7396 10072:8830 10073:8480 10074:9165 10075:11378 10076:15059 10077:9894 10078:6998 10079:7500 10080:11917 10081:8120 10082:10731 10083:9276 10084:13375 10085:8510 10086:11844 10087:7286 10088:7719 10089:7172 10090:10679 10091:7455 10092:10927 10093:8017 10094:11068 10095:7716 10096:6963 10097:8337 10098:9831 10099:7492 10100:11197 10101:6405 10102:10469 10103:6106 10104:8078 10105:8278 10106:8212 10107:9151 10108:11389 10109:10464 10110:7110 10111:7057 10112:7877 10113:10605 10114:7184 10115:7272 10116:6138 10117:8378 10118:8921 10119:15474 10120:8274 10121:6283 10122:11854 10123:10119 10124:14668 10125:7518 10126:6163 10127:8755 10128:8644 10129:8328 10130:8952 10131:8152 10132:8806 10133:9291 10134:8456 10135:8091 10136:6488 10137:11702 10138:7222 10139:6287 10140:10383 10141:11669 10142:13164 10143:7325 10144:7722 10145:9166 10146:8842 10147:7707 10148:11488 10149:8978 10150:13416 10151:9111 10152:8022 10153:7459 10154:9041 10155:8123 10156:7370 10157:8936 10158:8851 10159:7820 10160:7027 10161:11602 10162:9673 10163:6584 10164:8902 10165:10231 10166:8517 10167:15203 10168:9730 10169:9073 10170:8577 10171:10419 10172:12344 10173:9838 10174:11370 10175:6915 10176:10267 10177:6702 10178:14508 10179:7753 10180:10416 10181:6583 10182:9595 10183:10478 10184:12191 10185:9661 10186:9209 10187:13759 10188:8078 10189:9618 10190:8481 10191:8545 10192:7989 10193:7792 10194:9675 10195:8565 10196:11117 10197:10590 10198:7992 10199:9637 10200:10239 10201:10032 10202:9197 10203:8982 10204:11745 10205:7626 10206:17836 10207:7298 10208:9412 10209:8520 10210:7526 10211:10699 10212:9651 10213:14225 10214:6816 10215:12062 10216:6276 10217:6775 10218:12276 10219:12004 10220:10965 10221:8977 10222:8061 10223:7602 10224:8484 10225:16349 10226:9272 10227:8938 10228:9939 10229:8412 10230:6617 10231:14435 10232:9964 10233:7295 10234:6488 10235:7931 10236:7703 10237:9765 10238:8327 10239:11447 10240:8149 10241:7004 10242:13296 10243:10804 10244:8167 10245:16766 10246:7886 10247:6450 10248:11731 10249:11448 10250:13991 10251:7490 10252:9248 10253:8987 10254:11165 10255:10565 10256:8581 10257:7825 10258:8470 10259:7981 10260:6119 10261:10876 10262:9975 10263:7256 10264:7315 10265:11643 10266:11592 10267:8723 10268:11227 10269:10632 10270:7939 10271:6507 10272:6101 10273:8074 10274:14183 10275:9652 10276:12908 10277:7728 10278:7822 10279:10085 10280:10933 10281:6584 10282:7921 10283:10729 10284:6338 10285:12903 10286:6883 10287:8346 10288:7908 10289:9694 10290:10958 10291:10915 10292:13362 10293:9198 10294:7674 10295:8902 10296:9739 10297:8573 10298:8962 10299:10503 10300:7187 10301:9368 10302:6323 10303:7883 10304:6518 10305:5496 10306:6257 10307:10507 10308:7898 10309:8088 10310:12150 10311:8891 10312:5894 10313:8751 10314:11344 10315:8350 10316:5969 10317:10202 10318:11361 10319:7153 10320:7250 10321:8329 10322:9326 10323:9114 10324:8430 10325:8234 10326:6408 10327:12308 10328:5603 10329:8971 10330:8646 10331:9983 10332:8198 10333:14047 10334:7018 10335:10612 10336:6540 10337:7126 10338:7866 10339:8532 10340:8399 10341:10675 10342:6998 10343:6214 10344:9500 10345:11399 10346:5214 10347:7784 10348:5878 10349:10830 10350:7931 10351:10072 10352:13040 10353:11628 10354:10803 10355:6162 10356:13295 10357:8288 10358:8568 10359:7032 10360:6464 10361:9755 10362:11199 10363:11485 10364:5914 10365:8010 10366:7385 10367:7192 10368:6251 10369:6350 10370:8103 10371:6526 10372:14420 10373:14040 10374:6645 10375:6190 10376:6863 10377:5319 10378:6551 10379:7318 10380:6466 10381:15349 10382:11486 10383:5855 10384:6945 10385:7520 10386:6176 10387:8472 10388:5169 10389:6432 10390:13435 10391:5849 10392:9844 10393:5963 10394:8505 10395:9402 10396:9230 10397:7602 10398:8850 10399:8067 10400:9001 10401:9798 10402:6598 10403:7457 10404:9202 10405:15312 10406:7650 10407:6946 10408:6425 10409:9183 10410:9590 10411:9130 10412:7381 10413:6339 10414:8613 10415:5416 10416:6385 10417:11545 10418:11614 10419:12344 10420:13272 10421:10013 10422:7061 10423:10051 10424:10526 10425:7941 10426:12136 10427:10231 10428:9182 10429:7042 10430:5630 10431:5942 10432:5916 10433:11611 10434:6970 10435:12026 10436:6960 10437:7288 10438:8667 10439:6905 10440:7966 10441:9355 10442:10270 10443:11895 10444:8206 10445:7259 10446:11572 10447:9250 10448:6286 10449:9800 10450:5723 10451:8992 10452:5853 10453:5536 10454:11364 10455:5581 10456:5194 10457:8419 10458:12763 10459:6624 10460:5810 10461:8966 10462:6036 10463:9168 10464:6548 10465:9410 10466:7306 10467:8679 10468:7801 10469:8619 10470:7121 10471:9642 10472:7667 10473:12942 10474:6323 10475:10019 10476:8008 10477:12673 10478:9890 10479:9668 10480:6970 10481:6712 10482:9041 10483:11908 10484:9361 10485:6821 10486:10926 10487:6897 10488:12522 10489:10818 10490:13160 10491:7639 10492:8283 10493:7665 10494:9378 10495:7202 10496:7717 10497:11351 10498:8439 10499:10690 10500:7265 10501:8802 10502:6028 10503:9525 10504:6755 10505:6697 10506:10481 10507:7138 10508:8034 10509:14825 10510:6965 10511:5590 10512:7782 10513:6423 10514:7519 10515:9771 10516:8587 10517:8104 10518:13763 10519:13061 10520:7461 10521:8322 10522:9554 10523:7629 10524:7715 10525:7584 10526:7191 10527:7884 10528:7221 10529:8754 10530:8868 10531:6350 10532:7684 10533:7451 10534:7321 10535:9633 10536:8621 10537:7301 10538:10586 10539:7661 10540:10180 10541:10353 10542:7277 10543:7730 10544:8222 10545:8431 10546:6870 10547:7042 10548:13029 10549:8771 10550:11001 10551:5963 10552:6158 10553:6408 10554:14108 10555:7049 10556:7497 10557:6242 10558:10741 10559:6322 10560:7792 10561:9594 10562:6565 10563:7508 10564:7966 10565:7745 10566:10971 10567:7124 10568:8143 10569:11656 10570:8508 10571:8930 10572:8052 10573:14421 10574:12789 10575:6828 10576:8123 10577:9224 10578:8493 10579:10566 10580:10480 10581:6806 10582:9108 10583:5398 10584:6377 10585:8296 10586:8699 10587:7910 10588:12054 10589:6572 10590:8834 10591:8265 10592:5410 10593:6804✗ 10594:7220 10595:10909 10596:7252 10597:9694 10598:8593 10599:9259 10600:6593 10601:8285 10602:7236 10603:7455 10604:6278 10605:6548 10606:9416 10607:9055 10608:12838 10609:8773 10610:6829 10611:6443 10612:8374 10613:8564 10614:8248 10615:10214 10616:8821 10617:7646 10618:9752 10619:8902 10620:6231 10621:14365 10622:6976 10623:5731 10624:7925 10625:7282 10626:7769 10627:7612 10628:7245 10629:5917 10630:13173 10631:5539 10632:10535 10633:6222 10634:10735 10635:9241 10636:7473 10637:7383 10638:11149 10639:8366 10640:7319 10641:8174 10642:8545 10643:6001 10644:7119 10645:10409 10646:9242 10647:7333 10648:6058 10649:8419 10650:6665 10651:11124 10652:10352 10653:14887 10654:5966 10655:6353 10656:8744 10657:9676 10658:6975 10659:8228 10660:11387 10661:6485 10662:5646 10663:7908 10664:6918 10665:7046 10666:7330 10667:7209 10668:6269 10669:7055 10670:10144 10671:6330 10672:7360 10673:7639 10674:6316 10675:6878 10676:12303 10677:6748 10678:8136 10679:5402 10680:8041 10681:7396 10682:8299 10683:5761 10684:6010 10685:12708 10686:9784 10687:10985 10688:8042 10689:5835 10690:6926 10691:7044 10692:7300 10693:8173 10694:13442 10695:9918 10696:6271 10697:8144 10698:6923 10699:6364 10700:10042 10701:13564 10702:7373 10703:5439 10704:7490 10705:8044 10706:10743 10707:14010 10708:7768 10709:7118 10710:6270 10711:11031 10712:10903 10713:9998 10714:8320 10715:8230 10716:6572 10717:9061 10718:7583 10719:9598 10720:7045 10721:9875 10722:10275 10723:5443 10724:7202 10725:7935 10726:11160 10727:5733 10728:10275 10729:14870 10730:6648 10731:11865 10732:6824 10733:8568 10734:5776 10735:8993 10736:8696 10737:7531 10738:10395 10739:5265 10740:10313 10741:7709 10742:9363 10743:10789 10744:7182 10745:8089 10746:11752 10747:7168 10748:7767 10749:13747 10750:8142 10751:5514 10752:6061 10753:9766 10754:7067 10755:8393 10756:8934 10757:12129 10758:5562 10759:11454 10760:8792 10761:8383 10762:5693 10763:7496 10764:11282 10765:7919 10766:8588 10767:7401 10768:8055 10769:7607 10770:16559 10771:14620 10772:10966 10773:7678 10774:7516 10775:8724 10776:10772 10777:9560 10778:9144 10779:8508 10780:9859 10781:9369 10782:11465 10783:8815 10784:11859 10785:8765 10786:12320 10787:9739 10788:12223 10789:10989 10790:6243 10791:12167 10792:8394 10793:7778 10794:6560 10795:8744 10796:12542 10797:10678 10798:10177 10799:8548 10800:11476 10801:9190 10802:7562 10803:7957 10804:8306 10805:12929 10806:6808 10807:7427 10808:10475 10809:8415 10810:6823 10811:7710 10812:5692 10813:9666 10814:8232 10815:7237 10816:6877 10817:10476 10818:6225 10819:8131 10820:6110 10821:7815 10822:6164 10823:6200 10824:11019 10825:6009 10826:6844 10827:7813 10828:7879 10829:11011 10830:7221 10831:5523 10832:9336 10833:5446 10834:6935 10835:5797 10836:9971 10837:9956 10838:7038 10839:7194 10840:6047 10841:6981 10842:7587 10843:5852 10844:12136 10845:9052 10846:6876 10847:6641 10848:10261 10849:10614 10850:6219 10851:7869 10852:7879 10853:6533 10854:10701 10855:11663 10856:10307 10857:6321 10858:14422 10859:6647 10860:9281 10861:8638 10862:10538 10863:12450 10864:7214 10865:10742 10866:7116 10867:8335 10868:8557 10869:9581 10870:5476 10871:9264 10872:6903 10873:9963 10874:10351 10875:7743 10876:6643 10877:11835 10878:7090 10879:10301 10880:7109 10881:8902 10882:12142 10883:7020 10884:10411 10885:10326 10886:6940 10887:12391 10888:5970 10889:9522 10890:10405 10891:8010 10892:12526 10893:7382 10894:9905 10895:5317 10896:7551 10897:9261 10898:8920 10899:5636

**36.** 12024:30347✗ 12049:28907✗ 12074:28420✗

**37.** 13000:7197 13001:5554 13002:10448 13003:5763 13004:5338 13005:6223 13006:15326 13007:7621 13008:8780 13009:5861 13010:5670 13011:5231 13012:8988 13013:13171 13014:9324 13015:14024 13016:7575 13017:7505 13018:11475 13019:7646 13020:11107 13021:8772 13022:14346 13023:6382 13024:8741 13025:7277 13026:8387 13027:7899 13028:9833 13029:8585 13030:6186 13031:8098 13032:8240 13033:8626 13034:8245 13035:10055 13036:5963 13037:10681 13038:8294 13039:8801 13040:10117 13041:6719 13042:7540 13043:11312 13044:13456 13045:13444 13046:7426 13047:7891 13048:6362 13049:10478 13050:7528 13051:12023 13052:8188 13053:8694 13054:7825 13055:6420 13056:10803 13057:7470 13058:9831 13059:6643 13060:6477 13061:6088 13062:7009 13063:7392 13064:8795 13065:5432 13066:7452 13067:10673 13068:10295 13069:6464 13070:10634 13071:6495 13072:10335 13073:6619 13074:9909 13075:9063 13076:12971 13077:6460 13078:13582 13079:10183 13080:6650 13081:10297 13082:11771 13083:8713 13084:11161 13085:9235 13086:7884 13087:11323 13088:12767 13089:6404 13090:6851 13091:7124 13092:6226 13093:7939 13094:6404 13095:8558 13096:11356 13097:6083 13098:6033 13099:7595 13100:6018 13101:10981 13102:6551 13103:5591 13104:8071 13105:9171 13106:9266 13107:8234 13108:7733 13109:8766 13110:6294 13111:9228 13112:7525 13113:11099 13114:9744 13115:11878 13116:8131 13117:5629 13118:7659 13119:6406 13120:6278 13121:7098 13122:7309 13123:6328 13124:8878 13125:6469 13126:7885 13127:6799 13128:7659 13129:7688 13130:6443 13131:7413 13132:7564 13133:10037 13134:12110 13135:15185 13136:7679 13137:9426 13138:10352 13139:16224 13140:6913 13141:6647 13142:9085 13143:8769 13144:11474 13145:6901 13146:7082 13147:7462 13148:5147 13149:6833 13150:6326 13151:11409 13152:13272 13153:8355 13154:6936 13155:7353 13156:7870 13157:17651 13158:9294 13159:8577 13160:8530 13161:7430 13162:6644 13163:10491 13164:6237 13165:10213 13166:7594 13167:7321 13168:7183 13169:7264 13170:5243 13171:11312 13172:11402 13173:8176 13174:9810 13175:8356 13176:12730 13177:8193 13178:7011 13179:9063 13180:7573 13181:7723 13182:8927 13183:6670 13184:10716 13185:8705 13186:7332 13187:12235 13188:9216 13189:8174 13190:7515 13191:8212 13192:6094 13193:10401 13194:8272 13195:9765 13196:6139 13197:13788 13198:7432 13199:7515 13200:8841 13201:6863 13202:11132 13203:8802 13204:12991 13205:8932 13206:7912 13207:9669 13208:10888 13209:9502 13210:8507 13211:10030 13212:8419 13213:10453 13214:13100 13215:8971 13216:6966 13217:7708 13218:7070 13219:5760 13220:12444 13221:13600 13222:7392 13223:6389 13224:6861 13225:7017 13226:7899 13227:8102 13228:8963 13229:10425 13230:5672 13231:7370 13232:7035 13233:10939 13234:6425 13235:6852 13236:9008 13237:8730 13238:12289 13239:10647 13240:8917 13241:6874 13242:8380 13243:7181 13244:12269 13245:10675 13246:6493 13247:7673 13248:5405 13249:7218 13250:7202 13251:9877 13252:10508 13253:10933 13254:9762 13255:10435 13256:6751 13257:7602 13258:10365 13259:9017 13260:11326 13261:9766 13262:8173 13263:12949 13264:10537 13265:10538 13266:8502 13267:7521 13268:14904 13269:10970 13270:10989 13271:11721 13272:9295 13273:7190 13274:9806 13275:12045 13276:9281 13277:12963 13278:5935 13279:5786 13280:8181 13281:10274 13282:8414 13283:8464 13284:8284 13285:14375 13286:6120 13287:5642 13288:7901 13289:12833 13290:7028 13291:8137 13292:8370 13293:10573 13294:5503 13295:10758 13296:11443 13297:6273 13298:9038 13299:6671 13300:8674 13301:6329 13302:11019 13303:9246 13304:9354 13305:10357 13306:8497 13307:10380 13308:7542 13309:10909 13310:10308 13311:9745 13312:7796 13313:7109 13314:10271 13315:6826 13316:7747 13317:8071 13318:12197 13319:7683

**38.** 14024:12038 14049:8551 14074:8565✗ 14099:9256 14124:8892 14149:10709 14174:9464 14199:8303 14224:8085 14249:7234 14274:15081 14299:11074 14324:7534 14349:12763 14374:13589 14399:11839 14424:9963 14449:8078 14474:8460 14499:8369 14524:8209 14549:12084 14574:10670 14599:13633 14624:11794 14649:8453 14674:11872 14699:8361 14724:9885 14749:8084 14774:11413 14799:9312 14824:7187 14849:12239 14874:9294 14899:10620 14924:10496 14949:16170 14974:11219 14999:10403 15024:10190 15049:10401 15074:12528 15099:12052 15124:10182 15149:8096 15174:12656 15199:8452 15224:9411 15249:10978 15274:8477✗ 15299:9075 15324:11658 15349:10979 15374:9501 15399:11899 15424:7185 15449:9540✗ 15474:10470 15499:10525 15524:8333 15549:10985 15574:10305 15599:8317 15624:12523 15649:9755 15674:8513 15699:14132 15724:7372 15749:10133 15774:8008 15799:6504 15824:10445 15849:11427 15874:7341 15899:7042 15924:8146 15949:11795 15974:9150 15999:8125 16024:10586 16049:8581 16074:12789 16099:9589 16124:10608 16149:13361 16174:8357 16199:7657 16224:8600 16249:10335✗ 16274:8447 16299:9633 16324:8428 16349:8425 16374:13002 16399:15085 16424:9468 16449:14275 16474:10571 16499:14685 16524:9924 16549:10660 16574:14656 16599:12457 16624:11867 16649:12105 16674:11933 16699:9011 16724:10998 16749:10925 16774:11786 16799:9032 16824:12984 16849:10348 16874:9078 16899:9755 16924:15202 16949:8976 16974:8698 16999:12209 17024:13075 17049:7876 17074:8308✗ 17099:11811 17124:7729 17149:9276 17174:12411 17199:11098 17224:8055 17249:7354 17274:8285 17299:9159 17324:9442 17349:8324 17374:9781 17399:8910✗ 17424:9152 17449:13059 17474:10094✗ 17499:11894 17524:11057 17549:14360✗ 17574:14315 17599:7140 17624:10019 17649:10965 17674:9020✗ 17699:9400 17724:8077 17749:11607

**39.** 20000:8387 20001:8656 20002:11311 20003:8891 20004:5206 20005:6462 20006:7376 20007:7864 20008:5927 20009:10268 20010:6833 20011:6959 20012:7057 20013:14055 20014:6563 20015:7900 20016:7373 20017:6853 20018:6795 20019:10813 20020:8768 20021:8028 20022:8287 20023:5676 20024:8556 20025:8300 20026:7391 20027:12116 20028:10966 20029:12374 20030:10379 20031:9717 20032:10018 20033:10599 20034:9074 20035:10787 20036:7033 20037:8325 20038:11175 20039:7982 20040:9278 20041:7821 20042:6863 20043:13130 20044:8061 20045:6696 20046:10944 20047:13529 20048:6750 20049:10145 20050:7140 20051:9689 20052:8998 20053:10269 20054:8015 20055:15883 20056:9869 20057:8368 20058:10113 20059:12882 20060:10845 20061:6455 20062:9248 20063:16909 20064:5820 20065:12831 20066:6051 20067:9114 20068:7135 20069:7784 20070:8512 20071:5674 20072:10733 20073:6719 20074:6013 20075:7468 20076:6069 20077:11645 20078:8448 20079:11673 20080:6098 20081:8387 20082:11296 20083:6946 20084:12009 20085:7235 20086:10806 20087:9220 20088:10526 20089:10264 20090:8292 20091:9199 20092:7629 20093:5518 20094:9568 20095:9828 20096:8072 20097:7622 20098:6027 20099:11762 20100:8906 20101:12679 20102:7485 20103:9586 20104:13068 20105:7332 20106:7367 20107:11591 20108:6435 20109:6866 20110:10307 20111:7542 20112:10562 20113:11622 20114:9981 20115:8376 20116:7483 20117:7432 20118:7454 20119:9086 20120:8891 20121:13959 20122:8867 20123:7675 20124:11293 20125:5608 20126:9304 20127:12544 20128:7920 20129:5830 20130:7208 20131:11435 20132:12767 20133:7896 20134:8536 20135:9627 20136:10668 20137:11694 20138:11159 20139:7792 20140:5829 20141:6663 20142:8322 20143:10222 20144:5483 20145:12008 20146:6940 20147:7099 20148:7161 20149:6434 20150:12115 20151:5772 20152:7933 20153:5839 20154:10928 20155:8903 20156:10013 20157:7812 20158:6790 20159:7097 20160:5172 20161:9567 20162:8207 20163:11880 20164:7585 20165:9340 20166:9074 20167:9302 20168:11397 20169:13284 20170:9006 20171:8089 20172:11466 20173:5702 20174:11685 20175:10719 20176:11204 20177:7408 20178:6658 20179:9120 20180:11124 20181:6923 20182:11676 20183:12427 20184:6385 20185:12794 20186:10350 20187:7380 20188:11552 20189:6288 20190:7153 20191:8863 20192:7161 20193:9284 20194:14755 20195:8233 20196:12037 20197:7948 20198:5408 20199:11712 20200:8465 20201:6945 20202:12033 20203:14749 20204:9499 20205:7838 20206:10880 20207:14293 20208:8800 20209:12867 20210:8741 20211:9874 20212:8602 20213:8395 20214:6280 20215:6327 20216:5627 20217:8126 20218:12748 20219:12755 20220:5272 20221:12437 20222:8079 20223:6160 20224:7051 20225:11705 20226:9983 20227:12936 20228:10837 20229:9172 20230:8043 20231:10714 20232:9290 20233:6276 20234:6322 20235:7590 20236:6860 20237:7881 20238:10621 20239:6276 20240:7929 20241:6913 20242:8042 20243:7594 20244:10258 20245:8194 20246:7602 20247:7805 20248:5299 20249:8016 20250:12879 20251:8411 20252:7997 20253:7613 20254:11918 20255:7137 20256:5413 20257:8774 20258:6286 20259:9274 20260:12040 20261:7763 20262:12883 20263:10802 20264:12611 20265:6322 20266:7823 20267:7924 20268:12754 20269:7651 20270:7966 20271:7409 20272:7455 20273:5404 20274:9044 20275:12212 20276:7614 20277:6478 20278:12415 20279:7896

**40.** 21024:12010 21049:8184 21074:12690 21099:7189 21124:7923 21149:9344 21174:9963 21199:10073 21224:9673 21249:11245 21274:8777 21299:11696 21324:10331 21349:11587 21374:9182 21399:7642 21424:8792 21449:8262 21474:8494 21499:13308 21524:9375 21549:9152 21574:9466 21599:8848 21624:12674 21649:9341 21674:15370 21699:7149 21724:13733 21749:14078 21774:13517 21799:8997 21824:14263 21849:8329 21874:11110 21899:8809 21924:13942 21949:11406 21974:12813 21999:9814 22024:7509 22049:9411 22074:12373 22099:6699 22124:9233 22149:8865 22174:8744 22199:10638 22224:10807 22249:13120 22274:9143 22299:9433 22324:11849 22349:5747 22374:14087 22399:9192 22424:13866 22449:10786 22474:6838 22499:7791 22524:15626 22549:10100 22574:12854 22599:8268 22624:9570 22649:12237 22674:11169 22699:9950 22724:9580 22749:11786 22774:9190 22799:15627 22824:9118 22849:9498 22874:6451 22899:12341 22924:12349 22949:12335 22974:12696 22999:11871 23024:6721 23049:10045 23074:13407 23099:7930 23124:8586 23149:7537 23174:9258 23199:9681 23224:12260 23249:7154 23274:6669 23299:8692 23324:9707 23349:8729 23374:9481 23399:6027 23424:9177 23449:9147 23474:7002 23499:8810 23524:10162 23549:9455 23574:9833 23599:9208 23624:11873 23649:9830 23674:11743 23699:13417 23724:10149 23749:8411 23774:10687 23799:11936 23824:8626 23849:9257 23874:9958 23899:9826 23924:8300 23949:13128 23974:11687 23999:10574 24024:9195 24049:10738 24074:9493 24099:10351 24124:8046 24149:12516 24174:9712 24199:12468 24224:9035 24249:12638 24274:9416 24299:7551 24324:17624 24349:13047 24374:9655 24399:8282 24424:8500 24449:10422 24474:9609 24499:8605 24524:13549 24549:7197 24574:12065 24599:9901 24624:9682 24649:14230 24674:15302 24699:9418 24724:11936 24749:10242 24774:10560 24799:9243 24824:10184 24849:8452 24874:7546 24899:14655 24924:14691✗ 24949:9561 24974:9063 24999:10135

**41.** 26000:42678 26001:44897 26002:41402 26003:39732 26004:58655 26005:45810 26006:39924 26007:40338 26008:39446 26009:43480 26010:46607 26011:40519 26012:46293 26013:42203 26014:40318 26015:48343 26016:41108 26017:40200 26018:60837 26019:46947 26020:39535 26021:41473 26022:40249 26023:40471 26024:40053 26025:49377 26026:44332 26027:62318 26028:58337 26029:53673 26030:44502 26031:49868 26032:55044 26033:41203 26034:42105 26035:41816✗ 26036:42475 26037:51744 26038:40080 26039:43668 26040:39701 26041:39621 26042:48841 26043:41891 26044:45514 26045:44028 26046:44279 26047:63347 26048:39787 26049:42961 26050:71518✗ 26051:40871 26052:63779 26053:40195 26054:39788 26055:40913 26056:40034 26057:53225 26058:40964 26059:61884

**42.** 30000:5129 30001:8260 30002:11352 30003:6031 30004:6591 30005:7063 30006:7304 30007:8968 30008:7280 30009:14131 30010:9138 30011:9656 30012:9720 30013:10119 30014:5715 30015:6970 30016:6958 30017:7881 30018:8696 30019:10635 30020:8652 30021:9417 30022:8619 30023:8376 30024:10561 30025:8509 30026:6103 30027:9010 30028:6342 30029:12433 30030:8164 30031:8878 30032:6043 30033:11851 30034:10288 30035:7273 30036:8569 30037:6307 30038:13700 30039:6281 30040:10391 30041:8699 30042:8923 30043:11289 30044:12261 30045:7423 30046:11170 30047:9020 30048:5298 30049:13062 30050:11711 30051:6788 30052:7943 30053:9624 30054:7529 30055:8874 30056:10233 30057:6091 30058:13249 30059:13052 30060:9940 30061:6083 30062:8483 30063:6415 30064:6212 30065:10797 30066:7004 30067:8598 30068:13289 30069:11585 30070:6698 30071:8006 30072:5814 30073:5761 30074:7435 30075:8382 30076:6757 30077:5997 30078:6572 30079:7319 30080:7647 30081:7150 30082:11851 30083:9772 30084:9815 30085:7983 30086:6546 30087:9202 30088:10538 30089:5874 30090:7458 30091:5800 30092:6654 30093:15634 30094:7675 30095:6641 30096:6081 30097:11566 30098:6942 30099:8008 30100:9348 30101:7231 30102:11139 30103:6400 30104:10626 30105:14360 30106:8324 30107:12133 30108:8720 30109:9447 30110:10182 30111:7441 30112:9227 30113:8636 30114:11129 30115:9715 30116:7705 30117:9637 30118:10048 30119:10570 30120:12598 30121:7407 30122:8295 30123:5318 30124:9331 30125:9307 30126:11505 30127:10359 30128:9193 30129:11821 30130:11608 30131:9347 30132:8796 30133:8271 30134:10330 30135:13464 30136:6658 30137:9895 30138:10698 30139:7185 30140:7144 30141:7909 30142:8723 30143:13660 30144:8127 30145:7646 30146:12376 30147:10458 30148:9753 30149:6438 30150:10982 30151:10153 30152:8626 30153:7184 30154:11860 30155:7651 30156:6868 30157:5525 30158:7861 30159:8216 30160:8594 30161:6795 30162:6008 30163:15199 30164:8936 30165:7667 30166:6818 30167:8924 30168:9518 30169:7235 30170:6942 30171:9328 30172:13806 30173:6043 30174:11700 30175:7047 30176:7062 30177:12757 30178:7262 30179:9439 30180:5477 30181:6282 30182:10891 30183:12194 30184:5909 30185:13387 30186:9596 30187:9733 30188:13711 30189:14645 30190:10752 30191:9575 30192:8762 30193:12281 30194:9177 30195:9567 30196:9556 30197:6461 30198:5541 30199:6540 30200:6511 30201:9002 30202:11094 30203:8627 30204:6989 30205:9823 30206:10154 30207:7482 30208:14300 30209:8717 30210:9464 30211:14032 30212:7550 30213:7869 30214:7746 30215:8315 30216:7686 30217:9437 30218:10951 30219:8009 30220:6998 30221:12315 30222:7434 30223:6875 30224:8293 30225:6878 30226:9639 30227:9013 30228:7030 30229:9403 30230:12807 30231:9703 30232:7794 30233:9078 30234:10202 30235:11286 30236:6021 30237:10028 30238:12646 30239:11130 30240:8576 30241:10102 30242:13068 30243:13568 30244:8594 30245:9319 30246:16909 30247:7852 30248:6373 30249:11056 30250:8807 30251:9637 30252:9462 30253:9018 30254:12251

**43.** 31024:10741 31049:7690 31074:8857 31099:13573 31124:8988 31149:8785 31174:7091✗ 31199:9975 31224:8469 31249:8331 31274:6299 31299:8615 31324:8845 31349:10795 31374:7708 31399:9257 31424:8827 31449:10047 31474:7991 31499:8355 31524:10217 31549:10297 31574:9574 31599:16885 31624:7656 31649:10981 31674:8455 31699:9128 31724:6994 31749:8604 31774:7996 31799:8752 31824:10161 31849:13180 31874:8778 31899:8102 31924:9187 31949:8728 31974:6826 31999:7050 32024:7277 32049:9864 32074:8843 32099:11266 32124:9075 32149:10395 32174:11390 32199:7520 32224:9813 32249:7835 32274:12037 32299:10623 32324:9551 32349:13707 32374:11159 32399:12714 32424:9103 32449:7967 32474:8356 32499:12092 32524:17539 32549:7769 32574:10878 32599:10380 32624:10201 32649:9392

**44.** 36000:31094 36001:31018 36002:31470 36003:30810 36004:32211 36005:30097 36006:30577 36007:32216 36008:31995 36009:31798

**45.** 40000:6809 40001:6323 40002:9851 40003:8659 40004:5996 40005:12792 40006:10427 40007:7433 40008:9683 40009:9842 40010:20519 40011:11706 40012:10408 40013:10143 40014:8720 40015:6752 40016:7599 40017:11384 40018:11205 40019:7454 40020:10208 40021:11443 40022:15346 40023:9921 40024:9978 40025:10750 40026:9086 40027:9328 40028:9855 40029:12786 40030:9455 40031:13421 40032:9022 40033:9181 40034:6642 40035:8150 40036:9285 40037:12560 40038:8267 40039:11061 40040:13234 40041:7629 40042:14261 40043:10026 40044:9852 40045:11275 40046:7996 40047:8022 40048:11762 40049:10072✗ 40050:13338 40051:8877 40052:9804 40053:7458 40054:10229 40055:10356 40056:8366 40057:10018 40058:9851 40059:8879 40060:5758 40061:15312 40062:10544 40063:9161 40064:9519 40065:7729 40066:5845 40067:7060 40068:9528 40069:6841 40070:8977 40071:10756 40072:14960 40073:6419 40074:8940 40075:12652 40076:10471 40077:9127 40078:10742 40079:10633 40080:11229 40081:9078 40082:12932 40083:8892 40084:11048 40085:8272 40086:7944 40087:6338 40088:7732 40089:10367 40090:10297 40091:7967 40092:13707 40093:9328 40094:8321 40095:7135 40096:9189 40097:8484 40098:6626 40099:10013 40100:8364 40101:10045 40102:10111 40103:6629 40104:9075 40105:10519 40106:12191 40107:7916 40108:8997 40109:13649 40110:6938 40111:8995 40112:9716 40113:6587 40114:6724✗ 40115:9212 40116:7976 40117:6545 40118:6386 40119:12933 40120:7736 40121:5625 40122:7943 40123:7272 40124:8548 40125:6675 40126:9184 40127:7229 40128:7510 40129:12077 40130:13407 40131:8181 40132:10526 40133:7129 40134:7260 40135:6399 40136:7337 40137:8312 40138:14347 40139:7979 40140:9057 40141:10338 40142:9425 40143:16853 40144:9035 40145:9775 40146:14318 40147:11439 40148:6652 40149:11634 40150:6061 40151:9413 40152:10856 40153:7652 40154:11291 40155:9967 40156:7558 40157:7820 40158:16727 40159:10923 40160:11110 40161:7447 40162:9945 40163:8382 40164:9037 40165:15735 40166:10458 40167:7217 40168:12045 40169:14057 40170:6755 40171:12836 40172:7182 40173:8714 40174:10773 40175:15566 40176:15795 40177:9002 40178:8014 40179:10042 40180:8360 40181:7760 40182:10746 40183:8660 40184:6953 40185:10489 40186:6537 40187:8080 40188:8645 40189:6448 40190:6207 40191:7031 40192:16286 40193:10540 40194:8841 40195:10058 40196:8040 40197:7745 40198:7342 40199:11586 40200:7354 40201:8373 40202:13694 40203:8826 40204:9340 40205:9335 40206:14658 40207:8218 40208:8594 40209:8954 40210:8199 40211:10252 40212:8995 40213:12373 40214:12137 40215:8027 40216:9465 40217:10868 40218:12790 40219:9498 40220:12831 40221:7222 40222:7167 40223:6504 40224:8321 40225:11202 40226:11706 40227:9149 40228:10433 40229:14249 40230:11422 40231:8598 40232:7104 40233:8567 40234:9933 40235:8585 40236:11833 40237:7180 40238:9201 40239:13887

**46.** 41572:10637 41597:11918 41622:11221 41647:12924 41672:8901 41697:12182 41722:9255 41747:6841 41772:11652 41797:13815 41822:6863 41847:9997 41872:9023 41897:13461 41922:9750 41947:9269 41972:8747 41997:8075 42022:9066 42047:9483 42072:12558 42097:7817 42122:9293 42147:10276 42172:8301 42197:6528 42222:7860 42247:9991 42272:11155 42297:10041 42322:10640 42347:9650 42372:11872 42397:8520 42422:7198 42447:8546 42472:8306 42497:10204 42522:14809 42547:9309 42572:9348 42597:8183 42622:10839 42647:11894

**47.** 42674:6963 42699:9236 42724:12633 42749:12113 42774:7738 42799:10410 42824:9538 42849:12146 42874:11209 42899:8593 42924:10927 42949:8977 42974:11979 42999:9744 43024:10128 43049:9690 43074:8444 43099:11940 43124:8858 43149:6794 43174:12674 43199:12120

**48.** 50000:53592 50001:41268 50002:62213 50003:55738 50004:67553 50005:47998 50006:55849 50007:63539

**49.** 50100:9562 50101:9191 50102:12499 50103:8301 50104:10190 50105:10185 50106:8726 50107:13123 50108:13318 50109:12249 50110:9673 50111:7158 50112:8379 50113:19471 50114:8729 50115:12368 50116:11652 50117:10299 50118:8675 50119:9838 50120:11280 50121:17409 50122:9968 50123:8197 50124:10104 50125:7488 50126:6546 50127:9831 50128:7058 50129:10369 50130:5934 50131:7274 50132:15977 50133:9539 50134:8672 50135:7150 50136:9636 50137:9050 50138:9848 50139:9228 50140:13373 50141:8942 50142:9449 50143:11649 50144:19325 50145:13083 50146:9175 50147:7729 50148:11067 50149:8182 50150:7859 50151:12497 50152:14155 50153:9612 50154:9823 50155:9953 50156:7469 50157:9318 50158:7254 50159:8792

**50.** 50200:11098 50201:13432 50202:19035 50203:8750 50204:9887 50205:13896

**51.** 51001:14027✗ 51002:10749 51003:9019✗ 51005:7205✗ 51007:9889✗ 51009:5716✗ 51010:6989 51011:9633 51013:6870✗ 51015:8191✗ 51017:8281✗ 51018:9507 51019:12102 51021:8643✗ 51023:9686✗ 51025:9882✗ 51026:11976 51027:11381✗ 51029:10447 51031:10840✗ 51033:8012✗ 51034:11905 51035:5999✗ 51037:9616✗ 51039:8515✗ 51041:8239 51042:16514 51043:10357✗ 51045:7946 51047:9313✗ 51049:13055 51050:9228 51051:17167 51053:11786 51055:9171 51057:11363 51058:9079 51059:18453 51061:13812 51063:16536 51065:12280 51066:10087 51067:11475 51069:15009 51071:14404 51073:9117✗ 51074:9628 51075:9418 51077:9054 51079:17225 51081:13148 51082:9404 51083:11718✗ 51085:19849 51087:9384 51089:8604 51090:7529 51091:7381 51093:13244 51095:14637✗ 51097:9257 51098:7224 51099:11476 51101:8802 51103:10803 51105:19024 51106:13395 51107:13342 51109:23082 51111:14922 51113:13516 51114:12607 51115:9807 51117:14303 51119:14514 51121:15477 51122:8605 51123:12082 51125:10037 51127:15070 51129:16694 51130:7389 51131:11147 51133:12222 51135:8526 51137:12289 51138:8990 51139:12047 51141:10796 51143:9749 51145:13823 51146:9599 51147:10099 51149:11314 51151:22547 51153:11588 51154:10515 51155:11945✗ 51157:12231 51159:16504 51161:12429

**52.** 51162:8262 51163:9229 51165:9516 51167:13989 51169:13128 51170:9725 51171:12258 51173:8992 51175:8747 51177:11823 51178:9884 51179:10303 51181:6518 51183:8873 51185:8055 51186:7373 51187:11106 51189:13437 51191:11362 51193:11148 51194:9845 51195:13144 51197:11547 51199:9149 51201:8874 51202:7560 51203:11028 51205:12130 51207:9748 51209:13500 51210:8434 51211:12693 51213:10566 51215:10291 51217:12836 51218:13311 51219:10292 51221:10172 51223:7131 51225:12207 51226:9212 51227:13550 51229:13221 51231:17078 51233:7573 51234:12366 51235:10467 51237:8282 51239:12641 51241:10257 51242:8417

**53.** 51243:14561 51245:13389 51247:12638 51249:9799 51250:8157 51251:9423 51253:6265 51255:7285 51257:10599 51258:7534 51259:10817 51261:7877 51263:9221 51265:12376 51266:11128 51267:8590 51269:9124 51271:10632 51273:7043 51274:12231 51275:10389 51277:14329 51279:15959 51281:13242 51282:8900 51283:13722 51285:10581 51287:10543 51289:13515 51290:7764 51291:11264 51293:16985 51295:13523 51297:11352 51298:8790 51299:13878 51301:8049 51303:9925 51305:15795 51306:11557 51307:11716 51309:11563 51311:18073 51313:8868 51314:10850 51315:12128 51317:10571 51319:12017 51321:14883 51322:8133 51323:7621 51325:9328 51327:11322 51329:10012 51330:10364 51331:10773 51333:11451 51335:14532 51337:10049 51338:16982 51339:12771 51341:9307 51343:13403 51345:10301 51346:10335 51347:12157 51349:9734 51351:11109 51353:8563 51354:9285 51355:6613 51357:15098 51359:12427 51361:11526 51362:11338

**54.** 50021:40601✗ 50022:60163 50023:47200

**55.** 51363:13582 51365:12537 51367:11364 51369:21154 51370:7159 51371:15963 51373:11426 51375:11353 51377:9936 51378:7370 51379:14381 51381:16461 51383:12498 51385:11645 51386:7356

**56.** 60000:9211 60001:11222 60002:9550 60003:14496 60004:7910 60005:12371 60006:11941 60007:11843 60008:11331 60009:14048 60010:9251 60011:10938 60012:8246 60013:13542 60014:14306 60015:18455 60016:11183 60017:10650 60018:15361 60019:9427 60020:12325 60021:12905 60022:8631 60023:7552 60024:8900 60025:14476 60026:10149 60027:12042 60028:13612 60029:12901 60030:7328 60031:8818 60032:8782 60033:8924 60034:6802 60035:14141 60036:9818 60037:12963 60038:12281 60039:11033 60040:9291 60041:11648 60042:9248 60043:11794 60044:14260 60045:13727 60046:13610 60047:9676 60048:9887 60049:10003 60050:8513 60051:8784 60052:9099 60053:9299 60054:10334 60055:11748 60056:10084 60057:12302 60058:7130 60059:11212 60060:8541 60061:11166 60062:11133 60063:15015 60064:8128 60065:9324 60066:9706 60067:8057 60068:9136 60069:14003 60070:14185 60071:13916 60072:7075 60073:10315 60074:12101 60075:12599 60076:9023 60077:11078 60078:9041 60079:17735 60080:8479 60081:9623 60082:8684 60083:13319 60084:9222 60085:12277 60086:13413 60087:14222 60088:17166 60089:16193 60090:9437 60091:11030 60092:8965 60093:11556 60094:8326 60095:15721 60096:12390 60097:17610 60098:5949 60099:15180 60100:11898 60101:11955 60102:15094 60103:15922 60104:9404 60105:21622 60106:9987 60107:19137 60108:9702 60109:15630 60110:9041 60111:10838 60112:7376 60113:11717 60114:10908 60115:16213 60116:8648 60117:12497 60118:10436 60119:12541 60120:11049 60121:12058 60122:12875 60123:13459 60124:9538 60125:16326 60126:13904 60127:15075 60128:11896

**57.** 61001:52454 61002:52510 61003:53957 61004:60229

**58.** 62000:12182 62001:8558 62002:12687 62003:9229 62004:12916 62005:14110 62006:6900 62007:9550 62008:11978 62009:10420 62010:14699 62011:9817 62012:7047 62013:17336 62014:9137 62015:9337 62016:9700 62017:8958 62018:10927 62019:12340 62020:6785 62021:10204 62022:13952 62023:11722 62024:13239 62025:11626 62026:13015 62027:11379 62028:9172 62029:12481 62030:12465 62031:14958 62032:10443 62033:19281 62034:8611 62035:10367 62036:7738 62037:8453 62038:12881 62039:12042 62040:8827 62041:12089 62042:7308 62043:13375 62044:12152 62045:9814 62046:16526 62047:13881 62048:6114 62049:10276 62050:10964 62051:14629 62052:9347 62053:16176 62054:8358 62055:13387 62056:11628 62057:11238 62058:8502 62059:10367 62060:11624 62061:8103 62062:9400 62063:10589 62064:12730 62065:12240 62066:11808 62067:11908 62068:9806 62069:12434 62070:7724 62071:14556 62072:8670 62073:12252 62074:13443 62075:10854 62076:9497 62077:11803 62078:14290 62079:17137 62080:14035 62081:12763 62082:15439 62083:16471 62084:12563 62085:12767 62086:6136 62087:8885 62088:12245 62089:8893 62090:9627 62091:12507 62092:11821 62093:11698 62094:13640 62095:10898 62096:10320 62097:14887 62098:10723 62099:12711 62100:9048 62101:8027 62102:9767 62103:10523 62104:8551 62105:12481 62106:11381 62107:8628 62108:10992 62109:9243 62110:7381 62111:11366 62112:11759 62113:20311 62114:7147 62115:11637 62116:10150 62117:12637 62118:16571 62119:9290 62120:11269 62121:10953 62122:10218 62123:12352 62124:6949 62125:13235 62126:9741 62127:12461 62128:9015 62129:13755 62130:8716 62131:11163 62132:8244 62133:20311 62134:11238 62135:10577 62136:7948 62137:11609 62138:11826 62139:11773 62140:10724 62141:11878 62142:10093 62143:16337 62144:9147 62145:16703 62146:16834 62147:10359 62148:6208 62149:9448 62150:10896 62151:10838 62152:11681 62153:10044 62154:11142 62155:13233 62156:9944 62157:12854 62158:9315 62159:13551 62160:9704 62161:14711 62162:8141 62163:10968 62164:19890 62165:10074 62166:8327 62167:10042 62168:7596 62169:14779 62170:8372 62171:16919 62172:9082 62173:6817 62174:7325 62175:13819 62176:8337 62177:15296 62178:12151 62179:13580 62180:7546 62181:19289 62182:7702 62183:15001 62184:8298 62185:10307 62187:9386

**59.** 64049:11058 64099:10832 64149:11150 64199:11720 64249:8633 64299:15228 64349:9333 64399:9515 64449:10049 64499:12823 64549:10557 64599:8038 64649:9643 64699:10270 64749:14594

**60.** 50021:66187✗ 63001:73368 63002:71567 63003:60599 63004:53109

**61.** 70005:5459✗ 70006:5697✗ 70008:7762✗ 70015:6893✗ 70017:7670✗ 70019:5152✗

**62.** 65000:6905 65001:10245 65002:9006 65003:5813 65004:9304 65005:7010 65006:7474 65007:6986 65008:11130 65009:11949 65010:8076 65011:17931 65012:7660 65013:8546 65014:7237 65015:7727 65016:7120 65017:9049 65019:6954 65020:10642 65021:8487 65022:9962 65023:6386 65024:7893 65025:8517 65026:8500 65027:10614 65028:6254 65029:6867 65030:7725 65100:8327 65101:15622 65102:8312 65103:14150 65104:10164 65105:8759 65106:8320 65107:6358 65108:10974 65109:13560 65110:10260 65111:7847 65112:6903 65113:8366 65114:12221 65115:10769 65116:7266 65117:7921 65118:9223 65119:8050 65120:7184 65121:12975 65122:7287 65123:11818 65124:6927 65125:10923 65126:8682 65127:10299 65128:11661 65129:9998 65130:8894 65131:11713 65132:12048 65133:7673 65134:7400 65135:10329 65136:9301 65137:14553 65138:6247 65139:9056 65140:8319 65141:7647 65142:6666 65143:8462 65144:6417 65145:11174 65146:12676 65147:7205 65148:5649 65149:7639 65150:14413 65151:13095 65152:10184 65153:7769 65154:6535 65155:8808 65156:9185 65157:6783 65158:9555 65159:9122 65160:7469 65161:9770 65162:8673 65163:15697 65164:15493 65165:7681 65166:7571 65167:7341 65168:7921 65169:6754 65170:9031 65171:10626 65172:7564 65173:5501 65174:7735 65175:9102 65176:6836 65177:9723 65178:5862 65179:13797 65180:13891 65181:7411 65182:12333 65183:11026 65184:6598 65185:8941 65186:11608 65187:9541 65188:8163 65189:9487 65190:11731 65191:9033 65192:6915 65193:12819 65194:7300 65195:14657 65196:7673 65197:9086 65198:8289 65199:8809 65200:11080 65201:9952 65202:9605 65203:12322 65204:8140 65205:7849 65206:7435 65207:9987 65208:10329 65209:12260 65210:8473 65211:8623 65212:8460 65213:10776 65214:9956 65215:8196 65216:8254 65217:7265 65218:9787 65219:10772 65220:6658 65221:8291 65222:6668 65223:6058 65224:7790 65225:13581 65226:15216 65227:7805 65228:8534 65229:14409 65230:7382 65231:10458 65232:8583 65233:9411 65234:12762 65235:8878 65236:6961 65237:14288 65238:9005 65239:15097

**63.** 70020:7632 70021:8113 70022:11130 70023:6201 70024:7139 70025:9321 70026:7367 70027:8681 70028:8549 70029:7801 70030:7150 70031:8831 70032:11687 70033:9537 70034:7833 70035:10742 70036:6443 70037:8937 70038:9384 70039:12123 70040:8714 70041:9893 70042:9116 70043:9102 70044:14829 70045:9405 70046:12091 70047:12811 70048:9314 70049:11186 70050:8975 70051:9349 70052:7134 70053:10700 70054:10028 70055:8174 70056:12536 70057:11985 70058:11056 70059:9336 70060:7965 70061:7965 70062:5871 70064:11515

**64.** 72000:6709 72001:10923 72002:5791 72003:8590 72004:7312 72005:9650 72006:9112 72007:7887 72008:8748 72009:14000 72010:12651 72011:6846 72012:7971 72013:9331 72014:9730 72015:10046 72016:7236 72017:10399 72018:7619 72019:8643 72020:7804 72021:16177 72022:6337 72023:6379 72024:7676 72025:10340 72026:6742 72027:7785 72028:5296 72029:7233 72030:8883 72031:12925 72032:6298 72033:17082 72034:11426 72035:8604 72036:9390 72037:10842 72038:9769 72039:10667 72040:12833 72041:9059 72042:6840 72043:9803 72044:9668 72045:11307 72046:10515 72047:11616 72048:8496 72049:13924 72050:8997 72051:8835 72052:6923 72053:10036 72054:8737 72055:8697 72056:9276 72057:15082 72058:10795 72059:8828 72060:9110 72061:10447 72062:9074 72063:8309 72064:11852 72065:9474 72066:7384 72067:11847 72068:8093 72069:8684 72070:9524 72071:8505 72072:10797 72073:10685 72074:9896 72075:12205 72076:6893 72077:11768 72078:7605 72079:8753 72080:8822 72081:11502 72082:11708 72083:9563 72084:11406 72085:8011 72086:10552 72087:7101 72088:7929 72089:12300 72090:10514 72091:9428 72092:6006 72093:9512 72094:10227 72095:8557 72096:11304 72097:10802 72098:7131 72099:9675

**65.** 67049:20474 67099:10187 67149:10861 67199:12204 67249:13903 67299:11240 67349:12958 67399:12690 67449:11289 67499:12805 67549:15948 67599:14157 67649:12351 67699:19137 67749:10630 67799:16627 67849:13377 67899:12372 67949:12437 67999:13805

**66.** 66021:55948 66022:62798 66023:42574 66024:77512 66025:75991

**67.** 50021:68918

**68.** 0:9380 1:5782✗ 2:5259 3:6990 4:8913 5:6813 6:7923 7:11409 8:11518 9:7433 10:9210 11:12062 12:8523 13:5314 14:9694 15:8454 16:7771 17:12968 18:8276 19:9092 20:11478 21:10762 22:5646 23:8651 24:10074 25:8742 26:6718 27:8444 28:10641 29:8555 30:9856 31:8135 32:17263 33:8150 34:8335 35:9763 36:7620 37:7865 38:7066 39:7487 40:10990 41:7022 42:7091 43:13037 44:13351 45:5937 46:8581✗ 47:10428 48:8453 49:7049 50:5467 51:11448 52:9885 53:7187✗ 54:8183 55:20625 56:8365 57:13188 58:5281 59:13517

**69.** 715610231:7619 715610232:10751 715610233:8809 715610234:6784 715610235:8623✗ 715610236:6667 715610237:11280✗ 715610238:6860✗ 715610239:8099 715610240:7751 715610241:6049 715610242:7489 715610243:10624 715610244:5633 715610245:6008 715610246:5910 715610247:7167 715610248:10079 715610249:5921✗ 715610250:6309✗ 715610251:6315✗ 715610252:6303 715610253:5174✗ 715610254:5248

**70.** 715610253:7930 715610254:5613 715610255:7694 715610256:9128 715610257:9158 715610258:6036 715610259:8033 715610260:8335 715610261:8527 715610262:5981 715610263:8829 715610264:13566 715610265:5474 715610266:6596 715610267:13034 715610268:12556✗ 715610269:10958 715610270:6300

**71.** 715610235:8745 715610237:10217 715610238:5723

**72.** 597548271:10793 597548272:11823 597548273:8157 597548274:7526 597548275:16761 597548276:12711 597548277:13067 597548278:9130 597548279:16197 597548280:15660 597548281:9774 597548282:9921 597548283:21728 597548284:14259 597548285:12861 597548286:10900 597548287:16464 597548288:11348 597548289:12820 597548290:17748 597548291:15538 597548292:16076 597548293:13606 597548294:10606 597548295:21576 597548296:9717 597548297:19611 597548298:6679 597548299:11929 597548300:7597 597548301:10899✗ 597548302:6859 597548303:13492 597548304:10486 597548305:11944 597548306:6660 597548307:24766 597548308:11872 597548309:13120 597548310:12199

**73.** 800272725:5685 800272726:6454 800272727:8304 800272728:7555 800272729:6297 800272730:6782 800272731:9638 800272732:11807 800272733:8752 800272734:6038 800272735:11039 800272736:12443

## At d8b544b4, and with folders

By a reader who wrote none of the product. A release build, on 32 cores under a load of 60 to 310.

| Seeds | How | Runs | Failed |
|---|---|--:|---|
| From 1644637 | Three jobs and five stories on about one core, with a disk that others kept busy. Stopped for that reason. | 8 | 1644639 (1), 1644642 and 1644643 (2), 1644640 (3), 1644644 (4) |
| From 5603271, and from 7312698 | About a core each, with folders in memory | 28 | None, in 268,364 saved edits |
| 5603285, 5603343 and 5603372 | The same, chosen for their first story, which struck only in the last | 3 | 5603372 (3) |
| `--folders`, from 7835315 | Two jobs on about one core | 12 | 7835315 (4), 7835324 (3, 5), 7835322, 7835323 and 7835326 (5) |

1. A peer did not answer within 8 s while the API was being filled.
2. No rest in time. 1644643 also broke `between-neighbours`, while two of its crew had yet to report on their edits. That is not traced.
3. [A council of copies was not restored](bugs/council-of-copies-is-not-restored-under-load.md): three times of three.
4. **A living council was restored.** The 90 s of listening are 4.5 real ones, in which a starved fleet can fall silent. That is inferred. In a quiet fleet each of five voters was refused at once, as in the 28 runs above.
5. The new check was wrong: a camp said `shown: false` of a document that was arriving. Two of the four were traced.

`make damage`, with 150 trials of each harm: 450 of 450 passed. `make test-networks`: 25 of 25, two of them once their programs had been installed.

**The planted bugs,** at c4329efd: all eight were caught as they must be, and the three runs with none awake passed.

**At 988ee398,** from seed 8532663, with folders in about half: 11 of 12 runs passed. In 8532666, [a read on a full disk showed a delete that a power cut took back](bugs/full-disk-shows-what-a-power-cut-takes.md).
8532675 was stopped unfinished, to free the machine.

## At f3032c91, the final build

By another reader who wrote none of the product. A release build, with six jobs on six cores of a machine under a load of 45 to 135. Seeds 785401353 to 785401376 ran once each, the odd ones with `--folders`.
21 of the 24 passed. None of 199,940 saved edits was found lost.

| Seed | Broken | How | Filed before? |
|---|---|---|---|
| 785401366 | `comes-back`, `one-order` | [A council of copies was not restored](bugs/council-of-copies-is-not-restored-under-load.md). | Yes |
| 785401361 | `reports-true` | [Three provisional reports gave a reason that the judge denies](bugs/provisional-report-gives-another-reason.md). | No |
| 785401369 | `one-order` | ship8 showed an edit of ship6 and one of north0 in the other order than ship6 had, and gave a notice. Neither edit had a report. Not traced. | Only its like: [a passing order](bugs/shipmate-shows-a-passing-order.md), and [a change of sides](bugs/live-edit-changes-sides-with-a-merged-passage.md). The cause may differ. |

## At b400a554

By a reader who wrote none of the product. A release build, under a load of 60 to 110 on 32 cores, with the peers' folders on a busy disk. Ten seeds from 647466705, and the next ten with `--folders`.
16 of the 20 passed. None of 192,060 saved edits was found lost.

| Seed | Broken | How |
|---|---|---|
| 647466712, 647466723 | `comes-back`, and in the second the order | [A council of copies was not restored](bugs/council-of-copies-is-not-restored-under-load.md), in two tries of three. |
| 647466719 | `comes-back`, and the order | [Eight of nine returned at once](bugs/mass-return-does-not-come-to-rest.md). |
| 647466721 | `removal-explicit` | A living council was restored. The last checks, which take a few seconds, took 108 with no line in the logs that were read. So the disk had probably stalled, for longer than the 90 s of listening on the peers' clocks. |

The record of 785401369, above, was not kept, so its `one-order` is still not traced. No run here that came to rest broke the order.

## At 799f2bb8

By a reader who wrote none of the product. A release build, with four jobs and the folders in memory, under a load of 45 to 110 on 32 cores. Eight seeds from 923911682, and the next eight with `--folders`.
12 of the 16 passed. None of 133,637 saved edits was found lost.

| Seed | Broken | How |
|---|---|---|
| 923911682 | `T3/no-one-order` | [Two inserts changed sides on a third peer](bugs/stranded-inserts-change-sides-on-a-third-peer.md), which said so. |
| 923911683 | `F1/runs-at-all` | [No answer within 8 s](bugs/crowded-api-gave-no-answer-in-time.md), while the API was being filled. |
| 923911691 | `C2/cleans-up` | A crew's return took 66 of the 90 real seconds that are allowed, and cleanup was still going on at their end. It is like [a slow return](bugs/mass-return-does-not-come-to-rest.md) that was filed before. |
| The same | `F1/comes-back` | [Two partial peers answered no search in time](bugs/first-searches-take-seconds-on-partial-peers.md). |
| 923911695 | `M3/removal-explicit` | [A living council was restored](bugs/living-council-is-restored-under-load.md) again, and now with no disk to blame. |

923911695 was then run once more, under a profiler, to find its slow searches. It had none at rest, and passed, which clears nothing.

## At 3bc69b57

The final build, in the same way, under a load of 40 to 125. Eight seeds from 419581729, and the next eight with `--folders`.
15 of the 16 passed. None of 147,806 saved edits was found lost. In 419581733, [an early joiner was admitted late](bugs/early-joiner-waits-and-answers-searches.md), which broke F1 and F3.

## At 5d386a62

By a reader who wrote none of the product. A release build, with up to five jobs and the folders in memory, under a load of 80 to 270 on 32 cores. 16 seeds from 618203941, and nine from 618204101 with `--folders`.
22 of the 25 passed. None of 174,250 saved edits was found lost.

| Seed | Broken | How |
|---|---|---|
| 618203943 | `C2/cleans-up` | The council made no checkpoint for the first 55 or so of the 90 real seconds, while its voters were catching up and said that their processors could not keep up. It then carried out an old removal, the ship returned, and cleanup was going on at the end. It is like [a slow return](bugs/mass-return-does-not-come-to-rest.md). That starvation is the whole cause is not shown. |
| 618203951 | `F1/comes-back` | [An early joiner was late again](bugs/early-joiner-waits-and-answers-searches.md). |
| 618204101 | `F3/catches-up-first` | [A guest answered searches before its documents had come](bugs/a-guest-cut-off-midway-finds-nothing.md). |

A damaged ship, from seed 5512: 200 trials of each harm, and none failed. A further 800 of each were stopped early, to spare the machine, with no result.

All 25 cases of `make test-networks` held. `cargo install --git` of a local URL, outside the checkout, gave a program on which the README's two laptops work and serve the page.
The Debian package and the Windows build were not tried. The machine had no toolchain for Windows.

## At b5f3b795

By a reader who wrote none of the product. A release build, with four jobs and the folders in memory, under a load of 60 to 170 on 32 cores. Seeds from 591970616, and from 345171141 with `--folders`.
Eight of eight passed without folders, and four of seven with. None of 103,025 saved edits was found lost. Four more runs were stopped at a deadline, with no result. The highest resident peak of a peer, read every 2 s, was 103 MiB.

| Seed | Broken | How |
|---|---|---|
| 345171141 | `F1/comes-back` | Two removals that had been asked for at 50 s were carried out only some 80 s into the 90 of peace. The five who were removed last were not back at its end, and the one whose log was read was back 30 s after its removal. It is like 618203943, above. Not traced. |
| 345171145 | `F1/comes-back` | Removals were still being carried out late in the peace. Not traced. |
| 345171143 | `X3/crowd-shuts-nobody-out` | A new client's request timed out beside the crowd. It is like [an earlier fault](bugs/crowd-holds-up-a-busy-peer.md). Not traced. |

[The three are filed together.](bugs/runs-with-folders-fail-to-keep-time-under-load.md) A damaged ship, from seed 528721435: 100 trials of each harm, and none failed.
