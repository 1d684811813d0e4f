# The downloads for Linux are over 10 MB, so `make release` fails at its end

- Class: promise
- State: open
- Found by: `make release`
- Test: `make release`

**How it shows.** At 57d1fe1f the archive for x86-64 has 10,267,216 bytes and the Debian package 10,380,572, where the limit is 10,000,000. Both are made, and the package's program works. The other systems were not built.

**To try.** The build for Windows already compiles the protocol for size. That would cost speed here, and has not been measured.
