//! This peer as an author: sealing each edit, and publishing the seals of those that turn out to be late.

use super::afterwards;
use super::calendar::{Calendar, MONTH};
use super::changed::Changed;
use super::crossing::A_WORD;
use super::cuts::Cut;
use super::early::{self, Early};
use super::fencing::{Aim, Fencing};
use super::holding::{self, Audience, MOST_HELD};
use super::kept::{OwnWordings, UNCUT};
use super::known::{self, Exposure};
use super::notes::{Begun, Note};
use super::passage::Origin;
use super::pending::{Contact, MOST_TRACED, Own, Pending, TYPING_PAUSE};
use super::published::{self, Editor, Published, companion, look_at};
use super::seal::{Demand, Seal};
use super::sealing::{Sealed, Sealing, Word, ids_near, needs_distant_seals};
use super::searching::{Search, settled};
use super::sittings::Sentences;
use super::text::{Text, touch};
use super::verdicts::Verdicts;
use super::{copies, delivered, disputes, dormant, entering, fences};
use crate::api::{Passage, Rejection, Revision};
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, Patches, shows};
use crate::env::Env;
use crate::first::First;
use crate::identity::{PeerId, PeerSet};
use crate::recovery::Recovery;
use crate::store::{Kind, Slot, Store};
use crate::time::Time;
use driftline_text::{Id, Span, Splice};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// If a document has more, the older ones are published.
const MOST_PENDING: usize = 1000;
/// The characters within so many of an edit are listed for it, at most. Any others take longer to find.
const WIDEST_MARGIN: usize = 160;
/// With pending seals in more documents than this, as in an import, a pass through them all is followed by a rest.
const MANY_DOCUMENTS: usize = 256;
const REST_FOR_EACH_DOCUMENT: Duration = Duration::from_micros(20);
/// With more than these, the edits of a turn share one pass. Or else each would cost the more, the further a peer is behind.
const FEW_DOCUMENTS: usize = 16;
/// Of others' last edits, in one seal.
const MOST_SEEN: usize = 8;
/// How long after an edit its document's published seals stay parsed.
const READING_KEPT: Duration = Duration::from_secs(30);
/// How long after a cut its text may be pasted with other words.
const PASTE_SECONDS: u64 = 3600;
/// So many pastes are remembered, of up to so many characters.
const MOST_PASTES: usize = 8;
const LONGEST_PASTE: u64 = 256 << 10;
const UNDO_SECONDS: u64 = 24 * 3600;
const SAME_TURN: Duration = Duration::from_millis(100);

/// What a client says of its edit.
#[derive(Clone, Copy)]
pub enum Intent<'a> {
    /// Nothing.
    Plain,
    /// It is appended, so its lines belong wherever the end is.
    Entry,
    /// Its author worked on an older text, and meant these passages to read so.
    Late(&'a [Passage]),
    /// It settles a conflict, whose wording will stand here. Another reader may be doing the same, so its seal is published at once.
    Settling(&'a Range<usize>),
    /// It puts deleted text back. So may anyone else who deleted it, and two such lines are never two entries.
    /// It may be late too.
    Undoing(&'a [Passage]),
    /// It brings back an earlier text. If another reader does the same, one copy goes, as after two settlements.
    Restoring,
}

/// What makes a client's change, and seals it.
pub struct Issuer<'a> {
    pub recovery: &'a mut Recovery,
    /// None for a hidden document, which has no seals.
    pub author: Option<&'a mut Author>,
    pub intent: Intent<'a>,
}

impl<'a> From<&'a mut Recovery> for Issuer<'a> {
    fn from(recovery: &'a mut Recovery) -> Issuer<'a> {
        Issuer { recovery, author: None, intent: Intent::Plain }
    }
}

impl Issuer<'_> {
    /// Like [`Recovery::issue`]. [`Author::advance`] must have seen the text as it is.
    pub fn issue(
        self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        patches: Patches,
        edit_id: &str,
    ) -> Result<(Revision, Span), Rejection> {
        let Issuer { recovery, author, intent } = self;
        let Some(author) = author.filter(|_| {
            !patches.splices.is_empty()
                || matches!(intent, Intent::Late(_) | Intent::Undoing([_, ..]) | Intent::Settling(_))
        }) else {
            return recovery.issue(env, documents, doc, patches, Some(edit_id));
        };
        let deletes = patches.splices.iter().any(|it| it.deleted > 0);
        let pairs = if deletes { author.equal_copies(env, documents, doc, &patches.splices) } else { Vec::new() };
        let saved = author.issue(&mut Editor { env, documents, recovery }, doc, patches, edit_id, intent)?;
        if !pairs.is_empty() {
            for splice in look_at(env, documents, doc, |text| copies::chosen(text, &pairs)).unwrap_or_default() {
                env.counts.bump("spare copy chosen");
                let _it_fitted_a_change_before = recovery.issue(env, documents, doc, vec![splice].into(), None);
            }
        }
        Ok(saved)
    }
}

