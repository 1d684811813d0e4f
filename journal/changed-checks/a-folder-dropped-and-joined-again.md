# Changed check: "has held a change for minutes, and does not show it"

| Before | Now | Verdict |
|---|---|---|
| The ids that a peer had some minutes ago had to show in every document that it has now. | They must show in every document whose folder it has held for all that time. | As strict for a folder that is kept, and the old check was wrong for the others. |

In `fuzz --folders`, seed 8830086 at f6d0a51f, a peer got a change at 812 s, dropped its folder at 841 s, and joined that again at 910 s. At 941 s it had the document's base, and the change was still owed.
It no longer had that change's ids, yet the check said that it had held them for minutes.
