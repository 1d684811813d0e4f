# The simulator looks through the doubt on a refusal

After a lost disk, `no-such-document`, `not-held`, `revoked` and `out-of-range` now [carry `maybe_saved_before`](../bugs/refusal-denied-an-earlier-try.md).
The simulator's clients judged each of these by its own rule, and any answer in doubt by another. `check::ground_of` takes the doubt off, so each is judged by the rule that it had.
No answer passes that would have failed without the doubt.
