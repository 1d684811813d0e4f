# After a change of folders, status speaks of a new name, site or address

- Class: wrong
- State: mended
- Found by: following the guides by hand, with real peers
- Test: none, since only words changed

**How it showed.** With the council out of reach, run `folders add` or `folders drop` on a peer with some folders. `status` then says that
"this peer's new name, site or address" waits, though none of them has changed. Nothing else is wrong.

**Cause.** By reading only. `http/waits.rs` in `crates/daemon` has those words for any `Work::Profile`, and the profile holds more than those three. Which part had changed was not traced.

**Fix.** The sentence names folders too.
