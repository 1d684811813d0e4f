//! The epoch and cleanup rules of `docs/protocol.md`, checked over every history of a small fleet.
//!
//! There is one document, which starts with one character, and an edit inserts or deletes one character. Raft is taken
//! on trust: the ledger is one list, of which each peer has read a prefix. The council is as careless as the rules
//! allow. It shows no courtesy, takes a cut from any single peer, and removes anyone at any time. A message that is
//! late is one from a peer that has not read on since.
//!
//! This shares no code with the protocol, so it checks the rules, and the simulator checks that the code keeps them.

mod fleet;
pub mod folders;
mod ledger;
mod peer;

use fleet::{Action, Fleet};
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::fmt::Debug;
use std::hash::Hash;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A checkpoint is stable only once every member has acknowledged it.
    AllAcknowledge,
    /// A peer discards only while its table shows that for the epoch that it has read.
    CurrentEpoch,
    /// An edit with a basis older than stable is dead, unless it lies in the newest cut.
    LateEditsDie,
    VisibleAnchor,
    HoldBeforePurge,
    DependentsDie,
    ClaimsRemembered,
    LedgerFirst,
    FreshVotes,
    /// The two halves of `fresh-claim`.
    ClaimOutsideCut,
    NewestClaimOnly,
    /// A revoked key's edits are dead, unless they lie in the newest cut.
    RevokedEditsDie,
    /// A removed peer goes on by the stable checkpoint that it knew as a member, so it discards no later markers.
    DeferPurge,
    /// It takes a copy only from a crewmate that goes by the same one.
    CrewAgrees,
    /// The reader of a parcel drops the edits that have been claimed since it was written.
    MissedClaims,
}

impl Rule {
    pub const ALL: [Rule; 15] = [
        Rule::AllAcknowledge,
        Rule::CurrentEpoch,
        Rule::LateEditsDie,
        Rule::VisibleAnchor,
        Rule::HoldBeforePurge,
        Rule::DependentsDie,
        Rule::ClaimsRemembered,
        Rule::LedgerFirst,
        Rule::FreshVotes,
        Rule::ClaimOutsideCut,
        Rule::NewestClaimOnly,
        Rule::RevokedEditsDie,
        Rule::DeferPurge,
        Rule::CrewAgrees,
        Rule::MissedClaims,
    ];
}

/// How far histories go.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub peers: u8,
    pub edits: u8,
    /// Ledger records after the founding.
    pub records: u8,
    /// How many of those may be removals or returns.
    pub epochs: u8,
    /// How often a peer may be put back on its first disk.
    pub old_disks: u8,
    pub revocations: u8,
    /// How often a peer may write a parcel. Any peer may read the last one, at any time and again and again.
    pub parcels: u8,
}

impl Bounds {
    pub const MOST: Bounds = Bounds {
        peers: 3,
        edits: 3,
        records: 7,
        epochs: u8::MAX,
        old_disks: u8::MAX,
        revocations: 2,
        parcels: u8::MAX,
    };
}

#[derive(Clone, Copy)]
pub struct World {
    pub bounds: Bounds,
    pub dropped: Option<Rule>,
}

pub struct Verdict {
    pub states: usize,
    /// A promise, and a history that breaks it.
    pub broken: Option<(&'static str, Vec<String>)>,
    /// What should happen in some history, and did in none.
    pub unreached: Vec<&'static str>,
}

impl World {
    /// Depth first takes far less memory; breadth first finds the shortest counterexample, so it serves when one is
    /// due.
    pub fn check(self, threads: usize) -> Verdict {
        let builder = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        match self.dropped {
            Some(_) => verdict(builder.spawn_bfs().join()),
            None => verdict(builder.spawn_dfs().join()),
        }
    }

    fn holds(&self, rule: Rule) -> bool {
        self.dropped != Some(rule)
    }
}

fn verdict<M: Model<State: Clone + Eq + Hash, Action: Debug + Clone + PartialEq>>(checker: impl Checker<M>) -> Verdict {
    let (promises, examples): (Vec<_>, Vec<_>) =
        checker.model().properties().into_iter().partition(|property| property.expectation.discovery_is_failure());
    let broken = promises.iter().find_map(|promise| {
        let actions = checker.discovery(promise.name)?.into_actions();
        Some((promise.name, actions.iter().map(|action| format!("{action:?}")).collect()))
    });
    let unreached = examples.iter().map(|example| example.name).filter(|name| checker.discovery(name).is_none());
    Verdict { states: checker.unique_state_count(), broken, unreached: unreached.collect() }
}

impl Model for World {
    type State = Fleet;
    type Action = Action;

    fn init_states(&self) -> Vec<Fleet> {
        vec![Fleet::found(self)]
    }

    fn actions(&self, fleet: &Fleet, actions: &mut Vec<Action>) {
        fleet.actions(self, actions);
    }

    fn next_state(&self, fleet: &Fleet, action: Action) -> Option<Fleet> {
        let mut next = *fleet;
        next.act(self, action).map(|()| next).filter(|next| next != fleet)
    }

    fn properties(&self) -> Vec<Property<World>> {
        vec![
            Property::always("no edit names an item yet to come, and no insert a purged one", |_, fleet: &Fleet| {
                fleet.all_names_resolve()
            }),
            Property::always("a marker goes only after every member has held it", |_, fleet: &Fleet| {
                !fleet.was_hasty()
            }),
            Property::always("peers that have read the same hold the same versions", |_, fleet: &Fleet| fleet.agrees()),
            Property::always("once all meet, no edit is lost and no marker is left", |world, fleet: &Fleet| {
                fleet.heals(world)
            }),
            Property::always("no cut gains an edit of a revoked key", |_, fleet: &Fleet| fleet.shuts_out()),
            Property::sometimes("a marker goes without a removed peer", |_, fleet: &Fleet| fleet.purged_past_someone()),
            Property::sometimes("an edit is issued again, and cut", |_, fleet: &Fleet| fleet.has_cut_a_reissue()),
        ]
    }
}
