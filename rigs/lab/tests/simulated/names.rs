//! Renames and the trash, made by peers that are apart.

use crate::damage::{MATE, MOMENT, SHIP, SHORE, at_sea, come_home};
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Collided, Filing, FolderMove, Outcome, Protection, Rejection, Request, Rewrite};
use driftline_protocol::naming::{has_the_names, pinned};
use driftline_protocol::wording_of;
use std::time::Duration;

const BASE: usize = SHORE[0];
const DAY: Duration = Duration::from_secs(86_400);

pub fn file(fleet: &mut Fleet, peer: usize, filing: Filing) -> Vec<String> {
    fleet.file(peer, filing).unwrap().unwrap().iter().map(|name| name.to_string()).collect()
}

pub fn rename(fleet: &mut Fleet, peer: usize, doc: &str, to: &str) {
    file(fleet, peer, Filing::Rename { doc: doc.into(), to: to.into() });
}

pub fn trash(fleet: &mut Fleet, peer: usize, doc: &str) {
    file(fleet, peer, Filing::Trash { doc: doc.into() });
}

pub fn write(fleet: &mut Fleet, peer: usize, name: &str, text: &str) {
    fleet.create(peer, name);
    let identity = fleet.shelves(peer).unwrap().listed[name].clone();
    let now = fleet.read(peer, &identity).unwrap();
    assert!(fleet.append_to(peer, &now, text));
}

/// As "name: text".
pub fn list(fleet: &mut Fleet, peer: usize) -> Vec<String> {
    let names = fleet.shelves(peer).unwrap().listed.into_keys();
    names
        .map(|name| format!("{name}: {}", fleet.inspect(peer, |it| it.by_name().peek(&name)).unwrap().unwrap()))
        .collect()
}

pub fn collisions(fleet: &mut Fleet, peer: usize) -> Vec<Collided> {
    fleet.shelves(peer).unwrap().collisions.iter().map(|it| it.what).collect()
}

pub fn meet(fleet: &mut Fleet) {
    fleet.heal();
    fleet.settle();
    assert!(fleet.run_until(Fleet::is_at_rest));
}

/// Cleanup then goes on without the ship, so all that it does dies, and must be issued again.
pub fn leave_the_ship_behind(fleet: &mut Fleet) {
    fleet.agree(BASE, Order::Remove(vec![SHIP, MATE]));
    fleet.delete(BASE, " Fog.");
    fleet.settle();
}

#[test]
fn a_removed_ships_edit_follows_its_document_though_the_name_is_used_again() {
    let mut fleet = at_sea("Day 1. Fog.");
    fleet.append(SHIP, " Soundings.");
    leave_the_ship_behind(&mut fleet);
    rename(&mut fleet, BASE, "log", "2026/log");
    write(&mut fleet, BASE, "log", "New year.");
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, SHIP), ["2026/log: Day 1. Soundings.", "log: New year."]);
    assert_eq!((collisions(&mut fleet, BASE), fleet.reports(SHIP).len()), (vec![], 1));
    fleet.assert_promises_kept();
}

#[test]
fn a_removed_ships_rename_outlasts_a_power_cut_and_comes_home() {
    let mut fleet = at_sea("Day 1. Fog.");
    rename(&mut fleet, SHIP, "log", "voyage/log");
    write(&mut fleet, SHIP, "voyage/ice", "3/10");
    assert_eq!(file(&mut fleet, SHIP, Filing::MoveFolder { folder: "voyage".into(), to: "2026/v1/".into() }).len(), 2);
    fleet.crash(SHIP, Crash::PowerLoss);
    leave_the_ship_behind(&mut fleet);
    come_home(&mut fleet, SHIP);
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, BASE), ["2026/v1/ice: 3/10", "2026/v1/log: Day 1."]);
    assert!(fleet.reports(SHIP).iter().all(|report| report.text == "3/10"));
    fleet.assert_promises_kept();
}

