# A peer that has just returned lists a document, and refuses to read it

- Class: promise
- State: open
- Found by: the fuzzer, in seed 689342123
- Test: `known_issue_a_returned_peer_lists_a_document_that_it_refuses_to_read` in `rigs/lab/tests/simulated/fuzzer.rs`, which replays the seed

**How it showed.** While a member was away, a peer that had returned 25 s before, and was behind in nothing, listed a document and answered its read with `joining`. The seed passes at 88f13e35, where it has another history.

**Cause.** Not traced. No fix has been tried.
