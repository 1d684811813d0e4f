//! Looking at a fleet, and judging it at the end.

use super::{Fleet, LONG_WAIT};
use crate::check::{self, Evidence, FleetRecord, LastLook, Record};
use crate::host::FleetSetup;
use crate::report::Report;
use driftline_protocol::api::{self, State};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::{Ledger, Standing};
use driftline_protocol::{Folders, Inspector};
use driftline_text::Version;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// An old disk for which nobody can vouch answers reads after so long.
const OLD_DISKS_WAIT: Duration = Duration::from_secs(240);

impl Fleet {
    /// None unless the peer is awake. It knows documents by their identities, and may see others' edits that are not synced yet.
    pub fn inspect<T: Clone>(&mut self, peer: usize, look: impl FnOnce(&mut Inspector) -> T) -> Option<T> {
        self.poll_for_input(peer);
        if self.machines[peer].host.awaits_a_promise() {
            self.finish_syncs(peer);
        }
        let seen = self.is_awake(peer).then(|| self.machines[peer].host.inspect(look));
        self.notice_crash(peer);
        seen?
    }

    pub fn state(&mut self, peer: usize) -> Option<State> {
        self.inspect(peer, |inspector| inspector.state())
    }

    /// In memory or on disk.
    ///
    /// # Panics
    /// Unless the peer is awake.
    pub fn heap_bytes(&self, peer: usize) -> usize {
        self.machines[peer].host.heap_bytes()
    }

    pub fn markers(&mut self, peer: usize) -> u64 {
        self.inspect(peer, |inspector| inspector.health().markers).expect("the peer is awake")
    }

    pub fn reports(&mut self, peer: usize) -> Vec<api::Report> {
        self.inspect(peer, |inspector| inspector.reports()).unwrap_or_default()
    }

    /// The council, as this peer's ledger has it.
    pub fn voters(&mut self, peer: usize) -> Option<Vec<usize>> {
        self.inspect(peer, |inspector| {
            let ledger = inspector.ledger()?;
            ledger
                .voters()
                .iter()
                .map(|&voter| Some(FleetSetup::peer_of(&ledger.roster().get(voter)?.profile.key)))
                .collect()
        })?
    }

    /// How far the peer has read, if it is a member that holds its newest checkpoint.
    pub fn holds_all_it_has_read(&mut self, peer: usize) -> Option<Index> {
        self.inspect(peer, |inspector| {
            let (health, ledger) = (inspector.health(), inspector.ledger()?);
            (health.state == State::Member && health.held == ledger.newest().index).then(|| ledger.index())
        })?
    }

    /// Whether this peer is the only voter, and will not go on without an operator.
    pub fn needs_restoring(&mut self, peer: usize) -> bool {
        self.inspect(peer, |inspector| inspector.council().status().needs_restoring) == Some(true)
    }

    /// Those that this peer's status names as holding up cleanup.
    pub fn blockers(&mut self, peer: usize) -> Vec<usize> {
        self.inspect(peer, |inspector| crate::host::blockers(inspector)).unwrap_or_default()
    }

    /// Whether something has been found wrong already.
    pub fn has_failed(&self) -> bool {
        self.machines.iter().any(|machine| machine.host.record.has_failed())
    }

    /// The awake peers that are not kept away, and that no roster shows as retired or revoked.
    pub fn in_good_standing(&mut self) -> Vec<usize> {
        let is_out = |fleet: &mut Fleet, peer| {
            fleet.peers().any(|via| fleet.standing(via, peer).is_some_and(Standing::is_final))
        };
        self.peers().filter(|&peer| self.is_awake(peer) && self.away != Some(peer) && !is_out(self, peer)).collect()
    }

