//! What this peer is waiting for. Each kind of work is judged by its outcome, and then must be given a reason.

use super::replica::Replica;
use super::{Inspector, Peer};
use crate::api::State;
use crate::change::Index;
use crate::clients::read;
use crate::identity::{Key, PeerId};
use crate::ledger::{Denial, Ledger};
use crate::replication::{Freshness, Link};
use crate::wait::{Cause, Reason, Remedy, Wait, Work};
use std::collections::BTreeSet;
use std::mem::discriminant;

impl Inspector<'_> {
    /// As of this moment. A [`Watch`](crate::wait::Watch) tells those that last from those that pass.
    pub fn waits(&self) -> Vec<Wait> {
        let reasons = Reasons { of: self };
        let mut waits = Vec::new();
        let mut add =
            |work, reasons: Vec<Reason>| waits.extend(reasons.into_iter().map(|reason| Wait { work, reason }));
        let fork = Vec::from_iter(self.forked_from().map(|_| Cause::Fork.about(self.0.forks.keys())));
        add(Work::Delivery, fork);
        add(Work::Delivery, Vec::from_iter(self.forgery()));
        add(Work::Delivery, Vec::from_iter(self.0.has_twin().then(|| Cause::Cloned.into())));
        match (self.state(), self.ledger().filter(|_| self.0.me().is_some_and(|me| me.is_member()))) {
            (State::Retired | State::Revoked, _) => {}
            (State::Removed, _) => add(Work::Return, vec![reasons.why_not_admitted()]),
            (_, None) => add(Work::Join, vec![reasons.why_not_admitted()]),
            (state, Some(ledger)) => {
                match state {
                    State::Joining => add(Work::Join, vec![reasons.why_behind(ledger)]),
                    State::Rejoining => add(Work::Return, vec![reasons.why_stranded(ledger)]),
                    _ if self.0.replica.documents.stranded.count() > 0 => {
                        add(Work::Delivery, vec![reasons.why_stranded(ledger)])
                    }
                    _ => {}
                }
                add(Work::Delivery, reasons.why_undelivered(ledger));
                add(Work::Cleanup, reasons.why_not_clean(ledger));
                for (work, oldest) in self.0.submissions.pending_work() {
                    let obstacle = self.0.council.listening().or_else(|| self.0.council.obstacle_to_removals());
                    let obstacle = obstacle.filter(|_| work == Work::Motion);
                    add(work, vec![obstacle.unwrap_or_else(|| reasons.why_undecided(ledger, oldest))]);
                }
                add(Work::Join, Vec::from_iter(absent_inviters(self.0, ledger)));
                add(Work::Profile, Vec::from_iter(self.0.own_profile.obstacle(&self.0.config, ledger.roster())));
                add(Work::Council, Vec::from_iter(self.0.council.obstacle()));
            }
        }
        waits.into_iter().flat_map(|wait| set_the_expelled_apart(self, wait)).collect()
    }

    /// Names those that have sent this peer a forged ledger, until they are out for good.
    pub fn forgery(&self) -> Option<Reason> {
        let roster = self.ledger()?.roster();
        let forgers = self.0.forgers.iter().filter_map(|peer| roster.get(peer)).filter(|it| !it.standing.is_final());
        Some(Cause::Forgery.about(forgers.map(|it| it.profile.key))).filter(|reason| !reason.whom.is_empty())
    }

    /// Whether a link to those that it names may not be enough, since one end lacks folders. It then relays for no other
    /// site, nor for a shipmate that has chosen other folders or has moved.
    pub fn needs_full_peers(&self, reason: &Reason) -> bool {
        let (network, is_partial) = (&self.0.network, self.0.config.profile.partial);
        wants_contact(reason.cause) && reason.whom.iter().any(|key| is_partial || network.is_partial(key))
    }
}

/// Works out why each kind of work waits.
struct Reasons<'a, 'peer> {
    of: &'a Inspector<'peer>,
}

