mod captures;
mod forgeries;
mod frozen;
mod rations;
mod signatures;

use super::*;
use crate::change::Index;
use crate::config::Config;
use crate::identity::{Invitation, Secret};
use crate::identity::{PeerId, Profile};
use crate::ledger::Rights;
use crate::store::{MemoryDisk, Store, encode};
use crate::time::Wall;
use driftline_text::Version;
use driftline_text::{Span, StreamId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const TICKET: Invitation = Invitation([7; 16]);
const OTHER: Invitation = Invitation([8; 16]);

pub(crate) fn secret(number: u16) -> Secret {
    Secret(*blake3::hash(&number.to_le_bytes()).as_bytes())
}

pub(crate) fn config(number: u16) -> Config {
    Config { secret: secret(number), ..Config::new(profile(number)) }
}

pub(crate) fn profile(number: u16) -> Profile {
    let key = secret(number).key();
    let kbit = if number < 20 { 10_000 } else { 352 };
    let (name, site) = (format!("peer {number}"), format!("site {}", number / 5));
    Profile {
        key,
        name,
        site,
        address: None,
        local_address: None,
        up_kbit: kbit,
        down_kbit: kbit,
        found_kbit: None,
        metered: false,
        rules_revision: 0,
        release: None,
        partial: false,
        instance: Default::default(),
    }
}

/// Only the first peer is an operator.
pub(crate) fn found(peers: u16) -> Ledger {
    let members = (0..peers).map(|number| Founder { profile: profile(number), operator: number == 0 }).collect();
    Ledger::found(1, members, Policy::default(), Version::default(), Wall::default())
}

fn ids(author: u16, len: u64) -> Version {
    Version::from_iter([Span::new(PeerId(author).stream(0), 0..len)])
}

impl Ledger {
    pub(crate) fn record(&mut self, seconds_later: u32, record: Record) {
        self.record_unchecked(seconds_later, record);
        self.check_invariants();
    }

    /// For a ledger that has believed garbage, and may contradict itself.
    fn record_unchecked(&mut self, seconds_later: u32, record: Record) {
        let age = Age { seconds: self.age().seconds + seconds_later };
        let entry = Entry { leader: PeerId(0), age, wall: Wall { unix_seconds: age.seconds.into() }, record };
        self.apply(Position { term: 1, index: Index(self.index().0 + 1) }, Some(entry));
    }

    pub(crate) fn ask(&mut self, from: u16, on_behalf_of: u16, motion: Motion) -> Option<Result<(), Denial>> {
        let signed = self.sign(from, on_behalf_of, motion);
        let SignedMotion { from, read, token, .. } = signed;
        self.record(0, Record::MotionBatch(MotionBatch { from, read, motions: vec![signed] }));
        self.decision(from, token)
    }

    /// With the secret of the peer that is at that place in the roster.
    fn sign(&self, from: u16, on_behalf_of: u16, motion: Motion) -> SignedMotion {
        let (from, on_behalf_of, read, signature) = (PeerId(from), PeerId(on_behalf_of), self.index(), <_>::default());
        let key = self.roster.get(from).unwrap().profile.key;
        let secret = (from.0..1000).map(secret).find(|secret| secret.key() == key).unwrap();
        SignedMotion { from, read, token: read.0 as u32, on_behalf_of, motion, signature }.signed(&secret, self)
    }

    pub(crate) fn ask_claim(&mut self, by: u16, ids: Version) -> Option<Result<(), Denial>> {
        self.ask(by, by, Motion::Claim(Claim { ids, ..Claim::of_nothing(PeerId(by), 0, Index(u64::MAX)) }))
    }

    fn join(&mut self, number: u16) -> Option<Result<(), Denial>> {
        self.ask(1, 1, joining(profile(number), TICKET))
    }

    /// A checkpoint in which everyone has acknowledged the last.
    pub(crate) fn all_in(&self, cut: &Version) -> Record {
        let rows = vec![self.newest.index; self.roster.len()];
        Record::Checkpoint(self.propose(cut, self.index(), &rows, &self.newest))
    }
}

fn invite(uses: u32) -> Motion {
    invite_with(TICKET, uses)
}

fn invite_with(invitation: Invitation, uses: u32) -> Motion {
    Motion::Invite {
        ticket: invitation.into(),
        uses,
        asked: Wall::default(),
        expires: Duration::from_secs(100),
        rights: Rights::Write,
    }
}

pub(crate) fn joining(profile: Profile, invitation: Invitation) -> Motion {
    Motion::Join { proof: TicketProof::new(invitation, &profile.key), profile }
}

pub(crate) fn remove(peer: u16) -> Motion {
    Motion::Remove { peers: vec![PeerId(peer)], reason: String::new() }
}

pub(crate) fn revoke(peer: u16) -> Motion {
    Motion::Revoke { peers: vec![PeerId(peer)], reason: String::new() }
}

#[test]
fn the_first_council_sits_at_the_fast_sites_one_seat_each() {
    assert_eq!(found(600).voters(), [0, 5, 10, 15, 20].map(PeerId));
    assert_eq!(found(7).voters(), [0, 5, 1, 6, 2].map(PeerId));
}

#[test]
fn what_one_site_cut_alone_is_not_elsewhere_just_because_another_site_gets_a_seat() {
    let mut ledger = found(6);
    while ledger.voters().len() > 1 {
        ledger.record(0, Record::Voters(ledger.voters()[..ledger.voters().len() - 1].to_vec()));
    }
    ledger.record(0, ledger.all_in(&ids(0, 5)));
    ledger.record(0, Record::Voters(vec![PeerId(0), PeerId(5)]));
    assert!(!ledger.is_cut_beyond("site 0"));
    ledger.record(0, ledger.all_in(&ids(0, 5)));
    assert!(ledger.is_cut_beyond("site 0"));
}

#[test]
fn a_ticket_runs_out_expires_and_is_not_kept() {
    let mut ledger = found(3);
    assert_eq!(ledger.join(3), Some(Err(Denial::BadTicket)));
    assert_eq!(ledger.ask(0, 0, invite(2)), Some(Ok(())));
    assert!(!ledger.update_since(Index(0)).rest.windows(16).any(|bytes| bytes == TICKET.0));
    assert_eq!([3, 3, 4, 5].map(|peer| ledger.join(peer).unwrap()), [Ok(()), Ok(()), Ok(()), Err(Denial::BadTicket)]);
    ledger.ask(0, 0, invite(4));
    let namesake = joining(Profile { name: profile(0).name, ..profile(5) }, TICKET);
    assert_eq!(ledger.ask(0, 0, namesake), Some(Err(Denial::NameTaken)));
    ledger.record(101, Record::Tick);
    assert_eq!(ledger.join(5), Some(Err(Denial::BadTicket)));
}

#[test]
fn a_key_of_small_order_cannot_join() {
    let mut ledger = found(3);
    ledger.ask(0, 0, invite(1));
    let weak = joining(Profile { key: crate::identity::Key([0; 32]), ..profile(5) }, TICKET);
    assert_eq!(ledger.ask(0, 0, weak), Some(Err(Denial::Invalid)));
    assert_eq!(ledger.join(5), Some(Ok(())));
}

#[test]
fn a_ticket_that_two_operators_issued_outlives_either_and_is_used_up_for_both() {
    for (issuers, is_revoked) in [([0, 3], true), ([3, 0], true), ([0, 3], false)] {
        let mut ledger = found(3);
        ledger.ask(
            0,
            0,
            Motion::Invite {
                ticket: OTHER.into(),
                uses: 1,
                asked: Wall::default(),
                expires: Duration::ZERO,
                rights: Rights::Operate,
            },
        );
        assert_eq!(ledger.ask(1, 1, joining(profile(3), OTHER)), Some(Ok(())));
        assert_eq!(issuers.map(|by| ledger.ask(by, by, invite(1))), [Some(Ok(())); 2]);
        if is_revoked {
            assert_eq!(ledger.ask(0, 0, revoke(3)), Some(Ok(())));
        }
        assert_eq!([4, 5].map(|peer| ledger.join(peer).unwrap()), [Ok(()), Err(Denial::BadTicket)], "{issuers:?}");
    }
}

#[test]
fn a_newcomer_is_refused_whose_site_differs_from_another_only_in_case() {
    let mut ledger = found(3);
    ledger.ask(0, 0, invite(1));
    let join = |site| joining(Profile { site, ..profile(3) }, TICKET);
    assert_eq!(ledger.ask(0, 0, join(profile(0).site.to_uppercase())), Some(Err(Denial::SiteMisspelt)));
    assert_eq!(ledger.ask(0, 0, join(profile(0).site)), Some(Ok(())));
}

#[test]
fn only_operators_change_the_roster_and_a_revoked_key_never_returns() {
    let mut ledger = found(10);
    for motion in [invite(1), remove(9), revoke(9), Motion::SetVoters(Vec::new())] {
        assert_eq!(ledger.ask(1, 1, motion.clone()), Some(Err(Denial::NotOperator)));
        assert_eq!(ledger.ask(1, 0, motion), Some(Err(Denial::NotOperator)));
    }
    assert_eq!(ledger.ask(0, 0, revoke(0)), Some(Err(Denial::LastOperator)));
    assert_eq!(ledger.ask(0, 0, remove(9)), Some(Ok(())));
    assert_eq!(ledger.ask(9, 9, Motion::Return { epoch: u64::MAX }), None);
    assert_eq!(ledger.ask(1, 9, Motion::Return { epoch: u64::MAX }), Some(Ok(())));
    assert_eq!(ledger.ask(0, 0, revoke(9)), Some(Ok(())));
    assert_eq!(ledger.ask(1, 9, Motion::Return { epoch: u64::MAX }), Some(Err(Denial::Revoked)));
    assert_eq!(ledger.join(9), Some(Err(Denial::Revoked)));
    assert_eq!(ledger.ask_claim(1, ids(9, 1)), Some(Err(Denial::RevokedAuthor)));
    let events = [EpochKind::Founded, EpochKind::Removed, EpochKind::Returned, EpochKind::Revoked];
    assert!(ledger.history().iter().map(|epoch| epoch.event).eq(events));
}

#[test]
fn a_claim_shuts_out_rivals_for_twice_as_long_each_time() {
    let mut ledger = found(3);
    assert_eq!(ledger.ask_claim(1, ids(1, 5)), Some(Ok(())));
    assert_eq!(ledger.ask_claim(2, ids(2, 5)), Some(Ok(())));
    for (rival, seconds) in [(2, 60), (1, 120), (2, 240)] {
        let wait = Duration::from_secs(seconds.into());
        assert_eq!(ledger.ask_claim(rival, ids(1, 9)), Some(Err(Denial::LockedOut { wait })));
        ledger.record(seconds, Record::Tick);
        assert_eq!(ledger.ask_claim(rival, ids(1, 9)), Some(Ok(())));
    }
    ledger.record(0, ledger.all_in(&ids(1, 2)));
    assert_eq!(ledger.ask_claim(2, ids(1, 9)), Some(Err(Denial::InCut)));
}

#[test]
fn claims_on_different_ids_do_not_lengthen_a_lock_out() {
    let mut ledger = found(3);
    for batch in 0..9 {
        let ids = Version::from_iter([Span::new(PeerId(1).stream(0), batch..batch + 1)]);
        assert_eq!(ledger.ask_claim(1, ids), Some(Ok(())));
    }
    let all = Version::from_iter([Span::new(PeerId(1).stream(0), 0..9)]);
    assert_eq!(ledger.ask_claim(2, all), Some(Err(Denial::LockedOut { wait: Duration::from_secs(60) })));
}

#[test]
fn a_claim_that_was_long_on_its_way_does_not_undo_a_rival_that_it_had_not_read() {
    let mut ledger = found(3);
    let slow = Motion::Claim(Claim { ids: ids(1, 5), ..Claim::of_nothing(PeerId(2), 0, ledger.index()) });
    assert_eq!(ledger.ask_claim(1, ids(1, 5)), Some(Ok(())));
    ledger.record(600, Record::Tick);
    assert!(matches!(ledger.ask(2, 2, slow), Some(Err(Denial::LockedOut { .. }))));
    assert_eq!(ledger.ask_claim(2, ids(1, 5)), Some(Ok(())));
}

#[test]
fn an_overtaken_checkpoint_does_no_harm() {
    let mut ledger = found(3);
    let overtaken = ledger.all_in(&ids(1, 5));
    ledger.ask_claim(2, ids(1, 5));
    ledger.record(0, overtaken);
    assert!(ledger.newest().cut.is_empty());

    ledger.record(0, ledger.all_in(&ids(2, 5)));
    let overtaken = ledger.all_in(&ids(2, 6));
    ledger.ask(0, 0, invite(1));
    ledger.join(3);
    ledger.record(0, overtaken);
    assert_eq!((&*ledger.newest().cut, ledger.stable().index), (&ids(2, 6), Index(1)));
    assert!(!ledger.all_acknowledged_stable());
}

#[test]
fn an_update_for_600_peers_is_small() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut ledger = found(600);
    let mut rows = ledger.rows();
    let mut sizes = Vec::new();
    for round in 1..=3000 {
        // Sites drop out for up to two hours, a fifth of them on average and once nearly all, and single peers are a
        // little late.
        for (site, rows) in rows.chunks_mut(5).enumerate() {
            let is_out = (round + site * 37) % (200 + site * 9) < (200 + site * 9) / 5;
            rows.iter_mut().filter(|_| !is_out && rng.random_bool(0.98)).for_each(|row| *row = ledger.newest.index);
        }
        let (since, cut) = (ledger.index(), ids(0, round as u64));
        ledger.record(30, Record::Checkpoint(ledger.propose(&cut, since, &rows, &ledger.stable)));
        assert_eq!(ledger.rows(), rows);
        sizes.push(ledger.update_since(since).rest.len());
    }
    let (mean, most) = (sizes.iter().sum::<usize>() / sizes.len(), sizes.iter().max().unwrap());
    println!("table and head: mean {mean} bytes, most {most}");
    assert!(mean < 250 && *most < 1000);
}

