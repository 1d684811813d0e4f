//! One returning copy of a document whose text the fleet has lost: what of it to type, to delete and to move, and where.

use crate::api::{AbandonedCopy, Mark, Rejection};
use crate::codec::Malformed;
use crate::documents::look_at;
use crate::naming::{is_hidden, is_valid_identity};
use crate::retyped::{Part, Passage, Retyped, Typist, passages, split};
use crate::store;
use driftline_text::{Document, Id, Span, Version, last_ids};
use serde::{Deserialize, Serialize};

/// A neighbour's [`Survivor`] may name so many characters that no cut has: those of stranded changes.
const MOST_UNCUT: u64 = 1 << 24;

/// What one copy of a document had, and the fleet's lacks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Survivor {
    pub doc: String,
    /// Of this peer's claims for it.
    pub nonce: u64,
    /// The ids of that copy's whole text, from left to right.
    pub runs: Vec<Span>,
    /// What is claimed. Only those among the `runs` are typed.
    pub missing: Vec<(Span, String)>,
    /// The text that had been deleted there, and is back.
    pub undeleted: Vec<Span>,
    /// It is encoded behind the rest.
    #[serde(skip)]
    pub work: Work,
}

/// How that copy differs from what other holders may have.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Work {
    /// Any of the document's lost characters among these was deleted there.
    pub deleted: Vec<Span>,
    /// Its stranded text. That comes home by itself, though not to its place.
    pub added: Vec<Span>,
    /// Text that is gone, and that a person may have deleted. Only another holder can put it back.
    pub awaited: Vec<Span>,
}

pub(super) fn ids_of(runs: &[Span]) -> impl Iterator<Item = Id> {
    runs.iter().flat_map(|run| (0..run.len).map(|at| run.start.plus(at)))
}

/// Joins those whose ids follow on.
pub(super) fn in_stretches(characters: &[(Id, char)]) -> impl Iterator<Item = (Span, String)> {
    let stretches = characters.chunk_by(|one, next| one.0.plus(1) == next.0);
    stretches.map(|it| (Span { start: it[0].0, len: it.len() as u64 }, it.iter().map(|it| it.1).collect()))
}

/// The ids of the `text`, without the `deleted` ones, and with the `added` ones where the `old` copy has them.
pub(super) fn with_work(text: &[Span], old: &Document, added: &Version, deleted: &Version) -> Vec<Span> {
    let known = Version::from(text.to_vec());
    let (mut followers, mut last) = (rustc_hash::FxHashMap::<Option<Id>, Vec<Id>>::default(), None);
    for id in ids_of(&old.runs(0..old.len())) {
        if added.contains(id) {
            followers.entry(last).or_default().push(id);
        } else if known.contains(id) {
            last = Some(id);
        }
    }
    let mut runs = Vec::<Span>::new();
    for anchor in [None].into_iter().chain(ids_of(text).map(Some)) {
        let kept = anchor.filter(|&id| !deleted.contains(id));
        for id in kept.into_iter().chain(followers.remove(&anchor).unwrap_or_default()) {
            match runs.last_mut().filter(|run| run.end() == id) {
                Some(run) => run.len += 1,
                None => runs.push(id.into()),
            }
        }
    }
    runs
}

/// Each stream that `copy` knows, as far as its last edit there.
pub(super) fn taken_by(copy: &Document) -> Version {
    last_ids(copy).map(|last| Span::new(last.stream, 0..last.counter + 1)).collect()
}

fn position(now: &Document, id: Id) -> Option<usize> {
    now.stretches_of(id.into()).first().map(|it| it.start)
}

impl Survivor {
    pub fn to_bytes(&self, marks: &[Mark]) -> Vec<u8> {
        store::encode(&(self, &self.work, marks))
    }

    /// A neighbour's. Its ids are walked one by one, so they may not go far beyond the `cut`.
    pub fn from_bytes(bytes: &[u8], cut: &Version) -> Result<(Survivor, Vec<Mark>), Malformed> {
        let (it, work, marks): (Survivor, Work, Vec<Mark>) = postcard::from_bytes(bytes).map_err(|_| Malformed)?;
        let count = |ids: &Version| ids.spans().fold(0, |sum: u64, it| sum.saturating_add(it.len));
        let is_sound = |ids: &Vec<Span>| {
            ids.iter().all(AbandonedCopy::is_run) && count(&Version::from(ids.clone()).without(cut)) <= MOST_UNCUT
        };
        let missing = Vec::from_iter(it.missing.iter().map(|&(ids, _)| ids));
        let is_valid = is_valid_identity(&it.doc)
            && !is_hidden(&it.doc)
            && marks.iter().all(|mark| is_sound(&mark.named().collect()))
            && [&it.runs, &missing, &it.undeleted, &work.deleted, &work.added, &work.awaited].into_iter().all(is_sound)
            && count(&it.runs.clone().into()) == it.runs.iter().map(|it| it.len).sum::<u64>();
        is_valid.then_some((Survivor { work, ..it }, marks)).ok_or(Malformed)
    }

    pub fn missing_ids(&self) -> Version {
        Vec::from_iter(self.missing.iter().map(|&(ids, _)| ids)).into()
    }

