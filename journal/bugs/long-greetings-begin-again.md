# A roster or a subscription that outlasts each contact begins again

- Class: hang
- State: open
- Found by: not recorded
- Cases: none
- Test: `known_issue_a_subscription_that_outlasts_each_contact_never_crosses` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A ship on 2 kbit/s that has fetched hundreds of documents with long names gets no further in contacts of a minute.

**Cause.** A subscription names each document that has come ahead of the rest, and each gap in what its sender holds. It is one message, as a newcomer's first roster is, and a new link begins it again.

**Tried.** [Its cuts](transfers-begin-again.md), which grow without end, now cross only once, except on a link that is set up as far faster than it is. The rest differs from one contact to the next, so no part of it can be kept.
The sender of the documents would have to remember what it has delivered.
