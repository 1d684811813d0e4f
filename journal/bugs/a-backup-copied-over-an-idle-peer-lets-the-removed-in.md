# A backup that is copied over an idle peer's folder lets removed people in again

- Class: security
- State: mended
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_backup_that_is_copied_over_lets_the_removed_in`
- Test: `a_loss_of_rights_outlasts_a_backup_that_is_copied_over_an_idle_peer`

**How it shows.** A cadet's tablet is signed in at a laptop that is no voter. Stop the peer, copy its folder, start it, and run `people remove cadet`. Stop it, copy the backup over the folder with `cp -a`, and start it.
The tablet reads and appends again, also after contact with the fleet. The manual says that a restored folder signs every device out.

It takes a peer that has committed nothing between the backup and the restore; twelve idle minutes on a fast clock were tried. With one edit between them, or if the folder is deleted first, the tablet is signed out. So it is on the only voter.

**Cause.** This is left of [the restored folder](a-restored-folder-lets-removed-people-in.md). A removal writes only `people.json`, and neither it nor the start makes a commit.
The tally keeps its name and its file, so no era begins, and no neighbour can find the disk behind.

**Fix.** Each removal, sign-out and change of role is followed by a commit, and is answered only after that. It writes the era again, so no format changes.

**Cost.** One sync for each. On a disk that takes no commit the change holds all the same, and is not guarded against a backup.
