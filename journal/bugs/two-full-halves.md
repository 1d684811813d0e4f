# Two legal halves make a document that no newcomer can fetch

- Class: hang
- State: open
- Cases: `two_full_halves_shut_newcomers_out`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** Two peers that were apart each filled one document to 512 MiB. A newcomer then stayed `joining`.

**Cause.** Only an author checks the limit on a text, and a base of over 1 GiB is garbage to its receiver.

**Tried.** Nothing yet. A member's base could be taken at any size.
