//! Getting a cut across that would take a thin link longer than a contact may last.
//!
//! No ledger update or subscription can do without one. So the parent first brings the child's [`CutLog`](crate::catch_up::CutLog) up to its own,
//! and both then code against that: `Offer` down, `Has` up, `Rest` and its pieces down, `Taken` up. Until then neither
//! mentions a cut.

use super::access::DocAccess;
use super::context::LinkContext;
use super::link::{CommonCuts, Link};
use super::message::{CutsMessage, Garbage, Have, Message};
use crate::codec::encode_version;
use crate::config::Thresholds;
use crate::ledger::Ledger;
use driftline_text::Version;

/// In a cut that stands alone, roughly.
const BYTES_PER_STREAM: usize = 10;

impl Link {
    /// Does this end's next step, if there is one.
    pub(super) fn agree_on_cuts(&mut self, ledger: Option<&Ledger>, cx: &mut LinkContext) {
        if !self.trust.is_believed() {
            return;
        }
        self.batcher.follow_rate(cx.network);
        let Thresholds { piece_bytes, lone_cut_bytes, .. } = *cx.docs.thresholds();
        let long_bytes = self.batcher.long_bytes.min(lone_cut_bytes);
        self.common_cuts = match (std::mem::take(&mut self.common_cuts), ledger.map(|it| &it.newest().cut)) {
            (CommonCuts::Undecided, Some(cut)) => {
                if !self.upward && self.batcher.is_thin() && cut.stream_count() * BYTES_PER_STREAM > long_bytes {
                    self.send(&Message::Cuts(CutsMessage::Offer), cx);
                    CommonCuts::Offered
                } else {
                    CommonCuts::Needless
                }
            }
            (CommonCuts::Answered(theirs), Some(cut)) => {
                let (log, cuts) = cx.docs.follow_cut(self.key, cut, long_bytes);
                let is_shared = theirs == log.prefix() || theirs.begins(log.bytes());
                let (skipped, len) = (if is_shared { theirs.len } else { 0 }, log.bytes().len());
                cx.docs.counts().bump(if skipped > 0 { "log of cuts resumed" } else { "log of cuts begun" });
                self.send(&Message::Cuts(CutsMessage::Rest { skipped, len }), cx);
                for piece in log.bytes()[skipped..].chunks(piece_bytes) {
                    self.send(&Message::Cuts(CutsMessage::Piece(piece)), cx);
                }
                self.batcher.know_cuts(&cuts);
                CommonCuts::Sent(cuts)
            }
            (CommonCuts::Asked(log), _) => {
                self.send(&Message::Cuts(CutsMessage::Has(log.prefix())), cx);
                CommonCuts::Awaited(log)
            }
            (CommonCuts::Arrived(cuts), _) => {
                self.send(&Message::Cuts(CutsMessage::Taken), cx);
                self.batcher.know_cuts(&cuts);
                CommonCuts::Agreed
            }
            (same, _) => same,
        };
    }

    /// A neighbour that is not believed cannot answer, and is told the ledger all the same.
    pub(super) fn may_mention_cuts(&self) -> bool {
        matches!(self.common_cuts, CommonCuts::Needless | CommonCuts::Sent(_) | CommonCuts::Agreed)
            || !self.trust.is_believed()
    }

    /// What a subscription says that this peer has. After a long absence, the log's last cut has most of the streams that
    /// are new since the `held` one, and spares spelling them out.
    pub(super) fn code_have(&mut self, have: Version, held: &Version) -> Have {
        match self.common_cuts {
            CommonCuts::Sent(_) | CommonCuts::Agreed => Have::AsACut(self.batcher.code_cut(&have.into())),
            _ => Have::AgainstHeld(encode_version(&have, held)),
        }
    }

    pub(super) fn hear_of_cuts(&mut self, message: CutsMessage, docs: &mut DocAccess) -> Result<(), Garbage> {
        let state = match (std::mem::take(&mut self.common_cuts), message) {
            // Between two removed peers neither is the parent, and the lower number's offer stands.
            (state @ CommonCuts::Offered, CutsMessage::Offer) if docs.me() < self.neighbour => state,
            (CommonCuts::Undecided | CommonCuts::Offered | CommonCuts::Needless, CutsMessage::Offer) => {
                CommonCuts::Asked(docs.cut_log(self.key))
            }
            (CommonCuts::Offered, CutsMessage::Has(theirs)) => CommonCuts::Answered(theirs),
            (CommonCuts::Awaited(mut log), CutsMessage::Rest { skipped, len }) => {
                if skipped == 0 {
                    docs.clear_cut_log(&mut log);
                }
                CommonCuts::Arriving(log, len)
            }
            (CommonCuts::Arriving(mut log, len), CutsMessage::Piece(bytes)) => {
                docs.add_to_cut_log(&mut log, bytes);
                CommonCuts::Arriving(log, len)
            }
            (CommonCuts::Sent(cuts), CutsMessage::Taken) => {
                cuts.into_iter().for_each(|cut| self.live.cuts.know(cut));
                CommonCuts::Agreed
            }
            _ => return Err(Garbage),
        };
        self.common_cuts = match state {
            CommonCuts::Arriving(log, len) if log.bytes().len() >= len => {
                let (cuts, _) = log.cuts()?;
                cuts.iter().for_each(|cut| self.live.cuts.know(cut.clone()));
                CommonCuts::Arrived(cuts)
            }
            state => state,
        };
        Ok(())
    }
}