/// Every kind of record, in a random order.
fn history(rng: &mut SmallRng) -> Vec<Ledger> {
    let mut ledger = found(8);
    let step = |round: u16| {
        let peer = rng.random_range(1..ledger.roster.len() as u16);
        let mut cut = Version::clone(&ledger.newest.cut);
        cut.insert(Span::new(StreamId(peer.into()), 0..round.into()));
        match rng.random_range(0..8) {
            0 => _ = ledger.ask(0, 0, invite(ledger.roster.len() as u32 - 8 + 2)),
            1 => _ = ledger.join(round + 8),
            2 => _ = ledger.ask(0, 0, if rng.random_bool(0.2) { revoke(peer) } else { remove(peer) }),
            3 => _ = ledger.ask(0, peer, Motion::Return { epoch: u64::MAX }),
            4 => _ = ledger.ask_claim(peer, ids(round + 1, 3)),
            5 => ledger.record(100_000, Record::Review),
            _ => ledger.record(30, ledger.all_in(&cut)),
        }
        ledger.clone()
    };
    (0..200).map(step).collect()
}

#[test]
fn updates_and_the_disk_give_back_the_very_same_ledger() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let history = history(rng);
    let mut store = Store::open(Box::new(MemoryDisk::new())).unwrap();
    let mut saved = SavedLedger::default();
    for (at, ledger) in history.iter().enumerate() {
        let mut older = history[rng.random_range(0..=at)].clone();
        let since = Index(rng.random_range(0..=older.index().0));
        assert_eq!(ledger.clone().learn(&older.update_since(since)), Ok(false));
        older.hear(&ledger.update_since(since), passage(0, 0)).unwrap();
        assert_eq!(&older, ledger);
        saved.save(&mut store, ledger);
        assert_eq!(SavedLedger::open(&mut store).1.as_ref(), Some(ledger));
    }
    assert_eq!(history[0].clone().learn(&history[9].update_since(history[5].index())), Err(BadUpdate::Gap));
}

