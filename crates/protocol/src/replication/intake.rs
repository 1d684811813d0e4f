//! The receiving end of a feed: whether this peer is subscribed, and the bases that are arriving.
//!
//! Documents are taken only in answer to the newest subscription.

use super::access::DocAccess;
use super::freshness::Freshness;
use super::leads::LeadIntake;
use super::message::{Garbage, Resumable, TransferLane};
use super::repeat::LastIgnored;
use crate::catch_up::{Fingerprint, NetChange, Unfit};
use crate::change::{DocId, Index};
use crate::time::Time;
use std::sync::Arc;
use std::time::Duration;

/// Twice the longest text that a client may write, and it is only allocated as it arrives.
const MAX_BASE_BYTES: u32 = 1 << 30;

/// A base that does not fit is asked for whole, and that fits if the sender is sound. If more fail in a row than chance would
/// explain, the pauses between subscriptions double, up to an hour or so.
const PROMPT_REFUSALS: u32 = 4;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 12;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Unsubscribed,
    /// What arrives still answers an older subscription, and may rest on changes that have died since.
    Asked,
    Fed,
}

/// A base of which some pieces have come.
struct Arriving {
    doc: DocId,
    change: NetChange,
    final_len: usize,
    resumable: Option<Resumable>,
    began: Time,
}

#[derive(Default)]
pub struct Intake {
    pub serial: u32,
    pub stage: Stage,
    pub freshness: Freshness,
    /// It does not subscribe again before this.
    pub ask_at: Time,
    /// How many bases in a row did not fit.
    refusals: u32,
    pub last_large: LastIgnored,
    /// A preview has come by another link since this one subscribed. It may have hidden from the journal what this neighbour
    /// has sent, so the markers are known to be here only as far as this checkpoint.
    pub(super) whole_up_to: Option<Index>,
    pub(super) leads: LeadIntake,
    arriving: [Option<Arriving>; 2],
}

impl Intake {
    pub fn reset(&mut self) {
        (self.stage, self.arriving) = (Stage::Unsubscribed, [None, None]);
        self.leads = LeadIntake::default();
        self.freshness.forget();
    }

    /// Then the neighbour has read as far as this peer, and found no fork.
    pub fn is_fed(&self) -> bool {
        self.stage == Stage::Fed
    }

    pub fn is_idle(&self) -> bool {
        self.is_fed() && self.arriving.iter().all(Option::is_none)
    }

    /// The peer has put a base in place, or could not.
    pub fn note_installed(&mut self, result: Result<(), Unfit>, docs: &mut DocAccess) {
        match result {
            Ok(()) => self.refusals = 0,
            Err(Unfit) => self.refuse_base(docs),
        }
    }

    /// Another neighbour has brought a preview of a document that is at this `level`.
    pub fn note_preview(&mut self, level: Index) {
        self.whole_up_to = Some(self.whole_up_to.map_or(level, |earlier| earlier.min(level)));
    }

    /// Whether the neighbour, which takes this peer to hold `checkpoint`, may be counting on markers that never came.
    pub(super) fn is_overrated(&self, checkpoint: Index) -> bool {
        self.whole_up_to.is_some_and(|whole| whole < checkpoint)
    }

    pub fn keeps_refusing(&self) -> bool {
        self.refusals >= PROMPT_REFUSALS && self.stage != Stage::Fed
    }

    pub fn check_invariants(&self) {
        let has_base = self.arriving.iter().any(Option::is_some);
        assert!(self.is_fed() || !has_base, "a base is taken only in answer to the current subscription");
        assert!(self.stage == Stage::Unsubscribed || self.serial > 0, "a subscription has a number");
    }

    fn refuse_base(&mut self, docs: &mut DocAccess) {
        docs.counts().bump("unfit base");
        self.refusals += 1;
        if let Some(doublings) = self.refusals.checked_sub(PROMPT_REFUSALS) {
            self.ask_at = docs.now() + FIRST_PAUSE * (1 << doublings.min(MAX_DOUBLINGS));
        }
        self.reset();
    }

    pub fn begin_base(
        &mut self,
        lane: TransferLane,
        doc: DocId,
        mut change: NetChange,
        len: u32,
        resumable: Option<Resumable>,
        docs: &mut DocAccess,
    ) -> Result<(), Garbage> {
        if let Some(Resumable { fingerprint, skipped }) = resumable.filter(|resumable| resumable.skipped > 0) {
            let Some(bytes) = docs.partial_base(fingerprint, skipped as usize) else {
                // The next subscription does not name it.
                self.reset();
                return Ok(());
            };
            change.bytes = bytes.into();
        }
        let arriving = Arriving { doc, change, final_len: len as usize, resumable, began: docs.now() };
        self.arriving[lane as usize] = Some(arriving);
        if len <= MAX_BASE_BYTES { Ok(()) } else { Err(Garbage) }
    }

    /// When the oldest base that is still incomplete began to arrive.
    pub fn receiving_since(&self) -> Option<Time> {
        self.arriving.iter().flatten().map(|base| base.began).min()
    }

    /// Returns the base if this piece completes it.
    pub fn add_piece(
        &mut self,
        lane: TransferLane,
        piece: &[u8],
        docs: &mut DocAccess,
    ) -> Result<Option<(DocId, NetChange)>, Garbage> {
        let arriving = &mut self.arriving[lane as usize];
        let Arriving { change, final_len: len, resumable, .. } = arriving.as_mut().ok_or(Garbage)?;
        let bytes = Arc::make_mut(&mut change.bytes);
        if bytes.len() + piece.len() > *len {
            return Err(Garbage);
        }
        if bytes.capacity() - bytes.len() < piece.len() {
            // It doubles, but not past its final length.
            bytes.reserve_exact(bytes.len().min(*len - bytes.len()).max(piece.len()));
        }
        bytes.extend_from_slice(piece);
        let complete = change.bytes.len() >= *len;
        match *resumable {
            Some(Resumable { fingerprint, .. }) if !complete => {
                docs.keep_partial_base(fingerprint, change.at.index, &change.bytes);
            }
            Some(Resumable { fingerprint, skipped }) => {
                docs.forget_partial_base(fingerprint);
                // A damaged log may have lost some of the first part.
                if skipped > 0 && Fingerprint::of(&change.bytes) != fingerprint {
                    self.reset();
                    return Ok(None);
                }
            }
            None => {}
        }
        Ok(arriving.take_if(|_| complete).map(|base| (base.doc, base.change)))
    }
}
