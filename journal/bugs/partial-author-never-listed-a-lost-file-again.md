# An author that holds only some folders never lists a file again whose entry the fleet has lost

- Class: lost
- State: mended
- Found by: the manual, which admitted it
- Cases: none
- Test: `an_author_with_some_folders_tells_a_lost_line_from_a_moved_one`

**How it shows.** A fork or a disk takes a camp's new entry. The bytes stay in its `attachments/`, and nobody lists them.

**Cause.** The camp could not tell a lost line from one that had been moved to a folder that it lacks.

**Fix.** A move leaves a mark with the file's id in the old table. If the table of its first path has neither, the line is lost.

**What is left.** The camp must still hold that folder. A file that it added under folder format 12 is not listed again, since a move then left no mark. `status` counts the bytes of both.
