# A base that another neighbour completed came without its stubs

- Class: wrong
- State: mended
- Found by: the fuzzer (seed 2390135830 at 9b56c233)
- Test: `a_base_that_a_shipmate_completes_brings_its_stubs` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A peer that had lost its disk showed its own deletes again, and did not know a retry of them. In the test a retried line is written twice.

**Cause.** A transfer that resumed sent no stubs, since they had gone ahead of the first part. But over a thin link many stubs go behind the base instead.
The peer had such a part from another site, and got the rest of the same image from a shipmate.

**Fix.** The stubs that go ahead of a base do so whether or not it resumes.

**Cost.** Between sites, up to 2.5 kB more each time that a base resumes.
