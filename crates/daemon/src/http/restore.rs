//! Bringing back an earlier version or one deletion, and taking every document back to a moment. Each is an ordinary edit.

use super::documents::{Named, Saved, save};
use super::history::{no_such_version, time_ms, version_id, with_past};
use super::names::file;
use super::{Answer, App, Body};
use axum::Json;
use axum::extract::{Path, State};
use driftline_node::chronicle::{Difference, Kind, Point};
use driftline_node::problem::{Code, Problem};
use driftline_node::{hex, random};
use driftline_protocol::Registry;
use driftline_protocol::api::{Filing, Request, Revision};
use driftline_protocol::naming::pinned;
use driftline_text::Splice;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use utoipa::ToSchema;

/// Well within what one edit may have. A larger restore is several edits.
const MOST_PATCHES: usize = 5000;
const MOST_BYTES: usize = 4 << 20;
/// So many documents are restored at a time, and share the disk's syncs.
const AT_ONCE: usize = 16;

/// Tells one deleted passage from whatever another document has in its place.
fn check_of(passage: &str) -> String {
    hex(&blake3::hash(passage.as_bytes()).as_bytes()[..3])
}

/// Names a passage of an earlier text.
pub(super) fn deletion(text: Point, position: usize, passage: &str) -> String {
    let place = format!("{position}.{}.{}", passage.chars().count(), check_of(passage));
    match text {
        Point::At(id) => format!("{id}.{place}"),
        Point::AsOf(id) => format!("s{id}.{place}"),
        Point::Before(time) => format!("t{time:x}.{place}"),
        Point::Now => unreachable!("the old text is never the present one"),
    }
}

fn parse_deletion(text: &str) -> Option<(Point, (Range<usize>, String))> {
    let [id, position, len, check] = Vec::from_iter(text.split('.'))[..] else { return None };
    let point = match id.split_at_checked(1)? {
        ("s", id) => Point::AsOf(id.parse().ok()?),
        ("t", time) => Point::Before(u64::from_str_radix(time, 16).ok()?),
        _ => Point::At(id.parse().ok()?),
    };
    let (position, len): (usize, usize) = (position.parse().ok()?, len.parse().ok()?);
    Some((point, (position..position.checked_add(len)?, check.into())))
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RestoreOne {
    /// A retry with the same id within 24 hours takes effect once.
    pub id: String,
    /// The id of the version whose text the document is to have.
    #[schema(nullable = false)]
    pub version: Option<String>,
    /// Or a time in RFC 3339, for the text that this peer had then.
    #[schema(nullable = false)]
    pub before: Option<String>,
    /// Or one deletion, as the changes name it. It is put back, and all else stays.
    #[schema(nullable = false)]
    pub deletion: Option<String>,
}

/// Bring back an earlier version, or one deletion. Answers once that is on disk
#[utoipa::path(
    post, path = "/v1/docs/{name}/restore", params(Named), request_body = RestoreOne, responses((status = OK, body = Saved))
)]
pub(super) async fn restore_one(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Body(RestoreOne { id, version, before, deletion }): Body<RestoreOne>,
) -> Answer<Saved> {
    // The version may be gone by the time of a retry.
    if let Ok(saved) = save(app.clone(), None, Request::Recall { doc: name.clone(), id: id.clone() }).await {
        return Ok(saved);
    }
    let (point, stretch) = match (version, before, deletion) {
        (Some(version), None, None) => (Point::At(version_id(&version)?), None),
        (None, Some(before), None) => (Point::Before(time_ms(&before)?), None),
        (None, None, Some(it)) => parse_deletion(&it).map(|(at, it)| (at, Some(it))).ok_or_else(no_such_version)?,
        _ => return Err(Code::Malformed.because("give one of version, before and deletion")),
    };
    let attempt = |may_rebase| {
        let (app, name, id, stretch) = (&app, name.clone(), id.clone(), stretch.clone());
        async move {
            let plan = with_past(app, name.clone(), true, move |past| {
                let difference = past.compare(point, Point::Now).ok_or_else(no_such_version)?;
                let patches = match (stretch, point) {
                    (Some((stretch, check)), _) => {
                        let passage =
                            String::from_iter(difference.old_text().chars().take(stretch.end).skip(stretch.start));
                        if check_of(&passage) != check {
                            return Err(Code::NoSuchVersion.because("this peer has no such deletion in that document"));
                        }
                        difference.put_back(stretch)
                    }
                    (None, Point::Before(_)) if outcome_of(&difference) == Restoral::Unknown => {
                        return Err(
                            Code::NoSuchVersion.because("this peer's history of the document begins after that time")
                        );
                    }
                    (None, Point::Before(_)) if outcome_of(&difference) == Restoral::Newer => {
                        return Err(Code::NoSuchVersion.because("this peer had no text of the document at that time"));
                    }
                    (None, _) => difference.back(MOST_PATCHES),
                };
                Ok((past.revision, patches))
            });
            let (base, patches) = plan.await?;
            apply(app, name, id, base, patches, may_rebase).await
        }
    };
    on_the_newest_text(attempt).await
}

