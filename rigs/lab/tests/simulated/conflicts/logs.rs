//! Entries that are added to a log never conflict.

use super::*;

#[test]
fn the_first_seeds_of_logs_pass() {
    let tally = fuzz::run(0..60, fuzz::run_logs, &AtomicU64::new(0));
    assert!(tally.failures.is_empty() && tally.counts["logs: entries that an outage interrupts"].0 > 5, "{tally}");
}

#[test]
fn entries_do_not_conflict_though_one_is_resumed_or_sealed_by_a_shipmate() {
    for seed in [16602087425, 16602088234, 16602089150, 16602089415, 16602089461] {
        let tally = fuzz::run_logs(seed, false);
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn nor_do_rows_that_end_in_a_carriage_return_alone() {
    let mut fleet = super::crossings::apart("time,wind\r", |fleet| {
        for (peer, row) in [(SHIP, "10,4\r"), (SHORE, "11,7\r"), (SHIP, "12,9\r"), (SHORE, "13,2\r")] {
            fleet.append(peer, row);
        }
    });
    assert_eq!(shown(&mut fleet, READER), [[""; 0]; 0]);
    assert_eq!(fleet.text(READER).split_terminator('\r').count(), 5);
}

#[test]
#[should_panic(expected = "it is back with no conflict")]
fn known_issue_such_a_row_that_one_moves_and_another_deletes_is_back_with_no_conflict() {
    const ROW: &str = "Drain the fuel filter.\r";
    let mut fleet =
        super::crossings::apart(&format!("Check the oil.\r{ROW}Grease the winch.\rStow the hose.\r"), |fleet| {
            [SHIP, SHORE].into_iter().for_each(|peer| fleet.delete(peer, ROW));
            fleet.insert_after(SHIP, "Stow the hose.\r", ROW);
        });
    assert!(!fleet.text(READER).contains(ROW) || !shown(&mut fleet, READER).is_empty(), "it is back with no conflict");
}

#[test]
#[should_panic(expected = "the entries conflict")]
fn known_issue_two_entries_with_a_line_that_one_has_trimmed_from_the_log_conflict() {
    const MONDAY: &str = "Monday\nNo ice in sight today.\n\n";
    let text = format!("{MONDAY}Tuesday\nFuel checked and fine.\n\nWednesday\nSnow in the evening.\n");
    let mut fleet = super::crossings::apart(&text, |fleet| {
        fleet.delete(SHORE, MONDAY);
        for (peer, day) in [(SHORE, "Thursday"), (SHIP, "Friday")] {
            fleet.insert_after(peer, "evening.\n", &format!("\n{day}\nNo ice in sight today.\n"));
        }
    });
    assert!(shown(&mut fleet, READER).is_empty(), "the entries conflict");
}

fn make(fleet: &mut Fleet, peer: usize, text: &str) {
    fleet.create(peer, "day");
    let now = fleet.read(peer, "day").unwrap();
    assert!(fleet.edit(peer, &now, vec![driftline_text::Splice { position: 0, deleted: 0, inserted: text.into() }]));
}

fn append_once_it_has_come(fleet: &mut Fleet, peer: usize) {
    assert!(fleet.run_until(|fleet| fleet.read(peer, "day").is_some_and(|it| !it.text.is_empty())));
    let now = fleet.read(peer, "day").unwrap();
    assert!(fleet.append_to(peer, &now, "Third line.\n"));
}

#[test]
fn a_colleague_may_go_on_with_a_document_that_was_made_in_a_short_outage() {
    for seconds in [1, 5, 10, 20, 60, 100] {
        let mut fleet = fleet("Day 1.\n");
        fleet.isolate(&[SHIP, MATE]);
        fleet.run_for(seconds * SECOND);
        make(&mut fleet, SHIP, "Title\nFirst line.\nSecond line.\n");
        fleet.run_for(2 * SECOND);
        fleet.heal();
        append_once_it_has_come(&mut fleet, SHORE);
        fleet.settle();
        assert_eq!(shown(&mut fleet, READER), [[""; 0]; 0], "after {seconds} s");
    }
}

#[test]
fn a_colleague_may_go_on_with_a_document_whose_maker_has_stopped() {
    let mut fleet = fleet("Day 1.\n");
    make(&mut fleet, SHIP, "Title\nFirst line.\nSecond line.\n");
    fleet.run_for(3 * SECOND);
    fleet.crash(SHIP, Crash::PowerLoss);
    append_once_it_has_come(&mut fleet, SHORE);
    fleet.start(SHIP);
    fleet.settle();
    assert_eq!(shown(&mut fleet, READER), [[""; 0]; 0]);
}

#[test]
fn first_entries_are_a_conflict_only_in_a_document_that_has_been_renamed_meanwhile() {
    for is_renamed in [false, true] {
        let mut fleet = fleet("Day 1.\n");
        fleet.isolate(&[SHIP, MATE]);
        fleet.run_for(HOUR);
        for (peer, entry) in [(SHORE, "Prime the pump.\n"), (SHIP, "Soup on Friday.\n")] {
            fleet.create(peer, "draft");
            let now = fleet.read(peer, "draft").unwrap();
            assert!(fleet.append_to(peer, &now, entry));
        }
        if is_renamed {
            crate::names::rename(&mut fleet, SHORE, "draft", "manual");
        }
        fleet.run_for(HOUR);
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER).len(), usize::from(is_renamed));
    }
}

#[test]
fn two_who_tick_one_box_leave_one_tick() {
    for [was, now] in [[" ", "x"], ["x", " "]] {
        let mut fleet = fleet(&format!("- [{was}] Fuel\n"));
        fleet.isolate(&[SHIP, MATE]);
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.splice(peer, 3..4, now));
        fleet.run_for(HOUR);
        meet(&mut fleet);
        assert_eq!((fleet.text(READER), shown(&mut fleet, READER).len()), (format!("- [{now}] Fuel\n"), 0));
    }
}

#[test]
#[should_panic(expected = "it has changed its author")]
fn known_issue_an_appended_line_can_land_under_a_colleagues_new_heading() {
    for [writer, other] in [[super::SHORE, super::SHIP], [super::SHIP, super::SHORE]] {
        let mut fleet = super::fleet("## 06:00, ada\n\nFog.\n");
        fleet.isolate(&[super::SHIP]);
        fleet.append(writer, "Wind 9 kn.\n");
        fleet.append(other, "\n## 07:00, bo\n\nClear.\n");
        super::meet(&mut fleet);
        assert!(fleet.text(writer).ends_with("Clear.\n"), "it has changed its author");
    }
}

#[test]
fn a_first_text_that_another_has_gone_on_with_and_the_middle_of_an_entry_raise_nothing() {
    for seed in [4_100_000_886, 4_100_000_628] {
        let tally = fuzz::run_logs(seed, false);
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn a_shipmate_seals_no_entry_for_a_backspace_that_came_just_after_a_checkpoint() {
    let tally = fuzz::run_logs(4_500_001_587, false);
    assert!(tally.failures.is_empty(), "{tally}");
}
