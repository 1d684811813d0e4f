# `bring-home` brought a revoked key's attachments

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Tests: `a_revoked_keys_attachments_do_not_come_home`

**How it shows.** A stolen laptop is recovered, and brought home with `--no-deletes`. The thief's text stays out, but its files are attached everywhere, and a replacement takes the real file's path.

**Cause.** The tables' lines were filtered by their authors. The notes beside the bytes, which stand in for lost lines, were not.

**Fix.** Those notes are the folder's owner's, and are left out if it is revoked. Of a folder without its key, they are left out if anyone is.
