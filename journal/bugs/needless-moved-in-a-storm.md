# An edit that kept its place is `moved`, in one fuzz seed

- Class: wrong
- State: open
- Found by: the fuzzer, in seed 3861097469 at d922c34d
- Test: none. Its seed has had another history since [keystrokes leave stubs](../a-known-id-never-runs-again.md)

**How it showed.** A report said `moved` of one character that stood where it was typed. No text was lost.

**Cause.** Not traced, and no fix has been tried. It may be [one](moved-after-the-move.md) of the [known](moved-with-an-anchor-from-its-first-issue.md) causes.
The seed passes at 14b8a757 and fails from 2eaeb763 on. The fixes in between may only have given it another history.
