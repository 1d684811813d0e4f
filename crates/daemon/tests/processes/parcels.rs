//! A camp with no network, and the files that keep it in step.

use crate::attachments::{lists, make, put};
use crate::council::hears_of;
use crate::files::{keep_a_copy, put_the_copy_back};
use crate::fleet::place;
use crate::hostile::http;
use crate::station::{Station, fleet, until};
use driftline::attachments::{self, IfTaken};
use driftline::http::documents::Created;
use driftline::http::parcels::ParcelSite;
use serde_json::Value;
use std::fs;
use std::path::PathBuf;

/// Two voters that are linked, and a camp that has lost them.
async fn base_and_camp(text: &str) -> [Station; 3] {
    let [ada, bo, mut camp] = fleet(["ada", "bo", "camp"], text).await;
    ada.says("voters ada bo");
    hears_of(&camp, &["ada", "bo"]).await;
    camp.stop();
    camp.start_at_sea(["ada", "bo"]).await;
    [ada, bo, camp]
}

/// Returns the files, in their order.
fn pack(from: &Station, to: &Station, options: &str) -> Vec<PathBuf> {
    let folder = to.path("post");
    let _none_yet = fs::remove_dir_all(&folder);
    from.says(&format!("pack --for {} {options} {}", to.settings.site, folder.display()));
    let mut files = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    files.sort();
    files
}

/// Every third parcel of all is lost.
struct Post(usize);

impl Post {
    fn exchange(&mut self, ada: &Station, camp: &Station) {
        for (from, to) in [(camp, ada), (ada, camp)] {
            let files = pack(from, to, "--max 4kB");
            let numbers = self.0..;
            self.0 += files.len();
            let arrived = files.iter().zip(numbers).filter(|(_, number)| number % 3 != 0);
            let arrived = Vec::from_iter(arrived.map(|(file, _)| file.display().to_string()));
            if !arrived.is_empty() {
                to.says(&format!("unpack {}", arrived.join(" ")));
            }
        }
    }

    async fn exchange_until(&mut self, what: &str, [ada, camp]: [&Station; 2], is_so: impl AsyncFn() -> bool) {
        until(what, async || {
            self.exchange(ada, camp);
            // Otherwise the same direction could lose its parcel every time.
            self.0 += usize::from(self.0.is_multiple_of(3));
            is_so().await.then_some(())
        })
        .await;
    }
}

async fn text(station: &Station) -> String {
    station.read("log").await.unwrap().text
}

async fn markers(station: &Station) -> u64 {
    station.read("log").await.unwrap().markers
}

async fn delete(station: &Station, words: &str) {
    let now = station.read("log").await.unwrap();
    let patches = [(now.text.find(words).unwrap(), words.len(), "")];
    let edit = serde_json::json!({"id": words, "base": now.version, "patches": patches});
    station.client().post::<Value>("/v1/docs/log/edits", &edit).await.unwrap();
}

#[tokio::test]
async fn a_camp_stays_in_step_for_a_month_by_parcels_of_which_a_third_are_lost() {
    let [ada, bo, mut camp] = base_and_camp("").await;
    let (mut post, mut expected) = (Post(0), Vec::new());
    for day in 0..30 {
        for station in [&bo, &camp] {
            let line = format!("{} on day {day}\n", station.settings.name);
            station.append(&line, &format!("{line}(draft {day} of {})\n", station.settings.name)).await.unwrap();
            delete(station, &format!("(draft {day} of {})\n", station.settings.name)).await;
            expected.push(line);
        }
        post.exchange(&ada, &camp);
        if day % 10 == 9 {
            camp.kill();
            camp.start_at_sea(["ada", "bo"]).await;
            post.exchange_until("cleanup has caught up", [&ada, &camp], async || {
                let all = [text(&ada).await, text(&bo).await, text(&camp).await];
                all.iter().all(|it| *it == all[0]) && markers(&ada).await + markers(&camp).await == 0
            })
            .await;
        }
    }
    let mut lines = Vec::from_iter(text(&camp).await.split_inclusive('\n').map(String::from));
    lines.sort();
    expected.sort();
    assert_eq!(lines, expected);
    let usage: Value = camp.client().get("/v1/fleet").await.unwrap();
    assert_eq!(usage["links"], serde_json::json!([]), "it has had no link");
}

