//! The whole fleet: everything that can happen to it, and what must hold whatever does.

use crate::ledger::{Index, Ledger, PEERS, Set, has, includes, members_of};
use crate::peer::{Edit, IDS, Peer};
use crate::{Rule, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Insert { peer: usize, after: Option<u8> },
    Delete { peer: usize, target: u8 },
    Send { from: usize, to: usize, id: u8 },
    Snapshot { from: usize, to: usize },
    Read { peer: usize, through: Index },
    Purge { peer: usize },
    Checkpoint { voter: usize, stable: Index },
    Remove { peer: usize },
    Return { peer: usize },
    Revoke { peer: usize },
    Claim { peer: usize },
    Reissue { peer: usize },
    OldDisk { peer: usize },
    Pack { peer: usize },
    Unpack { peer: usize, left_out: Set },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fleet {
    ledger: Ledger,
    peers: [Peer; PEERS],
    /// The newest checkpoint that each peer has ever held. The council may count that, or anything lower.
    rows: [Index; PEERS],
    /// What each edit was when it was first made.
    intents: [Edit; IDS],
    edits: u8,
    old_disks: u8,
    /// The writer of the last parcel, as it was then.
    parcel: Option<Peer>,
    parcels: u8,
    hasty: bool,
}

impl Fleet {
    pub fn found(world: &World) -> Fleet {
        let ledger = Ledger::found((1 << world.bounds.peers) - 1);
        let (peers, intents) = (std::array::from_fn(Peer::first), [Edit::default(); IDS]);
        Fleet {
            ledger,
            peers,
            rows: [0; PEERS],
            intents,
            edits: 0,
            old_disks: 0,
            parcel: None,
            parcels: 0,
            hasty: false,
        }
    }

    pub fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let page = self.ledger.now();
        for (peer, state) in self.peers().iter().enumerate() {
            // Peers are alike, so it is enough to let one of them make the first edit.
            if self.edits < world.bounds.edits && (peer == 0 || self.edits > 0) {
                let anchors = if world.holds(Rule::VisibleAnchor) { state.visible() } else { state.items() };
                actions.extend(members_of(anchors).map(Some).chain([None]).map(|after| Action::Insert { peer, after }));
                actions.extend(members_of(state.visible()).map(|target| Action::Delete { peer, target }));
            }
            for (to, other) in self.peers().iter().enumerate().filter(|&(to, _)| to != peer) {
                actions.extend(members_of(state.have & !other.have).map(|id| Action::Send { from: peer, to, id }));
                actions.push(Action::Snapshot { from: peer, to });
            }
            actions.extend((state.read + 1..=self.ledger.last).map(|through| Action::Read { peer, through }));
            actions.extend([Action::Purge { peer }, Action::Reissue { peer }]);
            if self.ledger.last < world.bounds.records && !has(page.revoked, peer as u8) {
                if page.revoked.count_ones() < world.bounds.revocations.into() {
                    actions.push(Action::Revoke { peer });
                }
                let checkpoints = (page.stable..=page.newest).filter(|&index| self.ledger.at(index).newest == index);
                actions.extend(checkpoints.map(|stable| Action::Checkpoint { voter: peer, stable }));
                if self.ledger.epochs() < world.bounds.epochs {
                    let is_member = has(page.members, peer as u8);
                    actions.push(if is_member { Action::Remove { peer } } else { Action::Return { peer } });
                }
                actions.push(Action::Claim { peer });
            }
            if self.parcels < world.bounds.parcels && state.have != 1 {
                actions.push(Action::Pack { peer });
            }
            // The writer may have taken its reader to hold anything, and every peer holds edit zero.
            let subsets = self.parcel.iter().flat_map(|it| (0..it.have).filter(|&set| includes(it.have & !1, set)));
            actions.extend(subsets.map(|left_out| Action::Unpack { peer, left_out }));
            if self.old_disks < world.bounds.old_disks {
                actions.push(Action::OldDisk { peer });
            }
        }
    }

    /// None if the rules forbid it, and then the fleet is to be thrown away.
    pub fn act(&mut self, world: &World, action: Action) -> Option<()> {
        match action {
            Action::Insert { peer, after } => self.make(world, peer, false, after),
            Action::Delete { peer, target } => self.make(world, peer, true, Some(target)),
            Action::Send { from, to, id } => self.send(world, from, to, id)?,
            Action::Snapshot { from, to } => self.snapshot(world, from, to)?,
            Action::Read { peer, through } => self.peers[peer].learn(world, &self.ledger, through),
            Action::Purge { peer } => self.purge(world, peer),
            Action::Checkpoint { voter, stable } => self.checkpoint(world, voter, stable)?,
            Action::Remove { peer } | Action::Return { peer } => {
                self.ledger.record(|page, _| page.members ^= 1 << peer);
                require(self.ledger.now().members != 0)?;
            }
            Action::Revoke { peer } => {
                self.ledger.record(|page, index| {
                    (page.members, page.revoked) = (page.members & !(1 << peer), page.revoked | 1 << peer);
                    (page.newest_claim, page.fresh_from) = (index, index);
                });
                require(self.ledger.now().members != 0 && self.holds_the_cut())?;
            }
            Action::Claim { peer } => self.claim(world, peer)?,
            Action::Reissue { peer } => self.peers[peer].reissue(world, &self.ledger, &self.intents)?,
            Action::Pack { peer } => {
                let Peer { number, read, have, edits, .. } = self.peers[peer];
                require(has(self.ledger.at(read).members, number))?;
                (self.parcel, self.parcels) =
                    (Some(Peer { number, read, have, edits, ..Peer::default() }), self.parcels + 1);
            }
            Action::Unpack { peer, left_out } => self.unpack(world, peer, left_out)?,
            Action::OldDisk { peer } => {
                (self.peers[peer], self.old_disks) = (Peer::first(peer), self.old_disks + 1);
                require(self.holds_the_cut())?;
            }
        }
        self.rows = std::array::from_fn(|peer| self.rows[peer].max(self.peers[peer].basis));
        Some(())
    }

    fn peers(&self) -> &[Peer] {
        &self.peers[..self.ledger.at(0).members.count_ones() as usize]
    }

    /// Those that are not revoked.
    fn honest(&self) -> impl Iterator<Item = &Peer> {
        self.peers().iter().filter(|peer| !has(self.ledger.now().revoked, peer.number))
    }

    fn union(&self, of: impl Fn(&Peer) -> Set) -> Set {
        self.honest().fold(0, |set, peer| set | of(peer))
    }

    /// A majority holds every cut, so one disk is never its last copy.
    fn holds_the_cut(&self) -> bool {
        includes(self.union(|peer| peer.have), self.ledger.now().cut)
    }

    fn make(&mut self, world: &World, peer: usize, deletes: bool, names: Option<u8>) {
        self.edits += 1;
        self.ledger.written_by[peer] |= Set::from(world.bounds.revocations > 0) << self.edits;
        let (author, intent) = (&mut self.peers[peer], Edit { deletes, names, ..Edit::default() });
        self.intents[usize::from(self.edits)] = intent;
        author.apply(world, &self.ledger, self.edits, Edit { basis: author.basis, ..intent });
    }

    /// Edits travel in causal order. A receiver that has read further than the sender tests them on arrival.
    fn send(&mut self, world: &World, from: usize, to: usize, id: u8) -> Option<()> {
        let (sender, receiver) = (self.peers[from], &mut self.peers[to]);
        let (edit, page) = (sender.edit(id), self.ledger.at(receiver.read));
        require(!has(page.revoked, sender.number))?;
        require(edit.names.is_none_or(|item| has(receiver.have, item)))?;
        let is_in_order =
            (page.newest_claim..=receiver.read).contains(&sender.read) && !receiver.is_late(world, page, id, edit);
        require(is_in_order || !world.holds(Rule::LedgerFirst))?;
        receiver.apply(world, &self.ledger, id, edit);
        Some(())
    }

    /// The reader takes the writer's ledger, and may have read further. It is told which edits were left out.
    fn unpack(&mut self, world: &World, peer: usize, left_out: Set) -> Option<()> {
        let (writer, reader) = (self.parcel?, &mut self.peers[peer]);
        reader.learn(world, &self.ledger, reader.read.max(writer.read));
        let page = self.ledger.at(reader.read);
        require(has(page.members, writer.number) && has(page.members, reader.number))?;
        require(page.revoked == self.ledger.at(writer.read).revoked)?;
        let claimed = if world.holds(Rule::MissedClaims) { self.ledger.claimed(writer.read, reader.read) } else { 0 };
        let mut dropped = claimed | left_out & !reader.have;
        for id in members_of(writer.have & !left_out & !reader.have & !claimed) {
            let edit = writer.edit(id);
            if edit.names.is_some_and(|item| has(dropped, item)) || reader.is_late(world, page, id, edit) {
                dropped |= 1 << id;
            } else {
                reader.apply(world, &self.ledger, id, edit);
            }
        }
        Some(())
    }

    /// The receiver takes the donor's copy, with its markers gone, and puts its own edits on top.
    fn snapshot(&mut self, world: &World, from: usize, to: usize) -> Option<()> {
        let (donor, mut old) = (self.peers[from], self.peers[to]);
        if world.holds(Rule::CrewAgrees) {
            old.stable = old.stable.max(donor.stable);
            old.learn(world, &self.ledger, old.read);
            require(old.stable == donor.stable)?;
        }
        require(donor.read == old.read && !includes(old.have, self.ledger.at(self.ledger.at(old.read).stable).cut))?;
        require(includes(donor.have, self.ledger.at(donor.read).cut))?;
        let new = &mut self.peers[to];
        *new = Peer { number: old.number, stable: old.stable, stranded: old.stranded, claim: old.claim, ..donor };
        members_of(old.have & !donor.have).for_each(|id| new.apply(world, &self.ledger, id, old.edit(id)));
        Some(())
    }

    fn purge(&mut self, world: &World, peer: usize) {
        let state = &mut self.peers[peer];
        let (markers, page) = (state.purgeable(world, &self.ledger), self.ledger.at(state.read));
        let has_held =
            |member: u8| includes(state.deleted_by(self.ledger.at(self.rows[usize::from(member)]).cut), markers);
        self.hasty |= !members_of(page.members).all(has_held);
        state.purged |= markers;
    }

    fn checkpoint(&mut self, world: &World, voter: usize, stable: Index) -> Option<()> {
        let (voter, last) = (self.peers[voter], self.ledger.now());
        let rows = self.rows.iter().take(self.peers().len()).enumerate();
        let acknowledged = rows.fold(0, |set, (peer, &row)| set | Set::from(row >= stable) << peer);
        let acknowledged = if world.holds(Rule::AllAcknowledge) { acknowledged } else { last.members };
        require(stable == last.stable || includes(acknowledged, last.members))?;
        let has_withdrawn = voter.stable == self.ledger.at(voter.read).stable;
        require(voter.read >= last.fresh_from && has_withdrawn || !world.holds(Rule::FreshVotes))?;
        self.ledger.record(|page, index| {
            if stable > page.stable {
                page.fresh_from = index;
            }
            (page.newest, page.cut, page.stable, page.acknowledged) =
                (index, page.cut | voter.have, stable, acknowledged);
        });
        Some(())
    }

    fn claim(&mut self, world: &World, peer: usize) -> Option<()> {
        let ids = self.peers[peer].lacking();
        require(ids != 0 && (ids & self.ledger.now().cut == 0 || !world.holds(Rule::ClaimOutsideCut)))?;
        self.ledger.record(|page, index| (page.claimed, page.newest_claim, page.fresh_from) = (ids, index, index));
        self.peers[peer].claim = Some(self.ledger.last);
        Some(())
    }

    pub fn all_names_resolve(&self) -> bool {
        self.peers().iter().all(|peer| {
            let mut named = members_of(peer.have).filter_map(|id| peer.edit(id).names);
            !peer.confused && named.all(|item| has(peer.have, item))
        })
    }

    pub fn was_hasty(&self) -> bool {
        self.hasty
    }

    pub fn agrees(&self) -> bool {
        let agree = |a: &Peer, b: &Peer| members_of(a.have & b.have).all(|id| a.edit(id) == b.edit(id));
        self.peers().iter().all(|a| self.peers().iter().all(|b| a.read != b.read || agree(a, b)))
    }

    pub fn shuts_out(&self) -> bool {
        let last = self.ledger.now();
        (0..self.ledger.last)
            .map(|index| self.ledger.at(index))
            .all(|page| last.cut & !page.cut & self.ledger.outlawed(page) == 0)
    }

    /// Lets everyone return and meet, and looks at where that ends.
    pub fn heals(&self, world: &World) -> bool {
        let (mut fleet, peers) = (*self, self.peers().len());
        let last = self.ledger.now();
        let saved = self.union(|peer| peer.have | peer.stranded) & !self.ledger.outlawed(last) | last.cut;
        let honest = Vec::from_iter(self.honest().map(|peer| usize::from(peer.number)));
        fleet.ledger.record(|page, _| page.members = self.ledger.at(0).members & !last.revoked);
        fleet.meet(world);
        for &peer in &honest {
            for action in [Action::Claim { peer }, Action::Reissue { peer }] {
                if fleet.peers[peer].lacking() != 0 && fleet.attempt(world, action) {
                    fleet.meet(world);
                }
            }
        }
        for _ in 0..2 {
            fleet.attempt(world, Action::Checkpoint { voter: honest[0], stable: fleet.ledger.now().newest });
            fleet.meet(world);
        }
        (0..peers).for_each(|peer| fleet.purge(world, peer));

        let intents = members_of(saved).map(|id| (id, self.intents[usize::from(id)]));
        let text = intents.fold(0, |text: Set, (id, intent)| match intent.names.filter(|_| intent.deletes) {
            Some(target) => text & !(1 << target),
            None => text | 1 << id,
        });
        let is_healed = |peer: &Peer| peer.have == saved && peer.items() == text && peer.stranded == 0;
        fleet.honest().all(is_healed) && fleet.all_names_resolve() && fleet.agrees() && !fleet.hasty
    }

    fn attempt(&mut self, world: &World, action: Action) -> bool {
        let mut next = *self;
        next.act(world, action).inspect(|()| *self = next).is_some()
    }

    fn meet(&mut self, world: &World) {
        let peers = self.peers().len();
        (0..peers).for_each(|peer| self.peers[peer].learn(world, &self.ledger, self.ledger.last));
        for (from, to) in (0..peers).flat_map(|from| (0..peers).map(move |to| (from, to))) {
            for id in members_of(self.peers[from].have & !self.peers[to].have) {
                self.send(world, from, to, id);
            }
        }
        self.rows = std::array::from_fn(|peer| self.rows[peer].max(self.peers[peer].basis));
    }

    pub fn purged_past_someone(&self) -> bool {
        self.union(|peer| peer.purged) != 0 && self.rows[..self.peers().len()].contains(&0)
    }

    pub fn has_cut_a_reissue(&self) -> bool {
        let cut = self.ledger.now().cut;
        self.peers().iter().any(|peer| members_of(peer.have & cut).any(|id| peer.edit(id).claim > 0))
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
