# The remedies of two readings

Readers of the changes [since b07357ca](since-b07357ca.md) and [since 29b24160](since-29b24160-second-reading.md) had found some checks weaker, and had run nothing. Each is now stricter than it was. Two of their remedies failed sound code as they stood.

| Check | Now |
|---|---|
| `few_saves_of_a_careful_person_make_a_conflict` | 17%, 18% and 19% for 20%, and 1% for an open editor beside `grep`. The same editor is bounded again where processes cannot be told apart. The old 5% is an expected failure. |
| A colleague's wording that is deleted in a file | The old demand is an expected failure. |
| After `--put-back` | It asserts which conflict is left. |
| An edit that stands before its anchor | A unit test of that rule. |
| `may_end` | A choice excuses only if each of its words had an author, or is part of a side's text. "Had an author" alone failed seed 4400000259: there a later delete has left "x" of a side's word. That seed is now a test. |
| The wordings of a deleted conflict | A third peer restores it too. |
| `vanished_in_silence` | What has gone of each insert must be in the losses in its order, and each character there excuses only one. |
| Two seeds of `known_issue_a_word_can_lose_its_mark_…` | A test each. |
| The mirror's day 74002092 | An expected failure. |
| An undone delete | `unchecked` is allowed only while an old copy is shown. |
| Delivery at rest | Only the peers that are linked to the asker's site must list a once emptied blob. "Any one lists it" failed 8 of 200 seeds, since a question ends at the first holder. Those err on the safe side: a file is called unsent. |

Not done: a bound on the conflicts whose text is not what was saved, the narrower excuses for `damage` in the attachments' oracle, and fanotify in the older random days.