#[derive(Default)]
pub struct Author {
    pending: BTreeMap<DocId, Pending>,
    /// The published seals of each document, as they were at the last edit here.
    published: BTreeMap<DocId, Published>,
    /// When that was, for [`READING_KEPT`].
    edited: BTreeMap<DocId, Time>,
    pub kept: OwnWordings,
    pub calendar: Calendar,
    begun: Begun,
    /// Its last ones, oldest first. Each may be the copy of a marked line that is about to be deleted. It may be one with other
    /// words at one end only if the document had seals then.
    pastes: VecDeque<(DocId, Span, bool)>,
    /// The last lines that it has deleted, and where. It may be moving them.
    cut: Option<(DocId, Cut)>,
    /// If its last edit may be part of a long restore: where and when that was, and the ids of all its parts so far.
    restored: Option<((DocId, Time), Span)>,
    /// Only readers are within reach. They would deliver a last key, and cannot seal it, so each key's seal goes with it.
    pub has_no_stand_in: bool,
    /// Its last edit, and the last that it had made when it was last in contact. Unless it `is_heard`, that was before now.
    last_edit: Option<Id>,
    last_exposed: Option<Id>,
    is_heard: bool,
    /// When this peer last had an [`Audience`], or started. And whether any seal may be [held](holding).
    last_heard: Time,
    has_held: bool,
    pub deliveries: delivered::Deliveries,
    /// Those among the pending that have changed since [`Author::advance`] last ran. They never wait for a pass.
    touched: BTreeSet<DocId>,
    pass: Pass,
    /// Whose changes have come since [`Author::advance`] last ran, and when another site's last did.
    heard_from: PeerSet,
    heard_at: Time,
}

/// The last pass through all documents that have pending seals.
#[derive(Default)]
struct Pass {
    /// How far the ledger was read, and the contact with the council. A change to either ends the rest.
    situation: Option<(Index, Contact)>,
    at: Time,
    rests_until: Time,
    next_due: Time,
}

impl Author {
    pub fn open(env: &mut Env, may_be_old: bool) -> Author {
        let docs = env.store.numbers(Kind::Seals).into_iter().map(DocId);
        let pending = docs.map(|doc| (doc, Pending::load(&mut env.store, doc, env.now, may_be_old))).collect();
        Author {
            pending,
            last_heard: env.now,
            has_held: true,
            kept: OwnWordings::open(&mut env.store),
            calendar: Calendar::open(&mut env.store, env.thresholds.day_of_seals),
            ..Author::default()
        }
    }

    /// Seals this peer's unsent edits that have no seal, as none of the first release's has. They are all late.
    pub fn seal_unsent(&mut self, env: &mut Env, documents: &mut Documents) {
        for doc in Vec::from_iter(documents.catalog.ordinary_docs()) {
            let stranded = documents.stranded.get(doc).into_iter().flat_map(|it| it.ids.spans());
            let all = documents.catalog[doc].journal.tips.iter().map(|&tip| tip.into()).chain(stranded);
            let unsent = all.filter(|&ids| documents.is_ours(ids) && !documents.progress.newest().cut.covers(ids));
            for stream in BTreeSet::from_iter(unsent.map(|ids| ids.start.stream)) {
                let (pending, now) = (self.pending.entry(doc).or_default(), env.now);
                let published = Published::read(env, documents, doc).seals.into_iter().map(|(_, seal)| seal.edit);
                let sealed = published.chain(pending.seals.iter().map(|own| own.seal.edit));
                let sealed = sealed.filter(|edit| edit.stream == stream).max();
                let new = afterwards::seal(env, documents, doc, stream, sealed);
                pending.seals.extend(new.into_iter().map(|seal| Own::new(seal, now, now, true)));
                pending.quiet = None;
                pending.save(&mut env.store, doc);
            }
        }
    }

    pub fn deadline(&self) -> Time {
        if self.pending.len() > MANY_DOCUMENTS { self.pass.next_due } else { self.first_due() }
    }

    fn first_due(&self) -> Time {
        self.pending.values().map(Pending::deadline).min().unwrap_or(Time::NEVER)
    }

    /// See [`copies::before_an_edit`]. A key reads no text unless two peers' settlements or restores are on record.
    fn equal_copies(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        splices: &[Splice],
    ) -> Vec<[Vec<Span>; 2]> {
        let read = reading(&mut self.published, env, documents, doc);
        let mut settlers = read.settlers();
        let Some(first) = settlers.next() else { return Vec::new() };
        let (_, seals) = if !settlers.all(|it| it == first) {
            read.counting(documents, doc)
        } else if splices.iter().any(|it| it.deleted > 1) {
            let near = look_at(env, documents, doc, |text| Vec::from_iter(ids_near(text, &Changed::by(splices))));
            read.counting_near(env, documents, doc, &near.unwrap_or_default())
        } else {
            return Vec::new();
        };
        look_at(env, documents, doc, |text| copies::before_an_edit(text, &seals)).unwrap_or_default()
    }

