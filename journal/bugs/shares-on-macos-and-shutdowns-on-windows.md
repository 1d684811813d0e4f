# On macOS an export to an SMB share may fail, and a Windows shutdown kills the peer

- Class: promise
- State: open
- Found by: an independent reading of the project's record
- Cases: none
- Test: none, since it needs macOS and Windows

**How it shows.** Both are from reading the code. Neither has been tried on those systems.

The cause has not been traced.
