//! A job that [prepares](super::preparing) a compaction.

use super::segments::NewSegment;
use super::summaries::Summaries;
use crate::job::Pending;
use crate::time::Time;
use driftline_text::Version;
use std::sync::Arc;

pub(super) struct Preparation {
    pub cut: Arc<Version>,
    /// Of the journal's changes within that cut.
    pub hash: blake3::Hash,
    pub result: Pending<(Vec<NewSegment>, Summaries)>,
    /// When a poll first found it so.
    pub done: Option<Time>,
}
