# A failed save of the contacts was not tried again

- Class: promise
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `contacts_that_could_not_be_saved_are_saved_later` in `crates/node/src/engine/directory.rs`

**How it showed.** By reading. After a spell of a full disk, `contacts.json` stayed old until the roster next changed. A peer that loses its
data finds its fleet by that file.

**Cause.** The mark that it was unsaved was cleared before the save.

**Fix.** It stays until a save works, which is tried every five seconds.

**Cost.** None.
