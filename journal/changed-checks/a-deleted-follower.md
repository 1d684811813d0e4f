# Changed check: a deleted edit in a passage that has moved

`an_edit_that_is_deleted_before_its_passage_changes_sides_has_not_moved` demanded that the edit have no report. It now demands one report, `exact`. Either way it is not `moved`.

The old demand was [the bug](../bugs/deleted-follower-is-quiet.md): the check from outside, which is unchanged, fails that silence as `T3/no-one-order`.

**Second reader's verdict: as strict.** It still demands one exact list, so `moved` still fails, and silence now does too. The text and the swap that it demands are the same. Read, and not run.
