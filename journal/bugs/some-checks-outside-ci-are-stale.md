# Thirteen old cases and one test of upgrades fail, and prove nothing

- Class: promise
- State: open
- Found by: `make cases` and `make upgrade`
- Cases: `paused_tab_saves_typing_twice`, and those below

**The cases.** Each fails in the same way at b07357ca. Eleven stop in their set-up, so the bugs that they stand for are guarded only by their tests in `make test`.

- Seven of `page.mjs`, and `undo_after_an_outage` and `paste_beyond_a_message` of `typing.mjs`. In `paused_tab_saves_typing_twice` the text is right, but for the line break that the page now adds to an entry. The others were not traced.
- Three of `giving_up.py` wait in vain for a late give-up to be agreed.
- `unreadable_sector` of `edge.py` does not find the bytes that it wants to damage.

**The upgrade.** `what_the_old_program_saves_after_an_interrupted_conversion_is_kept` found every text whole at each point of interruption. It then failed its demand that the first release could open the folder at more than ten of them. That is not traced.
