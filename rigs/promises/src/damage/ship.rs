//! A ship and its shore, prepared once and put back for each trial.

use super::tally::Trial;
use super::typing::{DOCUMENTS, Typing};
use crate::fleet::{Aim, Harm, Peer, Program, is_tally, read_files, unused_host, wait_until};
use crate::layout::CREW;
use crate::record::Text;
use anyhow::{Result, anyhow, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use serde::Serialize;
use serde_json::{Value, json};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Each keystroke is a commit of its own.
const COMMIT_BYTES: usize = 128;
/// So many are still on their way when the power fails on a ship that is in contact.
const KEYSTROKES_IN_FLIGHT: usize = 10;
const PREPARING_LIMIT: Duration = Duration::from_secs(120);
/// On the peers' clocks.
const RECOVERY_LIMIT_SECONDS: f64 = 900.0;

/// How the ship's last session ended, which decides what is in its logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    Stop,
    Kill,
    PowerLoss,
    /// The shore is up until then, but has not got the last keystrokes.
    PowerLossInContact,
}

impl Ending {
    pub const ALL: [Ending; 4] = [Ending::Stop, Ending::Kill, Ending::PowerLoss, Ending::PowerLossInContact];
}

/// The files of a peer's folder, and of its `data`.
struct Snapshot(Vec<(PathBuf, Vec<u8>)>);

impl Snapshot {
    fn take(peer: &Peer) -> Result<Snapshot> {
        Ok(Snapshot([read_files(&peer.folder)?, read_files(&peer.folder.join("data"))?].concat()))
    }

    /// Files are written in place, and only if they differ, and the tally is renamed back, so that the peer does not
    /// take them for a copy.
    fn put_back(&self, peer: &Peer) -> Result<()> {
        peer.cut_power()?;
        fs::write(peer.log(), "")?;
        let data = peer.folder.join("data");
        fs::create_dir_all(&data)?;
        let (tally, _) = self.0.iter().find(|(path, _)| is_tally(path)).ok_or_else(|| anyhow!("it had no tally"))?;
        for entry in fs::read_dir(&peer.folder)?.chain(fs::read_dir(&data)?) {
            match entry?.path() {
                path if path == data || self.0.iter().any(|(known, _)| *known == path) => {}
                path if is_tally(&path) => fs::rename(path, tally)?,
                path if path.is_dir() => fs::remove_dir_all(path)?,
                path => fs::remove_file(path)?,
            }
        }
        let mut changed = self.0.iter().filter(|(path, bytes)| fs::read(path).ok().as_ref() != Some(bytes));
        Ok(changed.try_for_each(|(path, bytes)| fs::write(path, bytes))?)
    }
}

pub struct Ship {
    shore: Peer,
    ship: Peer,
    snapshots: [Snapshot; 2],
    typing: Typing,
    ending: Ending,
    limit: Duration,
    _root: tempfile::TempDir,
}

fn path(doc: usize) -> String {
    format!("/v1/docs/log-{doc}")
}

/// None unless it answers every read.
fn texts(peer: &Peer) -> Option<Vec<String>> {
    (0..DOCUMENTS).map(|doc| Some(peer.api.get::<Text>(&path(doc)).ok()?.text)).collect()
}

/// It is a member that is caught up, and says that every member has all that was typed on it.
fn is_at_rest(peer: &Peer) -> bool {
    let status: Value = peer.api.get("/v1/status?members=false").unwrap_or_default();
    peer.is_in_good_standing() && status["reach"] == "everyone"
}

