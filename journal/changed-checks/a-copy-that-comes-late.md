# A copy that reaches the council only after its original is paused

The storm starts a copy of a folder, waits ten minutes, pauses the original, and demands that nothing becomes stable. That rests on the original having read of the copy.
In seed 578 the roster did not change until after the pause. The copy then took its original's place by an epoch, [as a restored backup must](../bugs/copy-acknowledged-for-its-original.md).

In just that case, what the copy acknowledges after the pause now counts for the member. The steps are the same, and the demand is the same wherever the roster has changed before the pause.

This is weaker in one way: by accident, the old check also failed a copy that took over ten minutes to reach the council. [Why this one did](../untraced-seeds.md) is not traced.

## Second reader's verdict

Of ef737ff9: **wrongly weaker.** Read, and not run. The old check did name the wrong fault, since a copy may answer once an epoch has put it in place.
But that seed also shows a council with no new leader for ten minutes, for no known reason, and now nothing fails for it. Any change to the roster after the pause opens the excuse, and not only the copy's.
The strict form fails a copy that has not reached the roster by the pause, and keeps seed 578 as an expected failure.

## Undone

The old check is back. Seed 578 is now an expected failure of [an open bug](../bugs/a-copy-of-the-root-splits-the-tree.md), and the other 599 must pass.
