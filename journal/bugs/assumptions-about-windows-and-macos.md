# Three assumptions about Windows and macOS were wrong

- Class: promise
- State: mended
- Found by: a reading of the code against those systems' manuals
- Test: none

**How it would show.** After sleep, a Windows laptop kept its dead links until they timed out. A folder with a null access list, which admits everyone, passed for private. A Mac with two IPv4 addresses could answer from the wrong one.

**Cause.** On Windows an `Instant` counts sleep, so it never fell behind the uptime. A null list has no entry that allows. Apple's kernel fills `ipi_addr`, and leaves `ipi_spec_dst` zero.

**Fix.** Sleep is also read from the unbiased interrupt time, `NO_ACCESS_CONTROL` counts as open, and Apple's builds read `ipi_addr`. None of the three has run on those systems.
