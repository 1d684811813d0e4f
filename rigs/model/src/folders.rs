//! The rules of folders in `docs/protocol.md`, checked over every history of a small fleet.
//!
//! There are two folders, with one document each. Peer 0 is the whole council, and every peer may join and drop folders as
//! far as the rules allow. Any two peers may meet. A set of edits is a mask of bits. Order, markers and removals are left to
//! the other model, so an edit in no cut may simply be stranded at any time, and issued again.

use crate::{Verdict, verdict};
use stateright::{Checker, HasDiscoveries, Model, Property};

const PEERS: usize = 3;
const DOCS: usize = 2;
const VOTER: usize = 0;
const MOST_CUTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    HoldsWithinFolders,
    ServeOnlyHeld,
    JoinByBase,
    JoinNoOlder,
    EditNeedsBase,
    Resubscribe,
    LeaveWhenCut,
    LeaveUnstranded,
    ForgetIds,
    VotersHoldAll,
}

impl Rule {
    pub const ALL: [Rule; 10] = [
        Rule::HoldsWithinFolders,
        Rule::ServeOnlyHeld,
        Rule::JoinByBase,
        Rule::JoinNoOlder,
        Rule::EditNeedsBase,
        Rule::Resubscribe,
        Rule::LeaveWhenCut,
        Rule::LeaveUnstranded,
        Rule::ForgetIds,
        Rule::VotersHoldAll,
    ];
}

