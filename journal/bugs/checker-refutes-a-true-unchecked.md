# An edit was `unchecked` though cleanup had waited for its author to look

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_shipmates_delete_is_a_rival_if_a_cut_has_it_and_lacks_the_edit` and `a_removed_peer_looks_at_a_cut_that_has_its_edit_before_a_newer_base_takes_the_markers` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** About one fuzz seed in 25,000 failed with "Unchecked … though cleanup waited for it to look at the markers": 3315601425 at 7e50cb6, and four of the long run at bbf6b4a.

**Cause.** The peer acknowledged a cut that had its shipmate's delete of the anchor, but not yet the edit. So cleanup took the marker before the last look. The report was true, and was
first taken for a fault of the checker. But the peer had had the evidence: whoever has seen an edit hands it on first, so that delete had not seen it.

One seed of `fuzz --voyages` then showed a sibling. A removed peer held a cut that had its edit, and put off the look until a shipmate's newer base had taken the markers.

**Fix.** In the program. A removed peer looks at an edit as soon as it holds a cut that has it. A delete that a cut has without the edit is a rival, and a cut that has a shipmate's delete is a reason for a look. The checker's rule is unchanged.

**Cost.** A few more looks in a crew's return.

**Independent reading.** By reading, and by [fresh seeds and stories](../runs-of-the-stories.md#returns-and-reports). Nothing was found against this fix.
