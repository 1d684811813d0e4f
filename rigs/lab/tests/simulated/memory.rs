//! What a document takes once it is at rest.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::Request;
use driftline_text::Splice;
use std::sync::LazyLock;
use std::time::Duration;

#[test]
fn an_open_document_gives_its_history_back_at_rest() {
    let (mut fleet, [writer, reader]) = Fleet::with_text([0, 1], &"Calm and clear. ".repeat(600));
    fleet.toggle_watch(reader, Fleet::LOG, true);
    for _ in 0..30 {
        let now = fleet.read(writer, Fleet::LOG).unwrap();
        let retype = Splice { position: 0, deleted: 1, inserted: "C".into() };
        assert!(fleet.edit(writer, &now, vec![retype; 100]));
    }
    let is_small = |fleet: &mut Fleet| {
        let (_, heap, text) = fleet.inspect(reader, |inspector| inspector.views()).unwrap().remove(0);
        heap < 3 * text
    };
    fleet.run_for(Duration::from_secs(30));
    assert!(!is_small(&mut fleet), "a patch may still come that is older than those");
    let current = fleet.read(reader, Fleet::LOG).unwrap();
    assert!(fleet.run_until(is_small));
    assert!(fleet.edit_from(reader, &current, Splice { position: 0, deleted: 0, inserted: "Day 2. ".into() }));
    fleet.assert_promises_kept();
}

fn lone_peer(documents: &[&str], lines: usize) -> Fleet {
    let documents = documents.iter().map(|name| (name.to_string(), "Wind 40 kn.\n".repeat(lines))).collect();
    let mut fleet =
        Fleet::new(Plan { documents, memory_budget_bytes: 1 << 20, audit_chance: 0.0, ..Plan::new(&[0], "") });
    fleet.settle();
    fleet
}

#[test]
fn large_documents_stay_in_memory_only_while_they_are_edited_in_turns() {
    let logs = ["wind", "ice", "swell"];
    let mut fleet = lone_peer(&[&logs[..], &["crew"]].concat(), 60_000);
    let mut views_after_a_round = |round: u32| {
        for doc in logs {
            let append = Request::Append { doc: doc.into(), id: round.to_string(), text: "Calm.\n".into() };
            assert!(fleet.ask(0, &append).unwrap().is_ok());
        }
        fleet.inspect(0, |inspector| inspector.views().len()).unwrap()
    };
    let [first, .., last] = [0, 1, 2, 3].map(&mut views_after_a_round);
    assert_eq!((first, last), (1, 3));
    fleet.run_for(Duration::from_secs(61));
    fleet.read(0, "crew").unwrap();
    assert_eq!(fleet.inspect(0, |inspector| inspector.views().len()), Some(1));
}

#[test]
fn one_more_line_leaves_a_large_base_alone_and_a_delete_does_not() {
    let mut fleet = lone_peer(&[Fleet::LOG], 100_000);
    let base_bytes = |fleet: &mut Fleet| fleet.inspect(0, |inspector| inspector.folded_bytes()).unwrap();
    let before = base_bytes(&mut fleet);
    fleet.append(0, "Calm.\n");
    fleet.settle();
    assert_eq!(base_bytes(&mut fleet), before);
    fleet.splice(0, 0..1, "");
    fleet.settle();
    assert_eq!((base_bytes(&mut fleet), fleet.markers(0)), (before + 5, 0));
}

#[test]
fn an_open_document_that_was_typed_letter_by_letter_takes_under_three_times_its_text_at_rest() {
    let (mut fleet, [writer, reader]) = Fleet::with_text([0, 1], "x");
    fleet.toggle_watch(reader, Fleet::LOG, true);
    for round in 0..40 {
        let now = fleet.read(writer, Fleet::LOG).unwrap();
        let letter = |at: usize| Splice { position: at * (round * 50 + 1) / 50, deleted: 0, inserted: "e".into() };
        assert!(fleet.edit(writer, &now, (0..50).rev().map(letter).collect()));
    }
    for added in ["", " Calm."] {
        fleet.append(writer, &format!("{added}."));
        fleet.run_for(Duration::from_secs(600));
        assert_eq!(fleet.text(reader), fleet.text(writer));
        fleet.run_for(Duration::from_secs(30));
        let (_, heap, text) = fleet.inspect(reader, |inspector| inspector.views()).unwrap().remove(0);
        assert!(heap < 3 * text, "{heap} for {text}");
    }
    fleet.assert_promises_kept();
}

/// The ship's peak heap, over all that it has typed. Nearly all of that is deleted again, but each edit is issued anew and reported.
fn copies_in_a_return() -> f64 {
    let (table, times) = (|number: usize| format!("{number:03},ok\n").repeat(40_000), 100);
    let (mut fleet, [shore, ship]) =
        (Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1], &format!("Fog. {}", table(0))) }), [0, 1]);
    fleet.seat(shore, &[shore]);
    fleet.isolate(&[ship]);
    fleet.delete(shore, "Fog. ");
    fleet.agree(shore, Order::Remove(vec![ship]));
    fleet.settle();
    for number in 1..=times {
        fleet.splice(ship, 5..5 + table(0).len(), &table(number));
    }
    fleet.heal();
    let peak = fleet.costs(Fleet::settle)[ship].peak_heap_bytes;
    assert!(fleet.text(shore) == table(times) && fleet.counts()["issued again"] >= times as u64);
    assert_eq!(fleet.reports(ship).len(), times);
    peak as f64 / (times * table(0).len()) as f64
}

static COPIES_IN_A_RETURN: LazyLock<f64> = LazyLock::new(copies_in_a_return);

#[test]
fn a_removed_ship_comes_home_in_a_few_times_what_it_has_typed() {
    assert!(*COPIES_IN_A_RETURN < 4.0, "{}", *COPIES_IN_A_RETURN);
}

#[test]
#[should_panic(expected = "it holds it all")]
fn known_issue_a_return_holds_all_that_was_typed_in_a_document_in_memory() {
    assert!(*COPIES_IN_A_RETURN < 1.0, "it holds it all");
}
