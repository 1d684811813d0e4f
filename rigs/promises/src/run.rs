//! One run: found a fleet, load it, break it, heal it, look at it, and judge the record.

use crate::afterwards;
use crate::clients::{self, Clients, Watcher};
use crate::faults::{Absence, MISHAPS, Nemesis, STORIES, folders, in_mid_flush};
use crate::fleet::{Fleet, PROGRESS_LIMIT_SECONDS, Peer, Program, wait_until};
use crate::judge::{self, Verdict};
use crate::layout::{DOCS, INVITED, LIGHT_DOCS};
use crate::record::{PeerNo, Record};
use anyhow::{Result, anyhow};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, thread};

/// A document at rest may take this multiple of its text, and this much more, as `scenarios/README.md` says.
const MEMORY_BOUND: (u64, u64) = (4, 256 << 10);

const CHECKPOINT_SECONDS: f64 = 30.0;

pub struct Plan {
    pub program: Program,
    /// New stories begin until both are reached.
    pub duration: Duration,
    pub edits: usize,
    pub has_folders: bool,
    pub scratch: PathBuf,
    pub keep: PathBuf,
    pub keeps_all: bool,
}

/// Returns the verdict, and where the evidence is if it was kept.
pub fn run(plan: &Plan, seed: u64) -> Result<(Verdict, Option<PathBuf>)> {
    let root = tempfile::Builder::new().prefix("driftline-promises-").tempdir_in(&plan.scratch)?;
    let record = Arc::new(Record::default());
    let unix_time = UNIX_EPOCH.elapsed()?.as_secs_f64(); // To find a place in the peers' logs.
    let scale = plan.program.clock_scale;
    record.note("run", json!({"seed": seed, "scale": scale, "strict": false, "unix_time": unix_time}));
    let mut fleet = Fleet::new(&root.path().canonicalize()?, &plan.program, seed, record.clone())?;
    fleet.peers.iter_mut().for_each(|peer| peer.has_folders = plan.has_folders);
    if let Err(error) = fleet.found().and_then(|()| play(plan, &fleet, seed)) {
        record.broke("F1/runs-at-all", format!("{error:#}"));
    }
    fleet.peers.iter().for_each(Peer::kill);
    let file = root.path().join("record.jsonl");
    record.write(&file)?;
    let verdict = judge::judge(&file);
    if verdict.as_ref().is_ok_and(|it| it.breaches.is_empty()) && !plan.keeps_all {
        return Ok((verdict?, None));
    }
    fs::create_dir_all(&plan.keep)?;
    let kept = tempfile::Builder::new().prefix(&format!("seed-{seed}-")).tempdir_in(&plan.keep)?.keep();
    fs::copy(file, kept.join("record.jsonl"))?;
    for peer in fleet.peers.iter().filter(|peer| peer.log().exists()) {
        fs::copy(peer.log(), kept.join(peer.name()).with_extension("log"))?;
    }
    Ok((verdict?, Some(kept)))
}

fn play(plan: &Plan, fleet: &Fleet, seed: u64) -> Result<()> {
    let mut rng = SmallRng::seed_from_u64(seed);
    for doc in 0..DOCS.len() {
        // Two peers create each, and must get one document.
        for peer in [0, 1 + doc] {
            fleet.peers[peer]
                .api
                .put(&fleet.peers[peer].doc_path(doc), &json!({}))
                .map_err(|why| anyhow!("creating a document: {why}"))?;
        }
    }
    let clients = Clients::new(is_heavy(seed));
    let has_settled = thread::scope(|scope| {
        for peer in &fleet.peers[INVITED] {
            clients.attend(scope, peer, &fleet.record, &mut rng);
        }
        let outcome = cause_faults(plan, fleet, &clients, seed, &mut rng);
        clients.are_finishing.store(true, Relaxed);
        let outcome = outcome.map(|absence| {
            absence.into_iter().for_each(|absence| look_without(fleet, absence.peer));
            let has_settled = settle(fleet);
            if has_settled {
                fleet.record.note("last-look", json!({}));
            }
            has_settled
        });
        clients.are_done.store(true, Relaxed);
        outcome
    })?;
    take_last_look(fleet);
    if has_settled { afterwards::check(fleet, seed) } else { Ok(()) }
}

