# "Put back" did nothing, or ran two wordings together

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Test: `a_put_back_takes_out_only_the_text_that_was_named`

**How it showed.** Putting back "45" left "450", or gave "4550" or "45 psi3 bar", and said that it was back. After a line was moved, a "not" joined another instruction.

**Cause.** Any text that began with the deleted one counted as its return, and only one typed word was replaced.

**Fix.** It fills an empty gap, or replaces what the deleter alone typed there. Otherwise it refuses, and quotes what stands there. A restore that changes nothing says so.
