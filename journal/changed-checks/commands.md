# Changed checks: the command line

| Check | What changed | Why it is as strict |
|---|---|---|
| `an_append_that_is_stopped_saves_what_it_has_read_or_prints_it` | With the peer running, it demanded that the half line be saved, and glued to the next run's first. Now it demands that it is printed, that `append` fails, and that the log has only whole lines. | The old demand was [the bug](../bugs/stopped-append-saved-half-a-line.md). Every byte must still be saved or printed. That a stop saves what it has read, and succeeds, is now shown by `an_append_that_is_stopped_after_a_whole_line_saves_it_and_succeeds`. |

**Verdict of a reader who did not write it.** Sound. The old test demanded a false reading in the log. The new one still accounts for every byte, and the second test keeps the stop that succeeds.

## Assertions that were added to two tests

| Check | What was added | Verdict of a reader who did not write it |
|---|---|---|
| `a_file_with_no_base_adds_to_no_document_while_its_site_is_cut_off` | `import --replace` must be refused too. | Sound, and stricter. Nothing was taken out, and the later read shows that neither refusal changed the document. |
| `an_old_disk_searches_the_others_and_names_the_document_that_nobody_can_send_the_rest_of` | At every try, `cat` must fail or say that the text may be old. | Sound, and stricter. The condition that ends the wait is the same, and a try that answers with no note now fails the test instead of being repeated. It does not check the text of an answer that has the note. |

## [An unanswered import](../bugs/unanswered-import-is-guessed-at.md) is no longer guessed at

| Check | What changed | Why it is as strict |
|---|---|---|
| `nor_when_the_next_import_is_on_another_peer` | It demanded that the import succeed. Now it demands the refusal, and then that an export and an import work. | It demands the same unchanged document. To succeed took the guess. |
| `line_of_an_unnoted_import_is_not_taken_back`, `line_of_an_unnoted_import_is_doubled` | They demanded the right text of the second peer. Now that must refuse, say why, and change neither document nor file. | The same text is then demanded of an import on the first peer. |

**Verdict of a reader who did not write it.** Both are sound. The test was read: it keeps its demand on the text, and adds that the refusal can be got over.
The two cases no longer ask the second peer for the right text, which is the cost that the journal records. They allow it no wrong one, and both fail before the fix and hold with it.
