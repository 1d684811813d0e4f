//! A change on its way to the neighbours, with what every link asks about it. A hub works that out once for all of them.

use super::access::DocAccess;
use super::pairs::wanted_as;
use crate::change::{Change, DocId, EDIT_BYTES, MAX_NAME_BYTES};
use crate::codec::Uncoded;
use crate::stub::RequestHash;
use driftline_text::Span;
use std::cell::OnceCell;
use std::sync::Arc;

/// The coders of fewer links stay in the processor's caches.
const MANY_LINKS: usize = 3;

pub struct Outgoing<'a> {
    pub doc: DocId,
    pub change: &'a Change,
    pub span: Span,
    pub unpacked_bytes: u64,
    stub: OnceCell<Option<RequestHash>>,
    wanted_as: OnceCell<DocId>,
    /// None unless it is for many links.
    uncoded: Option<OnceCell<Arc<Uncoded>>>,
}

impl<'a> Outgoing<'a> {
    pub fn new(doc: DocId, change: &'a Change) -> Outgoing<'a> {
        let (span, unpacked_bytes) = (change.span(), change.unpacked_bytes());
        Outgoing { doc, change, span, unpacked_bytes, stub: OnceCell::new(), wanted_as: OnceCell::new(), uncoded: None }
    }

    /// One that so many links are offered.
    pub fn for_links(doc: DocId, change: &'a Change, links: usize) -> Outgoing<'a> {
        Outgoing { uncoded: (links >= MANY_LINKS).then(OnceCell::new), ..Outgoing::new(doc, change) }
    }

    /// A copy that links can keep until their batches leave, if that is worth making.
    pub fn uncoded(&self, docs: &DocAccess) -> Option<&Arc<Uncoded>> {
        let copy = || Uncoded { doc: self.doc, name: docs.identity(self.doc).text(), change: self.change.clone() };
        Some(self.uncoded.as_ref()?.get_or_init(|| Arc::new(copy())))
    }

    /// The hash for its stub, if it has one.
    pub fn stub(&self, docs: &mut DocAccess) -> Option<RequestHash> {
        *self.stub.get_or_init(|| docs.stub_of(self.doc, self.change).map(|stub| stub.request))
    }

    /// Whoever wants this document wants the change. Seals count as the document that they seal.
    pub fn wanted_as(&self, docs: &DocAccess) -> DocId {
        *self.wanted_as.get_or_init(|| wanted_as(docs, self.doc))
    }

    /// Roughly what it takes between sites.
    pub fn coded_bytes(&self) -> usize {
        2 + (self.unpacked_bytes - MAX_NAME_BYTES as u64 - EDIT_BYTES) as usize / 3
    }
}
