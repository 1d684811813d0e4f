//! A member with a changed program cannot make the ledger grow at any pace it likes.

use super::*;

#[test]
fn one_member_adds_only_so_much_to_the_ledger_in_a_day() {
    let scraps = |first: u64, count: u64| {
        Version::from_iter((first..first + count).map(|at| Span::new(PeerId(1).stream(0), 2 * at..2 * at + 1)))
    };
    let mut ledger = found(3);
    let granted = (0..20).take_while(|round| ledger.ask_claim(1, scraps(round << 20, 200_000)) == Some(Ok(()))).count();
    assert!((2..10).contains(&granted), "{granted}");
    let Some(Err(Denial::LockedOut { wait })) = ledger.ask_claim(1, ids(1, 1)) else { panic!("it was granted") };
    assert_eq!(ledger.ask_claim(2, ids(2, 1)), Some(Ok(())), "another member has a ration of its own");
    ledger.record(wait.as_secs() as u32, Record::Tick);
    assert_eq!(ledger.ask_claim(1, ids(1, 1)), Some(Ok(())));
}

#[test]
fn one_member_adds_only_so_many_epochs() {
    let mut ledger = found(3);
    let in_folder =
        |number| Motion::TakeOver(Profile { instance: crate::identity::Instance::Copy(number), ..profile(1) });
    let send = |ledger: &mut Ledger, numbers: std::ops::Range<u64>| {
        let numbered = |number| SignedMotion { token: number as u32, ..ledger.sign(1, 1, in_folder(number)) };
        let motions = numbers.map(|number| numbered(number).signed(&secret(1), ledger)).collect();
        ledger.record(0, Record::MotionBatch(MotionBatch { from: PeerId(1), read: ledger.index(), motions }));
    };
    send(&mut ledger, 0..1000);
    assert_eq!(ledger.epoch(), 1, "no peer sends so many at once");
    (0..50).for_each(|batch| send(&mut ledger, 60 * batch..60 * (batch + 1)));
    assert!((100..2500).contains(&ledger.epoch()), "{}", ledger.epoch());
}
