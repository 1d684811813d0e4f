# A folder that is added later has a history that begins too early, so a restore takes out older work

- Class: wrong
- State: mended
- Found by: following the guides by hand, with real peers
- Test: `the_history_of_an_added_folder_begins_when_it_arrives` in `crates/daemon/tests/processes/folder_history.rs`

**How it shows.** `ada` holds everything, and `cy` has joined with `--folders ice`.

1. On `ada`, append "good one" to `log/a.md`, and two seconds later "good two". Wait, and note the time T.
2. On `ada`, wipe the document.
3. On `cy`, run `folders add log`. Its `history` dates "the oldest text that this peer has" at the moment when `cy` joined the fleet.
4. On `cy`, run `restore --all --before T --yes`.

Every peer then has the text without "good two", which was written before T. The command should have left the document alone, as it does on a peer
that joined the fleet after T. The line stays in the history, and the same command on `ada` brings it back.

If cleanup has passed before step 3, the present text is taken for the old one. Documents that were changed or made after T then count as "Unchanged since then".

**Cause.** By reading only. `Progress::date`, in `crates/node/src/chronicle/progress.rs`, begins a document's first chapter at `times.begun`, which is when the whole peer's
history began. So `Past::compare` finds that it `reaches` T. The text there is the base that the neighbour sent, which is of no particular time.

**Mended.** The first base of an arriving document is told as `Note::Joined`, and recorded as a chapter with no steps, at that time. No stored format changes.
A chapter from the empty text would have copied every text into the history, and a full queue drops such chapters.