    /// Whether all of those are members that hold and have read the same, with no markers and nothing stranded.
    /// Markers may stay while a peer is kept away.
    pub fn is_at_rest(&mut self) -> bool {
        let (is_anyone_away, peers) = (self.away.is_some(), self.in_good_standing());
        // A peer is confirmed only by another.
        let is_left_alone = is_anyone_away && peers.len() == 1;
        // Nor can anyone know what the absent have, if those and the harmed disks make a majority of the voters.
        let is_sound = |peer: &&usize| !self.machines[**peer].host.record.has_had_harm();
        let sound = Vec::from_iter(peers.iter().filter(is_sound).copied());
        let voters = peers.first().and_then(|&peer| self.voters(peer)).unwrap_or_default();
        let cannot_know = is_anyone_away && 2 * voters.iter().filter(|it| sound.contains(it)).count() < voters.len();
        // But a sound disk takes the word of any peer that is confirmed.
        let has_voucher = peers.iter().any(|&peer| self.inspect(peer, |it| it.is_confirmed()) == Some(true));
        let is_excused = |peer| is_left_alone || cannot_know && !(has_voucher && sound.contains(&peer));
        let at_rest = |inspector: &mut Inspector, peer| {
            let (health, ledger) = (inspector.health(), inspector.ledger()?);
            let is_clean = health.state == State::Member
                && (health.markers == 0 || is_anyone_away)
                && health.all_stranded == 0
                && health.damaged.is_empty()
                && Folders(inspector).is_settled()
                && (health.confirmed || is_excused(peer));
            let is_cut = *ledger.newest().cut == *inspector.have() && health.held == ledger.newest().index;
            (is_clean && is_cut).then(|| ledger.index())
        };
        let reads: Vec<_> =
            peers.into_iter().map(|peer| self.inspect(peer, |it| at_rest(it, peer)).flatten()).collect();
        reads.iter().all(|read| read.is_some() && *read == reads[0])
    }

    /// Whether the retired and revoked peers that are awake have read as far as the others. Until then they may call an
    /// edit refused that a shipmate has just delivered. One that knows of its revocation is told nothing more.
    pub fn have_the_expelled_heard(&mut self) -> bool {
        let reads = self.peers().filter_map(|peer| {
            let listens = self.away != Some(peer) && self.standing(peer, peer) != Some(Standing::Revoked);
            let read = listens.then(|| self.inspect(peer, |it| it.ledger().map(Ledger::index)));
            read.flatten().flatten()
        });
        BTreeSet::from_iter(reads).len() <= 1
    }

    /// Whether no peer in good standing holds back its list because of harm to its disk.
    fn do_all_answer(&mut self) -> bool {
        self.in_good_standing().into_iter().all(|peer| {
            !self.machines[peer].client.has_had_harm || self.inspect(peer, |it| it.may_list().is_ok()) != Some(false)
        })
    }

    /// Whether only the peer that is kept away can deliver some of what the council has agreed on, since the other disks
    /// that had it are lost or shut out. A cut that no other disk ever had is the council's fault.
    pub fn is_part_of_the_cut_away(&mut self) -> bool {
        let (mut cut, mut held) = (Version::default(), Version::default());
        for peer in self.in_good_standing() {
            let Some((newest, have)) =
                self.inspect(peer, |it| (it.ledger().map(|it| it.newest().cut.clone()), it.have().clone()))
            else {
                continue;
            };
            cut.merge(&newest.unwrap_or_default());
            held.merge(&have);
            held.merge(&self.machines[peer].host.record.answers_for());
        }
        let others = self.peers().filter(|&peer| self.away != Some(peer));
        let once_held = Version::from_iter(others.flat_map(|peer| self.machines[peer].host.record.ever_held()));
        let lacking = cut.without(&held).intersection(&once_held);
        let is_away = |away: usize| self.machines[away].host.record.ever_held().any(|ids| lacking.touches(ids));
        self.away.is_some_and(is_away)
    }

