# The page makes false statements about parcels, the link and losses

- Class: wrong
- State: mended
- Found by: an independent trial of the page
- Cases: none
- Test: `a lost pack is not called acknowledged, a failed mail stays, and Fleet counts a parcel as news`, `a_pack_with_the_rest_of_a_long_document_is_not_said_to_have_no_new_text`, `the link is not said to be in use while the peer is stopped`, `a loss is not blamed on a disk, and a reader's laptop has no writers and no edits of its own`, `digits that wrong tries have voided are not shown as good`

**How it shows.**

- After a camp's pack is lost, Parcels says that all that is confirmed has been acknowledged, as after a delivery. After a real one the status line still says "Saved on this laptop".
- Pack says that there is no new text though it sends a document's missing part. A failed Unpack clears what was pasted.
- Link says that it is in use while the peer is stopped.
- Needs attention blames a damaged disk when the base has emptied a document that a ship had edited.
- Fleet's time for a camp ignores a parcel that was just read. Void sign-in digits look valid, a reader's report speaks of its edits, and a read-only laptop lists its people as writers.

**Cause.** Each sentence said more than the field behind it. `acknowledged` covers only confirmed edits, which a camp's new ones are not, and the page keeps the last answer of a peer that has stopped.

**Fix.** Parcels says when no answer has come since the last pack. Link heeds whether the peer answers. `GET /v1/people` has `has_digits`. The rest are other words. The status line after a delivery is [another bug](a-prompt-answer-is-no-delivery.md).
