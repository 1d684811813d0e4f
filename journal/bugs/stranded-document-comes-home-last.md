# On a thin link, a returned ship's edits come home last, or never

- Class: hang
- State: open
- Cases: `thin_link_never_brings_it_home`, `own_log_comes_home_last`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** After 15 to 20 minutes in contact, the shore lacked the one edit to the ship's open log.

**Cause.** A claim needs the whole, current document. A preview's markers wait until nothing else is owed, which under load is never. A document that nobody ashore has changed is never owed, so its level rises only with all the others.

**Tried.** Nothing yet. A peer could ask for a stranded document whole, at the priority of an open one, and be told which checkpoint an unchanged copy holds.
