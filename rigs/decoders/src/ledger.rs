//! Ledger updates, which is how the ledger spreads.

use crate::fleet::PAST;
use crate::{Target, parts};
use driftline_protocol::change::Index;
use driftline_protocol::fuzzing::Update;
use driftline_protocol::ledger::Ledger;

/// Which of the past's ledgers, and an update for it.
pub const UPDATES: Target = Target { name: "ledger-updates", run: learn, seeds: updates };

fn learn(input: &[u8]) -> bool {
    let (old, bytes) = parts::choose(&PAST.ledgers, input);
    // The rest comes last, without its length, so that the fuzzer can grow it.
    let Ok(((newest, stable), rest)) = postcard::take_from_bytes(bytes) else { return false };
    let (update, mut ledger) = (Update { newest, stable, rest: rest.to_vec() }, old.clone());
    Ledger::from_update(&update).iter().for_each(exercise);
    ledger.learn(&update).map(|_| exercise(&ledger)).is_ok()
}

fn exercise(ledger: &Ledger) {
    for member in ledger.roster().iter() {
        let _ = (ledger.row(member.id), ledger.epoch_of(member.id), ledger.roster().by_key(&member.profile.key));
    }
    ledger.claims_after(Index(0)).for_each(|(_, claim)| drop(claim.renumbering()));
    let _ = (ledger.all_acknowledged_stable(), ledger.leader(), ledger.wall(), ledger.update_since(Index(0)));
}

fn updates() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (number, old) in PAST.ledgers.iter().enumerate() {
        for (new, since) in PAST.ledgers[number + 1..].iter().flat_map(|new| [(new, old.index()), (new, Index(0))]) {
            let Update { newest, stable, rest } = new.update_since(since);
            let checkpoints = postcard::to_allocvec(&(newest, stable)).expect("they are plain data");
            seeds.push(parts::chosen(number, &[checkpoints, rest].concat()));
        }
    }
    seeds
}