#[tokio::test]
async fn a_pack_with_the_rest_of_a_long_document_is_not_said_to_have_no_new_text() {
    let [ada, _bo, camp] = base_and_camp("").await;
    let noise = String::from_iter((0..1000).map(|_| driftline_node::hex(&driftline_node::random::<16>())));
    camp.append("long", &noise).await.unwrap();
    pack(&camp, &ada, "--max 4kB");
    let said = camp.says(&format!("pack --for {} --max 4kB {}", ada.settings.site, ada.path("post").display()));
    assert!(said.contains("still lacks") && !said.contains("no new text"), "{said}");
}

async fn returns_from_a_removal_with(edits: usize) {
    let [ada, _bo, mut camp] = base_and_camp("wind 40").await;
    ada.says("remove camp");
    delete(&ada, " 40").await;
    until("cleanup has passed the camp", async || (markers(&ada).await == 0).then_some(())).await;
    let (client, mut expected) = (camp.client(), "wind".to_string());
    for number in 0..edits {
        let edit = serde_json::json!({"id": number.to_string(), "text": format!(" {number}")});
        client.post::<Value>("/v1/docs/log/append", &edit).await.unwrap();
        expected += &format!(" {number}");
    }
    let mut post = Post(0);
    post.exchange_until("it is admitted", [&ada, &camp], async || ada.says("members").contains("returned")).await;
    assert!(camp.says("reports").contains("return is not over"), "its edits are not home");
    camp.kill();
    camp.start_at_sea(["ada", "bo"]).await;
    post.exchange_until("its edits are home", [&ada, &camp], async || {
        let reports: Vec<Value> = camp.client().get("/v1/reports").await.unwrap();
        text(&ada).await == expected && text(&camp).await == expected && reports.len() == edits
    })
    .await;
    assert!(camp.says("reports").contains("moved"));
}

#[tokio::test]
async fn a_removed_camp_returns_by_parcel() {
    returns_from_a_removal_with(200).await;
}

#[tokio::test]
#[ignore = "it syncs the disk 10,000 times; run it after a change to parcels or to recovery"]
async fn a_removed_camp_returns_by_parcel_with_ten_thousand_edits() {
    returns_from_a_removal_with(10_000).await;
}

#[tokio::test]
async fn unpack_reads_mails_and_folders_and_names_each_file_that_it_refuses() {
    let [ada, bo, camp] = base_and_camp("calm").await;
    ada.client().put::<Created>("/v1/docs/orders", &()).await.unwrap();
    ada.says("mv orders plans");
    let noise = String::from_iter((0..200u32).map(|it| blake3::hash(&it.to_le_bytes()).to_string()));
    ada.append("noise", &noise).await.unwrap();
    ada.refuses("pack --for nowhere out", "no site called nowhere");
    ada.refuses("pack --for ada out", "own site");
    ada.refuses("pack --for camp --max 100 --text out", "takes at least");

    let files = pack(&ada, &camp, "--max 2000 --text");
    let mails = Vec::from_iter(files.iter().map(|it| fs::read_to_string(it).unwrap()));
    assert!(mails.len() > 4 && mails.iter().all(|it| it.len() <= 2000 && it.is_ascii()));
    bo.refuses(&format!("unpack {}", files[0].display()), "is for camp");
    fs::write(&files[0], &mails[0][..500]).unwrap();
    fs::write(camp.path("post/notes.txt"), "no parcel").unwrap();
    camp.refuses("unpack post/notes.txt", "not a parcel");
    camp.refuses("unpack post", &format!("{}: the parcel is damaged", files[0].file_name().unwrap().display()));
    let sites: Vec<ParcelSite> = camp.client().get("/v1/parcels").await.unwrap();
    assert!(sites[0].heard.is_some() && (1..sites[0].arriving.of).contains(&sites[0].arriving.bytes), "{sites:?}");
    assert_eq!(text(&camp).await, "calm");

    fs::write(&files[0], format!("Dear camp,\n\n{}\nAda", mails[0].replace("\r\n", "\n"))).unwrap();
    assert!(camp.says("unpack post").contains("edits to"));
    assert_eq!(text(&camp).await, format!("calm{noise}"));
    assert!(camp.read("plans").await.is_ok());
}

