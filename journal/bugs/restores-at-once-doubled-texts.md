# Two restores at once doubled texts, and a large one stopped half-way

- Class: wrong
- State: mended
- Found by: independent tests of documents, of the operator's tools and of the store
- Test: `two_runs_at_once_leave_one_copy`, `a_flood_is_taken_out_whole_and_a_refused_restore_changes_nothing`

**How it showed.** Overlapping runs of `restore --all` left up to three quarters of the documents twice. A flood of 24 MiB could not be taken out. Undoing the deletion of 4,000 documents took minutes, and held up saves.

**Cause.** A plan was rebased like typing, and the HTTP handler divided it into edits. Each document left the trash by a filing of its own.

**Fix.** The peer refuses a plan whose places have been touched, and the handler plans again. The peer divides it, in one commit. One filing takes all out of the trash.
