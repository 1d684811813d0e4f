# One owner for a document: written, and not merged

The four commits `180cf18d..8fdf694a` are in the history, and none of their changes is in the tree. They make `replace_visible` the only way to replace a copy, let `reports` listen,
give first ids and identities their own types, and sort the words out. `git show 8fdf694a:journal/one-owner.md` has the design, and four places that mix first and current ids.

They were held back because they touch 175 files, and their tip has been neither built nor tested. On an older base, 600 fuzz seeds gave the same table before and after.
Cherry-pick all four together, since the planted patches follow only in the second and fourth. Then compare the same seeds on both sides again.