/// Another reader's restore may arrive between a plan and its edit, and the text would stand twice. So a plan is made again
/// if the text has changed. Only the last `attempt` may be rebased, for the sake of a document that never rests.
async fn on_the_newest_text<T, F: Future<Output = Result<T, Problem>>>(
    attempt: impl Fn(bool) -> F,
) -> Result<T, Problem> {
    const MOST_PLANS: usize = 4;
    for _ in 1..MOST_PLANS {
        match attempt(false).await {
            Err(problem) if problem.code == Code::BaseTooOld => {}
            result => return result,
        }
    }
    attempt(true).await
}

/// Only the last edit has the `id`. A retry after an earlier one finds less to do.
async fn apply(
    app: &App,
    doc: Arc<str>,
    id: String,
    base: Revision,
    patches: Vec<Splice>,
    mut may_rebase: bool,
) -> Answer<Saved> {
    let mut edits = in_edits(patches);
    let last = edits.pop().unwrap_or_default();
    // The edits go from the end of the text to its start, so that each fits the one base.
    for patches in edits {
        let id = format!("restore-{}", hex(&random::<12>()));
        save(app.clone(), None, Request::Restore { doc: doc.clone(), id, base, patches, may_rebase })
            .await
            .map(drop)?;
        may_rebase = true;
    }
    save(app.clone(), None, Request::Restore { doc, id, base, patches: last, may_rebase }).await
}

