# Changed checks: a watch waits for an old disk

| Check | Now | Why |
|---|---|---|
| `a_documents_socket_does_not_wait_for_an_old_disk_to_catch_up` | Is `a_socket_waits_for_an_old_disk_to_catch_up_unless_it_is_an_editors`. It asks with `even_if_old` for what it asserted, saves an edit, and demands `joining` for a plain watch. Its clocks run at 4 times real time, where they ran at 20. | [The default has changed](../bugs/old-disk-passed-for-current.md). At 20 the wait that it asserts would end after 12 s. |
| The typists of the real lab and of the promises | Watch with `even_if_old`. | So they type on old disks as they did. |
| The stories' socket | Sends a plain watch three times, and then one with `even_if_old`. | It begins to type on an old disk a little later, and the plain ones can be judged. |
| F2 in the judge | Also holds the text of a plain watch to it. | Stricter. |
