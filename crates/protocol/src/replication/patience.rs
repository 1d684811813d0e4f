//! How long a change that has just come may wait for others to share its packet. `docs/network.md` has the rules.

use crate::lulls::Lulls;
use crate::time::Time;
use std::time::Duration;

/// On a metered leaf's link: on its way to someone who has it open, and from its author. With two crossings and a lost
/// packet, that is under ten seconds.
const METERED_WAIT: Duration = Duration::from_millis(4500);
const METERED_UPWARD_WAIT: Duration = Duration::from_secs(2);
/// On any other thin link, for a document that nobody there has open.
const UNWANTED_WAIT: Duration = Duration::from_secs(2);
/// So many batches of those may go without waiting, and one more for each such time. A script's few edits show at once.
const PROMPT_BATCHES: u32 = 30;
const PROMPT_EVERY: Duration = Duration::from_secs(20);

/// Who may have a change's document open, beyond a link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    /// Anyone, since a parent never says.
    Above,
    Below,
    Nobody,
}

/// What a link's bytes cost.
#[derive(Clone, Copy)]
pub enum Price {
    Nothing,
    /// A share of a thin link.
    Room,
    Money,
}

#[derive(Default)]
pub struct Patience {
    lulls: Lulls,
    /// Runs ahead of the clock by [`PROMPT_EVERY`] for each batch that nobody was waiting for.
    spent_until: Time,
}

impl Patience {
    /// Until when a change may wait. Zero if it may not.
    pub fn until(&mut self, now: Time, reader: Reader, price: Price) -> Time {
        self.lulls.note(now);
        // A steady flow fills its packets better, and its end is the quickest sign that a link has failed.
        let is_chatty = self.lulls.is_bursty() && self.spent_until > now + PROMPT_EVERY * PROMPT_BATCHES;
        match (price, reader) {
            (Price::Money, Reader::Above) => now + METERED_UPWARD_WAIT,
            (Price::Money, Reader::Below) => now + METERED_WAIT,
            (Price::Money, Reader::Nobody) => Time::NEVER,
            (Price::Room, Reader::Nobody) if is_chatty => now + UNWANTED_WAIT,
            _ => Time::default(),
        }
    }

    pub fn note_unwanted_batch(&mut self, now: Time) {
        self.spent_until = (self.spent_until.max(now) + PROMPT_EVERY).min(now + PROMPT_EVERY * (PROMPT_BATCHES + 6));
    }
}
