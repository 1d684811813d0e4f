# A captured crew's laptops made their edits again at the same moment

- Class: wrong
- State: mended
- Found by: its test, in one of eight runs on a busy machine
- Cases: none
- Test: `a_correction_waits_for_the_shipmates_text_however_long` in `rigs/lab/tests/simulated/leaving_a_thief.rs`, and `a_captured_crew_comes_back_with_its_edits_once_and_without_the_thiefs`

**How it showed.** The fleet never showed the expected text. What it did show was not kept. By their logs, both laptops made their edits within 0.13 s, so neither saw the other's, and "55" and " kn" could land in either order.

**Cause.** The second laptop waited two minutes for the first, but that time ran while both were still fetching the fleet's text. On a thin link it would always have run out.

**Fix.** A longer timer only made it rarer. Now each laptop [replays its own saved changes](../replaying-saved-changes.md), and a change waits for the shipmates' changes that its author had seen.

**Cost.** If that shipmate is shut, the rest of the laptop's changes to that document wait until it runs or is removed. `status` says so. One that is back without its changes ends the wait.
