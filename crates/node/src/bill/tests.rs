use super::*;
use crate::{Folder, Settings};
use std::time::{Duration, Instant};

/// So many days and minutes into 2027.
fn wall(days: u64, minutes: u64) -> Wall {
    Wall { unix_seconds: 1_798_761_600 + days * 86_400 + minutes * 60 }
}

fn time(seconds: u64) -> Time {
    Time::default() + Duration::from_secs(seconds)
}

fn with_budget(bytes: u64) -> Bill {
    let mut bill = Bill::new(&Key([1; 32]), time(0));
    bill.obey(time(0), wall(0, 0), Order::Budget(Some(bytes)));
    bill
}

fn tell(from: &mut Bill, to: &mut Bill) {
    let mut gossip = Gossip::new(Instant::now());
    gossip.set_neighbours(Instant::now(), vec![Key([2; 32])]);
    gossip.speak(Instant::now(), wall(0, 0), from, |_, packet| {
        assert!(is_gossip(&packet) && packet.len() <= driftline_protocol::network::MAX_PACKET_BYTES);
        Gossip::hear(Instant::now(), to, &packet, true);
    });
}

#[test]
fn a_pace_that_will_not_last_the_month_is_warned_of_at_once() {
    let [mut fast, mut slow] = [(); 2].map(|()| with_budget(1000));
    fast.count(wall(0, 0), 50);
    slow.count(wall(0, 0), 30);
    assert_eq!(fast.runs_out(wall(0, 1)).unwrap().to_string(), "2027-01-20");
    assert!(fast.is_worth_a_warning(wall(0, 1)) && !slow.is_worth_a_warning(wall(0, 1)));
}

#[test]
fn near_the_budget_it_catches_up_once_a_day_and_at_it_waits_for_the_next_month() {
    let mut bill = with_budget(1000);
    bill.count(wall(3, 1), 900);
    bill.follow(time(100), wall(3, 1), Contact::Busy);
    bill.follow(time(150), wall(3, 2), Contact::CaughtUp);
    assert_eq!(bill.silence(time(150), wall(3, 2)), None);
    bill.follow(time(210), wall(3, 3), Contact::CaughtUp);
    assert_eq!(bill.silence(time(210), wall(3, 15)), Some(Silence::NearBudget));
    assert_eq!(bill.silent_until(Silence::NearBudget, wall(3, 15)), Some(wall(4, 0)));
    // With the link down, it tries for a minute in every fifteen.
    let is_silent = [0, 1, 14, 15].map(|minute| bill.silence(time(9000), wall(4, minute)).is_some());
    assert_eq!(is_silent, [false, true, true, false]);

    bill.count(wall(4, 0), 100);
    assert_eq!(bill.silence(time(9000), wall(30, 0)), Some(Silence::OutOfBudget));
    assert_eq!(bill.silent_until(Silence::OutOfBudget, wall(30, 0)), Some(wall(31, 0)));
    assert_eq!(bill.silence(time(9000), wall(31, 1)), None);
}

#[test]
fn mates_add_up_their_bytes_and_the_later_order_counts_whatever_the_clocks_say() {
    let (mut ada, mut bo) = (with_budget(1000), Bill::new(&Key([2; 32]), time(0)));
    let windows = Vec::from_iter((0..48).map(|at| format!("{}:{}0-23:59", at / 2, at % 2)));
    ada.obey(time(0), wall(9, 0), Order::Schedule(Schedule::parse(&windows).unwrap()));
    ada.obey(time(0), wall(9, 0), Order::Pause);
    (0..400).for_each(|day| ada.count(wall(day, 0), 1 << 50));
    bo.count(wall(0, 0), 7);
    (0..2).for_each(|_| tell(&mut ada, &mut bo));
    assert_eq!((bo.month_bytes(wall(0, 0)), bo.silence(time(0), wall(0, 0))), ((31 << 50) + 7, Some(Silence::Paused)));
    bo.obey(time(0), wall(1, 0), Order::Resume);
    tell(&mut bo, &mut ada);
    assert!(ada.rules == bo.rules && !ada.rules.paused.1 && ada.days().eq(bo.days()));
}

#[test]
fn it_outlasts_a_kill_but_not_a_move_to_another_site() {
    let home = tempfile::tempdir().unwrap();
    let folder = Folder::new(&home.path().join("peer"));
    folder.create(&Settings::new("ada", "hut")).unwrap();
    let start = |site| {
        let mut bill = Bill::new(&Key([1; 32]), time(0));
        (Files::open(&folder, site, &mut bill), bill)
    };
    for day in [0, 5, 10] {
        let (mut files, mut bill) = start("hut");
        bill.obey(time(0), wall(day, 0), Order::Budget(Some(1000)));
        bill.count(wall(day, 0), 100);
        files.save(Instant::now() + Duration::from_secs(2), wall(day, 0), &bill, true);
    }
    let summary = |(_, bill): (Files, Bill)| (bill.month_bytes(wall(10, 0)), bill.budget());
    assert_eq!([summary(start("hut")), summary(start("ship"))], [(300, Some(1000)), (0, None)]);
}

#[test]
fn a_rule_that_could_not_be_written_is_written_at_a_clean_stop() {
    let home = tempfile::tempdir().unwrap();
    let folder = Folder::new(&home.path().join("peer"));
    folder.create(&Settings::new("ada", "hut")).unwrap();
    let [mut bill, mut next] = [(); 2].map(|()| Bill::new(&Key([1; 32]), time(0)));
    let (mut files, obstacle) = (Files::open(&folder, "hut", &mut bill), folder.path().join(crate::folder::LINK_RULES));
    std::fs::create_dir(&obstacle).unwrap();
    bill.obey(time(0), wall(0, 0), Order::Budget(Some(1000)));
    files.save(Instant::now(), wall(0, 0), &bill, true);
    std::fs::remove_dir(&obstacle).unwrap();
    files.close(&bill);
    Files::open(&folder, "hut", &mut next);
    assert_eq!(next.budget(), Some(1000));
}

