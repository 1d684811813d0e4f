# A roster or a subscription that outlasts each contact begins again

- Class: hang
- State: partly mended
- Found by: not recorded
- Cases: none
- Test: `a_subscription_that_outlasts_each_contact_crosses_in_several` and `a_first_ledger_that_outlasts_each_contact_crosses_in_several` in `rigs/lab/tests/simulated/transfers.rs`. `known_issue_a_subscription_of_over_400_kb_needs_one_long_contact` in `rigs/lab/tests/simulated/transfers.rs` is expected to fail

**How it showed.** A ship on 2 kbit/s that has fetched hundreds of documents with long names gets no further in contacts of a minute.

**Cause.** A subscription names each document that has come ahead of the rest, and each gap in what its sender holds. It is one message, as a newcomer's first roster is, and a new link begins it again.

**Fix.** Such a message differs from one contact to the next, but only in places. So a long one is cut into chunks where its own bytes say, and the receiver keeps those on its disk.
It lists them ahead of its next greeting, and is sent only the others. A hash of the whole message guards against a wrong chunk.

The test that had stood for this bug showed [another](dates-held-up-their-batch.md).

**Cost.** A long message is written to its receiver's disk twice, and stays there and in the link's memory until a short one follows. The list takes six bytes for each chunk.
A parent whose own subscription may be long waits for the child's greeting. The wire has two more messages, and the disk two more kinds of slot.

**Limits.** Chunks are kept for each neighbour, so a new parent begins again. The list must fit, with a request to join, in what a stranger is allowed to say, as the fuzzer showed, so a message of over about 400 KB still needs one contact that is long enough.

**Independent reading.** On real peers at 2 kbit/s, in contacts of a minute or less. An emptied ship fetched 300 documents with long names in 54 contacts, where an older program stopped at 34 documents.
A ledger of some 35 chunks reached an emptied ship in 18 contacts, with both ends killed between them, and a newcomer in 7. The older program had neither after 25 and 35. A removed ship came home through 14 kills, with each edit once. Damage to kept chunks was not tried.

**Reopened.** With a message of over 400 KB, or a new parent in each contact, short contacts never bring the peer's edits across. That breaks S2 and N6.
In the test, a ship at 20 kbit/s has about 2,000 of 3,000 documents after 100 contacts of a minute. Their names have 250 characters.
