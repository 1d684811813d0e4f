# A disk that others' edits had filled stayed full, although cleanup would free it

- Class: hang
- State: partly mended
- Found by: not recorded
- Cases: `others_edits_fill_the_disk`
- Test: `a_peer_whose_room_is_spent_takes_others_edits_only_for_a_checkpoint_and_then_cleans_up` in `rigs/lab/tests/simulated/mending.rs`. `known_issue_a_full_peer_does_not_compact_a_base_of_over_a_mebibyte` in `rigs/lab/tests/simulated/full_disks.rs` is expected to fail

**How it showed.** While the only voter was away, a member replaced a text again and again, and that filled another's volume of 48 MiB. With
everyone back in contact, that peer still said that its disk was full. Nothing was lost, and it went on once a person freed space.

**Cause.** A peer refused its own edits shortly before its disk was full, but not those of others. With a full disk it could not save the
checkpoint that would let it drop its journal. A reserve file would not help: it is spent on the same backlog as soon as it is released.

**Fix.** With less than 8 MiB free, and less than its journals take, a peer subscribes only while it lacks some of the newest checkpoint. As a gateway it would
then hold up its site, so after 90 s without one it rests as a full disk does, and looks again after [some five minutes](full-voters-rested-in-turn.md) (`engine/rationing.rs`).
With little room [a large commit](logged-paste-could-not-be-flushed.md) goes straight to the table, so that no log is left that there is no room to flush.

**Cost.** Up to 8 MiB of others' edits that would have fitted wait for the council, and then up to eight minutes more. During each look, peers that choose this one as their parent wait too.
`status` gives the reason as its `problem`. The fuzzer does not draw this, and only the case, which needs root, tries the resting.

**What is left.** Live text that does not fit, or a base that is larger than the reserve, still needs a person.

**Independent reading.** Real peers on volumes of 36 and 48 MiB. One full voter of two came back by itself. [Two did not](full-voters-rested-in-turn.md), nor did a peer that got [large pastes](logged-paste-could-not-be-flushed.md).
By reading, a lone voter whose journals all belong to bases of over 1 MiB stays spent until every member has acknowledged them, or a person frees space. One try did not reach that state.

**Reopened.** A peer that needs a person though its live text would fit does not carry on by itself, against F9.
Such a journal is at most about an eighth of its base, and a spent disk has less free than its journals take. So with one large document, the new base would not fit beside the old.
A cure must write a base in parts. None has been tried.
