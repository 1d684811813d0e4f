# Changed check: an erasure leaves nothing in any file

`an_erasure_leaves_nothing_in_any_file_and_happens_once` demanded that the files take under 200 bytes. The records that stay now have more fields, and take more.

It now reads the files. Every byte must lie in a sound frame, and there must be just three: the intake's head, the document's progress, which has no text,
and one chapter with no step and no text. The old limit had room for a short secret, and this has none.
