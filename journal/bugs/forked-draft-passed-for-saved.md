# Typing passed for saved because another tab had used its id

- Class: lost
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `a tab that learns from %s that another has gone on with its typing lists it, and neither sends any more of it` in `web/src/sync/tab.test.ts`, `nor when that smaller delete comes as a change, just ahead of the answer` in `web/src/sync/tab.test.ts`

**How it showed.** An independent reader wrote `web/tests/random/takeovers.test.ts`, in which tabs take living tabs for dead. It lost a
character in 3 runs of some 1,400. By reading, a delete could be lost too.

**Cause.** After a takeover both tabs use the same ids. "Saved" was doubted only if the text showed other characters under the ids
of the answer. It shows none if the other tab's edit was a delete, or has been deleted. And a change with the right id
passed for this tab's own though it deleted less.

**Fix.** A draft notes that it has forked. Then an answer of "saved" counts only if the text shows all that the edit inserts, and
otherwise the typing is listed as perhaps saved. Once nothing is pending, the tab takes new ids. A change is not its
own if it leaves some of what the edit deletes. 3,000 runs then passed.

**Cost.** After a takeover, typing that was saved and then deleted may be listed. What is left: a user who takes back typing that
the other tab has saved meanwhile [finds it in the text](taken-back-typing-stays.md).

**Independent reading.** Read, and what is left was reproduced. No other finding.

**Since then** a tab that knows of a takeover [lists its typing, and sends none of it](woken-tab-went-on-with-shared-typing.md).
