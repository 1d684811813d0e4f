//! What the network keeps for the background channel, and how its pieces become messages again.

use super::event::LinkId;
use super::session::Garbled;
use super::wire::SessionId;
use std::collections::VecDeque;

/// The most that one message may have.
pub const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// The byte that ends a piece.
pub const MORE: u8 = 0;
pub const LAST: u8 = 1;

/// Names one link. Both ends see the same messages, in order, until it ends. An outage does not end it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pipe(pub u64);

impl Pipe {
    pub(super) fn of(session: SessionId, link: LinkId) -> Pipe {
        Pipe(u64::from(session.0) << 32 | u64::from(link.0))
    }
}

/// What has happened on the background channel.
#[derive(Debug, PartialEq, Eq)]
pub enum Happening {
    /// A neighbour's next message.
    Heard(Pipe, Vec<u8>),
    /// A message of this many bytes has left the queue. Nothing else bounds that, so a sender must count these.
    Left(Pipe, usize),
}

/// What a link keeps once the channel has been used on it.
#[derive(Default)]
pub struct Queues {
    pub outgoing: VecDeque<Vec<u8>>,
    /// Of the first of those.
    pub sent_bytes: usize,
    /// The pieces of a message whose last is yet to come.
    incoming: Vec<u8>,
}

/// What the network keeps for all links.
#[derive(Default)]
pub struct Background {
    /// None until a driver listens. What comes is then thrown away.
    pub happenings: Option<Vec<Happening>>,
    /// How many links may have something queued.
    pub busy_links: usize,
}

impl Background {
    /// Takes a piece that has come on a trusted link.
    pub fn hear(
        &mut self,
        pipe: Pipe,
        Queues { incoming, .. }: &mut Queues,
        mut piece: Vec<u8>,
    ) -> Result<(), Garbled> {
        let (Some(happenings), end) = (&mut self.happenings, piece.pop()) else { return Ok(()) };
        if incoming.len() + piece.len() > MAX_MESSAGE_BYTES {
            return Err(Garbled);
        }
        incoming.append(&mut piece);
        happenings.extend((end == Some(LAST)).then(|| Happening::Heard(pipe, std::mem::take(incoming))));
        Ok(())
    }
}
