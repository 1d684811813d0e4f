# The model of a re-issue heeds markers

`stranded_edits_are_reissued_as_the_model_does` demanded that an insert be anchored to the nearest live character of its old copy, which [was the bug](../bugs/stranded-edit-passed-text-before-its-marker.md).
It still demands one exact anchor, by the new rule. It now also demands that no two characters of the old copy change sides, and tells the engine which ids are carried, as a peer does.
