# A guest may answer a search

`F3/catches-up-first` failed any search that a `joining` peer answered. A newcomer on a ticket from sea is promised reads and searches before its admission (M12), and is `joining` until then.

It now fails a search that is answered by a peer which holds no checkpoint. For every peer in the roster that is the same as `joining`. A guest's hits are judged as anyone's are.
