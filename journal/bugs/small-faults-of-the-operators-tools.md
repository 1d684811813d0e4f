# Four of the operator's commands mislead on a full or damaged disk, or in a preview

- Class: promise
- State: open
- Found by: an independent test of the operator's tools

Each was seen once, and has no case yet.

- On a full disk `revoke`, `people remove`, `lan off`, `folders drop` and the preview of `restore --all` are refused, since each first saves a small file. `lan off` leaves the port open.
- `doctor` says "All is sound" with every file in `history/` overwritten. It does not read them.
- With 30 MiB free, `restore` says "What it said before is in its history", and after a restart it is not.
- `retire --preview` of the only operator names no obstacle, and `retire` is then refused.
