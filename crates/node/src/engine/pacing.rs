//! Slows this peer's clients down while the fleet is overloaded, so that its backlog has a bound.
//!
//! Edits then wait their turn in one queue, for two seconds at most. A client that waits for each answer is only slowed. One
//! that sends far ahead is refused with `busy`. Nothing overtakes an earlier request that it could depend on.

use super::handle::Command;
use super::subscribers::SubscriberId;
use super::supervisor::needs_room;
use crate::live::{FromPeer, LiveRequest};
use crate::problem::Code;
use driftline_protocol::api::Request;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// What each second does to the rate, with overload and without.
const SLOWER: f64 = 0.7;
const FASTER: f64 = 1.1;
/// After so long without overload, there is no limit.
const CALM: Duration = Duration::from_secs(40);
/// In edits a second, the least that the members in contact may make together, and that each may make.
const LEAST_FLEET_RATE: f64 = 200.0;
const LEAST_RATE: f64 = 2.0;
/// An edit that has waited so long goes, whatever the rate is.
const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// How many edits a socket may have waiting, however low the rate is. People typing through a surge stay under the first.
/// The second holds once the fleet has been overloaded for [`LONGEST_SURGE`], and is what slows a program that sends ahead.
const LEAST_QUEUE_IN_A_SURGE: usize = 100;
const LEAST_QUEUE: usize = 10;
const LONGEST_SURGE: Duration = Duration::from_secs(60);
/// Turns that nobody took can be made up for this long.
const LONGEST_BURST: Duration = Duration::from_secs(1);

struct Limit {
    edits_per_second: f64,
    /// When the next edit may go.
    next_at: Instant,
    calm_for: Duration,
    overloaded_for: Duration,
    /// How many were in contact when it began. It ends once most of those have gone.
    members: usize,
}

#[derive(Default)]
pub struct Pacing {
    limit: Option<Limit>,
    /// How many edits have gone since the last review.
    edits: u32,
    /// Each with the end of its [`LONGEST_HOLD`].
    queue: VecDeque<(Instant, Command)>,
    /// The first edit that each socket was refused in each document. Its later ones may rest on that, so they are refused
    /// too, until it sends that one again or asks for the text.
    refused: FxHashMap<(SubscriberId, Arc<str>), String>,
}

pub enum Admission {
    Now(Command),
    Queued,
    Refused(SubscriberId, FromPeer),
}

const BUSY: &str =
    "the fleet has more edits than its processors can take; slow down, and send again from the first refused";

fn is_edit(command: &Command) -> bool {
    match command {
        Command::Request(request, _) => needs_room(request),
        Command::Live(_, _, request, _) => matches!(request, LiveRequest::Edit { .. } | LiveRequest::Append { .. }),
        _ => false,
    }
}

fn is_recall(request: &Request) -> bool {
    match request {
        Request::InRun { request, .. } => is_recall(request),
        request => matches!(request, Request::Recall { .. }),
    }
}

impl Pacing {
    pub fn is_limiting(&self) -> bool {
        self.limit.is_some()
    }

    /// Ends a `period`, with so many `members` in contact, this one among them.
    pub fn review(&mut self, now: Instant, period: Duration, is_overloaded: bool, members: usize) {
        let seconds = period.as_secs_f64();
        let taken = f64::from(std::mem::take(&mut self.edits)) / seconds;
        if is_overloaded {
            let limit = self.limit.get_or_insert(Limit {
                edits_per_second: taken,
                next_at: now,
                calm_for: Duration::ZERO,
                overloaded_for: Duration::ZERO,
                members,
            });
            limit.overloaded_for += period;
            let least = LEAST_RATE.max(LEAST_FLEET_RATE / members.max(1) as f64);
            (limit.edits_per_second, limit.calm_for) =
                (least.max(limit.edits_per_second.min(taken) * SLOWER.powf(seconds)), Duration::ZERO);
        } else if let Some(limit) = &mut self.limit {
            (limit.edits_per_second, limit.calm_for) =
                (limit.edits_per_second * FASTER.powf(seconds), limit.calm_for + period);
            self.limit.take_if(|limit| limit.calm_for >= CALM || members <= limit.members / 2);
        }
    }

    pub fn admit(&mut self, now: Instant, command: Command) -> Admission {
        if let Command::Live(socket, doc, request, _) = &command
            && let Some(id) = self.refuse(*socket, doc, request)
        {
            return Admission::Refused(*socket, FromPeer::error(Some(doc.clone()), Some(id), Code::Busy.because(BUSY)));
        }
        let may_go = match is_edit(&command) {
            true => self.queue.is_empty() && self.take_turn(now),
            false => !self.could_depend_on_the_queue(&command),
        };
        if may_go {
            return Admission::Now(command);
        }
        self.queue.push_back((now + LONGEST_HOLD, command));
        Admission::Queued
    }

    /// The next of those that were queued, if its time has come.
    pub fn next(&mut self, now: Instant) -> Option<Command> {
        let (held_until, command) = self.queue.front()?;
        let (is_overdue, is_edit) = (*held_until <= now, is_edit(command));
        if !is_edit || self.take_turn(now) || is_overdue { Some(self.queue.pop_front()?.1) } else { None }
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.queue.front().map(|&(until, _)| self.limit.as_ref().map_or(now, |limit| limit.next_at.min(until)))
    }