    fn issue(
        &mut self,
        editor: &mut Editor,
        doc: DocId,
        patches: Patches,
        edit_id: &str,
        intent: Intent,
    ) -> Result<(Revision, Span), Rejection> {
        let Editor { env, documents, recovery } = editor;
        let pending = self.pending.entry(doc).or_default();
        self.touched.insert(doc);
        self.edited.insert(doc, env.now);
        pending.quiet = None;
        // Those of a document that had no view may have yet to follow others' changes.
        if pending.revision != Some(documents.catalog[doc].revision) {
            let now = env.now;
            pending.catch_up(documents, doc);
            look_at(env, documents, doc, |text| pending.follow(text, now, false, |_| false))?;
        }
        let read = reading(&mut self.published, env, documents, doc);
        let changed = Changed::by(&patches.splices);
        let now = env.now;
        delivered::retire(env, doc, pending, &mut self.kept, documents.progress.newest().index, |own| {
            delivered::turns_back(own, &changed, own.last_key + TYPING_PAUSE <= now)
        });
        let aim = match intent {
            Intent::Settling(wording) => Aim::Settles(wording),
            Intent::Undoing(_) | Intent::Restoring => Aim::GoesBack,
            _ => Aim::GoesOn,
        };
        // An undo reaches back no further than its page's session. A ship's note may name an old checkpoint, and any clock be wrong.
        let (wall, is_a_restore) = (env.wall.unix_seconds, matches!(intent, Intent::Restoring));
        let is_beyond_reach = |note: &Note| {
            !is_a_restore && self.calendar.is_past(note, 1) && wall.saturating_sub(note.at) > UNDO_SECONDS
        };
        // Two who tick one box mean one tick, as two who restore one text mean one copy.
        let is_tick = matches!(intent, Intent::Plain)
            && changed.replaces_one()
            && look_at(env, documents, doc, |text| copies::ticks_a_box(text, &changed, &patches.splices))?;
        // A change that leaves no trace could never prove that it was crossed. Nobody types such a one, so it is as late as an import.
        let edits = patches.splices.iter().map(|it| usize::from(it.deleted > 0) + usize::from(!it.inserted.is_empty()));
        let intent = match intent {
            Intent::Plain if is_tick => Intent::Restoring,
            Intent::Plain if edits.sum::<usize>() >= MOST_TRACED => Intent::Late(&[]),
            _ => intent,
        };
        let verdicts = Verdicts::on(&read.seals);
        let Met { lines, seals: met, fencing, is_inside } =
            meet(env, documents, doc, (read, &verdicts), &changed, aim)?;
        let unfenced = Vec::from_iter((0..met.len()).filter(|at| fencing.spared.binary_search(at).is_err()));
        let published = Vec::from_iter(unfenced.iter().map(|&at| met[at]));
        let is_near = |(_, own): &(usize, &Own)| changed.0.iter().any(|it| own.may_touch(&it.old));
        let (near, own): (Vec<_>, Vec<_>) =
            pending.seals.iter().enumerate().filter(is_near).map(|(at, own)| (at, &own.seal)).unzip();
        let longest = near.iter().map(|&at| pending.seals[at].place_len().map_or(WIDEST_MARGIN, |len| len + 1)).max();
        let margin = if published.is_empty() { longest.unwrap_or(0).min(WIDEST_MARGIN) } else { WIDEST_MARGIN };
        let around = changed.surroundings(margin);
        // No key brings a passage back.
        let goes_back = matches!(intent, Intent::Undoing(_) | Intent::Restoring);
        let may_bring_back = goes_back || changed.0.iter().any(|it| it.old.len() + it.new.len() > 1);
        let replaces = changed.0.iter().any(|it| !it.old.is_empty() && !it.new.is_empty());
        let may_bring_back = may_bring_back && !is_inside && !(read.notes.is_empty() && met.is_empty());
        let sitting = near.iter().find_map(|&at| pending.seals[at].noted.as_ref());
        let sitting = sitting.filter(|_| changed.deletes_at_most_a_key());
        let mut noted = sitting.map(|it| it.to_vec()).unwrap_or_default();
        // Only a delete can take a sitting into another sentence.
        let altered = match read.seals.is_empty() || is_inside || sitting.is_some() && changed.types_a_key() {
            true => Vec::new(),
            false => notes_of_a_sitting(env, documents, doc, read, &changed, &mut noted)?,
        };
        let is_in_a_burst = pending.seals.iter().any(|own| own.due > env.now && !own.is_held());
        let may_have_left = |edit: &Id| {
            self.last_exposed.is_some_and(|last| last.stream == edit.stream && *edit <= last)
                || is_in_a_cut(documents, (*edit).into())
        };
        let unflagged = own.iter().chain(&published).filter(|it| it.demand.only_adds() && !it.bounds.may_be_known);
        let delivered = unflagged.map(|it| it.edit).filter(may_have_left).collect();
        let stands_alone = !matches!(intent, Intent::Plain | Intent::Entry);
        let exposure = Exposure { is_heard: self.is_heard, delivered, is_in_a_burst, stands_alone };
        let is_settling = matches!(intent, Intent::Settling(_));
        let before = |text: Text| {
            if let Some(cut) = Cut::by(text, &changed) {
                self.cut = Some((doc, cut));
            }
            Sealing::before(text, Changed(changed.0.clone()), &own, &published, is_settling, &exposure)
        };
        let sealing = look_at(env, documents, doc, |text| text.remembering(&verdicts).focus(around.old, before))?;
        let due = if (is_in_a_burst || is_typing(&patches.splices)) && matches!(intent, Intent::Plain | Intent::Entry) {
            env.now + TYPING_PAUSE
        } else {
            env.now
        };

        let (revision, ids) = recovery.issue(env, documents, doc, patches, Some(edit_id))?;

        self.last_edit = Some(ids.start.plus(ids.len - 1));
        let cutter = (!matches!(intent, Intent::Entry)).then(|| (ids.start.stream, wall.saturating_sub(PASTE_SECONDS)));
        let earlier_parts = self.restored.take().filter(|it| it.0 == (doc, now)).map(|it| it.1);
        if matches!(intent, Intent::Restoring) && ids.len > LONGEST_PASTE {
            let start = earlier_parts.map_or(ids.start, |it| it.start);
            self.restored = Some(((doc, now), Span::new(start.stream, start.counter..ids.end().counter)));
        }
        let search = Search { goes_back, is_a_move: false, cutter };
        let (seen, now) = (documents.shown(doc).index, env.now);
        pending.catch_up(documents, doc);
        let last_seen = last_seen(documents, doc, intent, met.iter().copied().chain(read.newest()));
        // A seal that takes the place of one of these answers for a late edit, though its own may be prompt.
        let is_uncut = |edit: Span| documents.is_ours(edit) && !is_in_a_cut(documents, edit);
        let uncut = Vec::from_iter(published.iter().map(|seal| !seal.bounds.is_early && is_uncut(seal.edit.into())));
        let may_be_a_move = !matches!(intent, Intent::Entry) && changed.0.iter().any(|it| it.new.len() > 1);
        let had_seals = !read.seals.is_empty();
        let after = |text: Text| {
            let passages = if let Intent::Late(passages) | Intent::Undoing(passages) = intent { passages } else { &[] };
            let checked = Vec::from_iter(passages.iter().filter_map(|it| disputes::check(text, it, ids, seen)));
            let as_meant = Vec::from_iter(checked.iter().flatten().cloned());
            let word = match intent {
                Intent::Settling(wording) => Word::Settles(std::slice::from_ref(wording)),
                Intent::Restoring => Word::Restores(earlier_parts),
                Intent::Undoing(_) => Word::Undoes(&as_meant),
                _ => Word::Vouches(&as_meant),
            };
            let Sealed { mut new, guards, continued, removed, dormant, parts } =
                sealing.after(text, ids, seen, &published, word);
            for seal in new.iter_mut().filter(|_| !last_seen.is_empty()) {
                seal.follows.extend(&last_seen);
                seal.bounds.names_the_seen = true;
            }
            new.extend(checked.into_iter().filter_map(Result::err));
            let edit = ids.start.plus(ids.len - 1);
            let fenced = fencing.after(text, &changed, &met, aim, edit, seen);
            new.extend(fenced.new);
            let mut woken = match intent {
                Intent::Settling(wording) => settled(text, wording, &read.notes),
                _ if may_bring_back => {
                    let spared = (0..met.len()).filter(|at| met[*at].is_fence() && !fenced.removed.contains(at));
                    let standing = published.iter().enumerate().filter(|(at, _)| removed.binary_search(at).is_err());
                    let standing = standing.map(|(_, seal)| *seal).chain(spared.map(|at| met[at])).chain(&new);
                    let (lines, woken) = dormant::wake(text, &changed, &read.notes, search, standing.clone(), ids);
                    let left = altered.iter().filter(|_| replaces).chain(&parts).chain(&fenced.notes).chain(&dormant);
                    let standing = standing.chain(&woken);
                    let mut disputes = dormant::follow_moves(text, &changed, left, goes_back, standing.clone(), ids);
                    let ended = read.notes.iter().map(|(_, it)| it);
                    let ended =
                        ended.filter(|it| matches!(aim, Aim::GoesBack) && it.seal.is_fence() && !is_beyond_reach(it));
                    if ended.clone().next().is_some() {
                        let marked = standing.filter_map(|it| it.disputed(text));
                        let marked = marked.chain(disputes.iter().filter_map(|it| it.disputed(text))).collect();
                        disputes.extend(fences::put_back(text, &changed, ended, &marked, edit));
                    }
                    new.extend(woken.into_iter().chain(disputes));
                    lines
                }
                _ => BTreeSet::new(),
            };
            if !matches!(intent, Intent::Settling(_)) {
                let pastes = self.pastes.iter().filter(|it| it.0 == doc).map(|it| (it.1, it.2));
                let standing = published.iter().enumerate().filter(|(at, _)| removed.binary_search(at).is_err());
                let standing = standing.map(|(_, seal)| *seal).chain(&new);
                let left = altered.iter().chain(&parts).chain(&fenced.notes).chain(&dormant);
                new.extend(dormant::follow_copies(text, pastes, left, standing, ids));
            }
            let taken = pending.take(|at, _| continued.binary_search_by_key(&at, |(it, _)| near[*it]).is_ok());
            let continued = Vec::from_iter(taken.into_iter().zip(continued.into_iter().map(|(_, place)| place)));
            let earlier = continued.iter().map(|(own, _)| &own.seal).chain(removed.iter().map(|&at| published[at]));
            entering::carry_on(&mut new, earlier, matches!(intent, Intent::Entry).then_some(ids), edit);
            if let Some((_, cut)) = self.cut.as_ref().filter(|it| it.0 == doc && may_be_a_move) {
                new.iter_mut().for_each(|seal| cut.follow(text, seal));
            }
            // Amid typing, each late key would make the next one late, and fill a thin link. But a paste may have undone a delete.
            let is_late = removed.iter().any(|&at| uncut[at] && (due == now || has_pasted_anew(published[at])));
            let count = pending.seals.len();
            let disputed = add_pending(text, pending, new, continued, intent, [is_late, replaces], [now, due]);
            noted.extend(disputed.iter().map(|seal| seal.edit));
            let noted = Arc::<[Id]>::from(noted);
            for own in &mut pending.seals[count..] {
                (own.noted, own.is_a_guard) = (Some(noted.clone()), guards.contains(&own.seal.key()));
            }
            pending.follow_own(text);
            let altered = altered.into_iter().map(|note| note.left_by(edit, seen));
            let notes = altered.chain(self.begun.due(text, doc, dormant)).chain(parts).chain(fenced.notes).collect();
            let notes = dormant::news(&read.notes, &mut woken, notes);
            let removed = removed.into_iter().map(|at| unfenced[at]).chain(fenced.removed);
            (removed.map(|at| lines[at]).collect(), disputed, woken, notes)
        };
        if let Ok((removed, disputed, woken, notes)) =
            look_at(env, documents, doc, |text| text.focus(around.new, after))
        {
            let notes = Vec::from_iter(notes.into_iter().map(|it| it.dated(env.wall)));
            pending.typists = Some(PeerSet::default());
            pending.save(&mut env.store, doc);
            dormant::rewrite(editor, doc, &read.notes, woken, &notes);
            disputed.iter().filter(|it| it.is_fence()).for_each(|_| editor.env.counts.bump("fence put up"));
            publish(editor, doc, removed, &disputed);
        }
        if !matches!(intent, Intent::Entry)
            && changed.0.iter().any(|it| it.new.len() > A_WORD as usize)
            && ids.len <= LONGEST_PASTE
        {
            self.pastes.push_back((doc, ids, had_seals));
            self.pastes.drain(..self.pastes.len().saturating_sub(MOST_PASTES));
        }
        Ok((revision, ids))
    }

