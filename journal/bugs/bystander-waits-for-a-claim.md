# A member's own edit waited for the council, and was reported, because it had shown another's that died

- Class: promise
- State: partly mended
- Cases: none
- Test: `a_bystanders_edit_neither_waits_with_anothers_withdrawn_one_nor_is_reported` in `rigs/lab/tests/simulated/withdrawals.rs`, and `known_issue_a_member_that_types_beside_stranded_text_is_reported` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A camp had shown an edit that was typed after a thief's. It heard of the revocation from a hut, with the council out of reach, and typed at the
other end of the document. An hour later the hut still lacked that. Once the council was in reach the edit arrived, with a report, though the camp was never removed. That breaks S2, S6 and T4.

**Cause.** [The fix for text that vanished](withdrawn-text-vanishes.md) has every such peer show the old copy, and all that was typed on an old copy was stranded from birth.

**Fix.** An edit is an ordinary change if the old copy has all of its basis, and settled text lies between it and all that is stranded (`stretches_around`). It goes into the journal, and after the old copy in its slot.
Any other is still stranded, and [goes with the old copy](returned-members-edits-wait-for-the-council.md), so no edit waits.

**Cost.** One pass over the document for each edit on an old copy that is up to date. The store's format is 15.

**Tried.** What a member types in or right beside stranded text is still issued again and reported, against T4. Since members now show a returned ship's text, the story `no_council` meets that in most runs.
It cannot be an ordinary change: it names characters that the fleet lacks, or a carrier that lacks it would pass it. To leave out the report where it is `exact` was not tried.
