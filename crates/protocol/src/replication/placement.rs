//! What is new about a paste that has died and been issued again. It goes apart, so that the rest need not begin again.

use crate::change::{Change, DocId, Index, highest_typed_clock};
use crate::codec::{ChangeDecoder, Malformed};
use crate::config::Limits;
use driftline_text::{Edit, Id};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Placement {
    basis: Index,
    /// Those of its first insert.
    anchor: Option<Id>,
    clock: u64,
}

impl Placement {
    /// Gives it to the change, and returns what that had.
    pub fn swap(mut self, change: &mut Change) -> Placement {
        std::mem::swap(&mut self.basis, &mut change.basis);
        let first = change.edits.iter_mut().find(|edit| matches!(edit, Edit::Insert { .. }));
        if let Some(Edit::Insert { anchor, clock, .. }) = first {
            std::mem::swap(&mut self.anchor, anchor);
            std::mem::swap(&mut self.clock, clock);
        }
        self
    }

    /// The change that `bytes` are the rest of, for a peer that has `read` so far.
    pub fn complete(self, bytes: &[u8], read: Index, limits: &Limits) -> Result<Change, Malformed> {
        let mut decoded = Vec::new();
        ChangeDecoder::new(limits.unpacked_batch_bytes).decode(bytes, |_| DocId(0), &mut decoded)?;
        let [(_, mut change)] = <[_; 1]>::try_from(decoded).map_err(|_| Malformed)?;
        self.swap(&mut change);
        if self.clock <= highest_typed_clock(read).min(u64::MAX / 2) { Ok(change) } else { Err(Malformed) }
    }
}
