# Two kills during a return kept a ship's saved edits aboard

- Class: hang
- State: partly mended
- Found by: an independent test of the day's fixes
- Cases: none
- Test: `no_number_of_kills_puts_off_catching_up`

**How it showed.** A removed ship came back to three documents of 14 MB, and was killed twice while it put one in place. With memory to spare, it then took no large document for 40 minutes from each start, and its own edits did not leave. No release had this.

**Cause.** [The guard against dying at each start](../history-under-strain.md) took two kills for proof that memory was short, and refused the base. A return waits for every base.

**Fix.** A kill puts off only compaction and history's work. A base waits only while the system refuses the memory.

**Left,** with no test. Where the system grants memory and then kills, a base that is too large for the machine kills the peer each time that it comes, as in 0.10.0.
