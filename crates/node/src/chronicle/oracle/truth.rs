//! Every text that a peer has shown, and what its history owes for them. No character is typed twice.

use crate::chronicle::tests::spliced;
use crate::chronicle::{Past, Point, VersionId};
use rand::{Rng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};

pub struct Showing {
    pub text: String,
    pub is_trashed: bool,
    /// By the peer's clock. A clock that is set begins a new showing.
    pub from_ms: u64,
    pub until_ms: u64,
    /// A crash came before its time was on disk.
    pub is_undated: bool,
    /// Neither the peer nor the files need have it any longer.
    pub is_lost: bool,
}

#[derive(Default)]
pub struct Truth {
    pub shown: Vec<Showing>,
    /// What each id has read, and whether it still must.
    pub listed: BTreeMap<VersionId, (String, bool)>,
    /// Typed and backspaced within one burst of keys.
    pub corrections: BTreeSet<char>,
    /// By damage or by the cap.
    pub is_harmed: bool,
    pub secrets: BTreeSet<char>,
    /// The clock has been set back from here, so no answer is owed for an earlier time.
    pub ambiguous_until_ms: u64,
}

impl Truth {
    /// The text before a lost chapter is played forwards from a full one. Harm may have taken that, and an origin has none.
    pub fn lose_from(&mut self, first: usize) {
        let (before, lost) = self.shown.split_at_mut(first);
        lost.iter_mut().for_each(|it| it.is_lost = true);
        if self.is_harmed
            || before.iter().filter(|it| !it.is_lost).all(|it| Some(&it.text) == before.last().map(|last| &last.text))
        {
            self.lose_all();
        }
    }

    pub fn harm(&mut self) {
        self.is_harmed = true;
        self.listed.retain(|_, _| self.ambiguous_until_ms == 0);
        self.lose_all();
    }

    pub fn lose_all(&mut self) {
        self.shown.iter_mut().for_each(|it| it.is_lost = true);
        self.listed.values_mut().for_each(|(_, is_owed)| *is_owed = false);
    }

    /// A clock that is set back shows a time more than once. If it is yet to do so, the present text counts too.
    pub fn at(&self, time: u64) -> impl Iterator<Item = &Showing> {
        let present = self.shown.last().filter(|it| time > it.until_ms);
        self.shown.iter().filter(move |it| it.from_ms < time && time <= it.until_ms).chain(present)
    }

    /// Unless the files are `sound` just now, it may lack anything, but must still say nothing false.
    pub fn check(&mut self, past: &mut Past, sound: bool, rng: &mut SmallRng) {
        let read = |past: &mut Past, id| past.compare(Point::At(id), Point::At(id)).map(|it| it.old_text()).ok();
        for (&id, (text, is_owed)) in &self.listed {
            let found = read(past, id);
            assert!(
                found.as_ref().map_or(!(*is_owed && sound), |it| it == text),
                "{id} read {text:?}, and now {found:?}"
            );
        }
        let (mut earlier, mut kept) = (&self.shown[..], BTreeSet::new());
        for (number, version) in Vec::from_iter(past.versions()).into_iter().enumerate() {
            let text = read(past, version.id).expect("it is listed");
            assert!(number > 0 || text == past.text, "the first version is not the present text");
            let fits = |it: &Showing| it.text == text && it.from_ms <= version.at_ms.max(self.ambiguous_until_ms);
            let Some(at) = earlier.iter().rposition(fits) else { panic!("{version:?} was not shown then: {text:?}") };
            earlier = &earlier[..=at];
            kept.extend(text.chars());
            if sound || self.ambiguous_until_ms == 0 {
                self.listed.entry(version.id).or_insert((text, false)).1 |= sound;
            }
        }
        assert!(kept.is_disjoint(&self.secrets), "a version has a secret");
        for it in self.shown.iter().filter(|it| sound && !it.is_lost) {
            let missing = it.text.chars().find(|it| !kept.contains(it) && !self.corrections.contains(it));
            assert_eq!(missing, None, "shown at {}, and in no version", it.from_ms);
        }
        for (at, it) in self.shown.iter().enumerate().filter(|(_, it)| it.from_ms < it.until_ms) {
            let time = [it.from_ms + 1, rng.random_range(it.from_ms + 1..=it.until_ms), it.until_ms][at % 3];
            let same = self.shown[at..].iter().take_while(|later| later.text == it.text).count();
            let is_owed = sound
                && self.shown[at..].iter().take(same + 1).all(|it| !it.is_lost && !it.is_undated)
                && it.from_ms > self.ambiguous_until_ms
                && it.from_ms / 1000 != it.until_ms / 1000;
            match past.compare(Point::Before(time), Point::Now) {
                Ok(difference) if difference.reaches => {
                    let restored = difference.back(2).iter().fold(past.text.clone(), |text, it| spliced(&text, it));
                    assert!(self.at(time).any(|it| it.text == restored), "at {time}: {restored:?} for {:?}", it.text);
                }
                other => assert!(!is_owed, "no answer for {time}: {:?}", other.err()),
            }
        }
    }
}