#[test]
fn a_damaged_update_is_refused_or_harmless() {
    let rng = &mut SmallRng::seed_from_u64(3);
    let history = history(rng);
    for _ in 0..20_000 {
        let at = rng.random_range(0..40);
        let (mut ledger, mut update) = (history[at].clone(), history[at + 3].update_since(history[at].index()));
        let byte = rng.random_range(0..update.rest.len());
        update.rest[byte] = rng.random();
        if ledger.learn(&update).is_err() {
            assert_eq!(ledger, history[at]);
        }
        ledger.record_unchecked(0, ledger.all_in(&ledger.newest.cut));
        ledger.record_unchecked(0, Record::Review);
        encode(&(ledger.update_since(Index(0)), ledger.silence().blockers().len()));
    }
}

#[test]
fn two_lives_of_a_lone_voter_are_told_apart_however_far_each_has_got() {
    let life = |term, entries: u64| {
        let mut ledger = found(1);
        (2..2 + entries).for_each(|index| ledger.apply(Position { term, index: Index(index) }, None));
        ledger
    };
    for (ours, theirs) in [(7, 9), (9, 7), (1, 9)] {
        let mut behind = life(ours, 2);
        assert_eq!(behind.learn(&life(theirs, 5).update_since(behind.index())), Err(BadUpdate::Fork));
        assert_eq!(behind.learn(&life(ours, 5).update_since(behind.index())), Ok(true));
        assert_eq!(behind, life(ours, 5));
    }
}

