# Emptying the trash took what the operator was never shown

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `emptying_takes_what_was_never_listed`, `emptying_by_name_takes_an_unlisted_namesake`, `emptying_a_folder_keeps_its_attachments`
- Test: `emptying_takes_only_what_the_last_list_showed`, `a_script_that_never_lists_the_trash_empties_all_of_it_and_a_folder_goes_with_its_attachments`

**How it showed.** `trash` listed one old draft. A ship's mistaken `rm -r` arrived, and `trash empty --yes` deleted the manual and its PDF from every disk.
And `trash empty crew/ --yes` left the folder's attachments.

**Cause.** Only edited documents were held to the listing. The command emptied attachments by code of its own, which matched whole paths.

**Fix.** The peer empties both in one request, held to that viewer's last list. [The options](../emptying-what-was-shown.md).

**Cost.** A script that lists the trash at one time and empties it at another leaves what others deleted in between, until its next run.
