//! The cheapest way to ask whether a peer can be reached: eight bytes there, and eight back.
//!
//! A QUIC handshake begins with 1,200. Nothing here is authenticated, so a reply only ever decides when to try one.

use driftline_protocol::identity::Key;

/// No QUIC packet is this short.
const ECHO_BYTES: usize = 8;
const REQUEST: u8 = 1;
const REPLY: u8 = 2;

/// Drawn for each address, so that only those on the way there can forge a reply.
pub type Token = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Echo {
    Request(Token),
    /// With the first bytes of the replier's key, which a handshake would show to any caller.
    Reply(Token, [u8; 3]),
}

impl Echo {
    pub fn reply(token: Token, key: &Key) -> Echo {
        Echo::Reply(token, [key.0[0], key.0[1], key.0[2]])
    }

    /// Both kinds have one length, so a forged sender gets no more than the forger sent.
    pub fn encode(self) -> Vec<u8> {
        match self {
            Echo::Request(token) => [&[REQUEST][..], &token, &[0; 3]].concat(),
            Echo::Reply(token, key) => [&[REPLY][..], &token, &key].concat(),
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Echo> {
        match <[u8; ECHO_BYTES]>::try_from(bytes).ok()? {
            [REQUEST, token @ .., 0, 0, 0] => Some(Echo::Request(token)),
            [REPLY, token @ .., a, b, c] => Some(Echo::Reply(token, [a, b, c])),
            _ => None,
        }
    }
}
