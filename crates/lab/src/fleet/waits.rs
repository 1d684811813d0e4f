//! What each peer says that it is waiting for.

use super::Fleet;
use crate::host::Charter;
use driftline_protocol::wait::{Cause, Work};

impl Fleet {
    /// Why this work waits on the peer: each cause, with the peers that it names.
    pub fn waits(&mut self, peer: usize, work: Work) -> Vec<(Cause, Vec<usize>)> {
        let waits = self.inspect(peer, |inspector| inspector.waits()).unwrap_or_default();
        let reasons = waits.into_iter().filter(|wait| wait.work == work).map(|wait| wait.reason);
        reasons.map(|reason| (reason.cause, reason.whom.iter().map(Charter::peer_of).collect())).collect()
    }
}
