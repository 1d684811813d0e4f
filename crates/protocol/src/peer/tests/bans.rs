//! A thief that uses its seat against its own revocation.

use super::*;
use crate::council::tests::liars::{new_fence, stall_and_deny_it};
use crate::ledger::{Ban, Ledger, Standing};
use crate::peer::mail::Addressee;

const SECOND: Duration = Duration::from_secs(1);

/// The thief tells that lie to the other voters, 25 times a second.
fn is_revoked_despite(lie: fn(&Ledger, u64) -> Vec<u8>, orders: &[Motion]) -> bool {
    let mut site = Site::new(1);
    for round in 0..25 * 200 {
        let Peer { mail, network, council, .. } = &mut site.peers[ROGUE];
        for voter in [0, 1].map(PeerId) {
            mail.send(network, council.ledger(), voter, Addressee::Council, lie(council.ledger().unwrap(), round));
        }
        site.run_for(SECOND / 25);
        if round == 4 {
            (0..).zip(orders).for_each(|(id, order)| site.peers[0].submit(site.now, RequestId(id), order.clone()));
        }
    }
    site.peers[..2]
        .iter()
        .all(|peer| peer.council.ledger().unwrap().roster().iter().any(|it| it.standing == Standing::Revoked))
}

#[test]
fn a_thief_that_stalls_the_council_is_revoked_once_the_operator_insists() {
    let orders = [revoke(ROGUE as u16), Motion::Restore { reason: "theft".into() }];
    for lie in [new_fence, stall_and_deny_it] {
        assert_eq!([is_revoked_despite(lie, &orders), is_revoked_despite(lie, &orders[..1])], [true, false]);
    }
}

#[test]
#[should_panic(expected = "the thief is still a member")]
fn known_issue_a_revocation_alone_does_not_end_a_voter_that_wrecks_every_election() {
    assert!(is_revoked_despite(new_fence, &[revoke(ROGUE as u16)]), "the thief is still a member");
}

#[test]
fn only_an_operators_own_ban_shuts_a_peer_out_and_only_for_a_while() {
    for signer in [0, 1] {
        let mut site = Site::new(2);
        let Peer { bans, council, .. } = &mut site.peers[1];
        let ban = Ban::new(council.ledger().unwrap(), PeerId(0), &config(signer).secret, vec![PeerId(ROGUE as u16)], 7);
        bans.hear(site.now, council.ledger().unwrap(), &crate::store::encode(&ban));
        site.run_for(SECOND * 60);
        assert_eq!(site.peers[0].network.contact().contains(PeerId(ROGUE as u16)), signer != 0);
        site.run_for(SECOND * 400);
        assert_eq!(site.peers[0].network.contact().len(), 3);
    }
}
