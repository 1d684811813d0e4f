//! Text that comes ahead of its markers or its originals: previews, leads, and bases that come in parts.

use driftline_lab::fleet::{Crash, Crowding, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::Inspector;
use driftline_protocol::api::{Outcome, State};
use driftline_protocol::config::Thresholds;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_protocol::wait::{Cause, Work};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const STATION: usize = 0;
const CAMP: usize = 1;
const SHIP: usize = 3;
const MATE: usize = 4;
const CREW: [usize; 2] = [SHIP, MATE];
const MINUTE: Duration = Duration::from_secs(60);

/// Three voters ashore, and a ship of two whose packets cross its link one at a time.
fn fleet(text: &str) -> Fleet {
    fleet_with(text, Thresholds::TINY)
}

fn fleet_with(text: &str, thresholds: Thresholds) -> Fleet {
    let mut fleet = Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1, 2, 3, 3], text) });
    fleet.agree(STATION, Order::SetVoters(vec![0, 1, 2]));
    fleet.settle();
    fleet.crowd(3, Crowding { kbit: 22, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet
}

/// Types kilobytes that do not compress, and deletes them again.
pub fn churn(fleet: &mut Fleet, peer: usize) {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..60 {
        let noise = String::from_iter((0..70).map(|_| rng.random_range('一'..='鿿')));
        fleet.append(peer, &noise);
        fleet.delete(peer, &noise);
        fleet.run_for(Duration::from_secs(2));
    }
}

fn is_preview(fleet: &mut Fleet, peer: usize) -> bool {
    fleet.inspect(peer, |it| it.is_preview(Fleet::LOG)) == Some(true)
}

fn count(fleet: &mut Fleet, name: &str) -> u64 {
    fleet.counts().get(name).copied().unwrap_or(0)
}

/// The ship has written much on its own, and was back just long enough for all ashore to see " floe" on their leads.
fn after_a_short_contact() -> Fleet {
    let mut fleet = fleet("ice");
    fleet.isolate(&CREW);
    fleet.run_for(MINUTE);
    fleet.append(SHIP, " floe");
    churn(&mut fleet, SHIP);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| (0..3).any(|peer| fleet.text(peer).contains("floe")));
    fleet.isolate(&CREW);
    fleet.run_for(Duration::from_secs(10));
    assert!((0..3).all(|peer| is_preview(&mut fleet, peer) && fleet.text(peer).starts_with("ice floe")));
    fleet
}

fn assert_all_read(mut fleet: Fleet, text: &str, reanchored: u64) {
    fleet.heal();
    fleet.calm_weather();
    fleet.settle();
    fleet.settle();
    assert_eq!(Vec::from_iter(fleet.peers().map(|peer| fleet.text(peer))), [text; 5]);
    let report = fleet.judge();
    assert!(report.passed && report.figures.reanchored == reanchored, "{report}");
}

#[test]
fn a_ship_acknowledges_what_it_shows_before_it_has_the_markers() {
    let mut fleet = fleet("ice");
    fleet.isolate(&CREW);
    churn(&mut fleet, STATION);
    fleet.settle();
    let newest = fleet.inspect(STATION, |it| it.held());

    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(SHIP, |it| it.held()) >= newest);
    assert!(is_preview(&mut fleet, SHIP));
    assert_all_read(fleet, "ice", 0);
}

#[test]
fn shipmates_see_each_others_edits_though_the_link_drops_during_a_preview() {
    let mut fleet = fleet("ice");
    fleet.isolate(&[CAMP]);
    fleet.append(STATION, " floe");
    churn(&mut fleet, STATION);
    fleet.settle();
    // The mate types inside a word that is long gone for the gateway by the time that the preview comes.
    fleet.isolate(&[MATE]);
    fleet.insert_after(MATE, "flo", "!");
    fleet.delete(STATION, " floe");
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.run_for(MINUTE);
    fleet.append(STATION, " shelf");
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.connect(&[STATION, 2, SHIP]);
    fleet.run_to_the_moment(|fleet| fleet.text(SHIP).contains("shelf"));
    fleet.isolate(&[SHIP]);

    fleet.connect(&CREW);
    fleet.append(SHIP, ".");
    fleet.run_for(MINUTE);
    assert!(is_preview(&mut fleet, SHIP));
    assert_eq!(CREW.map(|peer| fleet.text(peer)), ["ice shelf.!"; 2]);
    assert_all_read(fleet, "ice shelf.!", 0);
}

