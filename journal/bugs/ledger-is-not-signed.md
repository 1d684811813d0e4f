# One member with a changed program can seize the council, and forge all of the ledger but the roster's keys

- Class: security
- State: open
- Found by: the audits of 0d7b917
- Cases: `member_forges_acknowledgements`
- Test: the case, which `rigs/cases/open.txt` expects to fail, and `known_issue_a_forged_ledger_can_remove_members_and_seat_its_maker`

**How it showed.** A member acknowledged for an absent ship, so that markers went early. In a test, a forged ledger removes the founder as the policy would, and makes its maker the only voter.

**Cause.** Only motions are signed. Rows, cuts, claims, profiles, the settings and the list of voters are taken on a neighbour's word.

**Tried.** [Signed epochs](forged-motion-or-ledger-changes-the-roster.md) ended forged admissions, retirements and revocations. Signed rows alone would gain nothing, since a forged ledger can call any
checkpoint stable. That needs two voters to sign each state, from a list that operators sign, which was not built.
