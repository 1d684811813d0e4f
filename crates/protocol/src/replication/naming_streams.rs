//! How a link sends and hears what is said of [old streams](super::old_streams).

use super::access::DocAccess;
use super::context::LinkContext;
use super::link::Link;
use super::message::{Garbage, Have, OLD_STREAMS};
use super::old_streams::talk::{Offer, Talk};
use super::old_streams::{Fetch, may_be_long};
use crate::codec::encode_version;
use crate::ledger::Ledger;
use crate::network::Channel;
use crate::store;
use driftline_text::Version;

impl Link {
    /// Takes a message that has just come. Most wait their turn.
    pub fn receive(&mut self, channel: Channel, bytes: Vec<u8>, docs: &mut DocAccess) -> Result<(), Garbage> {
        let [OLD_STREAMS, talk @ ..] = &bytes[..] else { return self.intake.push_message(channel, bytes) };
        let talk = match postcard::from_bytes(talk).map_err(|_| Garbage)? {
            Talk::Done(offer) => {
                self.batcher.offers.close(offer);
                return Ok(());
            }
            // It was offered these before it was expelled. A new link will name nothing.
            _ if !self.trust.is_believed() => return Err(Garbage),
            Talk::Request { offer, streams, outline } => {
                Talk::Answer(self.batcher.offers.answer(offer, &streams, outline)?)
            }
            Talk::Answer(answer) => {
                self.intake.fetch.as_mut().ok_or(Garbage)?.hear(answer, docs)?;
                return follow_fetch(self);
            }
        };
        self.unsent_talk.push(talk);
        Ok(())
    }

    pub(super) fn hear_offer(&mut self, channel: Channel, offer: Offer, docs: &mut DocAccess) -> Result<(), Garbage> {
        self.intake.fetch = Some(Box::new(Fetch::begin(channel, offer, docs)?));
        follow_fetch(self)
    }

    /// Whether to put off subscribing until the neighbour's ledger has come, against whose cut this peer's is short.
    ///
    /// That costs a round trip. Otherwise the neighbour fetches each range in which this peer's cut is older than its own, and
    /// cannot keep those for the next link. So only a link waits on which that might outlast a contact.
    pub(super) fn awaits_newer_cut(&self, cx: &LinkContext) -> bool {
        let read = cx.docs.progress.read();
        may_be_long(cx.docs.have(), self.batcher.long_bytes)
            && self.batcher.shared.last().is_none()
            && self.first_read.is_none_or(|theirs| theirs.position.index > read)
    }

    /// What a subscription says that this peer has.
    pub(super) fn code_have(&mut self, have: Version, docs: &DocAccess) -> Have {
        let held = &docs.progress.held().cut;
        let added = have.stream_count().saturating_sub(held.stream_count());
        let is_far_ahead = added > docs.thresholds().group_streams && self.batcher.shared.last().is_some();
        // The next cut will have most of what a parent has now, and can then be coded against this.
        let is_worth_remembering = !self.upward && may_be_long(held, self.batcher.long_bytes);
        if is_far_ahead || is_worth_remembering {
            Have::AsACut(self.batcher.code_cut(&have.into()))
        } else {
            Have::AgainstHeld(encode_version(&have, held))
        }
    }

    /// It must come before any cut is mentioned. A peer that has no ledger yet may be fetching the cut of its first.
    pub(super) fn speak_of_old_streams(&mut self, ledger: Option<&Ledger>, cx: &mut LinkContext) {
        self.batcher.follow_rate(cx.network);
        self.batcher.offers.stable = ledger.filter(|_| self.trust.is_believed()).map(|it| it.stable().cut.clone());
        for talk in std::mem::take(&mut self.unsent_talk) {
            cx.network.send(self.id(), Channel::Live, [&[OLD_STREAMS][..], &store::encode(&talk)].concat());
        }
    }
}

fn follow_fetch(link: &mut Link) -> Result<(), Garbage> {
    let fetch = &mut link.intake.fetch;
    link.unsent_talk.extend(std::iter::from_fn(|| fetch.as_mut()?.next_request()));
    let Some(fetch) = fetch.take_if(|fetch| fetch.is_complete()) else { return Ok(()) };
    link.unsent_talk.push(fetch.done());
    Ok(link.reader(fetch.channel)?.cuts.give(fetch.found)?)
}
