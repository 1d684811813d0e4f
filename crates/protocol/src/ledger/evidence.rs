//! Rule `evidence`: what a leader must show, before a follower takes an entry that lets markers go or leaves one voter alone.
//!
//! It lies beside its entry in Raft's log, and is judged by the ledger alone. So whatever one honest voter has taken, every
//! other takes from it, should it come to lead.

use super::certificate::{Attestation, Signer};
use super::entry::{CheckpointProposal, Record, StableCut};
use super::roster::Member;
use super::row::SignedRow;
use super::signing::attests;
use super::state::Ledger;
use super::warrant::MotionBatch;
use crate::codec::decode_version;
use crate::identity::{PeerId, Secret};
use crate::store::encode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Evidence {
    #[default]
    None,
    /// For a checkpoint: the rows that it counts, and what shows its stable cut, if that is older than the newest.
    Rows(Vec<SignedRow>, Option<Box<Attestation>>),
    /// In place of many rows: the leader and another voter have checked them.
    Seconded(Box<[Signer; 2]>),
    /// For leaving one voter: an order that expels the other.
    Order(MotionBatch),
}

impl Evidence {
    /// Whether it justifies that record as the next of this ledger.
    pub fn bears_out(&self, ledger: &Ledger, record: &Record) -> bool {
        match (record, self) {
            (Record::Checkpoint(_), Evidence::Seconded(signers)) => {
                signers[0].peer != signers[1].peer && signers.iter().all(|by| has_seconded(ledger, by, record))
            }
            (Record::Checkpoint(proposal), Evidence::Rows(rows, stable)) => {
                proposal.after != ledger.newest.index || is_shown(ledger, proposal, rows, stable.as_deref())
            }
            (Record::Checkpoint(_), _) => false,
            (Record::Voters(voters), _) if voters.len() == 1 => self.may_leave_alone(ledger, voters[0]),
            _ => true,
        }
    }

    /// The only voter signs alone, so no leader may choose to be it.
    fn may_leave_alone(&self, ledger: &Ledger, voter: PeerId) -> bool {
        let is_expelled = |peer| {
            matches!(self, Evidence::Order(batch) if ledger.would_hear(batch.from, batch.read)
                && ledger.expels(batch).any(|expelled| expelled == peer)
                && batch.is_genuine(ledger))
        };
        let must_go = |peer| is_expelled(peer) || ledger.roster.get(peer).is_some_and(|it| !it.holds_all());
        ledger.roster.get(voter).is_some_and(Member::is_operator)
            || ledger.pinned_voters() == [voter]
            || ledger.voters().iter().all(|&other| other == voter || must_go(other))
    }
}

/// Says that this voter has seen the evidence for a checkpoint. That names the one before it, so it can count only once.
pub(crate) fn second(voter: PeerId, secret: &Secret, record: &Record) -> Signer {
    Signer { peer: voter, signature: secret.sign(&words(record)) }
}

fn has_seconded(ledger: &Ledger, by: &Signer, record: &Record) -> bool {
    let member = ledger.roster.get(by.peer).filter(|member| member.may_sit());
    member.is_some_and(|member| member.profile.key.has_signed(&words(record), &by.signature))
}

fn words(record: &Record) -> Vec<u8> {
    encode(&("driftline checkpoint", record))
}

fn is_shown(ledger: &Ledger, proposal: &CheckpointProposal, rows: &[SignedRow], stable: Option<&Attestation>) -> bool {
    let decode = |bytes| decode_version(bytes, &ledger.newest.cut);
    let Ok(cut) = decode(&proposal.cut) else { return false };
    let rows = BTreeMap::from_iter(rows.iter().map(|signed| ((signed.row.member, signed.row.acknowledged), signed)));
    let is_true = |signed: &&SignedRow| signed.row.is_paid_by(&cut, &ledger.roster) && signed.is_genuine(ledger);
    let has_its_rows = ledger.roster.iter().zip(proposal.rows.acks()).all(|(peer, ack)| {
        ack.acknowledged <= ledger.row(peer.id) || rows.get(&(peer.id, ack.acknowledged)).is_some_and(is_true)
    });
    // A voter that seconds it may not have read of the newest members.
    let is_within_the_roster = proposal.rows.is_blank_from(ledger.roster.len());
    let is_newest = proposal.stable >= ledger.news();
    has_its_rows
        && is_within_the_roster
        && match &proposal.stable_cut {
            StableCut::Unchanged => true,
            StableCut::OfNewest => is_newest,
            StableCut::Coded(bytes) => decode(bytes).is_ok_and(|cut| match is_newest {
                true => cut == *ledger.newest.cut,
                false => stable.is_some_and(|it| attests(ledger, it, proposal.stable, &cut)),
            }),
        }
}
