//! How versions, ids and patches are written in JSON. Numbers of 64 bits are strings there, which JavaScript keeps whole.

use driftline_protocol::api::{Revision, RunId};
use driftline_text::{Id, Span, Splice, StreamId};
use serde::{Deserialize, Serialize};
use utoipa::openapi::schema::{ArrayBuilder, ArrayItems};
use utoipa::openapi::{Object, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

/// Names one text of one document on one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(as = Version, value_type = String, pattern = "^[0-9a-f]{16}$")]
pub struct RevisionTag(pub Revision);

impl From<RevisionTag> for String {
    fn from(RevisionTag(revision): RevisionTag) -> String {
        format!("{:016x}", revision.0)
    }
}

impl TryFrom<String> for RevisionTag {
    type Error = &'static str;

    fn try_from(text: String) -> Result<RevisionTag, Self::Error> {
        u64::from_str_radix(&text, 16)
            .map(|number| RevisionTag(Revision(number)))
            .or(Err("not a version that a peer gave"))
    }
}

/// Names one run of one peer, which ends when that stops or sleeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(as = Run, value_type = String, pattern = "^[0-9a-f]{16}$")]
pub struct RunTag(pub RunId);

impl From<RunTag> for String {
    fn from(RunTag(run): RunTag) -> String {
        format!("{:016x}", run.0)
    }
}

impl TryFrom<String> for RunTag {
    type Error = &'static str;

    fn try_from(text: String) -> Result<RunTag, Self::Error> {
        u64::from_str_radix(&text, 16).map(|number| RunTag(RunId(number))).or(Err("not a run that a peer named"))
    }
}

/// Names a saved edit for good, on every peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{16}:[0-9]+:[0-9]+$")]
pub struct Ids(pub Span);

impl From<Ids> for String {
    fn from(Ids(Span { start, len }): Ids) -> String {
        format!("{:016x}:{}:{len}", start.stream.0, start.counter)
    }
}

impl TryFrom<String> for Ids {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Ids, Self::Error> {
        let parse = || {
            let (stream, rest) = text.split_once(':')?;
            let (counter, len) = rest.split_once(':')?;
            let start = Id { stream: StreamId(u64::from_str_radix(stream, 16).ok()?), counter: counter.parse().ok()? };
            Some(Ids(Span { start, len: len.parse().ok()? }))
        };
        parse().ok_or("ids are written STREAM:COUNTER:LENGTH")
    }
}

/// A position, how many code points to delete there, and what to insert.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch(pub usize, pub usize, pub String);

/// The derived schema would give all three the type of the first.
impl PartialSchema for Patch {
    fn schema() -> RefOr<Schema> {
        let fields = [Type::Integer, Type::Integer, Type::String].map(|kind| Schema::from(Object::with_type(kind)));
        ArrayBuilder::new().prefix_items(fields).items(ArrayItems::False).min_items(Some(3)).into()
    }
}

impl ToSchema for Patch {}

impl From<Patch> for Splice {
    fn from(Patch(position, deleted, inserted): Patch) -> Splice {
        Splice { position, deleted, inserted: inserted.into() }
    }
}

impl From<Splice> for Patch {
    fn from(splice: Splice) -> Patch {
        Patch(splice.position, splice.deleted, splice.inserted.into())
    }
}
