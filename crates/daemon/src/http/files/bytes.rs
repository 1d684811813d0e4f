//! Attachments' bytes, in and out. Neither way is a file ever held in memory.

use super::{AtPath, File, Meaning, blob_of, describe, last_part, parse_hash};
use crate::http::{Answer, App};
use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use driftline_attachments::catalog::IfTaken;
use driftline_attachments::driver::{Added, Uploaded};
use driftline_attachments::{Blob, RANGE_BYTES};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::{Rejection, Reply, Request};
use driftline_protocol::change::MAX_NAME_BYTES;
use futures_util::{StreamExt, TryStreamExt, stream};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use utoipa::{IntoParams, ToSchema};

/// So much is read and verified at a time.
const READ_BYTES: u64 = 16 * RANGE_BYTES;
/// The kinds that a browser only draws. It would run an SVG or a page, so all others are plain bytes.
const KINDS: [(&str, &str); 7] = [
    ("png", "image/png"),
    ("jpg", "image/jpeg"),
    ("jpeg", "image/jpeg"),
    ("gif", "image/gif"),
    ("webp", "image/webp"),
    ("avif", "image/avif"),
    ("pdf", "application/pdf"),
];
pub(super) const IN_A_URL: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');

/// A file's own bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes a body")]
struct Raw(Vec<u8>);

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Stored {
    pub hash: String,
    pub size: u64,
}

/// Reads to the end also after a refusal, since a client that is still sending would miss that.
async fn receive<T>(
    app: &App,
    headers: &HeaderMap,
    body: Body,
    check: impl Future<Output = Result<T, Problem>>,
) -> Result<(Uploaded, T), Problem> {
    let (expected_bytes, mut pieces) = (body.size_hint().lower(), body.into_data_stream().fuse());
    let stored = async {
        if headers.contains_key(header::CONTENT_RANGE) {
            return Err(
                Code::Malformed.because("an upload cannot be resumed; send the whole file, with no Content-Range")
            );
        }
        let (checked, mut upload) = (check.await?, app.attachments.upload(expected_bytes).await?);
        let unread = |error| Code::Malformed.because(format!("the body cannot be read: {error}"));
        while let Some(piece) = pieces.try_next().await.map_err(unread)? {
            upload.write(&piece).await?;
        }
        Ok((upload.finish().await?, checked))
    };
    let stored = stored.await;
    while let Some(Ok(_)) = pieces.next().await {}
    stored
}

