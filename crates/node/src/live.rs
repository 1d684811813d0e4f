//! The messages of a live WebSocket. `docs/api.md` says what each means.

use crate::ids::{Ids, Patch, RevisionTag, RunTag};
use crate::passage::Passage;
use crate::problem::{Code, Problem};
use crate::schema;
use driftline_protocol::api::Reach;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::ToSchema;

/// One message of a client's.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Fields")]
pub struct FromClient {
    /// May be left out on a document's own socket.
    pub doc: Option<Arc<str>>,
    /// What is asked about that document.
    #[serde(flatten)]
    pub request: LiveRequest,
}

/// What a client can ask about a document.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum LiveRequest {
    /// Is answered with the text, and then every change.
    Watch {
        /// Whether the document catches up before others. True if left out.
        open: Option<bool>,
        /// Whether to be told the ids of the characters. False if left out.
        runs: Option<bool>,
        /// Ids that the client has seen. The answer says which of them this peer lacks.
        expects: Option<Vec<Ids>>,
        /// For an editor: answers at once, with text that may be old, where a read waits for an old disk to catch up.
        // Off, since a reader would take that text for the answer. Turn it on only to let somebody write meanwhile.
        // See journal/bugs/old-disk-passed-for-current.md.
        #[serde(skip_serializing_if = "Option::is_none")]
        even_if_old: Option<bool>,
    },
    /// Ends a watch.
    Unwatch,
    /// Asks for a watched document's `state` again, which shows that the peer and the socket still work.
    Ping,
    /// Applies patches, all or none.
    Edit {
        /// A retry with the same id takes effect once.
        id: String,
        /// The version that positions refer to. The current one, if none.
        base: Option<RevisionTag>,
        /// The only run in which it may take effect.
        run: Option<RunTag>,
        /// In order.
        patches: Vec<Patch>,
        /// What its author meant, if it was typed on an older text than its `base`.
        #[serde(skip_serializing_if = "Option::is_none")]
        passages: Option<Vec<Passage>>,
        /// It puts deleted text back, which another user may be doing too. `passages` take precedence.
        #[serde(skip_serializing_if = "Option::is_none")]
        undo: Option<bool>,
    },
    /// Adds text at the end.
    Append {
        /// A retry with the same id takes effect once.
        id: String,
        /// The only run in which it may take effect.
        run: Option<RunTag>,
        /// What to add.
        text: String,
    },
    /// Asks whether an edit was saved, and changes nothing.
    Recall {
        /// As the edit had it.
        id: String,
        /// The first run to which it may have been sent, if that is known.
        run: Option<RunTag>,
    },
    /// Asks to be told when an edit, from any peer, shows here.
    Await {
        /// The edit's.
        ids: Ids,
        /// Any number. It comes back in the answer.
        tag: u64,
    },
}

impl LiveRequest {
    /// The client's id, if this makes an edit.
    pub fn edit_id(&self) -> Option<&str> {
        match self {
            LiveRequest::Edit { id, .. } | LiveRequest::Append { id, .. } => Some(id),
            _ => None,
        }
    }
}

/// Any message of a client's. To read one as a tagged enum, serde would first buffer it, at up to sixty times its size.
#[derive(Deserialize)]
struct Fields {
    r#type: String,
    doc: Option<Arc<str>>,
    open: Option<bool>,
    runs: Option<bool>,
    expects: Option<Vec<Ids>>,
    even_if_old: Option<bool>,
    id: Option<String>,
    base: Option<RevisionTag>,
    run: Option<RunTag>,
    patches: Option<Vec<Patch>>,
    passages: Option<Vec<Passage>>,
    undo: Option<bool>,
    text: Option<String>,
    ids: Option<Ids>,
    tag: Option<u64>,
}

impl TryFrom<Fields> for FromClient {
    type Error = String;

