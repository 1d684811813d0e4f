# In two voyages, a report was still provisional at rest

- Class: promise
- State: open
- Found by: `driftline-lab fuzz --voyages`, seeds 885065003 and 3679535451 at f26ca71a
- Cases: none
- Test: none

**How it showed.** The fleet was at rest, and a report was not final, against R6.

**Cause.** Not traced. A third seed like them was [the judge's fault](../changed-checks/fuzzer-judged-too-soon.md), so these may be too. They must be read at f26ca71a, since later code gives them other histories.
No later seed is known to show it, so no test is expected to fail. The voyages of `make test` check it.

That commit is not in the repository any longer, so they cannot be read. Of 350 fresh voyages at and shortly after dc5297b0, none showed it.
