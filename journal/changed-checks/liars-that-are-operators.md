# Liars that are operators

Four cases of `council.py` check the way back after a forged ledger has been believed: `operator_takes_back_a_seized_council`, `liar_destroys_the_ledger`, `thief_seats_an_absent_ship` and `thief_keeps_writing`.
An ordinary member's forgery [is no longer believed](../bugs/ledger-is-not-signed.md), so they could not get that far. Their liar is now an operator, which signs alone. All that they demand is as it was.

`member_seizes_the_council` and `member_forges_acknowledgements` are unchanged. `council-liar.patch` no longer compiled. It has been brought up to date, and signs what it forges.
