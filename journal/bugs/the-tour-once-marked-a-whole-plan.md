# On a busy machine, the tour's typing jumped to the top, and the whole plan became a conflict

- Class: wrong
- State: open
- Found by: `make test` at f32e1b86, under a load of about 80
- Test: `its story holds through typing, Restore, double clicks and reloads`

**How it showed.** " Or later." was typed in a new plan, just before the link was cut. Its last three keys stood at the start of the text, and the conflict about one number covered the whole plan.

**Cause.** Not traced. Three runs of that test alone passed.
