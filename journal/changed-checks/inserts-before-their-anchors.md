# Changed check: an insert that stands before its anchor

| Before | Now | Verdict |
|---|---|---|
| The check after each poll demanded `moved` if an insert's first character stood before its anchor, and `exact` if that character was deleted. | It demands `moved` if any of the insert's characters does. | It demands another outcome in that one case, just as exactly. The old demand [was false](../bugs/exact-before-its-anchor.md). |
