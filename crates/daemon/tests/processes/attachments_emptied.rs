//! When the bytes of attachments go, and when they must not, on real peers.

use crate::attachments::{gets, lists, make, on_disk, paths, put};
use crate::disks::start_on_a_small_volume;
use crate::fleet::join;
use crate::station::{code, fleet, until};
use driftline::attachments::{IfTaken, upload_shrunk};
use driftline_node::problem::Code;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;

#[tokio::test]
async fn an_emptying_takes_no_file_that_has_moved_out_of_its_authors_sight() {
    let [ada] = fleet(["ada"], "").await;
    let mut camp = join("camp", &ada.says("invite"), "--folders ice --metered").await;
    let (_, small, spare) = (make(&camp, "original", 50_000), make(&camp, "small", 100), make(&camp, "spare", 100));
    until("it may write", async || camp.output("append ice/log", "Day 1.").status.success().then_some(())).await;
    let [shrunk, full] = ["small", "original"].map(|it| std::fs::File::open(camp.path(it)).unwrap());
    upload_shrunk(&camp.client(), "ice/mast.jpg", shrunk, Some(full), IfTaken::Refuse).await.unwrap();
    let spare_file = put(&camp, "ice/spare", "spare", IfTaken::Refuse).await.unwrap();
    gets(&ada, "ice/mast.jpg", &small).await;
    gets(&ada, "ice/spare", &spare).await;

    camp.stop();
    ada.says("mv ice/mast.jpg archive/mast.jpg");
    camp.start_at_sea(["ada"]).await;
    camp.says("rm ice/mast.jpg ice/spare");
    camp.stop();
    camp.start().await;
    until("both are in the trash", async || (ada.says("trash").matches("ice/").count() == 2).then_some(())).await;
    ada.says("trash empty --yes");
    // That is emptied no earlier than the photograph.
    until("the spare file has gone", async || (!on_disk(&camp, &spare_file).exists()).then_some(())).await;
    ada.says("files fetch archive/mast.jpg --original --no-wait");
    lists(&ada, "archive/mast.jpg", |file| file.original.as_ref().unwrap().here).await;
}

#[tokio::test]
async fn an_emptied_file_leaves_a_camp_that_has_dropped_its_folder() {
    let [ada] = fleet(["ada"], "").await;
    let passport = make(&ada, "passport", 8_000);
    let file = put(&ada, "crew/passport.pdf", "passport", IfTaken::Refuse).await.unwrap();
    let camp = join("camp", &ada.says("invite"), "--folders ice,crew").await;
    gets(&camp, "crew/passport.pdf", &passport).await;
    camp.says("folders drop crew");
    until("it has left", async || camp.says("folders").contains("not held").then_some(())).await;
    ada.says("rm crew/passport.pdf");
    ada.says("trash empty --yes");
    for station in [&ada, &camp] {
        until("the bytes have gone", async || (!on_disk(station, &file).exists()).then_some(())).await;
    }
}

#[tokio::test]
async fn bytes_stay_while_a_member_that_is_away_could_restore_them() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "").await;
    bo.says("budget 20MB");
    let chart = make(&ada, "chart", 40_000);
    put(&ada, "ice/chart", "chart", IfTaken::Refuse).await.unwrap();
    ada.says("rm ice/chart");
    until("bo has heard", async || bo.says("trash").contains("chart").then_some(())).await;
    bo.stop();
    ada.says("trash empty --yes");
    ada.stop();
    bo.start_at_sea(["ada"]).await;
    bo.says("trash restore ice/chart");
    assert!(!lists(&bo, "ice/chart", |_| true).await.here);
    bo.stop();
    ada.start().await;
    bo.start().await;
    gets(&ada, "ice/chart", &chart).await;
    assert_eq!(paths(&ada).await, ["ice/chart"]);
}

#[tokio::test]
async fn an_upload_that_is_refused_at_its_end_leaves_nothing() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    let client = bo.client();
    let mut upload = TcpStream::connect(client.address).unwrap();
    let head = format!("host: localhost\r\nauthorization: Bearer {}\r\nconnection: close", client.token);
    write!(upload, "PUT /v1/files/manual%2Fa HTTP/1.1\r\n{head}\r\ncontent-length: 300001\r\n\r\n").unwrap();
    upload.write_all(&[0; 300_000]).unwrap();
    let stored = || std::fs::read_dir(bo.folder.path().join("attachments")).map_or(0, Iterator::count);
    until("the upload has begun", async || (stored() > 0).then_some(())).await;
    ada.says("folders protect manual --editors member:ada");
    bo.reaches("it has heard", |it| !it.protected.is_empty()).await;
    let mut answer = String::new();
    upload.write_all(&[0]).and_then(|()| upload.read_to_string(&mut answer)).unwrap();
    assert!(answer.starts_with("HTTP/1.1 403"), "{answer}");
    until("nothing is left that could be listed later", async || (stored() == 0).then_some(())).await;
}

/// It is skipped where a process may not mount a volume.
#[tokio::test]
async fn a_full_disk_lets_a_file_be_deleted_and_not_added() {
    let [mut ada] = fleet(["ada"], "").await;
    make(&ada, "radar", 100);
    let files = [put(&ada, "a", "radar", IfTaken::Refuse).await, put(&ada, "ice/b", "radar", IfTaken::Refuse).await];
    ada.stop();
    if !start_on_a_small_volume(&mut ada).await {
        return;
    }
    // Its data has been copied.
    ada.says("restore-council --reason moved --yes");
    let data = PathBuf::from(format!("/proc/{}/root{}", ada.pid().as_raw_nonzero(), ada.folder.data().display()));
    // Well within the reserve, since a peer that is just at its edge frees enough by itself.
    let free = driftline_node::platform::free_bytes(&data).unwrap();
    std::fs::write(data.join("filler"), vec![1; free as usize - (6 << 20)]).unwrap();
    let mut ids = 0..;
    until("it is full", async || ada.append(&ids.next().unwrap().to_string(), "x").await.err()).await;
    assert_eq!(code(put(&ada, "c", "radar", IfTaken::Refuse).await), Code::DiskFull);
    ada.says("rm a");
    ada.says("rm -r ice");
    ada.says("trash empty --yes");
    until("the bytes have gone", async || (!on_disk(&ada, files[0].as_ref().unwrap()).exists()).then_some(())).await;
}
