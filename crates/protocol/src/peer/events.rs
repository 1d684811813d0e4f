//! What a peer does when the network brings something, and when its ledger has changed.

use super::Peer;
use super::replica::Replica;
use crate::change::Index;
use crate::identity::Key;
use crate::ledger::{BadUpdate, Ledger, Member};
use crate::network::{Channel, Event, LinkId};
use crate::replication::{ForPeer, Garbage, Link, LinkContext, NewLink};

impl Peer {
    pub(super) fn handle_event(&mut self, event: Event) {
        let mut cx = LinkContext::new(self.replica.access(&mut self.env), &mut self.network);
        match event {
            Event::Up { link, key, local, upward } => {
                let term = self.council.ledger().map_or(0, |ledger| ledger.position().term);
                let mut link = Link::open(NewLink { id: link, key, local, upward }, term, &mut cx);
                link.admit(self.council.ledger(), &self.config, &mut cx);
                self.links.add(link);
                if self.has_twin() {
                    self.keep_profile_current();
                }
            }
            Event::Down { link } => self.close_link(link),
            Event::Message { link, channel, bytes } => {
                if self.hear(link, channel, &bytes).is_err() {
                    self.env.counts.bump("garbage on a link");
                    self.network.drop_link(self.env.now, link);
                    self.close_link(link);
                }
            }
            Event::Routed { from, bytes } => self.council.handle(cx.now, from, &bytes),
        }
        self.spread_events();
    }

    fn close_link(&mut self, id: LinkId) {
        if let Some(link) = self.links.remove(id) {
            link.close(&mut self.replica.access(&mut self.env));
            self.submissions.forget_guest(&mut self.council, id);
        }
    }

    fn hear(&mut self, id: LinkId, channel: Channel, bytes: &[u8]) -> Result<(), Garbage> {
        let Some(link) = self.links.get_mut(id) else { return Ok(()) };
        let key = link.key;
        match link.hear(channel, bytes, &mut self.replica.access(&mut self.env))? {
            // Two ledgers that are equally long never meet in an update.
            Some(ForPeer::Compare(theirs)) => {
                let ours = self.council.ledger().map(Ledger::position);
                if ours.is_some_and(|ours| ours.index == theirs.index && ours.term != theirs.term) {
                    return Err(self.refuse(key, BadUpdate::Fork));
                }
                // The link stays until the neighbour has been sent this ledger, and so knows it too.
                if self.council.ledger().is_some_and(|ledger| ledger.leapt_over(theirs.index)) {
                    self.forked_from.insert(key);
                }
            }
            Some(ForPeer::Learn(update)) => {
                let before = self.council.ledger().map(Ledger::index);
                if let Err(why) = self.council.learn(&mut self.env.store, update) {
                    return Err(self.refuse(key, why));
                }
                if let Some(index) = self.council.ledger().map(Ledger::index).filter(|&index| Some(index) > before) {
                    link.note_read(index);
                    self.read_ledger(Some(id));
                    self.hear_stable(self.links.stable_of_crew());
                }
            }
            Some(ForPeer::Install(doc, change)) => {
                let previewed = |replica: &Replica| replica.documents.previews.at(doc).map(|at| at.index);
                let before = previewed(&self.replica);
                let is_staged = change.form.is_staged();
                let result = self.replica.install(&mut self.env, doc, *change);
                // Only its last part shows whether a chain fits.
                if result.is_err() || !is_staged {
                    link.intake.note_installed(result, &mut self.replica.access(&mut self.env));
                }
                if previewed(&self.replica) > before {
                    let (level, others) = (self.replica.documents.level(doc).index, self.links.iter_mut());
                    others.filter(|link| link.id() != id).for_each(|link| link.intake.note_preview(level));
                }
            }
            Some(ForPeer::Admit(motion)) => self.hear_applicant(id, key, motion),
            Some(ForPeer::Stable(stable)) => self.hear_stable(stable),
            Some(ForPeer::Denied(denial, read)) => self.denied = Some((denial, read)),
            Some(ForPeer::Hold(checkpoint)) => {
                self.replica.hold_as_told(&mut self.env, checkpoint);
                self.forked_from.remove(&key);
            }
            Some(ForPeer::Merge(theirs)) => {
                let Replica { documents, reports, recovery, .. } = &mut self.replica;
                let ledger = self.council.ledger().ok_or(Garbage)?;
                recovery.merge(&mut self.env, documents, reports, ledger, *theirs);
            }
            None if link.intake.is_fed() => _ = self.forked_from.remove(&key),
            None => {}
        }
        Ok(())
    }

    fn hear_stable(&mut self, stable: Index) {
        if self.replica.documents.stability.agree_with_crewmate(&mut self.env, stable) {
            self.read_ledger(None);
        }
    }

    fn refuse(&mut self, key: Key, why: BadUpdate) -> Garbage {
        if why == BadUpdate::Fork {
            self.env.counts.bump("fork refused");
            self.forked_from.insert(key);
        }
        Garbage
    }

    /// Follows every change to the ledger: withdraws what is dead, and only then tells the neighbours.
    pub(super) fn read_ledger(&mut self, told_by: Option<LinkId>) {
        let write_off = self.council.take_write_off();
        let Some(ledger) = self.council.ledger() else { return };
        let me = ledger.roster().by_key(&self.config.profile.key).map(|me| me.id);
        self.replica.read_ledger(&mut self.env, ledger, me);
        write_off.into_iter().for_each(|checkpoint| self.replica.hold_as_it_is(&mut self.env, checkpoint));
        let roster_changed = std::mem::replace(&mut self.roster_index, ledger.roster_index()) != self.roster_index;
        let claimed = std::mem::replace(&mut self.newest_claim, ledger.newest_claim()) != self.newest_claim;
        if roster_changed {
            self.replica.cleanup.acknowledger.renew_row();
        }
        let mut cx = LinkContext::new(self.replica.access(&mut self.env), &mut self.network);
        cx.network.set_tickets(ledger.tickets());
        cx.network.set_voters(ledger.voters());
        if roster_changed {
            cx.network.set_roster(cx.now, ledger.roster());
            self.forked_from.retain(|key| ledger.roster().by_key(key).is_none_or(Member::is_member));
        }
        for link in self.links.iter_mut() {
            if roster_changed {
                link.admit(Some(ledger), &self.config, &mut cx);
            }
            if claimed {
                link.read_claim(told_by);
            }
            link.tell_ledger(ledger, &mut cx);
        }
        if roster_changed {
            self.keep_profile_current();
        }
        self.review_applicants();
        self.spread_events();
    }
}
