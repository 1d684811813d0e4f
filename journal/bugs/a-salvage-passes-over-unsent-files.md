# `doctor --salvage` does not name every unsent attachment

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_salvage_has_every_kind_of_unsent_attachment_even_without_the_data`

**How it shows.** A metered camp's unsent original of a photograph went to `lost+found`, which `import` leaves out, and was not named. So does an unsent file whose bytes equal a delivered one's. An unsent empty file is not written. With `data/` gone the command refuses, though `attachments/` has unsent files.

**Fix.** An unsent original is named, and lies in `originals/` for `import`. So is a file of this peer's whose line no checkpoint has, whatever its bytes, and an empty one. Without `data/` the notes beside the bytes name them.
