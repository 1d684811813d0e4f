//! Documents that a build before identities has given up.

use super::*;
use crate::naming::Identity;

#[test]
fn one_that_was_left_empty_reaches_the_peers_that_read_of_it_after_their_upgrade() {
    let mut site = Site::new(0);
    site.run_for(Duration::from_secs(60));
    site.peers[0].submit(site.now, RequestId(0), Motion::GiveUp { doc: "log".into(), read: Default::default() });
    site.run_for(Duration::from_secs(60));
    // As the conversion leaves it on a peer that had read of it before.
    let Peer { env, replica: Replica { documents, names, .. }, .. } = &mut site.peers[1];
    let doc = documents.intern(env, &Identity::recorded(names.closings().current("log")));
    documents.tamper().catalog.create(&mut env.store, doc);
    site.run_for(Duration::from_secs(120));
    for peer in &mut site.peers {
        assert_eq!(peer.inspect().unwrap().peek("log").as_deref(), Ok(""));
    }
}
