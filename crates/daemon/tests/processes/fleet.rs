//! Peers join, edit, leave and return, as real processes.

use crate::station::{Station, code, fleet, until};
use driftline::http::documents::Saved;
use driftline::http::fleet::Fleet;
use driftline::http::reports::Report;
use driftline::http::status::Status;
use driftline_node::problem::Code;
use driftline_protocol::api::{Outcome, Reach, State};
use driftline_protocol::wait::Work;
use rustix::process::Signal;
use serde_json::json;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

pub fn place(station: &Station) -> String {
    let it = &station.settings;
    format!("--name {} --site {} --listen {} --http {}", it.name, it.site, it.listen, it.http)
}

pub async fn join(name: &str, ticket: &str, flags: &str) -> Station {
    let mut station = Station::new(name);
    station.says(&format!("join {ticket} {} {flags}", place(&station)));
    station.start().await;
    station
}

#[tokio::test]
async fn a_ship_joins_with_one_ticket_and_only_dials_out() {
    let mut ada = Station::new("ada");
    ada.refuses("status", "driftline init");
    ada.says(&format!("init {}", place(&ada)));
    ada.start().await;
    assert!(ada.output("append log", "wind 40 kn\n").status.success());
    fs::create_dir_all(ada.path("in/ice")).unwrap();
    fs::write(ada.path("in/ice/core 7.md"), "Ålesund 🐧\r\n").unwrap();
    ada.says("import in");
    ada.says("import in");

    let bo = join("bo", &ada.says("invite"), "--advertise none").await;
    assert!(bo.says("status --wait").contains("bo at bo is a member"));
    assert_eq!(bo.says("cat log"), "wind 40 kn\n");
    assert!(bo.says("ls").contains("ice/core 7.md") && bo.says("search åLESUND").contains("ice/core 7.md"));
    bo.says("export out");
    assert_eq!(fs::read_to_string(bo.path("out/ice/core 7.md")).unwrap(), "Ålesund 🐧\r\n");

    ada.kill();
    assert!(bo.output("append log", "whales").status.success());
    assert_eq!(bo.status().await.reach, Reach::ThisPeer);
    ada.start().await;
    ada.shows("wind 40 kn\nwhales").await;
    bo.reaches("everyone has the edit", |status| status.reach == Reach::Everyone).await;
    assert!(bo.says("status").contains("Every member has them"));

    fs::write(ada.path("in/ice/core 7.md"), "Åland").unwrap();
    ada.says("import in");
    assert_eq!(ada.read("ice/core 7.md").await.unwrap().text, "Åland");
}

#[tokio::test]
async fn a_newcomer_reads_while_the_voters_are_off_and_its_ticket_serves_nobody_else() {
    let [ada, mut bo] = fleet(["ada", "bo"], "wind").await;
    ada.says("voters bo");
    bo.stop();
    let ticket = ada.says("invite");
    let mut cy = join("cy", &ticket, "").await;
    cy.shows("wind").await;
    ada.append("1", " 40 kn").await.unwrap();
    cy.shows("wind 40 kn").await;
    assert_eq!(code(cy.append("2", "!").await), Code::Joining);

    let [stranger] = fleet(["stranger"], "other").await;
    cy.stop();
    cy.refuses(&format!("join {}", stranger.says("invite").trim()), "another fleet");
    cy.start().await;

    let second = join("di", &ticket, "").await;
    second.refuses("status --wait", "used up");
    assert_eq!(code(second.read("log").await), Code::Joining);

    bo.start().await;
    cy.reaches("it is admitted", |status| status.state == State::Member).await;
    cy.append("2", "!").await.unwrap();
    bo.shows("wind 40 kn!").await;
}

