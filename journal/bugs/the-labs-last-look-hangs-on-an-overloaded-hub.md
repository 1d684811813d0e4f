# After a real run that overloaded a hub, the lab waits for good for a text from it

- Class: hang
- State: partly mended
- Found by: `scenarios/three-days-small.toml` at 29b24160, and eight peers at 25 edits a second on a clock of 80, once each on a starved machine
- Cases: none
- Test: none

**How it showed.** Only on bases, and only in runs in which they had been far behind with their user's edits. The lab had sent its last watches, and the peer had read them from the socket. Both were then idle for minutes, with nothing queued either way.
The peer answered HTTP at once. In the first run the lab gave up after a quarter of an hour, and counted 10,728 edits as unanswered.

**Cause.** Not traced. Either the peer left a watch unanswered, or the lab's count of the texts that are due to it had gone wrong earlier. That count does not fall for an error that has no excuse, but the report named none.

**One way to it is mended, found by reading.** An append that is answered `run_ended` makes the user watch its document again. That raises the count, but the last look never sent what was added to its outbox while it waited.
It now does. That fits a peer that still had edits to answer, but we did not reproduce the hang, and have no test of it.

**Seen again** at e63e2eff, before that change, in one of three runs of `flood-quick.toml` on one core with three minutes to settle. The lab and `site.0.0` were both idle when it was stopped, eight minutes into the last look.
