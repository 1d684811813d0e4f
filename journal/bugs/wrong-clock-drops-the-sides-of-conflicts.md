# A clock that is a month ahead drops an author's wordings for conflicts

- Class: promise
- State: open
- Found by: reading, for deletions that go by a laptop's clock
- Cases: none
- Test: none

**How it would show.** A conflict that comes later no longer offers that author's side. The text itself stays in the document or in its history. It has not been reproduced.

**Cause.** `OwnWordings::tidy` and `dormant::tidy` in `protocol/src/seals` expire by the wall clock. They should go by the fleet's age, as [withheld versions](wrong-clock-deleted-withheld-versions.md) do, which needs that age in their stored entries.
