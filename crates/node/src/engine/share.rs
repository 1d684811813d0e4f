//! The clients' share of a turn.
//!
//! Nothing is saved, acknowledged or passed on until a turn ends. So a turn takes its clients' requests for only so long,
//! and the rest keep their order for the next. This is all that slows a client: its own peer's processor.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

pub const TIME_FOR_COMMANDS: Duration = Duration::from_millis(50);

/// Takes from the front of `waiting` until `time` has passed, and at least one.
pub fn take_within<T>(time: Duration, waiting: &mut VecDeque<T>, clock: impl Fn() -> Instant, mut take: impl FnMut(T)) {
    let until = clock() + time;
    while let Some(next) = waiting.pop_front() {
        take(next);
        if clock() >= until {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn slow_requests_are_spread_over_turns_in_their_order() {
        let (now, mut waiting, mut turns) =
            (Cell::new(Instant::now()), VecDeque::from([20, 21, 22, 900, 1, 2]), Vec::new());
        while !waiting.is_empty() {
            let mut taken = Vec::new();
            let take = |millis| {
                now.set(now.get() + Duration::from_millis(millis));
                taken.push(millis);
            };
            take_within(TIME_FOR_COMMANDS, &mut waiting, || now.get(), take);
            turns.push(taken);
        }
        assert_eq!(turns, [vec![20, 21, 22], vec![900], vec![1, 2]]);
    }
}
