# A second reading of the checks that changed since 29b24160

An independent reader went through the diff up to 17f1c42a, beside [the list of changes](since-29b24160.md), and ran nothing. So the remedies are untried, and the figures are the journal's.

## `few_saves_of_a_careful_person_make_a_conflict`

**It is weaker, and nothing as strict has replaced it.** The reason is sound: the old figures were bought with lost lines, and [the price is recorded](../who-made-a-save.md). The three limits are declared. Of 240 saves, so many may be needless conflicts:

| A lone writer | Allowed before | Allowed now | Measured |
|---|--:|--:|--:|
| Reopens the file | 12 | 48 | 38 |
| The same beside `grep` | 36 | 48 | 40 |
| Reads cannot be seen | 36 | 48 | 42 |

- The limits rose further than the cost. The first habit can get a quarter worse unseen. 17%, 18% and 19% would do.
- **Two more limits hold only because the workload changed.** An open editor beside `grep` keeps its 5%, but both are now processes that fanotify tells apart. Without that evidence they measured 7.1% and 16.7%, and no habit bounds that case any more, as in a container. The change is declared, but not this effect. Keep those two habits with no `Sessions` too, at 8% and 18%. With them they measure 0, so 1% would do.
- [The bug](../bugs/a-lone-writers-saves-become-conflicts.md) has got worse, and all its tests pass. Keep the old limits of 5%, 15% and 15% in a test that is expected to fail.
- As before, nothing bounds the conflicts in which the text is not what was saved. That is 8 of the first 38.

## Weaker

| Check | What it now lets pass | The reason | To make it strict |
|---|---|---|---|
| `a_value_that_is_read_and_rewritten_…`, `so_does_one_that_an_open_editor_corrects_…`, `a_line_that_was_saved_twice_…`, `without_inotify_a_rewording_…` | A needless conflict, which they even demand. In the last it may also outlast `--put-back`, which is not declared. | Sound: the same trade. | The expected failure above covers them. After `--put-back`, assert which conflicts are left. |
| `only_ones_own_wording_…` | A colleague's wording comes back when it is deleted in the file. That was a mended bug. | Sound, and the bug is listed again. | Keep the old demand as an expected failure. |
| `a_parcel_survives_a_mails_transfer_encoding`, which is gone. **Not declared.** | A body in base64 or quoted-printable with no header that says so. It had to be found. By reading, the first is now skipped, and the second is called damaged. | None is given. Whole mails have that header, and `mail/tests.rs` is far stricter about those. | Put those two inputs back, or record that they are given up. |
| `an_edit_has_moved_if_it_followed_…` and `an_edit_that_precedes_its_anchor_…` | Each is stricter for its story. But no script expects `MovedBy::ChangedSides` any more, so only random runs can notice if that rule of the reports breaks. | Sound: the order no longer turns there. | A unit test of `reports/judge.rs`, with an edit that stands before its anchor and has lost its first character. |
| `may_end` in `fuzz/corrections.rs` | A conflict may end at any text that the program itself had offered as a choice, right or wrong. | Sound. Invented words must still be marked, and other runs judge the choices. | Excuse only a choice whose words all had an author, and keep seed 4400000259 in a test. |
| `after_a_month_a_mark_comes_back_…` | A third peer that keeps the wordings, since an author now restores the line. And a wrong `day_of_seals` in `USUAL`. | Sound for the clock. That the restorer changed is not declared. | Let a third peer restore it too. |

## New checks with a wide excuse

- **`vanished_in_silence` excuses letter by letter.** Any loss in that document whose text has an "e" excuses every "e" that went. So one loss of a few sentences excuses nearly all. It should look for each vanished run of text in the loss.
- The older random days, and all of `days_that_once_went_wrong_go_well`, run with fanotify turned off, which is not the default on Linux. That is not declared. Only 120 new days have it, and there no editor's save pauses halfway.
- Seed 74002092 of those days fails, and no test has it. The journal blames the judge, by reading.
- `known_issue_a_word_can_lose_its_mark_…` expects only "seed", of two seeds. Either may fail, in any way.
- `--crossings` 4500001323 passes at 29b24160, and is now an expected failure. So that is a new bug, which is [listed](../bugs/rare-false-sides-in-text-that-was-just-typed.md).

## As strict, or stricter

- The judge of the random days is stricter, as declared. One demand has gone: a line that becomes a side need no longer be in a report too.
- All the other declared rows. `check_reissue` still allows exactly one anchor, and the attachments' driver does take a failed addition back. An expired receipt now gives `unchecked`, where a loss alone used to do.
- Not declared, and stricter: 34 cases have left `open.txt`, and none of their scripts has changed. The known issue of a read at a metered site is turned round. `--crossings` has a fourth way in, and its other three keep their draws. The tests of a moved line and of a move's packets have more inputs.
- Not declared, and as strict: `longest_turn` is chosen by work, which picks the same turn at a steady speed. Two tests of `reanchor` have lost `is_private`, and expect the same texts. The page's tests follow a new label and a new field.
- Not declared: the kept history `needs-LedgerFirst` was renewed by the time of one step. It must still fail without its rule, and pass with it.
- No existing scenario has changed. `flood-quick.toml` is the copy that the last reading asked for, but is not in `make test`.
