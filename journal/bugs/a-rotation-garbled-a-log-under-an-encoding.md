# Under `mirror --encoding`, a rotation garbled the whole log

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: `rotation_garbles_a_log_under_encoding`
- Test: `an_archive_or_a_copy_of_a_file_in_utf_8_is_read_so_whatever_the_loggers_encoding`

**How it showed.** An update rewrote a windows-1252 log in UTF-8. After a rotation its archive read "-10Â°C" for everyone. So did any copy of a mirrored file.

**Cause.** Only a file's own base said that it had been in UTF-8, and an archive has none.

**Fix.** A file is read like another that has been in UTF-8 if the first line that the two encodings read differently is the same in both, byte for byte.

**What is left.** A copy that is changed in that very line before its first import is read as `--encoding` says.
