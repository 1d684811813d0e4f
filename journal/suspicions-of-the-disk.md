# What the audit of the disk suspected, and had no case for

| Suspicion | What became of it | Shown by |
|---|---|---|
| After a plain power cut `doctor` calls the folder damaged, and with `--salvage` it exits with 0 whatever is. | True, and [mended](bugs/doctor-took-a-power-cut-for-damage.md). | The case `doctor_after_a_power_cut` |
| A failed save of `contacts.json` is not tried again. | True, and [mended](bugs/contacts-were-not-saved-again.md). | `contacts_that_could_not_be_saved_are_saved_later` |
| `init` and `join` never sync the parent of the folder that they make. | True, and [mended](bugs/interrupted-init-could-not-be-repeated.md). | `the_name_of_a_new_peers_folder_is_synced` |
| A log whose sync has failed is written back with zeros for what could not be read. | True, and [mended](bugs/read-errors-destroyed-a-sound-disk.md). | `a_log_that_is_written_again_keeps_the_pages_that_cannot_be_read` |
| The lock is on a file that a restore replaces. | True, and [mended](bugs/restore-replaced-the-lock.md). | `a_restore_of_every_file_does_not_let_a_second_process_in` |
| A lone voter's original folder, put back after its copy has run, passes for current. | True, and [no program can tell](bugs/original-folder-comes-back.md). It is a known issue. | The case `original_folder_comes_back`, which is expected to fail |
| Under an embedded node, a new `data` and whatever is set aside can be read by others. | True, and [mended](bugs/interrupted-init-could-not-be-repeated.md). | `new_data_and_what_is_set_aside_are_private` |

## What the checks used to let pass

| Then | Now |
|---|---|
| Damage to a log counted only if the store itself reported a loss. | All of it counts. Damage to a log or its copy alone excuses nothing. |
| A peer whose log or name was hit was crashed at once, and no damage followed a crash in a flush. | It may run on, and a torn write may come first. A running peer's flush is still finished before the blow, so that the checker can read what that has spoilt. That hides no history: a flush under way reads no more slots, so a blow during it is one before it, after it, or after a crash in it. |
| A member with the whole cut was always spared, and nothing was given up. | Half of the seeds spare nothing, and give a document up only if every copy is damaged. The others demand that it is mended. |
| One reconstructed old copy switched off the judging of places for the fleet, and later for its document. | It does so only for text that this peer issued again in that document, and for its own reports of a move there. |
| Damage excused every earlier report of its peer. | Only a report that it took, or whose stranded change or record it took. |
| Changes that lean on a hole were excused. | They still are, if they are another's and came while the peer ran on. That is [the format](../docs/protocol.md#damage), not the check: others' changes are coded against each other, and their authors have them too. |
| `make damage` stopped the shore before the ship typed. | A quarter of the ships lose power with the shore up. |
| The judge from outside let a reported loss pass after one harm. | One harm may lose nothing. |

## The last runs

All on the release build of 9b56c233, unless they say otherwise.

| Run | Result |
|---|---|
| `rigs/cases/run disks` | All 19 hold. With three new cases and their fixes, on a debug build, all 22. |
| `power_cut_tears_the_header`, ten more times | All hold. |
| The story `lone_voter_damage`, from seed 14018240 | 30 runs, 15,142 saved edits, none failed. |
| `driftline-promises damage driftline --jobs 4` | 3,000 trials. None lost a keystroke or failed. |
| 10,000 fuzz seeds from 2390128996 | One failed, and not from damage: in 2390135830 a retry after a lost disk is answered `NoSuchEdit`. |
| 2,500 fuzz seeds from 3231231630, and 1,500 more fresh ones, with those fixes | All passed. |
| Fuzz seeds 6523291, 6523559, 6525040, 6526186 and 6526234, which had failed on work in progress | All pass, also at c49edcfa. Their histories are gone, so their causes are not known. |
