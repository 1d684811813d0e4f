//! The ids that an epoch records, as the ledger keeps them, which is for ever.

use crate::codec::{decode_version, encode_version};
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// In a small fleet a removal has a span for each of a few hundred starts. One takes eight bytes like this, rather than 24.
/// It is stored, sent and hashed as the list of its spans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Version", into = "Version")]
pub(super) struct HeldIds(Option<Arc<[u8]>>);

impl HeldIds {
    pub fn unpack(&self) -> Version {
        // Only a forger can list more ids than the codec reads.
        self.0.as_ref().and_then(|bytes| decode_version(bytes, &Version::default()).ok()).unwrap_or_default()
    }
}

impl From<Version> for HeldIds {
    fn from(ids: Version) -> HeldIds {
        HeldIds((!ids.is_empty()).then(|| encode_version(&ids, &Version::default()).into()))
    }
}

impl From<HeldIds> for Version {
    fn from(held: HeldIds) -> Version {
        held.unpack()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::encode;
    use driftline_text::{Span, StreamId};

    #[test]
    fn it_keeps_the_bytes_of_its_spans_in_a_third_of_their_memory() {
        let span = |start: u32| Span::new(StreamId::grouped(start as u16 / 30, 7, start), 0..u64::from(start) + 1);
        let spans = Vec::from_iter((0..150).map(span));
        let held: HeldIds = postcard::from_bytes(&encode(&spans)).unwrap();
        assert_eq!(encode(&held), encode(&spans));
        assert!(3 * held.0.unwrap().len() <= size_of_val(&spans[..]));
    }
}
