//! Has serde write a version in the codec's form, which names each stream once rather than with every span.

use crate::codec::{decode_version, encode_version};
use driftline_text::Version;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

pub(crate) fn serialize<S: Serializer>(version: &Version, serializer: S) -> Result<S::Ok, S::Error> {
    encode_version(version, &Version::default()).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Version, D::Error> {
    decode_version(&Vec::deserialize(deserializer)?, &Version::default()).map_err(D::Error::custom)
}