    /// How often each rare path has run, on all peers together.
    pub fn counts(&mut self) -> BTreeMap<&'static str, u64> {
        let mut counts = BTreeMap::new();
        for (name, count) in self.machines.iter_mut().flat_map(|machine| machine.host.counts()) {
            *counts.entry(name).or_default() += count;
        }
        counts
    }

    /// Heals all links, waits for the fleet to come to rest, and has the checker judge all that ever happened.
    ///
    /// Peers that are stopped stay so, and must have been removed.
    pub fn judge(self) -> Report {
        self.judge_after(|_, _, _| {})
    }

    /// Lets a test tamper with the evidence first, to see that the checker notices.
    pub fn judge_after(mut self, tamper: impl FnOnce(&FleetRecord, &mut [Record], &mut [Option<LastLook>])) -> Report {
        self.verdict(tamper)
    }

    /// [`Fleet::judge`], for a fleet whose story goes on.
    pub fn judge_so_far(&mut self) -> Report {
        self.verdict(|_, _, _| {})
    }

    fn verdict(&mut self, tamper: impl FnOnce(&FleetRecord, &mut [Record], &mut [Option<LastLook>])) -> Report {
        self.heal();
        let is_at_rest = |fleet: &mut Fleet| fleet.has_failed() || fleet.is_at_rest();
        let came_to_rest = self.run_until(is_at_rest) && {
            let rested = self.elapsed();
            self.run_until(|fleet| {
                is_at_rest(fleet)
                    && (fleet.elapsed() > rested + LONG_WAIT || fleet.have_the_expelled_heard())
                    && (fleet.elapsed() > rested + OLD_DISKS_WAIT || fleet.do_all_answer())
            })
        };
        self.note_what_outlived_damage();
        if !came_to_rest {
            self.trace_situation();
        }
        self.machines.iter_mut().for_each(|machine| machine.host.record.arrivals.note_changes(&self.changes));
        let (members, now, setup) = (self.in_good_standing(), self.now, self.setup.clone());
        let unclaimed = |inspector: &mut Inspector| {
            let claims = inspector.ledger()?.claims_after(Index(0));
            Some(inspector.have().without(&claims.flat_map(|(_, claim)| Vec::from(claim.ids)).collect()))
        };
        let unclaimed = members.first().and_then(|&peer| self.inspect(peer, unclaimed)?);
        let flickered = self.vanished.intersection(&unclaimed.unwrap_or_default());
        let misnamed = if came_to_rest && !self.has_failed() { self.faults_of_names(&members) } else { Vec::new() };
        let look = |machine: &mut super::Machine| {
            let island = members.contains(&machine.host.number).then_some(0);
            (machine.host.last_look(now, island), std::mem::replace(&mut machine.host.record, Record::new(0, "", "")))
        };
        let (mut looks, mut records): (Vec<_>, Vec<_>) = self.machines.iter_mut().map(look).unzip();
        let at_rest = members.iter().filter(|_| came_to_rest);
        let silent = at_rest.filter_map(|&peer| self.vanished_in_silence(peer, looks[peer].as_ref()?));
        let silent = Vec::from_iter(silent);
        tamper(&setup.fleet_record, &mut records, &mut looks);

        let evidence = Evidence {
            fleet_record: &setup.fleet_record,
            records: &records,
            looks: &looks,
            ends: now,
            all_in_contact: true,
            someone_is_away: self.away.is_some(),
            course: None,
        };
        let mut report = Report::new("sim");
        check::judge(&evidence, &mut report);
        self.machines.iter_mut().zip(records).for_each(|(machine, record)| machine.host.record = record);
        if let Some(ids) = flickered.spans().next() {
            report.fail(format!("{ids:?} left a peer's text, and came back without being issued again"));
        }
        misnamed.into_iter().chain(silent).for_each(|why| report.fail(why));
        if !came_to_rest {
            report.fail("the fleet did not come to rest in an hour of full contact".to_owned());
        }
        report
    }

    /// # Panics
    /// Unless [`Fleet::judge`] finds every promise kept.
    pub fn assert_promises_kept(self) {
        let report = self.judge();
        assert!(report.passed, "{report}");
    }
}
