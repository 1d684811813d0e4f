# Garbled text can show before its conflict

- Class: wrong
- State: open
- Found by: the story `corrections`, seeds 973756937 and 973756939
- Cases: none
- Test: `known_issue_a_shipmate_delivers_an_edit_unsealed_if_its_laptop_stops_in_a_short_outage` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it shows.** Readers get "548" with no conflict, for up to a second of the story, whose clocks run 20 times as fast. At rest every conflict is there.

**Cause.** In 973756939, a laptop stops a few seconds into an outage. Its seal is still pending, since the edit may yet prove prompt, and a shipmate delivers the edit. The conflict shows when the laptop is back.

In 973756937, a removed ship comes home, and all six of its corrections show unmarked at first. That is not traced. The document may be issued again before its companion.

**Why it is open.** No fix has been tried. A peer that is stopped in good order could publish its pending seals first. After a kill, only a seal that travels with every edit would do.
