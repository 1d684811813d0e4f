//! Random fleets under random faults. The oracle watches throughout; then everything heals, and cleanup must finish.

use super::fleet::{Fleet, id};
use super::peer::Issue;
use super::{MINUTE, SECOND, remove};
use crate::change::Index;
use crate::ledger::{Claim, Motion};
use driftline_rules::Rule;
use driftline_text::{Id, Version};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Claims an edit whether or not it is stranded, which is legal, and makes races with cuts common.
fn claim(fleet: &mut Fleet, peer: usize, nonce: u64) -> Option<Id> {
    let edit = *fleet.peers[peer].replica.tail.keys().choose(&mut fleet.rng)?;
    let ids = Version::from_iter([edit.into()]);
    fleet.submit(peer, peer, Motion::Claim(Claim { ids, ..Claim::of_nothing(id(peer), nonce, Index(u64::MAX)) }));
    Some(edit)
}

/// Whether the claim is done with.
fn reissue(fleet: &mut Fleet, peer: usize, nonce: u64, edit: Id) -> bool {
    let Some(ledger) = fleet.peers[peer].ledger().cloned() else { return true };
    let newest = ledger.claims_after(Index(0)).rfind(|(_, claim)| claim.ids.contains(edit));
    let Some((claim, _)) = newest.filter(|(_, claim)| claim.nonce == nonce) else { return false };
    let replica = &mut fleet.peers[peer].replica;
    let issue = Issue { basis: replica.held, claim };
    replica.read(&ledger);
    replica.add(edit, issue);
    replica.read(&ledger);
    let known = fleet.oracle.issues.entry(edit).or_insert(issue);
    *known = std::cmp::max_by_key(*known, issue, |issue| issue.claim);
    true
}

/// Losing the last copy of an edit that is, or is about to be, in a cut is beyond any protocol.
fn has_spare_copies(fleet: &Fleet, peer: usize) -> bool {
    let others = fleet.peers.iter().enumerate().filter(|&(other, _)| other != peer);
    let mut others =
        others.map(|(_, other)| other).filter(|other| other.replica.read >= fleet.peers[peer].replica.read);
    others.any(|other| other.replica.have.includes(&fleet.peers[peer].replica.have))
}

fn is_confirmed(fleet: &Fleet, peer: usize) -> bool {
    let council = fleet.peers[peer].running.as_ref().map(|running| &running.council);
    let is_current = |council: &&crate::council::Council| council.ledger() == Some(fleet.ledger());
    council.filter(is_current).is_some_and(|council| council.status().confirmed || !council.status().voter)
}

fn run(seed: u64) -> Fleet {
    run_with(seed, false)
}

