# A feed spun on a document that was in two queues

- Class: hang
- State: mended
- Found by: fuzz seed 7120047, within an hour of the change that caused it
- Cases: none
- Test: `the_ordinary_queue_moves_on_though_its_next_document_is_among_the_wanted_too`

**How it showed.** A peer polled without pause for some seconds, and sent nothing on a link that had room. No release has it.

**Cause.** A document can be in a feed's ordinary queue, and among its wanted ones too. [The new order](../when-all-return-at-once.md) found it in the first, and took it from the second.
It was in transit, so it went back there, and the ordinary queue never moved.

**Fix.** It is taken from the place where it was found.
