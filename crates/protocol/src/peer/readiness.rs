//! Whether this peer's text may pass for current: when it is `confirmed`, and when an old disk may answer.
//!
//! Catching up with a neighbour proves nothing if that one is stale too. So confirmation begins where enough peers have
//! [gathered](Gathered::is_enough), and spreads from there along the links. A neighbour's word may date from before an outage,
//! so a peer must also have what half of the voters have said, since its start, that they hold.
//!
//! Stranded text is in no feed. The documents in which another peer shows some at that moment are confirmed only once it has come.

use super::replica::Replica;
use crate::change::{DocId, Index};
use crate::council::{Council, CouncilStatus, Testimony};
use crate::disk_age::DiskAge;
use crate::documents::Documents;
use crate::identity::{PeerId, PeerSet};
use crate::ledger::{Epoch, EpochKind, Ledger};
use crate::naming::is_hidden;
use crate::network::Network;
use crate::replication::{Freshness, Gathered, Link, Replication, Withheld, Witness};
use crate::time::Time;
use driftline_text::Version;
use std::time::Duration;

/// How long an old disk that has company, and nothing on its way, holds back its answers for someone who can vouch. After a power cut, a site's
/// link may come up minutes after its laptops. It may also stay down for weeks, and the crew must read meanwhile.
const PATIENCE: Duration = Duration::from_secs(240);

/// Most restores are over sooner, and need not ask the whole fleet.
const ROLL_CALL_AFTER: Duration = Duration::from_secs(120);

/// Contact breaks for a moment when the tree is formed anew, as it is just when the fleet comes within reach.
const LINGER: Duration = Duration::from_secs(30);

/// Who is in contact.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Company {
    #[default]
    Nobody,
    SomeMembers,
    HalfTheVoters,
}

#[derive(Default)]
pub(super) struct Readiness {
    /// At some time since the start.
    was_confirmed: bool,
    /// The documents that it was confirmed without, and that have been withheld ever since.
    lacks: Withheld,
    /// It has not slept since, so it can confirm others.
    vouches: bool,
    /// Followed only while it does not vouch.
    company: Company,
    /// All who have been in contact meanwhile. Each that is new may bring what the others lack.
    met: PeerSet,
    met_another: Time,
    company_grew: Time,
    /// With nobody in contact since, it is alone from then on.
    alone_from: Time,
    /// One that waits for its admission may lose its link for a moment, when this peer is admitted first.
    awaits_shipmate_until: Time,
    /// A council of copies is still one while a link is formed anew, or one of them restarts.
    among_copies_until: Time,
    /// The last word of a neighbour was that it has no more to give. Its mere absence says nothing.
    source_was_spent: bool,
    first_company: Option<Time>,
    /// When edits were last on their way, to this peer or on any branch of its tree.
    saw_a_backlog: Option<Time>,
    /// Some were on another branch. They are on this peer's own link a moment after that warning has ended.
    saw_one_elsewhere: bool,
    /// Like a newcomer, such a disk gives each document as soon as it has come. Only its confirmation waits for backlogs.
    was_empty: bool,
}

/// The parts of a peer that bear on it.
pub(super) struct Situation<'a> {
    pub council: &'a Council,
    pub network: &'a Network,
    pub links: &'a Replication,
    pub replica: &'a Replica,
    pub disk_age: DiskAge,
    /// Its disk takes no edits for now, so none is on its way.
    pub is_sated: bool,
}

impl Readiness {
    pub fn note_sleep(&mut self) {
        self.vouches = false;
    }

    /// For one document, or with None for all.
    pub fn is_confirmed(&self, doc: Option<DocId>, it: &Situation) -> bool {
        self.has_the_fleets_text(it) && !it.is_among(doc, &self.lacks)
    }

    /// It is confirmed, but for other peers' stranded text.
    pub fn has_the_fleets_text(&self, it: &Situation) -> bool {
        self.was_confirmed && !it.may_be_old()
    }

    /// A peer whose stranded text keeps this one from being confirmed.
    pub fn kept_waiting_by(&self, it: &Situation) -> Option<PeerId> {
        if it.may_be_old() { it.links.withheld_anywhere(it.network).holder() } else { self.lacks.holder() }
    }

