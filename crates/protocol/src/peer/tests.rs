//! Real peers, one of which says what no sound peer would.

use super::*;
use crate::api::{Request, RequestId};
use crate::ledger::tests::{expel, profile};
use crate::ledger::{Policy, Position};
use crate::store::MemoryDisk;
use std::time::Duration;

const ROGUE: usize = 2;

struct Site {
    peers: Vec<Peer>,
    now: Time,
}

impl Site {
    fn new(seed: u64) -> Site {
        let profile = |number| crate::identity::Profile { address: Some(format!("host-{number}")), ..profile(number) };
        let (disk, now, wall) = (MemoryDisk::new(), Time::default(), Wall::default());
        let (members, documents) = ((0..3).map(|n| (profile(n), true)).collect(), vec![("log".into(), "ice".into())]);
        found(
            Box::new(disk.clone()),
            Founding { fleet: 1, members, policy: Policy::NEVER_REMOVE, documents, wall, birthmark: 0 },
        )
        .unwrap();
        let open = |n| Peer::open(Config::new(profile(n)), Box::new(disk.fork()), seed * 3 + u64::from(n), now, wall);
        let mut site = Site { peers: (0..3).map(|n| open(n).unwrap()).collect(), now };
        site.run_for(Duration::from_secs(30));
        site
    }

    fn run_for(&mut self, time: Duration) {
        let (until, mut out) = (self.now + time, Vec::new());
        while self.now < until {
            self.now = self.now + Duration::from_millis(20);
            for from in 0..self.peers.len() {
                self.peers[from].poll(self.now, Wall::default(), &mut out).unwrap();
                let from = self.peers[from].config.profile.key;
                for output in out.drain(..) {
                    let Output::Packet { to, bytes } = output else { continue };
                    self.peers[usize::from(to.0[0])].handle_packet(self.now, from, &bytes);
                }
            }
        }
    }

    fn revoke_the_rogue(&mut self) {
        self.peers[0].submit(self.now, RequestId(0), expel(ROGUE as u16, true));
        self.run_for(Duration::from_secs(120));
        assert!(self.peers[ROGUE].me().is_some_and(|me| !me.is_member()));
    }

    /// Mostly small numbers, so that much of it gets past the first decoder.
    fn babble(&mut self, rng: &mut SmallRng) {
        for _ in 0..40 {
            let Peer { links, network, .. } = &mut self.peers[ROGUE];
            for link in links {
                let kind = if rng.random_bool(0.2) { 0xff } else { rng.random_range(0..13) };
                let (len, most) = (rng.random_range(0..40), [1, 3, 0x7f, 0xff][rng.random_range(0..4)]);
                let body = (0..len).map(|_| rng.random_range(0..=most));
                network.send(link.id(), std::iter::once(kind).chain(body).collect());
            }
            self.run_for(Duration::from_secs(3));
        }
    }
}

#[test]
fn a_revoked_key_cannot_forge_the_ledger() {
    let mut site = Site::new(0);
    site.revoke_the_rogue();
    let Peer { council, links, library, network, .. } = &mut site.peers[ROGUE];
    let mut forged = council.ledger().unwrap().clone();
    forged.apply(Position { index: Index(forged.index().0 + 1000), ..forged.position() }, None);
    assert!(!links.is_empty());
    links.iter_mut().for_each(|link| link.tell_ledger(&forged, &mut Surroundings { now: site.now, library, network }));
    site.run_for(Duration::from_secs(5));
    assert!(site.peers[..ROGUE].iter().all(|peer| peer.library.read() < forged.index()));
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
            dropped += peer.library.counts.iter().filter(|(name, _)| *name == "garbage on a link").count();
        }
    }
    assert!(dropped >= 30, "only {dropped} peers noticed any garbage");
}