/// Such a run writes the heavy document too, so that stores flush all the time, and its power cuts may tear writes.
fn is_heavy(seed: u64) -> bool {
    !seed.is_multiple_of(2)
}

/// Such a run is judged twice, and first while a member is still away.
fn has_an_absentee(seed: u64) -> bool {
    matches!(seed % 4, 0 | 3)
}

/// The seed chooses the first story, so that any 29 seeds in a row tell them all. One run in four has no mishaps.
fn cause_faults<'a>(
    plan: &Plan,
    fleet: &'a Fleet,
    clients: &Clients,
    seed: u64,
    rng: &mut SmallRng,
) -> Result<Option<Absence<'a>>> {
    let [mut teller, mut meddler] =
        [(); 2].map(|()| Nemesis { fleet, rng: SmallRng::from_rng(rng), is_heavy: is_heavy(seed) });
    let began = Instant::now();
    let is_over = || {
        let has_edits = clients.saved.load(Relaxed) >= plan.edits || began.elapsed() > plan.duration * 4;
        began.elapsed() > plan.duration && has_edits
    };
    let (is_telling, until_told) = mpsc::channel();
    thread::scope(|scope| {
        if plan.has_folders {
            let shuffler = Nemesis { fleet, rng: SmallRng::from_rng(rng), is_heavy: is_heavy(seed) };
            scope.spawn(|| folders::shuffle(shuffler, until_told));
        }
        let stories = scope.spawn(move || {
            let _is_telling = is_telling;
            let mut story = STORIES[seed as usize % STORIES.len()];
            teller.linger(20.0..40.0);
            while !is_over() {
                story(&mut teller)?;
                teller.linger(0.0..60.0);
                story = STORIES[teller.rng.random_range(0..STORIES.len())];
            }
            if has_an_absentee(seed) { teller.tell_with_a_member_away(seed as usize / 2) } else { Ok(None) }
        });
        while !seed.is_multiple_of(4) && !stories.is_finished() {
            meddler.linger(0.0..30.0);
            MISHAPS.choose(&mut meddler.rng).expect("there are mishaps")(&mut meddler)?;
            if is_heavy(seed) && meddler.rng.random() {
                in_mid_flush(&mut meddler)?;
            }
        }
        stories.join().expect("no story panics")
    })
}

/// All but cleanup must come to rest without the absentee.
fn look_without(fleet: &Fleet, away: PeerNo) {
    if settle(fleet) {
        let since = fleet.record.now();
        take_last_look(fleet);
        fleet.peers[away].note_since(since, "rested-without", json!({}));
    }
}

/// Waits until all are at rest for a second on end, since a retried edit may still be on its way. With a member away no
/// cleanup shows that the last checkpoint has come round, so it waits for two more. Returns whether they came to rest.
fn settle(fleet: &Fleet) -> bool {
    let mut unrest = None;
    let mut last_unrest = Instant::now();
    let (limit, away) = (fleet.seconds(PROGRESS_LIMIT_SECONDS), *fleet.away.lock().unwrap());
    let calm = Duration::from_secs(1).max(fleet.seconds(if away.is_some() { 2.0 * CHECKPOINT_SECONDS } else { 0.0 }));
    wait_until(limit, || {
        unrest = find_unrest(fleet, away).or_else(|| Some(("H1/held-as-chosen", folders::put_back(fleet)?)));
        if unrest.is_some() {
            last_unrest = Instant::now();
        }
        last_unrest.elapsed() > calm
    });
    if let Some((promise, evidence)) = &unrest {
        let promise = if away.is_some() { "S6/waits-for-nobody" } else { promise };
        let statuses = fleet.members().into_iter().map(|peer| (peer, fleet.peers[peer].status()));
        let council = fleet.peers[0].api.get::<Value>("/v1/fleet").unwrap_or_default()["council"].take();
        let statuses: Vec<_> = statuses.collect();
        fleet.record.broke(promise, format!("after {limit:?} of peace, {evidence}; {council}; {statuses:?}"));
    }
    unrest.is_none()
}

