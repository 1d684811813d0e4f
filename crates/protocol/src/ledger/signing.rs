//! Rule `two-signatures`: no one member can make up a state of the ledger, unless it is an operator or the only voter.
//!
//! A voter signs only a state that it has reached by applying entries. Operators have signed for every key in the roster
//! (`succession`), so if one member lies, one of any two signers is honest. That needs no proof of who the voters were, which
//! changes many times a day.
//!
//! A fleet's first state has no certificate, nor has any from before folder format 11. A peer demands one from the first that it sees.

use super::Checkpoint;
use super::block_hasher::BlockHasher;
use super::certificate::{Attestation, Backing, Certificate, Signer, Statement};
use super::roster::{Member, Standing};
use super::state::Ledger;
use crate::change::Index;
use crate::identity::{PeerId, Secret};
use driftline_text::Version;
use std::sync::Arc;

/// Why a state is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unproven {
    /// A signature is false. No honest peer passes that on.
    Forged,
    /// This peer has signed alone, and the reader knows that it may not. One that has heard less may have believed it.
    Unbacked(PeerId),
    /// It has no certificate, or that of another state.
    Unsigned,
}

pub(crate) fn statement(ledger: &Ledger, leader: PeerId) -> Statement {
    let alone = if let [voter] = *ledger.voters() { Some((voter, ledger.voters_index())) } else { None };
    Statement { hash: hash(ledger), leader, alone, news: (ledger.news(), ledger.newest.cut.digest()) }
}

/// Of all that an update can bring. The last seal stands for the epochs. Certificates are stored, so this must never change.
fn hash(ledger: &Ledger) -> [u8; 32] {
    let Ledger { fleet, head, table, term_ends, marks, voters, settings, .. } = ledger;
    let cuts = [&ledger.newest, &ledger.stable].map(|checkpoint| (checkpoint.index, checkpoint.cut.digest()));
    let mut hasher = BlockHasher::default();
    hasher.add(&(fleet, head, cuts, ledger.history.last().map(|epoch| epoch.seal), ledger.roster.len()));
    ledger.roster.encoded().for_each(|line| hasher.add_bytes(line));
    hasher.add(&(table, term_ends, marks, voters, settings, &ledger.decisions.value));
    for claimed in ledger.claims.iter() {
        hasher.add(&(claimed.index, claimed.age, claimed.bytes().len()));
        hasher.add_bytes(claimed.bytes());
    }
    hasher.finish()
}

/// Signs the state as the `leader` that has committed it.
pub(crate) fn certify(ledger: &mut Ledger, leader: PeerId, secret: &Secret, backing: Backing) {
    let statement = statement(ledger, leader);
    let leader = Signer { peer: leader, signature: statement.sign(secret) };
    ledger.certificate = Some(Arc::new(Certificate { check: statement.check(), leader, backing }));
}

pub(crate) fn certificate_of(ledger: &Ledger) -> Option<&Arc<Certificate>> {
    ledger.certificate.as_ref()
}

/// What the only `voter` can show for the state that follows this one.
pub(crate) fn backing_when_alone(ledger: &Ledger, voter: PeerId) -> Backing {
    let Some(Certificate { leader, backing, .. }) = ledger.certificate.as_deref() else { return Backing::Nobody };
    match backing {
        _ if ledger.roster.get(voter).is_some_and(Member::is_operator) => Backing::Nobody,
        Backing::Witness(witness) => {
            Backing::Mandate(statement(ledger, leader.peer), if leader.peer == voter { *witness } else { *leader })
        }
        earlier => earlier.clone(),
    }
}

/// Whether that is the word of a peer that could be a voter in this state.
pub(crate) fn has_signed(ledger: &Ledger, signer: &Signer, statement: &Statement) -> bool {
    let member = ledger.roster.get(signer.peer).filter(|member| member.may_sit());
    member.is_some_and(|member| statement.is_signed_by(&member.profile.key, &signer.signature))
}