#[test]
fn two_renames_of_one_document_end_alike_and_are_listed_until_someone_settles_them() {
    let mut fleet = at_sea("Day 1.");
    rename(&mut fleet, SHIP, "log", "sea");
    rename(&mut fleet, BASE, "log", "land");
    meet(&mut fleet);
    assert_eq!(collisions(&mut fleet, MATE), [Collided::RenamedTwice]);
    assert!(fleet.judge_so_far().passed);
    let name = fleet.shelves(MATE).unwrap().listed.into_keys().next().unwrap();
    rename(&mut fleet, MATE, &name, &name);
    meet(&mut fleet);
    assert_eq!((collisions(&mut fleet, BASE), list(&mut fleet, BASE)), (vec![], vec![format!("{name}: Day 1.")]));
}

#[test]
fn the_same_rename_and_reuse_on_both_sides_make_no_collision() {
    let mut fleet = at_sea("Day 1.");
    for peer in [SHIP, BASE] {
        rename(&mut fleet, peer, "log", "old");
        write(&mut fleet, peer, "log", "Entry.\n");
    }
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, MATE), ["log: Entry.\nEntry.\n", "old: Day 1."]);
    assert_eq!(collisions(&mut fleet, MATE), []);
}

#[test]
fn of_two_documents_that_get_one_name_both_are_shown() {
    let mut fleet = at_sea("Day 1.");
    write(&mut fleet, SHIP, "plan.md", "Sail.");
    rename(&mut fleet, BASE, "log", "plan.md");
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, SHIP), ["plan (2).md: Sail.", "plan.md: Day 1."]);
    assert_eq!(collisions(&mut fleet, SHIP), [Collided::SameName]);
    rename(&mut fleet, SHIP, "plan (2).md", "sailing.md");
    assert_eq!(collisions(&mut fleet, SHIP), []);
    fleet.assert_promises_kept();
}

#[test]
fn a_document_that_is_restored_twice_keeps_its_name() {
    let mut fleet = at_sea("Day 1.");
    trash(&mut fleet, BASE, "log");
    for _ in 0..2 {
        assert_eq!(file(&mut fleet, BASE, Filing::Restore { doc: pinned("log").into() }), ["log"]);
    }
}

#[test]
fn a_peer_that_cannot_read_the_names_answers_for_none_until_they_are_mended() {
    let mut fleet = at_sea("Day 1.");
    rename(&mut fleet, BASE, "log", "the old one");
    write(&mut fleet, BASE, "log", "Anew.");
    meet(&mut fleet);
    fleet.run_for(DAY);
    fleet.isolate(&[SHIP]);
    fleet.flip_a_bit(SHIP, "the old one");
    fleet.start(SHIP);
    assert_eq!(fleet.inspect(SHIP, |it| it.by_name().peek("log")), Some(Err(Rejection::NamesDamaged)));
    fleet.append(SHIP, " By its identity.");
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, SHIP), ["log: Anew.", "the old one: Day 1. By its identity."]);
    fleet.assert_promises_kept();
}

#[test]
fn a_rename_beats_a_trashing() {
    let mut fleet = at_sea("Day 1.");
    rename(&mut fleet, SHIP, "log", "kept");
    trash(&mut fleet, BASE, "log");
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, BASE), ["kept: Day 1."]);
    assert_eq!(collisions(&mut fleet, BASE), [Collided::TrashedAndKept]);
}

#[test]
fn an_emptying_waits_for_every_member_and_spares_a_document_that_one_has_edited() {
    let mut fleet = at_sea("Day 1.");
    fleet.append(SHIP, " Soundings.");
    trash(&mut fleet, BASE, "log");
    assert_eq!(file(&mut fleet, BASE, Filing::Empty { doc: None, seen: vec![] }), ["log"]);
    fleet.settle();
    assert_eq!(fleet.file(SHORE[1], Filing::Restore { doc: "log".into() }), Some(Err(Rejection::NotInTrash)));
    meet(&mut fleet);
    assert_eq!(collisions(&mut fleet, BASE), [Collided::EditedInTrash]);
    assert_eq!(file(&mut fleet, BASE, Filing::Empty { doc: None, seen: vec![] }).len(), 0);
    file(&mut fleet, BASE, Filing::Restore { doc: "log".into() });
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, MATE), ["log: Day 1. Soundings."]);
    fleet.assert_promises_kept();
}

