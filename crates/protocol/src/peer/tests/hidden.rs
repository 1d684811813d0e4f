//! Hidden documents, on real peers.

use super::*;
use crate::api::Rejection;
use crate::change::MAX_NAME_BYTES;
use crate::hidden::{Line, lines, rewrite};
use crate::naming::{Identity, seals_of};

fn companion() -> String {
    seals_of(&"n".repeat(MAX_NAME_BYTES))
}

fn replace(peer: &mut Peer, old: &[&str], new: &[&str]) {
    let (env, Replica { documents, recovery, .. }) = (&mut peer.env, &mut peer.replica);
    let (doc, new) =
        (documents.intern(env, &Identity::new(&companion(), 0)), Vec::from_iter(new.iter().map(|&it| it.into())));
    rewrite(env, documents, recovery, doc, |line| old.contains(&&*line.text), &new).unwrap();
    peer.spread_events();
}

fn set_of(peer: &mut Peer) -> Vec<Line> {
    let doc = peer.replica.documents.catalog.find(&companion()).unwrap();
    lines(&mut peer.env, &mut peer.replica.documents, doc).unwrap()
}

#[test]
fn lines_replaced_across_a_removal_make_the_exact_set_and_no_client_sees_them() {
    let mut site = Site::new(0);
    replace(&mut site.peers[0], &[], &["one", "två", "three", "four"]);
    site.run_for(Duration::from_secs(60));
    site.absent.push(2);
    replace(&mut site.peers[2], &["one", "three"], &["ship"]);
    replace(&mut site.peers[0], &["three", "four"], &["shore", "quay"]);
    site.peers[0].submit(site.now, RequestId(0), remove(2));
    site.run_for(Duration::from_secs(400));
    site.absent.clear();
    site.run_for(Duration::from_secs(400));
    assert!(site.peers[2].counts().any(|(what, _)| what == "issued again"));

    let first = set_of(&mut site.peers[0]);
    let mut texts = Vec::from_iter(first.iter().map(|line| &*line.text));
    texts.sort();
    assert_eq!(texts, ["quay", "ship", "shore", "två"]);
    for peer in &mut site.peers {
        assert_eq!(set_of(peer), first);
        let mut peer = peer.inspect().unwrap();
        assert_eq!(peer.names().unwrap(), ["log".into()]);
        assert_eq!((peer.health().documents, peer.report_count().all, peer.reports().len()), (1, 0, 0));
        assert_eq!(peer.peek(&companion()), Err(Rejection::BadName));
    }
}
