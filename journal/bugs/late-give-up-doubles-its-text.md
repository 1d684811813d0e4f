# A late give-up puts back text that somebody else has put back too

- Class: wrong
- State: mended
- Found by: an independent tester of the council's later fixes
- Cases: `giving_up.py late_give_up_doubles_its_text`
- Test: that case

**How it showed.** On real peers, a `give-up` timed out and was then agreed. A colleague put the text back by hand, on a peer that was out of reach when the operator's peer heard. The text stood twice, with no report.
So it did when an `import --replace` of 200,000 lines began within a second of the agreement, on the same peer or another. Nothing was lost.

**Cause.** [The peer appended the text](late-give-up-leaves-it-empty.md) by itself if the document was empty as far as it could see. That is an edit like any other, and it merged with those that were still on their way.

**Fix.** The peer no longer appends anything once the command has stopped waiting. [Running it again does](late-give-up-leaves-it-empty.md), at a time that the operator chooses, and only if the document is fresh and nobody has written there.

**Cost.** After a late agreement the document is empty until then. Two people who each put the text back, out of each other's reach, still have it twice, like any text that both type.

**Independent reading.** On real peers, a give-up that was agreed after its command had timed out put nothing back. At 38578867, one whose command was interrupted still did, within its wait, and the text stood twice. That is [mended](interrupted-give-up-went-on.md).
