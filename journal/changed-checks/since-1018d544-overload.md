# Checks that changed with the overload rule

| Check | Change | Reason |
|---|---|---|
| `the_word_reaches_all_in_contact_and_ends_with_its_cause_or_with_the_contact` | Two of five members are overloaded where one was. It now also demands that one alone slows nobody, itself included. | The rule: one slow laptop slows nobody. |
| `no_edit_of_a_socket_overtakes_one_that_was_refused` | It sends more edits. Its assertions are the same. | A socket may have 100 edits waiting, where it had 20. |
