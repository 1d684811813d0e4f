//! What must be true of the documents between any two polls.

use super::Library;
use crate::change::{DocId, Index};

impl Library {
    /// Panics if what is in memory contradicts itself. It reads no disk.
    pub fn check_invariants(&self) {
        let progress = &self.progress;
        assert!(progress.held.index <= progress.newest.index, "it holds a checkpoint that it has not read of");
        assert!(progress.stable <= progress.newest.index, "stable is beyond the newest checkpoint");
        assert!(self.have.includes(&progress.held.cut), "it lacks part of the cut that it holds");
        for (basis, ids) in &self.tail {
            assert!(self.have.includes(ids), "a journalled change is not among those held");
            assert!(*basis >= progress.stable || progress.newest.cut.includes(ids), "a late change is in a journal");
        }
        for (doc, entry) in (0..).map(DocId).zip(&self.entries) {
            let base = entry.base;
            assert!(entry.name.is_empty() || self.find(&entry.name) == Some(doc), "a name leads elsewhere");
            assert!(entry.exists || (base.at == Index(0) && entry.journal.tips.is_empty()), "contents, unlisted");
            assert!(entry.exists || !entry.damaged, "a document that does not exist is damaged");
            assert!(entry.damaged || !base.is_incomplete, "an incomplete document passes for sound");
            assert!(entry.damaged || base.changed.max(base.purged) <= base.at, "a base is ahead of its checkpoint");
            assert!(entry.damaged || base.at <= self.level(doc).index, "a base's cut is not known");
            assert!(entry.journal.tips.iter().all(|&tip| self.have.contains(tip)), "a journal's tip is not held");
            assert_eq!(entry.view.is_some(), self.viewed.contains(&doc), "a view is not listed");
            assert!(entry.view.is_some() || entry.watchers == 0, "a watched document has no view");
        }
        for (&doc, preview) in &self.previews {
            assert!(self.entry(doc).exists, "a preview of a document that does not exist");
            assert!(preview.at.index > self.level(doc).index, "a preview is no newer than its base");
        }
        for (&doc, stranded) in &self.stranded {
            assert!(self.entry(doc).exists, "stranded changes of a document that does not exist");
            assert_eq!(stranded.ids.is_empty(), stranded.changes == 0, "stranded changes are miscounted");
        }
        assert!(self.claiming.waiting.keys().all(|doc| self.stranded.contains_key(doc)), "a stale note of waiting");
        assert!(self.claiming.hurried.iter().all(|&doc| self.entry(doc).wanted > 0), "a hurried document is unwanted");
    }
}
