# A ship's new documents stay under a folder's old name, with no notice

- Class: promise
- State: open
- Found by: an independent trial of the page
- Cases: none

**How it shows.** The folder is renamed ashore while the ship creates documents in it. Afterwards both folders exist.

**Cause,** by reading. A folder's rename moves only the documents that its author has.
