//! Bringing back an earlier version or one deletion, and taking every document back to a moment. Each is an ordinary edit.

use super::documents::{Named, Saved, save};
use super::files::restore::restore_files;
use super::history::{in_history, revoked, time_ms, version_id, with_past};
use super::names::{file, step_aside};
use super::previews::Plans;
use super::{Answer, App, Body};
use axum::Json;
use axum::extract::{Path, State};
use driftline_node::chronicle::{Difference, Kind, Obstacle, Past, Point, no_such_version};
use driftline_node::problem::{Code, Problem};
use driftline_node::{hex, random};
use driftline_protocol::api::{Filing, Protection, Rejection, Request, Revision, Rewrite, Table};
use driftline_protocol::identity::PeerId;
use driftline_protocol::naming::pinned;
use driftline_protocol::{Registry, Tables, protections};
use driftline_text::Splice;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use utoipa::ToSchema;

/// Well within what one edit may have.
const MOST_PATCHES: usize = 5000;
/// So many documents are restored at a time, and share the disk's syncs.
const AT_ONCE: usize = 16;
/// Has the [`copy_key`] of each text of an emptied document that has been given to a new one.
const MADE_ANEW: Table = Table { name: "madeanew", folder: None };

/// Its copy may have been renamed, edited or deleted since, so nothing but this says that it has been made.
fn copy_key(identity: &str, text: &str) -> String {
    hex(&blake3::Hasher::new()
        .update(blake3::hash(identity.as_bytes()).as_bytes())
        .update(text.as_bytes())
        .finalize()
        .as_bytes()[..12])
}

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
    /// With `deletion`, if other text stands in its place: exactly that text, which then goes, or "" to keep both.
    #[schema(nullable = false)]
    pub replacing: Option<String>,
    /// The id of the newest version that the user was shown. If there is a newer one, nothing is changed.
    #[schema(nullable = false)]
    pub newest: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Restored {
    #[serde(flatten)]
    pub saved: Saved,
    /// The document had that text already, and nothing was changed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unchanged: bool,
}

fn not_put_back(obstacle: Obstacle) -> Problem {
    match obstacle {
        Obstacle::NoPlace => Code::NoSuchVersion.because(
            "the text around it has been moved, rewritten or deleted; nothing was put back, so copy it from the version",
        ),
        Obstacle::Occupied(instead) => Problem {
            instead: Some(instead),
            ..Code::Unconfirmed.because("other text stands in its place; nothing was put back")
        },
    }
}

