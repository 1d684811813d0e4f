# `append` wrote into the trash without a word

- Class: lost
- State: mended
- Found by: an independent season of work through the command line
- Cases: `append_writes_into_the_trash_in_silence`
- Test: `append_says_so_when_its_lines_go_into_the_trash`

**How it showed.** Somebody removed a logger's document. Every later reading went into the trash, and `append` ended with 0.

**Cause.** It follows its document by identity, and no answer said where that was.

**Fix.** The answer to `PUT /v1/docs/{name}` has `trashed`. `append` goes on saving, so that a restore brings all back, but it warns at once, and fails at its end.
