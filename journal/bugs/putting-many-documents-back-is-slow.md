# Putting many documents back took the cube of their number

- Class: hang
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `to_bring_many_documents_back_costs_the_same_for_each`

**How it showed.** After `revoked-edits bring-back`, 300 documents of one line took 21 s of processor. Of 2,000, only 119 were done after 69 s.

**Cause.** Each document had a claim of its own. After each claim, every waiting document went through all the claims, and parsed all the notes again.

**Fix.** The documents that a peer takes on in one start share a nonce, so one claim is for up to 100 of them. A pass through them reads the notes once.
Two survivors of one document never share it, since only one may win their characters. It was not run again on real peers.

**Left.** Texts that waited on a disk that may be old draw a new nonce each, and are claimed one by one.
