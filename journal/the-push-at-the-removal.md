# Three days: what parts the fleet

**The question.** [`three-days.toml` held for the silent day, and fell apart when that peer was removed](three-days-again.md). What do the peers do then, and does the whole run pass once that is mended?
One machine cannot say: its 600 peers take over a hundred cores. Two further runs asked whether our change to congestion control does harm.

**It still does not pass.** All five runs had 30 hosts of eight cores and no faults of the hosts. Each was stopped once the fleet had fallen apart, so no text was checked.
The hosts lost 3 to 11% of their time to other tenants, and single ones over half. So each row is one sample of a noisy thing.

| Build | Seals that a peer publishes in an hour, at hours 6 and 12 | It fell apart |
|---|--:|---|
| 1. 0.13.0 | 2.7, 9.9 | At hours 9 to 13, **long before the removal** |
| 2. With routine reviews put off, and compaction paced | 2.0, 2.2 | At hour 65. Some stations were behind from hour 40 |
| 3. And the change to congestion control, and 6d03ee3b, which marks more | 2.1, 4.1 | At hour 28, with one hub's children behind from hour 25 |
| 4. The same | 1.8, 3.9 | At hour 26, as cleanup began |
| 5. The code of a86618b1, **without** the change to congestion control | 2.0, 9.8 | At hours 10 to 15 |

Run 3 shared its first five minutes with the last of run 2, on other hosts. It began in the same hour of run 2 in which that fell apart, and we cannot rule out that this was the push.

## Reviews

**A wrong guess:** that the removal is the cause. At hour 5 of the first run, reviews of seals were already half of an ordinary peer's time. At hour 13 they were 55% of the hubs'.
Every peer that has ever edited a document reviewed it whenever its seals changed, up to once a minute. Each review loads the text, parses all the seals and judges them, and conflicts that nobody settles only add to those.
Slow hubs make more edits late, those bring more seals, and so on.

| Option | |
|---|---|
| Keep the text and the parsed seals between reviews | It would save two thirds of each, and cost memory on every past author. Not built. |
| Hold all reviews to a share of real time | [Tried before](backlogs-on-a-starved-peer.md), and worse. An answer that comes after its rival's seal has gone is also a lost mark. |
| Skip reviews that cannot matter | Too many rules read old seals for us to prove which those are. |
| **Put off only the routine ones** | Chosen. A change is routine unless it adds a seal whose author may not have seen this peer's last edit there. |

A routine review waits twenty times the usual rest, up to four minutes, and a cheap one does not wait. On a slow processor they also get only a fiftieth of the time that really passes, and a pause can last a quarter of an hour.
Parsing a seal also allocates less. All work on seals fell from 50% of an ordinary peer's time to 10% at hour 6, and was 15% around the removal.

**The cost.** While people edit, a third party's side of a conflict that already stands can come minutes later, and so can the removal of a seal that a settlement has freed.

## Compaction

A step did 5 ms of work and paused for 25 ms. On this clock that is no pause, so after a removal every peer took a whole core. Now a slow turn with a step is followed by a rest of twenty times its length, up to a minute, while the fleet is busy.
The longest journals and the oldest markers go first. In run 2 compaction was 11% of the peers' time in hours 24 to 28, and 14 million markers fell to 2 million in three hours.

We did not run without it, so **its own gain is not measured**. The simulator counts too little for a compaction to show any. It did not save run 4, which had 25 million markers: one large document is still one step.

## Links at 2 kbit/s

At hour 44 of run 2, the leader's hub paced a dozen links of 352 kbit/s at 2, and did so for hours. Their stations fell behind, and cleanup stood still for a day. Run 5 ended with some fifty such links.
A starved peer's packets leave well after they are stamped, which looks like a queue. And it sends for 0.4 s of each turn, however long that is, so it measures a tenth of the link. Each false alarm took the rate down to that, and growth was capped by the same measure.

Now a sender whose lag is 1.5 s or more takes that much off each wait, does not go by the rate that it measures, and may grow back to the rate that it trusts. Others do as before. No hub had a link under 300 kbit/s at any of our looks in runs 3 and 4.

| A simulated hub with turns of up to 4 s | Before | After |
|---|--:|--:|
| Bytes a second on its worst link of 352 kbit/s | 754 | 4,496 |
| The same where the links truly have 16 kbit/s | 250 | 1,304 |
| Packets that twelve of those then drop in ten minutes | 386 | 10,463 |

**The last row is the cost:** such a hub sends about twice what a very thin link carries. To go by the measured rate after heavy losses gave 770 bytes and 6,710 packets, and was not kept.

## What is left

- **Runs 3 to 5 published twice the seals of run 2** from about hour 10. Run 5 shows that congestion control is not the cause. All three have 6d03ee3b, by which a typist who sends keys ahead is blind to a colleague's change that has stood for seconds.
  On a starved peer that may be most typists. We have not shown it, and run 2 may only have been lucky.
- **A hub has no room.** It takes 60 to 85% of a core with nothing wrong. A third of that codes changes for each of 30 children, and the leader's signatures of rows take up to a quarter.
  Its links do not share a coder, since 16 edits a second seem few to it.
- **Being behind still makes more work for a hub.** A turn of ten seconds gathers enough for changes to be deferred, and then owed. In run 3 paying that off took 44% of one hub's time.
  Its children then called the other hubs, and within an hour all links stalled. Run 2 came together again for four hours, and then parted for good. The others did not while we watched.
