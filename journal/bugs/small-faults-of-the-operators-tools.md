# Four of the operator's commands misled on a full or damaged disk, or in a preview

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Test: `crates/daemon/tests/processes/plain_answers.rs`

| How it showed | Cause | Fix |
|---|---|---|
| On a full disk `revoke`, `people remove`, `lan off`, `folders drop` and the preview of `restore --all` were refused. `lan off` left the port open. | Each first saves a small file. | A file `reserve` gives up its room to those files, 8 kB at a time. `lan off` closes the port before it saves. |
| `doctor` said "All is sound" with every file in `history/` overwritten. | It did not read them. | It checks their frames, and names each damaged file. Its exit code still speaks only of the documents. |
| With 30 MiB free, `restore` said "What it said before is in its history", and after a restart it was not. | Nothing asked whether the history could be written. | A restore is now refused until it can. |
| `retire --preview` of the only operator named no obstacle. | A preview asked only whether the council was in reach. | It puts the motion to the ledger's own check. |

**Cost.** 128 kB in each peer's folder, which a start fills up again.
