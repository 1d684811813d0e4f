# Two waits give no reason, and other small faults of the command line

- Class: promise
- State: mended
- Found by: an independent test of the command line
- Cases: none
- Test: `a_fetch_says_why_it_waits`, `status_says_why_it_waits_also_to_a_file`, `attach_keeps_a_documents_line_ends_and_takes_a_name_that_begins_with_a_space`, `the_demo_refuses_a_folder_that_it_would_not_use`, `append_waits_for_an_input_that_does_not_block`

**How it shows.**

- With no link, `files fetch` waits without saying why. `status --wait` gives its reason only on a terminal.
- `pack` syncs its files but not their folders, though it says that the stick may be pulled. No loss has been seen.
- `attach` adds LF lines to a CRLF document, and stops at a name that begins with a space.
- `demo --dir` keeps its peers elsewhere. Once, `append` ended at once on a non-blocking pipe.

**Causes and fixes.** A reason went only into a progress bar, and now gets a line where there is none. `attach` follows the document's last line end, and trims a name. `demo` refuses `--dir`. `append` took "would block" for a failure, and now reads again.
`pack` syncs its folders too, which has no test here.
