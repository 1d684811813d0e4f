//! A commit that fails may have landed whole, or not at all. The next start shows which.

use super::{Host, Listener};
use driftline_protocol::Inspector;
use driftline_protocol::api::{Observation, Output};
use driftline_protocol::time::Time;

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
    /// Keeps the observations of a commit that has just failed. New ids are never used again, so those are safe to record.
    pub(super) fn doubt(&mut self, now: Time, listener: &mut impl Listener) {
        for output in &self.outputs {
            match output {
                Output::Observation(
                    issued @ (Observation::Issued { .. } | Observation::Renumbered(_) | Observation::Loosened { .. }),
                ) => {
                    self.record.observe(&self.setup.fleet_record, now, issued);
                    listener.output(now, output, &mut self.record);
                }
                Output::Observation(observation) => self.doubts.push((now, observation.clone())),
                _ => {}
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
