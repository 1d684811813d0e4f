//! Real peers, one of which says what no sound peer would.

mod bans;
mod given_up;
mod hidden;
mod history;
mod limits;
mod readers;
mod replica;
mod reverts;
mod tables;

use super::*;
use crate::api::{Output, Request, RequestId, RevertSign};
use crate::identity::{Invitation, PeerId};
use crate::ledger::Rights;
use crate::ledger::tests::{config, profile, remove, revoke};
use crate::ledger::{Founder, Motion, Policy, Position};
use crate::network::Channel;
use crate::store::MemoryDisk;
use crate::store::Store;
use crate::time::Wall;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const ROGUE: usize = 2;

struct Site {
    peers: Vec<Peer>,
    /// These are not polled, and get no packets.
    absent: Vec<usize>,
    now: Time,
    /// One peer's clock is behind by so much.
    lost_time: (usize, Duration),
    disks: [MemoryDisk; 3],
    /// Changes each packet of the rogue's.
    tamper: fn(Vec<u8>) -> Vec<u8>,
}

impl Site {
    fn new(seed: u64) -> Site {
        let profile = |number| crate::identity::Profile { address: Some(format!("host-{number}")), ..profile(number) };
        let (disk, now, wall) = (MemoryDisk::new(), Time::default(), Wall::default());
        let (members, documents) = (
            (0..3).map(|n| Founder { profile: profile(n), operator: true }).collect(),
            vec![("log".into(), "ice".into())],
        );
        found(
            Box::new(disk.clone()),
            Founding {
                fleet: 1,
                members,
                policy: Policy::NEVER_REMOVE,
                documents,
                folders: crate::selection::Selection::ALL,
                wall,
                storage_id: 0,
                past: None,
            },
        )
        .unwrap();
        let disks = [(); 3].map(|()| disk.fork());
        let open = |n: u16| {
            let disk = Box::new(disks[usize::from(n)].clone());
            Peer::open(Config { profile: profile(n), ..config(n) }, disk, seed * 3 + u64::from(n), now, wall).unwrap()
        };
        let peers = (0..3).map(open).collect();
        let mut site = Site { peers, absent: Vec::new(), now, lost_time: Default::default(), disks, tamper: |it| it };
        site.run_for(Duration::from_secs(30));
        site
    }

    fn clock_of(&self, peer: usize) -> Time {
        let lost = if peer == self.lost_time.0 { self.lost_time.1 } else { Duration::ZERO };
        Time { micros: self.now.micros - lost.as_micros() as u64 }
    }

    fn run_for(&mut self, time: Duration) {
        let (until, mut out) = (self.now + time, Vec::new());
        while self.now < until {
            self.now = self.now + Duration::from_millis(20);
            for from in (0..self.peers.len()).filter(|peer| !self.absent.contains(peer)) {
                let now = self.clock_of(from);
                self.peers[from].poll(now, Wall::default(), &mut out).unwrap();
                self.peers[from].take_job().into_iter().for_each(Job::run);
                let tamper = if from == ROGUE { self.tamper } else { |it| it };
                let from = self.peers[from].config.profile.key;
                for output in out.drain(..) {
                    let Output::Packet { to, bytes } = output else { continue };
                    let to = self.peers.iter().position(|peer| peer.config.profile.key == to).unwrap();
                    if !self.absent.contains(&to) {
                        let now = self.clock_of(to);
                        self.peers[to].handle_packet(now, from, &tamper(bytes));
                    }
                }
            }
        }
    }

    /// A new key with an empty disk, which knows only the first peer.
    fn add_newcomer(&mut self, invitation: Option<Invitation>) -> usize {
        let number = self.peers.len();
        let config = Config { contacts: vec![profile(0).key], invitation, ..config(number as u16) };
        let peer = Peer::open(config, Box::new(MemoryDisk::new()), number as u64, self.now, Wall::default());
        self.peers.push(peer.unwrap());
        number
    }

    fn revoke_the_rogue(&mut self) {
        self.peers[0].submit(self.now, RequestId(0), revoke(ROGUE as u16));
        self.run_for(Duration::from_secs(120));
        assert!(self.peers[ROGUE].me().is_some_and(|me| !me.is_member()));
    }

    /// Mostly small numbers, so that much of it gets past the first decoder.
    fn babble(&mut self, rng: &mut SmallRng) {
        for _ in 0..40 {
            let Peer { links, network, .. } = &mut self.peers[ROGUE];
            for link in links.iter() {
                let kind = if rng.random_bool(0.2) { 0xff } else { rng.random_range(0..13) };
                let (len, most) = (rng.random_range(0..40), [1, 3, 0x7f, 0xff][rng.random_range(0..4)]);
                let body = (0..len).map(|_| rng.random_range(0..=most));
                network.send(link.id(), Channel::Live, std::iter::once(kind).chain(body).collect());
            }
            self.run_for(Duration::from_secs(3));
        }
    }
}

