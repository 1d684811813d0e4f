//! Stands in for the driver's history, and checks each chapter that a peer tells.

use super::Host;
use driftline_protocol::chronicle::{Chapter, Checksum, Note};
use driftline_protocol::keep_history;

impl Host {
    /// From now on, and after each start. A peer that keeps a history reads more of its disk, so it can meet damage sooner.
    pub fn keep_history(&mut self) {
        self.keeps_history = true;
        let sink = |note: Note| {
            if let Note::Chapter(chapter) = note {
                check_chapter(&chapter);
            }
        };
        self.peer.iter_mut().for_each(|peer| keep_history(peer, Box::new(sink)));
    }
}

/// Panics unless undoing its steps leads from its last text to its first.
pub fn check_chapter(chapter: &Chapter) {
    let (mut text, mut words) = (Vec::from_iter(chapter.text.chars()), chapter.words.as_str());
    let mut take = |bytes: u32| {
        let (rest, last) = words.split_at(words.len() - bytes as usize);
        words = rest;
        last
    };
    for step in chapter.steps.iter().rev() {
        let (inserted, deleted, start) = (take(step.inserted), take(step.deleted), step.position as usize);
        let found = String::from_iter(text.splice(start..start + inserted.chars().count(), deleted.chars()));
        assert_eq!(found, inserted, "a chapter has a step that its text has not");
    }
    assert_eq!(Checksum::of(&String::from_iter(text)), chapter.before, "a chapter does not lead back to its start");
}
