//! What neighbours say to each other about blobs.

use crate::blob::Tag;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The order in which blobs cross a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    Preview,
    Requested,
    Ordinary,
    /// Originals, and what is in the trash.
    Spare,
}

/// The links over which a blob may come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Over {
    Unmetered,
    Any,
}

/// How far a blob that is here has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// No other peer is known to have it.
    #[default]
    ThisPeer,
    /// Another peer at this site has all of it.
    ThisSite,
    /// A peer at another site has had all of it.
    AnotherSite,
}

/// It stands until another takes its place. The default asks nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// "Could you supply it?"
    pub supply: Option<Over>,
    /// A person has asked for it, so many parcels away. Whoever packs then asks for it too.
    pub request: Option<u8>,
    /// "Who has a copy?"
    pub copies: Option<When>,
}

/// Which copies at other sites count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum When {
    /// Any that a shipmate has heard of.
    Ever,
    /// Only one whose holder has said so since what the asker knows of, as earlier ones may have been deleted.
    /// The number sums that up, so an answer from before it does not count, and a shipmate's with the same number does.
    Now(u64),
}

/// It stands until another takes its place. The default is what silence means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// From the nearest whole copy to the peer that answers.
    pub supply: Option<Distance>,
    pub copies: Reach,
    /// The question that those are the answer to, unless there are none.
    pub to: Option<When>,
}

impl Answer {
    pub fn copies_for(self, question: When) -> Reach {
        if question == When::Ever || self.to == Some(question) { self.copies } else { Reach::ThisPeer }
    }
}

/// How many links of each kind lie on the way. The fields are in the order in which they count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Distance {
    pub silent: u8,
    pub metered: u8,
    pub between_sites: u8,
    pub all: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    Questions(Vec<(Tag, Question)>),
    Answers(Vec<(Tag, Answer)>),
    /// Opens a transfer under a new number, or adds to one. A peer that lacks the ranges fetches them first.
    Get {
        transfer: u32,
        hash: [u8; 32],
        size: u64,
        ranges: Range<u32>,
        urgency: Urgency,
    },
    /// Only the receiver ends a transfer.
    Stop {
        transfer: u32,
    },
    /// The slice of one range. It leaves out the first `shared` bytes, which the transfer's last slice began with too.
    Slice {
        transfer: u32,
        range: u32,
        shared: u16,
        rest: &'a [u8],
    },
}
