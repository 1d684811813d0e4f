# A returning fleet spent its processors on building views again

- Class: hang
- State: partly mended
- Found by: a run of 16 real peers that all return at once
- Cases: none
- Test: `a_fleet_that_returns_at_once_builds_each_view_again_only_a_few_times` and `backspaces_that_cross_a_colleagues_delete_build_no_view_again` in `rigs/lab/tests/simulated/outages.rs`

**How it showed.** Five minutes after a blackout of three, every peer still lacked edits. Separately, 20 backspaces that crossed a colleague's delete took 3.9 s among a million markers.

**Cause.** Each poll dropped a view's markers, and the next late edit brought them back from the whole journal. An edit that deleted what was gone already built the view again even if it had those markers.

**Fix.** [Widening is paid for](../views-that-keep-their-markers.md), and an edit first looks whether the view has what it names.

**Cost.** A view can be over its multiple of the text while late edits pour in.

**Left.** With fences too, that blackout passes on real peers, but took 3.4 minutes and 16.8 bytes an edit on a machine with five times as many runnable threads as cores. Simulated, it takes 28 s and 9.9.
The hub's time then goes on coding the backlog anew for each child. It has not been run on a quiet machine.