    /// Must come before each edit, and in each poll.
    pub fn note_contact(&mut self, is_heard: bool) {
        if std::mem::replace(&mut self.is_heard, is_heard) || is_heard {
            self.last_exposed = self.last_edit;
        }
    }

    /// Must come before each edit to a document, and for all documents when contact is lost.
    pub fn note_deliveries(&mut self, doc: Option<DocId>, is_delivered: impl Fn(Span) -> bool) {
        let docs = doc.unwrap_or(DocId(0))..=doc.unwrap_or(DocId(u32::MAX));
        self.pending.range_mut(docs).for_each(|(_, pending)| delivered::note(pending, &self.deliveries, &is_delivered));
    }

    /// Must come before any text leaves. Returns whether seals have become due, which [`Author::advance`] must then publish.
    pub fn note_audience(&mut self, env: &mut Env, documents: &Documents, audience: Audience) -> bool {
        let are_too_many = self.has_held && self.pending.values().map(|it| it.seals.len()).sum::<usize>() > MOST_HELD;
        if audience != Audience::Nobody || are_too_many {
            self.last_heard = env.now;
        }
        if audience != Audience::Listening && !are_too_many || !std::mem::take(&mut self.has_held) {
            return false;
        }
        let mut any = false;
        for (&doc, pending) in self.pending.iter_mut().filter(|(_, it)| it.has_held) {
            holding::release(pending, env.now, |id| is_in_a_cut(documents, id.into()));
            pending.save(&mut env.store, doc);
            self.touched.insert(doc);
            any = true;
        }
        any
    }