#[tokio::test]
async fn tickets_run_out_and_expire_and_only_operators_change_the_roster() {
    let [ada] = fleet(["ada"], "secret").await;
    let (once, brief) = (ada.says("invite"), ada.says("invite --expires 0s"));
    let bo = join("bo", &once, "").await;
    bo.shows("secret").await;
    for command in ["invite", "remove ada", "revoke ada", "voters bo", "policy --never-remove"] {
        bo.refuses(command, "only an operator");
    }
    ada.refuses("remove nobody", "no member \"nobody\"");
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    for ticket in [once, brief] {
        let mut cy = join("cy", &ticket, "").await;
        let status = cy.reaches("it is refused", |status| status.problem.is_some()).await;
        assert!(status.problem.unwrap().contains("expired or used up"));
        cy.refuses("status --wait", "expired or used up");
        assert_eq!((status.state, status.documents, status.member_count), (State::Joining, 0, 0));
        cy.stop();
    }
    assert_eq!(ada.status().await.member_count, 2);
}

#[tokio::test]
async fn a_retired_laptops_name_goes_to_its_successor() {
    let [ada, _bo, cy] = fleet(["ada", "bo", "cy"], "one").await;
    assert!(ada.says("retire cy --reason sold").contains("has retired cy"));
    cy.reaches("it knows", |status| status.state == State::Retired).await;
    assert!(cy.says("status").contains("was retired by ada"));
    assert_eq!(code(cy.append("2", "!").await), Code::Revoked);

    let successor = join("cy", &ada.says("invite"), "").await;
    successor.shows("one").await;
    assert_eq!(successor.status().await.member_count, 3);
}

#[tokio::test]
async fn a_revoked_key_is_told_why_and_gets_nothing_more() {
    let [ada, bo, cy] = fleet(["ada", "bo", "cy"], "one").await;
    ada.says("revoke cy --reason stolen");
    bo.reaches("it has read the revocation", |status| status.member_count == 2).await;
    ada.append("2", " two").await.unwrap();
    cy.reaches("it knows", |status| status.state == State::Revoked).await;
    assert!(cy.says("status").contains("(stolen)"));
    assert_eq!(code(cy.append("3", "!").await), Code::Revoked);
    ada.reaches("every member has the edit", |status| status.reach == Reach::Everyone).await;
    assert_eq!(cy.read("log").await.unwrap().text, "one");
}

#[tokio::test]
async fn a_silent_member_is_named_removed_and_told_what_became_of_its_edit() {
    let [ada, bo, mut ship] = fleet(["ada", "bo", "ship"], "wind 40 kn").await;
    ada.reaches("everyone holds the text", |status| status.reach == Reach::Everyone).await;
    ship.stop();
    ship.start_at_sea(["ada", "bo"]).await;
    let edit = |id: &str, patch| json!({"id": id, "patches": [patch]});
    ship.client().post::<Saved>("/v1/docs/log/edits", &edit("gusts", json!([7, 0, "+"]))).await.unwrap();
    ada.client().post::<Saved>("/v1/docs/log/edits", &edit("calm", json!([4, 3, ""]))).await.unwrap();
    assert_eq!(ada.reaches("the ship alone is named", |status| status.blockers == ["ship"]).await.markers, 3);
    let status = ada.says("status");
    assert!(status.contains("Held up by ship") && status.contains("would free about 3 markers"), "{status}");

    ada.says("remove ship --reason sailed");
    assert!(bo.says("members").contains("ship"));
    ada.reaches("the markers are gone", |status| status.markers == 0).await;
    ship.stop();
    ship.start().await;
    ada.shows("wind+ kn").await;
    let reports = until("it reports", async || {
        ship.client().get::<Vec<Report>>("/v1/reports").await.ok().filter(|reports| !reports.is_empty())
    });
    let reports = reports.await.into_iter().map(|report| (report.id, report.outcome, report.text, report.position));
    assert_eq!(reports.collect::<Vec<_>>(), [("gusts".into(), Outcome::Moved, "+".into(), Some(4))]);
    assert!(ship.says("reports").contains("moved"));
}

