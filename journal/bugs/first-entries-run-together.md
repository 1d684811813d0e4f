# Two first entries in an empty log run together

- Class: promise
- State: open
- Found by: an independent test of the page
- Cases: none
- Test: none

**How it shows.** Two people who are apart each press F2 in an empty log, and type. One's heading then stands at the end of the other's line, as in "swell 3 m.## 2027-01-08".
It is marked as a conflict, but each side offers only one entry, so keeping both takes an edit by hand.

**Cause.** `addLogEntry` puts no line break before the first entry or behind any, and two first texts are always a conflict. No fix has been tried.
