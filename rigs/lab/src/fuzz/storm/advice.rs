//! An operator who comes upon a fleet as a storm has left it, and does only what `status` advises.

use super::Storm;
use crate::fleet::{Fleet, LONG_WAIT, Stated, Weather};
use crate::host::Order;
use driftline_protocol::api::State;
use driftline_protocol::ledger::{Denial, Standing};
use driftline_protocol::wait::{Cause, Remedy, Work};
use rand::Rng;
use rand::seq::SliceRandom;
use std::time::Duration;

/// Far more than a fleet of eight needs.
const MOST_STEPS: usize = 60;

impl Storm {
    /// Every wait must have a true reason, and end once its advice is followed.
    pub(super) fn follow_advice(&mut self) {
        self.fleet.say(format_args!("the storm is over, and nothing is mended"));
        self.fleet.calm_weather();
        (0..self.invited).for_each(|peer| self.fleet.mend_disk(peer));
        self.fleet.run_for(Weather::LONGEST_STRAGGLE);
        self.fleet.check_waits();
        for _ in 0..MOST_STEPS {
            let Some(wait) = self.next_wait().filter(|_| !self.fleet.has_failed()) else {
                // What is left must end by itself.
                return self.fleet.check_waits();
            };
            self.fleet.say(format_args!("the operator reads {wait:?}"));
            *self.counts.entry("fuzz: advice followed").or_default() += 1;
            self.follow(&wait);
            if !(self.ends_in_time(&wait)
                || (self.gives_up_instead(&wait) || self.calls_on_full_peers(&wait)) && self.ends_in_time(&wait))
            {
                return self.fleet.fail(wait.peer, format!("still waits after its advice was followed: {wait:?}"));
            }
            self.fleet.run_for(Duration::from_secs(self.rng.random_range(30..90)));
        }
        self.fleet.fail(0, "and the others never run out of advice".into());
    }

    fn ends_in_time(&mut self, wait: &Stated) -> bool {
        let limit = self.fleet.elapsed() + LONG_WAIT;
        self.fleet.run_until(|fleet| fleet.elapsed() > limit || has_ended(fleet, wait));
        has_ended(&mut self.fleet, wait)
    }

    /// The second half of the advice for a damaged document, if contact has shown that nobody has it.
    fn gives_up_instead(&mut self, wait: &Stated) -> bool {
        wait.cause.remedy() == Remedy::ConnectOrGiveUp
            && !self.spares_a_copy
            && self.spared_founder().is_some_and(|host| self.give_up_what_nobody_has(host))
    }

    /// The second half of the advice for contact, if one end lacks folders.
    fn calls_on_full_peers(&mut self, wait: &Stated) -> bool {
        let is_advised = self.fleet.needs_full_peers(wait);
        if is_advised {
            let is_concerned =
                |&peer: &usize| peer == wait.peer || wait.whom.contains(&peer) || self.fleet.holds_all(peer);
            let group = Vec::from_iter((0..self.invited).filter(is_concerned));
            self.bring_together(&group);
        }
        is_advised
    }

    /// Any that asks for something to be done. Contact comes first, as the advice for the others says.
    fn next_wait(&mut self) -> Option<Stated> {
        // Nobody looks for a peer that is out for good, to tell it so.
        let peers = self.fleet.in_good_standing();
        let mut waits: Vec<Stated> = peers.into_iter().flat_map(|peer| self.fleet.stated_by(peer)).collect();
        waits.retain(|wait| !matches!(wait.cause.remedy(), Remedy::Patience | Remedy::AskThem));
        waits.shuffle(&mut self.rng);
        waits.into_iter().min_by_key(|wait| match wait.cause.remedy() {
            Remedy::JoinAgain => 3,
            // Those that have the document may have been removed, and then only a council can let them in.
            Remedy::ConnectOrGiveUp => 2,
            Remedy::RestoreCouncil => 1,
            _ => 0,
        })
    }

