# A tree that shows the design, with one of each thing

A reader could not tell the product from its rigs, no program could embed a peer, and four things existed twice.

**`crates` ships and `rigs` does not.** The link model stays in `crates`, since the demo is built on it. The daemon's lower
half became `node`. The daemon still runs the engine on its HTTP server's thread, which is what groups requests into one
commit. `Node` gives the same engine a thread of its own, because it blocks while the disk syncs and must not stall its
host's runtime.

**One `Coder`.** Deltas and links each had a trait over the same range coder. Now there is one, and each format brings
only its odds. We did not merge those: a delta is short and starts from guesses, while a link starts even and has hours to
learn, and one set of odds would change the bytes on every disk. Every seed that the fuzz targets draw from those two
formats is the same byte for byte, and 100 simulated fleets give the same output.

**One plotter.** `driftline-lab plot` gained the three panels that only a Python script drew, and the script went.
`docs/images/peak.png` is its last picture.

**One launcher.** The process tests start peers with `local::Process`, as the demo and the lab do. The check from outside
keeps its own, and so do the page's tests, which are in another language.

**The page's types are generated** from the OpenAPI document, which now also has the live messages and the names of each
enum's values. A test compares them with what a running peer serves. Generating them showed that the document had given
a report's `stretches` as lists of any length.
