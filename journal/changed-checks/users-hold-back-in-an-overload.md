# In an overload the lab's users hold back, and `busy` fails the run

With [no rule for the fleet](../no-rule-for-the-fleet.md), nothing refuses the half of `overload`'s edits that one core cannot do. They waited in the sockets, and were still being saved when the run ended.

| Check | Was | Is |
|---|---|---|
| `overload = true` | A peer refused a socket with 10 to 100 edits waiting, and the user gave up those runs. | The user begins no run while over 200 edits are unanswered. **Any `busy` fails the run.** |
| Rate, duration, time to settle, seed, `memory_multiple`, loss, markers at the end, 10,000 saved | | The same. |
| The unit tests of `pacing`, `overload`, `arrears` and `strain` | They asserted the rule itself. | Gone with it. `slow_requests_are_spread_over_turns_in_their_order` holds the order of requests. |
| The real lab's last look | It held a preview against the ids of the base, and so found markers missing. It read ids and texts at different times. | While a peer has a preview, it asks which ids each of the first 16 documents shows, as the simulator does of all. To ask that of 2,000 took 51 GB. It reads again if the ids have changed. |
