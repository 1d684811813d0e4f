//! A correction and its seal travel and show as one, whatever becomes of its author's laptop.

use super::*;
use driftline_lab::fleet::Plan;
use driftline_text::Splice;

const TEXT: &str = "Set 45 psi at the north pump.\n";

fn at_rest() -> Fleet {
    let mut fleet = fleet("");
    fleet.splice(READER, 0..0, TEXT);
    fleet.run_for(HOUR);
    fleet
}

/// Each of the patches is one edit.
type Edits = &'static [(usize, usize, &'static str)];

/// The mate and the shore make their edits in an outage of two seconds, and shut their laptops before it ends.
fn crossed_and_shut(at_sea: Edits, ashore: Edits) -> Fleet {
    let mut fleet = at_rest();
    fleet.isolate(&[SHIP, MATE]);
    for (peer, edits) in [(MATE, at_sea), (SHORE, ashore)] {
        edits.iter().for_each(|&(start, end, new)| fleet.splice(peer, start..end, new));
    }
    fleet.run_for(2 * SECOND);
    [MATE, SHORE].into_iter().for_each(|peer| fleet.crash(peer, Crash::PowerLoss));
    fleet.heal();
    fleet
}

#[test]
fn no_peer_ever_shows_a_corrected_word_garbled_and_unmarked_though_both_laptops_are_off() {
    let cases: [(Edits, Edits, &str); 5] = [
        (&[(4, 5, "5")], &[(5, 6, "8")], "58"),
        (&[(4, 5, ""), (4, 4, "5")], &[(5, 6, ""), (5, 5, "8")], "58"),
        (&[(4, 4, "1")], &[(6, 6, "0")], "1450"),
        (&[(18, 19, "w")], &[(23, 23, "s")], "worths"),
        (&[(18, 19, "s"), (19, 19, "p")], &[(22, 23, "")], "sport"),
    ];
    for (at_sea, ashore, word) in cases {
        for [at_sea, ashore] in [[at_sea, ashore], [ashore, at_sea]] {
            let mut fleet = crossed_and_shut(at_sea, ashore);
            fleet.run_to_the_moment(|fleet| {
                let is_garbled = [1, READER, SHIP].map(|peer| {
                    let is_garbled = fleet.text(peer).split(' ').any(|it| it == word);
                    assert!(!is_garbled || shown(fleet, peer).concat().contains(&word.into()), "{word} on {peer}");
                    is_garbled
                });
                is_garbled == [true; 3]
            });
        }
    }
}

#[test]
fn a_settlement_lasts_when_those_laptops_are_back() {
    let mut fleet = crossed_and_shut(&[(4, 5, "5")], &[(5, 6, "8")]);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER), [["58", "48", "55"]]);
    let conflict = fleet.conflicts(READER).unwrap().remove(0);
    fleet.settle_conflict(READER, &conflict, Some("52")).unwrap();
    meet(&mut fleet);
    [MATE, SHORE].into_iter().for_each(|peer| fleet.start(peer));
    meet(&mut fleet);
    assert_all_read(&mut fleet, &TEXT.replace("45", "52"));
}

#[test]
fn corrections_in_contact_raise_nothing_beside_live_typing_or_one_after_the_other() {
    let mut fleet = at_rest();
    fleet.splice(MATE, 4..5, "5");
    fleet.splice(SHORE, 6..6, " or so");
    fleet.splice(READER, 18..23, "south");
    fleet.run_for(3 * SECOND);
    fleet.splice(SHORE, 5..6, "8");
    meet(&mut fleet);
    fleet.run_for(HOUR);
    assert_all_read(&mut fleet, "Set 58 or so psi at the south pump.\n");
}

/// Nobody has the document open there, and its seals take many packets.
#[test]
fn a_peer_that_catches_up_gets_the_seals_before_their_document() {
    const ROWS: usize = 100;
    let mut fleet = fleet(&"Set 45 psi.\n".repeat(ROWS));
    fleet.run_for(HOUR);
    fleet.stop(READER);
    fleet.isolate(&[SHIP, MATE]);
    for at in (0..ROWS).map(|row| 12 * row + 4) {
        fleet.splice(SHIP, at..at + 1, "5");
        fleet.splice(SHORE, at + 1..at + 2, "8");
    }
    fleet.run_for(HOUR);
    meet(&mut fleet);
    fleet.start(READER);
    fleet.run_to_the_moment(|fleet| {
        let text = fleet.inspect(READER, |it| it.by_name().peek(Fleet::LOG).ok()).flatten();
        let garbled = text.map_or(0, |it| it.matches("58").count());
        assert!(garbled == 0 || shown(fleet, READER).len() == garbled);
        garbled == ROWS
    });
}

