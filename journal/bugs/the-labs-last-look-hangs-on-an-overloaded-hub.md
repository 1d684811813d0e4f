# After a real run that overloaded a hub, the lab waits for good for a text from it

- Class: hang
- State: open
- Found by: `scenarios/three-days-small.toml` at 29b24160, and eight peers at 25 edits a second on a clock of 80, once each on a starved machine
- Cases: none
- Test: none

**How it showed.** Only on bases, and only in runs in which they had been far behind with their user's edits. The lab had sent its last watches, and the peer had read them from the socket. Both were then idle for minutes, with nothing queued either way.
The peer answered HTTP at once. In the first run the lab gave up after a quarter of an hour, and counted 10,728 edits as unanswered.

**Cause.** Not traced. Either the peer left a watch unanswered, or the lab's count of the texts that are due to it had gone wrong earlier. That count does not fall for an error that has no excuse, but the report named none.