/// The first promise of progress that is not kept yet.
fn find_unrest(fleet: &Fleet, away: Option<PeerNo>) -> Option<(&'static str, String)> {
    let mut members: Vec<_> = fleet.members().into_iter().map(|peer| &fleet.peers[peer]).collect();
    let ask = |peer: &Peer, path: &str| peer.api.get::<Value>(path).unwrap_or_default();
    for peer in fleet.revoked.lock().unwrap().iter().map(|&peer| &fleet.peers[peer]).filter(|peer| peer.is_set_up()) {
        let roster = ask(members[0], "/v1/fleet");
        let mut roster = roster["members"].as_array().into_iter().flatten();
        if !roster.any(|member| member["name"] == peer.name() && member["standing"] == "revoked") {
            members.push(peer);
        } else if peer.status().is_none_or(|status| status.state != "revoked") {
            return Some(("M2/removal-told", format!("{} has not heard that it is revoked", peer.name())));
        }
    }
    if let Some(peer) = members.iter().find(|peer| !peer.is_in_good_standing()) {
        return Some(("F1/comes-back", format!("{} is not a confirmed member", peer.name())));
    }
    let holdings = ask(members[0], "/v1/holdings")["ids"].take();
    if let Some(peer) = members.iter().find(|peer| ask(peer, "/v1/holdings")["ids"] != holdings) {
        return Some(("S2/reaches-all", format!("{} and {} hold different edits", members[0].name(), peer.name())));
    }
    if away.is_some() {
        return None;
    }
    members.iter().find_map(|peer| {
        let (status, memory) = (ask(peer, "/v1/status?members=false"), ask(peer, "/v1/memory"));
        let is_bloated = |doc: &&Value| {
            let [heap, live] = ["heap_bytes", "live_bytes"].map(|field| doc[field].as_u64().unwrap_or(0));
            heap > MEMORY_BOUND.0 * live + MEMORY_BOUND.1
        };
        if status["markers"] != 0 {
            return Some(("C2/cleans-up", format!("{} keeps {} markers", peer.name(), status["markers"])));
        }
        if status["reach"] != "everyone" {
            return Some(("S7/reach-true", format!("{}'s edits reach only {}", peer.name(), status["reach"])));
        }
        if let Some(wait) = status["waits"].get(0) {
            return Some(("W1/waits-show", format!("{} is at rest, and has the wait {wait}", peer.name())));
        }
        // An order outlasts its request, so a fleet that still has one is about to change. One that was refused says so.
        let warnings = status["warnings"].as_array().into_iter().flatten().filter(|it| it["topic"] == "orders");
        if let Some(order) = warnings.filter_map(|it| it["text"].as_str()).find(|it| !it.contains("was not done")) {
            return Some(("F1/comes-back", format!("{} has an undecided order: {order}", peer.name())));
        }
        let bloated = memory["documents"].as_array()?.iter().find(is_bloated)?;
        Some(("C3/cleans-up", format!("{} has {bloated}", peer.name())))
    })
}

fn take_last_look(fleet: &Fleet) {
    for peer in fleet.peers[INVITED].iter().filter(|peer| peer.is_set_up()) {
        if look_at(peer, &fleet.record).is_none() && fleet.members().contains(&peer.number) {
            fleet.record.broke("F1/comes-back", format!("{} did not answer the last look", peer.name()));
        }
    }
}

/// Returns None if the peer did not answer.
fn look_at(peer: &Peer, record: &Record) -> Option<()> {
    Watcher::new(peer).look()?;
    let texts = (0..DOCS.len()).map(|doc| Some(clients::read(peer, doc, record)?.text));
    let texts: Vec<_> = texts.collect::<Option<_>>()?;
    (0..DOCS.len()).try_for_each(|doc| clients::authors(peer, doc))?;
    clients::queries(&texts[LIGHT_DOCS]).iter().try_for_each(|query| clients::search(peer, query, record))
}
