# A replaced laptop is listed as a protected folder's editor, and is refused

- Class: wrong
- State: open
- Found by: an independent test of the operator's tools
- Cases: `operating.py replaced_editor_is_listed_and_refused`

**How it shows.** `folders` names the new laptop as the only editor, yet its edits get `protected`.

**Cause,** by reading. `admits` in `protection.rs` goes by the retired peer's id, while the list shows the name that both have had.