#[test]
fn a_restoration_counts_as_a_change_to_the_roster() {
    let mut ledger = found(3);
    let order = ledger.sign(0, 0, Motion::Restore { reason: String::new() });
    ledger.restore(order, 1 << 24, Age::default(), Wall::default());
    assert_eq!(ledger.roster_index(), ledger.index());
}

/// Only a start draws a new term, so a leader that is reverted with its memory writes other entries in the same one.
#[test]
fn a_leader_that_is_reverted_with_its_memory_forks_in_plain_sight() {
    let [mut ours, mut theirs] = [found(3), found(3)];
    ours.ask(0, 0, Motion::SetVoters(vec![PeerId(0)]));
    (0..3).for_each(|_| theirs.record(0, Record::Tick));
    let learnt = ours.learn(&theirs.update_since(ours.index()));
    assert_eq!(learnt, Err(BadUpdate::Fork), "two histories are taken for one");
    assert!(theirs.trail().rules_out(ours.trail().bookmark()));
}

#[test]
fn a_fork_within_a_term_is_seen_though_its_marks_are_gone() {
    let moved = Motion::SetProfile(crate::identity::Profile { up_kbit: 7, ..profile(0) });
    for motion in [Motion::SetVoters(vec![PeerId(0)]), moved] {
        let [mut ours, mut sound, mut theirs] = [found(3), found(3), found(3)];
        ours.ask(0, 0, motion);
        sound.record(0, Record::Tick);
        (0..5000).for_each(|_| theirs.record(0, Record::Tick));
        let update = theirs.update_for(&profile(1).key, ours.index()).unwrap();
        assert_eq!((ours.learn(&update), sound.learn(&update)), (Err(BadUpdate::Fork), Ok(true)));
    }
}

