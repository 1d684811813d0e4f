//! What a thin copy or a summary knows of the markers that it lacks.

use crate::Error;
use crate::bytes::{Reader, put_varint};
use crate::fingerprint::Fingerprint;

/// Bytes may claim any number. The count stops here, so that sums of it cannot overflow.
const MOST_DROPPED: u64 = 1 << 40;

/// The markers that thinning has taken out.
#[derive(Clone, Copy, Default)]
pub struct Dropped {
    pub count: u64,
    pub fingerprint: Fingerprint,
}

impl Dropped {
    pub fn and(self, other: Dropped) -> Dropped {
        Dropped {
            count: self.count.saturating_add(other.count).min(MOST_DROPPED),
            fingerprint: self.fingerprint + other.fingerprint,
        }
    }

    pub fn write(self, out: &mut Vec<u8>) {
        [self.count, self.fingerprint.0.into()].into_iter().for_each(|number| put_varint(out, number));
    }

    pub fn read(reader: &mut Reader) -> Result<Dropped, Error> {
        Ok(Dropped { count: reader.varint()?.min(MOST_DROPPED), fingerprint: Fingerprint(reader.varint()? as u32) })
    }
}
