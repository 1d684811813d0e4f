//! Lets a hub's packets and timers share a turn.
//!
//! Each turn visits every link, so a hub that woke for each packet would spend its time in the square of its children.
//! Clients and finished syncs still begin a turn at once.

use std::time::Duration;

const TICK: Duration = Duration::from_millis(20);
/// A peer with fewer connections gains nothing by waiting.
const CONNECTIONS_OF_A_HUB: usize = 16;
/// A turn that has moved so many datagrams was worth its cost, and may be part of a transfer that a pause would slow down.
const DATAGRAMS_OF_A_FULL_TURN: usize = 64;

/// How long after the start of a turn that has sent and received so many `datagrams` a packet or a timer may begin the next.
pub fn length(connections: usize, datagrams: usize, clock_scale: u32) -> Duration {
    let pays = connections >= CONNECTIONS_OF_A_HUB && datagrams < DATAGRAMS_OF_A_FULL_TURN;
    if pays && clock_scale == 1 { TICK } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_pauses_and_a_leaf_a_transfer_and_a_fast_clock_do_not() {
        assert_eq!(length(46, 3, 1), TICK);
        assert_eq!([length(5, 3, 1), length(46, 200, 1), length(46, 3, 150)], [Duration::ZERO; 3]);
    }
}