/// `has_lone_voters` trades old disks for councils of one or two, most of whom are no operators and so cannot just sign alone.
fn run_with(seed: u64, has_lone_voters: bool) -> Fleet {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let sites: Vec<usize> = (0..rng.random_range(1..5)).map(|_| rng.random_range(1..4)).collect();
    let mut fleet = Fleet::found_with(seed, &sites, |peer| peer == 0 || !has_lone_voters);
    fleet.loss = [0.0, 0.05, 0.3][rng.random_range(0..3)];
    let peers = fleet.peers.len();
    let mut backups: Vec<_> = (0..peers).map(|peer| fleet.back_up(peer)).collect();
    let (mut claims, mut forgetful) = (Vec::new(), None);
    let calm = rng.random_range(0..400);
    for nonce in 0..300 {
        let (peer, other) = (rng.random_range(0..peers), rng.random_range(0..peers));
        // One disk is lost at a time. `docs/council.md` says what is and is not promised beyond that.
        forgetful.take_if(|&mut peer| is_confirmed(&fleet, peer));
        let operator = if has_lone_voters { 0 } else { peer };
        let may_forget = !has_lone_voters && forgetful.is_none_or(|who| who == peer) && has_spare_copies(&fleet, peer);
        match rng.random_range(0..100 + calm) {
            0..5 => fleet.stop(peer),
            5..20 => fleet.start(peer),
            20..25 => backups[peer] = fleet.back_up(peer),
            25..31 if may_forget && fleet.ledger().voters().len() > 1 => {
                if rng.random_bool(0.3) {
                    fleet.wipe(peer)
                } else {
                    fleet.restore(peer, &backups[peer])
                }
                forgetful = Some(peer);
            }
            31..36 => fleet.cut_off(&(0..peers).filter(|_| rng.random_bool(0.4)).collect::<Vec<_>>()),
            36..44 => fleet.cut_off(&[]),
            44..48 if peers > 2 && other > 1 => _ = fleet.submit(operator, operator, remove(&[other])),
            48..56 => _ = fleet.submit(peer, other, Motion::Return { epoch: u64::MAX }),
            56..58 => {
                let voters: Vec<_> = (0..peers.min(7)).filter(|_| rng.random_bool(0.5)).map(id).collect();
                fleet.submit(
                    operator,
                    operator,
                    Motion::SetVoters(if voters.len() < 3 && !has_lone_voters { Vec::new() } else { voters }),
                );
            }
            58..70 => fleet.peers[peer].busy_until = fleet.now + SECOND * rng.random_range(0..60),
            70..72 => fleet.unobservant ^= true,
            _ if rng.random_bool(0.3) => claims.extend(claim(&mut fleet, peer, nonce).map(|edit| (peer, nonce, edit))),
            _ => _ = fleet.edit(peer),
        }
        claims.retain(|&(by, nonce, edit)| !(by == other && reissue(&mut fleet, by, nonce, edit)));
        fleet.run(SECOND * rng.random_range(0..6000) / 1000);
    }

    (fleet.loss, fleet.unobservant) = (0.02, false);
    fleet.cut_off(&[]);
    (0..peers).filter(|&peer| fleet.peers[peer].running.is_none()).collect::<Vec<_>>().into_iter().for_each(|peer| {
        fleet.start(peer);
    });
    // The last copy of part of the cut may be on a removed peer. Real ones return by themselves.
    let returns = |fleet: &Fleet| {
        let members = fleet.ledger().roster().members().map(|member| &fleet.peers[usize::from(member.id.0)]);
        let held: Version = members.flat_map(|member| member.replica.have.spans()).collect();
        !held.includes(&fleet.ledger().newest().cut)
    };
    fleet.within(MINUTE * 5, |fleet| fleet.is_clean() || returns(fleet));
    if returns(&fleet) {
        (0..peers).for_each(|peer| _ = fleet.submit(0, peer, Motion::Return { epoch: u64::MAX }));
        fleet.within(MINUTE * 5, Fleet::is_clean);
    }

    let nonces: Vec<u64> = fleet.ledger().claims_after(Index(0)).map(|(_, claim)| claim.nonce).collect();
    assert_eq!(nonces.iter().collect::<BTreeSet<_>>().len(), nonces.len(), "a motion took effect twice");
    assert_eq!(fleet.refused_updates, []);
    (0..peers).for_each(|peer| fleet.stop(peer));
    fleet
}

fn run_all(seeds: Range<u64>) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for seed in seeds {
        println!("seed {seed}");
        run(seed).counts.into_iter().for_each(|(name, times)| *counts.entry(name).or_default() += times);
    }
    counts
}

#[test]
fn random_faults_break_no_promise() {
    let counts = run_all(0..200);
    for path in ["voter-below-floor", "voter-confirmed-on-patience", "poll-overtaken", "voters-changed"] {
        assert!(counts.contains_key(path), "{path} never ran: {counts:?}");
    }
}

#[test]
fn every_state_is_believed_while_the_council_shrinks_to_one_and_grows_again() {
    (0..60).for_each(|seed| drop(run_with(seed, true)));
}

#[test]
#[ignore = "takes minutes; SEEDS=first..end chooses them"]
fn many_random_faults_break_no_promise() {
    let seeds = std::env::var("SEEDS").unwrap_or("200..20000".into());
    let (first, end) = seeds.split_once("..").expect("first..end");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    println!("{:#?}", run_all(seeds.clone()));
    for seed in seeds {
        println!("seed {seed}, with lone voters");
        run_with(seed, true);
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(3).oracle.ledgers, run(3).oracle.ledgers);
}

#[test]
#[should_panic = "a cut took in a dead edit"]
fn without_fresh_votes_a_cut_revives_the_dead() {
    Rule::FreshVotes.dropped(|| run_all(0..200));
}

#[test]
#[should_panic = "a claim reached into the cut"]
fn without_fresh_claim_a_claim_kills_what_is_cut() {
    Rule::FreshClaim.dropped(|| run_all(0..200));
}
