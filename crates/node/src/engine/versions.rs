//! The peers that have lately been heard to run another wire format, and what to tell the user of them.

use super::directory::Directory;
use crate::transport::{FIRST_WIRE_FORMAT, WIRE_FORMAT};
use driftline_protocol::identity::Key;
use driftline_protocol::time::Time;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

/// A peer that is refused calls again at least every twenty minutes.
const MEMORY: Duration = Duration::from_secs(25 * 60);
const MOST_NAMED: usize = 5;

#[derive(Default)]
pub struct OtherVersions {
    /// None stands for the callers of the first release, which are refused before they show a key.
    heard: BTreeMap<Option<Key>, Time>,
}

impl OtherVersions {
    /// Ignores a stranger, who could otherwise raise an alarm, and keep the council from being restored.
    pub fn hear(&mut self, directory: &mut Directory, now: Time, from: Option<Key>, wire_format: u8) {
        if from.is_none_or(|key| directory.contact(&key).is_some()) {
            let said = self.sentence(directory, now);
            from.into_iter().for_each(|key| directory.note_wire_format(key, wire_format));
            self.heard.insert(from, now);
            if let Some(news) = self.sentence(directory, now).filter(|news| Some(news) != said.as_ref()) {
                tracing::warn!(ours = WIRE_FORMAT, theirs = wire_format, "{news}");
            }
        }
    }

    /// Who must be upgraded, while another version is heard.
    pub fn sentence(&self, directory: &Directory, now: Time) -> Option<String> {
        self.sentence_suspecting(directory, now, |_| true)
    }

    /// The same, but a caller that shows no key counts only if it could be a suspect.
    pub fn sentence_suspecting(
        &self,
        directory: &Directory,
        now: Time,
        is_suspect: impl Fn(&Key) -> bool,
    ) -> Option<String> {
        let heard = || self.heard.iter().filter(|(_, at)| now - **at < MEMORY).map(|(key, _)| *key);
        let those = |side: Ordering| {
            let is_there = |key: &Key| directory.wire_format(key).is_some_and(|it| it.cmp(&WIRE_FORMAT) == side);
            let names = heard().flatten().filter(is_there).filter_map(|key| Some(&*directory.contact(&key)?.name));
            in_short(names.collect())
        };
        let unnamed = || {
            let could_be = |key: &Key| directory.wire_format(key).is_none_or(|it| it == FIRST_WIRE_FORMAT);
            let is_believed =
                heard().any(|key| key.is_none()) && directory.keys().iter().any(|key| is_suspect(key) && could_be(key));
            is_believed.then(|| "a peer that calls this one".to_string())
        };
        let (them, version, who) = match those(Ordering::Greater) {
            Some(newer) => (newer, "a newer", "this peer must be upgraded"),
            None => (those(Ordering::Less).or_else(unnamed)?, "an older", "it must be upgraded there"),
        };
        Some(format!("{version} version of Driftline runs on {them}, so {who}; until then each side syncs by itself"))
    }
}

fn in_short(mut names: Vec<&str>) -> Option<String> {
    names.sort_unstable();
    match names.len() {
        0 => None,
        count if count <= MOST_NAMED => Some(names.join(", ")),
        count => Some(format!("{} and {} more", names[..MOST_NAMED].join(", "), count - MOST_NAMED)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::{Contact, Contacts};

    const BO: Key = Key([1; 32]);

    fn directory() -> Directory {
        let bo = Contact { key: BO, name: "bo".into(), address: None, local_address: None };
        Directory::new(Contacts { peers: vec![bo], ..Contacts::default() }, BTreeMap::new(), "base")
    }

    #[test]
    fn the_older_side_is_told_to_upgrade_until_it_has_or_falls_silent() {
        let (mut others, mut directory, now) = (OtherVersions::default(), directory(), Time::default());
        others.hear(&mut directory, now, Some(BO), WIRE_FORMAT + 1);
        assert!(others.sentence(&directory, now).unwrap().contains("on bo, so this peer must be upgraded"));
        others.hear(&mut directory, now, Some(BO), WIRE_FORMAT - 1);
        assert!(others.sentence(&directory, now).unwrap().contains("on bo, so it must be upgraded there"));
        assert_eq!(others.sentence(&directory, now + MEMORY), None);
        directory.note_wire_format(BO, WIRE_FORMAT);
        assert_eq!(others.sentence(&directory, now), None);
    }

    #[test]
    fn a_caller_counts_only_if_it_could_be_a_member() {
        let (mut others, mut directory, now) = (OtherVersions::default(), directory(), Time::default());
        others.hear(&mut directory, now, Some(Key([2; 32])), WIRE_FORMAT + 1);
        assert_eq!(others.sentence(&directory, now), None);
        others.hear(&mut directory, now, None, FIRST_WIRE_FORMAT);
        assert!(others.sentence(&directory, now).unwrap().contains("a peer that calls this one"));
        assert_eq!(others.sentence_suspecting(&directory, now, |&key| key != BO), None);
        directory.note_wire_format(BO, WIRE_FORMAT);
        assert_eq!(others.sentence(&directory, now), None);
    }
}
