# At a camp, people are not named in a document that has changed folder

- Class: promise
- State: open
- Found by: an independent test of the operator's tools
- Cases: `recorded.py person_is_not_named_in_a_moved_document`, `operating.py camp_forgets_who_wrote`

**How it shows.** History credits a person's typing to the laptop, on every peer.

**Cause,** by reading. `table_of` in `credits.rs` files names under the document's first folder. The camp does not hold that one, and the refusal is ignored.
