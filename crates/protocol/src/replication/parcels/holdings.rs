//! What a site holds, by its own word or by the ledger's. It may be out of date either way, which costs only bytes or time.

use super::super::claims::is_a_barrier;
use super::cuts::{Checkpoints, decode_ids, encode_ids, short_hash};
use crate::api::Wish;
use crate::base_protocol::{self, Levels};
use crate::change::{DocId, Index};
use crate::codec::Malformed;
use crate::documents::{Documents, Fetch};
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::selection::Selection;
use crate::store::encode;
use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The rest are named once those have come.
const MOST_WISHES: usize = 1024;

/// Documents are named by the [`short_hash`] of their identities.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub read: Index,
    pub held: Index,
    #[serde(with = "crate::ledger::packed")]
    pub beyond: Version,
    pub folders: Selection,
    pub ahead: BTreeMap<u64, Index>,
    pub lost: BTreeMap<u64, Index>,
    pub wishes: Vec<u64>,
}

/// The rest of a site's [word](base_protocol::Holdings).
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Wants {
    pub sought: Option<Selection>,
    pub chosen: Option<Selection>,
    pub hops: Vec<u8>,
}

/// The edits beyond the stable checkpoint that a laptop at another site has said in a parcel that it has.
pub struct Receipted {
    by: PeerId,
    read: Index,
    ids: Version,
}

impl Receipted {
    /// None if it lacks a folder or a document, since its ids then include some that it does not have.
    pub(super) fn of(by: PeerId, holdings: &Holdings, known: &Checkpoints, ledger: &Ledger) -> Option<Receipted> {
        (holdings.folders.is_all() && holdings.lost.is_empty()).then_some(())?;
        let mut ids = known.within(holdings.held).cut.without(&ledger.stable().cut);
        ids.merge(&holdings.beyond);
        Some(Receipted { by, read: holdings.read, ids })
    }

    /// Whether that laptop still counts as a copy beyond this `site`, and has no claim to read that would take the ids from it.
    pub fn covers(&self, ids: Span, ledger: &Ledger, site: &str) -> bool {
        let holder = ledger.roster().get(self.by);
        self.ids.covers(ids)
            && holder.is_some_and(|it| it.is_member() && it.holds_all() && it.profile.site != site)
            && self.read >= ledger.restored()
            && !ledger.claims_after(self.read).any(|(_, claim)| is_a_barrier(&claim) || claim.ids.touches(ids))
    }
}

pub fn name_of(documents: &Documents, doc: DocId) -> u64 {
    short_hash(documents.identity(doc).as_bytes())
}

impl Holdings {
    /// This peer's own.
    pub fn tell(documents: &Documents, chosen: &Selection, wishes: &[Wish]) -> base_protocol::Holdings {
        let grouped = |level_of: &dyn Fn(DocId) -> Option<Index>| {
            let mut groups = BTreeMap::<Index, Vec<u64>>::new();
            for (doc, level) in documents.catalog.docs().filter_map(|doc| Some((doc, level_of(doc)?))) {
                groups.entry(level).or_default().push(name_of(documents, doc));
            }
            groups.into_iter().map(|(index, documents)| Levels { index: index.0, documents }).collect()
        };
        let (held, catalog) = (documents.progress.held(), &documents.catalog);
        let is_lost = |doc: DocId| catalog[doc].is_damaged() || catalog[doc].fetch == Fetch::WholeBase;
        let (holding, wishes) = (&documents.holding, &wishes[..wishes.len().min(MOST_WISHES)]);
        let passed_on = wishes.iter().rposition(|it| it.hops > 0).map_or(0, |last| last + 1);
        base_protocol::Holdings {
            held: held.index.0,
            beyond: encode_ids(&documents.have().without(&held.cut)),
            folders: encode(documents.holding.selection()),
            ahead: grouped(&|doc| Some(documents.ahead(doc)?.index)),
            lost: grouped(&|doc| is_lost(doc).then(|| catalog[doc].least_base())),
            wishes: wishes.iter().map(|it| it.name).collect(),
            wish_hops: wishes[..passed_on].iter().map(|it| it.hops).collect(),
            sought: (holding.sought() != holding.selection() || holding.awaits_news())
                .then(|| encode(holding.sought())),
            chosen: (!chosen.is_all()).then(|| encode(chosen)),
        }
    }

    /// Of a peer that had `read` so far.
    pub fn hear(told: base_protocol::Holdings, read: Index) -> Result<(Holdings, Wants), Malformed> {
        let spread = |groups: Vec<Levels>| {
            let each = |Levels { index, documents }| documents.into_iter().map(move |doc| (doc, Index(index)));
            groups.into_iter().flat_map(each).collect()
        };
        let selection = |bytes: Vec<u8>| postcard::from_bytes::<Selection>(&bytes).map_err(|_| Malformed);
        let wants = Wants {
            sought: told.sought.map(selection).transpose()?,
            chosen: told.chosen.map(selection).transpose()?,
            hops: told.wish_hops.into_iter().take(MOST_WISHES).collect(),
        };
        let holdings = Holdings {
            read,
            held: Index(told.held),
            beyond: decode_ids(&told.beyond)?,
            folders: selection(told.folders)?,
            ahead: spread(told.ahead),
            lost: spread(told.lost),
            wishes: told.wishes.into_iter().take(MOST_WISHES).collect(),
        };
        Ok((holdings, wants))
    }

    pub fn level(&self, doc: u64) -> Index {
        self.ahead.get(&doc).map_or(self.held, |&ahead| ahead.max(self.held))
    }

    /// Leaves out the ids that the site will withdraw when it reads the rest of this ledger.
    pub fn heed_claims(&mut self, ledger: &Ledger) {
        for (_, claim) in ledger.claims_after(self.read) {
            self.beyond = if claim.ids.is_empty() { Version::default() } else { self.beyond.without(&claim.ids) };
        }
    }

    /// The site has these too, or will.
    pub fn add(&mut self, more: &Holdings) {
        (self.read, self.held) = (self.read.max(more.read), self.held.max(more.held));
        self.beyond.merge(&more.beyond);
        for (&doc, &level) in &more.ahead {
            self.ahead.insert(doc, self.level(doc).max(level));
        }
        self.lost.retain(|doc, _| !more.lost.contains_key(doc));
    }

    /// Whether [`Holdings::add`] would change nothing, where the site is known to hold that `cut`.
    pub fn include(&self, more: &Holdings, cut: &Version) -> bool {
        self.read >= more.read
            && self.held >= more.held
            && more.beyond.spans().all(|ids| cut.covers_with(&self.beyond, ids))
            && more.ahead.iter().all(|(&doc, &level)| self.level(doc) >= level)
            && !more.lost.keys().any(|doc| self.lost.contains_key(doc))
    }
}
