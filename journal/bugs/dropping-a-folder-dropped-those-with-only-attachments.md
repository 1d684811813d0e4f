# Dropping one folder also dropped those that had only attachments

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `dropping_one_folder_drops_the_photographs_too`
- Test: `dropping_one_folder_keeps_those_that_have_only_attachments_or_only_trash`

**How it showed.** After `folders drop crew`, the files of `photos` were gone from the list, and no output named that folder.

**Cause.** "All the rest" was the list of folders, which counted only live documents.

**Fix.** The list has the folders of this peer's attachments, and the command also keeps those that have only trash. A peer that does not hold such a folder still does not list it, but can add it.
