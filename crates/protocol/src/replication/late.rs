//! Changes that have arrived, and wait while the markers that they name are read from a base's segments.

use crate::change::{Change, DocId};
use crate::documents::Ticket;
use crate::network::Channel;
use driftline_text::Version;

pub(super) struct Late {
    pub channel: Channel,
    /// The first is what they wait for. The rest followed it in its message.
    pub changes: Vec<(DocId, Change)>,
    /// None until that message has ended. Then it is for these anchors, of all the changes to the first one's document.
    pub widening: Option<(Ticket, Version)>,
    /// The documents that earlier changes of the message have waited for.
    pub widened: Vec<DocId>,
}

impl Late {
    pub fn is_waiting(&self) -> bool {
        self.widening.as_ref().is_some_and(|(ticket, _)| !ticket.is_done())
    }
}
