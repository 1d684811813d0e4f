# Two different choices, made apart, raised no conflict

- Class: wrong
- State: open
- Found by: `fuzz --crossings`, seed 613000443, once it also played pastes as one patch; one seed in 3,000
- Cases: none
- Test: none

**How it showed.** One author added two lines above a line, and the other replaced that line's first word by a paste that kept the rest. Apart, two people then chose different sides. The text became the first choice, with no conflict, so the second was overruled in silence.

**Cause.** Not traced.
