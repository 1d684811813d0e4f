# A member's own edit waits for the council, and is reported, because it has shown another's that died

- Class: promise
- State: open
- Cases: none
- Test: `known_issue_a_bystanders_edit_waits_with_anothers_withdrawn_one` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A camp had shown an edit that was typed after a thief's. It heard of the revocation from a hut, with the council out of reach, and typed at the
other end of the document. An hour later the hut still lacked that, and the camp still showed the thief's text. Once the council was in reach the edit arrived, with a
report, though the camp was never removed. That breaks S2, S6 and T4. It lasts no longer than the council's absence: the camp claims for itself, with the author away.

**Cause.** [The fix for text that vanished](withdrawn-text-vanishes.md) has every such peer show the old copy, and all that is typed on an old copy is stranded from birth.

**Tried.** No change to the code. Undoing that fix would bring back a wrong text for just as long, which is worse than a late edit with a true report. A real mend would issue
an edit on the fleet's copy too, if it touches nothing that is stranded.
