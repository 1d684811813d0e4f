//! A member that can only read, and one whose changed program writes all the same.

use super::*;
use crate::ledger::Rights;
use driftline_text::Splice;

fn site_with_a_reader() -> (Site, usize) {
    let (mut site, invitation) = (Site::new(0), Invitation([7; 16]));
    let (ticket, asked, expires) = (invitation.into(), Wall::default(), Duration::from_secs(3600));
    let invite = Motion::Invite { ticket, uses: 1, asked, expires, rights: Rights::Read };
    site.peers[0].submit(site.now, RequestId(0), invite);
    site.run_for(Duration::from_secs(30));
    let reader = site.add_newcomer(Some(invitation));
    site.run_for(Duration::from_secs(90));
    assert_eq!(site.peers[reader].inspect().unwrap().peek("log").unwrap(), "ice");
    (site, reader)
}

#[test]
fn what_a_reader_writes_reaches_nobody_and_holds_up_no_cleanup() {
    let (mut site, reader) = site_with_a_reader();
    let Peer { env, replica: Replica { documents, recovery, .. }, .. } = &mut site.peers[reader];
    let doc = documents.catalog.find("log").unwrap();
    let graffiti = || vec![Splice { position: 3, deleted: 0, inserted: " GRAFFITI".into() }].into();
    assert_eq!(recovery.issue(env, documents, doc, graffiti(), None).err(), Some(crate::api::Rejection::ReadOnly));
    crate::documents::forget_readers(documents);
    recovery.issue(env, documents, doc, graffiti(), None).unwrap();
    site.peers[reader].spread_events();

    let patches = vec![Splice { position: 0, deleted: 1, inserted: "a".into() }];
    let edit = Request::Edit { doc: "log".into(), id: "a".into(), base: None, patches };
    site.peers[0].handle_request(site.now, RequestId(1), edit);
    site.run_for(Duration::from_secs(400));
    assert!(site.peers.iter().any(|peer| peer.counts().any(|(what, _)| what == "change by a reader")));
    for peer in &mut site.peers[..reader] {
        let ledger = peer.council.ledger().unwrap();
        assert!(
            ledger.stable().cut == ledger.newest().cut && ledger.stable().cut.includes(peer.replica.documents.have())
        );
        assert_eq!(peer.inspect().unwrap().peek("log").unwrap(), "ace");
    }
}