#[tokio::test]
async fn a_preview_goes_with_its_entry_and_a_file_when_it_is_asked_for() {
    let [ada, _bo, camp] = base_and_camp("").await;
    let (mut photo, preview) = (vec![0; 30_000], b"a thumbnail".repeat(20));
    blake3::Hasher::new().finalize_xof().fill(&mut photo);
    let headers = format!("host: localhost\r\nauthorization: Bearer {}\r\n", camp.folder.token().unwrap());
    let put = format!("PUT /v1/files/floe.jpg?preview={}", blake3::hash(&preview));
    for (line, body) in [("POST /v1/uploads", &preview), (&put, &photo)] {
        assert!(http(&camp, line, &headers, body).starts_with("HTTP/1.1 20"));
    }
    let listed = async || attachments::list(&ada.client(), None).await.unwrap().files.remove(0);

    let said = camp.says(&format!("pack --for {} {}", ada.settings.site, ada.path("post").display()));
    assert!(said.contains("leaves out the bytes of 1 attachment. A file crosses only when that site asks"), "{said}");
    assert!(ada.says("unpack post").contains("1 attachment"));
    let file = listed().await;
    assert!(file.preview.unwrap().here && !file.here);
    pack(&ada, &camp, "");
    camp.says("unpack post");
    pack(&camp, &ada, "");
    assert!(fs::read_dir(ada.path("post")).unwrap().count() == 1 && !listed().await.here);

    ada.client().post::<Value>("/v1/files/floe.jpg/fetch", &()).await.unwrap();
    Post(0).exchange_until("the file has come", [&ada, &camp], async || listed().await.here).await;
    let mut bytes = Vec::new();
    attachments::download(&ada.client(), &listed().await, &mut bytes).await.unwrap();
    assert!(bytes == photo);
    let knows = async || camp.status().await.files.is_some_and(|it| it.only_here == 0);
    Post(0).exchange_until("the camp knows that it has come", [&ada, &camp], knows).await;
}

/// A laptop that has joined and then lost the base, which is `ada`.
async fn camper(ada: &Station, name: &str, site: &str, options: &str) -> Station {
    let mut station = Station::new(name);
    station.settings.site = site.into();
    station.says(&format!("join {} {} {options}", ada.says("invite"), place(&station)));
    station.start().await;
    until("it may write", async || station.output("append ice/log", name).status.success().then_some(())).await;
    station
}

/// The laptops of one site, which from now on reach only each other.
async fn leave<const N: usize>(mut crew: [&mut Station; N], out_of_reach: &[&str]) {
    let address = |station: &Station, port| format!("{}:{port}", station.settings.listen.ip());
    let aboard = crew.each_ref().map(|it| (it.settings.name.clone(), address(it, 17702)));
    crew.iter_mut().for_each(|it| it.stop());
    for station in crew {
        let mut lost = station.settings.clone();
        lost.advertise = Some(lost.listen.to_string());
        lost.listen.set_port(17702);
        let away = out_of_reach.iter().map(|&name| (name.into(), address(station, 17703)));
        lost.addresses = away.chain(aboard.clone()).collect();
        station.folder.save_settings(&lost).unwrap();
        station.start().await;
    }
}

/// Returns what `pack` has said, and the bytes of its files.
fn carry(from: &Station, to: &Station, options: &str) -> (String, u64) {
    let _none_yet = fs::remove_dir_all(to.path("post"));
    let said = from.says(&format!("pack --for {} {options} {}", to.settings.site, to.path("post").display()));
    to.says("unpack post");
    (said, fs::read_dir(to.path("post")).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum())
}

async fn add_file(station: &Station, path: &str, size: usize) {
    make(station, "upload", size);
    put(station, path, "upload", IfTaken::Refuse).await.unwrap();
}

