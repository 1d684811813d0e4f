//! The entries of Raft's log.
//!
//! What the council's `leader` proposes by itself is a variant of [`Record`], and `apply` says what it does. What a peer
//! or an operator asks for is a [`Motion`](super::Motion), and needs no new record.

use super::checkpoint::Checkpoint;
use super::epoch::Extent;
use super::position::Age;
use super::state::Ledger;
use super::table::AckTable;
use super::warrant::MotionBatch;
use crate::change::Index;
use crate::codec::encode_version;
use crate::identity::PeerId;
use crate::time::Wall;
use driftline_text::Version;
use serde::{Deserialize, Serialize};

/// A record, with who proposed it and when.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub leader: PeerId,
    pub age: Age,
    pub wall: Wall,
    pub record: Record,
}

/// What an entry asks the ledger to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Says only who leads, and how old the fleet is.
    Tick,
    Checkpoint(CheckpointProposal),
    MotionBatch(MotionBatch),
    /// Differs from the last list by one voter, so that any two majorities overlap.
    Voters(Vec<PeerId>),
    /// Applies the policy for silence.
    Review,
    /// The leader lacks these `ids` of the cut of checkpoint `after`, and nobody has them to give.
    WriteOff {
        after: Index,
        #[serde(with = "super::packed")]
        ids: Version,
    },
    /// These members, whom the policy has warned, say that they are catching up.
    CatchingUp(Vec<PeerId>),
    /// The fleet's first leader runs on a test's fast clock. Only such a fleet ages faster than real time.
    ForTests,
    /// A [`Record::WriteOff`] that says how much it takes. Only older builds propose the other.
    MeasuredWriteOff {
        after: Index,
        #[serde(with = "super::packed")]
        ids: Version,
        extent: Extent,
    },
}

/// A checkpoint, as the leader proposes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointProposal {
    /// The checkpoint that it follows, against whose cut its own is coded.
    pub after: Index,
    pub(super) cut: Vec<u8>,
    /// The least that any voter behind the cut had read of the ledger.
    pub(super) read: Index,
    /// Only its rows are used. The times are worked out when it is applied.
    pub(super) rows: AckTable,
    pub(super) stable: Index,
    pub(super) stable_cut: StableCut,
}

/// The cut of the checkpoint that a proposal calls stable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum StableCut {
    Unchanged,
    OfNewest,
    /// Only voters keep the checkpoints in between.
    Coded(Vec<u8>),
}

impl Ledger {
    /// A checkpoint to follow the newest. `cut` comes from votes that had all read as far as `read`.
    pub(crate) fn propose(
        &self,
        cut: &Version,
        read: Index,
        rows: &[Index],
        stable: &Checkpoint,
    ) -> CheckpointProposal {
        let stable_cut = match stable.index {
            index if index == self.stable.index => StableCut::Unchanged,
            index if index == self.newest.index => StableCut::OfNewest,
            _ => StableCut::Coded(encode_version(&stable.cut, &self.newest.cut)),
        };
        let (cut, rows) = (encode_version(cut, &self.newest.cut), AckTable::default().next(rows, None, Age::default()));
        CheckpointProposal { after: self.newest.index, cut, read, rows, stable: stable.index, stable_cut }
    }
}
