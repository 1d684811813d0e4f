# One protected folder stopped `restore --all` half way

- Class: wrong
- State: mended
- Found by: independent tests of the record and the operator's tools
- Cases: `one_protected_folder_stops_restore_all`, `restore_all_is_refused_half_way`
- Test: `going_back_is_held_to_its_preview_and_one_protected_folder_stops_no_other`

**How it showed.** The preview promised everything. `--yes` changed some texts, took nothing out of the trash, and printed one error.

**Cause.** All of the trash came out in one request, and all attachments in another.

**Fix.** What is protected gets the outcome `failed`, in the preview too, and is left out of the request. Attachments go a folder at a time.
A preview now ends with 0 whatever it foresees.
