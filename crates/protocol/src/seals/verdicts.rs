//! An edit asks several times what has become of the published seals around it. Each is judged only the first time.

use super::seal::{Seal, Verdict};
use driftline_text::Id;
use rustc_hash::FxHashMap;
use std::cell::RefCell;

/// On some seals, in one state of their text.
pub struct Verdicts<'a> {
    seals: &'a [(Id, Seal)],
    /// By their addresses, which no other seal can have while they are borrowed.
    known: RefCell<FxHashMap<usize, Verdict>>,
}

impl<'a> Verdicts<'a> {
    pub fn on(seals: &'a [(Id, Seal)]) -> Verdicts<'a> {
        Verdicts { seals, known: RefCell::default() }
    }

    pub fn has(&self, seal: &Seal) -> bool {
        self.known.borrow().contains_key(&std::ptr::from_ref(seal).addr())
    }

    /// Any other seal is judged each time.
    pub fn get(&self, seal: &Seal, judge: impl FnOnce() -> Verdict) -> Verdict {
        let address = std::ptr::from_ref(seal);
        if !self.seals.as_ptr_range().contains(&address.cast()) {
            return judge();
        }
        let known = self.known.borrow().get(&address.addr()).cloned();
        known.unwrap_or_else(|| {
            let verdict = judge();
            self.known.borrow_mut().insert(address.addr(), verdict.clone());
            verdict
        })
    }
}