#[test]
fn a_longer_ledger_whose_cut_lacks_an_edit_is_another_history() {
    let [mut ours, mut theirs] = [found(3), found(3)];
    ours.record(0, ours.all_in(&ids(0, 5)));
    (1..4).for_each(|len| theirs.record(0, theirs.all_in(&ids(1, len))));
    assert_eq!(ours.learn(&theirs.update_since(ours.index())), Err(BadUpdate::Fork));
}

#[test]
fn no_run_of_renamings_hides_a_name_and_none_is_a_key() {
    let mut ledger = found(3);
    let mut rename = |name: String| ledger.ask(1, 1, Motion::SetProfile(Profile { name, ..profile(1) }));
    assert_eq!(rename("0f".repeat(32)), Some(Err(Denial::Invalid)));
    (0..300).for_each(|number| assert_eq!(rename(number.to_string()), Some(Ok(()))));
    let thief = ledger.roster().get(PeerId(1)).unwrap();
    assert!(["peer 1", "7", "250"].iter().all(|name| thief.was_ever_called(name)) && encode(thief).len() < 1000);
}

#[test]
fn no_entry_holds_the_secret_of_a_ticket() {
    for motion in [invite(1), joining(profile(3), TICKET)] {
        assert!(!encode(&motion).windows(16).any(|bytes| bytes == TICKET.0));
    }
}