    /// The added text that does not stand between its neighbours, now that another peer has typed those.
    pub fn misplaced(&self, now: &Document, retyped: &Retyped) -> Vec<(Span, String)> {
        let (added, claimed) = (Version::from(self.work.added.clone()), self.missing_ids());
        let (newest, mut misplaced) = (retyped.translate(self.runs.iter().copied()), Vec::new());
        let (mut between, mut start, mut follows_retyped) = (Vec::new(), 0, false);
        let found = ids_of(&self.runs).zip(ids_of(&newest));
        let found = found.filter_map(|(old, new)| Some((Some(old), old != new, position(now, new)?)));
        for (id, is_retyped, at) in found.chain([(None, false, now.len())]) {
            if let Some(id) = id.filter(|&id| !is_retyped && added.contains(id)) {
                between.extend((!claimed.contains(id)).then_some((id, at)));
            } else if at >= start {
                between.retain(|(_, it)| (follows_retyped || is_retyped) && !(start..at).contains(it));
                misplaced.append(&mut between);
                (start, follows_retyped) = (at + 1, is_retyped);
            }
        }
        let characters = misplaced.into_iter().filter_map(|(id, at)| Some((id, now.slice(at..at + 1).ok()?.pop()?)));
        in_stretches(&Vec::from_iter(characters)).collect()
    }

    /// Types what it has `won`, and deletes from others' typing what its copy had deleted. A second call repeats neither.
    pub fn apply(&self, typist: &mut Typist, won: &Version) -> Result<(), Rejection> {
        let (added, deleted, doc) = (Version::from(self.work.added.clone()), self.deleted(), typist.doc);
        let mut due = won.without(&typist.retyped.settled()).without(&deleted);
        let mut passages = Vec::new();
        if typist.documents.catalog[doc].exists() {
            let doomed = look_at(typist.env, typist.documents, doc, |now| {
                let moving = due.intersection(&added).intersection(&now.runs(0..now.len()).into());
                due = due.without(&added.without(&moving));
                let anew = Version::from(typist.retyped.translate(deleted.spans())).without(&deleted);
                let replaced = self.replaced(now, &added.without(&moving));
                Vec::from_iter([anew, moving, replaced].iter().flat_map(Version::spans))
            })?;
            typist.delete(&doomed.into())?;
            if !due.is_empty() {
                passages = look_at(typist.env, typist.documents, doc, |now| self.passages(now, &due, &typist.retyped))?;
            }
        } else {
            passages = self.passages(&Document::new(), &due, &typist.retyped);
        }
        if !passages.is_empty() {
            typist.env.counts.bump("text put back");
        }
        for (replaced, Passage { position, old_ids, text, .. }) in passages.into_iter().rev() {
            typist.type_in(position..position + replaced, &text, &old_ids)?;
        }
        typist.retyped.note_done(&deleted);
        typist.retyped.note_done(&won.intersection(&added));
        Ok(())
    }

    /// The undeleted text right after these `added` characters, which stand in its place: "40" that became "55", and then "60".
    fn replaced(&self, now: &Document, added: &Version) -> Version {
        let (undeleted, runs, mut is_replaced) = (Version::from(self.undeleted.clone()), now.runs(0..now.len()), false);
        let mut step = |id| {
            is_replaced = added.contains(id) || is_replaced && undeleted.contains(id);
            (is_replaced && undeleted.contains(id)).then_some(Span::from(id))
        };
        ids_of(&runs).filter_map(&mut step).collect()
    }

    fn deleted(&self) -> Version {
        let mut deleted = self.missing_ids().without(&self.runs.clone().into());
        deleted.merge(&self.work.deleted.clone().into());
        deleted
    }

    /// What puts the `due` characters into the text as it is `now`, from left to right. Each passage takes the place of so many
    /// characters, which it had replaced there.
    fn passages(&self, now: &Document, due: &Version, retyped: &Retyped) -> Vec<(usize, Passage)> {
        let characters =
            self.missing.iter().flat_map(|(ids, text)| (0..).map(|at| ids.start.plus(at)).zip(text.chars()));
        let (characters, settled) = (rustc_hash::FxHashMap::from_iter(characters), retyped.settled());
        let with_text =
            self.missing.iter().map(|(ids, text)| Span { len: ids.len.min(text.chars().count() as u64), ..*ids });
        let open = Version::from(Vec::from_iter(with_text.filter(|ids| ids.len > 0))).without(&settled);
        let mut parts = Vec::new();
        for (ids, is_open) in self.runs.iter().flat_map(|&run| split(run, &open)) {
            if is_open {
                let text = |ids| ids_of(&[ids]).map(|id| characters[&id]).collect();
                let part = |(ids, is_due)| (ids, if is_due { Part::Due(text(ids)) } else { Part::Anothers });
                parts.extend(split(ids, due).into_iter().map(part));
            } else {
                parts.extend(retyped.translate([ids]).into_iter().map(|ids| (ids, Part::Known)));
            }
        }
        let undeleted = Version::from(self.undeleted.clone());
        let replaced =
            |it: &Passage| ids_of(&now.runs(it.position..it.limit)).take_while(|&id| undeleted.contains(id)).count();
        passages(now, parts).into_iter().map(|it| (replaced(&it), it)).collect()
    }
}

#[test]
fn a_neighbours_survivor_is_refused_unless_it_is_sane() {
    let ids = |range| Span::new(driftline_text::StreamId(7), range);
    let is_taken = |doc: &str, runs: &[Span]| {
        let survivor = Survivor { doc: doc.into(), runs: runs.into(), ..Survivor::default() };
        Survivor::from_bytes(&survivor.to_bytes(&[]), &Version::from_iter([ids(0..9)])).is_ok()
    };
    assert!(is_taken("log", &[ids(5..12), ids(0..5)]));
    assert!(!is_taken("", &[]) && !is_taken(crate::naming::NAMES, &[]));
    assert!(!is_taken("log", &[ids(0..1 << 39)]) && !is_taken("log", &[ids(0..5), ids(4..9)]));
    assert!(Survivor::from_bytes(&[0xff; 9], &Version::default()).is_err());
}