/// Divides patches that go from left to right into edits that each refer to the text before them all, the rightmost first.
/// An insert stays by its left neighbour, so the pieces of a long one come out in order.
fn in_edits(patches: Vec<Splice>) -> Vec<Vec<Splice>> {
    let (mut edits, mut room, mut shift, mut own_shift) = (Vec::<Vec<Splice>>::new(), 0, 0, 0);
    for Splice { position, mut deleted, inserted } in patches {
        let (start, mut rest) = (position.strict_sub_signed(shift), inserted.as_str());
        shift += inserted.chars().count() as isize - deleted as isize;
        let mut is_first = true;
        while std::mem::take(&mut is_first) || !rest.is_empty() {
            if room < char::MAX_LEN_UTF8 || edits.last().is_some_and(|edit| edit.len() == MOST_PATCHES) {
                edits.push(Vec::new());
                (room, own_shift) = (MOST_BYTES, 0);
            }
            let piece;
            (piece, rest) = rest.split_at(rest.floor_char_boundary(room));
            let (position, deleted) = (start.strict_add_signed(own_shift), std::mem::take(&mut deleted));
            edits.last_mut().expect("one was begun").push(Splice { position, deleted, inserted: piece.into() });
            own_shift += piece.chars().count() as isize - deleted as isize;
            room -= piece.len();
        }
    }
    edits.reverse();
    edits
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoreAll {
    /// A time in RFC 3339.
    pub before: String,
    /// Without it, the answer only says what would be done.
    #[serde(default)]
    pub apply: bool,
}

/// What is done about one document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Restoral {
    /// It has that text already.
    Unchanged,
    Restored,
    /// It had no text here at that time, and is left alone.
    Newer,
    /// This peer's history of it begins later, and it is left alone.
    Unknown,
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoredDocument {
    pub name: String,
    pub identity: String,
    pub outcome: Restoral,
    /// It has been put in the trash since.
    pub from_trash: bool,
    /// How many characters come back.
    pub added: u64,
    /// How many go.
    pub deleted: u64,
    /// Why it has failed.
    pub detail: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoredAll {
    /// By name, without the unchanged.
    pub docs: Vec<RestoredDocument>,
    pub unchanged: usize,
}

fn outcome_of(difference: &Difference) -> Restoral {
    if difference.parts.iter().all(|part| part.kind == Kind::Same) && difference.reaches {
        Restoral::Unchanged
    } else if difference.parts.iter().all(|part| matches!(part.kind, Kind::Added(_))) {
        Restoral::Newer
    } else if difference.reaches {
        Restoral::Restored
    } else {
        Restoral::Unknown
    }
}

/// Give every document the text that this peer had at a time, and take back those that have been put in the trash since
#[utoipa::path(post, path = "/v1/restore", request_body = RestoreAll, responses((status = OK, body = RestoredAll)))]
pub(super) async fn restore_all(State(app): State<App>, Body(it): Body<RestoreAll>) -> Answer<RestoredAll> {
    let time = time_ms(&it.before)?;
    let all = app.engine.inspect(move |node| {
        let live = node.peer.names()?.into_iter().filter_map(|name| node.peer.known(&name));
        let mut all = Vec::from_iter(live);
        let trash = Registry::of(&mut node.peer).trash().into_iter();
        all.extend(trash.filter(|it| it.at.unix_seconds >= time / 1000).map(|it| it.doc));
        Ok(all)
    });
    let (app, apply) = (&app, it.apply);
    let each = stream::iter(all.await?).map(|doc| async move {
        let entry = RestoredDocument {
            name: doc.name.to_string(),
            identity: pinned(&doc.identity).into(),
            outcome: Restoral::Failed,
            from_trash: doc.is_trashed,
            added: 0,
            deleted: 0,
            detail: None,
        };
        let result = on_the_newest_text(|may_rebase| take_back(app, entry.clone(), time, apply, may_rebase)).await;
        result.unwrap_or_else(|problem| RestoredDocument { detail: Some(problem.detail), ..entry })
    });
    let mut docs: Vec<RestoredDocument> = each.buffer_unordered(AT_ONCE).collect().await;
    let unchanged = docs.extract_if(.., |it| it.outcome == Restoral::Unchanged).count();
    docs.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Json(RestoredAll { docs, unchanged }))
}

async fn take_back(
    app: &App,
    mut entry: RestoredDocument,
    time: u64,
    applies: bool,
    may_rebase: bool,
) -> Result<RestoredDocument, Problem> {
    let doc = Arc::<str>::from(entry.identity.as_str());
    let plan = with_past(app, doc.clone(), applies, move |past| {
        let difference = past.compare(Point::Before(time), Point::Now).ok_or_else(no_such_version)?;
        Ok((outcome_of(&difference), past.revision, difference.back(MOST_PATCHES)))
    });
    let (outcome, base, patches) = plan.await?;
    entry.outcome = if outcome == Restoral::Unchanged && entry.from_trash { Restoral::Restored } else { outcome };
    if entry.outcome != Restoral::Restored {
        return Ok(entry);
    }
    entry.added = patches.iter().map(|patch| patch.inserted.chars().count() as u64).sum();
    entry.deleted = patches.iter().map(|patch| patch.deleted as u64).sum();
    // An earlier attempt may have taken it out.
    let name = doc.clone();
    let is_in_the_trash = app.engine.inspect(move |node| Ok(node.peer.known(&name).is_none_or(|it| it.is_trashed)));
    if applies && entry.from_trash && is_in_the_trash.await? {
        file(app, Request::File { id: None, filing: Filing::Restore { doc: doc.clone() } }).await?;
    }
    if applies && !patches.is_empty() {
        apply(app, doc, format!("restore-{}", hex(&random::<12>())), base, patches, may_rebase).await.map(drop)?;
    }
    Ok(entry)
}
