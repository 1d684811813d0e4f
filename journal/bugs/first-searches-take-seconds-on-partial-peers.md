# At rest, searches took seconds on the peers that had added and dropped folders

- Class: promise
- State: open
- Found by: the check from outside, seeds 923911691 and 923911695 with folders, at 799f2bb8
- Test: none, since it was not reproduced

**How it showed.** As `F1/comes-back`, in the first seed: two peers answered every read of the last look, and then no search. A third took 12 s over its first.
In the second seed the same three took 1.7 to 7.9 s for each of their first one to eight searches, and then about 40 ms. They are the only ones that choose folders. The other six took at most 251 ms, in both runs.
No answer was wrong.

**Cause.** Not traced. The machine had a load of about 100 on 32 cores, but that does not pick those three twice. Both runs had a document of over two million characters.
A search unpacks the base and replays the journal of a document that has no view, each time, so that is where to look. The second seed was run again under a profiler, at a load of about 45, and did not show it.

**Tried at dc5297b0.** Seed 923911691 passed once, at a load of about 50. Its searches were not timed.
