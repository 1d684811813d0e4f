# Suspicions about the commands and the page

The audits of 0d7b917 left these without a case. Those that could lose or double text come first.

| Suspicion | Outcome |
|---|---|
| An edit that was imported, and lost with the peer's disk, cannot be imported again. | [Mended](bugs/import-on-an-old-disk.md). `import` names the file, and `--replace --force` brings it in: `an_edit_that_is_lost_for_good_can_be_imported_by_force`. |
| Two imports of a lone file, or of two copies, take no common lock and double the text. | [Mended](bugs/import-without-its-bases.md): they take turns. Copies that differ, or go to two peers, can still double their shared lines, with a warning. That is a [known issue](bugs/import-dropped-an-entry.md). |
| Two files stand for one document, and `--replace` imports both. | [Mended](bugs/import-without-its-bases.md): both are refused. |
| `append` drops what it has read when it is stopped. | [Mended](bugs/append-dropped-its-input.md). |
| `give-up` empties a document of over 8 MiB and cannot put its text back. | [Mended](bugs/give-up-of-a-large-document.md). |
| `shown` stays true of edits to a document that was given up. | True, as after a delete, and the API's manual now says so. By reading, it costs no text: that is in a loss report, a retry takes effect, and `export` goes by `discarded` and [spares the file](bugs/export-from-an-old-disk.md). |
| "Add at the end" says "Added" and adds nothing the second time. | [Mended](bugs/add-at-the-end-added-nothing.md). |
| An open tab sends its typing to another peer at its address. | [Mended](bugs/typing-went-to-another-peer.md). |
| A tab that was taken for dead wakes after a day, and saves its typing again. | [Mended](bugs/old-draft-saved-twice.md), as is [the delete that it lost](bugs/taken-back-typing-stays.md). |
| An input method's draft stays beside its result. | [Mended](bugs/composition-left-beside-its-result.md), but tried only with an emulated one. |
| The preview leaves out lines such as `[14:00]: Calm`. | [Mended](bugs/preview-hid-log-lines.md). Cells beyond a table's heading are still not drawn, as in all Markdown. The editor has them. |

The rest touch no text.

| Suspicion | Outcome |
|---|---|
| `import` halves its step and never doubles it. | [Mended](bugs/import-cut-a-line-in-two.md). |
| The report and losses pages skip a reload, and the report ignores `provisional`. | Mended: [the one](bugs/new-report-not-announced.md) and [the other](bugs/page-hid-provisional.md). |
| A preview that is first asked for while the peer is down is blank. | It says that it cannot be made. |
| Search keeps 16 bytes for each accented letter. | True, while it reads that document. Left as it is. |
| A leader that runs with `--clock-scale` ages the fleet. | True, and a [known issue](bugs/fast-leader-removes-members-early.md). |