#[test]
fn a_long_journal_on_a_preview_shows_edits_that_follow_a_gap_in_it() {
    let mut fleet = fleet("ice");
    fleet.append(STATION, " floe");
    fleet.run_to_the_moment(|fleet| fleet.text(SHIP) == "ice floe");
    fleet.isolate(&CREW);
    fleet.append(STATION, " shelf");
    churn(&mut fleet, STATION);
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));
    fleet.isolate(&CREW);

    for letter in 'A'..='Z' {
        fleet.insert_after(SHIP, "shelf", &letter.to_string());
        fleet.run_for(Duration::from_secs(1));
    }
    let text = fleet.text(SHIP);
    fleet.stop(SHIP);
    fleet.start(SHIP);
    assert_eq!(fleet.text(SHIP), text);
    assert_all_read(fleet, &text, 0);
}

/// A summary forgets the anchor of text that came and went, and so may show what the changes, taken one by one, would hide.
#[test]
fn a_long_journal_on_a_preview_takes_nothing_back_when_a_later_edit_is_hidden() {
    let (mut fleet, sledge) = (fleet_with("ice", Thresholds { lead_backlog: 60 * MINUTE, ..Thresholds::TINY }), 2);
    fleet.agree(STATION, Order::SetVoters(vec![STATION]));
    fleet.settle();
    fleet.isolate(&CREW);
    churn(&mut fleet, STATION);
    fleet.append(STATION, " floe");
    fleet.settle();
    [CAMP, sledge].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.insert_after(CAMP, "flo", "?");
    fleet.delete(CAMP, "?");
    ('A'..='Z').for_each(|letter| fleet.splice(CAMP, 0..0, &letter.to_string()));
    fleet.insert_after(sledge, "flo", "!");
    fleet.delete(STATION, " floe");
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.connect(&[STATION, SHIP]);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));

    let mut shown = String::new();
    for visitor in [CAMP, sledge] {
        fleet.isolate(&[SHIP]);
        fleet.connect(&[SHIP, visitor]);
        fleet.run_for(3 * MINUTE);
        fleet.stop(SHIP);
        fleet.start(SHIP);
        let text = fleet.text(SHIP);
        assert!(is_preview(&mut fleet, SHIP) && text.contains(&shown), "{shown:?} is now {text:?}");
        shown = text;
    }
    assert_all_read(fleet, "ZYXWVUTSRQPONMLKJIHGFEDCBAice!", 0);
}

#[test]
fn edits_on_a_lead_spread_and_keep_their_places_once_its_originals_come() {
    let mut fleet = after_a_short_contact();
    fleet.insert_after(STATION, "flo", "!");
    fleet.crash(STATION, Crash::PowerLoss);
    fleet.start(STATION);
    fleet.run_for(MINUTE);
    fleet.insert_after(CAMP, "!", "?");
    fleet.run_for(3 * MINUTE);
    assert!((0..3).all(|peer| is_preview(&mut fleet, peer) && fleet.text(peer).starts_with("ice flo!?e")));
    assert_all_read(fleet, "ice flo!?e", 0);
}

#[test]
fn no_cut_takes_an_edit_that_rests_on_a_lead() {
    let mut fleet = after_a_short_contact();
    let before = fleet.inspect(STATION, |it| it.have().clone());
    fleet.insert_after(STATION, "flo", "!");
    fleet.run_for(3 * MINUTE);
    let is_cut = fleet.inspect(CAMP, |it| !before.as_ref().unwrap().includes(&it.ledger().unwrap().newest().cut));
    assert_eq!(is_cut, Some(false));
}

#[test]
fn a_delete_on_a_lead_takes_effect_though_the_lead_dies_and_its_text_comes_back_later() {
    let mut fleet = after_a_short_contact();
    fleet.delete(STATION, "loe");
    fleet.agree(STATION, Order::Remove(CREW.to_vec()));
    fleet.settle();
    fleet.settle();
    assert!(!fleet.text(CAMP).contains(" f") && count(&mut fleet, "lead given up") > 0);

    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.peers().all(|peer| fleet.text(peer) == "ice f")));
    fleet.assert_promises_kept();
}

