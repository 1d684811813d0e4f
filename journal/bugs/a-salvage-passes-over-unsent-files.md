# `doctor --salvage` does not name every unsent attachment

- Class: promise
- State: partly mended
- Found by: an independent test of the operator's tools

**How it shows.** A metered camp's unsent original of a photograph went to `lost+found`, which `import` leaves out, and was not named. So does an unsent file whose bytes equal a delivered one's. An unsent empty file is not written. With `data/` gone the command refuses, though `attachments/` has unsent files.

**Fix.** An unsent original is named, and lies in `originals/` for `import`. The tester's script shows that, and no test of `make test` does. The other three are open.