#[test]
fn a_ticket_expires_by_either_clock_and_stays_dead() {
    for (wall_seconds, age_seconds) in [(101, 0), (0, 101)] {
        let mut ledger = found(3);
        ledger.ask(0, 0, invite(1));
        let (wall, age) = (Wall { unix_seconds: wall_seconds }, Age { seconds: age_seconds });
        let position = Position { index: Index(ledger.index().0 + 1), ..ledger.position() };
        ledger.apply(position, Some(Entry { leader: PeerId(0), age, wall, record: Record::Tick }));
        assert!(
            !ledger.has_ticket(&profile(77).key, TicketProof::new(TICKET, &profile(77).key)),
            "a host would still ask the council"
        );
        assert_eq!(ledger.join(3), Some(Err(Denial::BadTicket)));
    }
}

/// A ship that has not heard, and the true ledger after `expulsion` of peer 9, continued by `forge`.
fn forged(expulsion: Motion, forge: impl FnOnce(&mut transition::Transition)) -> (Ledger, Update) {
    let (ship, mut ledger) = (found(10), found(10));
    assert_eq!(ledger.ask(0, 0, expulsion), Some(Ok(())));
    let follows = ledger.index();
    ledger.record(0, Record::Tick);
    forge(&mut transition::Transition { ledger: &mut ledger, follows });
    let update = ledger.update_since(ship.index());
    (ship, update)
}

fn passage(from: u16, to: u16) -> Option<Passage> {
    Some(Passage { from: profile(from).key, to: profile(to).key, is_contact: false })
}

#[test]
fn an_expelled_key_never_returns_whoever_relays_its_ledger() {
    fn line<'a>(it: &'a mut transition::Transition, peer: u16) -> &'a mut Member {
        it.ledger.roster.change(PeerId(peer), it.ledger.head.position.index)
    }
    let forgeries: [fn(&mut transition::Transition); 7] = [
        |it| it.readmit(PeerId(9)),
        |it| line(it, 9).standing = Standing::Member,
        |it| line(it, 7).profile.key = profile(77).key,
        |it| line(it, 7).rights = Rights::Operate,
        |it| _ = it.enrol(profile(77), Rights::Operate),
        |it| {
            let twin = it.enrol(profile(9), Rights::Operate);
            it.begin_epoch(EpochKind::Joined, vec![twin], None, String::new());
        },
        // Another epoch under the true seal.
        |it| {
            std::sync::Arc::make_mut(&mut it.ledger.history)[1].event = EpochKind::Removed;
            line(it, 9).standing = Standing::Removed;
        },
    ];
    for expulsion in [revoke(9), Motion::Retire { peers: vec![PeerId(9)], reason: String::new() }] {
        for (number, forge) in forgeries.into_iter().enumerate() {
            let (mut ship, update) = forged(expulsion.clone(), forge);
            assert_eq!(ship.hear(&update, passage(1, 8)), Err(BadUpdate::Forged), "forgery {number}");
        }
        let (mut ship, update) = forged(expulsion.clone(), |it| {
            let accomplice = it.enrol(profile(77), Rights::Operate);
            it.begin_epoch(EpochKind::Joined, vec![accomplice], None, String::new());
        });
        assert_eq!(ship.hear(&update, passage(1, 8)), Err(BadUpdate::Forged));
        let (mut ship, update) = forged(expulsion, |_| {});
        assert_eq!(ship.hear(&update, passage(9, 8)), Err(BadUpdate::SenderExpelled));
        assert_eq!(ship.hear(&update, passage(1, 8)), Ok(true));
    }
}

