# A renamed folder or a moved document never reaches a camp by parcel

- Class: hang
- State: open
- Found by: an independent test of parcels
- Cases: `connectors.py renamed_folder_never_comes_by_parcel`, `connectors.py moved_document_never_comes_by_parcel`

**How it shows.** The base renames a folder that the camp has chosen, or moves a document into it. The camp waits for it without end, and cannot add to that folder.

**Cause,** by reading. `Holdings::tell` names only what is held already, and only a live link adds to that.
