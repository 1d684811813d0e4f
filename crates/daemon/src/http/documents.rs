//! Reading and editing documents.

use super::names::{Filed, name_and_identity};
use super::people::Claim;
use super::roles::Caller;
use super::{Answer, App, Body};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use driftline_node::ids::{Ids, Patch, RevisionTag, RunTag};
use driftline_node::passage::Passage;
use driftline_node::problem::Code;
use driftline_node::schema;
use driftline_protocol::Conflicts;
use driftline_protocol::Recent;
use driftline_protocol::api::{self, Comparison, Reach, Reply, Request};
use driftline_protocol::change::Index;
use driftline_protocol::identity::PeerId;
use driftline_protocol::naming::pinned;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct Named {
    /// The document's name or identity, percent-encoded.
    #[param(value_type = String)]
    pub name: Arc<str>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Listed {
    pub name: String,
    /// Stands for the name in any request, whatever the document is called by then.
    pub identity: String,
    pub version: RevisionTag,
    pub live_bytes: u64,
    pub markers: u64,
    /// When it was last edited, by anyone, on this peer's clock. It can be a few minutes late.
    pub changed: u64,
    /// Those that nobody has settled.
    pub conflicts: usize,
}

/// List the documents
#[utoipa::path(get, path = "/v1/docs", responses((status = OK, body = [Listed])))]
pub(super) async fn list(State(app): State<App>) -> Answer<Vec<Listed>> {
    let (conflicts, mut listings) =
        app.engine.inspect(|node| Ok((Conflicts(&mut node.peer).count_each()?, node.peer.documents()?))).await?;
    listings.sort_by(|a, b| a.name.cmp(&b.name));
    let listed = listings.into_iter().map(|it| Listed {
        name: it.name.to_string(),
        identity: pinned(&it.identity).into(),
        version: RevisionTag(it.revision),
        live_bytes: it.live_bytes,
        markers: it.markers,
        changed: it.changed.unix_seconds,
        conflicts: conflicts.get(&it.name).copied().unwrap_or(0),
    });
    Ok(Json(listed.collect()))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Created {
    pub name: String,
    /// Stands for the name in any request, whatever the document is called by then.
    pub identity: String,
    /// The peer's present run, for an edit to name.
    pub run: RunTag,
    /// It is in the trash, where only its identity leads.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trashed: bool,
}

/// Create a document, if it is missing
#[utoipa::path(put, path = "/v1/docs/{name}", params(Named), responses((status = OK, body = Created)))]
pub(super) async fn create(State(app): State<App>, Path(Named { name }): Path<Named>) -> Answer<Created> {
    super::files::require_no_file(&app, &name).await?;
    let known = match app.engine.request(Request::Create { doc: name }).await? {
        Reply::Filed(mut docs) => docs.remove(0),
        other => unreachable!("a creation was answered with {other:?}"),
    };
    let (trashed, Filed { name, identity }) = (known.is_trashed, known.into());
    let run = app.engine.glance(|node| Ok(RunTag(node.peer.run()))).await?;
    Ok(Json(Created { name, identity, run, trashed }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Document {
    /// What it is called now. Null while it is in the trash.
    pub name: Option<String>,
    pub identity: String,
    pub text: String,
    pub version: RevisionTag,
    /// False from a start until this peer has caught up with another member.
    pub confirmed: bool,
    pub markers: u64,
    /// Caught up, and in contact.
    pub fresh: bool,
}

/// Read a document
#[utoipa::path(get, path = "/v1/docs/{name}", params(Named), responses((status = OK, body = Document)))]
pub(super) async fn read(State(app): State<App>, Path(Named { name }): Path<Named>) -> Answer<Document> {
    // Asked first, so that an old text is never called fresh.
    let doc = name.clone();
    let fresh = app.engine.glance(move |node| Ok(node.peer.is_fresh(&doc))).await?;
    match app.engine.request(Request::Read { doc: name }).await? {
        Reply::Text { doc, text, revision, markers, confirmed, .. } => {
            let (name, identity) = name_and_identity(doc);
            Ok(Json(Document { name, identity, text, version: RevisionTag(revision), confirmed, markers, fresh }))
        }
        other => unreachable!("a read was answered with {other:?}"),
    }
}

/// Which edits a text was made of. Unlike a version, it means the same on every peer and after a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Edition {
    /// More may be added, such as those of an edit that was made to this text.
    pub ids: Vec<Ids>,
    /// How far the peer had read the ledger.
    pub read: u64,
    /// The newest checkpoint that the text held.
    pub held: u64,
    /// The term in which that was agreed. It tells it from a checkpoint of the same number in another history.
    pub term: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Compare {
    pub earlier: Option<Edition>,
    /// Whether to answer with the ids of the text too.
    #[serde(default)]
    pub runs: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Compared {
    /// What it is called now. Null while it is in the trash.
    pub name: Option<String>,
    pub identity: String,
    pub text: String,
    /// The ids of its characters, from left to right, if they were asked for.
    pub runs: Vec<Ids>,
    pub version: RevisionTag,
    pub confirmed: bool,
    pub fresh: bool,
    pub edition: Edition,
    /// The earlier edition's ids that have not got here, and may yet.
    pub lacks: Vec<Ids>,
    /// The fleet has since given the document up, or written off some of those edits.
    pub discarded: bool,
    /// If this copy has not passed that edition's checkpoint: its text without what was typed here since the start.
    pub older_text: Option<String>,
}

/// Read a document, and learn whether it has all that an earlier text had
#[utoipa::path(
    post, path = "/v1/docs/{name}/compare", params(Named), request_body = Compare,
    responses((status = OK, body = Compared))
)]
pub(super) async fn compare(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Body(Compare { earlier, runs: wants_runs }): Body<Compare>,
) -> Answer<Compared> {
    let earlier = earlier.map(|Edition { ids, read, held, term }| api::Edition {
        ids: ids.into_iter().map(|ids| ids.0).collect(),
        read: Index(read),
        held: Index(held),
        term,
    });
    let compared = app.engine.inspect(move |node| {
        let Comparison { text, runs, revision, edition, lacks, discarded, older_text } =
            node.peer.compare(&name, earlier.as_ref())?;
        let runs = if wants_runs { runs } else { Vec::new() };
        let [ids, lacks, runs] = [edition.ids, lacks, runs].map(|spans| spans.into_iter().map(Ids).collect());
        let edition = Edition { ids, read: edition.read.0, held: edition.held.0, term: edition.term };
        let (confirmed, fresh) = (node.peer.is_confirmed_in(&name), node.peer.is_fresh(&name));
        let (name, identity) = name_and_identity(node.peer.known(&name).expect("it has just been read"));
        Ok(Compared {
            name,
            identity,
            text,
            runs,
            version: RevisionTag(revision),
            confirmed,
            fresh,
            edition,
            lacks,
            discarded,
            older_text,
        })
    });
    compared.await.map(Json)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Edit {
    /// A retry with the same id within 24 hours takes effect once.
    pub id: String,
    /// The version that positions refer to. The current one, if none.
    pub base: Option<RevisionTag>,
    /// The only run of the peer in which it may take effect.
    #[schema(nullable = false)]
    pub run: Option<RunTag>,
    pub patches: Vec<Patch>,
    /// For an edit that was made to an older text, and then placed by ids: how its author wants the text to read.
    /// It needs a `base`.
    #[schema(nullable = false)]
    pub passages: Option<Vec<Passage>>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Append {
    /// A retry with the same id within 24 hours takes effect once.
    pub id: String,
    /// The only run of the peer in which it may take effect.
    #[schema(nullable = false)]
    pub run: Option<RunTag>,
    pub text: String,
    /// Whether to end the document's last line first, if that is open.
    #[serde(default)]
    pub own_line: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Saved {
    pub version: RevisionTag,
    pub ids: Ids,
    /// It has taken effect just now. If this was a retry, an earlier try may have too, on a disk that is gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub maybe_saved_before: bool,
}

/// Apply patches, all or none. Answers once they are on disk
#[utoipa::path(
    post, path = "/v1/docs/{name}/edits", params(Named), request_body = Edit, responses((status = OK, body = Saved))
)]
pub(super) async fn edit(
    State(app): State<App>,
    Extension(caller): Extension<Caller>,
    Path(named): Path<Named>,
    Body(edit): Body<Edit>,
) -> Answer<Saved> {
    let (base, patches) = (edit.base.map(|base| base.0), edit.patches.into_iter().map(Into::into).collect());
    let (doc, id) = (named.name, edit.id);
    let claim = Claim::of(&app.engine, &caller, doc.clone(), &id).await;
    let request = match edit.passages {
        None => Request::Edit { doc, id, base, patches },
        Some(passages) => {
            let base = base.ok_or_else(|| Code::Malformed.because("an edit with passages needs a base"))?;
            Request::LateEdit { doc, id, base, patches, passages: passages.into_iter().map(Into::into).collect() }
        }
    };
    save(app.clone(), edit.run, request).await.inspect(|saved| app.credits.note(claim, saved.ids.0))
}

/// Add text at the end. Answers once it is on disk
#[utoipa::path(
    post, path = "/v1/docs/{name}/append", params(Named), request_body = Append, responses((status = OK, body = Saved))
)]
pub(super) async fn append(
    State(app): State<App>,
    Extension(caller): Extension<Caller>,
    Path(named): Path<Named>,
    Body(it): Body<Append>,
) -> Answer<Saved> {
    let (doc, Append { id, run, text, own_line }) = (named.name, it);
    let claim = Claim::of(&app.engine, &caller, doc.clone(), &id).await;
    let request = if own_line { Request::AppendLines { doc, id, text } } else { Request::Append { doc, id, text } };
    save(app.clone(), run, request).await.inspect(|saved| app.credits.note(claim, saved.ids.0))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Recall {
    /// The client's id for the edit.
    id: String,
    /// The first run to which it may have been sent, if that is known.
    #[param(value_type = Option<String>)]
    run: Option<RunTag>,
}

/// Ask whether an edit was saved, without sending it
#[utoipa::path(get, path = "/v1/docs/{name}/edits", params(Named, Recall), responses((status = OK, body = Saved)))]
pub(super) async fn recall(
    State(app): State<App>,
    Path(named): Path<Named>,
    Query(it): Query<Recall>,
) -> Answer<Saved> {
    save(app, it.run, Request::Recall { doc: named.name, id: it.id }).await
}

pub(super) async fn save(app: App, run: Option<RunTag>, request: Request) -> Answer<Saved> {
    match app.engine.request(request.in_run(run.map(|run| run.0))).await? {
        Reply::Saved { revision, ids, maybe_saved_before } => {
            Ok(Json(Saved { version: RevisionTag(revision), ids: Ids(ids), maybe_saved_before }))
        }
        other => unreachable!("an edit was answered with {other:?}"),
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Authors {
    pub version: RevisionTag,
    /// An author's name and a length, covering the text in order. A person's is "PERSON on PEER".
    pub runs: Vec<(String, usize)>,
}

/// Who wrote what
#[utoipa::path(get, path = "/v1/docs/{name}/authors", params(Named), responses((status = OK, body = Authors)))]
pub(super) async fn authors(State(app): State<App>, Path(Named { name }): Path<Named>) -> Answer<Authors> {
    let credits = app.credits.clone();
    let authors = app.engine.inspect(move |node| {
        let ((revision, by_peer), names) = (node.peer.authors(&name)?, credits.read(node, &name));
        let mut runs = Vec::from_iter(by_peer.into_iter().map(|(author, len)| ((author, None), len)));
        if !names.typists.is_empty() {
            runs.clear();
            let identity = Recent::identity_of(&mut node.peer, &name)?;
            for ids in node.peer.peek_ids(&identity)? {
                let (author, stretches) = (PeerId::author_of(ids.start.stream), names.typists.stretches(ids));
                runs.extend(stretches.into_iter().map(|(len, typist)| ((author, typist), len as usize)));
            }
        }
        let runs = runs.chunk_by(|a, b| a.0 == b.0).map(|same| {
            let (author, typist) = same[0].0;
            (names.label(&node.name_of(author), typist), same.iter().map(|it| it.1).sum())
        });
        let runs = runs.collect();
        Ok(Authors { version: RevisionTag(revision), runs })
    });
    authors.await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichEdit {
    #[param(value_type = String)]
    ids: Ids,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// Whether a read here would include it.
    pub shown: bool,
    #[schema(schema_with = schema::one_of::<Reach>)]
    pub reach: Reach,
}

/// How far an edit has got
#[utoipa::path(get, path = "/v1/docs/{name}/reach", params(Named, WhichEdit), responses((status = OK, body = Progress)))]
pub(super) async fn reach(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Query(WhichEdit { ids: Ids(ids) }): Query<WhichEdit>,
) -> Answer<Progress> {
    let progress =
        app.engine.inspect(move |it| Ok(Progress { shown: it.peer.shows(&name, ids), reach: it.peer.reach(ids) }));
    progress.await.map(Json)
}