#[tokio::test]
async fn a_restored_laptop_is_no_copy_even_if_it_was_the_whole_council() {
    let [mut ada, mut camp] = fleet(["ada", "camp"], "").await;
    ada.says("voters ada");
    hears_of(&camp, &["ada"]).await;
    camp.stop();
    camp.start_at_sea(["ada"]).await;
    keep_a_copy(&mut ada).await;
    add_file(&camp, "ice/core.pdf", 1000).await;
    let only_here = async |count| camp.status().await.files.is_some_and(|it| it.only_here == count);
    let fetch = async |ada: &Station| {
        let asks = async || ada.output("files fetch ice/core.pdf --no-wait", "").status.success() && only_here(0).await;
        Post(0).exchange_until("the camp knows that it has come", [ada, &camp], asks).await;
    };
    fetch(&ada).await;
    put_the_copy_back(&mut ada).await;
    Post(0).exchange_until("the camp warns again", [&ada, &camp], async || only_here(1).await).await;
    fetch(&ada).await;
}

#[tokio::test]
async fn the_first_pack_and_unpack_of_a_laptop_with_fewer_folders_serve_its_shipmate() {
    let [ada] = fleet(["ada"], "").await;
    ada.says("voters ada");
    let [mut tim, mut sam] =
        [camper(&ada, "tim", "camp", "").await, camper(&ada, "sam", "camp", "--folders ice").await];
    leave([&mut tim, &mut sam], &["ada"]).await;
    assert!(tim.output("append crew/tim", "Tim is ill.").status.success());
    assert!(ada.output("append crew/bo", "Bo flies in.").status.success());
    add_file(&tim, "ice/seen", 10).await;
    lists(&sam, "ice/seen", |_| true).await;
    carry(&sam, &ada, "");
    assert!(ada.says("cat crew/tim").contains("Tim is ill."));
    carry(&ada, &sam, "");
    until("tim has the answer", async || tim.output("cat crew/bo", "").stdout.starts_with(b"Bo").then_some(())).await;
}

#[tokio::test]
async fn a_request_passes_from_a_shipmate_through_the_base_to_another_camp_and_the_file_goes_only_once() {
    let [ada] = fleet(["ada"], "").await;
    ada.says("voters ada");
    let mut north = camper(&ada, "north", "north", "").await;
    let [mut tim, mut sam] = [camper(&ada, "tim", "south", "").await, camper(&ada, "sam", "south", "").await];
    leave([&mut north], &["ada", "tim", "sam"]).await;
    leave([&mut tim, &mut sam], &["ada", "north"]).await;
    add_file(&north, "ice/scan.bin", 50_000).await;
    carry(&north, &ada, "");
    carry(&ada, &tim, "");
    lists(&sam, "ice/scan.bin", |_| true).await;
    sam.says("files fetch ice/scan.bin --no-wait");
    until("the base has heard", async || {
        carry(&tim, &ada, "");
        carry(&ada, &tim, "").0.contains("does not have them yet").then_some(())
    })
    .await;
    for (from, to) in [(&ada, &north), (&north, &ada), (&ada, &sam)] {
        carry(from, to, "--max 20kB");
    }
    lists(&sam, "ice/scan.bin", |it| it.here).await;
    lists(&tim, "ice/scan.bin", |it| it.here).await;
    carry(&tim, &ada, "");
    let (said, bytes) = carry(&ada, &sam, "--max 20kB");
    assert!(bytes < 10_000, "{said}");
}

#[tokio::test]
async fn a_file_that_is_no_longer_asked_for_leaves_the_packs_and_no_mail_passes_8_mib() {
    let [ada, _bo, camp] = base_and_camp("").await;
    add_file(&ada, "radar.bin", 9 << 20).await;
    carry(&ada, &camp, "");
    camp.says("files fetch radar.bin --no-wait");
    carry(&camp, &ada, "");
    let sizes = Vec::from_iter(pack(&ada, &camp, "--text").iter().map(|it| it.metadata().unwrap().len()));
    assert!(sizes.iter().sum::<u64>() > 9 << 20 && sizes.iter().all(|&it| it <= 8 << 20), "{sizes:?}");
    camp.says("files fetch radar.bin --cancel");
    carry(&camp, &ada, "");
    let (said, bytes) = carry(&ada, &camp, "");
    assert!(bytes < 10_000, "{said}");
}
