# A set-up that relied on a needless preview

`a_stranded_document_does_not_wait_behind_the_backlog_for_its_markers` needs a preview, and got one by deleting a paste of 40,000 characters at once. Those markers take a few bytes.
A preview that nobody waits for now goes only if it is [half the size of the delta](../when-all-return-at-once.md) at most. So the paste is now deleted in 4,000 scraps. All the test's demands stand, that of a preview too.
