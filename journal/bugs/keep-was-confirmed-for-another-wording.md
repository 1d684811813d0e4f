# "Keep" was confirmed for a passage that a colleague had reworded

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `settling_ends_it_everywhere_and_may_be_asked_again`

**How it showed.** A colleague settled a conflict as "90". `settle` with the old id and no `text` then got 200.

**Cause.** For a conflict that had gone, only a given wording was held against the passage.

**Fix.** The id has a hash of the passage, so that is compared.