/// Keep some bytes for an hour, to be named as a file's preview or original
#[utoipa::path(
    post, path = "/v1/uploads", request_body(content = Raw, content_type = "application/octet-stream"),
    responses((status = OK, body = Stored))
)]
pub(in crate::http) async fn upload_part(State(app): State<App>, headers: HeaderMap, body: Body) -> Answer<Stored> {
    let blob = app.attachments.hold(receive(&app, &headers, body, async { Ok(()) }).await?.0);
    Ok(Json(Stored { hash: blob.hash().to_string(), size: blob.size() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::http) struct Companions {
    /// The hash of an upload of 64 KiB at most. A PNG or a JPEG gets a preview without one.
    preview: Option<String>,
    /// The hash of an upload: what the file was before it was shrunk.
    original: Option<String>,
}

impl Companions {
    fn of(&self, path: String, if_taken: IfTaken, is_linked: bool) -> Result<Added, Problem> {
        let (preview, original) = (parse_hash(self.preview.as_deref())?, parse_hash(self.original.as_deref())?);
        Ok(Added { path, preview, original, if_taken, is_linked })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::http) struct Replacing {
    /// The hash of the file that is there now, which then goes to the trash.
    replaces: Option<String>,
    /// Without `replaces`: if another file is there, take a free path beside it.
    beside: Option<bool>,
}

/// Add an attachment, or replace one. Answers once it is on disk. The same bytes again change nothing
#[utoipa::path(
    put, path = "/v1/files/{path}", params(AtPath, Replacing, Companions),
    request_body(content = Raw, content_type = "application/octet-stream"), responses((status = OK, body = File))
)]
pub(in crate::http) async fn put_file(
    State(app): State<App>,
    Path(AtPath { path }): Path<AtPath>,
    Query(Replacing { replaces, beside }): Query<Replacing>,
    Query(companions): Query<Companions>,
    headers: HeaderMap,
    body: Body,
) -> Answer<File> {
    let check = async {
        app.attachments.require_writable(&path).await?;
        let otherwise = if beside == Some(true) { IfTaken::GoBeside } else { IfTaken::Refuse };
        companions.of(path, parse_hash(replaces.as_deref())?.map_or(otherwise, IfTaken::Replace), false)
    };
    let (file, added) = receive(&app, &headers, body, check).await?;
    describe(&app, &app.attachments.add(file, added).await?).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::http) struct Attaching {
    /// What to call the file. It has no slash.
    name: String,
    /// A retry with the same id within 24 hours adds one link.
    id: Option<String>,
}

/// Add an attachment beside a document, and a link to it at the document's end
#[utoipa::path(
    post, path = "/v1/docs/{name}/files", params(("name" = String, Path, description = "The document's name, percent-encoded."), Attaching, Companions),
    request_body(content = Raw, content_type = "application/octet-stream"), responses((status = OK, body = File))
)]
pub(in crate::http) async fn attach(
    State(app): State<App>,
    axum::Extension(caller): axum::Extension<crate::http::roles::Caller>,
    Path(doc): Path<String>,
    Query(Attaching { name, id }): Query<Attaching>,
    Query(companions): Query<Companions>,
    headers: HeaderMap,
    body: Body,
) -> Answer<File> {
    let check = async {
        let Reply::Text { doc, text, .. } = app.engine.request(Request::Read { doc: doc.as_str().into() }).await?
        else {
            unreachable!("a read is answered with a text")
        };
        if name.contains('/') {
            return Err(Code::BadName.because("the file goes beside the document, so its name has no slash"));
        }
        let path = format!("{}{name}", &doc.name[..doc.name.rfind('/').map_or(0, |slash| slash + 1)]);
        let path = apart_from_twins(&app, path).await?;
        app.attachments.require_writable(&path).await?;
        // Otherwise the link would be taken for part of the last list or table.
        let end = if text.rfind('\n').is_some_and(|at| text[..at].ends_with('\r')) { "\r\n" } else { "\n" };
        let gap = if text.is_empty() || text.ends_with(&end.repeat(2)) { "" } else { end };
        Ok((companions.of(path, IfTaken::GoBeside, true)?, doc.identity, [gap, end]))
    };
    // A first try that was saved counts, whatever would be refused now.
    let check = async {
        let Some(id) = id.clone() else { return check.await.map(|it| (false, Ok(it))) };
        (1..=MAX_NAME_BYTES).contains(&id.len()).then_some(()).ok_or(Rejection::BadId)?;
        match app.engine.request(Request::Recall { doc: doc.as_str().into(), id }).await {
            Ok(_) => Ok((true, check.await)),
            Err(problem) if problem.code == Code::EditLost => Err(problem),
            Err(Problem { maybe_saved_before, .. }) => {
                check.await.map(|it| (false, Ok(it))).map_err(|it| Problem { maybe_saved_before, ..it })
            }
        }
    };
    let (file, (is_a_retry, checked)) = receive(&app, &headers, body, check).await?;
    if is_a_retry && let Some(first) = attached_before(&app, file.blob(), name.clone()).await? {
        return Ok(Json(first));
    }
    let (added, doc, [gap, end]) = checked?;
    let Json(file) = describe(&app, &app.attachments.add(file, added).await?).await?;
    let id = id.unwrap_or_else(|| driftline_node::hex(&driftline_node::random::<12>()));
    let claim = crate::http::people::Claim::of(&app.engine, &caller, doc.clone(), &id).await;
    let (_, ids) =
        app.engine.save(Request::AppendLines { doc, id, text: format!("{gap}{}{end}", link_to(&file)) }).await?;
    app.credits.note(claim, ids.0);
    Ok(Json(file))
}

/// With a number, if another attachment's path differs only in case. An export would give one of the two another name,
/// which its link misses.
async fn apart_from_twins(app: &App, path: String) -> Result<String, Problem> {
    let look = app.attachments.look(move |state, _| {
        let (live, name) = (state.keeper.catalog().live(), last_part(&path));
        let folder = &path[..path.len() - name.len()];
        let near = || live.range(folder.to_owned()..).map(|it| it.0).take_while(|it| it.starts_with(folder));
        let has_a_twin = |path: &String| {
            let folded = path.to_lowercase();
            !live.contains_key(path) && near().any(|it| it.len() == path.len() && it.to_lowercase() == folded)
        };
        let (stem, ending) = name.split_at(name.rfind('.').unwrap_or(name.len()));
        let mut paths =
            [path.clone()].into_iter().chain((2..).map(|number| format!("{folder}{stem} ({number}){ending}")));
        Ok(paths.find(|it| !has_a_twin(it)).expect("there are fewer files than numbers"))
    });
    look.await
}

