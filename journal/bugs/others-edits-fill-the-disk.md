# A disk that others' edits have filled stays full, although cleanup would free it

- Class: hang
- State: open
- Cases: `others_edits_fill_the_disk`
- Test: none but the case, which needs root

**How it showed.** While the only voter was away, a member replaced a text again and again, and that filled another's volume of 48 MiB. With
everyone back in contact, that peer still said that its disk was full. Nothing is lost, and it goes on once a person frees space.

**Cause.** A peer refuses its own edits shortly before its disk is full, but not those of others. With a full disk it cannot save the
checkpoint that would let it drop its journal. While checkpoints went on, the same load did not leave it stuck.

**Tried.** Only on paper. A reserve file is spent on the same backlog as soon as it is released. A peer that is nearly full could stop
subscribing while it holds the newest cut. But then edits that would have fitted wait for the council, and that wait needs a reason of its
own, which the fuzzer must learn to draw.