#[test]
fn a_delete_on_a_lead_takes_effect_though_damage_takes_the_lead() {
    let mut fleet = after_a_short_contact();
    fleet.delete(STATION, "loe");
    fleet.stop(STATION);
    assert!(fleet.damage(STATION, Harm::FlipBit, &[Region::Slot(Kind::OldCopy.slot(0))]));
    fleet.start(STATION);
    fleet.settle();
    assert!(count(&mut fleet, "delete left unfinished") > 0);

    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.peers().all(|peer| fleet.text(peer) == "ice f")));
    fleet.assert_promises_kept();
}

#[test]
fn a_delete_is_finished_though_its_target_comes_in_a_base_beneath_another_lead() {
    let (mut fleet, depot) = (after_a_short_contact(), 2);
    fleet.delete(STATION, "loe");
    fleet.run_for(15 * MINUTE);
    fleet.agree(CAMP, Order::SetVoters(vec![CAMP]));
    fleet.settle();
    assert!(fleet.text(STATION) == "ice" && count(&mut fleet, "delete left unfinished") > 0);

    fleet.isolate(&[STATION]);
    fleet.isolate(&[depot]);
    fleet.crowd(2, Crowding { kbit: 22, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.splice(depot, 0..0, "pack ");
    churn(&mut fleet, depot);
    fleet.connect(&[CAMP, SHIP, MATE]);
    fleet.run_for(10 * MINUTE);
    fleet.connect(&[STATION, depot]);
    fleet.run_to_the_moment(|fleet| fleet.inspect(STATION, |it| it.has_leads()) == Some(true));
    fleet.isolate(&[depot]);
    fleet.connect(&[STATION, CAMP]);
    fleet.run_for(MINUTE);
    assert_all_read(fleet, "pack ice f", 1);
}

#[test]
fn a_copy_that_is_pieced_together_without_its_lead_does_not_wait_for_the_originals() {
    let mut fleet = after_a_short_contact();
    fleet.stop(STATION);
    assert!(fleet.damage(STATION, Harm::FlipBit, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    fleet.start(STATION);
    fleet.settle();
    assert_all_read(fleet, "ice floe", 0);
}

#[test]
fn a_lead_whose_originals_are_destroyed_is_given_up_and_what_was_typed_on_it_is_reported() {
    let mut fleet = after_a_short_contact();
    fleet.insert_after(STATION, "i", "c");
    for peer in CREW {
        fleet.restore(peer, &Backup::default());
        fleet.start(peer);
    }
    fleet.heal();
    assert!(fleet.run_until(Fleet::is_at_rest));
    assert!(fleet.text(SHIP).starts_with("icce"));
    assert_eq!(fleet.reports(STATION).len(), 1);
    fleet.assert_promises_kept();
}

#[test]
fn a_lead_that_has_stalled_is_not_handed_back_and_forth() {
    let mut fleet = after_a_short_contact();
    // A start begins the wait afresh, so the others give up first.
    fleet.run_for(5 * MINUTE);
    fleet.crash(CAMP, Crash::Kill);
    fleet.start(CAMP);
    fleet.run_for(30 * MINUTE);
    assert!((0..3).all(|peer| !is_preview(&mut fleet, peer) && fleet.text(peer) == "ice"));
    assert_all_read(fleet, "ice floe", 0);
}

#[test]
fn a_chain_of_parts_goes_on_where_its_link_dropped() {
    let mut fleet = fleet("ice");
    // Cleanup goes as far as the camp's second absence, so the station's root is no base by itself.
    fleet.isolate(&[CAMP]);
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.isolate(&CREW);
    churn(&mut fleet, STATION);
    fleet.connect(&[STATION, CAMP, 2]);
    fleet.settle();
    fleet.stop(MATE);
    fleet.restore(SHIP, &Backup::default());
    fleet.start(SHIP);

    let before = count(&mut fleet, "part of a chain staged");
    for _ in 0..200 {
        fleet.heal();
        let staged = count(&mut fleet, "part of a chain staged");
        let has_joined = |fleet: &mut Fleet| fleet.state(SHIP) == Some(State::Member);
        fleet.run_to_the_moment(|fleet| has_joined(fleet) || count(fleet, "part of a chain staged") > staged + 8);
        if has_joined(&mut fleet) {
            break;
        }
        fleet.isolate(&CREW);
        (0..3).for_each(|peer| fleet.hint_reset(SHIP, peer));
        fleet.run_for(MINUTE);
    }
    assert_eq!(fleet.state(SHIP), Some(State::Member));
    assert!(count(&mut fleet, "part of a chain staged") > before + 20);
    fleet.start(MATE);
    assert_all_read(fleet, "ice", 0);
}

#[test]
fn a_newcomer_that_does_without_a_document_lets_go_of_its_older_preview() {
    let mut fleet = fleet("ice");
    fleet.stop(MATE);
    fleet.restore(SHIP, &Backup::default());
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.start(SHIP);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));
    fleet.isolate(&[SHIP]);
    // It forgets the root that has come, which is the part of the station's base that is damaged.
    fleet.stop(SHIP);
    fleet.start(SHIP);
    fleet.append(STATION, &" shelf".repeat(50));
    fleet.settle();

    fleet.isolate(&[STATION]);
    fleet.stop(STATION);
    fleet.damage_base(STATION, 0);
    fleet.start(STATION);
    fleet.connect(&[STATION, SHIP]);
    fleet.run_to_the_moment(|fleet| count(fleet, "joined without a document") > 0);
    assert!(!is_preview(&mut fleet, SHIP));
    fleet.start(MATE);
    fleet.assert_promises_kept();
}

#[test]
fn markers_come_from_a_parent_that_was_replaying_when_a_shipmate_brought_the_preview() {
    let mut fleet = fleet_with("ice", Thresholds { preview_markers: 0, replay_changes: 20, ..Thresholds::USUAL });
    fleet.stop(SHIP);
    fleet.isolate(&[MATE]);
    fleet.toggle_watch(MATE, Fleet::LOG, true);
    churn(&mut fleet, STATION);
    fleet.connect(&[STATION, MATE]);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, MATE));
    fleet.stop(MATE);
    fleet.isolate(&[MATE]);

    fleet.isolate(&[SHIP, CAMP]);
    fleet.start(SHIP);
    let before = fleet.inspect(SHIP, |it| it.have().clone());
    fleet.run_to_the_moment(|fleet| fleet.inspect(SHIP, |it| it.have().clone()) != before);
    fleet.connect(&CREW);
    fleet.start(MATE);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));
    fleet.run_for(3 * MINUTE);
    assert!(!is_preview(&mut fleet, SHIP));
    assert_all_read(fleet, "ice", 0);
}

