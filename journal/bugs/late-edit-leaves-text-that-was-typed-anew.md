# A late edit within text that `import` typed anew lands behind it, and can run into the next line

- Class: wrong
- State: partly mended
- Found by: an independent tester of the last fixes for imports, lists and addresses
- Cases: none
- Test: `a_late_word_stays_between_two_that_are_corrected_and_a_late_delete_spares_their_space` in `crates/daemon/src/cli/files/placing.rs`, `a_late_word_stays_between_two_that_an_import_corrected_and_their_line_is_named` in `crates/daemon/tests/processes/files.rs`

**How it showed.** On real peers, with a colleague's edit still on its way. The file put "Order drums" in the place of "Dig out door", and the line that the colleague had added after it became "Fix mastCheck radio".
Where the file changed both words of an item, a tick went to the start of the next line. Where it made "11 31" of "10 30", a "20" between the two came last. No character is lost, but nothing was reported.

**Cause.** [A line with no word of the old one](imported-line-lost-its-spaces.md) and [new words in a row](import-retyped-a-corrected-item.md) are typed anew, with their spaces and end. What hung on the old ones follows the new text.
These three cases came out right before those fixes.

**Fix.** Where up to eight words make way for as many, each new word is typed into the middle of its old one, and each new space behind its old one (`placing.rs`). What was typed behind an old word
stays behind the new one, and a late delete still takes nothing of ours. And while any member is out of contact, `import` names the lines that it has typed anew.

**Cost.** Such a phrase takes two patches a word, of the 10,000 that an edit can have. If two peers that are apart both import other words for it, theirs alternate, where the two phrases ran together before.

**Tried.** For a whole line no fix is possible. A colleague may have added a line behind its last letter, added one behind its end, or deleted it, and the import sees the same three texts each time.
The first two need the line's end to stand between them, where only the old end is sure to stand, and the third takes that. `no_place_for_the_end_of_a_new_line_suits_every_late_edit` tries every
place on the text engine. The present one suits the last two: see `known_issue_a_late_addition_to_a_line_that_is_typed_anew_runs_into_the_next`. It also keeps two imported wordings of one line whole.
For the same reason a word that was typed behind an old *space* runs into its neighbour if its author's clock is ahead. A late tick still leaves an item whose words have all changed, which may be another job.
An edit from a member that is in contact, but whose link is slow, gets no warning.

**Tested from outside, at e0891bb8.** The fix brought three faults, each shown on real peers, and none there before. A removed or revoked laptop's report has the phrase backwards: "pump this start never".
A word of one character is typed behind its old one, so after "NW 5" became "SE 7", a late line "Drums left: 1" read "Drums left: 17". And two imports of one phrase give "alwaysnever  drainstart  boththis  pumptanks", against the promise that passages never interleave.
That no place suits a whole line holds for this text engine: to move the end before the line, or into the next, fails one of the three edits too.