/// For the last checkpoint with news. None if the state rests on the word of one voter that is no operator.
pub(crate) fn attestation(ledger: &Ledger) -> Option<Attestation> {
    let Certificate { leader, backing, .. } = ledger.certificate.as_deref()?;
    let witness = if let Backing::Witness(witness) = backing { Some(*witness) } else { None };
    (witness.is_some() || ledger.roster.get(leader.peer)?.is_operator()).then(|| Attestation {
        statement: statement(ledger, leader.peer),
        leader: leader.signature,
        witness,
    })
}

/// One voter's word on a `checkpoint` that has no other proof. No state has this hash, so the signature proves nothing else.
pub(crate) fn attest(checkpoint: &Checkpoint, voter: PeerId, secret: &Secret) -> Attestation {
    let news = (checkpoint.index, checkpoint.cut.digest());
    let statement = Statement { hash: [0; 32], leader: voter, alone: None, news };
    Attestation { leader: statement.sign(secret), statement, witness: None }
}

/// Whether it shows that the checkpoint at `index` had this cut. The word of a key that has been revoked since shows nothing.
pub(crate) fn attests(
    ledger: &Ledger,
    Attestation { statement, leader, witness }: &Attestation,
    index: Index,
    cut: &Version,
) -> bool {
    let signer = |peer, signature| {
        let member = ledger.roster.get(peer).filter(|it| !it.is_reader() && it.standing != Standing::Revoked);
        member.filter(|member| statement.is_signed_by(&member.profile.key, signature))
    };
    let has_a_witness =
        witness.as_ref().is_some_and(|it| it.peer != statement.leader && signer(it.peer, &it.signature).is_some());
    statement.news == (index, cut.digest())
        && signer(statement.leader, leader).is_some_and(|it| has_a_witness || it.is_operator())
}

/// A later `state` than the `reader`'s with this certificate, if that proves it.
pub(crate) fn proven(
    reader: &Ledger,
    state: Ledger,
    certificate: Option<Arc<Certificate>>,
) -> Result<Ledger, Unproven> {
    check_proof(reader, &state, certificate.as_deref())?;
    Ok(Ledger { certificate, ..state })
}

/// The check of [`proven`]. It does not look at the `reader`'s history.
pub(super) fn check_proof(reader: &Ledger, state: &Ledger, certificate: Option<&Certificate>) -> Result<(), Unproven> {
    let Some(Certificate { check, leader, backing }) = certificate else {
        return reader.certificate.is_none().then_some(()).ok_or(Unproven::Unsigned);
    };
    let statement = statement(state, leader.peer);
    (statement.check() == *check).then_some(()).ok_or(Unproven::Unsigned)?;
    has_signed(state, leader, &statement).then_some(()).ok_or(Unproven::Forged)?;
    let is_backed = match backing {
        Backing::Nobody => false,
        Backing::Witness(witness) if witness.peer != leader.peer && has_signed(state, witness, &statement) => true,
        Backing::Witness(_) => return Err(Unproven::Forged),
        Backing::Mandate(mandate, by) => {
            // Its signer has often been retired since, which is why the other was left alone.
            let was_in_office = reader.roster.get(by.peer).is_none_or(|by| !by.standing.is_final());
            let signer =
                state.roster.get(by.peer).filter(|it| it.id != leader.peer && !it.is_reader() && was_in_office);
            signer.is_some_and(|signer| mandate.is_signed_by(&signer.profile.key, &by.signature))
                && mandate.alone.is_some_and(|(voter, since)| voter == leader.peer && since >= reader.voters_index())
        }
    };
    let needs_no_backing = reader.certificate.is_none()
        || reader.voters() == [leader.peer]
        || state.roster.get(leader.peer).is_some_and(Member::is_operator);
    (is_backed || needs_no_backing).then_some(()).ok_or(Unproven::Unbacked(leader.peer))
}
