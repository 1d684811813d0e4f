# Cures that are written, and not merged

These commits are in the history, but their changes are not in the tree. None has passed `make test`. Take each with `git cherry-pick`.

| Commits | Cure | State |
|---|---|---|
| ae707bb9, f7118462 | A power cut makes no copy, `confirmed` needs proof, `restore-council`, newcomers and guests | Reverted: `a_link_too_thin_for_the_load…` had `stability_bytes_per_s` of 59, against 30. Not traced. The suspects are `Feed::tell_shown`, `access::hurry` and the new questions to the voters. |
| 4e643395 e31a294b | The trash, dropping a folder, and last copies | Not checked with the rest. |
| 2f0de8eb c74405ca | A save deletes only what its editor had | 39 of 41 cases held. |
| 09a71067 | History as it was shown, and restores that guess no time | Not checked with the rest. |
| c126e66f | Conflicts | Unfinished. |

Three of 5,500 fresh seeds failed at 54b41744, and are not traced: 1710000846, 1710001406, and 1720001322 with `--folders`.

An independent test of the core found two bugs, which have no test yet. The causes are from reading.

- `give-up` is agreed before the new text has left the laptop (`http/give_up.rs`). Others answer 404 meanwhile, and an `import --replace` then doubles the text.
- After a kill within 2 s of a save, a line that is then deleted by several patches is in no version (`chronicle/progress.rs`).
