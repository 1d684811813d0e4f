//! What must be true of the documents between any two polls.

use super::state::Parts;

impl Parts {
    /// Panics if its parts contradict each other. It is slow, and reads no disk.
    pub fn check_invariants(&self) {
        self.catalog.check_invariants();
        self.progress.check_invariants();
        let (have, newest, stable) = (self.have(), self.progress.newest(), self.stability.stable());
        assert!(stable <= newest.index, "stable is beyond the newest checkpoint");
        assert!(have.includes(&self.progress.held().cut), "it lacks part of the cut that it holds");
        for (basis, ids) in self.inventory.uncut() {
            assert!(have.includes(ids), "a journalled change is not among those held");
            assert!(basis >= stable || newest.cut.includes(ids), "a dead change is in a journal");
        }
        for (doc, meta) in self.catalog.iter() {
            assert!(meta.is_damaged() || meta.base.at <= self.level(doc).index, "a base's cut is not known");
            assert!(!meta.journal.goes_beyond(|tip| have.contains(tip)), "a journal's last change is not held");
        }
        self.views.iter().for_each(|(_, view)| view.document.check_invariants());
        for (doc, preview) in self.previews.iter() {
            assert!(self.catalog[doc].exists(), "an absent document has a preview");
            assert!(preview.at.index > self.level(doc).index, "a preview is no newer than its base");
        }
        for (doc, stranded) in self.stranded.docs().zip(self.stranded.iter()) {
            assert!(self.catalog[doc].exists(), "an absent document has stranded changes");
            assert_eq!(stranded.ids.is_empty(), stranded.changes == 0, "stranded changes are miscounted");
        }
    }
}
