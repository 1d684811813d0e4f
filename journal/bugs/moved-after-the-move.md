# An edit is called `moved` though its anchor had moved before it was typed

- Class: wrong
- State: open
- Cases: none
- Test: `known_issue_an_edit_is_called_moved_though_its_anchor_had_moved_before_it_was_typed` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A ship was admitted and lost the council. Its old copy was refreshed, and showed its passage in the new place. Its user typed on there. That edit
ended exactly where it was typed, and was reported as `moved`. No text is harmed: the user is asked to look at an edit that is fine.

**Cause.** [A follower of a moved anchor is `moved`](follower-called-exact.md), and nothing records whether the anchor moved before or after it was typed.
The fuzzer and the judge from outside excuse every follower, so neither sees this.

**Tried.** No change to the code. To leave out what was typed after a refresh would say `exact` of an edit whose anchor then moves again, which is worse. It needs a
record, for each refresh, of what that one moved and what was stranded by then.
That record would be on disk, and is not enough: a stranded change keeps its first anchor, and a carrier's claim says only that it moved, so neither tells one move from two.

The fuzz seeds that fail with "of an edit that kept its place" while a member is away, 1573454972 and 1573456024, have [another cause](fuzzer-trusts-an-absent-exact.md).
