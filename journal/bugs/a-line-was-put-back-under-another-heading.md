# `mirror --put-back` put a line under another heading

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: `put_back_lands_under_another_heading`
- Test: `a_line_is_put_back_under_its_own_heading`

**How it showed.** Skidoo 2's failed brakes went back under Skidoo 1.

**Cause.** The place was the first line that read like the replacing one.

**Fix.** A report has the id of the end of the line above. If that is gone, the replacing line counts only if it stands once. Otherwise the lines go to the end.
