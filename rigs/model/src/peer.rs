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
    /// The newest checkpoint that it shows in full.
    pub basis: Index,
    /// The edits that it shows, whether it has them as originals or inside a net change.
    pub have: Set,
    /// Those that it has only inside a preview, which is the net change of a cut.
    pub previewed: Set,
    /// Those that it has only inside a lead, which is the net change of edits that no cut had.
    pub lead: Set,
    /// The originals that came while it had a lead, and may rest on that.
    pub on_lead: Set,
    /// The markers that those net changes left out.
    pub omitted: Set,
    pub edits: [Edit; IDS],
    pub purged: Set,
    pub stranded: Set,
    /// Its claim, until it acts on it.
    pub claim: Option<Index>,
    /// It was given an edit that names an item which it has discarded.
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
        let present = members_of(self.have & !self.purged & !self.omitted);
        present.filter(|&id| !self.edit(id).deletes).fold(0, |items, id| items | 1 << id)
    }

    /// The edits that it can send one by one.
    pub fn originals(&self) -> Set {
        self.have & !self.previewed & !self.lead
    }

    /// The originals that rest on no lead.
    pub fn journalled(&self) -> Set {
        self.originals() & !self.on_lead
    }

    pub fn vote(&self, world: &World) -> Set {
        if world.holds(Rule::LeadsAreNotVoted) { self.journalled() } else { self.originals() }
    }

    /// Whether an edit that is new here has its anchor. A delete needs no target that has gone already.
    pub fn can_place(&self, world: &World, edit: Edit) -> bool {
        edit.deletes || edit.names.is_none_or(|anchor| !has(self.omitted, anchor)) || !world.holds(Rule::AnchorsFirst)
    }

    /// Takes `ids` as one net change, which keeps no marker of its own but those in `kept`.
    pub fn take_net(&mut self, sender: &Peer, ids: Set, kept: Set) {
        members_of(ids).for_each(|id| self.edits[usize::from(id)] = sender.edit(id));
        self.omitted = (self.omitted | sender.deleted_by(ids) & ids) & !kept;
        self.have |= ids;
    }

    /// The original of one of its lead's edits has come. After the last, what is on the lead is journalled.
    pub fn backfill(&mut self, id: u8) {
        self.lead &= !(1 << id);
        if self.lead == 0 {
            (self.on_lead, self.omitted) = (0, self.omitted & self.previewed);
        }
    }

    pub fn visible(&self) -> Set {
        self.items() & !self.deleted_by(self.have)
    }

    pub fn apply(&mut self, world: &World, ledger: &Ledger, id: u8, edit: Edit) {
        self.confused |= edit.names.is_some_and(|item| has(self.purged, item));
        self.confused |= !edit.deletes && edit.names.is_some_and(|anchor| has(self.omitted, anchor));
        self.on_lead |= Set::from(self.lead != 0) << id;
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
        self.read = through;
        // A lead cannot be taken apart, and nothing says what in it rests on what.
        let with_lead = if dead != 0 { dead | self.lead | self.on_lead } else { 0 };
        self.withdraw(
            world,
            ledger,
            if world.holds(Rule::LeadDiesWhole) { with_lead } else { dead & !self.lead },
            outlawed,
        );
    }

    /// Only originals can be stranded.
    pub fn withdraw(&mut self, world: &World, ledger: &Ledger, ids: Set, outlawed: Set) {
        let page = ledger.at(self.read);
        self.stranded = (self.stranded | ids & self.originals()) & !page.cut & !outlawed;
        members_of(ids).for_each(|id| self.edits[usize::from(id)] = Edit::default());
        self.have &= !ids;
        if includes(ids, self.lead) {
            (self.lead, self.on_lead, self.omitted) = (0, 0, self.omitted & self.previewed);
        }
        if includes(self.have, page.cut) {
            self.basis = page.newest;
        } else if !includes(self.have, ledger.at(self.basis).cut) && world.holds(Rule::BasisIsShown) {
            self.basis = 0;
        }
    }

    /// The markers that it may discard now.
    pub fn purgeable(&self, world: &World, ledger: &Ledger) -> Set {
        let page = ledger.at(self.read);
        let all_acknowledged = includes(page.acknowledged, page.members) || !world.holds(Rule::CurrentEpoch);
        let holds_cut = includes(self.journalled(), page.cut) || !world.holds(Rule::HoldBeforePurge);
        let stable = if world.holds(Rule::DeferPurge) { self.stable } else { page.stable };
        if all_acknowledged && holds_cut { self.deleted_by(ledger.at(stable).cut) & !self.purged } else { 0 }
    }

    /// What it would have to issue again.
    pub fn lacking(&self) -> Set {
        self.stranded & !self.have
    }

    /// `intents` are the edits as their authors first made them. Those in `elsewhere` are on some disk.
    pub fn reissue(&mut self, world: &World, ledger: &Ledger, intents: &[Edit; IDS], elsewhere: Set) -> Option<()> {
        let claim = self.claim.take().filter(|&claim| claim <= self.read)?;
        let (ids, page) = (ledger.at(claim).claimed, ledger.at(self.read));
        let is_newest = ledger.claimed(claim, self.read) & ids == 0 || !world.holds(Rule::NewestClaimOnly);
        if !is_newest || ids != self.lacking() || self.basis != page.newest || self.have != self.journalled() {
            return None;
        }
        // A delete that was made on a lead may lack a target which is yet to come. Here it waits. The real one is issued
        // without it, and finished by another when the target comes.
        let deletes = members_of(ids).map(|id| intents[usize::from(id)]).filter(|edit| edit.deletes);
        let mut targets = deletes.filter_map(|edit| edit.names);
        if targets.any(|it| has(elsewhere & !self.have & !ids, it)) && world.holds(Rule::MissingIsNotGone) {
            return None;
        }
        for id in members_of(ids) {
            let Edit { deletes, names, .. } = intents[usize::from(id)];
            // A rival delete may yet die, so only one inside the cut makes this one moot.
            let nameable = if deletes { self.items() & !self.deleted_by(page.cut) } else { self.visible() };
            let edit = Edit { deletes, names: names.filter(|&item| has(nameable, item)), basis: self.basis, claim };
            self.apply(world, ledger, id, edit);
        }
        Some(())
    }

    pub fn is_late(&self, world: &World, page: Page, id: u8, edit: Edit) -> bool {
        world.holds(Rule::LateEditsDie) && edit.basis < self.stable && !has(page.cut, id)
    }
}
