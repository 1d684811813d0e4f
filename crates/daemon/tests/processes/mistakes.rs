//! Wrong addresses, copied folders, taken names and the wrong ticket.

use crate::council::hears_of;
use crate::fleet::join;
use crate::station::{Station, fleet, until};
use driftline::http::fleet::{Fleet, Member};
use driftline_node::Settings;
use driftline_protocol::wait::{Remedy, Work};
use rustix::process::{Signal, kill_process};
use std::process::{Command, Stdio};

async fn member(via: &Station, what: &str, is_it: impl Fn(&Member) -> bool) -> Member {
    until(what, async || via.client().get::<Fleet>("/v1/fleet").await.ok()?.members.into_iter().find(&is_it)).await
}

async fn restart_with(station: &mut Station, settings: Settings) {
    station.stop();
    station.folder.save_settings(&settings).unwrap();
    station.start().await;
}

#[tokio::test]
async fn a_ship_goes_on_dialling_an_address_that_worked_when_a_wrong_one_is_advertised() {
    let [mut ada] = fleet(["ada"], "one").await;
    let mut ship = Station::new("ship");
    let (ticket, Settings { listen, http, .. }) = (ada.says("invite"), &ship.settings);
    ship.says(&format!("join {ticket} --name ship --listen {listen} --http {http} --advertise none"));
    ship.start().await;
    member(&ship, "the ship votes", |it| it.name == "ship" && it.voter).await;

    let wrong = Some(format!("{}:17703", ada.settings.listen.ip()));
    let settings = Settings { advertise: wrong.clone(), ..ada.settings.clone() };
    restart_with(&mut ada, settings).await;
    member(&ship, "the ship reads the wrong address", |it| it.address == wrong).await;
    ship.stop();
    ship.start().await;
    ship.append("2", " two").await.unwrap();
    ada.shows("one two").await;
}

/// Runs itself again in a network namespace, where it can take the address away.
#[tokio::test]
async fn a_peer_that_starts_before_its_network_keeps_its_address_and_then_guesses_again() {
    const INSIDE: &str = "DRIFTLINE_TEST_NAMESPACE";
    if std::env::var_os(INSIDE).is_none() {
        let unshare = || Command::new("unshare");
        if !unshare().args(["-rn", "ip", "link"]).output().is_ok_and(|output| output.status.success()) {
            return eprintln!("skipped: it needs `unshare -rn` and `ip`");
        }
        let (program, this_test) = (std::env::current_exe().unwrap(), std::thread::current());
        let mut again = unshare();
        again.arg("-rn").arg(program).args(["--exact", this_test.name().unwrap()]).env(INSIDE, "1");
        let output = String::from_utf8(again.output().unwrap().stdout).unwrap();
        return assert!(output.contains("1 passed"), "{output}");
    }
    let ip = |line: &str| assert!(Command::new("ip").args(line.split(' ')).status().unwrap().success());
    ip("link set lo up");
    let mut ada = Station::new("ada");
    assert!(ada.says(&format!("init --name ada --http {}", ada.settings.http)).contains("no network yet"));
    ada.start().await;
    ip("address add 10.0.0.1/32 dev lo");
    member(&ada, "it finds its address", |it| it.local_address.as_deref() == Some("10.0.0.1:7701")).await;

    ada.stop();
    ip("address del 10.0.0.1/32 dev lo");
    ada.start().await;
    // The council has decided since the start, so it would have recorded another address by now.
    ada.says("invite");
    assert_eq!(member(&ada, "it is listed", |_| true).await.local_address.unwrap(), "10.0.0.1:7701");
    ip("address add 10.0.0.2/32 dev lo");
    member(&ada, "it finds its new address", |it| it.local_address.as_deref() == Some("10.0.0.2:7701")).await;
}

#[tokio::test]
async fn one_of_two_copies_of_a_folder_stops_correcting_the_roster_and_says_so() {
    let [ada, _bo, _cy, mut ship] = fleet(["ada", "bo", "cy", "ship"], "one").await;
    ada.says("voters ada bo cy");
    member(&ship, "the ship gives up its seat", |it| it.name == "ship" && !it.voter).await;
    ship.stop();
    let mut twin = Station::new("ship");
    assert!(Command::new("cp").arg("-a").arg(ship.folder.path()).arg(twin.folder.path()).status().unwrap().success());
    twin.folder.save_settings(&twin.settings).unwrap();
    ship.start().await;
    twin.start().await;
    let problem = until("one of them notices", async || ship.status().await.problem.or(twin.status().await.problem));
    assert!(problem.await.contains("a copy of this peer's folder is running"));
}

#[tokio::test]
async fn a_taken_name_is_a_problem_and_does_not_hold_up_a_move() {
    let [ada, _bo, mut old, mut spare] = fleet(["ada", "bo", "old", "spare"], "one").await;
    old.stop();
    ada.says("remove old");
    let settings = Settings { name: "old".into(), site: "hut".into(), ..spare.settings.clone() };
    restart_with(&mut spare, settings).await;
    member(&ada, "the site spreads without the name", |it| it.name == "spare" && it.site == "hut").await;
    let status = spare.status().await;
    assert_eq!((&*status.name, status.waits[0].remedy), ("spare", Remedy::Rename));
    assert!(status.problem.unwrap().contains("another peer is called old"));

    ada.says("retire old");
    spare.reaches("the name is its own", |status| status.name == "old" && status.problem.is_none()).await;
}