impl Ship {
    /// The shore writes the documents, and then the ship types.
    pub fn prepare(
        program: &Program,
        scratch: &Path,
        keystrokes: usize,
        ending: Ending,
        rng: &mut SmallRng,
    ) -> Result<Ship> {
        let root = tempfile::Builder::new().prefix("driftline-damage-").tempdir_in(scratch)?;
        let (host, typing) = (unused_host(), Typing::draw(keystrokes, rng));
        let new_peer = |number: usize| {
            let address = SocketAddr::from((host, 21_000 + number as u16));
            Peer::new(number, &root.path().canonicalize()?, [address; 2], program.clone(), Default::default())
        };
        let (shore, ship) = (new_peer(0)?, new_peer(CREW[0])?);
        let failed = |why| anyhow!("preparing a ship: {why}");

        shore.set_up(&["init"])?;
        shore.start()?;
        ensure!(wait_until(PREPARING_LIMIT, || shore.is_in_good_standing()), "the shore did not start");
        shore.api.put("/v1/fleet/voters", &json!({"names": [shore.name()]})).map_err(failed)?;
        for (doc, text) in typing.first_texts.iter().enumerate() {
            shore.api.put(&path(doc), &json!({})).map_err(failed)?;
            shore.api.post(&(path(doc) + "/append"), &json!({"id": "first", "text": text})).map_err(failed)?;
        }
        ship.set_up(&["join", &shore.invite().ok_or_else(|| anyhow!("the shore gave no ticket"))?])?;
        ship.start()?;
        let has_joined = || ship.is_in_good_standing() && is_at_rest(&shore);
        ensure!(wait_until(PREPARING_LIMIT, has_joined), "the ship did not join");
        let is_in_contact = ending == Ending::PowerLossInContact;
        ensure!(is_in_contact || shore.stop(), "the shore did not stop");

        for (number, key) in typing.keystrokes.iter().enumerate() {
            if is_in_contact && number == keystrokes.saturating_sub(KEYSTROKES_IN_FLIGHT) {
                shore.freeze();
            }
            let edit = json!({"id": format!("key-{number}"), "patches": [key.patch]});
            ship.api.post(&(path(key.doc) + "/edits"), &edit).map_err(failed)?;
        }
        match ending {
            Ending::Stop => ensure!(ship.stop(), "the ship did not stop"),
            Ending::Kill => ship.kill(),
            Ending::PowerLoss | Ending::PowerLossInContact => drop(ship.cut_power()?),
        }
        if is_in_contact {
            shore.kill();
            shore.start()?;
            ensure!(wait_until(PREPARING_LIMIT, || shore.status().is_some()) && shore.stop(), "the shore did not stop");
        }
        [&shore, &ship].iter().try_for_each(|peer| peer.sync_all())?;
        let snapshots = [Snapshot::take(&shore)?, Snapshot::take(&ship)?];
        let limit = Duration::from_secs_f64(RECOVERY_LIMIT_SECONDS / program.clock_scale);
        Ok(Ship { shore, ship, snapshots, typing, ending, limit, _root: root })
    }

    /// Harms the ship, starts both peers, and sees what reaches the shore.
    pub fn try_out(&self, harm: Harm, without: &[PathBuf], rng: &mut SmallRng) -> Result<Trial> {
        let Ship { shore, ship, typing, .. } = self;
        self.snapshots.iter().zip([shore, ship]).try_for_each(|(snapshot, peer)| snapshot.put_back(peer))?;
        without.iter().try_for_each(|file| fs::remove_file(ship.folder.join("data").join(file)))?;
        let is_aimed = self.ending == Ending::PowerLossInContact && rng.random();
        let aim = if is_aimed { Aim::LastCommit } else { Aim::Anywhere };
        let (damage, began) = (harm.strike(&ship.folder, aim, COMMIT_BYTES, rng)?, Instant::now());
        shore.start()?;
        ship.start()?;

        let mut has_recovered = false;
        wait_until(self.limit, || {
            // Whoever has the whole text has nothing more to wait for.
            let agreed = ship.is_in_good_standing().then(|| texts(ship)).flatten();
            has_recovered = agreed.is_some_and(|agreed| {
                (agreed == typing.last_texts || is_at_rest(ship) && self.hold_the_same())
                    && texts(shore) == Some(agreed)
            });
            has_recovered || !ship.is_running()
        });
        let ashore = texts(shore).ok_or_else(|| anyhow!("the shore, whose disk is sound, does not answer"))?;
        let lost = typing.lost(&ashore);
        let trial = Trial {
            harm,
            ending: self.ending,
            is_single: without.is_empty(),
            file: damage.file.clone(),
            offset: damage.offset,
            lost: lost.len(),
            lost_elsewhere: lost.iter().filter(|&&glyph| !damage.hit.contains(glyph)).count(),
            is_reported: ship.reports_a_loss(),
            is_in_order: typing.is_in_order(&ashore, &lost),
            has_recovered,
            last_words: if has_recovered { String::new() } else { ship.last_words() },
            seconds: began.elapsed().as_secs_f64(),
        };
        [shore, ship].into_iter().for_each(Peer::kill);
        Ok(trial)
    }

    fn hold_the_same(&self) -> bool {
        let ids = |peer: &Peer| peer.api.get::<Value>("/v1/holdings").unwrap_or_default()["ids"].take();
        ids(&self.ship) == ids(&self.shore)
    }
}
