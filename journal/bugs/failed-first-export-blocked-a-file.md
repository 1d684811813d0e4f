# After a first export had failed, a file of that name was refused for good

- Class: promise
- State: mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** A full disk or a kill stopped a new document's export. A file that was then saved there got "its base cannot be read".

**Cause.** The note that a file has been exported was written first, and outlived the attempt.

**Fix.** It is written after the new base, and removed with that. It costs nothing.

**Elsewhere.** A stopped move could block its document too, by a file under the one name to which that steps aside. The name now has a counter.