    pub fn keep_sockets(&mut self, is_open: impl Fn(SubscriberId) -> bool) {
        self.refused.retain(|&(socket, _), _| is_open(socket));
        self.queue.retain(|(_, command)| !matches!(command, Command::Live(socket, ..) if !is_open(*socket)));
    }

    /// Over HTTP a connection asks one thing at a time, so only sockets need a bound.
    fn is_full_for(&self, socket: SubscriberId) -> bool {
        self.limit.as_ref().is_some_and(|limit| {
            let own = self.queue.iter().filter(|(_, it)| matches!(it, Command::Live(from, ..) if *from == socket));
            let least = if limit.overloaded_for < LONGEST_SURGE { LEAST_QUEUE_IN_A_SURGE } else { LEAST_QUEUE };
            own.count() >= least.max((limit.edits_per_second * LONGEST_HOLD.as_secs_f64()) as usize)
        })
    }

    fn take_turn(&mut self, now: Instant) -> bool {
        if let Some(limit) = &mut self.limit {
            if limit.next_at > now {
                return false;
            }
            let unused = (now - limit.next_at).min(LONGEST_BURST);
            limit.next_at = now - unused + Duration::from_secs_f64(1.0 / limit.edits_per_second);
        }
        self.edits += 1;
        true
    }

    /// The request's id, if it is an edit that must be refused.
    fn refuse(&mut self, socket: SubscriberId, doc: &Arc<str>, request: &LiveRequest) -> Option<String> {
        let key = (socket, doc.clone());
        match request {
            LiveRequest::Edit { id, .. } | LiveRequest::Append { id, .. } => {
                if self.refused.get(&key).is_some_and(|first| first != id) || self.is_full_for(socket) {
                    self.refused.entry(key).or_insert_with(|| id.clone());
                    return Some(id.clone());
                }
            }
            LiveRequest::Watch { .. } => {}
            _ => return None,
        }
        self.refused.remove(&key);
        None
    }

    /// A recall may be of any client's edit. A socket's text has its earlier edits, and it is sent their changes before it leaves.
    fn could_depend_on_the_queue(&self, command: &Command) -> bool {
        match command {
            Command::Request(request, _) => is_recall(request) && !self.queue.is_empty(),
            Command::Live(_, _, LiveRequest::Recall { .. }, _) => !self.queue.is_empty(),
            Command::Live(socket, doc, LiveRequest::Watch { .. } | LiveRequest::Unwatch, _) => self
                .queue
                .iter()
                .any(|(_, it)| matches!(it, Command::Live(from, to, ..) if from == socket && to == doc)),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Outbox, subscribers::Subscribers};
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn live(request: LiveRequest) -> Command {
        Command::Live(Subscribers::default().add(Outbox::new().0), "log".into(), request, None)
    }

    fn append(number: usize) -> Command {
        live(LiveRequest::Append { id: number.to_string(), run: None, text: "x".into() })
    }

    fn overloaded(now: Instant) -> Pacing {
        let mut pacing = Pacing::default();
        pacing.review(now, SECOND, true, 600);
        pacing
    }

    #[test]
    fn no_edit_of_a_socket_overtakes_one_that_was_refused() {
        let start = Instant::now();
        let mut pacing = overloaded(start);
        let first = (0..200).find(|&it| matches!(pacing.admit(start, append(it)), Admission::Refused(..))).unwrap();
        let mut released = |seconds| std::iter::from_fn(|| pacing.next(start + SECOND * seconds)).count();
        assert_eq!((released(1), (2..20).map(released).sum::<usize>()), (2, first - 3));
        let later = start + SECOND * 30;
        assert!(matches!(pacing.admit(later, append(first + 1)), Admission::Refused(..)));
        assert!([first, first + 1].iter().all(|&it| matches!(pacing.admit(later, append(it)), Admission::Now(_))));
    }

    #[test]
    fn a_surge_holds_no_save_for_long_and_only_a_lasting_overload_refuses_any() {
        let start = Instant::now();
        let mut pacing = Pacing::default();
        let first_refusal = (0..120).find(|&second| {
            let now = start + SECOND * second;
            pacing.review(now, SECOND, true, 600);
            while pacing.next(now).is_some() {}
            assert!(pacing.queue.len() <= 30, "only the last second's edits still wait");
            (0..30).any(|it| matches!(pacing.admit(now, append(it)), Admission::Refused(..)))
        });
        assert_eq!(first_refusal, Some(59));
    }

    #[test]
    fn a_recall_waits_for_the_edits_before_it_and_a_ping_does_not() {
        let now = Instant::now();
        let mut pacing = overloaded(now);
        (0..2).for_each(|number| drop(pacing.admit(now, append(number))));
        let recall = live(LiveRequest::Recall { id: "1".into(), run: None });
        assert!(matches!(pacing.admit(now, recall), Admission::Queued));
        assert!(matches!(pacing.admit(now, live(LiveRequest::Ping)), Admission::Now(_)));
    }

    #[test]
    fn the_limit_ends_soon_after_the_overload_and_at_once_out_of_contact() {
        let now = Instant::now();
        for (reviews, members) in [(CALM.as_secs(), 600), (1, 5)] {
            let mut pacing = overloaded(now);
            (0..reviews).for_each(|_| pacing.review(now, SECOND, false, members));
            assert!((0..10_000).all(|number| matches!(pacing.admit(now, append(number)), Admission::Now(_))));
        }
    }
}
