//! How much [work](driftline_text::work) one turn may do, so that saves, acknowledgements and the council wait for no backlog.
//!
//! There is one count, from the start of the poll. Each [`Task`] stops at its own share of it, and always takes one step, so none
//! starves. What is left makes the next turn due at once, or after the task's own pause.

use crate::time::Time;
use driftline_text::work::Work;
use std::time::Duration;

/// What may go on in a later turn.
#[derive(Clone, Copy)]
pub enum Task {
    /// Taking in the neighbours' messages. It leaves half for the rest.
    Hearing,
    /// Compacting, purging, and the backlogs of children on thin links. Nobody is waiting for those, so they get what is left of a short
    /// turn: little while changes pour in, and the whole thread once those cease.
    Unawaited,
    /// Sending the other documents that are owed.
    Sending,
}

/// A peer that runs this late is starved, and not merely in a rush.
const STARVED_LAG: Duration = Duration::from_secs(2);

/// How long a peer with this `lag` waits between two pieces of work that can be put off, so that those take a small share of its time.
pub fn pause_if_starved(lag: Duration) -> Duration {
    if lag >= STARVED_LAG { 4 * lag } else { Duration::ZERO }
}

/// Keeps work that can wait to a share of the time that really passes, which no count can know on a slow or shared processor.
///
/// It times a turn by the start of the next, so its owner must have that come soon.
#[derive(Default)]
pub struct Pacer {
    began: Option<Time>,
    /// Unless the last turn that it has timed was quick.
    pub rests_until: Option<Time>,
}

impl Pacer {
    /// Any peer may take this long over a turn.
    const USUAL_TURN: Duration = Duration::from_millis(250);

    /// The turn that began `now` has done some of the work.
    pub fn time(&mut self, now: Time) {
        self.began = Some(now);
    }

    /// When a turn must come for that.
    pub fn deadline(&self) -> Time {
        self.began.map_or(Time::NEVER, |began| began + Pacer::USUAL_TURN / 10)
    }

    /// Call it in each turn, before the work. A slow turn is followed by a rest of so many `times` its length, up to the `longest`.
    pub fn advance(&mut self, now: Time, times: u32, longest: Duration) {
        if let Some(took) = self.began.take().map(|began| now - began) {
            let earlier = self.rests_until.filter(|&until| until > now);
            self.rests_until = earlier.max((took > Pacer::USUAL_TURN).then(|| now + (times * took).min(longest)));
        }
    }

    /// The end of its rest, which may have passed.
    pub fn goes_on(&self) -> Time {
        self.rests_until.unwrap_or_default()
    }
}

/// Outside a poll nothing is rationed.
#[derive(Default)]
pub struct Allowance {
    turn: Option<(Work, Duration)>,
}

impl Allowance {
    /// For a turn that begins now, and may take so long on one core.
    pub fn of(time: Duration) -> Allowance {
        Allowance { turn: Some((Work::so_far(), time)) }
    }

    /// Just before the links speak. On a starved peer, hearing and seals spend all of every turn, and turns are few. A backlog
    /// would advance by one step in each, which the changes that it has deferred can take too. So the links get a count of their own.
    pub fn renew_if_starved(&mut self, lag: Duration) {
        if lag >= STARVED_LAG {
            self.turn = self.turn.take().map(|(_, time)| (Work::so_far(), 2 * time));
        }
    }

    /// Whether this task has had its share.
    pub fn is_spent(&self, task: Task) -> bool {
        let eighths = match task {
            Task::Unawaited => 1,
            Task::Hearing => 4,
            Task::Sending => 8,
        };
        self.turn.as_ref().is_some_and(|(began, time)| 8 * Work::since(began).time() >= eighths * *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_text::work::Step;

    /// In a turn that seals have spent.
    fn steps_of_a_backlog(lag: Duration) -> usize {
        let mut allowance = Allowance::of(Duration::from_millis(40));
        while !allowance.is_spent(Task::Sending) {
            Step::SealRead.charge(100);
        }
        allowance.renew_if_starved(lag);
        (0..).take_while(|_| !allowance.is_spent(Task::Unawaited)).inspect(|_| Step::Link.charge(1)).count()
    }

    #[test]
    fn only_a_starved_peer_gives_a_backlog_more_than_the_rest_of_its_turn() {
        assert_eq!(steps_of_a_backlog(Duration::from_millis(500)), 0);
        assert!((100..100_000).contains(&steps_of_a_backlog(Duration::from_secs(4))));
    }

    /// Of an hour in which there is always more to do.
    fn seconds_of_work(turn: Duration) -> u64 {
        let (mut pacer, mut now, mut worked) = (Pacer::default(), Time::default(), Duration::ZERO);
        while now - Time::default() < Duration::from_secs(3600) {
            pacer.advance(now, 20, Duration::from_secs(60));
            if pacer.goes_on() <= now {
                pacer.time(now);
                worked += turn;
            }
            now = now + turn;
        }
        worked.as_secs()
    }

    #[test]
    fn work_that_can_wait_gets_a_small_share_of_a_slow_processor_and_is_not_held_up_on_a_quick_one() {
        assert_eq!([100, 1000].map(Duration::from_millis).map(seconds_of_work), [3600, 172]);
    }
}
