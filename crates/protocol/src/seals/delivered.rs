//! Text that has been typed and delivered, while no checkpoint has it yet.
//!
//! A pending seal grows with its author's typing, and is published whole if that turns out to be late. Others may have had most
//! of it by then, and whatever they corrected there would break it. So would a correction by its author be no correction, but
//! more of the same new text. Once the text has arrived at another site, its seal therefore ends as a prompt one does:
//! when its author turns back to correct it, goes on after a pause, or loses contact.

use super::changed::Changed;
use super::kept::OwnWordings;
use super::known::is_of_new_text;
use super::passage::Origin;
use super::pending::{Own, Pending};
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::time::Time;
use driftline_text::Span;

/// What the links have shown. A neighbour's word takes seconds longer than the acknowledgement of a packet.
#[derive(Default)]
pub struct Deliveries {
    /// Every edit from before this has arrived.
    before: Time,
    looked_at: Time,
    was_cut_off: bool,
}

impl Deliveries {
    /// In each poll, before its edits are handed to the links. One of those `is_through` with all earlier ones.
    pub fn look(&mut self, now: Time, is_through: bool) {
        let last = std::mem::replace(&mut self.looked_at, now);
        self.before = if is_through { last } else { self.before };
    }

    pub fn has(&self, own: &Own) -> bool {
        own.last_key < self.before
    }

    /// Whether contact has only now been lost.
    pub fn note_contact(&mut self, is_cut_off: bool) -> bool {
        !std::mem::replace(&mut self.was_cut_off, is_cut_off) && is_cut_off
    }
}

pub fn note(pending: &mut Pending, deliveries: &Deliveries, is_held: impl Fn(Span) -> bool) {
    for own in pending.seals.iter_mut().filter(|own| !own.is_delivered && own.is_live() && is_of_new_text(&own.seal)) {
        own.is_delivered = deliveries.has(own) || is_held(own.seal.edit.into());
    }
}

/// Whether an edit does more to the passage than go on typing at its end, or in front of its closing line break.
pub fn turns_back(own: &Own, changed: &Changed, is_a_new_sitting: bool) -> bool {
    own.place().is_some_and(|place| {
        changed.touching(place).iter().any(|it| is_a_new_sitting || it.old.end + 1 < place.end || it.old.len() > 1)
    })
}

/// Keeps the wordings of those that are `over`. The checkpoint after the `newest` will have them.
pub fn retire(
    env: &mut Env,
    doc: DocId,
    pending: &mut Pending,
    kept: &mut OwnWordings,
    newest: Index,
    over: impl Fn(&Own) -> bool,
) {
    for own in pending.take(|_, own| own.is_delivered && own.is_live() && over(own)) {
        env.counts.bump("seal ended by delivery");
        keep_as_a_paste(env, doc, kept, own, Index(newest.0 + 1));
    }
}

/// Whoever changes the inside of its text has had it, though no checkpoint says so.
pub fn keep_as_a_paste(env: &mut Env, doc: DocId, kept: &mut OwnWordings, own: Own, cut: Index) {
    let (is_kept, mut wording) = (own.trace.has_replaced() || own.wording().was_typed(), own.into_wording());
    wording.passage.runs.iter_mut().filter(|run| run.is_added()).for_each(|run| run.origin = Origin::Pasted);
    kept.keep(env, doc, wording, cut, is_kept);
}
