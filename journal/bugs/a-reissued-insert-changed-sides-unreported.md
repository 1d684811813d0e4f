# An insert ended on the other side of text that its author had seen

- Class: wrong
- State: open
- Found by: `fuzz --voyages`, seed 1063 at c90b02e3
- Cases: none
- Test: none

**How it showed.** As `ORDER`, in one of 300 voyages. Peer 4 typed three characters and later issued them again, at the same anchor. In the last text they had changed sides with a character of peer 6's, and no report said `moved`.

**Cause.** Not traced. The seed fails alike before and after the thin old copies. It passes at b07357ca, which may only draw another history.
