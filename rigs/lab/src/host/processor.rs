//! How long a machine's thread takes over the [work](driftline_text::work) that its peer counts. Without a speed, no time at all.

use driftline_protocol::time::Time;
use driftline_text::work::Work;
use std::time::Duration;

#[derive(Default)]
pub struct Processor {
    /// In cores.
    speed: Option<f64>,
    /// When it will have done all that it has been charged for.
    free_at: Time,
    /// The time that requests and packets have taken since the last poll.
    in_turn: Duration,
    /// All that it has done since it got its speed.
    pub work: Work,
    /// With the time at which it ended, and what was done in it.
    pub longest_turn: (Duration, Time, Work),
    turn_work: Work,
}

impl Processor {
    pub fn with_speed(speed: f64) -> Processor {
        Processor { speed: Some(speed), ..Processor::default() }
    }

    pub fn takes_time(&self) -> bool {
        self.speed.is_some()
    }

    /// When something that comes `now` gets its turn.
    pub fn free_at(&self, now: Time) -> Time {
        self.free_at.max(now)
    }

    /// What a whole core does in `time`, this one does in so long.
    pub fn stretch(&self, time: Duration) -> Duration {
        self.speed.map_or(time, |speed| time.div_f64(speed))
    }

    /// How long it has computed for, as of `now`.
    pub fn time_until(&self, now: Time) -> Duration {
        self.stretch(self.work.time()).saturating_sub(self.free_at(now) - now)
    }

    pub fn time_in_turn(&self) -> Duration {
        self.in_turn
    }

    /// Runs `work`, which may ask the clock that it is given how far it has got. It begins `now`, or when all earlier work is done.
    pub fn run<T>(&mut self, now: Time, work: impl FnOnce(&dyn Fn() -> Time) -> T) -> T {
        if !self.takes_time() {
            return work(&|| now);
        }
        let (begins, before) = (self.free_at(now), Work::so_far());
        let result = work(&|| begins + self.stretch(Work::since(&before).time()));
        let done = Work::since(&before);
        let time = self.stretch(done.time());
        (self.free_at, self.in_turn) = (begins + time, self.in_turn + time);
        self.work += done;
        self.turn_work += done;
        result
    }

    /// Call it after each poll.
    pub fn end_turn(&mut self) {
        if self.takes_time() && self.turn_work.time() > self.longest_turn.2.time() {
            self.longest_turn = (self.in_turn, self.free_at, self.turn_work);
        }
        if self.takes_time() {
            (self.in_turn, self.turn_work) = Default::default();
        }
    }

    /// The process has ended.
    pub fn stop(&mut self) {
        (self.free_at, self.in_turn, self.turn_work) = Default::default();
    }
}