#[test]
fn a_clock_that_is_a_month_out_spends_nothing_that_its_shipmates_would_not() {
    for wrong_day in [0, 80] {
        let (mut ada, mut bo, now) = (with_budget(1000), Bill::new(&Key([2; 32]), time(0)), Instant::now());
        let tell_on = |day, from: &mut Bill, to: &mut Bill| {
            let mut gossip = Gossip::new(now);
            gossip.set_neighbours(now, vec![Key([2; 32])]);
            gossip.speak(now, wall(day, 0), from, |_, packet| _ = Gossip::hear(now, to, &packet, true));
        };
        ada.count(wall(40, 0), 600);
        bo.count(wall(wrong_day, 0), 400);
        tell_on(40, &mut ada, &mut bo);
        tell_on(wrong_day, &mut bo, &mut ada);
        let verdicts = [ada.silence(time(0), wall(40, 0)), bo.silence(time(0), wall(wrong_day, 0))];
        assert_eq!(verdicts, [Some(Silence::OutOfBudget); 2]);
        tell_on(120, &mut bo, &mut ada);
        assert_eq!(ada.month_bytes(wall(120, 0)), 0);
    }
}

#[test]
fn a_count_that_the_disk_has_changed_is_not_believed() {
    let home = tempfile::tempdir().unwrap();
    let folder = Folder::new(&home.path().join("peer"));
    folder.create(&Settings::new("ada", "hut")).unwrap();
    let mut bill = with_budget(1000);
    let mut files = Files::open(&folder, "hut", &mut bill);
    bill.count(wall(0, 0), 1_100_000);
    files.close(&bill);
    let (file, written) = (folder.path().join("usage.json"), folder.read("usage.json").unwrap());
    let of_an_earlier_build = written.replace("checksum", "unknown");
    for (text, bytes) in
        [(written.replace(",1100000]", ",9100000]"), 0), (of_an_earlier_build, 1_100_000), (written, 1_100_000)]
    {
        std::fs::write(&file, text).unwrap();
        let mut next = Bill::new(&Key([1; 32]), time(0));
        Files::open(&folder, "hut", &mut next);
        assert_eq!(next.month_bytes(wall(0, 0)), bytes);
    }
}

#[test]
fn a_stranger_aboard_is_told_the_rules_and_cannot_change_them() {
    let (mut ada, mut stranger, now) = (with_budget(1000), Bill::new(&Key([2; 32]), time(0)), Instant::now());
    stranger.obey(time(0), wall(1, 0), Order::Pause);
    let (mut gossip, mut answers) = (Gossip::new(now), Vec::new());
    gossip.set_mates(now, vec![Key([1; 32])]);
    gossip
        .speak(now, wall(1, 0), &mut stranger, |_, packet| answers.extend(Gossip::hear(now, &mut ada, &packet, false)));
    let reply = Gossip::hear(now, &mut stranger, &answers[0], true).unwrap();
    assert_eq!(Gossip::hear(now, &mut ada, &reply, false), None);
    assert_eq!((stranger.budget(), ada.silence(time(0), wall(1, 0))), (Some(1000), None));
}

#[test]
fn laptops_on_different_dates_share_one_contact_a_day() {
    for days_behind in [1, 3] {
        let (mut ada, mut bo, now) = (with_budget(1000), Bill::new(&Key([2; 32]), time(0)), Instant::now());
        let tell_on = |day, from: &mut Bill, to: &mut Bill| {
            let mut gossip = Gossip::new(now);
            gossip.set_neighbours(now, vec![Key([2; 32])]);
            gossip.speak(now, wall(day, 0), from, |_, packet| _ = Gossip::hear(now, to, &packet, true));
        };
        ada.count(wall(5, 0), 900);
        for day in 5..8 {
            let (start, of_ada, of_bo) = (day * 1000, wall(day, 0), wall(day - days_behind, 0));
            tell_on(day, &mut ada, &mut bo);
            assert_eq!([ada.silence(time(start), of_ada), bo.silence(time(start), of_bo)], [None; 2]);
            [0, 60].into_iter().for_each(|later| bo.follow(time(start + later), of_bo, Contact::CaughtUp));
            tell_on(day - days_behind, &mut bo, &mut ada);
            let verdicts = [ada.silence(time(start + 60), of_ada), bo.silence(time(start + 60), of_bo)];
            assert_eq!(verdicts, [Some(Silence::NearBudget); 2]);
        }
    }
}

#[test]
fn the_later_word_counts_after_a_clock_has_been_a_month_ahead() {
    let (mut ada, mut bo) = (with_budget(1), Bill::new(&Key([2; 32]), time(0)));
    ada.obey(time(0), wall(30, 0), Order::Budget(Some(100)));
    tell(&mut ada, &mut bo);
    (1..4).for_each(|minute| ada.obey(time(0), wall(0, minute), Order::Budget(Some(5000))));
    bo.obey(time(0), wall(0, 5), Order::Budget(Some(50)));
    tell(&mut ada, &mut bo);
    tell(&mut bo, &mut ada);
    assert_eq!([ada.budget(), bo.budget()], [Some(50); 2]);
}

#[test]
fn a_rule_of_an_earlier_build_is_read() {
    assert!(serde_json::from_str::<rules::Dated<bool>>("[1798761600,true]").unwrap().1);
}
