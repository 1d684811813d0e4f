//! Finding out whether the council has forgotten the checkpoints that this disk's bases are of.

use super::Peer;
use super::replica::Replica;
use super::submissions::Purpose;
use crate::change::Index;
use crate::ledger::{Claim, Motion};
use crate::repair;
use rand::Rng;

pub(super) fn is_ahead_of_ledger(peer: &Peer) -> bool {
    let newest = peer.council.ledger().map_or(Index(0), |ledger| ledger.newest().index);
    peer.replica.documents.catalog.iter().any(|(_, meta)| meta.least_base() > newest)
}

/// A voter that is ahead of its ledger waits for an operator instead.
pub(super) fn ask_for_the_newest_ledger(Peer { council, env, replica, submissions, .. }: &mut Peer) {
    let Some(me) = replica.documents.me().filter(|_| !council.status().voter) else { return };
    if !submissions.is_pending(Purpose::NewestLedger) {
        let claim = Claim::of_nothing(me, env.rng.random(), replica.documents.progress.read());
        submissions.submit(env.now, council, Purpose::NewestLedger, me, Motion::Claim(claim));
    }
}

/// The council has granted that claim, and this peer has read as far.
pub(super) fn note_newest_ledger(peer: &mut Peer) {
    if is_ahead_of_ledger(peer) {
        let Replica { documents, reports, .. } = &mut peer.replica;
        repair::drop_later_bases(&mut peer.env, documents, reports);
        repair::audit(&mut peer.env, documents, reports);
    }
}
