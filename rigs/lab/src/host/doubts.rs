//! A commit that fails, or is cut short, may have landed whole, or not at all. The next start shows which.

use super::Host;
use driftline_protocol::Inspector;
use driftline_protocol::api::{Observation, Output};

fn has_landed(observation: &Observation, inspector: &Inspector) -> bool {
    let Some(ledger) = inspector.ledger() else { return false };
    match observation {
        Observation::Acknowledged { checkpoint, .. } | Observation::WrittenOff { checkpoint, .. } => {
            inspector.held() >= *checkpoint
        }
        Observation::MayDiscard { checkpoint, epoch, .. } => {
            ledger.stable().index >= *checkpoint && ledger.epoch() >= *epoch
        }
        Observation::Reissued { change, claim, .. } => {
            ledger.index() >= *claim && inspector.have().covers(change.span())
        }
        _ => false,
    }
}

impl Host {
    /// Keeps the observations of the commits that a dying peer has not seen end. New ids are never used again, so those
    /// are safe to record.
    pub(super) fn doubt(&mut self) {
        for observation in self.peer.iter().flat_map(|peer| peer.gate.held_observations()) {
            match observation {
                Observation::Issued { .. } | Observation::Renumbered(_) | Observation::Loosened { .. } => {
                    self.record.observe(&self.setup.fleet_record, self.polled_at, observation);
                    self.last_words.push(Output::Observation(observation.clone()));
                }
                _ => self.doubts.push((self.polled_at, observation.clone())),
            }
        }
    }

    /// Records those that a start has found on the disk.
    pub(super) fn settle_doubts(&mut self) {
        let doubts = self.doubts.clone();
        let landed = |inspector: &mut Inspector| {
            Vec::from_iter(doubts.iter().map(|(_, observation)| has_landed(observation, inspector)))
        };
        let Some(landed) = (!doubts.is_empty()).then(|| self.inspect(landed)).flatten() else { return };
        for ((at, observation), _) in self.doubts.drain(..).zip(landed).filter(|&(_, landed)| landed) {
            self.record.observe(&self.setup.fleet_record, at, &observation);
            if matches!(observation, Observation::Reissued { .. }) {
                self.late_outputs.push(Output::Observation(observation));
            }
        }
        self.note_epoch();
    }
}
