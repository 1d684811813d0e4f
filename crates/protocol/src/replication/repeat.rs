//! Sparing a large change a second crossing.
//!
//! A peer that has subscribed afresh ignores whatever was already on its way, and the new feed sends that again. Every
//! claim in the fleet has that effect, so a change that takes longer to cross than claims take to come would never count.
//! The receiver therefore keeps a large change that it has ignored, and a sender that comes to send the very same one
//! says only that.

use crate::change::{Change, DocId};
use crate::codec::write_change;
use crate::config::Limits;

/// What a sender remembers of the last large change on its link.
#[derive(Default)]
pub struct LastSent(Option<(DocId, blake3::Hash)>);

impl LastSent {
    /// To be asked of every change that goes. The answer is never yes twice in a row, in case the copy is gone.
    pub fn is_repeated_by(&mut self, doc: DocId, change: &Change, limits: &Limits) -> bool {
        if !is_large(change, limits) {
            return false;
        }
        let mut record = Vec::new();
        write_change(&mut record, change);
        let sent = Some((doc, blake3::hash(&record)));
        let is_repeat = self.0 == sent;
        self.0 = sent.filter(|_| !is_repeat);
        is_repeat
    }
}

/// The last large change on a link, if its receiver ignored it.
#[derive(Default)]
pub struct LastIgnored(Option<(DocId, Change)>);

impl LastIgnored {
    pub fn note_ignored(&mut self, doc: DocId, change: Change, limits: &Limits) {
        if is_large(&change, limits) {
            self.0 = Some((doc, change));
        }
    }

    pub fn note_taken(&mut self, change: &Change, limits: &Limits) {
        self.0.take_if(|_| is_large(change, limits));
    }

    pub fn take(&mut self) -> Option<(DocId, Change)> {
        self.0.take()
    }
}

fn is_large(change: &Change, limits: &Limits) -> bool {
    change.unpacked_bytes() > limits.small_change_bytes
}