#[test]
fn a_ledger_that_has_lost_its_end_is_not_believed() {
    let (disk, now, wall) = (MemoryDisk::new(), Time::default(), Wall::default());
    let (members, documents) =
        (vec![Founder { profile: profile(0), operator: true }], vec![("log".into(), "ice".into())]);
    let founding = Founding {
        fleet: 1,
        members,
        policy: Policy::NEVER_REMOVE,
        documents,
        folders: crate::selection::Selection::ALL,
        wall,
        storage_id: 0,
        past: None,
    };
    found(Box::new(disk.clone()), founding).unwrap();
    let (slot, open) = (crate::store::Kind::Ledger.slot(0), || Store::open(Box::new(disk.clone())).unwrap());
    let first = open().read(slot).unwrap();

    let mut peer = Peer::open(config(0), Box::new(disk.clone()), 0, now, wall).unwrap();
    peer.handle_request(now, RequestId(0), Request::Create { doc: "ice".into() });
    (0..120).for_each(|second| peer.poll(now + Duration::from_secs(second), wall, &mut Vec::new()).unwrap());
    peer.close(&mut Vec::new()).unwrap();
    let mut store = open();
    store.put(slot, &first);
    store.commit().unwrap();

    let mut peer = Peer::open(config(0), Box::new(disk), 1, now, wall).unwrap();
    let peer = peer.inspect().unwrap();
    assert!(peer.ledger().is_none() && peer.losses().count() == 1);
}

#[test]
fn a_revoked_key_cannot_forge_the_ledger() {
    let mut site = Site::new(0);
    site.revoke_the_rogue();
    let Peer { council, links, env, replica, network, .. } = &mut site.peers[ROGUE];
    let mut forged = council.ledger().unwrap().clone();
    forged.apply(Position { index: Index(forged.index().0 + 1000), ..forged.position() }, None);
    assert!(links.iter().next().is_some());
    let mut cx = LinkContext::new(replica.access(env), network);
    links.iter_mut().for_each(|link| link.tell_ledger(&forged, &mut cx));
    site.run_for(Duration::from_secs(5));
    assert!(site.peers[..ROGUE].iter().all(|peer| peer.replica.documents.progress.read() < forged.index()));
}

#[test]
fn garbage_on_a_link_harms_nobody_else() {
    let mut dropped = 0;
    for seed in 0..40 {
        let mut site = Site::new(seed);
        if seed % 2 == 0 {
            site.revoke_the_rogue();
        }
        site.babble(&mut SmallRng::seed_from_u64(seed));
        let append = Request::Append { doc: "log".into(), id: "a".into(), text: " floe".into() };
        site.peers[0].handle_request(site.now, RequestId(1), append);
        site.run_for(Duration::from_secs(60));
        for peer in &mut site.peers[..ROGUE] {
            assert_eq!(peer.inspect().unwrap().peek("log").unwrap(), "ice floe", "seed {seed}");
            dropped += peer.env.counts.iter().filter(|(name, _)| *name == "garbage on a link").count();
        }
    }
    assert!(dropped >= 30, "only {dropped} peers noticed any garbage");
}

#[test]
fn a_strangers_subscription_is_never_decoded() {
    let mut site = Site::new(0);
    let stranger = site.add_newcomer(None);
    site.run_for(Duration::from_secs(5));
    let Peer { links, network, .. } = &mut site.peers[stranger];
    // Decoding this would show that it is garbage, and end the link.
    let (link, subscription) = (links.iter().next().unwrap().id(), vec![5, 0xff, 0xff, 0xff]);
    network.send(link, Channel::Live, subscription);
    site.run_for(Duration::from_secs(5));
    assert_eq!(site.peers[stranger].links.iter().next().unwrap().id(), link);
}

#[test]
fn strangers_keep_out_neither_a_newcomer_nor_a_removed_peer_nor_the_news_of_a_revocation() {
    let mut site = Site::new(0);
    let invitation = Invitation([7; 16]);
    let invite = Motion::Invite {
        ticket: invitation.into(),
        uses: 1,
        asked: Wall::default(),
        expires: Duration::from_secs(3600),
        rights: Rights::Write,
    };
    site.peers[0].submit(site.now, RequestId(0), Motion::SetVoters(vec![PeerId(0)]));
    site.peers[0].submit(site.now, RequestId(1), invite);
    site.run_for(Duration::from_secs(30));
    site.absent = vec![1, ROGUE];
    site.peers[0].submit(site.now, RequestId(2), remove(1));
    site.peers[0].submit(site.now, RequestId(3), revoke(ROGUE as u16));
    site.run_for(Duration::from_secs(30));
    (0..40).for_each(|_| _ = site.add_newcomer(Some(Invitation([0; 16]))));
    site.run_for(Duration::from_secs(60));
    assert!(site.peers[0].network.counts().any(|(name, _)| name == "guests at their limit"));

    let newcomer = site.add_newcomer(Some(invitation));
    for peer in std::mem::take(&mut site.absent) {
        site.peers[peer].handle_reset(site.now, profile(0).key);
        site.peers[0].handle_reset(site.now, profile(peer as u16).key);
    }
    site.run_for(Duration::from_secs(60));
    let admitted = |peer: usize| site.peers[peer].me().map(|me| (me.is_member(), me.epoch > 1));
    assert_eq!([newcomer, 1, ROGUE].map(admitted), [Some((true, true)), Some((true, true)), Some((false, true))]);
}