#[tokio::test]
async fn a_report_points_at_what_is_left_of_its_text() {
    let [ada, bo, mut ship] = fleet(["ada", "bo", "ship"], "wind").await;
    ada.reaches("everyone holds the text", |status| status.reach == Reach::Everyone).await;
    ship.stop();
    ship.start_at_sea(["ada", "bo"]).await;
    ship.append("gusts", " gusting 40 kn").await.unwrap();
    ada.says("remove ship");
    bo.reaches("it has read the removal", |status| status.member_count == 2).await;
    ship.stop();
    ship.start().await;
    ada.shows("wind gusting 40 kn").await;
    let report = async || ship.client().get::<Vec<Report>>("/v1/reports").await.ok()?.pop();
    assert_eq!(until("it reports", report).await.position, Some(4));

    let edit = json!({"id": "2", "patches": [[4, 9, ""], [0, 0, "strong "]]});
    ada.client().post::<Saved>("/v1/docs/log/edits", &edit).await.unwrap();
    ship.shows("strong wind40 kn").await;
    ship.reaches("the markers are gone", |status| status.markers == 0).await;
    let report = report().await.unwrap();
    assert_eq!((report.position, report.stretches), (Some(11), vec![(11, 16)]));
}

/// A restarted voter in a council of three must hear from both others, so here there is no council to name anyone.
#[tokio::test]
async fn a_silent_voter_is_named_even_when_the_council_waits_for_it() {
    let mut stations = fleet(["ada", "bo", "ship"], "wind 40 kn").await;
    stations.iter_mut().for_each(Station::stop);
    let [ada, bo, ship] = &mut stations;
    ada.start().await;
    bo.start().await;
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "2", "patches": [[4, 3, ""]]})).await.unwrap();
    assert_eq!(ada.reaches("the ship alone is named", |status| status.blockers == ["ship"]).await.markers, 3);
    let is_named = async || ada.says("status").contains("must hear from ship before it votes").then_some(());
    until("it waits for the ship alone", is_named).await;
    ship.start().await;
    ada.reaches("the markers are gone", |status| status.markers == 0 && status.blockers.is_empty()).await;
}

#[tokio::test]
async fn a_member_that_is_back_is_not_named_for_want_of_a_council() {
    let [mut ada, mut bo, mut ship] = fleet(["ada", "bo", "ship"], "wind 40 kn").await;
    ada.reaches("all have it", |status| status.reach == Reach::Everyone).await;
    bo.stop();
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "2", "patches": [[4, 3, ""]]})).await.unwrap();
    ada.reaches("bo is named", |status| status.blockers == ["bo"]).await;
    ada.stop();
    ship.stop();
    ada.start().await;
    bo.start().await;
    ada.reaches("the ship alone is named", |status| status.blockers == ["ship"]).await;
}

#[tokio::test]
async fn a_lost_council_is_restored_and_cleanup_still_waits_for_everyone() {
    let [ada, mut bo, mut cy] = fleet(["ada", "bo", "cy"], "wind 40 kn").await;
    ada.reaches("everyone holds the text", |status| status.reach == Reach::Everyone).await;
    ada.refuses("restore-council --reason test --yes", "still works");
    bo.kill();
    cy.kill();
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "2", "patches": [[4, 6, ""]]})).await.unwrap();
    ada.reaches("it misses them", |status| status.in_contact == 1).await;
    ada.refuses("voters ada --wait 1s", "no contact with bo and cy");
    ada.refuses("restore-council --reason fire", "--yes");
    ada.says("restore-council --reason fire --yes");
    assert_eq!(ada.reaches("they are named", |status| status.blockers.len() == 2).await.markers, 6);
    ada.says("revoke bo cy");
    ada.reaches("the markers are gone", |status| status.markers == 0).await;
}

#[tokio::test]
async fn a_newcomer_waits_for_a_contact_that_has_not_heard_of_its_ticket() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    ada.says("voters ada");
    until("it is the only voter", async || {
        let fleet: Fleet = bo.client().get("/v1/fleet").await.ok()?;
        (fleet.members.iter().filter(|member| member.voter).count() == 1).then_some(())
    })
    .await;
    bo.stop();
    let ticket = ada.says("invite");
    ada.stop();
    bo.start().await;

    let cy = join("cy", &ticket, "").await;
    let status = cy.reaches("it is turned away", |status| status.problem.is_some()).await;
    assert!(!status.refused && status.problem.unwrap().contains("has not heard of the ticket yet"));
    ada.start().await;
    cy.shows("one").await;
    assert_eq!(cy.status().await.problem, None);
}

