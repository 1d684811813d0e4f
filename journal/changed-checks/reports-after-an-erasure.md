# Reports after an erasure

The simulator demanded that a report has all the text of its edit. An erasure now [takes deleted text out of reports](../bugs/erased-secret-stayed-in-the-store.md).

So if an operator has asked to erase that document's history, its report may end in "…". It must still have every character that nobody has deleted, and none of another edit.
The stories' judge is unchanged, and so is promise R3 in its frozen list. It would count such a report as a breach.

Two more cases pass, since [reports now forget that text too](../bugs/reports-quoted-what-had-gone.md). An emptying counts as an erasure, with the same demand for all that was not deleted.
And a peer that has lacked folders may have "…" alone, for an erased or emptied document only.
The erasure of a document that was given up counts for successors too. Seed 3751000145 erased one by its forebear's identity, and the checker missed that.

The check of orders knew a notice by all of its fields, so one whose excerpt an erasure had taken passed for a new one. It now leaves the excerpts out, which it never judged.

## Second reader's verdict

Of the changes up to 34551cfd. Read, and not run.

- **An emptying, and a peer that has lacked folders: weaker, as the cost of the fix.** Such a peer's report may lose even its live text, and it is enough that it once lacked any folder.
- **Successors: wrongly weaker.** The checker takes every document that was given up for a forebear of every successor, so an erasure of an unrelated one excuses it. The strict form follows the closings, as [`erase_history` already does](reverts-refusals-and-successors.md).
- **The excerpts: as strict.** An old notice can no longer pass for a new one.

The excuse for successors has since been taken out. Seed 3751000145 passes without it.
