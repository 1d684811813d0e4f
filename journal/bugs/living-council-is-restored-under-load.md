# On a starved machine, a council that was alive was restored

- Class: promise
- State: open
- Found by: the check from outside, seed 923911695 with folders, at 799f2bb8. Seed 647466721 did the same at b400a554.
- Test: none

**How it showed.** As `M3/removal-explicit`, and it breaks M7. With the fleet at rest, an operator gave a needless `restore-council`, which must be refused. It was carried out.
All nine peers logged the new epoch within 35 ms, so nothing forked, and no edit was lost.

**Cause.** Not traced. The first time, we blamed a stalled disk, but now the folders were in memory. The 90 s of listening are 4.5 real seconds there, and the machine had a load of about 100 on 32 cores.
Both were heavy runs with folders, and the check puts every clock two days ahead just before. The same seed passed at a load of about 45.

Seed 3 of `make promises-short` broke the same check at d24509e6, on a busy machine. Its record does not say whether a council was restored.
