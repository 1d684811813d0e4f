//! One peer's copy of the document, and the rules that it follows.

use crate::ledger::{Index, Ledger, Page, Set, has, includes, members_of};
use crate::{Bounds, Rule, World};

pub const IDS: usize = Bounds::MOST.edits as usize + 1;

/// One version of an edit. An edit only ever names a lower id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Edit {
    pub deletes: bool,
    /// An insert's anchor, or a delete's target. None is the start of the text, or a delete that is moot.
    pub names: Option<u8>,
    pub basis: Index,
    /// The claim under which it was issued again, or zero.
    pub claim: Index,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Peer {
    pub number: u8,
    pub read: Index,
    /// The ledger's, or while it is removed, the one that it or a crewmate last knew as a member.
    pub stable: Index,
    /// The newest checkpoint that it holds in full.
    pub basis: Index,
    pub have: Set,
    pub edits: [Edit; IDS],
    pub purged: Set,
    pub stranded: Set,
    /// Its claim, until it acts on it.
    pub claim: Option<Index>,
    /// It was given an insert that names an item which it has discarded.
    pub confused: bool,
}

impl Peer {
    pub fn first(number: usize) -> Peer {
        Peer { number: number as u8, have: 1, ..Peer::default() }
    }

    pub fn edit(&self, id: u8) -> Edit {
        self.edits[usize::from(id)]
    }

    /// The characters that these of its edits delete.
    pub fn deleted_by(&self, ids: Set) -> Set {
        let deletes = members_of(ids & self.have).map(|id| self.edit(id)).filter(|edit| edit.deletes);
        deletes.filter_map(|edit| edit.names).fold(0, |deleted, target| deleted | 1 << target)
    }

    /// Characters and markers.
    pub fn items(&self) -> Set {
        members_of(self.have & !self.purged).filter(|&id| !self.edit(id).deletes).fold(0, |items, id| items | 1 << id)
    }

    pub fn visible(&self) -> Set {
        self.items() & !self.deleted_by(self.have)
    }

    pub fn apply(&mut self, world: &World, ledger: &Ledger, id: u8, edit: Edit) {
        self.confused |= !edit.deletes && edit.names.is_some_and(|item| has(self.purged, item));
        self.have |= 1 << id;
        self.edits[usize::from(id)] = edit;
        self.learn(world, ledger, self.read);
    }

    /// The ledger spreads as state, so a peer sees only the claims and the last page, however much it skips.
    pub fn learn(&mut self, world: &World, ledger: &Ledger, through: Index) {
        let page = ledger.at(through);
        if has(page.members, self.number) {
            self.stable = page.stable;
        }
        let outlawed = if world.holds(Rule::RevokedEditsDie) { ledger.outlawed(page) & !page.cut } else { 0 };
        let mut dead = if world.holds(Rule::ClaimsRemembered) { ledger.claimed(self.read, through) } else { 0 };
        dead = (dead | outlawed) & self.have;
        for id in members_of(self.have) {
            let edit = self.edit(id);
            let depends = world.holds(Rule::DependentsDie) && edit.names.is_some_and(|item| has(dead, item));
            dead |= Set::from(depends || self.is_late(world, page, id, edit)) << id;
        }
        members_of(dead).for_each(|id| self.edits[usize::from(id)] = Edit::default());
        (self.read, self.have, self.stranded) =
            (through, self.have & !dead, (self.stranded | dead) & !page.cut & !outlawed);
        if includes(self.have, page.cut) {
            self.basis = page.newest;
        }
    }

    /// The markers that it may discard now.
    pub fn purgeable(&self, world: &World, ledger: &Ledger) -> Set {
        let page = ledger.at(self.read);
        let all_acknowledged = includes(page.acknowledged, page.members) || !world.holds(Rule::CurrentEpoch);
        let holds_cut = includes(self.have, page.cut) || !world.holds(Rule::HoldBeforePurge);
        let stable = if world.holds(Rule::DeferPurge) { self.stable } else { page.stable };
        if all_acknowledged && holds_cut { self.deleted_by(ledger.at(stable).cut) & !self.purged } else { 0 }
    }

    /// What it would have to issue again.
    pub fn lacking(&self) -> Set {
        self.stranded & !self.have
    }

    /// `intents` are the edits as their authors first made them.
    pub fn reissue(&mut self, world: &World, ledger: &Ledger, intents: &[Edit; IDS]) -> Option<()> {
        let claim = self.claim.take().filter(|&claim| claim <= self.read)?;
        let (ids, page) = (ledger.at(claim).claimed, ledger.at(self.read));
        let is_newest = ledger.claimed(claim, self.read) & ids == 0 || !world.holds(Rule::NewestClaimOnly);
        if !is_newest || ids != self.lacking() || self.basis != page.newest {
            return None;
        }
        for id in members_of(ids) {
            let Edit { deletes, names, .. } = intents[usize::from(id)];
            // A delete keeps a target that has been purged, so that it never rests on a rival.
            let nameable = if deletes { self.have } else { self.visible() };
            let edit = Edit { deletes, names: names.filter(|&item| has(nameable, item)), basis: self.basis, claim };
            self.apply(world, ledger, id, edit);
        }
        Some(())
    }

    pub fn is_late(&self, world: &World, page: Page, id: u8, edit: Edit) -> bool {
        world.holds(Rule::LateEditsDie) && edit.basis < self.stable && !has(page.cut, id)
    }
}