fn copy_over(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status().unwrap().success());
}

#[tokio::test]
async fn a_founder_restored_to_before_anyone_joined_decides_nothing_and_finds_its_fleet_again() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    copy_over(ada.folder.path(), &ada.path("backup"));
    ada.start().await;
    let bo = join("bo", &ada.says("invite --operator"), "").await;
    ada.append("2", " two").await.unwrap();
    bo.shows("one two").await;
    let ticket = bo.says("invite");
    until("both vote", async || {
        let fleet: Fleet = bo.client().get("/v1/fleet").await.ok()?;
        fleet.members.iter().all(|member| member.voter).then_some(())
    })
    .await;

    ada.stop();
    copy_over(&ada.path("backup"), ada.folder.path());
    // Or bo would dial it, and prove its admission.
    ada.start_at_sea([]).await;
    ada.append("3", "!").await.unwrap();
    let status = ada.reaches("it doubts its disk", |status| status.problem.is_some()).await;
    assert!(!status.confirmed && status.problem.unwrap().contains("its data is a copy"));
    ada.refuses("invite --wait 1s", "restore-council");

    ada.stop();
    ada.refuses(&format!("join {ticket}"), "already holds a member");
    ada.says(&format!("join {ticket} --find-again"));
    ada.start_at_sea([]).await;
    let has_all = |text: &String| text.len() == "one two!".len();
    let text = until("it arrives", async || bo.read("log").await.ok().map(|doc| doc.text).filter(has_all)).await;
    ada.shows(&text).await;
    ada.reaches("all is well", |status| status.reach == Reach::Everyone && status.problem.is_none()).await;
}

#[tokio::test]
async fn a_folder_from_just_after_init_keeps_the_contacts_that_it_is_given() {
    let ([mut ada], [bo]) = (fleet(["ada"], "one").await, fleet(["bo"], "two").await);
    ada.stop();
    ada.folder.save_contacts(&Default::default()).unwrap();
    ada.says(&format!("join {} --find-again", bo.says("invite")));
    ada.start().await;
    ada.append("2", "!").await.unwrap();
    assert!(ada.folder.contacts().unwrap().peers.iter().any(|contact| contact.name == "bo"));
}

#[tokio::test]
async fn a_fleet_of_one_goes_on_from_a_backup_once_its_operator_says_so() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    let (data, original) = (ada.folder.data(), ada.path("original"));
    fs::rename(&data, &original).unwrap();
    copy_over(&original, &data);
    for _the_original_is_old_by_the_second_time in 0..2 {
        ada.start().await;
        ada.reaches("it doubts its disk", |status| status.problem.is_some()).await;
        ada.says("restore-council --reason restored --yes");
        ada.stop();
        ada.start().await;
        ada.says("invite");
        ada.stop();
        let _ = fs::remove_dir_all(&data).and(fs::rename(&original, &data));
    }
}

#[tokio::test]
async fn a_thief_who_renames_the_laptop_escapes_no_revocation_and_turns_none_on_another() {
    let [ada, bo, _cy, mut old] = fleet(["ada", "bo", "cy", "old"], "one").await;
    old.stop();
    ada.says("retire old");
    let mut thief = join("old", &ada.says("invite"), "").await;
    thief.shows("one").await;
    let key = thief.status().await.key;
    thief.stop();
    thief.settings.name = bo.status().await.key;
    assert!(thief.folder.save_settings(&thief.settings).is_err());
    (thief.settings.name, thief.settings.site) = ("hut".into(), "cy".into());
    thief.folder.save_settings(&thief.settings).unwrap();
    thief.start().await;
    until("it is renamed", async || ada.says("members").contains("hut").then_some(())).await;

    for command in ["revoke old", "retire old", "remove old", "revoke --site old"] {
        ada.refuses(command, &key);
    }
    assert!(ada.says(&format!("revoke --site old {key}")).contains("has revoked old and hut"));
}

