//! Tells every member in contact that one of them has more edits than its processor can take.
//!
//! Each peer tells each neighbour of one such member on its own side of their link. The tree has no cycle, so the word ends
//! with its cause. It counts only while its link is heard, so a peer that is out of contact is never held up by it.

use super::links::Link;
use super::neighbours::Neighbours;
use super::overlay::News;
use crate::identity::PeerId;
use crate::time::Time;
use std::time::Duration;

/// While the word stands, it is repeated so that no link is quiet for so long.
const LAPSES_IN: Duration = Duration::from_secs(10);
const REPEAT_EVERY: Duration = Duration::from_secs(3);

fn heard(now: Time, link: &Link) -> Option<PeerId> {
    link.overloaded.filter(|_| link.peer.is_some() && now - link.session.heard_at() < LAPSES_IN + link.session.lag())
}

fn own(neighbours: &Neighbours) -> Option<PeerId> {
    neighbours.topology.me().filter(|_| neighbours.is_overloaded)
}

/// One member in contact that is overloaded, if any is.
pub fn anyone(now: Time, neighbours: &Neighbours) -> Option<PeerId> {
    own(neighbours).or_else(|| neighbours.links.iter().find_map(|link| heard(now, link)))
}

/// Tells each neighbour whose idea of it is out of date. Returns when to call again.
pub fn spread(now: Time, neighbours: &mut Neighbours) -> Time {
    let own = own(neighbours);
    let sources = Vec::from_iter(neighbours.links.iter().filter_map(|link| Some((link.id, heard(now, link)?))).take(2));
    for link in neighbours.links.iter_mut().filter(|link| link.is_in_tree()) {
        let word = own.or(sources.iter().find(|&&(from, _)| from != link.id).map(|&(_, who)| who));
        let (told, told_at) = link.news_sent.overloaded;
        if told != word || (word.is_some() && now >= told_at + REPEAT_EVERY) {
            link.news_sent.overloaded = (word, now);
            link.tell(&News::Overloaded(word), &mut neighbours.traffic);
        }
    }
    if own.is_some() || !sources.is_empty() { now + REPEAT_EVERY } else { Time::NEVER }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;
    use crate::ledger::tests::{found, profile};
    use crate::network::{Network, share_overload};

    #[test]
    fn the_word_reaches_all_in_contact_and_ends_with_its_cause_or_with_the_contact() {
        let (mut now, ledger) = (Time::default(), found(5));
        let keys = Vec::from_iter((0..5).map(|number| profile(number).key));
        let mut peers = Vec::from_iter((0..5).map(|it| Network::new(&Config::new(profile(it)), it.into(), now)));
        peers.iter_mut().for_each(|peer| peer.set_roster(now, ledger.roster()));
        let mut held_up_after_a_while = |overloaded: Option<usize>, cut_off: Option<usize>| {
            let mut held_up = [false; 5];
            for at in (0..5).cycle().take(12_000) {
                now = now + Duration::from_millis(5);
                let mut packets = Vec::new();
                peers[at].advance(now);
                while peers[at].next_event().is_some() {}
                peers[at].transmit(now, |to, bytes| packets.push((keys.iter().position(|&it| it == to), bytes)));
                for (to, bytes) in packets.into_iter().filter(|(to, _)| ![*to, Some(at)].contains(&cut_off)) {
                    peers[to.unwrap()].handle_packet(now, keys[at], &bytes);
                }
                held_up[at] = share_overload(&mut peers[at], now, overloaded == Some(at)).is_some();
            }
            held_up.iter().filter(|&&it| it).count()
        };
        assert_eq!(held_up_after_a_while(None, None), 0);
        assert_eq!(held_up_after_a_while(Some(4), None), 5);
        assert_eq!(held_up_after_a_while(None, None), 0);
        assert_eq!(held_up_after_a_while(Some(4), None), 5);
        assert_eq!(held_up_after_a_while(Some(4), Some(3)), 4);
        assert_eq!(held_up_after_a_while(Some(4), Some(4)), 1);
    }
}
