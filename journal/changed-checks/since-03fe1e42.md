# Checks changed since 03fe1e42

## History on a tight disk

| Check | Change | Why it is as strict |
|---|---|---|
| `a_clean_stop_on_a_tight_disk_writes_what_has_waited` | The disk has 19 MiB free while the edit is made, and 30 at the stop. It had 30 throughout. | History [now writes](../bugs/history-had-gaps-after-a-full-disk.md) at 30 MiB, so nothing would wait. It demands the same, and a new test demands that a kill at 30 MiB costs nothing. |
| `a_restore_takes_no_text_out_while_the_history_cannot_keep_it` | History's volume has 19 MiB, and not 48. | The same: at 48 MiB history can keep the text. |

## The cases' flipped bit

`flip` in `rigs/cases/peers.py` looked for a paste's bytes in the table. A base of that size is packed, so nine cases could not be set up. Where the text is not found, it now flips a bit in each packed base of 64 KiB or more.
No demand has changed. At e63e2eff all nine hold, and after each flip `doctor` called the older text of `log` damaged beyond parity. In `segments_outlast_their_root` that hits two places, and the segment that it asks for still came back.

[A second reading](since-03fe1e42-second-reading.md) found six checks weaker, and says which remedies are applied.
