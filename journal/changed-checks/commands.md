# Changed checks: the command line

| Check | What changed | Why it is as strict |
|---|---|---|
| `an_append_that_is_stopped_saves_what_it_has_read_or_prints_it` | With the peer running, it demanded that the half line be saved, and glued to the next run's first. Now it demands that it is printed, that `append` fails, and that the log has only whole lines. | The old demand was [the bug](../bugs/stopped-append-saved-half-a-line.md). Every byte must still be saved or printed. That a stop saves what it has read, and succeeds, is now shown by `an_append_that_is_stopped_after_a_whole_line_saves_it_and_succeeds`. |

**Verdict of a reader who did not write it.** Sound. The old test demanded a false reading in the log. The new one still accounts for every byte, and the second test keeps the stop that succeeds.
