//! A small fleet with a past, whose disks and ledgers the targets start from.

use driftline_protocol::api::{Output, Reply, Request, RequestId};
use driftline_protocol::config::{Config, Limits, Thresholds};
use driftline_protocol::identity::{Invitation, Key, PeerId, Profile, Secret};
use driftline_protocol::ledger::Rights;
use driftline_protocol::ledger::{Founder, Ledger, Motion, Policy};
use driftline_protocol::selection::Selection;
use driftline_protocol::store::MemoryDisk;
use driftline_protocol::time::{Time, Wall};
use driftline_protocol::{Founding, Job, Peer, found};
use driftline_text::Splice;
use std::sync::LazyLock;
use std::time::Duration;

pub const STEP: Duration = Duration::from_millis(100);
const INVITATION: Invitation = Invitation([7; 16]);

/// A peer that is switched off.
pub struct Machine {
    number: u8,
    pub config: Config,
    pub disk: MemoryDisk,
}

impl Machine {
    fn new(number: u8, disk: MemoryDisk) -> Machine {
        let thresholds = Thresholds { limits: Limits::USUAL, ..Thresholds::TINY };
        Machine {
            number,
            config: Config { thresholds, secret: Secret([number; 32]), ..Config::new(profile(number)) },
            disk,
        }
    }

    /// Runs on a copy of the disk, the same way each time.
    pub fn start(&self) -> Running {
        let (key, disk) = (self.config.profile.key, self.disk.fork());
        let peer = Peer::open(self.config.clone(), Box::new(disk.clone()), self.number.into(), Time::default(), WALL);
        Running {
            peer: peer.expect("the disk is sound"),
            number: self.number,
            key,
            disk,
            now: Time::default(),
            edits: 0,
        }
    }
}

const WALL: Wall = Wall { unix_seconds: 1_800_000_000 };

/// The first two share a site.
pub fn profile(number: u8) -> Profile {
    let (name, site) = (format!("peer {number}"), format!("site {}", number.max(1)));
    Profile {
        key: Secret([number; 32]).key(),
        address: Some(name.clone()),
        local_address: None,
        name,
        site,
        up_kbit: 352,
        down_kbit: 352,
        found_kbit: None,
        metered: false,
        rules_revision: 0,
        release: None,
        partial: false,
        instance: Default::default(),
    }
}

pub struct Running {
    pub peer: Peer,
    number: u8,
    pub key: Key,
    disk: MemoryDisk,
    pub now: Time,
    edits: u64,
}

impl Running {
    /// Lets one [`STEP`] pass, and returns the packets that leave.
    pub fn step(&mut self) -> Vec<(Key, Vec<u8>)> {
        let mut outputs = Vec::new();
        self.now = self.now + STEP;
        let wall = Wall { unix_seconds: WALL.unix_seconds + self.now.micros / 1_000_000 };
        self.peer.poll(self.now, wall, &mut outputs).expect("the disk is sound");
        self.peer.take_job().into_iter().for_each(Job::run);
        let packet = |output| if let Output::Packet { to, bytes } = output { Some((to, bytes)) } else { None };
        outputs.into_iter().filter_map(packet).collect()
    }

    pub fn edit(&mut self) {
        self.edits += 1;
        let doc = ["log", "log", "cargo"][self.edits as usize % 3].into();
        let patches = vec![Splice { position: 1, deleted: self.edits as usize % 2, inserted: "ice ".into() }];
        let id = format!("{} {}", self.now.micros, self.edits);
        self.peer.handle_request(self.now, RequestId(self.edits), Request::Edit { doc, id, base: None, patches });
    }

    /// For a request that is never rejected.
    pub fn ask(&mut self, request: Request) -> Reply {
        let (asked, mut outputs) = (RequestId(u64::MAX), Vec::new());
        self.peer.handle_request(self.now, asked, request);
        self.peer.gate.empty_in_next_poll();
        self.peer.poll(self.now, WALL, &mut outputs).expect("the disk is sound");
        let reply = |output| match output {
            Output::Reply { id, result } if id == asked => result.ok(),
            _ => None,
        };
        outputs.into_iter().find_map(reply).expect("it is answered")
    }

    fn ledger(&mut self) -> Ledger {
        self.peer.inspect().expect("the disk is sound").ledger().expect("it is a member").clone()
    }

    fn switch_off(&self) -> Machine {
        Machine::new(self.number, self.disk.fork())
    }
}

/// One step of each peer. Packets for any other are lost.
pub fn step_together(peers: &mut [Running]) {
    for from in 0..peers.len() {
        let key = peers[from].key;
        for (to, bytes) in peers[from].step() {
            peers.iter_mut().filter(|it| it.key == to).for_each(|it| it.peer.handle_packet(it.now, key, &bytes));
        }
    }
}

pub struct Past {
    /// Two members that have kept up with each other.
    pub base: [Machine; 2],
    /// A member that has been away, typing, since the first day.
    pub ship: Machine,
    /// Has a ticket, and an empty disk.
    pub newcomer: Machine,
    /// As the first member read it, oldest first. It goes on past the disks, to the ship's removal and return.
    pub ledgers: Vec<Ledger>,
}

pub static PAST: LazyLock<Past> = LazyLock::new(|| {
    let (disk, members) =
        (MemoryDisk::new(), (0..3).map(|number| Founder { profile: profile(number), operator: true }).collect());
    let documents = vec![("log".into(), "wind 40 kn".into()), ("cargo".into(), "fuel".into())];
    let founding = Founding {
        fleet: 1,
        members,
        policy: Policy::NEVER_REMOVE,
        documents,
        folders: Selection::ALL,
        wall: WALL,
        storage_id: 0,
        past: None,
    };
    found(Box::new(disk.clone()), founding).expect("the disk is sound");
    let mut peers = [0, 1, 2].map(|number| Machine::new(number, disk.fork()).start());
    let mut ledgers = vec![peers[0].ledger()];
    let mut run = |peers: &mut [Running; 3], together: usize, motion: Option<Motion>| {
        motion.into_iter().for_each(|motion| peers[0].peer.submit(peers[0].now, RequestId(0), motion));
        for step in 0..900 {
            peers.iter_mut().filter(|_| step % 100 == 0).for_each(Running::edit);
            peers.chunks_mut(together).for_each(step_together);
        }
        ledgers.push(peers[0].ledger());
    };
    let expires = Duration::from_secs(3600);
    run(
        &mut peers,
        3,
        Some(Motion::Invite {
            ticket: INVITATION.into(),
            uses: 9,
            asked: Default::default(),
            expires,
            rights: Rights::Write,
        }),
    );
    run(&mut peers, 2, None);
    let [first, second, ship] = peers.each_ref().map(Running::switch_off);
    run(&mut peers, 2, Some(Motion::Remove { peers: vec![PeerId(2)], reason: "silent".into() }));
    run(&mut peers, 2, None);
    run(&mut peers, 3, None);
    run(&mut peers, 3, None);
    let mut newcomer = Machine::new(3, MemoryDisk::new());
    (newcomer.config.contacts, newcomer.config.invitation) = (vec![profile(0).key], Some(INVITATION));
    Past { base: [first, second], ship, newcomer, ledgers }
});
