# What a second reader found weaker

The reading was of d0d23e5e, and ran nothing. [What has been done since](since-1018d544-old-disks.md).

| Check | How it is weaker | What would mend it |
|---|---|---|
| `offered`, in the mirror's judge | A typed line may vanish if any side quotes it, or any document's report names it. Days with one writer had no excuse. | Count only sides that can be chosen, and reports by document. Run `--put-back` in the days. Excuse nothing for a lone writer with no stray reads. |
| The page's random colleague, `Way::Paste`, and `Fleet::splice` | They send two patches, so they never meet a paste that keeps words. The one-patch case of `unsaved.test.ts` [showed a fault](../bugs/undo-takes-a-word-that-a-paste-kept.md). | Draw both forms. |
| `Ask::is_met_by` | An empty change meets any replacement of equal length. | Demand that the characters left out equal those kept. |
| The oracle of settling | A side may match either author's text. It passes if no choice is offered, and takes `is_disputed` from the program. | Use each author's own texts, and set a floor on choices. |
| `a_side_with_thousands_of_scattered_later_keys_is_read_in_good_time` | It checks only the start of the text. | Assert the whole choice. |
| Searches of a disk for erased text, and `losses.rs` | They cannot see into a compressed base. | Unpack, and damage by slot. |
| Older formats' interruptions, and fresh seeds of takeovers | They have left `make test`. | Run `make upgrade` and `make fuzz-page` before a release. |

Three changes were in no list: the formula of `stability_bytes_per_s` (3c73e8fb), `shared_codings` in half of the fuzzer's seeds, and a test that no longer expects "Leak" in the text.
The outside check's condition of rest is not weaker.

Of the bugs that 52bee3cd refiled, the reader accepted five. It refused to close [the old disk](../bugs/old-disk-passed-for-current.md) whole.
That proof covers a ship that is cut off, and a lone voter. It does not cover confirmed texts that lack text which was shown (16 of 37 runs of `lost_cut`), or sockets that get old text at once.