    /// What the peer can vouch for by itself.
    pub fn witness(&self, it: &Situation) -> Witness {
        if self.vouches { Witness::Confirmed } else { Witness::Gathered(it.by_itself()) }
    }

    /// Notes which of the documents that it lacks have come. That confirms them, so it waits while any edit is hidden.
    pub fn follow_withheld(&mut self, is_alone: bool, documents: &Documents, links: &Replication, network: &Network) {
        // A peer that has lost its parent hears of nothing that is withheld.
        let has_word = || is_alone || links.freshness(network).is_some_and(|word| word.behind() == 0);
        if self.lacks.touches(None) && has_word() && !hides_edits(documents) {
            self.lacks = links.withheld_anywhere(network).still_of(&self.lacks);
        }
    }

    /// Whether it is a guest whose host has given all that it can. So it is at a camp, for weeks on end.
    pub fn has_all_of_its_host(&self, it: &Situation) -> bool {
        it.is_a_guest_with_a_part() && (self.source_was_spent || it.links.freshness(it.network).is_some())
    }

    /// Then there is nothing to review.
    pub fn is_settled(&self, it: &Situation) -> bool {
        self.vouches && !it.may_be_old()
    }

    /// Says whether the peer is now confirmed, and can confirm others. It `is_alone` in a fleet of one.
    pub fn review(&mut self, now: Time, is_alone: bool, it: &Situation) -> bool {
        let (company, documents) = (it.company(), &it.replica.documents);
        if company > Company::Nobody {
            self.alone_from = now + LINGER;
        }
        if (company > Company::Nobody || now >= self.alone_from)
            && std::mem::replace(&mut self.company, company) < company
        {
            self.company_grew = now;
        }
        if it.links.freshness(it.network).is_some() {
            self.source_was_spent = !it.has_a_source();
        }
        self.was_empty |= documents.progress.held().index == Index(0);
        if company > Company::Nobody {
            self.first_company.get_or_insert(now);
        }
        if it.sees_a_backlog() {
            self.saw_a_backlog = Some(now);
            self.saw_one_elsewhere |= it.links.iter().any(|link| link.backlog(it.network).elsewhere);
        }
        if self.meets_another(it) {
            self.met.merge(it.network.contact());
            (self.met_another, self.company_grew) = (now, now);
        }
        if it.links.has_unheard_shipmate(it.network) {
            self.awaits_shipmate_until = now + LINGER;
        }
        if it.is_with_a_council_of_copies() {
            self.among_copies_until = now + LINGER;
        }
        let has_all = it.has_caught_up() && it.is_vouched_for() && it.has_proof() || is_alone;
        let may_lack_its_own = it.may_be_old() && self.is_kept_from(now, None, it) || self.awaits_backlog(now, it);
        self.vouches = has_all && !it.knows_it_is_behind() && !hides_edits(documents) && !may_lack_its_own;
        if self.vouches && !self.was_confirmed {
            self.lacks = it.links.withheld_anywhere(it.network);
        }
        if self.vouches {
            (self.was_confirmed, self.company, self.met) = (true, Company::Nobody, PeerSet::default());
            (self.first_company, self.saw_a_backlog, self.saw_one_elsewhere) = Default::default();
        }
        self.vouches
    }

    /// Whether a read must wait, because the disk may be old and someone in contact may have more of this document.
    pub fn holds_back(&self, now: Time, doc: Option<DocId>, it: &Situation) -> bool {
        it.knows_it_is_behind()
            && it.has_a_source()
            && it.links.freshness(it.network).is_some_and(|freshness| !it.has_come(freshness, doc))
            || self.expects_more(now, doc, it)
    }

    /// Whether it needs to hear from every member in contact.
    pub fn calls_the_roll(&self, now: Time, it: &Situation) -> bool {
        it.disk_age.may_be_old() && it.is_a_member() && self.first_company.is_some_and(|at| now >= at + ROLL_CALL_AFTER)
    }

