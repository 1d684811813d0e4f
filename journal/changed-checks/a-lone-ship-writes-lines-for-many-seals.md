# The ship that fills a stream with seals writes lines

`only_many_seals_get_a_stream_of_their_own` had a lone ship add words, and counted on each edit to publish a seal. A peer that nobody hears [now holds the seals of words](../the-bytes-of-seals.md#a-peer-that-nobody-hears), so it published none.

The ship now adds whole lines, whose seals are published as before. The numbers of edits and the streams that are demanded are the same. The change's own author made this, and nobody else has checked it.
