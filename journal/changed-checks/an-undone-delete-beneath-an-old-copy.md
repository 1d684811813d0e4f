# An undone delete beneath an old copy

Seed 489 of `the_first_seeds_pass` got a new history when crowded conflicts were fenced. In it a write-off undoes a peer's delete, while that peer still shows an old copy in which the text is gone.

The peer finds the text back in the fleet's copy, notes that (`Entry::Undone`), and reports `unchecked`. Once the old copy goes it would report `absent`. The oracle (`Fleet::due`) demanded `exact`, which is false of a delete that came to nothing.

It now also allows `unchecked`, only for a delete that is written off, and only if a look in the same poll had one of its targets in the text. It already allowed that for any written-off edit in a poll with no look.
