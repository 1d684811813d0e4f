# On a very thin link, a checkpoint delays the warning that a paste is on its way

- Class: wrong
- State: mended
- Found by: `a_document_is_not_fresh_while_a_paste_is_on_its_way`, while every large paste brought a checkpoint two seconds later
- Cases: none
- Test: `the_warning_of_a_paste_goes_ahead_of_it` in `rigs/lab/tests/simulated/priority.rs`

**How it shows.** A voter on 4 kbit/s lacks a paste of 20,000 characters, and goes on calling the document fresh. That lasts 15 s, and 22 s if a checkpoint begins two seconds after the paste. The test allows 20. At 88 kbit/s the warning comes within a second.

**Cause.** The sender warned at once only of what would take long at the rate that it had last found. An idle link that has become thin still seems quick, so the paste filled its queue, and the warning that came ten seconds later stood behind it.
A paste that went on the live channel, as one of under 18 kB or to an open document does, was never warned of.

**Fix.** On a thin link the warning goes ahead of every change of over 8 KiB, on either channel. At 4 kbit/s the document is then stale within four seconds, with or without a checkpoint.

**Cost.** Two short messages for each such change, on that link and on those that it is relayed to. Other closed documents are not `fresh` while it crosses.

**What no program can mend.** `fresh` rests on the last word that has come. So it stays true for as long as a smaller change takes to cross, and after a cut until the link's silence is noticed.
