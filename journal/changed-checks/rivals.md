# Changed checks: rivals, give-ups and nameless documents

| What changed | Why it is as strict |
|---|---|
| Before a start, the lab looks for nameless changes on the disk with its unsynced writes, and also after a blow that took blobs or commits (`note_later_spoils`). | A change counts only if its document's name really cannot be read then, and its text must be handed back. The only new excuse from that is a delete that the peer could read. |
| Three raw seeds have left `fuzzer.rs`. | Each is scripted, failed there in the same way or worse without its fix, and the seeds passed with the fixes before their histories changed. |
| `a_give_up_that_is_agreed_after_its_command_has_ended_keeps_the_text` is now `a_give_up_that_finds_no_council_changes_nothing`. | The same fault and the same last text. It also demands that the first command changed nothing, and that the second succeeds. It no longer expects "may yet be given up". |
| If the timed-out command of `late_give_up_doubles_its_text` is never agreed, the case gives the document up without `keep`. At the end it runs `give-up` again. | That is the state that a late agreement leaves. The old program takes the old path, and fails as before. The text must stand once, now also after the second command. |
