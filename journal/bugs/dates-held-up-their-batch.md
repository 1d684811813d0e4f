# Small changes to many documents never crossed in short contacts

- Class: hang
- State: mended
- Found by: the test for [long subscriptions](long-greetings-begin-again.md), which still failed once those were mended
- Cases: none
- Test: `small_changes_to_many_documents_do_not_wait_for_all_their_dates` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A ship on 2 kbit/s was owed 300 new documents with long names. It got none in 40 contacts of a minute, and all at once after six minutes of a long one.

**Cause.** A note of its age, with its name in full, goes ahead of each document's changes. A batch was cut by the size of its changes alone, so 75 KB of notes went ahead of one small batch.

**Fix.** The notes count towards the size of their batch.

**Cost.** Such batches are more and smaller.

**Independent reading.** The code was read, and real peers fetched 150 new documents with long names over a thin link through 14 kills, with every text right. That run did not tell this fix from the one for subscriptions.
