# A late give-up puts back text that somebody else has put back too

- Class: wrong
- State: open
- Found by: an independent tester of the council's later fixes
- Cases: `known.py late_give_up_doubles_its_text`
- Test: that case, which `rigs/cases/open.txt` expects to fail

**How it showed.** On real peers, a `give-up` timed out and was then agreed. A colleague put the text back by hand, on a peer that was out of reach when the operator's peer heard. The text stood twice, with no report.
So it did when an `import --replace` of 200,000 lines began within a second of the agreement, on the same peer or another. Nothing was lost.

**Cause.** [The peer appends the text](late-give-up-leaves-it-empty.md) if the document is empty as far as it can see. That is an edit like any other, and it merges with those that are still on their way.

**Tried.** By reasoning only. Waiting for every member would leave the document empty for as long as any ship is away, and would not stop an import that has already read it.
The old behaviour left it empty everywhere, which is worse. The command says that the peer will put the text back.
