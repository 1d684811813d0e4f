# Changed checks: the cases and the stories

An independent reader's verdicts. The cases were compared with the audits' own files at 7e50cb6.

| Commit | What changed | Verdict |
|---|---|---|
| e0998b6 and later | The cases moved into `rigs/cases`. | As strict. None that was listed is gone. Every difference is a path, a comment, a new case, or one of the ports that are judged beside this file: ceb6794, d0c1ac4, 2abb4de, 5267cf7, 32bcebc and the lying peer's. |
| e0998b6 | `run` passes if the cases of `open.txt` are broken. | That is how open bugs are marked, and one that cannot be set up still fails. But any broken assertion of such a case passes for the known one. |
| 46b9ccf | Four new stories, and `make stories` runs all 34. | Stricter. The judge and the old stories' claims are unchanged. `imports` leaves out two changes to a row beside added ones, which is a stated limit. |
| 46b9ccf, ef2983b | `give_up` restores the council, whose only voter waits for the hut. | It did so in all 7 runs. Since ef2983b the judge allows that only once some disk is gone. So where the ship keeps its disk, three times in ten, M7 is called broken though `status` offered that remedy: 4 runs of 4. Neither was changed. |
| 3020f48 | A test against doubling by `import` became a known issue. | **Weaker**, as [its entry](files.md) says. It gives up a rule that dropped entries, and the doubling is warned of. |
