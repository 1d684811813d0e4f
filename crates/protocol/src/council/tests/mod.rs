//! Councils on their own, over a lossy router, with just enough of a peer around each to hold and lose edits.

mod claims;
mod cleanup;
mod fleet;
mod fuzz;
mod habits;
pub(crate) mod liars;
mod membership;
mod oracle;
mod pace;
mod peer;
mod voters;

use crate::ledger::Motion;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

fn remove(peers: &[usize]) -> Motion {
    Motion::Remove { peers: peers.iter().map(|&peer| fleet::id(peer)).collect(), reason: "test".into() }
}
