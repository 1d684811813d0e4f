# Saved lines were in no version

- Class: lost
- State: mended
- Found by: the story `restores`, seed 841493978, at 3bc69b57; independent tests of the core and of the page; the oracle of history
- Test: `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must`, `a_line_that_several_patches_delete_just_before_a_kill_is_in_a_version`

**How it showed.** Lines that were saved, and deleted around a kill, were in no version. Nor was a word that a colleague backspaced, or a pasted line that its author backspaced within a minute.

**Cause.** A delete began a version only if its first patch took more than one character. Changes whose stamps a kill had taken could also be ordered after later ones. The story's own run was not traced, but has this symptom.

**Fix.** Order comes from the journal. A delete begins a version unless all that it takes was typed in its author's present burst of keys, or it goes on backspacing over older text.

**Cost.** A typist who pauses for 1.5 seconds and then backspaces begins a version, so there are more of them.