impl<'peer> std::ops::Deref for Reasons<'_, 'peer> {
    type Target = Inspector<'peer>;

    fn deref(&self) -> &Inspector<'peer> {
        self.of
    }
}

impl Reasons<'_, '_> {
    fn why_not_admitted(&self) -> Reason {
        let peer = &*self.0;
        let hosts = peer.links.iter().filter(|link| link.upward && peer.network.is_alive(link.id()));
        let hosts: Vec<Key> = hosts.map(|link| link.key).collect();
        let members = self.ledger().into_iter().flat_map(|ledger| ledger.roster().members());
        let mut known: Vec<Key> = members.map(|member| member.profile.key).collect();
        if known.is_empty() {
            known.clone_from(&peer.config.contacts);
        }
        match peer.denied {
            // A member thinks again about a ticket whenever it reads more.
            Some((Denial::BadTicket, read)) if read < peer.config.invited_at => Cause::TicketUnheard.about(hosts),
            Some((denial, _)) => Cause::Refused(denial).into(),
            None if known.is_empty() => Cause::NobodyToAsk.into(),
            None if hosts.is_empty() && peer.me().is_none() && peer.network.is_silent() => {
                Cause::SilentAndUnlisted.about(known)
            }
            None if hosts.is_empty() => Cause::NoMemberInReach.about(known),
            None => Cause::Sponsored.about(hosts),
        }
    }

    /// Why it does not hold the newest checkpoint.
    fn why_behind(&self, ledger: &Ledger) -> Reason {
        let peer = &*self.0;
        if peer.links.freshness(&peer.network).is_none() {
            let alive = peer.links.iter().filter(|link| peer.network.is_alive(link.id()));
            let unaware = alive.filter(|link| link.obstacle(ledger.index()) == Some(Cause::UnknownToNeighbour));
            let reason = Some(Cause::UnknownToNeighbour.about(unaware.map(|link| link.key)));
            let nobody = || lack_of_a_parent(self, ledger).unwrap_or_else(|| self.why_undecided(ledger, 0));
            return reason.filter(|reason| !reason.whom.is_empty()).unwrap_or_else(nobody);
        }
        // With nothing on its way from the neighbours, it must come from those who made the cut.
        let reason = self.catching_up().or_else(|| self.lost_cut()).or_else(|| peer.council.obstacle());
        reason.unwrap_or_else(|| {
            Cause::UnderWay { progress: peer.replica.documents.progress.held().index.0 }
                .about(self.feeding_neighbours())
        })
    }

    fn why_stranded(&self, ledger: &Ledger) -> Reason {
        let Replica { documents, reports, .. } = &self.0.replica;
        let held = documents.progress.held().index;
        match self.catching_up() {
            Some(reason) => reason,
            None if held < ledger.stable().index => self.why_behind(ledger),
            None if reports.are_owed() && held < ledger.newest().index => self.why_behind(ledger),
            None => {
                self.locked_out(ledger).unwrap_or_else(|| self.why_undecided(ledger, documents.stranded.count() as u64))
            }
        }
    }

    fn locked_out(&self, ledger: &Ledger) -> Option<Reason> {
        let Replica { documents, recovery, .. } = &self.0.replica;
        if !recovery.is_locked_out(self.0.env.now) || self.0.council.obstacle().is_some() {
            return None;
        }
        let mut claims =
            ledger.claims_after(Index(0)).map(|(_, claim)| claim).filter(|claim| Some(claim.by) != self.me());
        let rival = claims.rfind(|claim| documents.stranded.iter().any(|it| claim.ids.overlaps(&it.ids)))?;
        Some(Cause::LockedOut.about_peers(ledger.roster(), [rival.by]))
    }

