# A removed person's download went on

- Class: security
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `removed_person_goes_on_downloading`
- Test: `a_download_ends_when_its_reader_is_removed`

**How it showed.** A device read 100 MB after "signed out everywhere".

**Cause.** The check of a caller's rights ended with the head of the reply.

**Fix.** Every route's streamed body fails once those rights have ended. Only what is in the sockets' buffers still arrives.
