# Changed check: a rival takes the path

| Before | Now | Verdict |
|---|---|---|
| The oracle of attachments demanded that no other path changes when a file goes to the trash. | If that file has rivals, one of them must take its path, and nothing else may change. | The old rule was [the bug](../links-to-rival-attachments.md). It is as strict for every other path. |
