# A member's own edit waited for the council, and was reported, because it had shown another's that died

- Class: promise
- State: partly mended
- Found by: not recorded
- Cases: none
- Test: `a_bystanders_edit_neither_waits_with_anothers_withdrawn_one_nor_is_reported` in `rigs/lab/tests/simulated/withdrawals.rs`, and `a_member_that_types_beside_stranded_text_is_not_reported` and `known_issue_a_members_edit_beside_stranded_text_is_reported_if_its_anchor_is_deleted` in `rigs/lab/tests/simulated/crews.rs`. `known_issue_a_write_off_withdraws_and_reports_a_members_edit_that_names_nothing_lost` in `rigs/lab/tests/simulated/lost_cut.rs` is expected to fail

**How it showed.** A camp had shown an edit that was typed after a thief's. It heard of the revocation from a hut, with the council out of reach, and typed at the
other end of the document. An hour later the hut still lacked that. Once the council was in reach the edit arrived, with a report, though the camp was never removed. That breaks S2, S6 and T4.

**Cause.** [The fix for text that vanished](withdrawn-text-vanishes.md) has every such peer show the old copy, and all that was typed on an old copy was stranded from birth.

**Fix.** An edit is an ordinary change if the old copy has all of its basis, and settled text lies between it and all that is stranded (`stretches_around`). It goes into the journal, and after the old copy in its slot.
Any other is still stranded, and [goes with the old copy](returned-members-edits-wait-for-the-council.md), so no edit waits.

**Cost.** One pass over the document for each edit on an old copy that is up to date. The store's format is 15.

**Independent reading.** On real peers the story `no_council` broke T4 in 15 runs of 19, since members now show a returned ship's text and type beside it. Such an edit cannot be an ordinary change: it names
characters that the fleet lacks, or a carrier that lacks it would pass it. It is still issued again. But if it keeps its place, its report is now quiet (`reports/quiet.rs`), unless its author is removed meanwhile.

**Tried.** It is still reported, against T4, if it is `moved`: its anchor was deleted while it waited, or went along with text whose anchor was. To keep quiet about that too, unless the member saw it change sides,
broke T3 in 1 run of 12 (374784828): the edit had really passed text that the shore put before its deleted anchor. A true report is better than that.
The marker is often still there, and the edit [now keeps its place by that](stranded-edit-passed-text-before-its-marker.md). It is reported all the same.

The longer the council is away, the more this is. With four sites typing at random for ten minutes, and the voter typing by itself, each member had 20 to 80 edits `moved`. In one of those two runs the judge also found no single order
for all characters, deleted ones included, because a quiet edit had followed a moved one. No two characters were seen to change sides.

**Independent reading** of the quiet reports. On real peers a bystander had no report, also after a kill, and had one if it was removed meanwhile. [It had none after a restore](quiet-report-after-a-restore.md).
A quiet report that damage turned to `unchecked` [stayed quiet](report-for-no-client.md), which is mended.

[Part of what is left is a clash of promises](../promises-that-clash.md). What a write-off does to members' edits is not.
