# The retry of a saved edit was refused as protected

- Class: wrong
- State: mended
- Found by: an independent check of the record
- Cases: `recorded.py saved_edit_is_called_protected`
- Test: `a_saved_edit_is_not_called_protected_after_its_peer_has_lost_its_receipts`

**How it showed.** After a lost disk, and a protection of the folder, a retry got 403 with no `maybe_saved_before`, though its edit stood in the text.

**Cause.** Before a refusal, the peer looked for a receipt but not for a stub. And only a list of refusals was flagged while receipts may be missing, to which nobody had added `Protected`.

**Fix.** It looks for both. The list now names the refusals that need no flag, so a new one has it by default. To flag `too-large` too was tried: an edit's size does not change between tries, and the fuzzer rightly objected.
