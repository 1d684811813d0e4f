//! Every text that a peer has shown, and what its history owes for them. No character is typed twice.

use crate::chronicle::tests::spliced;
use crate::chronicle::{Past, Point, VersionId};
use rand::{Rng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};

/// When the peer is first started.
pub const BIRTH_MS: u64 = 1_800_000_000_000;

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
    /// Damage or the cap has taken the full text before this showing, so it can be reached only from the present.
    pub frail_from: Option<usize>,
    /// How many showings there were when the last gap ended.
    gap_end: Option<usize>,
    /// Damage may have taken the notes of the trash for so many showings.
    pub unfiled: usize,
    pub secrets: BTreeSet<char>,
    /// The clock has been set back from here, so no answer is owed for an earlier time.
    ambiguous_until_ms: u64,
    /// The first showing after it was last set back, or in doubt.
    set_back_at: usize,
    /// The files may have lost what the clock showed up to here.
    unwitnessed_until_ms: u64,
}

impl Truth {
    /// The text before a lost chapter is played forwards from a full one. Harm may have taken that, and an origin has none.
    pub fn lose_from(&mut self, first: usize) {
        let first = self.frail_from.map_or(first, |it| it.min(first));
        let before = &self.shown[..first];
        let is_an_origin =
            before.iter().filter(|it| !it.is_lost).all(|it| Some(&it.text) == before.last().map(|last| &last.text));
        self.lose(|at| is_an_origin || at >= first);
        self.gap_end = Some(self.shown.len());
    }

    pub fn lose_all(&mut self) {
        self.lose(|_| true);
    }

    /// An id can name the text with which a chapter begins, so it may go with the showing after its own.
    pub fn lose(&mut self, is_lost: impl Fn(usize) -> bool) {
        self.shown.iter_mut().enumerate().for_each(|(at, it)| it.is_lost |= is_lost(at));
        let texts = self.shown.iter().enumerate().filter(|&(at, _)| is_lost(at) || is_lost(at + 1));
        let texts = BTreeSet::from_iter(texts.map(|(_, it)| &it.text));
        self.listed.values_mut().for_each(|(text, is_owed)| *is_owed &= !texts.contains(text));
    }

    pub fn undate_from(&mut self, first: usize) {
        self.shown[first..].iter_mut().for_each(|it| it.is_undated = true);
        // A gap goes on until the files have the note of a start.
        if self.gap_end.is_some_and(|end| first <= end) {
            self.lose_from(first);
        }
        if first <= self.set_back_at {
            self.doubt_the_clock();
        }
    }

    pub fn set_back(&mut self, from_ms: u64, is_noticeable: bool) {
        (self.ambiguous_until_ms, self.set_back_at) = (self.ambiguous_until_ms.max(from_ms), self.shown.len());
        if !is_noticeable {
            self.doubt_the_clock();
        }
    }

    /// Only the clock then keeps an id that the files lack from being given out again.
    pub fn doubt_the_clock(&mut self) {
        self.unwitnessed_until_ms = self.shown.iter().map(|it| it.until_ms).max().unwrap_or(0);
        self.set_back_at = self.shown.len();
    }

    /// Whether it holds of every showing of this time, or of any if the files cannot know of them all.
    fn holds_at(&self, time: u64, test: impl Fn(&Showing) -> bool) -> bool {
        if time <= self.unwitnessed_until_ms.max(BIRTH_MS) { self.at(time).any(test) } else { self.at(time).all(test) }
    }

    /// A stay in the trash, or out of it, leaves no trace if the notes of both its ends are lost.
    pub fn check_the_trash(&self, ask: impl Fn(u64) -> Option<bool>) {
        let mut is_traceless = Vec::new();
        for stay in self.shown.chunk_by(|one, next| one.is_trashed == next.is_trashed) {
            let ends = [is_traceless.len(), is_traceless.len() + stay.len()];
            let is_lost = |at: usize| self.shown.get(at).is_some_and(|it| it.is_undated || at < self.unfiled);
            is_traceless.resize(ends[1], ends.into_iter().all(is_lost));
        }
        let traceless = Vec::from_iter(self.shown.iter().zip(is_traceless).filter(|(_, it)| *it).map(|(it, _)| it));
        for time in self.shown.iter().filter(|it| it.from_ms < it.until_ms).map(|it| it.until_ms) {
            let fits =
                |said, it: &Showing| it.is_trashed == said || traceless.iter().any(|lost| std::ptr::eq(*lost, it));
            assert!(ask(time).is_none_or(|said| self.holds_at(time, |it| fits(said, it))), "the trash at {time}");
        }
    }

    /// A clock that is set back shows a time more than once. If it is yet to do so, the present text counts too.
    fn at(&self, time: u64) -> impl Iterator<Item = &Showing> {
        let present = self.shown.last().filter(|it| time > it.until_ms);
        self.shown.iter().filter(move |it| it.from_ms < time && time <= it.until_ms).chain(present)
    }

    /// Unless the files are `sound` just now, it may lack anything, but must still say nothing false.
    pub fn check(&mut self, past: &mut Past, sound: bool, rng: &mut SmallRng) {
        let read = |past: &mut Past, id| past.compare(Point::At(id), Point::At(id)).map(|it| it.old_text()).ok();
        self.listed.retain(|_, (_, is_owed)| *is_owed || self.unwitnessed_until_ms.min(self.ambiguous_until_ms) == 0);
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
            self.listed.entry(version.id).or_insert((text, false)).1 |= sound;
        }
        assert!(kept.is_disjoint(&self.secrets), "a version has a secret");
        for it in self.shown.iter().filter(|it| sound && !it.is_lost) {
            let missing = it.text.chars().find(|it| !kept.contains(it) && !self.corrections.contains(it));
            assert!(missing.is_none(), "{missing:?} was shown at {}, and is in no version", it.from_ms);
        }
        for (at, it) in self.shown.iter().enumerate().filter(|(_, it)| it.from_ms < it.until_ms) {
            let time = [it.from_ms + 1, rng.random_range(it.from_ms + 1..=it.until_ms), it.until_ms][at % 3];
            let same = self.shown[at..].iter().take_while(|later| later.text == it.text).count();
            let is_owed = sound
                && self.shown[at..].iter().take(same + 1).all(|it| !it.is_lost && !it.is_undated)
                && it.from_ms > self.ambiguous_until_ms
                && (self.ambiguous_until_ms == 0 || it.from_ms > self.unwitnessed_until_ms)
                && it.from_ms / 1000 != it.until_ms / 1000;
            match past.compare(Point::Before(time), Point::Now) {
                Ok(difference) if difference.reaches => {
                    let restored = difference.back(2).iter().fold(past.text.clone(), |text, it| spliced(&text, it));
                    assert!(self.holds_at(time, |it| it.text == restored), "at {time}: {restored:?} for {:?}", it.text);
                }
                other => assert!(!is_owed, "no answer for {time}: {:?}", other.err()),
            }
        }
    }
}
