# Two tests demanded an old answer from a council of copies

`restored_voters_are_confirmed_only_by_the_rest` and `a_council_of_copies_does_not_confirm_itself_by_its_old_roster` expected the old text, unconfirmed, after ten minutes.
[That answer was the bug](../bugs/council-of-copies-answered-with-old-text.md). They now demand that the peer is unconfirmed and gives no text. Their steps and their other checks are as before.
