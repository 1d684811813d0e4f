# Changed checks: interrupted give-ups

| What changed | Why it is as strict |
|---|---|
| `late_give_up_doubles_its_text` has moved from `known.py` to `giving_up.py`, and is built as [its verdict](rivals.md) asks. It begins as before, and if that is never agreed it pauses the voters between the two round trips. It has no last `give-up`. | The agreement is truly late, for a request with `keep`, or the case is an `ERROR`. The same colleague is out of reach, and the text must stand once. `late_give_up_cannot_be_finished` demands that nothing is put back unasked, and that a second run finishes it. |
| The set-up of `a_give_up_that_finds_no_council_changes_nothing` is a function of its own. | No step or assertion has changed. |

## Verdicts of an independent reader

1. **`late_give_up_doubles_its_text`: as strict as the first, and stricter than the last.** The request now has `keep`, and the set-up fails unless the command has failed and the document is empty. On real peers it holds, and a program from before the fix doubles the text.
   The last `give-up` is gone, but `losses.rs` still demands that one is refused while the text stands, and `second_give_up_brings_deleted_text_back` after a colleague's delete.
2. **The set-up as a function: as strict.** The steps are the same, and the camp's folder lives as long as before.

34004ff2, on last copies and lost reports, only adds tests and cases. It changes no check.
