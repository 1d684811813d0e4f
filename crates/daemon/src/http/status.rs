//! How this peer is doing.

use super::attempts::{Attempt, attempts};
use super::roles::{Caller, Role};
use super::waits::{Wait, waits};
use super::warnings::{Topic, Warning};
use super::{Answer, App, Body, cleanup, losses, usage};
use crate::cli::words::{count, list};
use axum::Json;
use axum::extract::{self, Query};
use driftline_node::bill::Silence;
use driftline_node::engine::{NodeView, Sample};
use driftline_node::ids::RunTag;
use driftline_node::schema;
use driftline_node::{heap, hex};
use driftline_protocol::Conflicts;
use driftline_protocol::Registry;
use driftline_protocol::SoleCopy;
use driftline_protocol::api::{Reach, State};
use driftline_protocol::ledger::Ledger;
use driftline_protocol::wait::Remedy;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::{IntoParams, ToSchema};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// As the fleet has it.
    pub name: String,
    pub site: String,
    pub key: String,
    /// Who asks, if that is not the peer's owner.
    #[serde(default)]
    pub person: Option<String>,
    /// False also if a person asks.
    pub operator: bool,
    /// It was invited only to read, or the person who asks may only read.
    #[serde(default)]
    #[schema(required)]
    pub read_only: bool,
    /// The protected folders that it may not change.
    #[serde(default)]
    #[schema(required)]
    pub protected: Vec<String>,
    /// The top-level folders that it has chosen. Null for all.
    #[serde(default)]
    pub folders: Option<Vec<String>>,
    /// Some of their documents are yet to come, and are in no list or search.
    #[serde(default)]
    #[schema(required)]
    pub folders_arriving: bool,
    pub version: String,
    pub uptime_seconds: u64,
    /// For an edit to name. It changes when the peer restarts or sleeps.
    pub run: RunTag,
    /// This peer's wall clock, which its other moments are to be compared with.
    pub now: u64,
    #[schema(schema_with = schema::one_of::<State>)]
    pub state: State,
    /// False from a start until this peer has caught up with another member.
    pub confirmed: bool,
    /// Its data is yet to come or may be old, so reads are refused until those in contact have brought what they have.
    pub reads_wait: bool,
    pub epoch: u64,
    /// The newest checkpoint that it has read.
    pub checkpoint: u64,
    /// The newest that it holds in full.
    pub held: u64,
    /// The newest that everyone holds.
    pub stable: u64,
    pub documents: usize,
    /// Passages that people changed while they were apart, and that nobody has settled.
    pub conflicts: usize,
    /// In memory or on disk. Under steady editing, a discarded one can stay on disk for two hours.
    pub markers: u64,
    /// Those that cleanup has yet to discard from users' documents.
    pub markers_in_documents: u64,
    /// Of the least travelled edit made here: `this-peer`, `another-site` or `everyone`.
    #[schema(schema_with = schema::one_of::<Reach>)]
    pub reach: Reach,
    /// The same, but `this-peer` while any attachment here may be at no other site.
    #[serde(default = "unknown_reach")]
    #[schema(required, schema_with = schema::one_of::<Reach>)]
    pub reach_with_files: Reach,
    /// The absent and the retired peers of whose edits this disk may have the last copy.
    pub carries_for: Vec<String>,
    /// Edits that wait to be issued again.
    pub stranded: usize,
    pub reports: usize,
    /// Changes whenever a report comes or goes, or its outcome is corrected.
    pub reports_digest: String,
    /// The number of the newest notice of text that changed its order here, or zero.
    pub reorderings: u64,
    /// Reports of what damage has cost, which nobody has dismissed.
    pub losses: usize,
    /// How many of `reports` are of a revoked peer's edits, which this one held.
    pub dropped: usize,
    /// Renames and deletions that have crossed, and that nobody has settled.
    pub collisions: usize,
    pub catch_up: Option<CatchUp>,
    /// Why this site sends nothing to any other, if that is on purpose.
    pub silence: Option<Silence>,
    pub in_contact: usize,
    /// Its own included.
    pub sites_in_contact: usize,
    pub member_count: usize,
    pub members: Vec<Acknowledgement>,
    /// The members that hold up cleanup.
    pub blockers: Vec<String>,
    pub removal: Option<Removal>,
    /// Whatever is waiting: for what or whom, and what to do.
    pub waits: Vec<Wait>,
    /// While no other site is in contact, each address that is being tried. Otherwise those of peers that only TCP reaches.
    pub attempts: Vec<Attempt>,
    /// All that its user should be warned of, in words.
    pub warnings: Vec<Warning>,
    /// The gravest of those, in one sentence.
    pub problem: Option<String>,
    /// The fleet will not let this peer in as things are, and `problem` says why.
    pub refused: bool,
    /// Documents that are being fetched again.
    pub damaged: Vec<String>,
    pub heap_bytes: usize,
    pub disk_bytes: u64,
    /// The attachments. Left out while their disk is slow to answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub files: Option<super::files::FileSummary>,
}