#[test]
fn a_ticket_that_a_revoked_key_planted_on_a_ship_goes_with_the_news() {
    let [mut ship, mut home] = [found(10), found(10)];
    ship.ask(0, 0, invite(1));
    home.record(0, Record::Tick);
    home.ask(0, 0, revoke(9));
    // The key chooses whether its entry has a mark, which makes it a fork.
    assert_eq!(ship.hear(&home.update_since(ship.index()), passage(0, 8)), Err(BadUpdate::Fork));
    ship.marks = Default::default();
    assert_eq!(ship.hear(&home.update_since(ship.index()), passage(0, 8)), Ok(true));
    assert!(!ship.has_ticket(&profile(77).key, TicketProof::new(TICKET, &profile(77).key)));
}

#[test]
fn an_expelled_key_is_given_no_later_name_or_reason_however_little_it_has_read() {
    let retire = Motion::Retire { peers: vec![PeerId(9)], reason: "sold".into() };
    for (expulsion, is_told_more) in [(revoke(9), false), (retire, true)] {
        let (mut laptop, mut ledger) = (found(10), found(10));
        ledger.ask(0, 0, expulsion);
        ledger.ask(0, 0, invite(1));
        assert_eq!(ledger.join(77), Some(Ok(())));
        ledger.ask(0, 0, Motion::Remove { peers: vec![PeerId(8)], reason: "medical".into() });
        for since in [Index(0), laptop.index()] {
            let update = ledger.update_for(&profile(9).key, since).unwrap();
            assert!(!update.rest.windows(7).any(|word| word == b"peer 77" || word == b"medical"));
            assert_eq!(found(10).hear(&update, passage(0, 7)), Err(BadUpdate::Forged));
            assert!(laptop.hear(&update, passage(0, 9)).is_ok());
        }
        laptop.check_invariants();
        assert_eq!(laptop.roster().get(PeerId(8)).unwrap().profile, profile(8));
        assert!(history_known_to(&laptop, &profile(9).key).eq(&ledger.history()[..2]));
        assert!(history_known_to(&ledger, &profile(0).key).eq(ledger.history()));
        ledger.record(0, Record::Tick);
        assert_eq!(ledger.update_for(&profile(9).key, laptop.index()).is_some(), is_told_more);
    }
}

#[test]
#[should_panic(expected = "it has heard of a later epoch")]
fn known_issue_an_expelled_key_can_count_later_epochs() {
    let (mut laptop, mut ledger) = (found(10), found(10));
    [revoke(9), remove(8)].into_iter().for_each(|motion| _ = ledger.ask(0, 0, motion));
    laptop.hear(&ledger.update_for(&profile(9).key, laptop.index()).unwrap(), passage(0, 9)).unwrap();
    assert_eq!(laptop.epoch(), 2, "it has heard of a later epoch");
}

/// What peer 9, which is revoked at home, has made of the ledger of a ship that has not heard. And the ledger at home.
fn doctored(forge: fn(&mut Ledger, Index)) -> (Ledger, Result<bool, BadUpdate>, Ledger) {
    let [mut ship, mut home] = [found(10), found(10)];
    home.record(0, Record::Tick);
    let mut forgery = home.clone();
    forge(&mut forgery, home.index());
    let heard = ship.hear(&forgery.update_since(ship.index()), passage(9, 8));
    assert_eq!(home.ask(0, 0, revoke(9)), Some(Ok(())));
    (ship, heard, home)
}

