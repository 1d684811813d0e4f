//! The receiving end of a feed.

use super::Garbage;
use super::message::Lane;
use crate::change::DocId;
use crate::library::NetChange;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Far more than any document's base, and it is only allocated as it arrives.
const MAX_BASE_BYTES: u32 = 1 << 30;

/// How far this peer is behind a neighbour, by that neighbour's word.
#[derive(Clone, Debug, Default)]
pub struct Freshness {
    /// None until the neighbour has said.
    owed: Option<u32>,
    most_owed: u32,
    fresh: BTreeSet<DocId>,
}

impl Freshness {
    pub fn update(&mut self, owed: u32, fresh: BTreeSet<DocId>) {
        *self = Freshness { owed: Some(owed), most_owed: if owed == 0 { 0 } else { self.most_owed.max(owed) }, fresh };
    }

    pub fn behind(&self) -> u32 {
        self.owed.unwrap_or(1).min(u32::MAX / 2)
    }

    pub fn behind_at_first(&self) -> u32 {
        self.most_owed.max(self.behind())
    }

    pub fn is_fresh(&self, doc: DocId) -> bool {
        self.behind() == 0 || self.fresh.contains(&doc)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Unsubscribed,
    /// What arrives still answers an older subscription, and may rest on changes that have died since.
    Asked,
    Fed,
}

#[derive(Default)]
pub struct Intake {
    pub serial: u32,
    pub stage: Stage,
    pub freshness: Freshness,
    /// The bases that are arriving, each with its final length.
    arriving: [Option<(DocId, NetChange, usize)>; 2],
}

impl Intake {
    pub fn reset(&mut self) {
        (self.stage, self.arriving) = (Stage::Unsubscribed, [None, None]);
        self.freshness.owed = None;
        self.freshness.fresh.clear();
    }

    pub fn begin_base(&mut self, lane: Lane, doc: DocId, change: NetChange, len: u32) -> Result<(), Garbage> {
        self.arriving[lane as usize] = Some((doc, change, len as usize));
        if len <= MAX_BASE_BYTES { Ok(()) } else { Err(Garbage) }
    }

    /// Returns the base if this piece completes it.
    pub fn add_piece(&mut self, lane: Lane, piece: &[u8]) -> Result<Option<(DocId, NetChange)>, Garbage> {
        let arriving = &mut self.arriving[lane as usize];
        let (_, change, len) = arriving.as_mut().ok_or(Garbage)?;
        let bytes = Arc::make_mut(&mut change.bytes);
        if bytes.capacity() - bytes.len() < piece.len() {
            // It doubles, but not past its final length.
            bytes.reserve_exact(bytes.len().min(*len - bytes.len()).max(piece.len()));
        }
        bytes.extend_from_slice(piece);
        let complete = change.bytes.len() >= *len;
        Ok(arriving.take_if(|_| complete).map(|(doc, change, _)| (doc, change)))
    }
}
