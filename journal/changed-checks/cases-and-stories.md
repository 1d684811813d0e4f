# Changed checks: the cases and the stories

An independent reader's verdicts. The cases were compared with their originals at 7e50cb6.

| Commit | What changed | Verdict |
|---|---|---|
| e0998b6 and later | The cases moved into `rigs/cases`. | As strict. None that was listed is gone. Every difference is a path, a comment, a new case, or one of the ports that are judged beside this file: ceb6794, d0c1ac4, 2abb4de, 5267cf7, 32bcebc and the lying peer's. |
| e0998b6 | `run` passes if the cases of `open.txt` are broken. | That is how open bugs are marked, and one that cannot be set up still fails. A second reader agrees: a time-out is such an error, and each line of `open.txt` belongs to a bug that is not mended. But any broken assertion of such a case passes for the known one, and one that holds passes too. So an exit of 0 means only that no other case is broken. |
| 46b9ccf | Four new stories, and `make stories` runs all 34. | Stricter. The judge and the old stories' claims are unchanged. `imports` leaves out two changes to a row beside added ones, which is a stated limit. |
| 46b9ccf, ef2983b | `give_up` restores the council, whose only voter waits for the hut. | It did so in all 7 runs. Since ef2983b the judge allows that only once some disk is gone. So where the ship keeps its disk, three times in ten, M7 is called broken though `status` offered that remedy: 4 runs of 4. Neither was changed. |
| 3020f48 | A test against doubling by `import` became a known issue. | **Weaker**, as [its entry](files.md) says. It gives up a rule that dropped entries, and the doubling is warned of. |
| dff87dc | `dismiss_drops_unseen_losses` no longer restores the council. | As strict: only that step of the set-up is gone. It holds, and reaches the trap: ten texts were rescued, none was drawn, and the click left all ten. At 0d7b917, which needs that step, the port gave no verdict in two minutes, and the original drops all ten. |
| dff87dc | `revoked_key_writes_as_another` waits for an edit to cross, and not for `confirmed`. | As strict: the forgery and the assertion are the same, and the wait proves the link. It is still broken by that assertion, and holds without the forgery. |
| 1425d6c | `import` doubts a row that has swapped with another. Two new tests, one of them a known issue. | By reading, stricter: no test is changed, and the rule only takes trust from a row's time. It knows only an exact swap of two rows in one stretch. Three rows that rotate, or a swap with a correction, are left to the other evidence, and were not tried. |
