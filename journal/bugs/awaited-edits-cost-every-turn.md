# A peer that was cut off worked harder than one that heard the whole fleet

- Class: promise
- State: mended
- Found by: an independent run of `bad-day`, and a profile of 600 real peers
- Cases: none
- Test: `only_the_documents_that_have_grown_are_looked_at`

**How it showed.** Over a blackout of eight minutes, the processor time of 600 peers rose from 13 cores to 37, though each site had a hundredth of the edits.

**Cause.** Mostly the clients' `await`s, with which the lab times its pairs. They pile up in an outage, and every turn went through all of them. Ordering them by stream still left a look at each of some 600 streams.
At 697a7129 that was 44% of the processor time in the blackout's last minute, and 25% in the return. A first guess, seals, had 10%.
After each pass the next waited twenty times as long by the clock, so on a busy host `shown` also came late.

**Fix.** The peer counts how often each document has grown, and a turn looks only at those whose count has moved. A pass through all of them, at most once a second, finds what a rename or a folder's arrival has brought.

**What it gains.** Ordering by stream had cured most of it: at 697a7129 the same blackout went from 12 cores to 17. At 374215a8 it goes from 12 to 15. The looks took 7.7 cores of the profile's last minute, and now take 3.1, most of it for going through the documents' counts.
