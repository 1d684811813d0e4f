//! Orders to revoke: they outlast their request, and can take a thief's guests too.

use crate::council::hears_of;
use crate::fleet::join;
use crate::station::{Station, fleet, until};

#[tokio::test]
async fn an_accepted_revocation_outlasts_its_request_and_a_restart() {
    let [mut ada, mut bo, _cy] = fleet(["ada", "bo", "cy"], "one").await;
    ada.says("voters bo");
    hears_of(&ada, &["bo"]).await;
    bo.stop();
    ada.refuses("revoke cy --wait 1s", "goes on asking");
    ada.reaches("it misses bo", |status| status.in_contact < 3).await;
    ada.refuses("revoke cy --wait 1s", "no contact with bo");
    ada.refuses("revoke ada --wait 1s", "goes on asking");
    ada.kill();
    ada.start().await;
    assert!(ada.says("status").contains("Revoke cy: The council has yet to decide"));
    bo.start().await;
    until("both are decided", async || (!ada.says("status").contains("yet to decide")).then_some(())).await;
    assert!(ada.says("members").lines().any(|line| line.starts_with("cy") && line.contains("revoked")));
    assert!(ada.says("status").contains("Revoke ada: That was not done"));
}

#[tokio::test]
async fn a_revocation_names_a_thief_s_guests_and_can_take_them_too() {
    let [ada] = fleet(["ada"], "one").await;
    ada.says("voters ada");
    let thief = join("thief", &ada.says("invite --operator"), "").await;
    thief.says("status --wait");
    let guest = join("guest", &thief.says("invite --operator"), "").await;
    guest.says("status --wait");
    let third = join("third", &guest.says("invite"), "").await;
    third.says("status --wait");
    assert!(!guest.says("revoke thief --preview").contains("still in the fleet"), "whoever gives the order is spared");
    assert!(ada.says("revoke thief").contains("still in the fleet: guest and third"));
    assert!(ada.says("revoke thief --with-invited").contains("guest and third"));
    ada.reaches("it is alone", |status| status.member_count == 1).await;
}

async fn are_decided(operator: &Station) {
    until("it is decided", async || (!operator.says("status").contains("yet to decide")).then_some(())).await;
}

#[tokio::test]
async fn a_removal_whose_answer_a_restart_has_taken_is_not_done_again() {
    let [mut ada, mut bo, cy, mut di] = fleet(["ada", "bo", "cy", "di"], "one").await;
    ada.says("voters bo");
    hears_of(&ada, &["bo"]).await;
    let before = ada.status().await.epoch;
    bo.stop();
    ada.refuses("remove cy --wait 1s", "goes on asking");
    let undecided = ada.folder.orders().unwrap().unwrap();
    bo.start().await;
    cy.reaches("it is removed, and back", |status| status.epoch == before + 2).await;
    ada.stop();
    ada.folder.save_orders(&undecided).unwrap();
    ada.start().await;
    are_decided(&ada).await;
    assert_eq!(ada.status().await.epoch, before + 2);

    // As if a wider order had been given just after the first.
    [&mut ada, &mut di].into_iter().for_each(Station::stop);
    ada.folder.save_orders(&undecided.replace(r#"["cy"]"#, r#"["cy","di"]"#).replace("[2]", "[2,3]")).unwrap();
    ada.start().await;
    are_decided(&ada).await;
    assert_eq!(ada.status().await.epoch, before + 3);
    assert!(ada.says("members").lines().any(|line| line.starts_with("di") && line.contains("removed")));
}

#[tokio::test]
async fn a_revocation_outlasts_the_removal_of_its_operator() {
    let [ada, _bo] = fleet(["ada", "bo"], "one").await;
    ada.says("voters ada");
    let mut ship = join("ship", &ada.says("invite --operator"), "").await;
    ship.says("status --wait");
    ship.stop();
    ship.start_at_sea(["ada", "bo"]).await;
    ship.refuses("revoke bo --wait 1s", "goes on asking");
    ship.stop();
    ada.says("remove ship");
    ship.start().await;
    are_decided(&ship).await;
    assert!(ada.says("members").lines().any(|line| line.starts_with("bo") && line.contains("revoked")));
}