    /// For a disk that has lost something, and has not been confirmed since: whether a neighbour is sending this document,
    /// or has only just come and has yet to say. A backlog that may be of any document counts only for the first half minute.
    pub fn is_being_fed(&self, now: Time, doc: DocId, it: &Situation) -> bool {
        let Situation { links, network, .. } = it;
        let is_new = || self.meets_another(it) || now < self.met_another + LINGER;
        let has_yet_to_say =
            || links.has_unheard_shipmate(network) || links.freshness(network).is_none_or(Freshness::is_unknown);
        let documents = &it.replica.documents;
        let is_wanted = documents.demand.is_wanted(doc);
        let is_all_it_wants =
            || is_wanted && documents.demand.wanted().all(|other| other == doc || is_hidden(documents.identity(other)));
        // Only a parent tells documents apart, and what a shipmate owes comes at once.
        let brings_it = |link: &Link| {
            (link.upward || link.local) && link.freshness(network).is_some_and(|word| word.is_coming(doc))
                || link.upward && link.backlog(network).has_wanted && is_all_it_wants()
        };
        let is_early = self.first_company.is_none_or(|at| now < at + LINGER);
        // A read that is refused makes its document wanted, and the parent's word on what is wanted dates from before that.
        let is_coming = || links.iter().any(brings_it) || is_early && links.may_be_bringing(doc, false, network);
        !self.has_the_fleets_text(it)
            && it.company() > Company::Nobody
            && !it.is_sated
            && !it.is_out_for_good()
            && (is_coming() && !it.council.has_all_of(network.contact()) || is_new() && has_yet_to_say())
    }

    /// The same for the list, which must not wait for ever for one document that nobody can send.
    pub fn holds_back_the_list(&self, now: Time, it: &Situation) -> bool {
        let is_stuck = it.links.freshness(it.network).is_some_and(Freshness::is_stuck);
        if is_stuck { self.expects_more(now, None, it) } else { self.holds_back(now, None, it) }
    }

    fn expects_more(&self, now: Time, doc: Option<DocId>, it: &Situation) -> bool {
        let (freshness, has_come) =
            (it.links.freshness(it.network), |freshness: &Freshness| it.has_come(freshness, doc));
        if !it.disk_age.may_be_old()
            || it.is_out_for_good()
            || it.company() == Company::Nobody && now >= self.alone_from
        {
            return false;
        }
        let is_arriving = freshness.is_some_and(|freshness| !has_come(freshness) && !freshness.is_stuck());
        // A return can take hours, and a link that comes and goes must not renew the wait for it.
        let awaits_more = self.meets_another(it) || now < self.met_another + PATIENCE;
        // News of contact with the voters comes before news of all that they have to send.
        let is_up_to_date =
            |word: &Freshness| word.behind() > 0 || it.company() < Company::HalfTheVoters || it.has_proof();
        let is_current = it.links.vouchers(it.network).any(|word| has_come(word) && is_up_to_date(word))
            && !(awaits_more && self.is_kept_from(now, doc, it))
            && (self.was_empty || !self.awaits_backlog(now, it))
            && !doc.is_some_and(|doc| it.replica.documents.shows_old_copy(doc));
        let is_patient = it.company() > self.company || self.meets_another(it) || now < self.company_grew + PATIENCE;
        let may_be_fed = self.saw_a_backlog_within(now, PATIENCE, it) && it.may_lack_a_members_edits();
        let is_among_copies = now < self.among_copies_until || it.is_with_a_council_of_copies();
        is_arriving && !it.is_sated && !it.council.has_all_of(it.network.contact())
            || !is_current && (is_patient || may_be_fed || is_among_copies)
    }

    /// Another peer shows text that no feed can bring yet. Or a shipmate may be the last to have what this disk has lost.
    fn is_kept_from(&self, now: Time, doc: Option<DocId>, it: &Situation) -> bool {
        let awaits_shipmate = || now < self.awaits_shipmate_until || it.links.is_behind_a_shipmate(it.network);
        it.is_among(doc, &it.links.withheld_anywhere(it.network)) || it.may_be_old() && awaits_shipmate()
    }

    /// A member with a backlog may be the last, too. It warns of that only some seconds after the news of contact with it.
    fn awaits_backlog(&self, now: Time, it: &Situation) -> bool {
        let may_warn = || now < self.met_another + LINGER && it.is_with_a_distant_non_voter();
        it.disk_age.may_be_old()
            && (it.links.is_behind_another_branch(it.network)
                || self.saw_one_elsewhere && self.saw_a_backlog_within(now, LINGER, it)
                || may_warn() && it.company() == Company::HalfTheVoters)
            && it.may_lack_a_members_edits()
    }

