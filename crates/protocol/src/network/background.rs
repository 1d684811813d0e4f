//! The background channel: opaque messages between neighbours, which get only what all text leaves of a link.
//!
//! A message is cut into pieces, and a piece joins the bulk stream only when that has run dry. So text waits for one piece at
//! most, which is a fifth of a second of the link. The pieces are then paced, counted and silenced like all other bytes.

use super::Network;
use super::links::Link;
use super::pieces::{LAST, MORE, Queues};
use super::session::{Channel, Lane, ReadAccess};
use crate::time::Time;

pub use super::pieces::{Happening, MAX_MESSAGE_BYTES, Pipe};

/// A piece is never smaller, unless it is a message's last.
const LEAST_PIECE_BYTES: usize = 1200;
/// A trusted peer that this one has a link to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Neighbour {
    /// Never used again, even after a restart.
    pub pipe: Pipe,
    /// It is at this site.
    pub is_local: bool,
    /// The link leaves the site, and either end pays by the byte.
    pub is_metered: bool,
    /// What it is to this peer.
    pub relation: Relation,
    /// It answers.
    pub is_alive: bool,
}

/// Parents and children form a tree, with no circle while their links are alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// It leads towards the root.
    Parent,
    /// This peer is its parent.
    Child,
    /// It has opened a side link to this peer, for lack of a parent.
    Orphan,
    /// The other end of any other side link.
    Side,
}

fn pipe_of(link: &Link) -> Pipe {
    Pipe::of(link.session.id(), link.id)
}

/// From now on, what happens is kept for [`take_happenings`].
pub(crate) fn listen(network: &mut Network) {
    network.background.happenings.get_or_insert_default();
}

pub(crate) fn take_happenings(network: &mut Network) -> Vec<Happening> {
    network.background.happenings.as_mut().map(std::mem::take).unwrap_or_default()
}

/// In the order in which their links were made.
pub fn neighbours(network: &Network) -> impl Iterator<Item = Neighbour> {
    network.neighbours.links.iter().filter(|link| link.access == ReadAccess::Full).map(|link| Neighbour {
        pipe: pipe_of(link),
        is_local: link.session.is_local(),
        is_metered: link.session.is_metered(),
        relation: match &link.side {
            None if link.upward => Relation::Parent,
            None => Relation::Child,
            Some(side) if !side.is_ours && !side.is_supply => Relation::Orphan,
            Some(_) => Relation::Side,
        },
        is_alive: !link.session.is_stalled(),
    })
}

/// A link that has ended swallows it.
pub(crate) fn send(network: &mut Network, pipe: Pipe, message: Vec<u8>) {
    assert!(message.len() <= MAX_MESSAGE_BYTES, "the other end would drop the link");
    let link = network.neighbours.links.get_mut(super::LinkId(pipe.0 as u32));
    if let Some(link) = link.filter(|link| pipe_of(link) == pipe && link.access == ReadAccess::Full) {
        let outgoing = &mut link.background.get_or_insert_default().outgoing;
        network.background.busy_links += usize::from(outgoing.is_empty());
        outgoing.push_back(message);
    }
}

/// Call it after all text has had its turn.
pub(crate) fn fill(network: &mut Network) {
    let Network { neighbours, background, .. } = network;
    if background.busy_links == 0 {
        return;
    }
    let is_busy = |link: &&Link| link.background.as_ref().is_some_and(|it| !it.outgoing.is_empty());
    let busy = Vec::from_iter(neighbours.links.iter().filter(is_busy).map(|it| (it.id, it.session.is_local())));
    let sharers = busy.iter().filter(|(_, is_local)| !is_local).count().max(1) as u64;
    let share = neighbours.links.share_bytes_per_second / sharers;
    background.busy_links = busy.len();
    for (id, _) in busy {
        let link = neighbours.links.get_mut(id).expect("it was just found");
        let (pipe, mut room) = (pipe_of(link), link.session.room(Channel::Bulk, share));
        let Queues { outgoing, sent_bytes, .. } = link.background.as_deref_mut().expect("it is busy");
        while let Some(message) = outgoing.front().filter(|_| room > 0) {
            let end = message.len().min(*sent_bytes + room.max(LEAST_PIECE_BYTES));
            let piece = [&message[*sent_bytes..end], &[if end == message.len() { LAST } else { MORE }]].concat();
            link.session.send_by(Time::default(), Lane::Background, &piece, &mut neighbours.traffic);
            (room, *sent_bytes) = (room.saturating_sub(piece.len()), end);
            if end == message.len() {
                background.happenings.iter_mut().for_each(|all| all.push(Happening::Left(pipe, end)));
                (_, *sent_bytes) = (outgoing.pop_front(), 0);
            }
        }
        if !outgoing.is_empty() {
            link.wants_room.get_or_insert(Channel::Bulk);
        }
    }
}
