# A laptop with some folders can list a collision that the others do not

- Class: wrong
- State: open
- Found by: the fuzzer with folders, in seed 88 of an intermediate build
- Cases: `only_a_camp_lists_a_collision`
- Test: the case `only_a_camp_lists_a_collision`, which is expected to fail

**How it shows.** At rest it lists "trashed and kept" for a document outside its folders, which someone had meant to move into one. The peer with every folder lists nothing. The seed has another history since, and passes.

**Cause,** by reading. `collisions::list` takes a document that is not held to exist. A full peer leaves out one that its catalog lacks, as after a write-off.

**On real peers,** at e63e2eff. Two rename a new document apart, one of them into the camp's folder, and its author is then revoked. The camp lists `renamed-twice` for a document that no peer has.
