# `bring-back` waited for good if the holder had dropped the folder

- Class: hang
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `operating.py bring_back_waits_for_a_dropped_folder`
- Test: `holders_that_have_dropped_the_folder_fetch_the_document_to_bring_its_edits_back`

**Cause.** Only a peer that holds a document can type in it. The holder gave up its text for that start, and went on waiting for it to be typed.

**Fix.** Once an operator has asked, the holder fetches that one document, as a gateway does a shipmate's, and drops it again when the edits are delivered.