    pub fn has_pending(&self, doc: DocId) -> bool {
        self.pending.get(&doc).is_some_and(|pending| !pending.seals.is_empty())
    }

    /// The wordings that are not kept yet, oldest first. Like a retired one, each only says what became of those before it.
    pub(super) fn pending_wordings(&self, doc: DocId) -> impl Iterator<Item = (Index, Seal)> {
        let all = self.pending.get(&doc).into_iter().flat_map(|pending| &pending.seals);
        all.map(|own| (UNCUT, Seal { seen: UNCUT, is_answer: true, ..own.wording().clone() }))
    }

    pub fn forget(&mut self, store: &mut Store, doc: DocId) {
        self.published.remove(&doc);
        self.begun.forget(doc);
        self.cut.take_if(|it| it.0 == doc);
        self.pending.remove(&doc).into_iter().for_each(|_| store.delete(Kind::Seals.slot(doc.0)));
    }

    /// The store has found damage in one of its slots.
    pub fn mend(&mut self, store: &mut Store, slot: Slot) {
        let _costs_only_wordings = store.close_holes(slot);
        self.pending
            .get_mut(&DocId(slot.number))
            .into_iter()
            .for_each(|pending| pending.save_all(store, DocId(slot.number)));
    }

    /// The document has a new `change`, or else a new base.
    pub fn note(&mut self, documents: &Documents, now: Time, doc: DocId, change: Option<&Change>) {
        change.into_iter().for_each(|it| self.heard_from.insert(PeerId::author_of(it.span().start.stream)));
        let Some(pending) = self.pending.get_mut(&doc) else { return };
        self.touched.insert(doc);
        pending.quiet = None;
        pending.note_change(now, change);
        match (
            change.map(Change::span).filter(|&ids| !documents.progress.newest().cut.covers(ids)),
            &mut pending.typists,
        ) {
            (Some(ids), Some(typists)) => typists.insert(PeerId::author_of(ids.start.stream)),
            _ => pending.typists = None,
        }
    }

