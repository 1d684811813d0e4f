//! The messages of a live WebSocket. `docs/api.md` says what each means.

use crate::ids::{Ids, Patch, Version};
use crate::problem::{Code, Problem};
use driftline_protocol::api::Reach;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FromClient {
    /// May be left out on a document's own socket.
    pub doc: Option<Arc<str>>,
    #[serde(flatten)]
    pub request: LiveRequest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum LiveRequest {
    Watch { open: Option<bool>, runs: Option<bool>, expects: Option<Vec<Ids>> },
    Unwatch,
    Edit { id: String, base: Option<Version>, patches: Vec<Patch> },
    Append { id: String, text: String },
    Recall { id: String },
    Await { ids: Ids, tag: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum FromPeer {
    Text {
        doc: Arc<str>,
        text: String,
        version: Version,
        confirmed: bool,
        markers: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        runs: Option<Vec<Ids>>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        lacks: Vec<Ids>,
    },
    Change {
        doc: Arc<str>,
        version: Version,
        patches: Vec<Patch>,
        ids: Option<Ids>,
        id: Option<String>,
        author: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        runs: Option<Vec<Ids>>,
    },
    Saved {
        doc: Arc<str>,
        id: String,
        version: Version,
        ids: Ids,
    },
    State {
        doc: Arc<str>,
        fresh: bool,
        confirmed: bool,
        reach: Option<Reach>,
    },
    Shown {
        tag: u64,
        at_micros: u64,
    },
    Error {
        doc: Option<Arc<str>>,
        id: Option<String>,
        code: Code,
        status: u16,
        detail: String,
    },
}

impl FromPeer {
    pub fn error(doc: Option<Arc<str>>, id: Option<String>, problem: Problem) -> FromPeer {
        FromPeer::Error { doc, id, code: problem.code, status: problem.status, detail: problem.detail }
    }
}