/// Bring back an earlier version, or one deletion. Answers once that is on disk
#[utoipa::path(
    post, path = "/v1/docs/{name}/restore", params(Named), request_body = RestoreOne, responses((status = OK, body = Restored))
)]
pub(super) async fn restore_one(
    State(app): State<App>,
    axum::Extension(caller): axum::Extension<super::roles::Caller>,
    Path(Named { name }): Path<Named>,
    Body(RestoreOne { id, version, before, deletion, replacing, newest }): Body<RestoreOne>,
) -> Answer<Restored> {
    // The version may be gone by the time of a retry.
    if let Ok(saved) = save(app.clone(), None, Request::Recall { doc: name.clone(), id: id.clone() }).await {
        return Ok(Json(Restored { saved: saved.0, unchanged: false }));
    }
    let (point, stretch) = match (version, before, deletion) {
        (Some(version), None, None) => (Point::At(version_id(&version)?), None),
        (None, Some(before), None) => (Point::Before(time_ms(&before)?), None),
        (None, None, Some(it)) => parse_deletion(&it).map(|(at, it)| (at, Some(it))).ok_or_else(no_such_version)?,
        _ => return Err(Code::Malformed.because("give one of version, before and deletion")),
    };
    let thieves = if matches!(point, Point::Before(_)) && stretch.is_none() { revoked(&app).await? } else { [].into() };
    let doc = name.clone();
    if app.engine.inspect(move |node| Ok(node.peer.known(&doc).is_some_and(|it| it.is_trashed))).await? {
        return Err(Code::NoSuchDocument.because("the document is in the trash; restore it from there first"));
    }
    let attempt = || {
        let (replacing, newest) = (replacing.clone(), newest.clone());
        let (app, caller, name, id, stretch, thieves) =
            (&app, &caller, name.clone(), id.clone(), stretch.clone(), thieves.clone());
        async move {
            let plan = with_past(app, name.clone(), true, move |past| {
                if newest.is_some_and(|shown| past.versions().next().is_some_and(|it| it.id.to_string() != shown)) {
                    let why =
                        "the document has a newer version than was shown; nothing was changed, so look at that first";
                    return Err(Code::Unconfirmed.because(why));
                }
                past.disregard_erasures_by(&thieves);
                let difference = past.compare(point, Point::Now)?;
                let patches = match (stretch, point) {
                    (Some((stretch, check)), _) => {
                        let passage =
                            String::from_iter(difference.old_text().chars().take(stretch.end).skip(stretch.start));
                        if check_of(&passage) != check {
                            return Err(Code::NoSuchVersion.because("this peer has no such deletion in that document"));
                        }
                        difference.put_back(stretch, replacing.as_deref()).map_err(not_put_back)?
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
            let unchanged = patches.is_empty();
            let claim = super::people::Claim::of(&app.engine, caller, name.clone(), &id).await;
            let Json(saved) = apply(app, name, id, base, patches).await?;
            app.credits.note(claim, saved.ids.0);
            Ok(Json(Restored { saved, unchanged }))
        }
    };
    on_the_newest_text(attempt).await
}

/// Another reader's restore may arrive between a plan and its edit, and the text would stand twice. So a plan is made again
/// if an edit has touched one of its places.
async fn on_the_newest_text<T, F: Future<Output = Result<T, Problem>>>(attempt: impl Fn() -> F) -> Result<T, Problem> {
    const MOST_PLANS: usize = 20;
    for _ in 0..MOST_PLANS {
        match attempt().await {
            Err(problem) if problem.code == Code::BaseTooOld => {}
            result => return result,
        }
    }
    Err(Code::Busy.because("the text keeps changing just where it would be restored; nothing was changed"))
}

async fn apply(app: &App, doc: Arc<str>, id: String, base: Revision, patches: Vec<Splice>) -> Answer<Saved> {
    // Its user has been told that whatever goes stays in the history.
    if patches.iter().any(|it| it.deleted > 0) && app.engine.glance(|node| Ok(node.chronicle.is_failing())).await? {
        return Err(Code::DiskFull.because(
            "the history cannot be written for now, so the present text could be lost; \
             nothing was changed, so free some of the disk or use another laptop",
        ));
    }
    save(app.clone(), None, Request::Restore { doc, id, base, patches }).await
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoreAll {
    /// A time in RFC 3339.
    pub before: String,
    /// Without it, the answer only says what would be done.
    #[serde(default)]
    pub apply: bool,
    /// The `plan` of each document that may be changed. Without it, those of the last preview for that time
    /// that had no `plans` either. If there was none, every document.
    #[schema(nullable = false)]
    pub plans: Option<Vec<String>>,
}

/// What is done about one document, or one attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Restoral {
    /// It has that text already.
    Unchanged,
    Restored,
    /// It had no text here at that time, and is left alone.
    Newer,
    /// This peer cannot tell what it was at that time, and it is left alone.
    Unknown,
    /// It has changed since the preview, and is left alone.
    Changed,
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
    /// Why it has failed, or is unknown, or cannot keep its name.
    pub detail: Option<String>,
    /// Names exactly this change to this text, for `plans`.
    pub plan: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoredAll {
    /// By name, without the unchanged.
    pub docs: Vec<RestoredDocument>,
    pub unchanged: usize,
}

/// The moment to which every document goes back.
#[derive(Clone)]
pub(super) struct Goal {
    pub time: u64,
    /// Their erasures and emptyings do not stand in the way.
    thieves: Arc<[PeerId]>,
    /// No other plan is carried out. None if there was no preview.
    confirmed: Option<Arc<Plans>>,
    /// The folders that this peer may not change.
    protected: Arc<[Protection]>,
    /// The lines of [`MADE_ANEW`].
    made_anew: Arc<HashSet<String>>,
}

impl Goal {
    /// For a document or an attachment that this `plan` would restore: says if that may not be.
    pub(super) fn admit(&self, entry: RestoredDocument, plan: String) -> RestoredDocument {
        if let Some(protection) = self.protected.iter().find(|it| it.covers(&entry.name)) {
            let detail = Some(Problem::from(Rejection::Protected(protection.folder.clone())).detail);
            RestoredDocument { outcome: Restoral::Failed, detail, ..entry }
        } else if self.confirmed.as_ref().is_some_and(|plans| !plans.contains(&plan)) {
            RestoredDocument { outcome: Restoral::Changed, detail: None, ..entry }
        } else {
            RestoredDocument { plan: Some(plan), ..entry }
        }
    }

    fn compare(&self, past: &mut Past) -> Result<Difference, Problem> {
        past.disregard_erasures_by(&self.thieves);
        past.compare(Point::Before(self.time), Point::Now)
    }
}

fn outcome_of(difference: &Difference) -> Restoral {
    if !difference.reaches {
        Restoral::Unknown
    } else if difference.parts.iter().all(|part| part.kind == Kind::Same) {
        Restoral::Unchanged
    } else if difference.parts.iter().all(|part| matches!(part.kind, Kind::Added(_))) {
        Restoral::Newer
    } else {
        Restoral::Restored
    }
}

/// Give every document the text that this peer had at a time, and take back those that have been put in the trash since
#[utoipa::path(post, path = "/v1/restore", request_body = RestoreAll, responses((status = OK, body = RestoredAll)))]
pub(super) async fn restore_all(State(app): State<App>, Body(it): Body<RestoreAll>) -> Answer<RestoredAll> {
    let (time, keeps_its_plans) = (time_ms(&it.before)?, it.plans.is_some());
    let plans = match it.plans {
        _ if !it.apply => None,
        Some(plans) => Some(Plans::from_iter(plans)),
        None => app.previews.plans_for(time).await?,
    };
    let look = app.engine.inspect(|node| {
        let protected = protections(&mut node.peer).into_iter().filter(|(_, is_editor)| !is_editor).map(|it| it.0);
        let made_anew = Tables(&mut node.peer).lines(&MADE_ANEW).into_iter().flatten().map(|it| it.text);
        Ok((protected.collect(), Arc::new(made_anew.collect())))
    });
    let ((protected, made_anew), thieves) = (look.await?, revoked(&app).await?);
    let goal = &Goal { time, thieves, confirmed: plans.map(Arc::new), protected, made_anew };
    let thieves = goal.thieves.clone();
    let all = app.engine.inspect(move |node| {
        let live = node.peer.names()?.into_iter().filter_map(|name| node.peer.known(&name));
        let mut all = Vec::from_iter(live);
        let trash = Registry::of(&mut node.peer).trash();
        all.extend(trash.iter().map(|it| it.doc.clone()));
        Ok((all, trash, Registry::of(&mut node.peer).emptied_by(&thieves)))
    });
    let (app, apply, (mut all, mut trash, emptied)) = (&app, it.apply, all.await?);
    let were_emptied: HashSet<String> = emptied.iter().map(|it| pinned(&it.identity).into()).collect();
    let taken: &HashSet<String> = &all.iter().filter(|it| !it.is_trashed).map(|it| it.name.to_lowercase()).collect();
    all.extend(emptied);
    let identities = Vec::from_iter(all.iter().map(in_history));
    let were_trashed = app.engine.inspect(move |node| Ok(node.chronicle.were_trashed(identities, time))).await?;
    let mut all = Vec::from_iter(all.into_iter().zip(were_trashed.get().await?));
    all.retain(|(doc, was_trashed)| !doc.is_trashed || *was_trashed != Some(true));
    let went_since =
        HashSet::<_>::from_iter(all.iter().filter(|it| it.1 == Some(false)).map(|it| it.0.identity.clone()));
    trash.retain(|it| went_since.contains(&it.doc.identity));
    // Whatever stops the attachments from being listed must show before anything is changed.
    app.attachments.look(|_, _| Ok(())).await?;
    let each = stream::iter(all).map(|(doc, was_trashed)| async move {
        let entry = RestoredDocument {
            name: doc.name.to_string(),
            identity: pinned(&doc.identity).into(),
            outcome: Restoral::Failed,
            from_trash: doc.is_trashed,
            added: 0,
            deleted: 0,
            detail: (doc.is_trashed && taken.contains(&doc.name.to_lowercase()))
                .then(|| format!("another document is now called {}", doc.name)),
            plan: None,
        };
        if doc.is_trashed && was_trashed.is_none() {
            let detail = Some("this peer cannot tell whether it was in the trash at that time".into());
            return RestoredDocument { outcome: Restoral::Unknown, detail, ..entry };
        }
        outcome_for(app, entry, goal, apply && !doc.is_trashed).await
    });
    let mut docs: Vec<RestoredDocument> = each.buffer_unordered(AT_ONCE).collect().await;
    let comes_out = |it: &mut RestoredDocument| apply && it.from_trash && it.outcome == Restoral::Restored;
    let mut trashed = Vec::from_iter(docs.extract_if(.., comes_out));
    let emptied = Vec::from_iter(trashed.extract_if(.., |it| were_emptied.contains(&it.identity)));
    while !trashed.is_empty() {
        let mut names = HashSet::new();
        let batch = trashed.extract_if(.., |it| names.len() < MOST_PATCHES && names.insert(it.name.to_lowercase()));
        let batch = Vec::from_iter(batch);
        docs.extend(out_of_the_trash(app, batch, goal).await);
    }
    for entry in emptied {
        docs.push(match on_the_newest_text(|| make_anew(app, &entry, goal)).await {
            Ok(outcome) => RestoredDocument { outcome, ..entry },
            Err(problem) => RestoredDocument { outcome: Restoral::Failed, detail: Some(problem.detail), ..entry },
        });
    }
    docs.extend(restore_files(app, goal, trash, apply).await?);
    let unchanged = docs.extract_if(.., |it| it.outcome == Restoral::Unchanged).count();
    docs.sort_by(|a, b| a.name.cmp(&b.name));
    if !apply && !keeps_its_plans {
        app.previews.note(time, docs.iter().filter_map(|it| it.plan.clone()).collect()).await?;
    }
    Ok(Json(RestoredAll { docs, unchanged }))
}

/// An emptied document cannot be edited, so a new one of its name gets its text.
async fn make_anew(app: &App, entry: &RestoredDocument, goal: &Goal) -> Result<Restoral, Problem> {
    let goal = goal.clone();
    let text = with_past(app, entry.identity.as_str().into(), false, move |past| Ok(goal.compare(past)?.old_text()));
    let text = text.await?;
    let doc =
        Arc::<str>::from(file(app, Request::Create { doc: entry.name.as_str().into() }).await?.remove(0).identity);
    let (base, present) = with_past(app, doc.clone(), true, |past| Ok((past.revision, past.text.clone()))).await?;
    let (key, is_there) = (copy_key(&entry.identity, &text), present == text);
    if !is_there && !present.is_empty() {
        return Err(Code::NameTaken.because("another document has its name; if that is not its copy, rename it"));
    } else if !is_there {
        let patches = vec![Splice { position: 0, deleted: 0, inserted: text.into() }];
        apply(app, doc, format!("restore-{}", hex(&random::<12>())), base, patches).await.map(drop)?;
    }
    let rewrites = vec![Rewrite { table: MADE_ANEW, remove: Vec::new(), add: vec![key], names: Vec::new() }];
    app.engine.request(Request::RewriteTables { rewrites, needs_operator: false }).await?;
    Ok(if is_there { Restoral::Unchanged } else { Restoral::Restored })
}

/// All in one filing, since each filing goes through every name.
async fn out_of_the_trash(app: &App, batch: Vec<RestoredDocument>, goal: &Goal) -> Vec<RestoredDocument> {
    let docs = batch.iter().map(|it| it.identity.as_str().into()).collect();
    let mut filed = file(app, Request::File { id: None, filing: Filing::RestoreEach { docs } }).await;
    if let Ok(docs) = &mut filed {
        let _or_it_shares_its_name = step_aside(app, docs).await;
    }
    let filed = &filed;
    let each = stream::iter(batch).map(|mut entry| async move {
        if let Some(now) = filed.iter().flatten().find(|it| it.identity == entry.identity) {
            entry.name.clone_from(&now.name);
        }
        match filed {
            Err(problem) => {
                RestoredDocument { outcome: Restoral::Failed, detail: Some(problem.detail.clone()), ..entry }
            }
            Ok(_) if entry.added + entry.deleted == 0 => entry,
            Ok(_) => outcome_for(app, entry, goal, true).await,
        }
    });
    each.buffer_unordered(AT_ONCE).collect().await
}

async fn outcome_for(app: &App, entry: RestoredDocument, goal: &Goal, applies: bool) -> RestoredDocument {
    on_the_newest_text(|| take_back(app, entry.clone(), goal, applies)).await.unwrap_or_else(|problem| {
        let outcome = if problem.code == Code::NoSuchVersion { Restoral::Unknown } else { Restoral::Failed };
        RestoredDocument { outcome, detail: Some(problem.detail), ..entry }
    })
}

async fn take_back(
    app: &App,
    mut entry: RestoredDocument,
    goal: &Goal,
    applies: bool,
) -> Result<RestoredDocument, Problem> {
    let (doc, lent, identity) = (Arc::<str>::from(entry.identity.as_str()), goal.clone(), entry.identity.clone());
    let subject = format!("{} {}", entry.identity, entry.from_trash);
    let plan = with_past(app, doc.clone(), applies, move |past| {
        let difference = lent.compare(past)?;
        let old_text = difference.old_text();
        let has_a_copy = !lent.made_anew.is_empty() && lent.made_anew.contains(&copy_key(&identity, &old_text));
        let hashes = [&subject, &past.text, &old_text].map(|it| *blake3::hash(it.as_bytes()).as_bytes());
        let id = hex(&blake3::hash(hashes.as_flattened()).as_bytes()[..12]);
        Ok((id, has_a_copy, old_text.is_empty(), outcome_of(&difference), past.revision, difference.back(MOST_PATCHES)))
    });
    let (plan, has_a_copy, was_empty, outcome, base, patches) = plan.await?;
    entry.outcome = match outcome {
        _ if has_a_copy && entry.from_trash => Restoral::Unchanged,
        Restoral::Unchanged if entry.from_trash && was_empty => Restoral::Newer,
        Restoral::Unchanged if entry.from_trash => Restoral::Restored,
        outcome => outcome,
    };
    if entry.outcome != Restoral::Restored {
        return Ok(RestoredDocument { detail: None, ..entry });
    }
    entry = goal.admit(entry, plan);
    if entry.outcome != Restoral::Restored {
        return Ok(entry);
    }
    entry.added = patches.iter().map(|patch| patch.inserted.chars().count() as u64).sum();
    entry.deleted = patches.iter().map(|patch| patch.deleted as u64).sum();
    if applies && !patches.is_empty() {
        apply(app, doc, format!("restore-{}", hex(&random::<12>())), base, patches).await.map(drop)?;
    }
    Ok(entry)
}