/// For the status of an earlier build.
fn unknown_reach() -> Reach {
    Reach::ThisPeer
}

/// In documents.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct CatchUp {
    pub left: usize,
    pub total: usize,
    pub seconds_left: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Acknowledgement {
    pub name: String,
    pub site: String,
    /// The newest checkpoint that it is known to hold.
    pub acked: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Removal {
    /// None if the fleet's policy did it.
    pub by: Option<String>,
    pub reason: String,
    pub at: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Detail {
    /// False leaves `members` empty.
    members: Option<bool>,
}

/// This peer's health
#[utoipa::path(get, path = "/v1/status", params(Detail), responses((status = OK, body = Status)))]
pub(super) async fn status(
    extract::State(app): extract::State<App>,
    extract::Extension(caller): extract::Extension<Caller>,
    Query(detail): Query<Detail>,
) -> Answer<Status> {
    let mut status = app.engine.glance(move |node| Ok(Status::of(node, detail.members.unwrap_or(true)))).await?;
    super::files::safety::count_in(&app, &mut status).await;
    status.warnings.extend(super::files::links::warning(&app));
    status.warnings.extend(app.orders.warnings(status.now).await);
    status.warnings.extend(app.guard.people().warning().filter(|_| caller.role == Role::Operate));
    status.person = caller.person.map(|it| it.name.to_string());
    status.operator &= caller.role == Role::Operate;
    status.read_only |= caller.role == Role::Read;
    Ok(Json(status))
}

impl Status {
    pub(super) fn of(node: &mut NodeView, with_members: bool) -> Status {
        let protections = driftline_protocol::protections(&mut node.peer).into_iter();
        let protected = protections.filter(|(_, is_editor)| !is_editor).map(|(it, _)| it.folder).collect();
        let collisions = Registry::of(&mut node.peer).collisions().len();
        let (count, losses) = (node.peer.report_count(), node.peer.losses().count());
        let (reports, dropped) = (count.all, count.dropped);
        let reports_digest = format!("{:016x}", count.digest);
        let conflicts = Conflicts(&mut node.peer).count();
        let (health, nothing) = (node.peer.health(), Ledger::default());
        let ledger = node.peer.ledger().unwrap_or(&nothing);
        let me = ledger.roster().by_key(&node.profile.key);
        let removal = me.filter(|me| !me.is_member()).and_then(|me| ledger.epoch_of(me.id));
        let members = ledger.roster().members().filter(|_| with_members).map(|member| Acknowledgement {
            name: member.profile.name.clone(),
            site: member.profile.site.clone(),
            acked: ledger.row(member.id).0,
        });
        let waits = waits(node);
        let problems = waits.iter().filter(|wait| wait.problem && wait.remedy != Remedy::MendDisk).map(Wait::clause);
        let problems = Vec::from_iter(node.trouble.iter().cloned().chain(problems));
        let problem =
            problems.iter().cloned().chain(losses::problem(losses)).reduce(|all, next| format!("{all}; also, {next}"));
        let reached = ledger.roster().members().filter(|member| node.peer.network().contact().contains(member.id));
        let sites = BTreeSet::from_iter(reached.map(|member| &member.profile.site).chain([&node.profile.site]));
        let carries_for = node.peer.carries_for();
        let whereabouts = carries_for.iter().filter_map(|&author| ledger.roster().get(author)).map(|it| match it {
            _ if it.is_member() && !it.holds_all() => Authors::Partial,
            _ if it.is_member() && it.profile.site != node.profile.site => Authors::Elsewhere,
            _ => Authors::Gone,
        });
        let whereabouts = whereabouts.max().unwrap_or(Authors::Gone);
        let status = Status {
            name: me.map_or(node.profile, |me| &me.profile).name.clone(),
            site: node.profile.site.clone(),
            key: hex(&node.profile.key.0),
            person: None,
            protected,
            operator: me.is_some_and(|me| me.is_operator()),
            read_only: me.is_some_and(|me| me.is_reader()),
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_seconds: node.clock.started.elapsed().as_secs(),
            folders: super::folders::chosen(node),
            folders_arriving: driftline_protocol::Folders(&node.peer).awaits_chosen(),
            run: RunTag(node.peer.run()),
            now: node.clock.wall().unix_seconds,
            state: health.state,
            confirmed: health.confirmed,
            reads_wait: node.peer.may_list().is_err(),
            epoch: ledger.epoch(),
            checkpoint: ledger.newest().index.0,
            held: health.held.0,
            stable: ledger.stable().index.0,
            documents: health.documents,
            conflicts,
            markers: health.markers,
            markers_in_documents: health.markers_in_documents,
            reach: health.reach,
            reach_with_files: Reach::ThisPeer,
            carries_for: node.names_of(&carries_for),
            stranded: health.stranded,
            reports,
            reports_digest,
            reorderings: count.newest_reordering,
            losses,
            collisions,
            files: None,
            dropped,
            catch_up: (health.behind > 0).then(|| CatchUp {
                left: health.behind,
                total: health.behind_at_first.max(health.behind),
                seconds_left: node.history.seconds_left(health.behind),
            }),
            silence: node.silence,
            in_contact: node.peer.network().contact().len().max(1),
            sites_in_contact: sites.len(),
            member_count: ledger.roster().members().count(),
            members: members.collect(),
            blockers: cleanup::blockers(node, ledger).iter().map(|blocker| node.name_of(blocker.peer)).collect(),
            removal: removal.map(|epoch| Removal {
                by: epoch.by.map(|by| node.name_of(by)),
                reason: epoch.reason.clone(),
                at: epoch.wall.unix_seconds,
            }),
            attempts: attempts(node),
            warnings: Vec::new(),
            problem,
            refused: waits.iter().any(|wait| wait.remedy == Remedy::JoinAgain),
            waits,
            damaged: health.damaged.iter().map(ToString::to_string).collect(),
            heap_bytes: heap::bytes(),
            disk_bytes: health.disk_bytes,
        };
        let own = SoleCopy::of(&node.peer).map(sole_copy_warning);
        let problems = Vec::from_iter(problems.into_iter().chain(node.chronicle.trouble()));
        let warnings = warnings(&status, whereabouts, &problems).into_iter().chain(own).chain(usage::warning(node));
        Status {
            warnings: warnings
                .chain(super::revoked::warning(node))
                .chain(super::revoked::last_copy_warning(node))
                .collect(),
            ..status
        }
    }
}

/// Why those in [`Status::carries_for`] do not count as a copy of their own edits. The gravest is last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Authors {
    /// They are members at another site, and out of contact.
    Elsewhere,
    /// They may have dropped the folder.
    Partial,
    Gone,
}

fn last_copy_warning(status: &Status, whereabouts: Authors) -> (Topic, String) {
    let risk = format!("may have the only copy of edits by {}", list(&status.carries_for));
    let keep = "Keep it until they have reached another site";
    match whereabouts {
        _ if matches!(status.state, State::Retired | State::Revoked) => (
            Topic::LastCopy,
            format!("This disk {risk}. It cannot send them, so `driftline export` the documents and keep those."),
        ),
        Authors::Elsewhere => (
            Topic::Carried,
            format!(
                "Some edits are known to be only here and with their authors, who are out of contact. \
                 Should those laptops be lost, this disk {risk}. {keep}."
            ),
        ),
        Authors::Partial => (
            Topic::LastCopy,
            format!(
                "This disk {risk}: a peer that holds only some folders does not count as a copy. \
                 Keep it, and back it up, until a second peer that holds every folder has them."
            ),
        ),
        Authors::Gone => (Topic::LastCopy, format!("This disk {risk}. {keep}.")),
    }
}

fn sole_copy_warning(why: SoleCopy) -> Warning {
    let text = match why {
        SoleCopy::KeepersRemoved => {
            "The peers that kept a copy elsewhere have all been removed, so this disk may have the only copy of what was \
             saved on it since. Keep it until one of them is back."
        }
        SoleCopy::KeepersFilling => {
            "The peers that keep a copy elsewhere are still filling their disks, so this one may have the only copy of what \
             was saved on it. Keep it until one of them has caught up."
        }
    };
    Warning { topic: Topic::LastCopy, text: text.into() }
}

/// The gravest first. `problems` are clauses.
fn warnings(status: &Status, whereabouts: Authors, problems: &[String]) -> Vec<Warning> {
    let mut warnings = Vec::new();
    let mut warn = |topic: Topic, text: String| warnings.push(Warning { topic, text });
    for problem in problems {
        warn(Topic::Problem, format!("There is a problem: {problem}."));
    }
    if status.losses > 0 {
        warn(Topic::Losses, format!("There is a problem: {} ({}).", losses::HARM, count(status.losses, "report")));
    }
    if !status.damaged.is_empty() {
        warn(Topic::Damaged, format!("Damaged on this disk, and being fetched again: {}.", list(&status.damaged)));
    }
    if !status.carries_for.is_empty() {
        let (topic, text) = last_copy_warning(status, whereabouts);
        warn(topic, text);
    }
    if status.reads_wait && status.state != State::Joining {
        let text = "Reads wait while this peer catches up, since its data was copied, moved or restored, and may be old. \
             If nobody in contact can vouch for the text, it answers with what it has after four minutes in which nothing is on its way. \
             But if the voters are all copies too, it waits for another member, or for `driftline restore-council`.";
        warn(Topic::ReadsWait, text.into());
    }
    if status.collisions > 0 {
        let documents = count(status.collisions, "document");
        warn(
            Topic::Collisions,
            format!("A rename or a deletion has crossed with someone else's work, in {documents}."),
        );
    }
    if status.conflicts > 0 {
        let passages = count(status.conflicts, "passage");
        warn(
            Topic::Conflicts,
            format!("People changed the same text while they were apart, so {passages} may read wrongly."),
        );
    }
    if status.dropped > 0 {
        let edits = count(status.dropped, "edit");
        warn(Topic::Reports, format!("This peer dropped {edits} by a revoked one, and kept the text."));
    }
    if status.reports > status.dropped {
        let edits = count(status.reports - status.dropped, "edit");
        warn(Topic::Reports, format!("There is a report on {edits} that the fleet lacked."));
    }
    if status.reorderings > 0 {
        warn(Topic::Reports, "There is a report on text that has changed its order here, or may have.".into());
    }
    warnings
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Memory {
    pub heap_bytes: usize,
    pub peak_heap_bytes: usize,
    /// Those that are in memory.
    pub documents: Vec<DocumentMemory>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DocumentMemory {
    pub name: String,
    pub heap_bytes: usize,
    pub live_bytes: usize,
}

/// The heap, of the process and of each document
#[utoipa::path(get, path = "/v1/memory", responses((status = OK, body = Memory)))]
pub(super) async fn memory(extract::State(app): extract::State<App>) -> Answer<Memory> {
    let views = app.engine.glance(|node| Ok(node.peer.views())).await?.into_iter();
    let documents =
        views.map(|(name, heap_bytes, live_bytes)| DocumentMemory { name: name.to_string(), heap_bytes, live_bytes });
    Ok(Json(Memory { heap_bytes: heap::bytes(), peak_heap_bytes: heap::peak_bytes(), documents: documents.collect() }))
}

/// Markers, memory and traffic since the start, oldest first
#[utoipa::path(get, path = "/v1/history", responses((status = OK, body = [Sample])))]
pub(super) async fn history(extract::State(app): extract::State<App>) -> Answer<Vec<Sample>> {
    app.engine.glance(|node| Ok(node.history.samples.clone())).await.map(Json)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct WallClock {
    pub offset_seconds: i64,
}

/// Set the wall clock wrong, for a test
#[utoipa::path(put, path = "/v1/clock", request_body = WallClock, responses((status = OK, body = WallClock)))]
pub(super) async fn set_clock(
    extract::State(app): extract::State<App>,
    Body(to): Body<WallClock>,
) -> Answer<WallClock> {
    app.engine.set_wall_offset(to.offset_seconds).await.map(|()| Json(to))
}