#[tokio::test]
async fn a_newcomer_joins_once_the_bearer_of_its_name_is_renamed() {
    let [ada, mut old] = fleet(["ada", "old"], "one").await;
    ada.says("voters ada");
    hears_of(&old, &["ada"]).await;
    // With the bearer off, the newcomer keeps one link throughout.
    old.stop();
    let newcomer = join("old", &ada.says("invite"), "").await;
    newcomer.reaches("it is refused", |status| status.refused).await;
    old.folder.save_settings(&Settings { name: "spare".into(), ..old.settings.clone() }).unwrap();
    old.start().await;
    newcomer.shows("one").await;
}

#[tokio::test]
async fn a_member_refuses_the_ticket_of_another_fleet() {
    let ([mut ada], [other]) = (fleet(["ada"], "one").await, fleet(["other"], "two").await);
    ada.stop();
    let contacts = ada.folder.contacts().unwrap();
    ada.refuses(&format!("join {} --find-again", other.says("invite")), "another fleet");
    assert_eq!(ada.folder.contacts().unwrap(), contacts);
}

#[tokio::test]
async fn join_catches_a_site_that_differs_from_another_only_in_case() {
    let ([ada, _vessel], bo) = (fleet(["ada", "ålesund"], "one").await, Station::new("bo"));
    let ticket = ada.says("invite");
    bo.refuses(&format!("join {ticket} --name bo --site Ålesund"), "spells that site \"ålesund\"");
    bo.says(&format!("join {ticket} --name bo --site ålesund"));
}

#[tokio::test]
async fn status_works_while_a_laptop_whose_name_has_changed_hands_holds_up_cleanup() {
    let [ada, _bo, _cy, mut met, mut spare] = fleet(["ada", "bo", "cy", "met", "spare"], "one").await;
    ada.says("voters ada bo cy");
    hears_of(&ada, &["ada", "bo", "cy"]).await;
    met.stop();
    ada.says("retire met");
    let (settings, key) = (Settings { name: "met".into(), ..spare.settings.clone() }, spare.status().await.key);
    restart_with(&mut spare, settings).await;
    member(&ada, "it has the name", |it| it.key == key && it.name == "met").await;
    spare.stop();
    ada.append("2", " two").await.unwrap();
    ada.reaches("it holds up cleanup", |status| status.blockers == ["met"]).await;
    // On a busy machine, another member may be late too for a moment.
    until("it is named", async || ada.says("status").contains("Removing met would free").then_some(())).await;
}

#[tokio::test]
async fn half_a_policy_is_not_completed_from_an_old_ledger() {
    let [ada] = fleet(["ada"], "one").await;
    ada.says("voters ada");
    ada.says("policy --remove-after 7d");
    let mut ship = Station::new("ship");
    let (ticket, Settings { listen, http, .. }) = (ada.says("invite --operator"), &ship.settings);
    ship.says(&format!("join {ticket} --name ship --listen {listen} --http {http}"));
    ship.start().await;
    ship.shows("one").await;
    ship.stop();
    ada.says("policy --never-remove");
    kill_process(ada.pid(), Signal::STOP).unwrap();
    ship.start().await;
    let asking = ship.command("policy --warn-after 1d").stdout(Stdio::null()).spawn();
    ship.reaches("it has asked", |status| status.waits.iter().any(|wait| wait.what.contains(&Work::Motion))).await;
    kill_process(ada.pid(), Signal::CONT).unwrap();
    assert!(asking.unwrap().wait().unwrap().success());
    assert!(ada.says("policy").contains("only by an operator"));
}

#[tokio::test]
async fn a_ticket_to_find_the_fleet_again_gives_a_known_member_its_new_address() {
    let [mut ada, mut ship] = fleet(["ada", "ship"], "one").await;
    ada.says("voters ada");
    hears_of(&ship, &["ada"]).await;
    ship.stop();
    ada.says("remove ship");
    let mut moved = Settings { listen: (ada.settings.listen.ip(), 17711).into(), ..ada.settings.clone() };
    moved.addresses.insert("ship".into(), format!("{}:17703", ship.settings.listen.ip()));
    restart_with(&mut ada, moved).await;
    member(&ada, "it has moved", |it| it.address.as_ref().is_some_and(|it| it.ends_with(":17711"))).await;
    ship.says(&format!("join {} --find-again", ada.says("invite")));
    ship.start().await;
    ship.append("2", " two").await.unwrap();
    ada.shows("one two").await;
}

#[tokio::test]
async fn a_request_that_was_never_put_to_the_council_is_not_said_to_be_pending() {
    let [ada, mut bo] = fleet(["ada", "bo"], "one").await;
    hears_of(&ada, &["ada", "bo"]).await;
    bo.stop();
    ada.refuses("policy --never-remove --wait 1s", "so nothing is changed");
    ada.refuses("policy --never-remove --warn-after 1d --wait 1s", "it may still agree");
}