#[derive(Clone, Copy)]
pub struct World {
    pub edits: u8,
    /// How often a folder may be joined or dropped, on all peers together.
    pub choices: u8,
    pub dropped: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Hold {
    #[default]
    Sound,
    /// It has been listed, and its base is yet to come.
    Incomplete,
    NotHeld,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    copies: [Hold; DOCS],
    /// The edits that its copies really have, and those that it says it has.
    shows: u8,
    have: u8,
    held: u8,
    own: u8,
    stranded: u8,
    /// A neighbour's word that it holds this checkpoint is on its way.
    told: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fleet {
    peers: [Peer; PEERS],
    /// The edits of each document.
    edits: [u8; DOCS],
    cuts: [u8; MOST_CUTS],
    newest: u8,
    choices: u8,
    has_false_basis: bool,
}

/// The numbers are of a peer, perhaps of its neighbour, and of a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Edit(usize, usize),
    Fetch(usize, usize, usize),
    BeTold(usize, usize),
    Hold(usize),
    Join(usize, usize, usize),
    Drop(usize, usize),
    Strand(usize),
    Reissue(usize),
    Cut,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl World {
    pub fn check(self, threads: usize) -> Verdict {
        verdict(self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join())
    }

    fn lacks(&self, rule: Rule) -> bool {
        self.dropped == Some(rule)
    }
}

impl Fleet {
    fn cut(&self, checkpoint: u8) -> u8 {
        self.cuts[usize::from(checkpoint)]
    }

    fn all_edits(&self) -> u8 {
        self.edits[0] | self.edits[1]
    }

    /// What `from` would send, going by what `to` says that it has.
    fn news(&self, to: &Peer, from: &Peer, doc: usize) -> u8 {
        if to.copies[doc] == Hold::NotHeld { 0 } else { from.shows & self.edits[doc] & !to.have }
    }

    fn act(&mut self, world: &World, action: Action) -> Option<()> {
        let before = *self;
        match action {
            Action::Edit(peer, doc) => {
                let (id, it) = (1 << before.all_edits().count_ones(), &mut self.peers[peer]);
                let is_early = it.copies[doc] == Hold::Incomplete && world.lacks(Rule::EditNeedsBase);
                require(id < 1 << world.edits && (it.copies[doc] == Hold::Sound || is_early))?;
                self.has_false_basis |= before.cut(it.held) & before.edits[doc] & !it.shows != 0;
                (it.shows, it.have, it.own) = (it.shows | id, it.have | id, it.own | id);
                self.edits[doc] |= id;
            }
            Action::Fetch(to, from, doc) => {
                let (from, it) = (&before.peers[from], &mut self.peers[to]);
                let is_blind = from.copies[doc] == Hold::NotHeld && world.lacks(Rule::ServeOnlyHeld);
                require(from.copies[doc] == Hold::Sound || is_blind)?;
                if it.copies[doc] == Hold::Incomplete {
                    require(from.held >= it.held)?;
                    it.copies[doc] = Hold::Sound;
                    it.shows |= from.shows & before.edits[doc] & before.cut(from.held);
                }
                let news = before.news(it, from, doc);
                (it.shows, it.have) = (it.shows | news, it.have | news);
            }
            Action::BeTold(to, from) => {
                let (from, it) = (&before.peers[from], &mut self.peers[to]);
                let has_sent_all = |doc: usize| match (it.copies[doc], from.copies[doc]) {
                    (Hold::NotHeld, _) => true,
                    (_, Hold::NotHeld) => world.lacks(Rule::HoldsWithinFolders),
                    copies => copies == (Hold::Sound, Hold::Sound) && before.news(it, from, doc) == 0,
                };
                require(from.held > it.held && (0..DOCS).all(has_sent_all))?;
                it.told = Some(from.held);
            }
            Action::Hold(peer) => {
                let it = &mut self.peers[peer];
                let completed = (before.cut(before.newest) & !it.have == 0).then_some(before.newest);
                it.held = it.told.take().or(completed)?.max(it.held);
                it.have |= before.cut(it.held);
            }
            Action::Join(peer, from, doc) => {
                let (from, it) = (&before.peers[from], &mut self.peers[peer]);
                require(it.copies[doc] == Hold::NotHeld && from.copies[doc] != Hold::NotHeld)?;
                require(from.held >= it.held || world.lacks(Rule::JoinNoOlder))?;
                let is_listed =
                    from.copies[doc] == Hold::Incomplete || from.shows & before.edits[doc] & before.cut(from.held) != 0;
                it.copies[doc] =
                    if is_listed && !world.lacks(Rule::JoinByBase) { Hold::Incomplete } else { Hold::Sound };
                self.note_choice(world, peer)?;
            }
            Action::Drop(peer, doc) => {
                let (edits, it) = (before.edits[doc], &mut self.peers[peer]);
                let uncut = edits & !before.cut(it.held);
                require(it.copies[doc] != Hold::NotHeld && (peer != VOTER || world.lacks(Rule::VotersHoldAll)))?;
                require(it.shows & it.own & uncut == 0 || world.lacks(Rule::LeaveWhenCut))?;
                require(it.stranded & edits == 0 || world.lacks(Rule::LeaveUnstranded))?;
                (it.copies[doc], it.shows, it.stranded) = (Hold::NotHeld, it.shows & !edits, it.stranded & !edits);
                it.have &= if world.lacks(Rule::ForgetIds) { !0 } else { !uncut };
                self.note_choice(world, peer)?;
            }
            Action::Strand(peer) => {
                let dead = before.peers[peer].own & before.peers[peer].shows & !before.cut(before.newest);
                self.peers.iter_mut().for_each(|it| (it.shows, it.have) = (it.shows & !dead, it.have & !dead));
                self.peers[peer].stranded |= dead;
            }
            Action::Reissue(peer) => {
                let it = &mut self.peers[peer];
                (it.shows, it.have, it.stranded) = (it.shows | it.stranded, it.have | it.stranded, 0);
            }
            Action::Cut => {
                require(before.peers[VOTER].have & !before.cut(before.newest) != 0)?;
                self.newest += 1;
                self.cuts[usize::from(self.newest)] = before.cut(before.newest) | before.peers[VOTER].have;
            }
        }
        Some(())
    }

    fn note_choice(&mut self, world: &World, peer: usize) -> Option<()> {
        self.peers[peer].told.take_if(|_| !world.lacks(Rule::Resubscribe));
        self.choices += 1;
        require(self.choices <= world.choices)
    }

    fn is_truthful(&self) -> bool {
        let lacks = |it: &Peer, doc: usize| it.copies[doc] == Hold::Sound && it.have & self.edits[doc] & !it.shows != 0;
        !self.has_false_basis && !self.peers.iter().any(|it| (0..DOCS).any(|doc| lacks(it, doc)))
    }

    /// Whether, once all meet the voter, a cut has every edit, and every peer shows those of its folders.
    fn heals(mut self, world: &World) -> bool {
        let fetch = |to, from| (0..DOCS).map(move |doc| Action::Fetch(to, from, doc));
        let up = (0..PEERS).flat_map(|peer| [Action::Reissue(peer)].into_iter().chain(fetch(VOTER, peer)));
        let down = (0..PEERS).flat_map(|peer| fetch(peer, VOTER));
        let round = Vec::from_iter(up.chain([Action::Cut, Action::Hold(VOTER), Action::Hold(VOTER)]).chain(down));
        for action in round.repeat(2) {
            self = world.next_state(&self, action).unwrap_or(self);
        }
        let shows_all =
            |it: &Peer| (0..DOCS).all(|doc| it.copies[doc] == Hold::NotHeld || self.edits[doc] & !it.shows == 0);
        self.cut(self.newest) == self.all_edits() && self.peers.iter().all(shows_all)
    }
}

impl Model for World {
    type State = Fleet;
    type Action = Action;

    fn init_states(&self) -> Vec<Fleet> {
        assert!(usize::from(self.edits) < MOST_CUTS, "each edit may make a cut");
        vec![Fleet::default()]
    }

    fn actions(&self, _: &Fleet, actions: &mut Vec<Action>) {
        actions.push(Action::Cut);
        for peer in 0..PEERS {
            actions.extend([Action::Hold(peer), Action::Strand(peer), Action::Reissue(peer)]);
            actions.extend((0..DOCS).flat_map(|doc| [Action::Edit(peer, doc), Action::Drop(peer, doc)]));
            for other in (0..PEERS).filter(|&other| other != peer) {
                actions.push(Action::BeTold(peer, other));
                actions.extend(
                    (0..DOCS).flat_map(|doc| [Action::Fetch(peer, other, doc), Action::Join(peer, other, doc)]),
                );
            }
        }
    }

    fn next_state(&self, fleet: &Fleet, action: Action) -> Option<Fleet> {
        let mut next = *fleet;
        next.act(self, action).map(|()| next).filter(|next| next != fleet)
    }

    fn properties(&self) -> Vec<Property<World>> {
        vec![
            Property::always("a copy has each edit that its peer says it has", |_, fleet: &Fleet| fleet.is_truthful()),
            Property::always("once all meet, no edit is lost", |world, fleet: &Fleet| fleet.heals(world)),
            Property::sometimes("a peer holds a cut with an edit that it never saw", |_, fleet: &Fleet| {
                fleet.peers.iter().any(|it| it.have & !it.shows != 0)
            }),
            Property::sometimes("a document waits for its base", |_, fleet: &Fleet| {
                fleet.peers.iter().any(|it| it.copies.contains(&Hold::Incomplete))
            }),
        ]
    }
}