#[tokio::test]
async fn an_operator_with_an_old_roster_is_not_told_that_the_wrong_laptop_is_revoked() {
    let [ada, mut old] = fleet(["ada", "old"], "one").await;
    ada.says("voters ada");
    let mut op = join("op", &ada.says("invite --operator"), "").await;
    op.shows("one").await;
    ada.says("retire old");
    op.reaches("it has read of that", |status| status.member_count == 2).await;
    [&mut op, &mut old].into_iter().for_each(Station::stop);
    let heir = join("old", &ada.says("invite"), "").await;
    heir.shows("one").await;
    let key = heir.status().await.key;
    [&heir, &ada].into_iter().for_each(|it| rustix::process::kill_process(it.pid(), Signal::STOP).unwrap());

    op.start().await;
    let asking = op.command("revoke old").stderr(Stdio::piped()).spawn().unwrap();
    let is_asking = |status: &Status| status.waits.iter().any(|wait| wait.what.contains(&Work::Motion));
    op.reaches("it waits for the council", is_asking).await;
    [&heir, &ada].into_iter().for_each(|it| rustix::process::kill_process(it.pid(), Signal::CONT).unwrap());
    let answer = asking.wait_with_output().unwrap();
    assert!(!answer.status.success() && String::from_utf8_lossy(&answer.stderr).contains(&key), "{answer:?}");
}

#[tokio::test]
async fn an_operator_with_an_old_roster_names_the_present_bearer_as_a_voter() {
    let [ada, mut old] = fleet(["ada", "old"], "one").await;
    ada.says("voters ada");
    let mut op = join("op", &ada.says("invite --operator"), "").await;
    op.shows("one").await;
    ada.says("retire old");
    op.reaches("it has read of that", |status| status.member_count == 2).await;
    [&mut op, &mut old].into_iter().for_each(Station::stop);
    let heir = join("old", &ada.says("invite"), "").await;
    heir.shows("one").await;
    [&heir, &ada].into_iter().for_each(|it| rustix::process::kill_process(it.pid(), Signal::STOP).unwrap());

    op.start().await;
    let asking = op.command("voters ada old --wait 2m").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let is_asking = |status: &Status| status.waits.iter().any(|wait| wait.what.contains(&Work::Motion));
    op.reaches("it waits for the council", is_asking).await;
    [&heir, &ada].into_iter().for_each(|it| rustix::process::kill_process(it.pid(), Signal::CONT).unwrap());
    let answer = asking.wait_with_output().unwrap();
    assert!(answer.status.success(), "{answer:?}");
    until("the heir is named", async || {
        ada.client().get::<Fleet>("/v1/fleet").await.ok().filter(|it| it.council.named.contains(&"old".into()))
    })
    .await;
}

#[tokio::test]
async fn a_newcomer_whose_ticket_names_only_a_retired_laptop_is_told_to_get_another() {
    let [ada] = fleet(["ada"], "one").await;
    let ticket = ada.says("invite --uses 2 --operator");
    let bo = join("bo", &ticket, "").await;
    bo.shows("one").await;
    until("it is retired", async || {
        bo.output("retire ada", "");
        (ada.status().await.state == State::Retired).then_some(())
    })
    .await;
    let mut cy = join("cy", &ticket, "").await;
    cy.reaches("it says so", |status| status.waits.iter().any(|wait| wait.advice.contains("a new ticket"))).await;
    cy.stop();
    cy.says(&format!("join {} {}", bo.says("invite"), place(&cy)));
    cy.start().await;
    cy.shows("one").await;
}