#[test]
fn status_says_whom_the_markers_of_a_lead_wait_for() {
    let mut fleet = fleet("ice");
    fleet.isolate(&CREW);
    fleet.run_for(MINUTE);
    churn(&mut fleet, SHIP);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| is_preview(fleet, STATION));
    fleet.isolate(&[STATION]);
    for _lead_and_then_old_copy in 0..2 {
        fleet.run_for(8 * MINUTE);
        assert_eq!(fleet.waits(STATION, Work::Cleanup), [(Cause::OutOfContact, vec![CAMP, 2, SHIP, MATE])]);
    }
    assert_all_read(fleet, "ice", 0);
}

#[test]
fn nobody_carries_a_delete_by_the_author_of_a_lead_without_its_targets() {
    let mut fleet = fleet("ice");
    fleet.isolate(&CREW);
    fleet.run_for(MINUTE);
    churn(&mut fleet, SHIP);
    churn(&mut fleet, SHIP);
    fleet.append(SHIP, " floe shelf");
    fleet.delete(SHIP, " shelf");
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.text(STATION) == "ice floe");
    fleet.isolate(&CREW);
    fleet.agree(STATION, Order::Remove(CREW.to_vec()));
    fleet.settle();
    fleet.settle();
    assert!(!fleet.text(CAMP).contains("floe"));

    fleet.heal();
    fleet.run_to_the_moment(|fleet| {
        assert_eq!(fleet.text(SHIP), "ice floe");
        fleet.text(CAMP) == "ice floe" && !is_preview(fleet, CAMP)
    });
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_on_a_lead_stays_in_sight_though_the_preview_that_backs_it_lacks_its_anchor() {
    let mut fleet = fleet("ice");
    fleet.stop(MATE);
    fleet.isolate(&[SHIP]);
    fleet.isolate(&[STATION]);
    churn(&mut fleet, STATION);
    fleet.append(STATION, " floe");
    churn(&mut fleet, STATION);
    fleet.connect(&[STATION, SHIP]);
    fleet.run_to_the_moment(|fleet| fleet.text(SHIP).contains("floe"));
    fleet.isolate(&[SHIP]);
    fleet.insert_after(SHIP, "flo", "!");

    fleet.connect(&[STATION, CAMP, 2]);
    fleet.delete(STATION, " floe");
    fleet.settle();
    let previews = count(&mut fleet, "preview");
    fleet.hint_reset(SHIP, STATION);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| count(fleet, "preview") > previews);
    fleet.isolate(&[SHIP]);
    fleet.run_for(20 * MINUTE);
    assert!(count(&mut fleet, "lead stalled") > 0 && fleet.text(SHIP).contains('!'));
    fleet.start(MATE);
    assert_all_read(fleet, "ice!", 0);
}

