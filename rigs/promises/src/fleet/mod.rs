//! A fleet of real processes behind emulated links, founded as the manual says.

mod harm;
mod peer;
mod torn;

pub use harm::{Aim, Damage, Harm, read_files};
pub use peer::{Backup, Peer, Program, is_tally};

use crate::layout::{FOUNDERS, INVITED, PEERS, SITES, name, names};
use crate::record::{Moment, PeerNo, Record};
use anyhow::{Result, anyhow, ensure};
use driftline_links::{Emulator, Fabric, LinkSpec, PartitionId};
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// On the peers' clocks, for what is promised to happen in the end. Cleanup is meant to lag by about a minute.
pub const PROGRESS_LIMIT_SECONDS: f64 = 1800.0;
const FOUNDING_LIMIT: Duration = Duration::from_secs(120);

pub struct Fleet {
    pub peers: Vec<Peer>,
    pub links: Emulator,
    pub record: Arc<Record>,
    pub clock_scale: f64,
    /// The founders have used it up.
    pub ticket: String,
    /// Of the first peer, from before it invited anyone.
    pub first_backup: Mutex<Option<Backup>>,
    /// Those whom an operator has asked to revoke or retire.
    pub revoked: Mutex<Vec<PeerNo>>,
    /// The member that stays away while the others are judged.
    pub away: Mutex<Option<PeerNo>>,
    /// Held while a camp chooses its folders, and by whoever needs those to stay as they are.
    pub choosing: Mutex<()>,
    /// Each group that is apart.
    cuts: Mutex<Vec<(PartitionId, Vec<PeerNo>)>>,
}

/// Some peers, cut off from all others until this is dropped.
pub struct Apart<'a> {
    fleet: &'a Fleet,
    partition: PartitionId,
    since: Moment,
}

impl Fleet {
    pub fn new(root: &Path, program: &Program, seed: u64, record: Arc<Record>) -> Result<Fleet> {
        let mut fabric = Fabric::new(seed);
        for site in &SITES {
            let rtt = Duration::from_millis(site.rtt_ms);
            fabric.add_site(LinkSpec { up_kbit: site.kbit, down_kbit: site.kbit, rtt, loss: site.loss });
        }
        let links = Emulator::start(fabric, program.clock_scale, 1)?;
        let host = unused_host();
        let peers = PEERS.iter().map(|&(_, site)| {
            let number = links.fabric(|fabric| fabric.add_peer(site));
            let listen = SocketAddr::from((host, 21_000 + number as u16));
            Peer::new(number, root, [listen, links.attach(number, listen)?], program.clone(), record.clone())
        });
        let peers = peers.collect::<Result<_>>()?;
        let (clock_scale, (ticket, first_backup, revoked, away, choosing, cuts)) =
            (program.clock_scale, Default::default());
        Ok(Fleet { peers, links, record, clock_scale, ticket, first_backup, revoked, away, choosing, cuts })
    }

    pub fn found(&mut self) -> Result<()> {
        let (first, others) = self.peers[FOUNDERS].split_first().expect("there are founders");
        first.set_up(&["init"])?;
        first.start()?;
        ensure!(wait_until(FOUNDING_LIMIT, || first.is_in_good_standing()), "the first peer did not start");
        self.first_backup = Some(first.back_up()?).into();
        let invitation = first.api.post("/v1/fleet/invite", &json!({"uses": others.len(), "operator": true}));
        self.ticket = invitation.map_err(|why| anyhow!("invite: {why}"))?["ticket"].as_str().unwrap_or("").into();
        for peer in others {
            peer.set_up(&["join", &self.ticket])?;
            peer.start()?;
        }
        let is_whole = || others.iter().all(Peer::is_in_good_standing) && self.council(0).0.len() == 5;
        ensure!(wait_until(FOUNDING_LIMIT, is_whole), "the founders did not all join and seat a council of five");
        Ok(())
    }