#[test]
fn a_revoked_key_that_keeps_asking_to_return_adds_nothing_to_the_ledger() {
    let mut site = Site::new(0);
    site.revoke_the_rogue();
    let before = site.peers[0].replica.documents.progress.read();
    for _ in 0..20 {
        let Peer { links, network, .. } = &mut site.peers[ROGUE];
        let request_to_return = vec![2];
        network.send(links.iter().next().unwrap().id(), Channel::Live, request_to_return);
        site.run_for(Duration::from_secs(1));
    }
    assert_eq!(site.peers[0].replica.documents.progress.read(), before);
}

#[test]
fn a_revoked_operators_ticket_holds_no_newcomers_place() {
    let mut site = Site::new(0);
    let [stolen, invitation] = [Invitation([6; 16]), Invitation([7; 16])];
    let invite = |invitation: Invitation| Motion::Invite {
        ticket: invitation.into(),
        uses: 1,
        asked: Wall::default(),
        expires: Duration::from_secs(3600),
        rights: Rights::Write,
    };
    site.peers[ROGUE].submit(site.now, RequestId(1), invite(stolen));
    site.peers[0].submit(site.now, RequestId(1), invite(invitation));
    site.run_for(Duration::from_secs(30));
    site.revoke_the_rogue();
    (0..40).for_each(|_| _ = site.add_newcomer(Some(stolen)));
    site.run_for(Duration::from_secs(30));
    assert_eq!(site.peers[0].take_newcomer(), None);
    let newcomer = site.add_newcomer(Some(invitation));
    site.run_for(Duration::from_secs(60));
    assert!(site.peers[newcomer].me().is_some());
    assert_eq!(site.peers[0].take_newcomer(), Some(profile(newcomer as u16).key));
}

/// The ids of an edit by each of two lives of one memory. `wake` is given each, with its number.
fn ids_after_a_revert(has_written: bool, wake: impl Fn(&mut Peer, u64)) -> [driftline_text::Span; 2] {
    [1, 2].map(|life| {
        let mut site = Site::new(0);
        let (peer, now) = (&mut site.peers[0], site.now);
        let append = |peer: &mut Peer, text: &str| {
            let (request, mut out) =
                (Request::Append { doc: "log".into(), id: text.into(), text: text.into() }, vec![]);
            peer.handle_request(now, RequestId(0), request);
            peer.poll(now, Wall::default(), &mut out).unwrap();
            let saved = |output| match output {
                Output::Reply { result: Ok(crate::api::Reply::Saved { ids, .. }), .. } => Some(ids),
                _ => None,
            };
            out.into_iter().find_map(saved).unwrap()
        };
        if has_written {
            append(peer, "Day 2.");
        }
        wake(peer, life);
        append(peer, if life == 1 { "OPEN" } else { "SHUT" })
    })
}

#[test]
fn a_reverted_peer_uses_new_ids_after_a_sign_or_if_it_had_begun_no_stream() {
    for has_written in [false, true] {
        let [first, second] = ids_after_a_revert(has_written, |peer, life| {
            peer.guard_ids(peer.env.now, life << 32, has_written.then_some(RevertSign::Standstill))
        });
        assert_ne!(first, second);
    }
}

/// The other life may have saved it, and its receipt has gone with that life.
#[test]
fn a_request_from_before_a_sign_of_a_revert_does_not_take_effect() {
    use crate::api::{Rejection, Reply};
    let mut site = Site::new(0);
    let (peer, now) = (&mut site.peers[0], site.now);
    let ask = |peer: &mut Peer, request| {
        let mut out = Vec::new();
        peer.handle_request(now, RequestId(0), request);
        peer.poll(now, Wall::default(), &mut out).unwrap();
        out.into_iter().find_map(|it| if let Output::Reply { result, .. } = it { Some(result) } else { None }).unwrap()
    };
    let edits = |peer: &mut Peer| {
        let Ok(Reply::Text { revision, run, .. }) = ask(peer, Request::Read { doc: "log".into() }) else { panic!() };
        let edit = |id: &str, base| Request::Edit { doc: "log".into(), id: id.into(), base, patches: Vec::new() };
        [edit("based", Some(revision)), edit("tied", None).in_run(Some(run))]
    };
    let earlier = edits(peer);
    peer.guard_ids(now, 1, Some(RevertSign::Standstill));
    assert_eq!(earlier.map(|edit| ask(peer, edit)), [Err(Rejection::BaseTooOld), Err(Rejection::RunEnded)]);
    assert!(edits(peer).into_iter().all(|edit| ask(peer, edit).is_ok()));
}
