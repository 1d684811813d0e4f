# After a crash of the browser, a nearly full storage kept a draft from being recovered

- Class: lost
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `a draft that took the room which another gave up is recovered in a full storage` in `web/src/sync/durable-store.test.ts`

**How it showed.** An independent reader found it with a mock storage. One draft had shrunk and another had grown into its room.
Neither came back.

**Cause.** Lost writes were made again in the order of their keys, and the first that did not fit ended the recovery.

**Fix.** They are made in the order of their growth, so each fits if the last state did.

**Cost.** None.

**Independent reading.** Read, with no finding.
