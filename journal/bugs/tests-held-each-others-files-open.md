# Tests of real peers held each other's files and sockets open

- Class: promise
- State: mended
- Found by: running the tests of real peers 33 times on a busy machine
- Cases: none
- Test: `a_start_waits_for_whoever_still_has_the_folder`

**How it showed.** A peer found its port taken, though the test had closed its listener. Another test found a mirror's lock held after it had let go. In those 33 runs, 10 had a failure, of five different tests; the other causes have their own files.

**Cause.** All tests shared one process. A child has copies of all its parent's descriptors until it runs its program, and some test is nearly always starting one.

**Fix.** `make test` runs each of these tests in a process of its own, by `rigs/each-alone`. Waiting for the port had been put into one test before, and the next test with a listener made the same mistake.

**Cost.** None that could be told from the machine's load.
