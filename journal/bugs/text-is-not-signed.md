# A member with a changed program can write in anyone's name

- Class: security
- State: open
- Found by: an independent reading of the project's record
- Cases: none
- Test: `known_issue_a_member_with_a_changed_program_writes_in_anothers_name`

**How it shows.** That includes a reader and a removed peer. See [trust](../../docs/trust.md).

**Cause,** by reading. Links are authenticated, but the edits that they relay are not signed.
