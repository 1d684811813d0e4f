# Versions are sets of ids, and documents replicate on their own

## The problem

The first design had one version vector for all documents, and required the tail (edits that no cut covers yet) to travel
whole and in causal order. The test for dead edits needed that: an edit died with the one before it in its stream,
whatever document that was in.

The main number is how soon *open* documents are fresh after an outage. Arithmetic on `peak.toml` showed that a whole
tail puts a floor under it. The tail is up to 45 s of the fleet's edits: at 1,000 a second and the 5 bytes each that we
then expected, 220 kB, or 5 s of a 352 kbit/s link. During the surge it is four times that, while live traffic takes
half of the link. A site's open documents get about 15% of the edits, so most of that wait is for text nobody is reading.

## Options

These were compared on paper, before any code. Only the last was built.

1. **Keep the whole tail, and send open documents a second time, ahead of it.** An edit made on such a copy names edits
   that the vector lacks, so it cannot be forwarded to a site-mate in order. It moves the problem without solving it.
2. **Let documents run ahead, but keep cuts as plain vectors.** A ship that delivers its edits to one document and then
   drops for days leaves a gap in its stream. The edits after the gap cannot enter a cut, nor can anything typed next to
   them, nor anything later in *those* streams. One dropped link would stop every cut in the fleet.
3. **A stream for each peer and document.** No gaps, but vectors 2,000 times longer, which the design exists to avoid.
4. **Let a version be any set of ids.** Usually each stream is one range from zero, and it costs what a vector costs.

## Why the fourth

Causality becomes a matter of one document. Whatever a peer holds is closed at every moment, so any vote is a sound
cut, gap or no gap. `dependents-die` shrinks to "an earlier change of its stream *to the same document*", and a claim
names a set of ids instead of "everything after a counter". Catching up and live delivery become one mechanism: a
document is owed or it is live, and a link that falls behind sheds documents instead of queueing.

The price: in the middle of a long catch-up a version has a range for each burst of typing, and a subscription made at
that moment is larger. A hole left by a destroyed disk stays in the cut for ever, at the cost of one more range.

## Two rules that fell away

- Batches no longer say how far their sender had read. A peer that withdraws anything, or reads a claim, subscribes
  again and ignores the old feed. Lateness is a property of the change alone, so it is still tested on arrival.
- Edits that are stranded from birth need no claim while the process that made them runs: no other version of them
  can exist. Without this, someone who kept typing would have needed one claim after another.