#[test]
fn emptying_by_name_spares_an_edited_namesake() {
    let mut fleet = at_sea("Day 1.");
    fleet.append(SHIP, " Soundings.");
    trash(&mut fleet, BASE, "log");
    write(&mut fleet, BASE, "log", "Scrap.");
    trash(&mut fleet, BASE, "log");
    meet(&mut fleet);
    for left in [vec![Collided::EditedInTrash], vec![]] {
        let seen = fleet.shelves(BASE).unwrap().trash.iter().filter_map(|it| it.contents).collect();
        assert_eq!(file(&mut fleet, BASE, Filing::Empty { doc: Some("log".into()), seen }), ["log"]);
        assert_eq!(collisions(&mut fleet, BASE), left);
    }
}

#[test]
fn an_emptied_document_leaves_no_text_and_is_listed_again_for_a_removed_ships_edit() {
    let mut fleet = at_sea("Day 1. Fog.");
    fleet.append(SHIP, " Soundings.");
    leave_the_ship_behind(&mut fleet);
    trash(&mut fleet, BASE, "log");
    file(&mut fleet, BASE, Filing::Empty { doc: None, seen: vec![] });
    write(&mut fleet, BASE, "log", "Anew.");
    (0..2).for_each(|_| fleet.settle());
    assert_eq!((fleet.text(SHORE[1]), fleet.markers(SHORE[1])), (String::new(), 0));
    assert_eq!(fleet.shelves(SHORE[1]).unwrap().trash, []);
    meet(&mut fleet);
    assert!(fleet.shelves(BASE).unwrap().trash[0].is_edited);
    assert_eq!(file(&mut fleet, SHIP, Filing::Restore { doc: "log".into() }), ["log (2)"]);
    assert_eq!(list(&mut fleet, SHIP), ["log: Anew.", "log (2):  Soundings."]);
    fleet.assert_promises_kept();
}

#[test]
fn the_trash_keeps_a_document_for_thirty_days_whatever_the_clocks_say() {
    let (mut fleet, [hut]) = Fleet::with_text([0], "Day 1.");
    fleet.set_clock(hut, -400 * 86_400);
    trash(&mut fleet, hut, "log");
    fleet.settle();
    fleet.set_clock(hut, 400 * 86_400);
    for (days, text, in_trash) in [(29, "Day 1.", 1), (2, "", 0)] {
        fleet.run_for(DAY * days);
        write(&mut fleet, hut, "ice", "Floes.");
        fleet.settle();
        assert_eq!((&*fleet.text(hut), fleet.shelves(hut).unwrap().trash.len()), (text, in_trash));
    }
    fleet.expect_emptying("log");
    fleet.assert_promises_kept();
}

#[test]
fn a_revoked_peers_trashing_counts_for_nothing_and_it_is_told() {
    let mut fleet = at_sea("Day 1.");
    trash(&mut fleet, SHIP, "log");
    fleet.run_for(MOMENT);
    assert_eq!(list(&mut fleet, MATE).len(), 0);
    fleet.agree(BASE, Order::Revoke(vec![SHIP]));
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, MATE), ["log: Day 1."]);
    let [report] = &fleet.reports(SHIP)[..] else { panic!("not one report") };
    let wording = wording_of(&report.doc, report.text.clone());
    assert_eq!((report.outcome, &*wording), (Outcome::Refused, "Move log to the trash\n"));
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_with_an_empty_or_old_disk_never_answers_for_a_name_with_its_former_document() {
    for is_empty in [true, false] {
        let mut fleet = at_sea("Day 1.");
        let backup = if is_empty { Backup::default() } else { fleet.backup(SHIP) };
        rename(&mut fleet, BASE, "log", "old");
        write(&mut fleet, BASE, "log", "Anew.");
        meet(&mut fleet);
        fleet.restore_copy(SHIP, &backup);
        fleet.start(SHIP);
        fleet.run_to_the_moment(|fleet| {
            let read = fleet.inspect(SHIP, |it| (it.by_name().peek("log"), it.network().contact().len() > 1));
            let (text, has_company) = read.unwrap();
            assert!(text.as_deref() != Ok("Day 1.") || !is_empty && !has_company);
            text.as_deref() == Ok("Anew.")
        });
    }
}

