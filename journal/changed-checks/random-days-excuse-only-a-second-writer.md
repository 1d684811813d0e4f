# The random days of a mirrored folder excuse only a second writer

`crates/daemon/tests/processes/mirror_days`. No seed draws anything else than before.

| Before | Now |
|---|---|
| A line could go if the save had another that was imported with it. | That excuse is gone. |
| A line that was appended within two looks of a save counted as typed. | Only one that begins an empty file does. |
| The excuses held on every day. | None holds until the folder has a second writer. |

Three are wider, each after a failure. All concern only lines that were typed in the folder.

| Now excused | Why |
|---|---|
| A change that is repeated on a commit may take what a checkout of the resulting text may. | It is a checkout and a save. The excuse that is gone had covered most of this. |
| A rewording that its editor had loaded, and that no document has had, may replace another rewording of that line (seed 6000623). | Its editor had loaded a save that was overwritten before its import. It reads as a second correction. |
| A typed blank line may go though the save has another blank line, if it has a line of another document too (seeds 5011197, 5016868). | That one belonged to another document's text, which was not let in. |

`known_issue_a_line_that_is_appended_just_after_a_save_outlasts_the_next` is mended, and its seed is among `days_that_once_went_wrong_go_well`.
`a_stale_save_beside_a_copy_is_no_rotation` now runs with the logger's file open, too.

## Second reader's verdict

Of 28bee56b: **stricter on the whole, but each of the three new excuses is wider than its reason.**
Both judges were run on seeds 0 to 79 against the `mirror` of b400a554. The old one failed 47 days. The new one failed those and two more. The rest comes from reading.

| Excuse | What it passes needlessly, on a day with two writers | The strict form |
|---|---|---|
| A blank line | After any save or checkout every typed blank line may go, even those that the save keeps. | Only those that the save lacks, unless it has lines of another document. |
| A repeated change | Typed lines that the commit lacks may go though the save has them, or though nothing is saved. | Hold them against the text that is saved. |
| A rewording | It holds for any new rewording, whatever its editor had loaded. | Only if that editor had a wording that no document has had. |

The repeated change also stands for the same fix in a stale editor, so the days no longer fail one that undoes another editor's saved line. A colleague's line is still never excused.

**The mend, 923d4233: all three now have their strict forms,** and the table of excuses above describes those. It was read.
The same fix in a stale editor has a directed test, `to_tick_the_box_that_a_colleague_has_ticked_undoes_no_other_editors_correction`.
A recurring line of a repeated change can count as typed twice, for the checkout and for the save, so one copy too many would pass there.
