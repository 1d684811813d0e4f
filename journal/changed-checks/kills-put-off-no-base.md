# Kills put off no base

`catching_up_is_put_off_only_after_a_second_kill` demanded that a base be refused after two kills. That is [the bug](../bugs/two-kills-stopped-all-syncing.md).
`no_number_of_kills_puts_off_catching_up` demands that it is taken after any number, and still refused, with the right reason, when the system has no memory for it.
