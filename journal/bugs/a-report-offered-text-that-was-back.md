# After "Bring back", a report offered to add the text again

- Class: wrong
- State: partly mended
- Found by: an independent trial of the page
- Cases: none
- Test: `the page tells the operator what a revocation took out, and brings it back`

**How it showed.** The holder's report still said "This text is not in the document", and its button doubled the text for everyone. The text that came back is credited to the holder.

**Cause.** Text comes back under new ids, and a report knew only the old ones.

**Fix.** A report has `brought_back`, from the fleet's notes. The page and `driftline reports` say so, also after a write-off, and the button goes.

**Left.** Authors still names the holder, whose laptop has typed the text. The notes could translate that, but only for as long as nobody erases them. It has not been tried.
