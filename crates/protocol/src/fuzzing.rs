//! The one door through which the fuzz targets of `rigs/decoders` reach what is otherwise private.

pub use crate::ledger::Update;
pub use crate::peer::Examination;
pub use crate::peer::fuzzing::{Heard, open_parcel, seal_parcel};
pub use crate::store::fuzzing::{read_every_slot, reseal_blocks, reseal_log};

pub mod codec {
    pub use crate::codec::*;
}
