# A document that is moved out had to leave the disk

`a_document_that_is_moved_in_is_fetched_and_one_that_is_moved_out_is_not_listed` demanded the drop that [erased a camp's history](../bugs/document-moved-out-is-dropped.md).
It now demands that the document stays, unlisted. That bug's own test demands that it goes when a folder is dropped.

The judge's `document-not-served` demanded the same drop, and failed one run of the story `camps`. A member may now also serve a document that once had a name in a folder that it has chosen.
All who had to serve it still must.