    fn try_from(fields: Fields) -> Result<FromClient, String> {
        fn given<T>(name: &str, field: Option<T>) -> Result<T, String> {
            field.ok_or_else(|| format!("missing field `{name}`"))
        }
        let Fields {
            r#type,
            doc,
            open,
            runs,
            expects,
            even_if_old,
            id,
            base,
            run,
            patches,
            passages,
            undo,
            text,
            ids,
            tag,
        } = fields;
        let request = match &*r#type {
            "watch" => LiveRequest::Watch { open, runs, expects, even_if_old },
            "unwatch" => LiveRequest::Unwatch,
            "ping" => LiveRequest::Ping,
            "edit" if passages.is_some() && base.is_none() => return Err("an edit with passages needs a base".into()),
            "edit" => LiveRequest::Edit {
                id: given("id", id)?,
                base,
                run,
                patches: given("patches", patches)?,
                passages,
                undo,
            },
            "append" => LiveRequest::Append { id: given("id", id)?, run, text: given("text", text)? },
            "recall" => LiveRequest::Recall { id: given("id", id)?, run },
            "await" => LiveRequest::Await { ids: given("ids", ids)?, tag: given("tag", tag)? },
            _ => return Err("unknown `type`".into()),
        };
        Ok(FromClient { doc, request })
    }
}

/// One message to a client. Nothing is sent before it is on disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum FromPeer {
    /// The whole text, which replaces whatever the client had.
    Text {
        /// As the client named it.
        doc: Arc<str>,
        /// What it is called now, or was when it went to the trash.
        name: Arc<str>,
        /// Stands for the name in any request, whatever the document is called by then.
        identity: Arc<str>,
        /// All of it.
        text: String,
        /// Names this text.
        version: RevisionTag,
        /// False from a start until this peer has caught up with another member.
        confirmed: bool,
        /// How many deleted characters it still keeps.
        markers: u64,
        /// The peer's present run.
        run: RunTag,
        /// The ids of the text, from left to right, if the watch asked for them.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(nullable = false)]
        runs: Option<Vec<Ids>>,
        /// Those of the ids that the watch `expects` which this peer has not got, not even as deleted text.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        lacks: Vec<Ids>,
    },
    /// Turns the last version into this one.
    Change {
        /// As the client named it.
        doc: Arc<str>,
        /// Names the text after it.
        version: RevisionTag,
        /// In order.
        patches: Vec<Patch>,
        /// None if the copy was replaced as a whole, in catching up.
        ids: Option<Ids>,
        /// The client's, if the edit was made on this peer.
        id: Option<String>,
        /// The name of the peer that made it.
        author: Option<String>,
        /// The ids of the characters that are new, from left to right, if the watch asked for them.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(nullable = false)]
        runs: Option<Vec<Ids>>,
    },
    /// An edit is on disk.
    Saved {
        /// As the client named it.
        doc: Arc<str>,
        /// The client's.
        id: String,
        /// Names the text after it.
        version: RevisionTag,
        /// Name it for good, on every peer.
        ids: Ids,
        /// It has taken effect just now. If this was a retry, an earlier try may have too, on a disk that is gone.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        maybe_saved_before: bool,
    },
    /// How far a watched document can be relied on.
    State {
        /// As the client named it.
        doc: Arc<str>,
        /// What it is called now. Null while it is in the trash.
        name: Option<Arc<str>>,
        /// Caught up, and in contact.
        fresh: bool,
        /// False from a start until this peer has caught up with another member.
        confirmed: bool,
        /// How far this client's last edit to it has got.
        #[schema(schema_with = schema::one_or_none_of::<Reach>)]
        reach: Option<Reach>,
    },
    /// An awaited edit shows here.
    Shown {
        /// As the request had it.
        tag: u64,
        /// When, in Unix microseconds.
        at_micros: u64,
    },
    /// A request did not succeed.
    Error {
        /// If it named one.
        doc: Option<Arc<str>>,
        /// If it was an edit.
        id: Option<String>,
        /// For programs.
        code: Code,
        /// As in HTTP.
        status: u16,
        /// For people.
        detail: String,
        /// As in a [`Problem`].
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        maybe_saved_before: bool,
    },
}

impl FromPeer {
    /// The answer to a request that has met `problem`.
    pub fn error(doc: Option<Arc<str>>, id: Option<String>, problem: Problem) -> FromPeer {
        let Problem { code, status, detail, maybe_saved_before, .. } = problem;
        FromPeer::Error { doc, id, code, status, detail, maybe_saved_before }
    }
}
