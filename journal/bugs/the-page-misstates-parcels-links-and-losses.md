# The page makes false statements about parcels, the link and losses

- Class: wrong
- State: open
- Found by: an independent trial of the page
- Cases: none

**How it shows.**

- After a camp's pack is lost, Parcels says that all that is confirmed has been acknowledged, as after a delivery. After a real one the status line still says "Saved on this laptop".
- Pack says that there is no new text though it sends a document's missing part. A failed Unpack clears what was pasted.
- Link says that it is in use while the peer is stopped.
- Needs attention blames a damaged disk when the base has emptied a document that a ship had edited.
- Fleet's time for a camp ignores a parcel that was just read. Void sign-in digits look valid, a reader's report speaks of its edits, and a read-only laptop lists its people as writers.

**Cause,** by reading. For the first, `acknowledged` covers only confirmed edits, which a camp's new ones are not. The rest are not traced.
