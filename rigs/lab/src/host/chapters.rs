//! Stands in for the driver's history, and checks each chapter that a peer tells.

use super::Host;
use driftline_protocol::chronicle::{Note, Shown, Sink, Step, Work};
use driftline_protocol::keep_history;

impl Host {
    /// From now on, and after each start. A peer that keeps a history reads more of its disk, so it can meet damage sooner.
    pub fn keep_history(&mut self) {
        self.keeps_history = true;
        let sink = |note: Note| {
            if let Note::Shown(shown) = note {
                check_chapter(*shown);
            }
        };
        self.peer.iter_mut().for_each(|peer| keep_history(peer, Box::new(sink)));
    }

    /// Until its next start, the peer has only so many bytes of memory for putting a neighbour's base in place.
    pub fn limit_installs(&mut self, bytes: u64) {
        self.peer.iter_mut().for_each(|peer| keep_history(peer, Box::new(InstallLimit(bytes))));
    }
}

struct InstallLimit(u64);

impl Sink for InstallLimit {
    fn take(&mut self, _: Note) {}

    fn admits(&mut self, work: Work, least: u64, _: u64) -> bool {
        work != Work::Install || least <= self.0
    }
}

/// Panics unless its steps lead from its first text to its last, which it returns.
pub fn check_chapter(Shown { mut copy, next, .. }: Shown) -> String {
    let (mut player, lists) = copy.begin();
    let mut text = Vec::from_iter(player.text().chars());
    let mut follow = |Step { position, deleted, inserted, .. }: Step| {
        let found = String::from_iter(text.splice(position..position + deleted.chars().count(), inserted.chars()));
        assert_eq!(found, deleted, "a chapter has a step that its text has not");
    };
    lists.into_iter().flatten().for_each(|change| player.play(&change, &mut follow));
    next.into_iter().for_each(|next| player.turn_to(next.finish(), &mut follow));
    assert_eq!(String::from_iter(text), player.text(), "a chapter does not lead to its end");
    player.text()
}