    fn why_undelivered(&self, ledger: &Ledger) -> Vec<Reason> {
        let peer = &*self.0;
        let mut reasons: Vec<Reason> = Vec::new();
        for link in peer.links.iter().filter(|link| peer.network.is_alive(link.id())) {
            // Anyone can claim a longer ledger. If it is a member after all, its own status says why nothing passes.
            let Some(cause) = link.obstacle(ledger.index()).filter(|&it| it != Cause::UnknownNeighbour) else {
                continue;
            };
            match reasons.iter_mut().find(|reason| reason.cause == cause) {
                Some(reason) => reason.whom.push(link.key),
                None => reasons.push(cause.about([link.key])),
            }
        }
        let mut absent = Cause::OutOfContact.about_peers(ledger.roster(), self.absent(ledger));
        absent.whom.retain(|key| reasons.iter().all(|reason| !reason.whom.contains(key)));
        absent.whom.retain(|key| peer.forks.keys().all(|forked| forked != *key));
        reasons.extend(Some(absent).filter(|absent| !absent.whom.is_empty()));
        reasons.extend(self.backlogs(ledger));
        let holder =
            peer.readiness.kept_waiting_by(&peer.situation()).filter(|&it| peer.network.contact().contains(it));
        reasons.extend(holder.map(|holder| Cause::StrandedElsewhere.about_peers(ledger.roster(), [holder])));
        // A member that lacks folders may hold the newest checkpoint, and have none of its edits to give.
        let is_behind = peer.replica.documents.progress.held().index < ledger.newest().index;
        let mut others = ledger.roster().members().filter(|it| Some(it.id) != self.me());
        if is_behind
            && others.any(|it| !it.holds_all() && peer.network.contact().contains(it.id))
            && self.catching_up().is_none()
        {
            reasons.extend(self.lost_cut().or_else(|| peer.council.obstacle()));
        }
        let is_new = |new: &Reason| reasons.iter().all(|it| discriminant(&it.cause) != discriminant(&new.cause));
        reasons.extend(why_a_folder_is_lacking(self, ledger).filter(is_new));
        reasons.extend(peer.replica.documents.damaged().next().map(|_| Cause::Damaged.into()));
        reasons
    }

