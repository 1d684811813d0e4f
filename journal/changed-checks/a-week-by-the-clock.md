# A week by the clock

`another_operator_forgets_a_secret_at_her_own_word_or_after_a_week_and_keeps_the_versions_since` set a laptop's clock a week ahead, and demanded that the withheld versions go.
That is [the bug](../bugs/wrong-clock-deleted-withheld-versions.md): the week now goes by the fleet's age, which no test of real processes can move that far.

The test, now `..._and_not_by_her_clock_...`, sets the clock a month ahead and demands that they stay. Its first half is unchanged.
`withheld_versions_go_after_a_week_of_the_fleets_age_whatever_the_clock_says` demands what it did before, on real files: after the week no file has the secret, and the versions since are there.
`a_long_journal_is_told_a_megabyte_at_a_time_and_so_is_the_fleets_age` shows that a peer tells its history the age.
