//! A bundle with all its fields decoded. That is done before any of it is taken, so a malformed one changes nothing.

use super::super::stubs::StubRun;
use super::cuts::{Checkpoints, decode_ids};
use super::envelope::MAX_LONG_BYTES;
use super::holdings::{Holdings, Wants};
use crate::base_protocol::{self, Bundle, CopyForm, Piece, Presence, Receipt};
use crate::catch_up::{Form, NetChange};
use crate::change::{Change, Index, highest_typed_clock};
use crate::codec::{Malformed, read_change};
use crate::config::Limits;
use crate::documents::Documents;
use crate::ledger::{Bookmark, Ledger, MotionBatch, SignedRow, Update};
use crate::naming::Identity;
use crate::selection::Selection;
use crate::stub::Stub;
use crate::time::Wall;
use driftline_text::{Document, Version};
use serde::de::DeserializeOwned;

pub const FORMS: [(CopyForm, Form); 4] = [
    (CopyForm::Image, Form::Image),
    (CopyForm::Absent, Form::Absent),
    (CopyForm::Delta, Form::Delta),
    (CopyForm::Segments, Form::Segments),
];

/// See [`Bundle`] for the meaning of each part.
pub struct Letter {
    pub stamp: u64,
    pub read: Bookmark,
    pub under_way: Vec<u64>,
    /// Empty if this peer has no cut from which to work them out.
    pub(super) cuts: Checkpoints,
    /// None in that case too.
    pub update: Option<Update>,
    pub holdings: Option<(Holdings, Wants)>,
    pub presence: Presence,
    pub(crate) rows: Vec<SignedRow>,
    pub(crate) motions: Option<MotionBatch>,
    pub sections: Vec<Section>,
    pub holds: Option<Holds>,
    pub listing: Option<Listing>,
    pub pieces: Vec<Piece>,
    pub receipts: Vec<Receipt>,
    pub enclosures: Vec<Vec<u8>>,
}

/// See [`base_protocol::Holds`].
pub struct Holds {
    pub since: Index,
    pub at: Index,
    pub changed: Vec<u64>,
    pub folders: Selection,
}

/// See [`base_protocol::Listing`].
pub struct Listing {
    pub part: Selection,
    pub at: Index,
    pub documents: Vec<Identity>,
}

/// See [`base_protocol::Document`].
pub struct Section {
    pub identity: Identity,
    /// None also if its checkpoints are unknown here.
    pub copy: Option<NetChange>,
    pub needs: Index,
    pub follows: Version,
    pub changes: Records,
    pub level: Index,
    pub old_copy: Option<(Vec<u8>, Records, Version)>,
    pub stubs: Vec<Stub>,
    pub edited: Wall,
}

/// Changes that have been checked. They stay encoded, which takes a fraction of the room.
pub struct Records(Vec<u8>);

impl Records {
    fn check(bytes: Vec<u8>, read: Index, limits: &Limits) -> Result<Records, Malformed> {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let change = read_change(&mut rest)?;
            require(
                change.clock() <= highest_typed_clock(read) && change.unpacked_bytes() <= limits.unpacked_batch_bytes,
            )?;
        }
        Ok(Records(bytes))
    }

    pub fn iter(&self) -> impl Iterator<Item = Change> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || read_change(&mut rest).ok())
    }
}

fn require(condition: bool) -> Result<(), Malformed> {
    condition.then_some(()).ok_or(Malformed)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

impl Letter {
    pub fn decode(plain: &[u8], ledger: &Ledger, documents: &Documents, limits: &Limits) -> Result<Letter, Malformed> {
        let bundle = Bundle::read(plain)?;
        let head = bundle.head.ok_or(Malformed)?;
        let (read, newest): (Bookmark, _) = (decode(&head.read)?, bundle.cuts.as_ref().map(|it| Index(it.newest)));
        let cuts = bundle.cuts.map(|cuts| Checkpoints::at_hand(ledger, documents).decode(&cuts));
        let (cuts, index) = (cuts.transpose()?.flatten().unwrap_or_default(), read.position.index);
        let update = bundle.ledger.and_then(|it| {
            Some(Update { newest: cuts.get(newest?)?, stable: cuts.get(Index(it.stable))?, rest: it.state })
        });
        let holds = bundle.holds.map(|it| {
            let changed = it.changed.ok_or(Malformed)?;
            let (since, at) = (Index(it.since), Index(changed.index));
            Ok(Holds { since, at, changed: changed.documents, folders: decode(&it.folders)? })
        });
        let listing = bundle.listing.map(|it| {
            let documents = decode::<Vec<String>>(&it.documents)?;
            let documents = documents.iter().map(|it| Identity::parse(it)).collect::<Option<_>>().ok_or(Malformed)?;
            Ok(Listing { part: decode(&it.part)?, at: Index(it.at), documents })
        });
        let is_within = |it: &Piece| it.offset.saturating_add(it.bytes.len() as u64) <= it.len;
        require(bundle.pieces.iter().all(|it| is_within(it) && it.len <= MAX_LONG_BYTES as u64))?;
        let sections = bundle.documents.into_iter().map(|it| Section::decode(it, &cuts, index, limits));
        Ok(Letter {
            stamp: head.stamp,
            read,
            under_way: head.under_way,
            update,
            holdings: bundle.holdings.map(|it| Holdings::hear(it, index)).transpose()?,
            presence: bundle.presence.unwrap_or_default(),
            rows: bundle.rows.iter().map(|row| decode(row)).collect::<Result<_, _>>()?,
            motions: bundle.motions.as_deref().map(decode).transpose()?,
            sections: sections.collect::<Result<_, _>>()?,
            holds: holds.transpose()?,
            listing: listing.transpose()?,
            pieces: bundle.pieces,
            receipts: bundle.receipts,
            enclosures: bundle.enclosures,
            cuts,
        })
    }

    /// How far its sender had read the ledger.
    pub fn index(&self) -> Index {
        self.read.position.index
    }
}

impl Section {
    fn decode(
        it: base_protocol::Document,
        cuts: &Checkpoints,
        read: Index,
        limits: &Limits,
    ) -> Result<Section, Malformed> {
        let identity = Identity::parse(&it.identity).ok_or(Malformed)?;
        let copy = it.copy.and_then(|copy| {
            let (_, form) = *FORMS.iter().find(|(known, _)| *known as i32 == copy.form)?;
            let [since, at, purged] = [copy.since, copy.at, copy.purged].map(|index| cuts.get(Index(index)));
            Some(NetChange { since: since?, at: at?, purged: purged?, form, bytes: copy.bytes.into() })
        });
        require(copy.as_ref().is_none_or(|copy| copy.is_within(limits)))?;
        let old_copy = it.old_copy.map(|old| {
            require(Document::is_fast_snapshot(&old.image))?;
            let changes = Records::check(old.changes, read, limits)?;
            require(changes.iter().map(|it| it.nameless_bytes()).sum::<u64>() <= limits.unpacked_batch_bytes)?;
            Ok((old.image, changes, decode_ids(&old.seen)?))
        });
        let mut stubs = Vec::new();
        for run in if it.stubs.is_empty() { Vec::new() } else { decode::<Vec<StubRun>>(&it.stubs)? } {
            stubs.extend(run.unpack(&identity)?);
        }
        Ok(Section {
            identity,
            copy,
            needs: Index(it.needs),
            follows: decode_ids(&it.follows)?,
            changes: Records::check(it.changes, read, limits)?,
            level: Index(it.level),
            old_copy: old_copy.transpose()?,
            stubs,
            edited: Wall { unix_seconds: it.edited },
        })
    }
}
