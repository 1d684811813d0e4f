//! Tables and the background channel, on real peers.

use super::*;
use crate::api::{Rewrite, Table};
use crate::network::background::Happening;

fn table() -> Table {
    Table { name: "stock", folder: Some("ice".into()) }
}

fn rewrite(site: &mut Site, peer: usize, remove: &[String], add: &[String]) {
    let rewrites = vec![Rewrite { table: table(), remove: remove.into(), add: add.into(), names: Vec::new() }];
    site.peers[peer].handle_request(site.now, RequestId(0), Request::RewriteTables { rewrites, needs_operator: false });
}

fn edition(peer: &mut Peer) -> u64 {
    Tables(&mut peer.inspect().unwrap()).edition()
}

#[test]
fn a_rewrite_too_large_for_one_change_reaches_every_peer_with_its_author() {
    let mut site = Site::new(0);
    assert_eq!(edition(&mut site.peers[1]), 0);
    let lines = Vec::from_iter((0..5_000).map(|number| format!("crate {number:040}")));
    rewrite(&mut site, 0, &[], &lines);
    site.run_for(Duration::from_secs(10));
    let before = edition(&mut site.peers[1]);
    rewrite(&mut site, 2, &lines[1..], &["drum".into()]);
    site.run_for(Duration::from_secs(10));

    assert!(![0, before].contains(&edition(&mut site.peers[1])));
    let mut peer = site.peers[1].inspect().unwrap();
    assert_eq!(peer.names().unwrap(), ["log".into()]);
    let mut tables = Tables(&mut peer);
    assert_eq!(Vec::from_iter(tables.held("stock").into_iter().map(|it| it.table)), [table()]);
    let found = Vec::from_iter(tables.lines(&table()).unwrap().into_iter().map(|it| (it.author, it.text)));
    assert_eq!(found, [(PeerId(0), lines[0].clone()), (PeerId(2), "drum".into())]);
}

#[test]
fn background_messages_arrive_whole_and_in_order() {
    let mut site = Site::new(0);
    site.peers.iter_mut().for_each(|peer| _ = Background::of(peer));
    let messages = [0, 1, 1_200, 65_536, 5].map(|len| Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
    let mut sender = Background::of(&mut site.peers[1]);
    let pipe = sender.neighbours().next().unwrap().pipe;
    messages.iter().for_each(|message| sender.send(pipe, message.clone()));
    site.run_for(Duration::from_secs(30));

    let (mut heard, mut left) = (Vec::new(), Vec::new());
    for happening in site.peers.iter_mut().flat_map(|peer| Background::of(peer).take_happenings()) {
        match happening {
            Happening::Heard(_, message) => heard.push(message),
            Happening::Left(_, bytes) => left.push(bytes),
        }
    }
    assert_eq!(heard, messages);
    assert_eq!(left, messages.map(|it| it.len()));
}