#[test]
fn an_edit_on_a_lead_is_not_called_moved_if_its_carrier_had_the_originals() {
    let mut fleet = fleet("ice");
    fleet.isolate(&CREW);
    fleet.isolate(&[STATION]);
    fleet.run_for(MINUTE);
    fleet.append(SHIP, " floe");
    churn(&mut fleet, SHIP);
    // This dies beneath the lead, whose old copy must then make way for another.
    fleet.insert_after(STATION, "i", "c");
    fleet.hint_reset(SHIP, STATION);
    fleet.connect(&[STATION, SHIP]);
    fleet.run_to_the_moment(|fleet| fleet.text(STATION).contains("floe"));
    fleet.insert_after(STATION, "flo", "!");
    fleet.run_to_the_moment(|fleet| fleet.text(SHIP).contains('!'));
    fleet.isolate(&[STATION]);
    assert!(is_preview(&mut fleet, STATION));
    fleet.agree(CAMP, Order::Remove(vec![STATION, SHIP, MATE]));
    fleet.insert_after(CAMP, "e", ",");
    fleet.settle();
    fleet.settle();

    fleet.connect(&[CAMP, 2, SHIP, MATE]);
    fleet.settle();
    fleet.heal();
    assert!(fleet.run_until(Fleet::is_at_rest));
    let outcomes = Vec::from_iter(fleet.reports(STATION).iter().map(|report| report.outcome));
    assert_eq!(outcomes, [Outcome::Exact; 2]);
    fleet.assert_promises_kept();
}

#[test]
fn status_points_to_the_neighbour_whose_damage_keeps_back_the_markers() {
    let mut fleet = fleet("ice");
    fleet.isolate(&CREW);
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.stop(CAMP);
    fleet.damage_base(CAMP, 0);
    fleet.connect(&[STATION, SHIP]);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));
    fleet.isolate(&[SHIP]);
    fleet.isolate(&[CAMP]);
    fleet.start(CAMP);
    assert!(fleet.read(CAMP, Fleet::LOG).is_none());

    fleet.connect(&[CAMP, SHIP]);
    fleet.run_for(3 * MINUTE);
    assert!(fleet.waits(SHIP, Work::Delivery).contains(&(Cause::UnderWay { progress: 0 }, vec![CAMP])));
    assert_all_read(fleet, "ice", 0);
}