    fn follow(&mut self, Stated { peer, cause, whom, .. }: &Stated) {
        let has_council = self.fleet.waits(*peer, Work::Council).is_empty();
        match cause.remedy() {
            Remedy::ConnectOrRemove if has_council && self.rng.random() => {
                self.fleet.order(*peer, Order::Remove(whom.clone()));
            }
            Remedy::Connect | Remedy::ConnectOrRemove | Remedy::ConnectOrRestore | Remedy::ConnectOrVouch => {
                self.bring_together(&[&[*peer], &whom[..]].concat());
                // One that has not read of this peer believes only the others, so contact with it must be through them.
                let is_unaware =
                    |&other: &usize| self.fleet.is_awake(other) && self.fleet.standing(other, *peer).is_none();
                let needs_others = if *cause != Cause::NoMemberInReach {
                    whom.iter().any(is_unaware)
                } else {
                    // Only a member answers a newcomer, so the advice is that those who have left must return first.
                    let is_new = self.fleet.standing(*peer, *peer).is_none();
                    let has_left =
                        |&other: &usize| self.fleet.standing(other, other).is_some_and(|it| it != Standing::Member);
                    is_new && whom.iter().all(has_left)
                };
                if needs_others {
                    self.bring_together(&Vec::from_iter(0..self.invited));
                }
            }
            Remedy::ConnectToFleet | Remedy::ConnectOrGiveUp => self.bring_together(&Vec::from_iter(0..self.invited)),
            // The advice is to let it catch up with the others, and to restore only if the notice stays.
            Remedy::RestoreCouncil => {
                self.bring_together(&Vec::from_iter(0..self.invited));
                self.fleet.settle();
                if self.fleet.needs_restoring(*peer) {
                    self.fleet.order(*peer, Order::RestoreCouncil);
                }
            }
            Remedy::Rename => self.give_a_new_name(*peer),
            Remedy::JoinAgain => {
                let operator = self
                    .fleet
                    .in_good_standing()
                    .into_iter()
                    .find(|&other| self.fleet.state(other) == Some(State::Member));
                if let Some(operator) = operator.filter(|_| *cause == Cause::Refused(Denial::BadTicket)) {
                    self.fleet.order(operator, Order::Invite(*peer));
                    self.fleet.run_for(LONG_WAIT / 4);
                    self.bring_together(&[operator, *peer]);
                }
                self.give_a_new_name(*peer);
            }
            other => self.fleet.fail(*peer, format!("advises {other:?}, though nothing that calls for it was done")),
        }
    }

    fn bring_together(&mut self, group: &[usize]) {
        let group: Vec<usize> = group.iter().copied().filter(|&peer| peer < self.invited).collect();
        self.fleet.connect(&group);
        self.fleet.resume_sites_of(&group);
        group.iter().for_each(|&peer| self.fleet.start(peer));
    }
}

/// It may go on for another cause, or for other peers. A removal may itself have to wait, for a reason of its own.
fn has_ended(fleet: &mut Fleet, wait: &Stated) -> bool {
    let names_the_same = |whom: &[usize]| wait.whom.is_empty() || wait.whom.iter().any(|peer| whom.contains(peer));
    let is_removing = wait.cause.remedy() == Remedy::ConnectOrRemove && fleet.has_pending_orders(wait.peer);
    // Contact may be what gets it retired, and then nobody looks for it any more.
    !fleet.in_good_standing().contains(&wait.peer)
        || (is_removing && fleet.peers().any(|peer| !fleet.waits(peer, Work::Council).is_empty()))
        || !fleet.waits(wait.peer, wait.work).iter().any(|(cause, whom)| *cause == wait.cause && names_the_same(whom))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_operator_follows_the_advice_to_give_up_a_document_that_is_damaged_on_every_disk() {
        let (mut fleet, peers) = Fleet::with_text([0, 1], "wind 40 kn");
        fleet.settle();
        peers.into_iter().for_each(|peer| fleet.stop(peer));
        for peer in peers {
            fleet.damage_base(peer, 0);
            fleet.start(peer);
            fleet.read(peer, Fleet::LOG);
        }
        let mut storm = Storm { fleet, invited: peers.len(), spares_a_copy: false, ..Storm::new(0, false, false) };
        storm.follow_advice();
        assert_eq!(storm.counts.get("fuzz: a document is damaged on every disk"), Some(&1));
        assert!(storm.fleet.run_until(Fleet::is_at_rest));
        storm.fleet.assert_promises_kept();
    }
}
