# Bugs found from outside

[The check](../rigs/promises/README.md) was written from the documents alone, once real peers ran. Its first five runs
already broke a promise. [Every run is listed.](runs-of-the-outside-check.md)

## In the system

| | What a client saw | Cause | Fixed in | Kept out by | The fuzzer |
|--:|---|---|---|---|---|
| 1 | A restarted peer in mid-rejoin called its old copy `confirmed` and `fresh`. | Both flags spoke of the peer's feed, not of the copy that it showed. | `0dc2aab` | A simulated story. | Finds it now, in 364 of 600 seeds. |
| 2 | A report's `position` was stale or null, while part of its text stood elsewhere. | It followed the first character only, which may be deleted. | `c215579` | A test of real processes. | Cannot: the daemon works it out. |
| 3 | An insert typed at the start ended 103 characters on, reported `exact`. | After a second removal it was anchored at a passage that another carrier had put elsewhere. | `09c960f`, `e63e8b0`, and [the rest](placing-a-reissued-edit.md) | Tests of the text and of the library. | Finds it now. |
| 4 | A peer stopped for good, blaming its version. | One flipped bit turned format 1 into format 0. | `4cf3074` | A test of the daemon's disk. | Cannot: it has no such file. |
| 5 | A delete was saved and did nothing. An insert went to the wrong side of its right neighbour. | Its base was carried over a swap of copies as if the moved text had been deleted. Now that is a 409. | `09c960f`, `e63e8b0` | A test of `carry`. | Saw it, and had been told to allow it. Strict again since `febac09`. |
| 6 | Two edits of one author changed places, both `exact`. | A carrier that had only the first put it right after its anchor, with a fresh key. | `bd5e8ce`, and [the rest](placing-a-reissued-edit.md) | Tests of the text and of the library. | Finds it now. |
| 7 | `moved`, for an edit that had not. | The fix of 6 compared deleted text too, and also a rescued copy. | `166e482`, `c1638f9` | Tests of the text and of the library. | Cannot: see below. |
| 8 | After flipped bits, a text with half of someone's edit, until the rejoin ended. | The rescue applied what followed a hole in the journal as far as it would fit. | `166e482` | A test that damages each byte of a log in turn. | Cannot: see below. |
| 9 | After flipped bits, deleted text was back and an insert was at the start, until the rejoin ended. | The fix of 8 still showed the rescued copy, with own edits that no longer fitted it. Now it is never shown. | `890374d` | A test of the library. | As 8. |
| 10 | A peer that was removed and then revoked had no report for edits that its shipmates had handed in. | Living edits were reported on readmission, which it never got. | `890374d` | A story in the simulator. | Demands that report now, but did not reach the case in 25,000 seeds with the fix out: it must revoke between two returns. |
| 11 | A founder whose folder from just after `init` was put back never found its fleet, even with `join --find-again`. | Its old roster counted as no older than the ticket's contacts, and replaced them at the next start. | `8bc46f8` | A test on real processes. | Cannot: the contacts are the daemon's. |
| 12 | A member's edits left two other members' texts for two seconds on their clocks, and came back with no report (seeds 6109 and 7057). | They stood just before an edit that died. Those two gave them up, while their author kept them. | `1b2f38c`, after [a first try](placing-a-reissued-edit.md) in `b6d84d5` | Two tests of the library. | Looks for it now. With the fix out, a first draft of that check failed 12 seeds of 20,000, at least one of them falsely. |
| 13 | `moved`, for an append that had kept its neighbour and its order (seed 8008). | A shipmate had carried its anchor past a character that the author had deleted. Whatever followed that anchor was called moved, though the character was gone by then. | `7939331` | A test of the text. | Finds it now, in 1 of 50,000 seeds. |
| 14 | A readmitted peer, cut off from the council, showed no edit of the members beside it for half an hour (seed 9510). | An old copy was shown until the claim, and a claim needs the council. Now it is refreshed meanwhile. | `3ba0208` | A story in the simulator, and one from outside. | Finds it now, in 43 of 600 seeds. |
| 15 | A peer stopped for good, blaming its version (seed 10593). | Bug 4's fix wrote the number twice, and the same bit was flipped in both. Now it has a checksum. | `df5a7c6` | A test that flips every pair of bits. | As 4. |
| 16 | `moved`, for four inserts at the start of a document (seed 14074). | The fix of 14 anchored them at someone else's text, which was then deleted. Stranded changes now keep their first anchors. | `deb45ba` | A test of the library. | Cannot: it accepts any neighbour that a peer showed, as it must for an edit that is issued twice. |
| 17 | `moved` for three inserts that had not, and `exact` for one that showed beyond its right neighbour (seeds 15274 and 17074). | [Each was judged against the wrong neighbours](placing-a-reissued-edit.md#while-the-council-is-away) after a refresh. | `a56e936` | Two tests of the text. | Cannot: they show only between two changes of one poll. |
| 18 | An insert kept its neighbours, and ended beyond the text after them, with no report (seed 24924). | Its base was from before a swap in which those neighbours had moved. The swap's patches showed the *other* passage as moving, so the fix of 5 missed it. Now any change of order makes older bases a 409. | `0964110` | A test of the library. | Cannot: it holds an insert only to its two neighbours. |
| 19 | The policy removed a member that had been at work again for 100 s (seed 26050). | A new leader, or one whose poll was stuck, judged silence from a stale table. | `c17e9ba` | A test of the council. | Cannot: its runs with a policy allow any removal. |
| 20 | An insert, reported `moved`, passed a character six to its left that nobody ever deleted (seed 40049). | [The check was wrong](#in-the-check). It was typed into a passage that another carrier had put elsewhere, and stayed between its neighbours. Only tearing it out of its sentence would have passed. | `fa042ec`, `095481e` | A test of the text, and tests of the judge. | Nothing to find. |
| 21 | A word that a query gave twice counted twice in `matches` (seed 40114). | Each word of the query was matched on its own. | `e76eac5` | A test of the search. | Cannot: the daemon searches. |
| 22 | A peer that was catching up on a large document went back in time for two seconds: a shipmate's edits vanished, and came back (seeds 51005 and 51037). | A preview lacked the anchor of a change that was already shown. Only the peer's own changes were guarded against that. | `ef64577` | A test of the library. | Finds it now, in 4 of 3,000 seeds. |
| 23 | With its disk failing or full, a peer showed edits that were gone after a power cut (seeds 51013, 51043 and 51073). | When a flush had failed, the next commit gave up between its append and its sync, and left its frame in the file for the stand-in to read. Two more ways to the same end were found by reading: a commit of the blobs whose last sync fails, and a start on a disk that cannot sync. | `17f6e2f`, `dce268e` | Two tests of the disk. The last way has only the check's starts on a bad disk. | Cannot: the stand-in and the kernel's cache are the daemon's. |
| 24 | With no council, five peers that held megabytes of stranded edits fell to one save a second, and a new client timed out (seed 50021, long). Nothing was lost. | Each refreshed its old copies every three seconds, whatever that cost, and each status read every report. We could not make the same run go that way again; in a like one, refreshing was a third of the peers' work. | `634a91c` | A test of the library. | Cannot: it charges nothing for time. |
| 25 | For a while after a second withdrawal, one peer showed another's insert beyond its right neighbour, and both were reported `exact` (seed 50021, long). The last texts were right. | As far as the record shows: both were typed on from a passage that another carrier had put elsewhere. One followed it. The other's anchor had been deleted, so it went to the nearest character that had *not* moved. It came once, in one long run. | `3f6ffeb` | A test of the text. | Has not found it: it takes two carriers, a delete between two concurrent inserts, and a withdrawal halfway through the second carrier's changes. |

3 and 6 took a second round: seeds 2142 and 2170 showed 3 again after its first fixes. The fuzzer had missed both,
because its replica is fed the peers' own re-issued edits. Only what the author saw shows that a place is wrong.

The tests of 1, 2, 7 and 8 were each seen to fail with the fix taken out. For 1, the fuzzer now demands that a peer which
calls a document `fresh`, or itself `confirmed` for the first time, shows every edit of it that it holds.

The fuzzer cannot find 8, nor the half of 7 that needs a rescue. Setting a damaged disk aside is the daemon's work, which
the simulated host does not do, and the replica is never compared with an old copy, since that is no version of the
fleet's text. Damaging every byte covers that one function more surely than chance would. The other half of 7 is a
`moved` too many. Since 13 the fuzzer asks each `moved` for a reason: a neighbour that is gone, or two texts that disagree on
its order. Its first drafts failed 262, 24, 9 and 5 seeds falsely, mostly because they had not seen the text that the edit was made in.

One more came from widening a test of the daemon's disk. A flipped bit in redb's own list of freed pages made it panic twice
in the next commit, which aborts the process, at every start. The file is now checked when it is opened, and the blobs are copied
out of one that fails.

## In the check

Each of these failed runs that had kept every documented promise. After each change the records of the real bugs were
judged again, and still failed, but for one: seed 498, first put down to bug 3, passes today's judge. The character that
its insert had passed was not its neighbour, but the sixth to its left.

| It demanded | Why that was wrong | It now demands |
|---|---|---|
| At most 4 times the text and 16 KiB, for a document at rest. | The 16 KiB was a guess, and the scenario format says 256 KiB. Documents of 0.3 to 2 KB took 26 to 54 KB. | 256 KiB. |
| That an insert keeps its order with every character that its author saw. | An edit with an old base may be carried over the deletion of its neighbours. Then it has no place relative to them. This showed as circles in the order, and once when a revoked peer's delete was taken back. | Its order with those that were still there when the peer took it. |
| That `moved` has a deleted neighbour in the text just after the edit. | A later patch of the same edit may have deleted that neighbour. | That, or a deleted character that another edit deleted too. |
| That no edit ever leaves a peer's text. | A dead or claimed edit is taken back out until it is issued again. Only its author is sure to keep the old copy. | That it leaves only if it is reported, never on its author, and is back by the last look. |
| That an insert which is issued again keeps its order with six characters on each side. | A carrier places it by its own old copy, which may lack some of them. Only the two neighbours are promised. | The two neighbours, and those others that every peer had shown before. |
| That `moved` always has a deleted neighbour. | Since the fix of 6 it also means "in another order". | That, or a moved neighbour, or two texts that disagree on its order. |
| That a text with an edit's insert lacks all that the edit asked to delete. | If another edit had deleted that first, this one left it alone. | It, for the characters that the edit surely deleted. |
| That a withdrawn edit is back on every peer at the end. | A revoked peer gets nothing more. | That it is back on every member. |
| That a confirmed peer has all that all others had shown. | One of them showed it from an old copy, which it cannot pass on. | All but edits that were issued again. |
| That a moved insert passes no character that every peer had. | Its carrier may know of a deletion that another peer has yet to see. | That it passes none that is never deleted. |
| That `moved` lost the neighbour that it had when it was saved (seed 6016). | It was issued again, `exact`, behind new text. That version died in a second removal, and by then its new neighbour was deleted. | That, or, only after a report of `exact`, a neighbour from a text shown before that report. |
| That an `exact` insert passes none of the six characters on each side (seed 26035). | It was typed on from a moved insert, and went along. What both seemed to pass had been deleted by a peer that was then revoked, and came back. | That, but for a character beyond its neighbours whose delete was refused, if both came before the move was reported, and only behind that insert. |
| That `shown` is never false for an edit that the peer has shown (seed 31174). | Bits had flipped, and the document was being fetched again. No read was answered until it was whole. | That, but not from the flip until a document that is listed as damaged has left that list or been shown again. |
| That a moved insert passes no character that is never deleted (seed 40049). | It stood right behind its anchor, as the design says. Another carrier had put that anchor beyond the character. | That, unless it went all the way with an anchor that is seen to have passed too. And now it must follow its anchor, and stay inside its passage. |
| That a report's stretches in the heavy document end where blocks do (15 of seeds 51001 to 51047). | One stretch may end where the next begins, anywhere. The light documents had always been allowed that. | The same, of the stretches joined. |

One went the other way. A unit test of the judge showed that a read which lacked part of an edit was not held to the rest
of it, so a deleted character could have come back once unnoticed.

Another weakness showed when a searcher was added, and by accident gave each seed other faults. The planted early discard
then broke six promises, but not `no-early-discard`. That check sees only the time between a partition and the request to
remove, at most 90 s, and a marker takes about as long to go. So its four earlier catches were partly luck. The seeds have
their first faults back, a new story keeps members silent for 150 s or more, and `catch` must see the bug in both.

Seed 9510 met bug 14 by a race that came once in 1,800 runs. A story that aims at it failed three runs of three, and then
nine of 150 on the first fix, while 320 ordinary runs there passed. Bugs 16 to 18 all came from that story.

The planted missing report was once caught only as `one-order`, because its peer lost its disk later in the run, and that excused all
its reports. They are now due before such a loss, if the peer was back by then. That same record now fails as `reported`.

## The design of the check

**Every character is typed once.** The alternative was a reference CRDT fed with the peers' own edits, as in the lab. That
needs the witness file and shares the design's blind spots. With unique characters a plain text is its own history.
The cost is that the load is not prose, so it says nothing of compression.

**Memory per peer, rather than a set of edits that must survive.** Working out which edits a lost disk may take with it
needs to know who held what, which a client cannot. But "no peer forgets what it showed" and "all end alike" imply it.

**Heavy runs.** After 6,500 runs the check had hardly seen a flush. One takes over a megabyte, which an ordinary run never writes, and a long
one takes five minutes. More edits would have cost processors, and the judge's memory. Instead one document's characters each stand for a block of
8 KiB that packs to nearly nothing on the links, and the clients translate. So the judge is unchanged, and a store flushes every few seconds.
To see that it bites, we made syncs of a `blobs.redb` over 1 MB do nothing: three heavy runs of three failed, and none of three light ones.
The first dozen heavy runs of a sweep found bugs 22 and 23, on code that had just passed 60 ordinary runs and 8 long ones.

**Wrong guess:** that long runs covered the store. It was not the length that was missing, but bytes, and faults aimed at the flush.

**Wrong guess:** that power cuts and lost voters would find the bugs. No run lost a saved insert, or forked the history.
Six of the first eight lie in the last steps of a rejoin, and the other two came from flipped bits.
