# A deleted line beside a changed one

`a_rule_is_not_taken_for_its_twin` has a colleague delete `---` and `Hut a`, while the file changes that `---` to `===`. It demanded that the document then has `===` and `Hut a`.
But only the colleague had touched `Hut a`, and the manual's table says that such a change is kept. So the test demanded [a bug](../bugs/import-typed-a-deleted-section-again.md).

It now demands exactly `===` in that place, with the same conflict at the same line, and the second `---` still untouched, which is what it guards.
It also demands that the conflict's two wordings are the whole section as the file has it, and nothing. That was not checked before.