    /// Follows others' changes, publishes the late seals that are due, and lets the prompt ones go.
    /// An edit `is_aboard` if its only way to other sites is a neighbour that has yet to say that it holds it.
    pub fn advance(
        &mut self,
        editor: &mut Editor,
        mut ask_for_a_review: impl FnMut(DocId, Time),
        contact: impl Fn(DocId) -> Contact,
        is_crew: impl Fn(PeerId) -> bool,
        is_aboard: impl Fn(Span) -> bool,
        is_before_an_edit: bool,
    ) {
        if !std::mem::take(&mut self.heard_from).iter().all(&is_crew) {
            self.heard_at = editor.env.now;
        }
        let mut advance = |doc: DocId, pending: &mut Pending, editor: &mut Editor| {
            let Editor { env, documents, .. } = editor;
            let (now, count) = (env.now, pending.seals.len());
            if !documents.catalog.is_listed(doc) {
                env.store.delete(Kind::Seals.slot(doc.0));
                return false;
            }
            let contact = if documents.shows_old_copy(doc) { Contact::Away } else { contact(doc) };
            let revision = documents.catalog[doc].revision;
            let checkpoints = [documents.progress.newest().index, documents.shown(doc).index];
            let is_as_it_was = pending.revision == Some(revision) && pending.checkpoints == checkpoints;
            if is_as_it_was
                && !self.has_no_stand_in
                && pending.quiet.is_some_and(|(under, until)| under == contact && now < until)
            {
                return true;
            }
            pending.quiet = None;
            if matches!(contact, Contact::Interrupted | Contact::Away) {
                delivered::retire(env, doc, pending, &mut self.kept, checkpoints[0], |_| true);
            }
            pending.seals.iter_mut().for_each(|own| own.note_contact(now, contact, self.heard_at));
            if pending.checkpoints[0] != checkpoints[0] {
                pending.note_checkpoint(now, checkpoints[0], |id| is_in_a_cut(documents, id.into()));
            }
            let may_look =
                documents.views.get(doc).is_some() || pending.rests_until <= now || pending.deadline() <= now;
            if may_look && pending.revision != Some(revision) {
                pending.catch_up(documents, doc);
                pending.rests_until = now + published::rest_after(documents, doc, 0);
                let is_by_crew = pending.typists.replace(PeerSet::default()).is_some_and(|it| it.iter().all(&is_crew));
                let is_stuck = |own: &Own| !self.deliveries.has(own) && is_aboard(own.seal.edit.into());
                let _damage_changes_no_seal =
                    look_at(env, documents, doc, |text| pending.follow(text, now, is_by_crew, is_stuck));
            }

            let (newest, is_cut) = (documents.progress.newest(), |ids| is_in_a_cut(documents, ids));
            let shown = documents.shown(doc);
            let has_cleared = pending.seals.iter_mut().fold(false, |any, own| any | own.clear_if_due(now));
            let is_news = std::mem::replace(&mut pending.checkpoints, checkpoints) != checkpoints || has_cleared;
            let is_prompt =
                |it: &Own| is_news && is_cut(it.seal.edit.into()) && (it.is_live() || shown.cut.contains(it.seal.edit));
            known::share_lateness(pending, now);
            let mut late = Vec::new();
            for own in pending.seals.iter_mut().filter(|it| self.has_no_stand_in && !it.is_published) {
                if matches!(own.seal.demand, Demand::Words | Demand::Inserted) {
                    (own.is_late, own.is_published) = (true, true);
                    late.push(own.seal.brief());
                }
            }
            let is_due = |it: &&mut Own| it.early == Early::Due && !it.is_published && !(it.is_late && it.due <= now);
            let due = pending.seals.iter_mut().filter(is_due);
            let early = Vec::from_iter(due.filter_map(|it| it.leave_early(|ids| documents.is_ours(ids), is_cut)));
            if contact == Contact::Away && holding::hold(pending, now, self.last_heard) {
                self.has_held = true;
                pending.set_held(true);
                pending.save(&mut env.store, doc);
            }
            let mut sent_early = Vec::new();
            for own in pending.take(|_, it| if it.is_late { it.due <= now } else { is_prompt(it) }) {
                // Only the first of an author's entries in a row can be run into.
                let Seal { demand, passage, .. } = &own.seal;
                let is_own_entry = |ids: Span| ids.start.stream == own.seal.edit.stream && !is_cut(ids);
                let is_headed = || passage.runs.iter().any(|run| run.text.as_ref().is_none_or(|it| it.contains("# ")));
                let goes_on = *demand == Demand::Appended
                    && !is_headed()
                    && passage.left.as_ref().is_some_and(|it| is_own_entry(it.ids));
                if own.is_late && !own.is_published && *demand != Demand::Swap && !(goes_on && passage.ends_its_line())
                {
                    env.counts.bump("seal published");
                    let mut seal = own.seal.brief();
                    let [above, below] =
                        [&passage.left, &passage.right].map(|it| it.as_ref().is_some_and(|it| is_own_entry(it.ids)));
                    seal.bounds.has_sequel = *demand == Demand::Lines && below && !above;
                    if own.early == Early::Sent { sent_early.push(seal) } else { late.push(seal) }
                }
                let cut = if own.is_late { UNCUT } else { newest.index };
                if own.is_a_guard || own.is_late && own.seal.bounds.may_be_known {
                    delivered::keep_as_a_paste(env, doc, &mut self.kept, own, cut);
                } else {
                    let has_replaced = own.trace.has_replaced();
                    self.kept.keep(env, doc, own.into_wording(), cut, has_replaced);
                }
            }
            if pending.seals.len() < count || !early.is_empty() {
                pending.save(&mut env.store, doc);
            }
            if pending.seals.len() < count {
                // A rival's seal may have come while these were pending.
                companion(documents, doc).into_iter().for_each(|_| ask_for_a_review(doc, now));
            }
            early.iter().for_each(|_| env.counts.bump("seal left early"));
            late.extend(early);
            // If its early copy is gone, someone who had seen that has edited there or settled it, and is no rival.
            for seal in sent_early {
                let all = &reading(&mut self.published, env, documents, doc).seals;
                late.extend(all.iter().any(|(_, it)| it.bounds.is_early && it.key() == seal.key()).then_some(seal));
            }
            publish(editor, doc, BTreeSet::new(), &late);
            // `Own::note_contact` has more to do after a checkpoint.
            pending.quiet = (!is_news).then(|| (contact, pending.deadline()));
            !pending.seals.is_empty() || !pending.suspects.is_empty()
        };
        // The other contacts differ between documents.
        let with_council = |&doc| {
            Some(contact(doc)).filter(|it| matches!(it, Contact::Away | Contact::Interrupted)).unwrap_or(Contact::Fresh)
        };
        let first = self.pending.keys().next().filter(|_| self.pending.len() > MANY_DOCUMENTS);
        let situation = first.map(|doc| (editor.documents.progress.read(), with_council(doc)));
        let (now, touched) = (editor.env.now, std::mem::take(&mut self.touched));
        let is_same_turn = is_before_an_edit && self.pending.len() > FEW_DOCUMENTS && now < self.pass.at + SAME_TURN;
        if is_same_turn || situation.is_some() && situation == self.pass.situation && now < self.pass.rests_until {
            for doc in touched {
                if self.pending.get_mut(&doc).is_some_and(|pending| !advance(doc, pending, editor)) {
                    self.pending.remove(&doc);
                }
            }
            self.pass.next_due = self.pass.rests_until;
        } else {
            self.pending.retain(|&doc, pending| advance(doc, pending, editor));
            self.edited.retain(|_, at| now < *at + READING_KEPT);
            self.published.retain(|doc, _| self.edited.contains_key(doc));
            let rests_until = now + REST_FOR_EACH_DOCUMENT * self.pending.len() as u32;
            let next_due = if situation.is_some() { self.first_due().max(rests_until) } else { now };
            self.pass = Pass { situation, at: now, rests_until, next_due };
        }
        self.kept.tidy(editor.env, editor.documents, self.calendar.held(MONTH));
    }

