# A stranded edit passed newer text, though its anchor's marker was still there

- Class: promise
- State: mended
- Found by: the story `no_council`
- Cases: none
- Test: `a_members_edit_beside_stranded_text_keeps_its_place_though_its_anchor_is_deleted` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A member typed "Sun." after "Fog.", beside a ship's stranded text. The shore put "Hail." before the fog, and deleted that. The result was "Sun. Hail.", where an ordinary edit gives "Hail. Sun." (T4).

**Cause.** An insert was issued again right after the nearest live character that its old copy had. Whatever others had put between that and its anchor ended up behind it.

**Fix.** If both copies have a marker on the insert's left, the insert stays behind the newer text that stands before that marker (`Survivors::add_markers`). It never passes stranded text for that. This holds for every stranded edit, whoever made it.

**Cost.** One more pass over the document's runs, for each re-issue or refresh.

**Not chosen.** To anchor the insert to the marker itself. Its new basis may have the delete, and others may then purge that marker before the insert comes.