#[test]
#[should_panic(expected = "it is unmarked")]
fn known_issue_letters_that_are_changed_key_by_key_are_unmarked_while_both_laptops_are_off() {
    let mut fleet = crossed_and_shut(&[(18, 19, ""), (18, 18, "w")], &[(23, 23, "s")]);
    assert!(fleet.run_until(|fleet| fleet.text(READER).contains("worths")));
    assert_eq!(shown(&mut fleet, READER).len(), 1, "it is unmarked");
}

#[test]
fn two_edits_of_many_patches_that_cross_in_contact_are_marked() {
    for rows in [5, 32, 33, 200] {
        let mut fleet = fleet(&TEXT.repeat(rows));
        fleet.run_for(HOUR);
        costs::replace_all(&mut fleet, SHORE, "45", "48");
        costs::replace_all(&mut fleet, MATE, "45", "55");
        meet(&mut fleet);
        fleet.run_for(HOUR);
        assert_eq!(Vec::from_iter(shown(&mut fleet, READER).iter().map(|it| it[1..].concat())), vec!["4855"; rows]);
    }
}

#[test]
fn one_such_edit_may_be_corrected_at_once_and_may_follow_typing() {
    let mut fleet = fleet(&TEXT.repeat(50));
    fleet.run_for(HOUR);
    fleet.splice(MATE, 18..18, "far ");
    fleet.run_for(4 * SECOND);
    costs::replace_all(&mut fleet, SHORE, "45", "48");
    fleet.run_to_the_moment(|fleet| fleet.text(READER).contains("48"));
    fleet.splice(READER, 5..6, "9");
    meet(&mut fleet);
    fleet.run_for(HOUR);
    assert_eq!(shown(&mut fleet, READER).len(), 0);
}

#[test]
fn two_equal_moves_that_cross_in_contact_are_marked() {
    let text = costs::prose(&mut costs::rng(), 8);
    let (line, to) = (text.split_inclusive('\n').next().unwrap(), text.match_indices('\n').nth(4).unwrap().0 + 1);
    let mut fleet = fleet(&text);
    fleet.run_for(HOUR);
    for peer in [SHORE, MATE] {
        let now = fleet.read(peer, Fleet::LOG).unwrap();
        let patches = [(to, 0, line), (0, line.len(), "")];
        let splice = |(position, deleted, text): (_, _, &str)| Splice { position, deleted, inserted: text.into() };
        assert!(fleet.edit(peer, &now, patches.map(splice).into()));
    }
    meet(&mut fleet);
    fleet.run_for(HOUR);
    assert_eq!((fleet.text(READER).matches(line).count(), shown(&mut fleet, READER).len()), (2, 1));
}

/// Its link is thin, and others have changed too. Most of them come first, unless it is opened.
#[test]
fn so_does_it_if_the_document_is_opened_at_any_moment_of_that() {
    const ROWS: usize = 100;
    for seconds in [0, 2, 4, 6, 9, 13, 20, 30] {
        let text = costs::prose(&mut costs::rng(), ROWS).replace('\n', ". Set 45 psi.\n");
        let plan = Plan { site_kbit: vec![10_000, 9_999, 8], audit_chance: 0.0, ..Plan::new(&[0, 1, 2], &text) };
        let (mut fleet, [ship, reader]) = (Fleet::new(plan), [1, 2]);
        fleet.seat(SHORE, &[SHORE]);
        fleet.stop(reader);
        fleet.isolate(&[ship]);
        fleet.run_for(HOUR);
        costs::replace_all(&mut fleet, SHORE, "5", "8");
        costs::replace_all(&mut fleet, ship, "4", "5");
        let rng = &mut costs::rng();
        for name in (0..10).map(|it| format!("other {it}")) {
            fleet.create(SHORE, &name);
            let now = fleet.read(SHORE, &name).unwrap();
            assert!(fleet.append_to(SHORE, &now, &costs::prose(rng, 60)));
        }
        meet(&mut fleet);
        fleet.run_for(HOUR);
        fleet.start(reader);
        fleet.run_for(seconds * SECOND);
        fleet.toggle_watch(reader, Fleet::LOG, true);
        fleet.run_to_the_moment(|fleet| {
            let text = fleet.inspect(reader, |it| it.by_name().peek(Fleet::LOG).ok()).flatten();
            let garbled = text.map_or(0, |it| it.matches("58").count());
            assert!(garbled == 0 || shown(fleet, reader).len() == garbled, "{seconds}");
            garbled == ROWS
        });
    }
}
