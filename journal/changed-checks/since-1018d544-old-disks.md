# Changed checks: reports, old disks, and what the second reading found

By the author of the changes. They have had no second reader yet.

| Check | Now | Why |
|---|---|---|
| The checker's last look at reports | Allows `unchecked` for a delete that is written off | **Weaker by that**, and the check after each poll already allowed it. It is [what such a report says](../bugs/a-damage-report-called-a-delete-exact.md) in place of `exact`. |
| The story `upgrade` | The old side may say "a newer version" or "another version" | 1018d544 says the first, and the first release the second. |
| `known_issue_a_paste_can_undo_a_delete_unmarked_after_several_changes` | Must pass, under a name that says so | It is mended. |

These answer [the second reading](since-1018d544-second-reading.md), and are all stricter.

| Check | Now |
|---|---|
| `offered`, in the mirror's judge | A side alone excuses only a line that recurs, such as `---`. A report must be of that document, and covers only as many copies as it has. A lone editor with no other reader has no excuse. Each day ends by putting every report back. |
| `Way::Paste` | Each seed of `--crossings` that has a replacing paste is played once more, with that as one patch. |
| The page's random colleague | Sends every other replacement as one patch. The record takes from the peer's change which characters went and came. |
| `Ask::is_met_by` | The characters that a change leaves out must be among those that it replaces. An empty change meets only a replacement by the same text. |
| Searches of a disk for erased text, and `losses.rs` | They unpack every compressed frame. The readings have 6,000 characters again, so those tests fail if the search cannot see into a base. |
| Older formats' interruptions, and fresh seeds of takeovers | `CONTRIBUTING.md` has both before a release. |
