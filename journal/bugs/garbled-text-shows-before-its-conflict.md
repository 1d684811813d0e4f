# Garbled text can show before its conflict

- Class: wrong
- State: open
- Found by: the story `corrections`, seeds 973756937 and 973756939
- Cases: none
- Test: `known_issue_a_shipmate_delivers_an_edit_unsealed_if_its_laptop_stops_in_a_short_outage` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it shows.** Readers get "548" with no conflict, for up to a second of the story, whose clocks run 20 times as fast. At rest every conflict is there.

**Cause.** In 973756939, a laptop stops a few seconds into an outage. Its seal is still pending, since the edit may yet prove prompt, and a shipmate delivers the edit. The conflict shows when the laptop is back.

In 973756937, a removed ship comes home, and all six of its corrections show unmarked at first. That is not traced. The simulator does not show it: `a_return_shows_no_garbled_word_before_its_mark` looks at every peer at every moment of a return, with and without a removal.

An edit that waits at its gateway behind a thin link [now stays pending too](../seals-when-behind.md), where it was sealed after two minutes.

**Why it is open.** A gateway that seals for any silent shipmate as soon as it is cut off was built, and passed an outage of a minute. It was dropped: a laptop that merely loses its own network cannot tell that case apart, and would seal words that its shipmates are still typing.
Publishing the seal of every replacement at once was only argued. A second key takes that seal over, and a script that updates a value would pay for one each time.
After a kill, only a seal that travels with every edit would do.
