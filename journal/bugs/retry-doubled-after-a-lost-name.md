# A retry was saved a second time after damage had taken its document's name

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 358038799
- Test: `a_retry_is_known_after_damage_has_taken_its_documents_name` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** Both copies of a document's name were damaged, and the peer fetched the document again. It then showed an edit that it had saved, and told that edit's client that it had never been saved.

**Cause.** Receipts name a document by its number, and it came back under another. They were all sound, so the peer saw no sign that any was lost, and asked no stub. Usually its own row is such a sign, but this peer was too new to have one.

**Fix.** A nameless document is such a sign. For a day, a retry is then known by its stub, or is answered as in doubt.
