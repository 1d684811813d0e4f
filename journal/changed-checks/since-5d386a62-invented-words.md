# Changed checks: the model of invented words

The changes are in `crates/protocol/src/seals/tests/voyages.rs`.

- A word that lies wholly within a paste counts as written by its author. Before, its bounds had to lie there too. So one who replaced "n" by a paste that ended the text with "n" was said to have invented it (short seed 5019318, with `sittings: 5`).
- The model's authors keep the wording of an appended line that was typed key by key, as real peers now do (`kept.rs`). Both dropped all such wordings before.
- An author who has published all its wordings still knows which answers are its own, as a real peer does.

It also draws texts of a few words now, which fail some twenty times sooner.
