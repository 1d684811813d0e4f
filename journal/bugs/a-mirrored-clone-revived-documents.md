# Mirroring a git clone brought back deleted and renamed documents

- Class: wrong
- State: mended
- Found by: an independent season of work through the command line
- Cases: `mirror_of_a_clone_revives_documents`
- Test: `a_clone_with_no_bases_revives_no_document_in_silence`

**How it showed.** Everyone had a withdrawn document again, and a renamed one under both names.

**Cause.** A clone has no bases, so each file under a free name was new.

**Fix.** `mirror` asks for the document that was first made with that name. A file that was found in the folder, and equals it, gets its base and follows it. Any other makes a new document, with a warning. So does a picture that is in the trash.

**Cost.** One more request for each new file under `mirror`.
