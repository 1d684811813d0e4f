# A removed camp that reaches only another camp returns, and holds up cleanup again

- Class: hang
- State: open
- Found by: an independent test of the fixes
- Cases: none
- Test: none

**How it shows.** A camp reaches another camp, but not the base. An operator removes it, as the status advises. It soon returns, and cleanup waits until its link heals. Nothing is lost. A camp that reaches nobody stays removed.

**Cause.** Not traced. The return seems to pass over the side link, while acknowledgements do not.