    /// Cleanup is done when all that this peer holds is stable, and it may discard those markers.
    fn why_not_clean(&self, ledger: &Ledger) -> Vec<Reason> {
        let (documents, roster) = (&self.0.replica.documents, ledger.roster());
        let purged = documents.progress.purged();
        if purged.cut.includes(documents.have()) && purged.cut.includes(&ledger.newest().cut) {
            // An old copy keeps its markers, and so does a document whose base is damaged, or is yet to come.
            let damage = documents.damaged().next().map(|_| Cause::Damaged.into());
            let lack = damage.or_else(|| why_a_folder_is_lacking(self, ledger));
            return match documents.stranded.count() {
                0 => Vec::from_iter(lack.filter(|_| read::markers(documents) > 0)),
                _ => vec![self.why_stranded(ledger)],
            };
        }
        let mut reasons = Vec::from_iter(self.0.council.obstacle());
        let blockers = ledger.silence().blockers().into_iter().map(|blocker| blocker.peer);
        let (own, others): (Vec<_>, Vec<_>) = blockers.partition(|&peer| Some(peer) == self.me());
        let (behind, silent): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|&peer| self.0.network.contact().contains(peer));
        if !silent.is_empty() {
            reasons.push(Cause::Silent.about_peers(roster, silent));
        }
        let shortfall = self.lost_cut().filter(|_| self.catching_up().is_none());
        // With no council to record it, a member that has answered would be taken for one that has not.
        let is_table_current = shortfall.is_none() && self.0.council.obstacle().is_none();
        reasons.extend(shortfall);
        // The others send their operators here, so a blocker speaks for itself, and does not send them on to another.
        let is_blocker = is_table_current && !own.is_empty();
        if is_table_current && !is_blocker && !behind.is_empty() {
            reasons.push(Cause::Behind.about_peers(roster, behind));
        }
        let spared = ledger
            .silence()
            .spared_by_policy_limit()
            .into_iter()
            .filter(|&peer| Some(peer) != self.me() && !self.0.network.contact().contains(peer));
        reasons.extend(Some(Cause::PolicyLimit.about_peers(roster, spared)).filter(|it| !it.whom.is_empty()));
        if reasons.is_empty() || is_blocker {
            let holds_all = documents.progress.held().index >= ledger.newest().index;
            // A removal is progress too: the time spent waiting for that member says nothing of the others.
            let progress = purged.index.0 + ledger.epoch();
            reasons.push(if holds_all { self.why_undecided(ledger, progress) } else { self.why_behind(ledger) });
        }
        reasons
    }

    fn why_undecided(&self, ledger: &Ledger, progress: u64) -> Reason {
        let voters = ledger.voters().iter().copied().filter(|&voter| self.0.network.contact().contains(voter));
        let under_way = || Cause::UnderWay { progress }.about_peers(ledger.roster(), voters);
        // The council's messages share each link with the documents, and wait behind a long transfer.
        self.0.council.obstacle().or_else(|| self.catching_up()).unwrap_or_else(under_way)
    }

    /// Those who may hold the newest cut, if bringing them into contact would help. One that has a link here already, or
    /// that a council which cannot decide would have to admit, waits for the council.
    fn lost_cut(&self) -> Option<Reason> {
        let peer = &*self.0;
        let mut reason = peer.council.lost_cut()?;
        let (roster, can_admit) = (self.ledger()?.roster(), peer.council.obstacle().is_none());
        reason.whom.retain(|key| {
            let is_linked = peer.links.iter().any(|link| link.key == *key && peer.network.is_alive(link.id()));
            roster.by_key(key).is_some_and(|it| it.is_member()) || (can_admit && !is_linked)
        });
        Some(reason).filter(|reason| !reason.whom.is_empty())
    }

    fn catching_up(&self) -> Option<Reason> {
        let documents = on_their_way(self.0, self.0.links.freshness(&self.0.network)?);
        (documents > 0).then(|| Cause::CatchingUp { documents }.about(self.feeding_neighbours()))
    }

    /// All that any neighbour has yet to send, where [`Inspector::catching_up`] goes by one.
    fn backlogs(&self, ledger: &Ledger) -> Vec<Reason> {
        let (network, mut documents, mut senders, mut relays) = (&self.0.network, 0u32, Vec::new(), Vec::new());
        let (mut stuck, mut new) = (Vec::new(), Vec::new());
        for link in self.0.links.iter() {
            // One that is joining always says that it owes something, so that nobody takes its word for being fresh.
            let has_joined = ledger.roster().by_key(&link.key).is_some_and(|peer| ledger.row(peer.id) > Index(0));
            let is_heard = (has_joined || link.upward) && link.obstacle(ledger.index()).is_none();
            let freshness = link.freshness(network).filter(|_| is_heard);
            stuck.extend(freshness.is_some_and(Freshness::is_stuck).then_some(link.key));
            new.extend(freshness.is_some_and(Freshness::is_unknown).then_some(link.key));
            let owed = freshness.filter(|it| !it.is_unknown()).map_or(0, |it| on_their_way(self.0, it));
            let backlog = link.backlog(network);
            documents = documents.saturating_add(owed).saturating_add(backlog.documents);
            senders.extend((owed > 0 || backlog.documents > 0).then_some(link.key));
            relays.extend(backlog.elsewhere.then_some(link.key));
        }
        let reasons = [
            Cause::CatchingUp { documents }.about(senders),
            Cause::NewLink.about(new),
            Cause::BacklogElsewhere.about(relays),
            Cause::UnderWay { progress: 0 }.about(stuck),
        ];
        reasons.into_iter().filter(|reason| !reason.whom.is_empty()).collect()
    }

    fn feeding_neighbours(&self) -> impl Iterator<Item = Key> {
        let is_feeding = |link: &&Link| {
            link.freshness(&self.0.network).is_some_and(|freshness| link.upward || freshness.behind() > 0)
        };
        self.0.links.iter().filter(is_feeding).map(|link| link.key)
    }

    fn absent(&self, ledger: &Ledger) -> Vec<PeerId> {
        let members = ledger.roster().members().map(|member| member.id);
        members.filter(|&peer| !self.0.network.contact().contains(peer) && Some(peer) != self.me()).collect()
    }
}

