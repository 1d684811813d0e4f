# Changed checks: woken tabs and forms

| What changed | Why it is as strict |
|---|---|
| `what it types after that is saved, under an id of its own` demands its patch at 11, and no longer at 5. | It demands one exact patch, as before. The old place was [in front of the user's own words](../bugs/woken-tab-typed-before-its-own-words.md). |
| The known issue of Backspaces in a long draft is an ordinary test. | It demands the same one entry, and now its reason and text too. A second row takes back only the end. |
| `known_issue_the_only_form_is_not_named_if_just_its_number_has_changed` became `the_only_form_is_named_though_just_its_number_has_changed`. | The same steps and assertion, with no expected panic. |
| Five lines have gone from `rigs/cases/open.txt`. | Their cases are unchanged, and must now hold. |

**Verdict of a reader who did not write them.** All four are as strict. The first demands one exact patch, and 11 is the end of "Log: Day 2.". The second still demands one entry
for the old steps, and now its text. The third has only lost its expected panic. The five cases have no changed line.