#[test]
fn markers_come_from_a_parent_that_was_sending_older_ones_when_a_shipmate_brought_a_newer_preview() {
    // The ship passes the newer preview on, but with so much text the parent is done before that has arrived.
    let mut rng = SmallRng::seed_from_u64(2);
    let text = String::from_iter((0..4000).map(|_| rng.random_range('一'..='鿿')));
    let mut fleet = fleet_with(&text, Thresholds { preview_markers: 0, replay_changes: 20, ..Thresholds::USUAL });
    fleet.isolate(&[MATE]);
    fleet.isolate(&[SHIP]);
    CREW.into_iter().for_each(|peer| fleet.toggle_watch(peer, Fleet::LOG, true));
    churn(&mut fleet, STATION);
    fleet.run_for(MINUTE);
    fleet.connect(&[CAMP, SHIP]);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));
    fleet.isolate(&[SHIP]);

    fleet.append(STATION, " floe");
    fleet.run_for(MINUTE / 2);
    fleet.connect(&[STATION, MATE]);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, MATE));
    fleet.stop(MATE);
    fleet.isolate(&[MATE]);
    fleet.connect(&CREW);
    fleet.start(MATE);
    fleet.run_to_the_moment(|fleet| fleet.text(SHIP).ends_with(" floe"));
    fleet.connect(&[CAMP, SHIP]);
    fleet.run_for(3 * MINUTE);
    assert!(!is_preview(&mut fleet, SHIP));
    assert_all_read(fleet, &(text + " floe"), 0);
}

#[test]
fn markers_follow_an_acknowledged_preview_though_an_absent_member_keeps_them_from_going() {
    let mut fleet = fleet("ice");
    fleet.keep_away(Some(MATE));
    fleet.isolate(&CREW);
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP) && fleet.holds_all_it_has_read(SHIP).is_some());
    assert!(fleet.run_until(Fleet::is_at_rest));
    assert!(!is_preview(&mut fleet, SHIP));
    fleet.assert_promises_kept();
}

