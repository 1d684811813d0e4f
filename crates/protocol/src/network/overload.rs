//! Counts the members whose processors cannot keep up, and decides whether that is the whole fleet's problem.
//!
//! Each peer tells each neighbour the count for its own side of their link. The tree has no cycle, so nobody is counted twice
//! and the word ends with its cause. It counts only while its link is heard, so a peer that is out of contact is never held up by it.

use super::LinkId;
use super::links::Link;
use super::neighbours::Neighbours;
use super::overlay::News;
use super::overload_count::Overload;
use crate::identity::PeerId;
use crate::time::Time;
use std::time::Duration;

/// While the word stands, it is repeated so that no link is quiet for so long.
const LAPSES_IN: Duration = Duration::from_secs(10);
const REPEAT_EVERY: Duration = Duration::from_secs(3);
/// A count that has only changed waits this long, or a hub would repeat each child's word to every other child.
const RECOUNT_EVERY: Duration = Duration::from_secs(1);
/// A peer that feeds so many other sites counts for all the members beneath it, since they fall behind with it.
const SITES_OF_A_HUB: usize = 8;

fn heard(now: Time, link: &Link) -> Option<Overload> {
    link.overloaded.filter(|_| link.peer.is_some() && now - link.session.heard_at() < LAPSES_IN + link.session.lag())
}

fn own(neighbours: &Neighbours) -> Option<Overload> {
    let example = neighbours.topology.me().filter(|_| neighbours.is_overloaded)?;
    let sites = || neighbours.links.iter().filter(|link| link.is_remote_branch());
    let beneath = if sites().count() >= SITES_OF_A_HUB { sites().map(|link| link.beneath.len()).sum() } else { 0 };
    Some(Overload { example, members: u16::try_from(1 + beneath).unwrap_or(u16::MAX) })
}

/// What this peer knows, each part with the link that it came by.
fn parts(now: Time, neighbours: &Neighbours) -> Vec<(Option<LinkId>, Overload)> {
    let heard = neighbours.links.iter().filter_map(|link| Some((Some(link.id), heard(now, link)?)));
    own(neighbours).map(|own| (None, own)).into_iter().chain(heard).collect()
}

fn sum<'a>(parts: impl Iterator<Item = &'a (Option<LinkId>, Overload)>) -> Option<Overload> {
    parts
        .map(|&(_, part)| part)
        .reduce(|sum, part| Overload { members: sum.members.saturating_add(part.members), ..sum })
}

/// Names an overloaded member if a quarter of those in contact are, and at least two. Fewer fall behind by themselves.
pub fn of_the_fleet(now: Time, neighbours: &Neighbours, in_contact: usize) -> Option<PeerId> {
    let all = sum(parts(now, neighbours).iter())?;
    (usize::from(all.members) >= in_contact.div_ceil(4).max(2)).then_some(all.example)
}

/// Tells each neighbour whose idea of it is out of date. Returns when to call again.
pub fn spread(now: Time, neighbours: &mut Neighbours) -> Time {
    let parts = parts(now, neighbours);
    for link in neighbours.links.iter_mut().filter(|link| link.is_in_tree()) {
        let word = sum(parts.iter().filter(|&&(from, _)| from != Some(link.id)));
        let (told, told_at) = link.news_sent.overloaded;
        let gap = if told == word { REPEAT_EVERY } else { RECOUNT_EVERY };
        if told.is_some() != word.is_some() || (word.is_some() && now >= told_at + gap) {
            link.news_sent.overloaded = (word, now);
            link.tell(&News::Overloaded(word), &mut neighbours.traffic);
        }
    }
    if parts.is_empty() { Time::NEVER } else { now + RECOUNT_EVERY }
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
        let mut held_up_after_a_while = |overloaded: &[usize], cut_off: Option<usize>| {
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
                held_up[at] = share_overload(&mut peers[at], now, overloaded.contains(&at)).is_some();
            }
            held_up.iter().filter(|&&it| it).count()
        };
        assert_eq!(held_up_after_a_while(&[], None), 0);
        // One slow laptop slows nobody, wherever in the tree it is.
        (0..5).for_each(|slow| assert_eq!(held_up_after_a_while(&[slow], None), 0));
        assert_eq!(held_up_after_a_while(&[2, 4], None), 5);
        assert_eq!(held_up_after_a_while(&[4], None), 0);
        assert_eq!(held_up_after_a_while(&[], None), 0);
        assert_eq!(held_up_after_a_while(&[2, 4], None), 5);
        assert_eq!(held_up_after_a_while(&[2, 4], Some(3)), 4);
        assert_eq!(held_up_after_a_while(&[2, 4], Some(4)), 0);
    }
}
