//! A commit that fails may have landed whole, or not at all. The next start shows which.

use super::{Host, Listener};
use driftline_protocol::Inspector;
use driftline_protocol::api::{Output, Witness};
use driftline_protocol::time::Time;

fn has_landed(witness: &Witness, inspector: &Inspector) -> bool {
    let Some(ledger) = inspector.ledger() else { return false };
    match witness {
        Witness::Acknowledged { checkpoint, .. } | Witness::WrittenOff { checkpoint, .. } => {
            inspector.held() >= *checkpoint
        }
        Witness::MayDiscard { checkpoint, epoch, .. } => {
            ledger.stable().index >= *checkpoint && ledger.epoch() >= *epoch
        }
        Witness::Reissued { change, claim, .. } => ledger.index() >= *claim && inspector.have().covers(change.span()),
        _ => false,
    }
}

impl Host {
    /// Keeps the witnesses of a commit that has just failed. New ids are never used again, so those are safe to record.
    pub(super) fn doubt(&mut self, now: Time, listener: &mut impl Listener) {
        for output in &self.outputs {
            match output {
                Output::Witness(issued @ (Witness::Issued { .. } | Witness::Renamed(_))) => {
                    self.record.witness(&self.setup.fleet_record, now, issued);
                    listener.output(now, output, &mut self.record);
                }
                Output::Witness(witness) => self.doubts.push((now, witness.clone())),
                _ => {}
            }
        }
    }

    /// Records those that a start has found on the disk.
    pub(super) fn settle_doubts(&mut self) {
        let doubts = self.doubts.clone();
        let landed = |inspector: &mut Inspector| {
            Vec::from_iter(doubts.iter().map(|(_, witness)| has_landed(witness, inspector)))
        };
        let Some(landed) = (!doubts.is_empty()).then(|| self.inspect(landed)).flatten() else { return };
        for ((at, witness), _) in self.doubts.drain(..).zip(landed).filter(|&(_, landed)| landed) {
            self.record.witness(&self.setup.fleet_record, at, &witness);
        }
        self.note_epoch();
    }
}
