# A peer whose folders are still arriving can restore the council, and then hides what it lacks

- Class: promise
- State: mended
- Found by: an audit of folders. Seen on real peers twice in two. The lasting state was only read.
- Cases: none
- Test: none

**How it showed.** A camp runs `folders add --all`, and the only base goes before `crew/big` has come. `restore-council` succeeds on the camp, though [the manual](../../docs/folders.md) says that it cannot.
The document is then in no list and no export, and `losses` says that nothing is lost. `give-up` answers `joining` and `rm` answers `damaged`, so the name can never be used again.
`folders` says that there are none. The camp is the lone voter, and the roster goes on calling it partial. If the base does return, the document comes whole.

**Cause.** `Peer::submit` and the council's `Context::holds_all` ask only whether the selection is whole, and not whether it is still filling. And an arriving document never counts as damaged, however long nobody has it.

**Fix.** Both ask `Holding::has_all`, which is false while documents are arriving.
