# A forced write-off took text that an absent peer still had

- Class: lost
- State: mended
- Found by: an independent reading of the limits
- Cases: `known.py forced_write_off_takes_an_absent_members_text`, `last_copies.py only_a_reader_has_the_text`
- Test: `a_replacement_and_a_whole_document_come_back` and the others in `rigs/lab/tests/simulated/homecoming.rs`

**How it showed.** The voters lose a cut, and an operator will not wait for a ship that has it. When the ship returns, the text leaves its document too, and is only a loss report.
The same went for a laptop that reached only a shipmate with fewer folders.

**Cause.** Written-off ids count as edits that did nothing, and nothing issued their text again.

**Fix.** The ship [puts the text back](../putting-text-back.md), once. That entry has the costs.

**A reader** may make no edit, so at first it only reported the text. Now it hands the text to a neighbour that may write, through other readers if need be, and that one puts it back.
`fuzz --deletions` plays each write-off a second time with readers as the holders. It costs one new message, which has all the lost text of a document, and goes again at doubling intervals until a claim shows in the ledger.

**Where a report is all that is right.** In each of these, another history leaves the holder the same bytes, and there the text must stay out.

| Holder | The other history |
|---|---|
| Its own copy is damaged | The part that cannot be read has deleted that text. |
| It was removed and cleanup has passed it, and the leader kept some of the ids | The text was kept, deleted by a person, and purged. The rule `PutBackOnProof` shows it. |
| It is retired | Whoever bought the laptop has made the text up. An operator can take its word, by `bring-home`. |