    /// Those who were invited and have not been revoked, whether or not they are removed just now. It leaves out
    /// the one that stays away.
    pub fn members(&self) -> Vec<PeerNo> {
        let away = *self.away.lock().unwrap();
        let revoked = self.revoked.lock().unwrap();
        INVITED.filter(|peer| self.peers[*peer].is_set_up() && !revoked.contains(peer) && away != Some(*peer)).collect()
    }

    /// The voters and the leader, as that peer knows them.
    pub fn council(&self, asked: PeerNo) -> (Vec<PeerNo>, Option<PeerNo>) {
        let council = &self.peers[asked].api.get::<Value>("/v1/fleet").unwrap_or_default()["council"];
        (
            council["voters"].as_array().into_iter().flatten().filter_map(number_of).collect(),
            number_of(&council["leader"]),
        )
    }

    /// Whether the roster that `asked` has read has that peer as a member.
    pub fn lists_as_member(&self, asked: PeerNo, peer: PeerNo) -> bool {
        let fleet = self.peers[asked].api.get::<Value>("/v1/fleet").unwrap_or_default();
        let mut roster = fleet["members"].as_array().into_iter().flatten();
        roster.any(|it| it["standing"] == "member" && number_of(&it["name"]) == Some(peer))
    }

    pub fn set_apart(&self, peers: &[PeerNo]) -> Apart<'_> {
        let partition = self.links.fabric(|fabric| fabric.partition(peers, None, false));
        self.note_cuts(|cuts| cuts.push((partition, peers.into())));
        Apart { fleet: self, partition, since: self.record.now() }
    }

    /// Writes down the pairs that cannot talk: after a cut has begun, and before it ends.
    fn note_cuts(&self, change: impl FnOnce(&mut Vec<(PartitionId, Vec<PeerNo>)>)) {
        let mut cuts = self.cuts.lock().unwrap();
        change(&mut cuts);
        let pairs = INVITED.flat_map(|one| INVITED.map(move |other| [one, other]));
        let blocked = pairs.filter(|[one, other]| cuts.iter().any(|(_, it)| it.contains(one) != it.contains(other)));
        self.record.note("net", json!({"blocked": Vec::from_iter(blocked.map(|pair| pair.map(name)))}));
    }

    /// The real time that passes in so many seconds on the peers' clocks.
    pub fn seconds(&self, seconds: f64) -> Duration {
        Duration::from_secs_f64(seconds / self.clock_scale)
    }
}

impl Apart<'_> {
    /// Ends it, knowing that the fleet has gone on without those peers.
    pub fn end_owing_reports(self, peers: &[PeerNo]) {
        self.fleet.record.note("owed", json!({"peers": names(peers), "t0": self.fleet.record.t0(self.since)}));
    }
}

impl Drop for Apart<'_> {
    fn drop(&mut self) {
        self.fleet.note_cuts(|cuts| cuts.retain(|(partition, _)| *partition != self.partition));
        self.fleet.links.fabric(|fabric| fabric.heal(self.partition));
    }
}

pub fn number_of(name: &Value) -> Option<PeerNo> {
    PEERS.iter().position(|(known, _)| name == known)
}

/// Returns whether it came true in time.
pub fn wait_until(limit: Duration, mut is_true: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !is_true() {
        if began.elapsed() > limit {
            return false;
        }
        sleep((began.elapsed() / 20).clamp(Duration::from_millis(5), Duration::from_millis(250)));
    }
    true
}

/// Each fleet has a loopback address to itself, so that nobody takes a port while its peer is down.
pub fn unused_host() -> [u8; 4] {
    static FLEETS: AtomicU8 = AtomicU8::new(0);
    let [low, high, ..] = std::process::id().to_le_bytes();
    [127, 128 + high % 127, low, 1 + FLEETS.fetch_add(1, Ordering::Relaxed) % 254]
}
