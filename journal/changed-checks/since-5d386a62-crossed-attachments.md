# Changed checks: any peer has an attachment follow a rename

- `a_replacement_that_crosses_a_rename_is_reported` is now `a_replacement_follows_the_rename_of_its_file`. The story is the same, and it asserts the new bytes at the new path on both peers, where it asserted a warning. That warning is left for renames by earlier builds, and `the_lines_of_earlier_builds_still_tell_of_a_crossing` checks what raises it.
- `no_fault_loses_a_file_or_shows_wrong_bytes` draws steps after a rename, and four renames of folders where it had one. So its seeds tell other stories. It asserts all that it did, and that no peer crosses its own rename.
