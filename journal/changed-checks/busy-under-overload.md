# A scenario of overload may be answered `busy`

The lab fails a run in which a valid edit is refused. A fleet past its rate now refuses a client that sends ahead, as the lab's users do.
So a scenario can say `overload = true`, and `busy` then counts as a rejected edit, after which the user asks for the text again.
Only the two `overload` scenarios say so. In any other scenario `busy` still fails the run.