#[tokio::test]
async fn the_briefest_contact_is_remembered() {
    let [ada] = fleet(["ada"], "one").await;
    ada.says("voters ada");
    let bo = join("bo", &ada.says("invite"), "").await;
    bo.reaches("it is in contact", |status| status.in_contact == 2).await;
    rustix::process::kill_process(ada.pid(), Signal::TERM).unwrap();
    bo.reaches("it is alone", |status| status.in_contact == 1).await;
    let fleet: Fleet = serde_json::from_str(&bo.says("members --json")).unwrap();
    assert!(fleet.members.iter().all(|member| member.last_contact.is_some()));
}

#[tokio::test]
async fn markers_that_only_await_a_compaction_are_not_shown_as_kept() {
    let [ada, _bo] = fleet(["ada", "bo"], "wind 40 kn").await;
    let edit = async |id: String, patch| {
        ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": id, "patches": [patch]})).await.unwrap();
        ada.client().get::<Status>("/v1/status").await.unwrap()
    };
    assert_eq!(edit("calm".into(), json!([4, 3, ""])).await.markers_in_documents, 3);
    // Steady typing puts the compaction off. If a busy machine lets one through, it takes new markers.
    let keys = std::cell::Cell::new(0);
    let next_id = || keys.replace(keys.get() + 1).to_string();
    // Not `until`, whose growing pauses would let every compaction through.
    let typing = async {
        loop {
            let status = edit(next_id(), json!([0, 0, "..."])).await;
            if status.markers < 3 {
                edit(next_id(), json!([0, 3, ""])).await;
            } else if status.markers_in_documents == 0 {
                return;
            }
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    let ended = tokio::time::timeout(std::time::Duration::from_secs(120), typing).await;
    ended.expect("cleanup discards markers that the disk still has");
}

#[tokio::test]
async fn the_time_that_cleanup_has_waited_goes_on_rising_without_a_council() {
    let [ada, mut bo, mut ship] = fleet(["ada", "bo", "ship"], "wind 40 kn").await;
    ada.says("voters ada bo");
    ada.reaches("all have it", |status| status.reach == Reach::Everyone).await;
    ship.stop();
    ada.append("2", ", rising").await.unwrap();
    ada.reaches("the ship is named", |status| status.blockers == ["ship"]).await;
    bo.stop();
    let headers = format!("host: localhost\r\nauthorization: Bearer {}\r\n", ada.folder.token().unwrap());
    let blocked_seconds = || -> u64 {
        let metrics = crate::hostile::http(&ada, "GET /metrics", &headers, b"");
        metrics.lines().find_map(|line| line.strip_prefix("driftline_blocked_seconds ")?.parse().ok()).unwrap()
    };
    let first = blocked_seconds();
    until("it has risen", async || (blocked_seconds() > first + 30).then_some(())).await;
}

#[tokio::test]
async fn an_invitation_that_is_asked_for_as_the_link_drops_still_makes_a_ticket() {
    let [ada, bo] = fleet(["ada", "bo"], "wind").await;
    ada.says("voters bo");
    crate::council::hears_of(&ada, &["bo"]).await;
    rustix::process::kill_process(bo.pid(), Signal::STOP).unwrap();
    join("cy", &ada.says("invite --wait 60s"), "").await.shows("wind").await;
}

#[tokio::test]
async fn metrics_name_a_silent_site() {
    let [ada, mut bo] = fleet(["ada", "b\"o"], "one").await;
    let headers = format!("host: localhost\r\nauthorization: Bearer {}\r\n", ada.client().token);
    let value = |name: &str| {
        let metrics = crate::hostile::http(&ada, "GET /metrics", &headers, b"");
        metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok()).expect(&metrics)
    };
    until("it is in contact", async || (value(r#"driftline_site_in_contact{site="b\"o"}"#) == 1).then_some(())).await;
    bo.kill();
    until("it is silent", async || (value(r#"driftline_site_silent_seconds{site="b\"o"}"#) > 0).then_some(())).await;
    assert_eq!(value(r#"driftline_site_in_contact{site="b\"o"}"#), 0);
    assert_eq!(value(r#"driftline_site_silent_seconds{site="ada"}"#), 0);
}