#[test]
fn a_lead_that_a_second_claim_ends_goes_on_showing_what_the_first_made_of_it() {
    let mut fleet =
        Fleet::new(Plan { thresholds: Thresholds::TINY, audit_chance: 1.0, ..Plan::new(&[0, 1, 2, 3, 4], "old ice") });
    fleet.agree(STATION, Order::SetVoters(vec![0, 1, 2]));
    fleet.settle();
    fleet.isolate(&CREW);
    fleet.insert_after(SHIP, "old", " pack");
    fleet.run_for(MINUTE);
    fleet.isolate(&[SHIP]);
    fleet.insert_after(SHIP, " pack", "ed");
    churn(&mut fleet, SHIP);
    fleet.agree(STATION, Order::Remove(CREW.to_vec()));
    fleet.delete(STATION, "old");
    fleet.settle();
    fleet.settle();

    fleet.crowd(3, Crowding { kbit: 22, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.connect(&[STATION, SHIP]);
    fleet.run_to_the_moment(|fleet| fleet.text(STATION).contains("packed"));
    fleet.isolate(&[SHIP]);
    assert!(is_preview(&mut fleet, STATION));
    fleet.append(CAMP, &" floe".repeat(4));
    fleet.connect(&[CAMP, MATE]);
    fleet.run_for(MINUTE);
    assert_eq!(count(&mut fleet, "claim granted"), 2);
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn a_delete_on_a_lead_outlasts_a_revoked_delete_of_the_same_text() {
    let mut fleet = after_a_short_contact();
    fleet.delete(STATION, "loe");
    fleet.delete(MATE, "loe");
    fleet.run_for(20 * MINUTE);
    let has_carried = |it: &mut Inspector| it.counts().any(|(name, _)| name == "delete left unfinished");
    let (carrier, others): (Vec<_>, Vec<_>) = (0..3).partition(|&peer| fleet.inspect(peer, has_carried) == Some(true));
    fleet.isolate(&carrier);
    fleet.agree(others[0], Order::Revoke(vec![MATE]));

    // After a start it takes the lead again, which has the mate's delete.
    fleet.append(SHIP, ".");
    fleet.stop(carrier[0]);
    fleet.start(carrier[0]);
    fleet.connect(&[carrier[0], SHIP, MATE]);
    fleet.run_for(3 * MINUTE);
    assert_eq!(fleet.text(carrier[0]), "ice f.");
    fleet.heal();
    assert!(fleet.run_until(Fleet::is_at_rest));
    assert_eq!(fleet.text(CAMP), "ice f.");
    fleet.assert_promises_kept();
}

#[test]
fn status_says_why_a_preview_that_cannot_be_acknowledged_stays_one() {
    let mut fleet = fleet("ice");
    fleet.stop(MATE);
    fleet.isolate(&CREW);
    fleet.agree(STATION, Order::Remove(vec![SHIP]));
    churn(&mut fleet, STATION);
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));
    fleet.isolate(&CREW);
    fleet.start(MATE);
    fleet.run_for(3 * MINUTE);
    assert!(fleet.waits(SHIP, Work::Delivery).contains(&(Cause::NoQuorum, vec![STATION, CAMP, 2])));
    assert_all_read(fleet, "ice", 0);
}

/// Each pass is long enough for the markers of a day and a half. Two other ships keep cleanup about three days behind.
#[test]
fn a_ship_that_cleanup_has_passed_gets_a_preview_at_each_short_pass_and_its_markers_in_the_end() {
    let thresholds = Thresholds { piece_bytes: 500, lead_journal_bytes: u64::MAX, ..Thresholds::TINY };
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, thresholds, ..Plan::new(&[0, 1, 2, 3, 4, 5], "ice") });
    fleet.agree(STATION, Order::SetVoters(vec![0, 1, 2]));
    fleet.settle();
    fleet.crowd(3, Crowding { kbit: 22, queue: Duration::from_secs(2), transfers: [false; 2] });
    let is_still_a_preview = |day: usize| {
        fleet.heal();
        (3..6).for_each(|ship| fleet.isolate(&[ship]));
        churn(&mut fleet, STATION);
        fleet.run_for(MINUTE);
        fleet.connect(&[0, 1, 2, 4 + day / 2 % 2][..4 - day % 2]);
        fleet.run_for(MINUTE);
        fleet.connect(&[0, 1, 2, SHIP]);
        (0..3).for_each(|peer| fleet.hint_reset(SHIP, peer));
        fleet.run_until(|fleet| fleet.inspect(SHIP, |it| it.held()) == fleet.inspect(STATION, |it| it.held()));
        // The first days' are too short for any.
        fleet.run_for(Duration::from_secs(if day < 6 { 0 } else { 11 }));
        is_preview(&mut fleet, SHIP)
    };
    let days = Vec::from_iter((0..20).map(is_still_a_preview));
    assert!(days[..6] == [true; 6] && !days[19], "{days:?}");
    fleet.heal();
    fleet.calm_weather();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn a_lead_that_a_base_has_overtaken_is_not_fresh_and_no_backlog_keeps_it() {
    let mut fleet = fleet("ice");
    fleet.stop(MATE);
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    fleet.isolate(&[STATION, SHIP]);
    fleet.isolate(&[SHIP]);
    fleet.append(STATION, " floe");
    churn(&mut fleet, STATION);
    fleet.insert_after(CAMP, "i", "c");
    churn(&mut fleet, CAMP);
    fleet.settle();
    fleet.hint_reset(SHIP, STATION);
    fleet.connect(&[STATION, SHIP]);
    fleet.run_to_the_moment(|fleet| is_preview(fleet, SHIP));
    fleet.isolate(&[SHIP]);

    fleet.connect(&[CAMP, 2, SHIP]);
    fleet.run_to_the_moment(|fleet| fleet.inspect(SHIP, |it| it.rests_on_a_preview(Fleet::LOG)) == Some(true));
    fleet.run_for(MINUTE / 2);
    assert!(fleet.text(SHIP).starts_with("ice floe") && fleet.inspect(SHIP, |it| it.health().behind) == Some(0));
    assert_eq!(fleet.inspect(SHIP, |it| it.is_fresh(Fleet::LOG)), Some(false));

    fleet.crowd(3, Crowding { kbit: 4, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.create(CAMP, "chart");
    let mut rng = SmallRng::seed_from_u64(2);
    for _ in 0..300 {
        let chart = fleet.read(CAMP, "chart").unwrap();
        fleet.append_to(CAMP, &chart, &String::from_iter((0..100).map(|_| rng.random_range('一'..='鿿'))));
    }
    fleet.run_for(MINUTE * 3 / 4);
    assert!(fleet.inspect(SHIP, |it| it.health().behind > 0 && !it.has_leads()).unwrap());
    fleet.start(MATE);
    assert_all_read(fleet, "icce floe", 0);
}