/// With the peers that it names.
fn wants_contact(cause: Cause) -> bool {
    use Remedy::{Connect, ConnectOrRemove, ConnectOrRestore, ConnectOrVouch};
    matches!(cause.remedy(), Connect | ConnectOrRemove | ConnectOrRestore | ConnectOrVouch)
}

/// Names the absent members that could bring this peer up to date.
fn lack_of_a_parent(inspector: &Inspector, ledger: &Ledger) -> Option<Reason> {
    let network = &inspector.0.network;
    let mut reason = Cause::NoMemberInReach.about_peers(ledger.roster(), Reasons { of: inspector }.absent(ledger));
    if reason.whom.iter().any(|key| network.is_partial(key)) {
        reason = Cause::NoFullPeerInReach.about(reason.whom.into_iter().filter(|key| !network.is_partial(key)));
    }
    Some(reason).filter(|reason| !reason.whom.is_empty())
}

/// Those that have vouched for a guest of this peer, and gone before the council could have the ticket.
fn absent_inviters(peer: &Peer, ledger: &Ledger) -> Option<Reason> {
    let guests = peer.links.iter().filter(|link| link.is_vouched && peer.network.is_alive(link.id()));
    let inviters = guests.filter_map(|link| {
        let applicant = peer.submissions.applicants.get(&link.id()).filter(|it| it.tried.is_none())?;
        Some(applicant.question.as_ref()?.inviter).filter(|&inviter| !peer.network.contact().contains(inviter))
    });
    let reason = Cause::InviterAway.about_peers(ledger.roster(), BTreeSet::from_iter(inviters));
    // One that has been removed needs the council first.
    Some(reason).filter(|reason| !reason.whom.is_empty() && peer.council.obstacle().is_none())
}

/// Why a folder that is to be joined has not come, if there is one. The voters hold them all, and the parent passes them on.
fn why_a_folder_is_lacking(inspector: &Inspector, ledger: &Ledger) -> Option<Reason> {
    let (peer, holding) = (&*inspector.0, &inspector.0.replica.documents.holding);
    (holding.is_filling() || holding.sought() != holding.selection()).then(|| {
        let [_, arriving] = holding.away();
        let mut reason = Reasons { of: inspector }.why_undecided(ledger, arriving as u64);
        let parent = peer.links.parent().map(|link| link.key).filter(|key| !reason.whom.contains(key));
        reason.whom.extend(parent.filter(|_| matches!(reason.cause, Cause::UnderWay { .. })));
        reason
    })
}

/// Contact with a peer that is out for good ends no wait. Only the fleet's newer ledger does.
fn set_the_expelled_apart(inspector: &Inspector, mut wait: Wait) -> Vec<Wait> {
    let wants_contact = wants_contact(wait.reason.cause);
    let expelled = wait.reason.whom.extract_if(.., |key| wants_contact && inspector.0.network.says_it_is_expelled(key));
    let apart = Wait { work: wait.work, reason: Cause::Expelled.about(expelled) };
    if apart.reason.whom.is_empty() {
        return vec![wait];
    }
    [wait, apart].into_iter().filter(|wait| !wait.reason.whom.is_empty()).collect()
}

/// How many documents are coming from one neighbour. Once it owes no text, they are those whose markers are.
fn on_their_way(peer: &Peer, freshness: &Freshness) -> u32 {
    let previews = peer.replica.documents.previews.iter().filter(|_| freshness.are_markers_coming());
    if freshness.behind() > 0 && !freshness.is_stuck() { freshness.behind() } else { previews.count() as u32 }
}