    pub fn check_invariants(&self, documents: &Documents) {
        for (&doc, pending) in self.pending.iter().filter(|(doc, it)| {
            documents.catalog.is_listed(**doc) && it.revision == Some(documents.catalog[**doc].revision)
        }) {
            let texts = documents.views.get(doc).map(|view| Text::new(&view.document, &documents.renumberings));
            texts.into_iter().for_each(|text| pending.check_invariants(text));
        }
    }
}

/// The published seals of `doc` as they are now. Only those that `all` lacks are parsed.
fn reading<'a>(
    all: &'a mut BTreeMap<DocId, Published>,
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
) -> &'a Published {
    let read = all.entry(doc).or_insert_with(|| {
        env.counts.bump("seals read anew");
        Published::default()
    });
    read.refresh(env, documents, doc);
    read
}

/// The published seals that an edit may affect, and what it does about those that it cannot pay for.
struct Met<'a> {
    lines: Vec<Id>,
    seals: Vec<&'a Seal>,
    fencing: Fencing,
    /// It lies well inside a fence, and affects none.
    is_inside: bool,
}

fn meet<'a>(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    (read, verdicts): (&'a Published, &Verdicts),
    changed: &Changed,
    aim: Aim,
) -> Result<Met<'a>, Rejection> {
    let fences = read.fences(documents, doc);
    if !fences.is_empty()
        && let Some(fencing) = look_at(env, documents, doc, |text| Fencing::inside(text, changed, &fences, aim))?
    {
        return Ok(Met { lines: Vec::new(), seals: Vec::new(), fencing, is_inside: true });
    }
    if read.seals.is_empty() {
        return Ok(Met { lines: Vec::new(), seals: Vec::new(), fencing: Fencing::default(), is_inside: false });
    }
    let ids = look_at(env, documents, doc, |text| Vec::from_iter(ids_near(text, changed)))?;
    // A settlement that keeps the passage changes nothing, and has seen all.
    let (mut lines, mut seals) = if changed.0.is_empty() {
        read.counting(documents, doc)
    } else {
        read.counting_near(env, documents, doc, &ids)
    };
    let is_in_a_conflict = !seals.is_empty()
        && look_at(env, documents, doc, |text| needs_distant_seals(text.remembering(verdicts), changed, &seals))?;
    if is_in_a_conflict && seals.len() < read.seals.len() {
        (lines, seals) = read.counting(documents, doc);
    }
    let mut fencing = Fencing::default();
    if is_in_a_conflict || !fences.is_empty() || seals.len() >= env.thresholds.crowded_seals {
        fencing = look_at(env, documents, doc, |text| {
            Fencing::before(text.remembering(verdicts), changed, &seals, aim, false)
        })?;
    }
    if fencing.needs_all_seals {
        (lines, seals) = read.counting(documents, doc);
        fencing = look_at(env, documents, doc, |text| {
            Fencing::before(text.remembering(verdicts), changed, &seals, aim, true)
        })?;
    }
    Ok(Met { lines, seals, fencing, is_inside: false })
}

