# `restore --all` took things out of the trash that had not been listed at that time

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `going_back_leaves_in_the_trash_what_was_there_then_or_did_not_exist`

**How it showed.** An attachment that was in the trash at that time came back, if it had since been restored and then deleted with its folder. So did a document that did not exist then, if it was empty now.

**Cause.** A file that reached the trash just before that time comes back if it went with a document that did so just after. That asked about the file's last deletion, even if it was later than the time.
A document in the trash came back if its text was the same as then, and no text is the same as an empty one.

**Fix.** The deletion must be from before that time. A document that had no text then is left alone, as the manual says, and is named.

**Cost.** An empty document that did exist stays in the trash too, since history cannot tell the two apart.