/// What has become of the file with these bytes, which may be renamed, in the trash or emptied from it by now.
async fn attached_before(app: &App, blob: Blob, name: String) -> Result<Option<File>, Problem> {
    let look = app.attachments.look(move |state, _| {
        let catalog = state.keeper.catalog();
        let listed = catalog.live().iter().filter(|(_, file)| file.entry().contents.file == blob);
        let listed = listed.max_by_key(|(path, file)| (last_part(path) == name, file.entry().stamp.at));
        let other =
            || catalog.entries().find(|it| it.contents.file == blob).cloned().or(state.keeper.addition_of(blob));
        let listed = listed.map(|(path, file)| File::of(state, path, file));
        Ok(listed.or_else(|| other().map(|it| File::of_entry(state, &it.path, &it))))
    });
    look.await
}

fn ending(path: &str) -> String {
    last_part(path).rsplit_once('.').map(|(_, ending)| ending.to_ascii_lowercase()).unwrap_or_default()
}

fn kind_of(path: &str) -> &'static str {
    KINDS.iter().find(|(known, _)| *known == ending(path)).map_or("application/octet-stream", |(_, kind)| kind)
}

/// In Markdown, from a document in the same folder.
fn link_to(File { path, .. }: &File) -> String {
    let is_picture = kind_of(path).starts_with("image/") || ending(path) == "svg";
    let escaped = |c| "\\[]*`<&".contains(c).then_some('\\').into_iter().chain([c]);
    let (label, target) =
        (String::from_iter(last_part(path).chars().flat_map(escaped)), utf8_percent_encode(last_part(path), IN_A_URL));
    format!("{}[{label}]({target})", if is_picture { "!" } else { "" })
}

/// The one range of bytes that a `Range` header asks for, which may be empty. None if it is to be ignored.
fn asked_range(header: &str, size: u64) -> Option<Range<u64>> {
    match header.strip_prefix("bytes=")?.trim().split_once('-')? {
        ("", last_bytes) => Some(size.saturating_sub(last_bytes.parse().ok()?)..size),
        (first, "") => Some(first.parse().ok()?..size),
        (first, last) => {
            let (first, last) =
                first.parse::<u64>().ok().zip(last.parse::<u64>().ok()).filter(|(first, last)| first <= last)?;
            Some(first..size.min(last.saturating_add(1)))
        }
    }
}

/// Read an attachment that is here. Each byte is verified, and damage cuts the answer short
#[utoipa::path(
    get, path = "/v1/files/{path}", params(AtPath, Meaning),
    responses((status = OK, body = Raw, content_type = "application/octet-stream"))
)]
pub(in crate::http) async fn get_file(
    State(app): State<App>,
    Path(AtPath { path }): Path<AtPath>,
    Query(meaning): Query<Meaning>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let (blob, is_here) = blob_of(&app, &path, &meaning).await?;
    if !is_here {
        return Err(Code::NotHere.because(format!("{path} has not come to this peer yet")));
    }
    let (tag, size) = (format!("\"{}\"", blob.hash()), blob.size());
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    if text(header::IF_NONE_MATCH).is_some_and(|tags| tags.contains(&tag)) {
        return Ok((StatusCode::NOT_MODIFIED, [(header::ETAG, tag)]).into_response());
    }
    let asked = text(header::RANGE).filter(|_| text(header::IF_RANGE).is_none_or(|it| it == tag));
    let (status, Range { start, end }) = match asked.and_then(|it| asked_range(it, size)) {
        Some(range) if range.is_empty() => {
            return Ok((StatusCode::RANGE_NOT_SATISFIABLE, [(header::CONTENT_RANGE, format!("bytes */{size}"))])
                .into_response());
        }
        Some(range) => (StatusCode::PARTIAL_CONTENT, range),
        None => (StatusCode::OK, 0..size),
    };
    let mut pieces = stream::iter((start..end).step_by(READ_BYTES as usize)).then(move |from| {
        let (attachments, to) = (app.attachments.clone(), end.min(from + READ_BYTES));
        Box::pin(async move {
            let bytes = attachments.read(blob, (from / RANGE_BYTES) as u32..to.div_ceil(RANGE_BYTES) as u32).await?;
            Ok::<_, Problem>(
                bytes::Bytes::from(bytes).split_off((from % RANGE_BYTES) as usize).split_to((to - from) as usize),
            )
        })
    });
    // Damage to a small file can still be told in words.
    let first = pieces.try_next().await?;
    let name = utf8_percent_encode(last_part(&path), IN_A_URL);
    let described = [
        (header::CONTENT_TYPE, kind_of(&path).into()),
        (header::CONTENT_LENGTH, (end - start).to_string()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{name}")),
        (header::CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'".into()),
        (header::ACCEPT_RANGES, "bytes".into()),
        (header::ETAG, tag),
    ];
    let part =
        (status != StatusCode::OK).then(|| [(header::CONTENT_RANGE, format!("bytes {start}-{}/{size}", end - 1))]);
    Ok((status, described, part, Body::from_stream(stream::iter(first.map(Ok)).chain(pieces))).into_response())
}
