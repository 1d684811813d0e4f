//! Whether this peer's text may pass for current: when it is `confirmed`, and when an old disk may answer.
//!
//! Catching up with a neighbour proves nothing if that one is stale too. So confirmation begins where enough peers have
//! [gathered](Gathered::is_enough), and spreads from there along the links.

use super::Peer;
use crate::change::{DocId, Index};
use crate::replication::{Freshness, Gathered, Witness};
use crate::time::Time;
use std::time::Duration;

/// How long an old disk that has company holds back its answers for someone who can vouch. After a power cut, a site's
/// link may come up minutes after its laptops. It may also stay down for weeks, and the crew must read meanwhile.
const PATIENCE: Duration = Duration::from_secs(240);

/// Who is in contact.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Company {
    #[default]
    Nobody,
    SomeMembers,
    MostVoters,
}

#[derive(Default)]
pub(super) struct Currency {
    /// At some time since the start.
    was_confirmed: bool,
    /// It has not slept since, so it can confirm others.
    vouches: bool,
    /// Followed only while it does not vouch.
    company: Company,
    company_grew: Time,
}

impl Currency {
    pub(super) fn note_sleep(&mut self) {
        self.vouches = false;
    }
}

impl Peer {
    pub(super) fn is_confirmed(&self) -> bool {
        self.currency.was_confirmed && !self.may_be_old()
    }

    fn may_be_old(&self) -> bool {
        self.replica.reports.lapse.may_be_old() || self.knows_it_is_behind()
    }

    /// It has yet to hold a checkpoint, or its own row shows that its disk is older than it once was.
    fn knows_it_is_behind(&self) -> bool {
        self.replica.documents.progress.held().index < self.own_row().max(Index(1))
    }

    fn own_row(&self) -> Index {
        self.council.ledger().zip(self.replica.documents.me()).map_or(Index(0), |(ledger, me)| ledger.row(me))
    }

    fn company(&self) -> Company {
        if self.network.contact().len() <= 1 && self.links.freshness(&self.network).is_none() {
            Company::Nobody
        } else if self.council.status().quorum {
            Company::MostVoters
        } else {
            Company::SomeMembers
        }
    }

    /// What it can vouch for by itself.
    pub(super) fn witness(&self) -> Witness {
        if self.currency.vouches { Witness::Confirmed } else { Witness::Gathered(self.by_itself()) }
    }

    fn by_itself(&self) -> Gathered {
        Gathered::of(self.replica.documents.me(), self.may_be_old())
    }

    /// In each poll, before the links speak.
    pub(super) fn review_currency(&mut self) {
        if self.replica.documents.progress.held().index < self.own_row() {
            self.replica.reports.lapse.note_old(&mut self.env.store);
        }
        if self.currency.vouches && !self.may_be_old() {
            return;
        }
        let company = self.company();
        if std::mem::replace(&mut self.currency.company, company) < company {
            self.currency.company_grew = self.env.now;
        }
        let caught_up = self.links.freshness(&self.network).is_some_and(|freshness| freshness.behind() == 0);
        if caught_up {
            self.replica.documents.progress.note_caught_up(&mut self.env.store);
        }
        let documents = &self.replica.documents;
        let shows_old_copy = documents.stranded.docs().any(|doc| documents.shows_old_copy(doc));
        let has_all = caught_up && self.is_vouched_for(company) || self.is_alone();
        self.currency.vouches = has_all && !self.knows_it_is_behind() && !shows_old_copy;
        if self.currency.vouches {
            self.currency = Currency { was_confirmed: true, vouches: true, ..Currency::default() };
            self.replica.reports.note_confirmed(&mut self.env);
            self.awaited.drain(..).for_each(|doc| self.replica.documents.demand.unwant(&mut self.env.effects, doc));
            self.spread_events();
        }
    }

    fn is_vouched_for(&self, company: Company) -> bool {
        // A neighbour that is cut off from the council may have been so since before an old disk's successor was lost.
        let takes_its_word = !self.may_be_old() || company == Company::MostVoters;
        let gathered = || self.links.gathered(self.by_itself(), None, &self.network);
        takes_its_word && self.links.vouchers(&self.network).any(|freshness| freshness.behind() == 0)
            || self.council.ledger().is_some_and(|ledger| gathered().is_enough(ledger))
    }

    /// Whether a read must wait, because the disk may be old and someone in contact may have more of this document.
    pub(super) fn must_catch_up(&self, doc: Option<DocId>) -> bool {
        let freshness = self.links.freshness(&self.network);
        let has_come = |freshness: &Freshness| doc.map_or(freshness.behind() == 0, |doc| freshness.is_fresh(doc));
        if self.knows_it_is_behind() && freshness.is_some_and(|freshness| !has_come(freshness)) {
            return true;
        }
        if !self.replica.reports.lapse.may_be_old() || self.company() == Company::Nobody {
            return false;
        }
        let is_arriving = freshness.is_some_and(|freshness| !has_come(freshness) && !freshness.is_stuck());
        let is_current = self.links.vouchers(&self.network).any(has_come)
            && !doc.is_some_and(|doc| self.replica.documents.shows_old_copy(doc));
        let is_patient = self.company() > self.currency.company || self.env.now < self.currency.company_grew + PATIENCE;
        is_arriving || !is_current && is_patient
    }
}