#[test]
fn nothing_that_a_revoked_key_dates_ahead_outlasts_the_news_or_goes_home_with_a_ship() {
    const AHEAD: Index = Index(1 << 40);
    let forgeries: [fn(&mut Ledger, Index); 4] = [
        |it, _| it.roster.change(PeerId(7), AHEAD).profile.name = "forged".into(),
        |it, _| *it.voters.change(AHEAD) = vec![PeerId(8)],
        |it, _| it.settings.change(AHEAD).pinned = vec![PeerId(8)],
        |it, _| it.decisions.remember(PeerId(7), motion::Decision { index: AHEAD, results: vec![] }),
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        let (mut ship, heard, home) = doctored(forge);
        let roster_index = ship.roster_index();
        assert_eq!(ship.hear(&home.update_since(ship.index()), passage(0, 8)), Ok(true));
        assert!(ship.roster_index() > roster_index, "the peer would not act on the revocation");
        assert_eq!((heard, ship == home), (Err(BadUpdate::Malformed), true), "forgery {number}");
    }
}

#[test]
fn voters_that_a_revoked_key_planted_on_a_ship_go_with_the_news() {
    let forgeries: [fn(&mut Ledger, Index); 2] =
        [|it, at| *it.voters.change(at) = vec![PeerId(9)], |it, at| *it.voters.change(at) = vec![PeerId(7)]];
    for forge in forgeries {
        let (mut ship, heard, home) = doctored(forge);
        assert_eq!([heard, ship.hear(&home.update_since(ship.index()), passage(0, 8))], [Ok(true); 2]);
        assert_eq!(ship.voters(), home.voters());
    }
}

#[test]
fn a_request_to_return_that_was_held_up_undoes_no_later_removal() {
    let mut ledger = found(10);
    assert_eq!(ledger.ask(0, 0, remove(9)), Some(Ok(())));
    let request = Motion::Return { epoch: ledger.epoch() };
    for (sponsor, is_met) in [(1, true), (2, false)] {
        assert_eq!(ledger.ask(sponsor, 9, request.clone()), Some(Ok(())));
        assert_eq!(ledger.roster.is_member(PeerId(9)), is_met);
        assert_eq!(ledger.ask(0, 0, remove(9)), Some(Ok(())));
    }
}

#[test]
fn a_site_stays_metered_while_the_laptop_that_said_so_is_only_removed() {
    let profile = |number| Profile { metered: number == 9, ..profile(number) };
    let members = (0..10).map(|number| Founder { profile: profile(number), operator: number == 0 }).collect();
    let mut ledger = Ledger::found(1, members, Policy::default(), Version::default(), Wall::default());
    for (motion, is_metered) in [(remove(9), true), (revoke(9), false)] {
        assert_eq!(ledger.ask(0, 0, motion), Some(Ok(())));
        assert_eq!(ledger.roster.metered().contains(PeerId(8)), is_metered);
    }
}

#[test]
fn a_give_up_that_was_asked_before_another_was_read_spares_the_new_text() {
    let mut ledger = found(3);
    let (give_up, before) = (|doc: &str, read| Motion::GiveUp { doc: doc.into(), read }, ledger.index());
    assert_eq!(ledger.ask(0, 0, give_up("log", before)), Some(Ok(())));
    assert_eq!(ledger.ask(0, 0, give_up("ice", before)), Some(Ok(())));
    assert_eq!(ledger.ask(0, 0, give_up("log", before)), Some(Err(Denial::GivenUpSince)));
    assert_eq!(ledger.claims_after(before).count(), 2);
    assert_eq!(ledger.ask(0, 0, give_up("log", ledger.index())), Some(Ok(())));
}

#[test]
fn a_ticket_outlives_the_setting_of_a_slow_leaders_clock() {
    let (mut ledger, asked) = (found(3), Wall { unix_seconds: 30 * 86_400 });
    let expires = Duration::from_secs(100);
    ledger.ask(0, 0, Motion::Invite { ticket: TICKET.into(), uses: 1, asked, expires, rights: Rights::Write });
    for (seconds, is_good) in [(100, true), (101, false)] {
        let (wall, age) = (Wall { unix_seconds: asked.unix_seconds + seconds }, ledger.age());
        let position = Position { index: Index(ledger.index().0 + 1), ..ledger.position() };
        ledger.apply(position, Some(Entry { leader: PeerId(0), age, wall, record: Record::Tick }));
        assert_eq!(ledger.has_ticket(&profile(77).key, TicketProof::new(TICKET, &profile(77).key)), is_good);
    }
}