#[test]
fn a_successor_takes_the_name_that_a_ship_gave_its_forebear() {
    let mut fleet = at_sea("Day 1.");
    rename(&mut fleet, SHIP, "log", "deck log");
    fleet.agree(BASE, Order::BeginAnew(Fleet::LOG.into()));
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, BASE), ["deck log: Day 1."]);
    rename(&mut fleet, BASE, &pinned("log"), "log");
    assert_eq!((list(&mut fleet, BASE), collisions(&mut fleet, BASE)), (vec!["log: Day 1.".into()], vec![]));
    fleet.assert_promises_kept();
}

#[test]
fn the_names_outlast_being_given_up_and_a_ship_is_told_of_the_rename_that_went_with_them() {
    let mut fleet = at_sea("Day 1.");
    rename(&mut fleet, BASE, "log", "old");
    rename(&mut fleet, SHIP, "log", "sea");
    let all = fleet.inspect(BASE, |it| it.names().unwrap()).unwrap();
    let names = all.iter().find(|doc| has_the_names(doc)).unwrap();
    fleet.agree(BASE, Order::BeginAnew(names.to_string()));
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, SHIP), ["old: Day 1."]);
    assert!(format!("{:?}", fleet.losses(SHIP)).contains("sea"));
    rename(&mut fleet, SHIP, "old", "older");
    meet(&mut fleet);
    assert_eq!(list(&mut fleet, BASE), ["older: Day 1."]);
    fleet.assert_promises_kept();
}

/// Seals and their answers come in just the same way, for minutes after the last key.
#[test]
fn markers_go_while_only_hidden_documents_change() {
    let (mut fleet, [base, _]) = Fleet::with_text([0, 1], "wind 40 kn");
    write(&mut fleet, base, "plan-0", "Sail.\n");
    fleet.delete(base, "40");
    let markers = |fleet: &mut Fleet| fleet.inspect(base, |it| it.listing(Fleet::LOG).unwrap().markers);
    assert_eq!(markers(&mut fleet), Some(2));
    for round in 0..30 {
        rename(&mut fleet, base, &format!("plan-{round}"), &format!("plan-{}", round + 1));
        fleet.run_for(Duration::from_secs(10));
    }
    assert_eq!(markers(&mut fleet), Some(0));
}

#[test]
fn a_protection_from_an_earlier_build_follows_no_rename_that_it_knows_by_name() {
    // Only this build adds a zero to the moves that it knows.
    for (known_moves, protected) in [(vec![], &["rules"][..]), (vec![0], &["drafts", "rules"])] {
        let mut fleet = Fleet::new(Plan::new(&[0], ""));
        fleet.settle();
        let rename = FolderMove { id: 7, from: "rules".into(), to: "drafts".into() };
        let namesakes = vec!["drafts".into()];
        let protection = Protection { folder: "rules".into(), namesakes, known_moves, ..Protection::default() };
        let add = |table, line| Rewrite { table, remove: Vec::new(), add: vec![line], names: Vec::new() };
        let rewrites = vec![add(FolderMove::TABLE, rename.line()), add(Protection::TABLE, protection.line())];
        fleet.ask(0, &Request::RewriteTables { rewrites, needs_operator: false }).unwrap().unwrap();
        let all = fleet.inspect(0, driftline_protocol::protections).unwrap();
        assert_eq!(Vec::from_iter(all.iter().map(|(it, _)| &it.folder)), protected);
    }
}
