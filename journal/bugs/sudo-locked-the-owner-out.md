# Commands under `sudo` left root's files in the folder

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `whoever_runs_a_command_leaves_the_folder_its_owners` in `crates/daemon/tests/processes/service.rs`, which shows it only as root

**How it showed.** After one `sudo driftline start`, the owner's peer said "the disk failed: Permission denied". `sudo driftline join --find-again` wrote contacts that the peer could not read.

**Cause.** Every command acted as whoever ran it.

**Fix.** Under root, `run` becomes the user who owns `key` before it opens anything. Other commands make their few files through `Folder::create_file`, which gives them to that user, and follows no link.

**Rejected.** To start the program anew as that user, who may have no right to run it where it lies.

**Cost.** Root can no longer run a peer whose owner cannot reach its folder. The error says to `chown` it.
