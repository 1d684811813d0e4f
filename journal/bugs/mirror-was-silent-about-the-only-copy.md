# `mirror` was silent about a file that no peer has

- Class: lost
- State: mended
- Found by: an independent season of work through the command line
- Cases: `mirror_is_silent_about_the_only_copy`
- Test: `a_mirror_names_a_file_whose_document_its_peer_lacks`

**How it showed.** A laptop died with a new document, and its folder survived. A new laptop's `mirror` never mentioned that file. So it was with a file from another fleet.

**Cause.** The file equalled its base, so it had nothing to import. It had no document, so it had nothing to export.

**Fix.** The layout names each such file once, with the way to bring it in.
