# The policy removes a member that is catching up, again and again

- Class: hang
- State: open
- Cases: `policy_outruns_a_catch_up`, `ship_that_the_policy_removes_never_catches_up`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A ship in contact was removed 20 times, and never got a document of 113 kB.

**Cause.** Silence means not acknowledging. Each removal resets the intake, and stable then passes the base that was on its way.

**Tried.** Nothing yet. A catch-up that advances could count as an answer.
