//! An edit asks several times what has become of the published seals around it. Each is judged only the first time.

use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::marker::PhantomData;
use std::ops::Range;

/// What a reader makes of a seal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its passage stands here, as its author meant.
    Intact(Range<usize>),
    /// This stretch has what became of its passage.
    Broken(Range<usize>),
    /// Its passage is gone, or someone who had seen the edit has undone it.
    Spent,
}

impl Verdict {
    pub fn extent(self) -> Option<Range<usize>> {
        if let Verdict::Intact(extent) | Verdict::Broken(extent) = self { Some(extent) } else { None }
    }
}

/// On some seals, in one state of their text.
pub struct Verdicts<'a> {
    /// No other seal can have one of these while they are borrowed.
    addresses: Range<usize>,
    seals: PhantomData<&'a ()>,
    /// By their addresses.
    known: RefCell<FxHashMap<usize, Verdict>>,
}

impl<'a> Verdicts<'a> {
    pub fn on<T>(seals: &'a [T]) -> Verdicts<'a> {
        let Range { start, end } = seals.as_ptr_range();
        Verdicts { addresses: start.addr()..end.addr(), seals: PhantomData, known: RefCell::default() }
    }

    pub fn has<Seal>(&self, seal: &Seal) -> bool {
        self.known.borrow().contains_key(&std::ptr::from_ref(seal).addr())
    }

    /// Any other seal is judged each time.
    pub fn get<Seal>(&self, seal: &Seal, judge: impl FnOnce() -> Verdict) -> Verdict {
        let address = std::ptr::from_ref(seal).addr();
        if !self.addresses.contains(&address) {
            return judge();
        }
        let known = self.known.borrow().get(&address).cloned();
        known.unwrap_or_else(|| {
            let verdict = judge();
            self.known.borrow_mut().insert(address, verdict.clone());
            verdict
        })
    }
}
