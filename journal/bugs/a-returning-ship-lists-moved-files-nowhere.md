# For a while, a returning ship lists moved attachments nowhere, and calls its list complete

- Class: wrong
- State: open
- Found by: an independent check of the promises
- Test: none. A small script did not show it

**How it shows.** In two of eight soaks at 9064fe22, files that others had moved between top folders were in neither the list nor the trash of a returning ship, with `complete: true`. With the council out of reach that lasted about 40 s. Nothing was lost.

**Cause,** by reading. `driver/tables.rs` counts an old copy against `is_current`, and not against `is_complete`. No fix was tried.
