//! A document that can be put to rest in little memory, and wakes when it is used.
//!
//! Text that was typed a letter at a time, all over, has a run and an entry of the index for each letter. Its compact snapshot
//! has neither, and takes a third of that room or less.

use crate::Document;
use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};

/// Stands for its [`Document`]. A read unpacks it until the next [`Restful::doze`], and a change until the next [`Restful::rest`].
pub struct Restful {
    awake: OnceCell<Document>,
    /// A compact snapshot, with the bytes of its text.
    packed: Option<(Box<[u8]>, usize)>,
}

impl From<Document> for Restful {
    fn from(document: Document) -> Restful {
        Restful { awake: document.into(), packed: None }
    }
}

impl Restful {
    /// Packs it, unless it has markers or is thin. That costs a pass through all its runs, as does each waking.
    pub fn rest(&mut self) {
        if self.packed.is_none() && self.markers() == 0 && !self.is_thin() {
            self.packed = Some((self.snapshot().into(), self.live_bytes()));
        }
        self.doze();
    }

    /// Frees what reads have unpacked, if it has not changed since it was packed. Returns whether that is so.
    pub fn doze(&mut self) -> bool {
        self.packed.as_ref().inspect(|_| drop(self.awake.take())).is_some()
    }

    /// Whether it is unpacked.
    pub fn is_awake(&self) -> bool {
        self.awake.get().is_some()
    }

    /// This and the next two do not wake it.
    pub fn heap_bytes(&self) -> usize {
        self.awake.get().map_or(0, Document::heap_bytes) + self.packed.as_ref().map_or(0, |(bytes, _)| bytes.len())
    }

    /// See [`Document::live_bytes`].
    pub fn live_bytes(&self) -> usize {
        self.packed.as_ref().map_or_else(|| Document::live_bytes(self), |&(_, live_bytes)| live_bytes)
    }

    /// See [`Document::markers`].
    pub fn markers(&self) -> u64 {
        self.awake.get().map_or(0, Document::markers)
    }
}

impl Deref for Restful {
    type Target = Document;

    #[inline]
    fn deref(&self) -> &Document {
        self.awake.get_or_init(|| {
            let (bytes, _) = self.packed.as_ref().expect("it is awake or packed");
            Document::from_own_snapshot(&bytes[..]).expect("it was packed here")
        })
    }
}

impl DerefMut for Restful {
    #[inline]
    fn deref_mut(&mut self) -> &mut Document {
        if self.packed.is_some() {
            let _woken: &Document = self;
            self.packed = None;
        }
        self.awake.get_mut().expect("it is not packed")
    }
}
