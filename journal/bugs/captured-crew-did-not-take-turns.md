# A captured crew's laptops made their edits again at the same moment

- Class: wrong
- State: partly mended
- Found by: its test, in one of eight runs on a busy machine
- Cases: none
- Test: `a_captured_crew_comes_back_with_its_edits_once_and_without_the_thiefs`

**How it showed.** The fleet never showed the expected text. What it did show was not kept. By their logs, both laptops made their edits within 0.13 s, so neither saw the other's, and "55" and " kn" could land in either order.

**Cause.** The second laptop waited two minutes for the first, but that time ran while both were still fetching the fleet's text. On a thin link it would always have run out.

**Fix.** The wait runs only while the laptop has caught up, and lasts ten minutes. The test meets this only by chance.

**Cost.** If a shipmate is shut, the rest of a laptop's edits wait that long.

**Left.** It is still a timer. A shipmate that comes just as it ends can cross.