/// See [`Sentences::notes`].
fn notes_of_a_sitting(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    published: &Published,
    changed: &Changed,
    noted: &mut Vec<Id>,
) -> Result<Vec<Note>, Rejection> {
    let Some(sentences) = look_at(env, documents, doc, |text| Sentences::changed_by(text, changed))? else {
        return Ok(Vec::new());
    };
    let (_, seals) = published.counting_near(env, documents, doc, &sentences.ids);
    look_at(env, documents, doc, |text| sentences.notes(text, changed, &seals, noted))
}

/// Whether it has put more than a word in the place of other text.
fn has_pasted_anew(seal: &Seal) -> bool {
    !seal.demand.only_adds() && seal.passage.runs.iter().any(|run| run.origin == Origin::Pasted && run.ids.len > A_WORD)
}

fn is_in_a_cut(documents: &Documents, ids: Span) -> bool {
    documents.progress.newest().cut.covers(documents.renumberings.current(First(ids)))
}

/// The last edits of others that `doc` shows, for a seal that is published though this peer may be in contact. No checkpoint need
/// have them yet, and their authors would take it for a rival.
fn last_seen<'a>(
    documents: &Documents,
    doc: DocId,
    intent: Intent,
    published: impl Iterator<Item = &'a Seal>,
) -> Vec<Id> {
    if matches!(intent, Intent::Plain | Intent::Entry) {
        return Vec::new();
    }
    let is_cut = |tip: &Id| documents.shown(doc).cut.contains(*tip);
    let tips = documents.catalog[doc].journal.tips.iter().copied();
    // Compaction empties the journal, but a seal still names its edit.
    let tips = tips.chain(published.map(|seal| seal.edit));
    let mut seen =
        Vec::from_iter(tips.filter(|&tip| !documents.is_ours(tip.into()) && shows(documents, doc, First(tip.into()))));
    seen.retain(|tip| matches!(intent, Intent::Settling(_) | Intent::Restoring) || !is_cut(tip));
    seen.sort_by(|a, b| b.cmp(a));
    seen.dedup_by_key(|tip| tip.stream);
    seen.sort_by_key(is_cut);
    seen.truncate(MOST_SEEN);
    seen
}

/// The `new` seals of one edit take the place of those that it has `continued`. Returns those that are broken from the start.
fn add_pending(
    text: Text,
    pending: &mut Pending,
    new: Vec<Seal>,
    mut continued: Vec<(Own, Range<usize>)>,
    intent: Intent,
    [is_late, replaces]: [bool; 2],
    [now, due]: [Time; 2],
) -> Vec<Seal> {
    let is_late = is_late
        || matches!(intent, Intent::Settling(_) | Intent::Undoing(_) | Intent::Restoring)
        || continued.iter().any(|(own, _)| own.is_late);
    let doubt = continued.iter().map(|(own, _)| own.doubt).max().flatten();
    let goes_on = continued.iter().any(|(own, _)| own.early == Early::Sent);
    continued.retain(|(own, _)| !own.trace.is_empty());
    if let [first, _, ..] = &new[..] {
        continued.iter_mut().for_each(|(own, _)| pending.pool.share(&mut own.trace, first.edit));
    }
    let mut disputed = Vec::new();
    for seal in new {
        match (&seal.demand, intent) {
            (Demand::Swap, _) => {}
            (Demand::Disputed(_), Intent::Settling(_)) => continue,
            (Demand::Disputed(_), _) => {
                disputed.push(seal.brief());
                continue;
            }
            _ => {}
        }
        // Nobody watches what comes of an import, so it is never live typing. A new file or a bare entry can garble nothing.
        let is_bare = matches!(seal.demand, Demand::Appended | Demand::FirstText) && !seal.bounds.has_subject;
        let is_imported = matches!(intent, Intent::Late(_)) && !is_bare;
        let is_record = seal.demand == Demand::Settled;
        let mut own = Own::new(seal, now, if is_record { now } else { due }, is_late || is_imported || is_record);
        // A trace is of one passage. An edit that also writes elsewhere must not leave a copy there.
        let place = (!continued.is_empty() && own.seal.demand != Demand::Swap).then(|| own.seal.place(text)).flatten();
        let earlier = continued.iter().filter(|(_, was)| place.as_ref().is_some_and(|it| touch(it, was)));
        earlier.for_each(|(earlier, _)| own.trace.merge(&earlier.trace));
        own.doubt = doubt;
        if matches!(intent, Intent::Plain) && early::is_a_correction(&own.seal, replaces, goes_on) {
            own.early = Early::Due;
        }
        pending.seals.push(own);
    }
    for swaps in [false, true] {
        let alike = pending.seals.iter_mut().rev().filter(|own| (own.seal.demand == Demand::Swap) == swaps);
        alike.skip(MOST_PENDING).for_each(|own| own.is_late = true);
    }
    disputed
}

/// A companion that is damaged or full must not hold up its document.
fn publish(editor: &mut Editor, doc: DocId, remove: BTreeSet<Id>, add: &[Seal]) {
    if published::rewrite(editor, doc, remove, add).is_err() {
        editor.env.counts.bump("seal not written");
    }
}

/// Whether more keys are likely to follow. A slow disk makes one edit of a few.
fn is_typing(splices: &[Splice]) -> bool {
    const FEW_KEYS: usize = 3;
    let (deleted, inserted) = splices.iter().fold((0, 0), |(deleted, inserted), splice| {
        (deleted + splice.deleted, inserted + splice.inserted.chars().take(FEW_KEYS + 1).count())
    });
    deleted.min(inserted) == 0 && deleted + inserted <= FEW_KEYS
}
