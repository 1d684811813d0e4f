# An old disk had no list, search or export while one document could not be sent to it

- Class: promise
- State: mended
- Found by: an independent tester of the clients' fixes
- Cases: none
- Test: `an_old_disk_lists_and_exports_the_rest_if_its_neighbour_cannot_send_one_document` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** A ship was put back from a backup, and one document was damaged on its only neighbour. `cat` read the others, but `ls`, `search` and `export` failed for as long as that lasted.

**Cause.** [The list now waits](old-disk-listed-in-silence.md), and a peer that knows that it is behind waited for every document with no limit.

**Fix.** If the neighbour says that it can send none of the rest, the list waits only as on any old disk: four minutes at most after the last member was met.

**Cost.** Such a list can lack that document. The commands say that it may be old.

**Independent reading.** On real peers with two damaged documents, one of which the backup had in part. `ls` worked, `export` wrote the sound one once it could be read, and `import` refused until a sound copy came, and then doubled nothing. [`search` still failed](old-disk-cannot-search-past-one-document.md).