    fn saw_a_backlog_within(&self, now: Time, time: Duration, it: &Situation) -> bool {
        self.saw_a_backlog.is_some_and(|at| now < at + time) || it.sees_a_backlog()
    }

    fn meets_another(&self, it: &Situation) -> bool {
        it.network.contact().iter().any(|peer| !self.met.contains(peer))
    }
}

/// Whether a read may lack edits that the peer holds.
fn hides_edits(documents: &Documents) -> bool {
    documents.stranded.docs().any(|doc| documents.shows_old_copy(doc)) || documents.previews.hiding().next().is_some()
}

impl Situation<'_> {
    /// Its own row shows that its disk is older than it once was. A removed peer loses its row, but has seldom held nothing.
    pub fn is_behind_its_row(&self) -> bool {
        let Some((ledger, me)) = self.council.ledger().zip(self.replica.documents.me()) else { return false };
        let held = self.replica.documents.progress.held().index;
        let removes_it = |epoch: &Epoch| epoch.event == EpochKind::Removed && epoch.peers.contains(&me);
        held < ledger.row(me) || held == Index(0) && !self.is_out_for_good() && ledger.history().iter().any(removes_it)
    }

    /// Nothing more will come, so nothing is worth waiting for.
    pub fn is_out_for_good(&self) -> bool {
        let me =
            self.council.ledger().zip(self.replica.documents.me()).and_then(|(ledger, me)| ledger.roster().get(me));
        me.is_some_and(|me| me.standing.is_final())
    }

    fn is_a_member(&self) -> bool {
        self.council.ledger().zip(self.replica.documents.me()).is_some_and(|(ledger, me)| ledger.roster().is_member(me))
    }

    /// Until the roll call is done. Nobody answers one that is no member, and nothing comes to a full disk.
    fn may_lack_a_members_edits(&self) -> bool {
        self.is_a_member() && !self.is_sated && !self.council.has_all_of(self.network.contact())
    }

    fn sees_a_backlog(&self) -> bool {
        let from_above = |link: &Link| {
            link.backlog(self.network).documents > 0
                || link.freshness(self.network).is_some_and(Freshness::is_being_paid)
        };
        self.links.is_behind_another_branch(self.network) || self.links.parent().is_some_and(from_above)
    }

    /// Whether a neighbour's word is worth waiting for. One that is cut off in the middle of joining has no more to give,
    /// and never says that anything is fresh. It counts as none once some of the fleet's text has come.
    pub fn has_a_source(&self) -> bool {
        let is_spent = |it: &Freshness| it.is_stuck() && it.stuck_on().is_none() && self.has_some_text();
        self.links.freshness(self.network).is_some_and(|it| !is_spent(it))
    }

    fn has_some_text(&self) -> bool {
        let documents = &self.replica.documents;
        documents.catalog.docs().any(|doc| documents.shown(doc).index > Index(0))
    }

    /// Whether it is a guest that has some of the fleet's text, and no way to get the rest for now.
    pub fn is_a_guest_with_a_part(&self) -> bool {
        let documents = &self.replica.documents;
        documents.me().is_none() && !documents.progress.has_caught_up() && self.has_some_text() && !self.has_a_source()
    }

    /// It has caught up, but for documents that its neighbour has named and cannot send.
    pub fn has_all_that_can_come(&self) -> bool {
        self.has_caught_up() || self.links.freshness(self.network).is_some_and(|it| it.stuck_on().is_some())
    }

    /// The neighbour whose word counts has nothing more to send.
    pub fn has_caught_up(&self) -> bool {
        self.links.freshness(self.network).is_some_and(|freshness| freshness.behind() == 0)
    }

    fn has_come(&self, freshness: &Freshness, doc: Option<DocId>) -> bool {
        let Some(doc) = doc else { return freshness.behind() == 0 };
        let is_other = |name: &String| **name != **self.replica.documents.identity(doc);
        freshness.is_fresh(doc) || freshness.stuck_on().is_some_and(|names| names.iter().all(is_other))
    }

    /// With None, whether any is. A stranded rename may give any name to another document.
    fn is_among(&self, doc: Option<DocId>, withheld: &Withheld) -> bool {
        let Replica { documents, names, .. } = self.replica;
        withheld.touches(None)
            && doc.is_none_or(|doc| {
                withheld.touches(Some(documents.identity(doc))) || withheld.touches(Some(&names.identity()))
            })
    }

    fn knows_it_is_behind(&self) -> bool {
        self.replica.documents.progress.held().index == Index(0) || self.is_behind_its_row()
    }

    fn may_be_old(&self) -> bool {
        self.disk_age.may_be_old() || self.knows_it_is_behind()
    }

    fn company(&self) -> Company {
        if self.network.contact().len() <= 1 && self.links.freshness(self.network).is_none() {
            Company::Nobody
        } else if self
            .council
            .ledger()
            .is_some_and(|it| 2 * self.council.status().voters_in_contact >= it.voters().len())
        {
            Company::HalfTheVoters
        } else {
            Company::SomeMembers
        }
    }

    /// The voters say what they hold, and shipmates what they owe. Any other member can only warn of a backlog.
    fn is_with_a_distant_non_voter(&self) -> bool {
        let Some((ledger, me)) = self.council.ledger().zip(self.replica.documents.me()) else { return false };
        let site_of = |peer| ledger.roster().get(peer).map(|it| &it.profile.site);
        self.network.contact().iter().any(|peer| !ledger.voters().contains(&peer) && site_of(peer) != site_of(me))
    }

    fn by_itself(&self) -> Gathered {
        Gathered::of(self.replica.documents.me(), self.may_be_old())
    }

    /// Whether half of the voters pass this test. If this peer is one, it does.
    fn half_testify(&self, passes: impl Fn(&Testimony) -> bool) -> bool {
        let count =
            self.council.testimonies().filter(|it| passes(it)).count() + usize::from(self.council.status().voter);
        self.council.ledger().is_some_and(|ledger| 2 * count >= ledger.voters().len())
    }

    /// Whether it has all that half of the voters had at some time since it started or woke.
    fn has_proof(&self) -> bool {
        let documents = &self.replica.documents;
        let shown = documents.progress.shown();
        // An id does not say which folder it is of, so a peer that lacks some can go only by the checkpoint.
        let has = |ids: &Version| {
            !documents.holding.selection().is_all() || shown.cut.includes(&ids.without(documents.have()))
        };
        self.half_testify(|it| it.checkpoint <= shown.index && has(&it.beyond))
    }

    /// The voters are in contact, but they and all who have gathered have old disks. No passing of time makes their text current.
    /// The wait ends when a sound peer comes, or an operator restores the council.
    fn is_with_a_council_of_copies(&self) -> bool {
        let CouncilStatus { voter, confirmed, quorum, .. } = self.council.status();
        let is_any_voter_sound = self.council.testimonies().map(|it| it.is_sound || voter && confirmed).max();
        // One that lacks folders counts as old among those that have gathered, but its roster is the fleet's.
        let is_nobody_away = |ledger: &Ledger| {
            ledger.roster().iter().all(|it| it.standing.is_final() || self.network.contact().contains(it.id))
        };
        quorum
            && !(self.council.has_heard_a_sound_member() && self.council.ledger().is_some_and(is_nobody_away))
            && is_any_voter_sound == Some(false)
            && self.links.gathered(self.by_itself(), None, self.network).are_all_old(self.network.contact())
    }

    fn is_vouched_for(&self) -> bool {
        // Only a voter that may vote has made sure of the roster. The others hear it from that one.
        let CouncilStatus { voter, confirmed: is_current, .. } = self.council.status();
        // A neighbour that is cut off from the council may have been so since before this disk was put back, and a
        // rollback need leave no trace. The only voter in contact that had the newest cut may have been put back too.
        let has_the_cut = if voter { is_current } else { self.half_testify(|it| it.is_sound) };
        let takes_its_word = self.company() == Company::HalfTheVoters && (!self.may_be_old() || has_the_cut);
        let gathered = || self.links.gathered(self.by_itself(), None, self.network);
        takes_its_word && self.links.vouchers(self.network).any(|freshness| freshness.behind() == 0)
            || self.council.ledger().is_some_and(|ledger| gathered().is_enough(ledger, is_current))
    }
}
