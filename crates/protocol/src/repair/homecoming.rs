//! Putting back the text that a write-off or an emptying has taken, when a peer that it did not wait for returns.
//!
//! Its ids stay void, so the peer types it again, between the characters that stood around it. Several peers may have it. Each
//! claims a *token* for every character, which is an id that nobody ever issues, and the first claim in the ledger wins.
//!
//! One that comes later finds the text under [new ids](crate::retyped). It deletes there what it had deleted, and moves what it had
//! added to its place.
//!
//! A reader may type nothing, so it hands what it has to a neighbour, which goes on as if it were the holder.
//!
//! Only text that is sure to have been written off goes back. Text that somebody may have deleted is only reported, and
//! this peer's edits in it wait until another holder has put it back.

use super::differing::differing_lines;
use super::lost_marks::LostMarks;
use super::survivor::{Survivor, Work, ids_of, in_stretches, taken_by, with_work};
use crate::api::{Mark, Rejection, Revision};
use crate::change::{DocId, Index};
use crate::codec::Malformed;
use crate::documents::{Documents, look_at};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Claim, Extent, Ledger, Standing};
use crate::names::{Names, rescue};
use crate::naming::{FORKS, Identity, is_hidden};
use crate::recovery::Recovery;
use crate::reports::{DroppedEdits, Rivalled};
use crate::retyped::{Retyped, Typist};
use crate::seals::{Editor, Original, mark_again, mark_crossings};
use crate::store::{Kind, Slot, Store};
use crate::time::Time;
use driftline_rules::Rule;
use driftline_text::{Document, Id, Span, StreamId, Version};
use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;

/// From this number on, each slot of `Kind::Losses` has one [`Survivor`] and its [`Work`]. So a step writes only its own text.
const FIRST_SLOT: u32 = 1 << 16;
/// The bits in which a token's stream differs from its character's.
const TOKEN_BITS: u64 = 0x5bd1_e995_9e37;
const CLAIM_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// How long a peer holds back its own share for the text that another has won.
const PATIENCE: Duration = Duration::from_secs(600);
/// A reader hands its text over again after this long, and then after twice as long each time, until it is claimed.
const HAND_OVER_AGAIN_AFTER: Duration = Duration::from_secs(300);
const MOST_DOUBLINGS: u32 = 8;
/// A claim takes in further documents while it has less than these. All that it wins is typed in one turn.
const MOST_CLAIMED_SPANS: usize = 100;
const MOST_CLAIMED_CHARACTERS: u64 = 1 << 20;

/// A survivor, and how far it has got since this start.
struct Waiting {
    survivor: Survivor,
    slot: Slot,
    /// Its nonce was drawn since this start.
    is_new: bool,
    /// Its author is revoked, and an operator wants it back all the same.
    is_asked_for: bool,
    /// The characters that nobody had claimed at the last look.
    open: Version,
    /// When the next look is due, unless the ledger, the document or the notes get further than this.
    next_look: Option<(Time, (Index, [Revision; 2]))>,
    /// Since when it has waited for others' shares.
    since: Option<Time>,
    /// How often a reader has handed it over, and when it may again.
    handed: (u32, Time),
    /// The old copy's revision when what had been typed on that was last taken in, until that is saved.
    followed: Option<Revision>,
}

/// The text that is yet to go back.
pub struct Homecoming {
    waiting: Vec<Waiting>,
    claims_at: Time,
    marks: LostMarks,
    /// The revoked peers' text that an operator wants back, as far as it has been taken on since this start.
    asked_for: Version,
    /// That of the first survivor since this start. The first of each other document gets it too, so that one claim can be for many.
    shared_nonce: Option<u64>,
    sharing: BTreeSet<String>,
}

impl Homecoming {
    /// Damage here costs no text, since each is a reported loss too.
    pub fn open(store: &mut Store) -> Homecoming {
        let numbers = BTreeSet::from_iter(store.numbers(Kind::Losses)).split_off(&FIRST_SLOT);
        let load = |slot: Slot| {
            let (survivor, work) = store.try_load(slot).inspect_err(|_| store.delete(slot)).ok()??;
            Some(Waiting::new(Survivor { work, ..survivor }, slot, false))
        };
        Homecoming {
            waiting: numbers.into_iter().map(|number| Kind::Losses.slot(number)).filter_map(load).collect(),
            claims_at: Time::default(),
            marks: LostMarks::open(store),
            asked_for: Version::default(),
            shared_nonce: None,
            sharing: BTreeSet::new(),
        }
    }

    fn add(&mut self, store: &mut Store, mut survivor: Survivor) {
        // Two of one document may have the same characters, and only one may win those.
        if self.sharing.insert(survivor.doc.clone()) {
            survivor.nonce = *self.shared_nonce.get_or_insert(survivor.nonce);
        }
        let number = self.waiting.last().map_or(FIRST_SLOT, |it| it.slot.number + 1);
        self.waiting.push_mut(Waiting::new(survivor, Kind::Losses.slot(number), true)).save(store);
    }

    /// Before `newer`, a copy as of checkpoint `at`, takes the document's place. It has the marker of every delete after
    /// checkpoint `purged`.
    pub fn compare(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        newer: &Document,
        at: Index,
        purged: Index,
    ) {
        if !documents.progress.write_offs(documents.shown(doc).index, at).is_empty() {
            self.marks.keep(env, documents, doc);
        }
        let (shown, meta) = (documents.shown(doc).clone(), &documents.catalog[doc]);
        let passed = documents.progress.write_offs(shown.index, at);
        if passed.is_empty() || !meta.exists() || meta.is_damaged() || is_hidden(&meta.identity) {
            return;
        }
        let ids_from =
            |least| Version::from_iter(passed.iter().filter(|it| it.extent >= least).flat_map(|it| it.ids.spans()));
        let (doubtful, mut void) = (ids_from(Extent::Unknown), ids_from(Extent::All));
        let knows_deletes = purged <= shown.index && passed.iter().all(|it| it.extent != Extent::Unknown);
        let taken = taken_by(newer);
        match knows_deletes || !Rule::PutBackOnProof.holds() {
            true => void.merge(&doubtful),
            false => void.extend(doubtful.without(&taken).spans().filter(|it| taken.has_stream(it.start.stream))),
        }
        let is_void = |id: Id| void.contains(id);
        let Some(fleets) = documents.fleet_copy(env, doc) else { return };
        let missing = fleets.missing_from(newer, is_void);
        let awaited = fleets.missing_from(newer, |id| doubtful.contains(id) && !is_void(id));
        let awaited = Vec::from_iter(awaited.into_iter().map(|(ids, _)| ids));
        let lost = if awaited.is_empty() { &void } else { &doubtful };
        let deleted = ever_shown(documents, doc).intersection(lost).intersection(&taken_by(&fleets));
        let mut deleted = Vec::from_iter(deleted.without(&taken).without(&live(&fleets)).spans());
        let may_have_work = !awaited.is_empty() && documents.stranded.contains(doc);
        if missing.is_empty() && deleted.is_empty() && !may_have_work || !Rule::PutBack.holds() {
            return;
        }
        // An old copy also shows where this peer's stranded text stands among it.
        let old = documents.shows_old_copy(doc).then(|| documents.visible_copy(env, doc)).flatten().unwrap_or_default();
        let added = documents.stranded.get(doc).map(|it| it.ids.intersection(&live(&old))).unwrap_or_default();
        let added = added.without(&live(&fleets)).without(&void);
        let targets = Version::from(rescue::stranded_deletes(env, documents, doc));
        let runs = with_work(&fleets.runs(0..fleets.len()), &old, &added, &targets);
        deleted.extend(targets.intersection(&awaited.clone().into()).spans());
        let survivor = Survivor {
            doc: documents.identity(doc).to_string(),
            nonce: env.rng.random(),
            runs,
            missing,
            undeleted: live(newer).intersection(&shown.cut).without(&live(&fleets)).spans().collect(),
            work: Work { deleted, added: added.spans().collect(), awaited },
        };
        self.add(&mut env.store, survivor);
    }

    /// For a document that was emptied from the trash while this peer worked on it. Unless the emptying `is_proof` that nobody
    /// had deleted any of its text, it only makes its edits in what another holder puts back.
    pub fn take_on(&mut self, env: &mut Env, documents: &Documents, emptied: &rescue::Record, is_proof: bool) {
        let (shared, all) = (Version::from(emptied.shared.clone()), Version::from(emptied.runs.clone()));
        let characters = ids_of(&emptied.runs).zip(emptied.text.chars()).filter(|&(id, _)| shared.contains(id));
        // What was deleted here is claimed with no text, so that nobody else types it.
        let deleted = emptied.deleted.iter().map(|&ids| (ids, String::new()));
        let mut survivor = Survivor {
            doc: documents.identity(emptied.doc).to_string(),
            nonce: env.rng.random(),
            runs: emptied.runs.clone(),
            work: Work { added: all.without(&shared).spans().collect(), ..Work::default() },
            ..Survivor::default()
        };
        if is_proof {
            survivor.missing = in_stretches(&Vec::from_iter(characters)).chain(deleted).collect();
        } else {
            (survivor.work.awaited, survivor.work.deleted) = (emptied.shared.clone(), emptied.deleted.clone());
        }
        self.add(&mut env.store, survivor);
    }

    /// Takes on a revoked peer's text, at the first call for it. Returns whether this peer has done its part.
    pub(super) fn bring_back(&mut self, env: &mut Env, edits: &DroppedEdits) -> bool {
        let ids = Version::from_iter(edits.inserted.iter().map(|&(ids, _)| ids));
        let is_waiting = self.waiting.iter().any(|it| it.survivor.missing == edits.inserted);
        let is_new = !self.asked_for.includes(&ids);
        self.asked_for.merge(&ids);
        if is_new && !is_waiting {
            let DroppedEdits { doc, runs, inserted: missing, deleted: undeleted, ids: all, .. } = edits.clone();
            let work = Work { deleted: Version::from(all).without(&ids).into(), ..Work::default() };
            self.add(&mut env.store, Survivor { doc, nonce: env.rng.random(), runs, missing, undeleted, work });
        }
        !is_new && !is_waiting
    }

    /// Before `theirs`, a rival's copy with other text for the same edits, takes the document's place.
    pub fn keep_differing(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        theirs: &Document,
        at: &Version,
    ) {
        let identity = documents.identity(doc).clone();
        let Some(ours) = documents.fleet_copy(env, doc).filter(|_| !is_hidden(&identity)) else { return };
        let survivor = Survivor { nonce: env.rng.random(), ..differing_lines(&identity, &ours, theirs, at) };
        if !survivor.missing.is_empty() {
            self.add(&mut env.store, survivor);
        }
    }

    /// For a reader: what to send to whom now. `takers` gives the neighbours that could take a document's text.
    pub fn hand_over(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        ledger: &Ledger,
        takers: impl Fn(&str) -> Vec<PeerId>,
    ) -> Vec<(PeerId, Vec<u8>)> {
        let (roster, mut due) = (ledger.roster(), Vec::new());
        let Some(me) = documents.me().filter(|&me| !self.waiting.is_empty() && roster.is_reader(me)) else {
            return due;
        };
        self.waiting.retain_mut(|Waiting { survivor, slot, handed: (times, again_at), .. }| {
            if env.now < *again_at || !is_ready(documents, &survivor.doc) {
                return true;
            }
            let (readers, writers): (Vec<_>, Vec<_>) =
                takers(&survivor.doc).into_iter().partition(|&it| roster.is_reader(it));
            let best = if writers.is_empty() { &readers } else { &writers };
            let Some(&taker) = best.iter().cycle().nth(*times as usize) else { return true };
            // Once all is claimed, a writer still needs its deletes. Two readers would pass it to and fro for ever.
            let is_open = !Shares::of(survivor, ledger, me, false).open.is_empty();
            if is_open || !writers.is_empty() {
                env.counts.bump("lost text handed over");
                due.push((taker, survivor.to_bytes(self.marks.of(&survivor.doc))));
            }
            (*again_at, *times) = (env.now + HAND_OVER_AGAIN_AFTER * (1 << MOST_DOUBLINGS.min(*times)), *times + 1);
            if !is_open {
                env.store.delete(*slot);
            }
            is_open
        });
        due
    }

    /// Takes on what a reader has handed over.
    pub fn take_over(&mut self, env: &mut Env, documents: &Documents, bytes: &[u8]) -> Result<(), Malformed> {
        let (new, marks) = Survivor::from_bytes(bytes, &documents.progress.newest().cut)?;
        let is_it = |it: &Survivor| (&it.doc, &it.runs, &it.missing) == (&new.doc, &new.runs, &new.missing);
        if !self.waiting.iter().any(|it| is_it(&it.survivor)) {
            self.marks.add(&mut env.store, &new.doc, marks);
            self.add(&mut env.store, Survivor { nonce: env.rng.random(), ..new });
        }
        Ok(())
    }

    /// Takes in what has been typed on an old copy since the comparison. It must come before that copy is let go.
    pub fn follow_typing(&mut self, env: &mut Env, documents: &mut Documents) {
        for Waiting { survivor, followed, .. } in &mut self.waiting {
            let Some(doc) = documents.catalog.find(&survivor.doc).filter(|&it| documents.shows_old_copy(it)) else {
                continue;
            };
            let revision = documents.catalog[doc].revision;
            if followed.replace(revision) == Some(revision) {
                continue;
            }
            let later =
                documents.stranded[doc].ids.without(&survivor.runs.clone().into()).without(&survivor.missing_ids());
            let _damaged = look_at(env, documents, doc, |old| {
                let added = later.intersection(&live(old));
                if !added.is_empty() {
                    survivor.runs = with_work(&survivor.runs, old, &added, &Version::default());
                    survivor.work.added.extend(added.spans());
                }
            });
        }
    }

    /// Types what this peer has won, and notes that in the same commit.
    pub fn put_back(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        recovery: &mut Recovery,
        names: &Names,
        ledger: &Ledger,
    ) {
        self.marks.retain(&mut env.store, |doc| {
            !is_ready(documents, doc)
                || is_before_a_write_off(documents, doc)
                || self.waiting.iter().any(|it| it.survivor.doc == doc)
        });
        let may_type = |me| ledger.roster().is_member(me) && !ledger.roster().is_reader(me);
        let Some(me) = documents.me().filter(|&me| !self.waiting.is_empty() && may_type(me)) else {
            return;
        };
        let (notes, last) = (names.closings().current(FORKS), &mut None);
        self.waiting.retain_mut(|it| {
            // The life that followed this backup may have typed the text already.
            if !it.is_new && env.disk_age.may_be_old() {
                (it.survivor.nonce, it.is_new) = (env.rng.random(), true);
                it.save(&mut env.store);
            }
            let (doc, claimed) = (&*it.survivor.doc, it.survivor.missing.len());
            let can_write = documents.holding.selection().covers(doc) && !names.closings().is_closed(doc);
            if can_write && ![doc, notes].into_iter().all(|it| is_ready(documents, it)) {
                return true;
            }
            let is_done = !can_write || {
                let docs = [doc, notes].map(|it| documents.intern(env, &Identity::recorded(it)));
                it.is_asked_for = it.survivor.missing.first().is_some_and(|&(ids, _)| self.asked_for.covers(ids));
                let marks = self.marks.of(&it.survivor.doc);
                it.advance(Editor { env, documents, recovery }, ledger, me, docs, marks, last) == Ok(true)
            };
            if is_done {
                env.store.delete(it.slot);
            } else if it.followed.take().is_some() || it.survivor.missing.len() != claimed {
                it.save(&mut env.store);
            }
            !is_done
        });
    }

    /// A claim for the next documents' text, if one is due. No other may be undecided.
    pub fn claim(&mut self, now: Time, documents: &Documents, ledger: &Ledger) -> Option<Claim> {
        let me = documents.me().filter(|&me| now >= self.claims_at && ledger.roster().is_member(me))?;
        let is_current = |it: &Waiting| it.next_look.is_some_and(|(_, (read, _))| read == ledger.index());
        let mut due = self.waiting.iter().filter(|it| !it.open.is_empty() && is_current(it)).peekable();
        let (nonce, mut ids) = (due.peek()?.survivor.nonce, Vec::new());
        for next in due.filter(|it| it.survivor.nonce == nonce) {
            ids.extend(next.open.spans().map(|ids| tokens(ids, is_revoked(ledger, ids).then_some(me))));
            if ids.len() >= MOST_CLAIMED_SPANS || ids.iter().map(|it| it.len).sum::<u64>() >= MOST_CLAIMED_CHARACTERS {
                break;
            }
        }
        self.claims_at = now + CLAIM_AGAIN_AFTER;
        Some(Claim { ids: ids.into(), ..Claim::of_nothing(me, nonce, documents.progress.read()) })
    }

    /// The council has granted the last claim, so the next need not wait.
    pub fn note_granted(&mut self) {
        self.claims_at = Time::default();
    }
}

fn live(copy: &Document) -> Version {
    copy.runs(0..copy.len()).into()
}

/// Any character among these that the fleet's copy here lacks was deleted. A cut also covers what was written off before.
fn ever_shown(documents: &Documents, doc: DocId) -> Version {
    let earlier = documents.progress.write_offs(Index(0), documents.shown(doc).index);
    let absent = earlier.iter().map(|it| &it.ids).chain(documents.previews.get(doc).map(|it| &it.hidden));
    absent.fold(documents.shown_ids(doc), |shown, ids| shown.without(ids))
}

/// Stranded edits go first, since they may lie within the text.
pub(super) fn is_ready(documents: &Documents, identity: &str) -> bool {
    let is_settled = |doc| documents.is_current(doc) && !documents.stranded.contains(doc);
    documents.progress.held().index >= documents.stability.stable()
        && documents.catalog.find(identity).is_none_or(is_settled)
}

fn is_before_a_write_off(documents: &Documents, identity: &str) -> bool {
    let (progress, doc) = (&documents.progress, documents.catalog.find(identity));
    doc.is_some_and(|doc| !progress.write_offs(documents.shown(doc).index, progress.newest().index).is_empty())
}

/// The tokens of these characters. No claim may name a revoked author's, so those are claimed in the name of a `stand_in`.
fn tokens(ids: Span, stand_in: Option<PeerId>) -> Span {
    let author = PeerId::author_of(ids.start.stream);
    let flipped = TOKEN_BITS ^ author.stream(0).0 ^ stand_in.unwrap_or(author).stream(0).0;
    Span { start: Id { stream: StreamId(ids.start.stream.0 ^ flipped), ..ids.start }, ..ids }
}

fn is_revoked(ledger: &Ledger, ids: Span) -> bool {
    ledger.standing_of(ids.start.stream) == Some(Standing::Revoked)
}

/// Those of the characters whose tokens the claim has, in either form.
fn claimed_among(characters: &Version, claim: &Claim) -> Version {
    let mut claimed = Vec::new();
    for ids in characters.spans() {
        let both = Version::from_iter([None, Some(claim.by)].map(|stand_in| tokens(ids, stand_in)));
        let found = both.intersection(&claim.ids);
        claimed.extend(found.spans().map(|it| Span::new(ids.start.stream, it.start.counter..it.end().counter)));
    }
    claimed.into()
}

/// Of a [`Survivor`]'s missing characters. The rest are a reader's, or died with their author's revocation.
#[derive(Default)]
struct Shares {
    won: Version,
    open: Version,
    /// Each with the claim's place in the ledger, and its peer.
    lost: Vec<(Index, PeerId, Version)>,
}

impl Shares {
    fn of(survivor: &Survivor, ledger: &Ledger, me: PeerId, is_asked_for: bool) -> Shares {
        let is_allowed = |ids: &Span| {
            (is_asked_for || !is_revoked(ledger, *ids) || ledger.newest().cut.covers(*ids))
                && !ledger.roster().is_reader(PeerId::author_of(ids.start.stream))
        };
        let mut shares =
            Shares { open: survivor.missing_ids().spans().filter(is_allowed).collect(), ..Shares::default() };
        for (index, claim) in ledger.claims_after(Index(0)) {
            let claimed = claimed_among(&shares.open, &claim);
            if (claim.by, claim.nonce) == (me, survivor.nonce) {
                shares.won.merge(&claimed);
            } else if claimed.is_empty() || !Rule::PutBackOnce.holds() {
                continue;
            } else {
                shares.lost.push((index, claim.by, claimed.clone()));
            }
            shares.open = shares.open.without(&claimed);
        }
        shares
    }
}

impl Waiting {
    fn new(survivor: Survivor, slot: Slot, is_new: bool) -> Waiting {
        Waiting {
            survivor,
            slot,
            is_new,
            is_asked_for: false,
            open: Version::default(),
            next_look: None,
            since: None,
            handed: Default::default(),
            followed: None,
        }
    }

    fn save(&self, store: &mut Store) {
        store.save(self.slot, &(&self.survivor, &self.survivor.work));
    }

    /// Takes the next step, if one is due. Returns whether none is left.
    fn advance(
        &mut self,
        Editor { env, documents, recovery }: Editor,
        ledger: &Ledger,
        me: PeerId,
        [doc, notes]: [DocId; 2],
        marks: &[Mark],
        last: &mut Option<Retyped>,
    ) -> Result<bool, Rejection> {
        let grounds = (ledger.index(), [doc, notes].map(|it| documents.catalog[it].revision));
        if self.next_look.is_some_and(|(at, earlier)| env.now < at && earlier == grounds) {
            return Ok(false);
        }
        self.next_look = Some((env.now + CLAIM_AGAIN_AFTER, grounds));
        let survivor = &mut self.survivor;
        let Shares { won, open, mut lost } = Shares::of(survivor, ledger, me, self.is_asked_for);
        self.open = open;
        if !self.open.is_empty() {
            return Ok(false);
        }
        let retyped = &*Retyped::read_again(last, env, documents, notes, &survivor.doc)?;
        let (settled, deleted) = (retyped.settled(), Version::from(survivor.work.deleted.clone()));
        let awaited = Version::from(survivor.work.awaited.clone());
        let is_yet_to_come = Version::from(retyped.translate(awaited.spans())) == awaited;
        if survivor.missing.is_empty() && !awaited.is_empty() && is_yet_to_come {
            self.next_look = Some((Time::NEVER, grounds));
            return Ok(false);
        }
        // The notes can come before the text that they tell of.
        let has_come = |ids: &Version| {
            documents.shown_ids(doc).includes(&Version::from(retyped.translate(ids.spans())).without(ids))
        };
        lost.retain(|(.., ids)| !settled.includes(ids) || !has_come(ids));
        let is_complete = lost.is_empty() && has_come(&deleted) && has_come(&awaited);
        if !is_complete && env.now < *self.since.get_or_insert(env.now) + PATIENCE {
            return Ok(false);
        }
        if documents.catalog[doc].exists() && !survivor.work.added.is_empty() {
            let misplaced = look_at(env, documents, doc, |now| survivor.misplaced(now, retyped))?;
            if !misplaced.is_empty() {
                survivor.missing.extend(misplaced);
                self.open = Shares::of(survivor, ledger, me, self.is_asked_for).open;
                return Ok(false);
            }
        }
        // Its user may have gone on deleting on the old copy, or have deleted a shipmate's text that has been moved since.
        let mut lost_ids = survivor.missing_ids();
        lost_ids.merge(&settled);
        let since = Rivalled::targets_in(&mut env.store, &survivor.doc).intersection(&lost_ids);
        survivor.work.deleted.extend(since.without(&deleted).spans());
        let mut typist = Typist::after(last, env, documents, recovery, [doc, notes])?;
        let before = if typist.documents.catalog[doc].exists() { Some(typist.text()?.clone()) } else { None };
        let mut applied = survivor.apply(&mut typist, &won);
        if self.is_asked_for && is_complete && before.is_some() {
            // With the text, so that one mark has both wordings.
            let deleted = typist.retyped.translate(survivor.undeleted.iter().copied());
            applied = applied.and_then(|()| typist.delete(&deleted.into()).map(drop));
        }
        typist.finish()?;
        let Typist { made, retyped, .. } = typist;
        let retyped = &*last.insert(retyped);
        let editor = &mut Editor { env, documents, recovery };
        if let Some((before, edit)) = before.zip(made.last) {
            let author = survivor.missing.first().map(|(ids, _)| PeerId::author_of(ids.start.stream));
            let [runs, deleted] = [&survivor.runs, &survivor.undeleted].map(|it| retyped.translate(it.iter().copied()));
            let original = Original { runs, deleted, author };
            applied = applied.and(mark_crossings(editor, doc, &before, &original, edit));
        }
        mark_again(editor, doc, marks, retyped, &made).and(applied)?;
        // A winner that has acknowledged a later checkpoint, and typed nothing for so long, has lost its copy.
        let may_yet_type = |&(claimed, by, _): &(Index, PeerId, Version)| {
            ledger.roster().get(by).is_some_and(|it| !it.standing.is_final()) && ledger.row(by) <= claimed
        };
        Ok(!lost.iter().any(may_yet_type))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryDisk, OldStore, uncommitted_bytes};

    #[test]
    fn many_texts_that_wait_are_each_written_once_and_open_in_order() {
        let disk = MemoryDisk::new();
        let mut store = Store::open(Box::new(disk.clone())).unwrap();
        let (mut homecoming, ids) = (Homecoming::open(&mut store), Span::new(StreamId(1), 0..10_000));
        for nonce in 0..100 {
            let work = Work { added: vec![ids], ..Work::default() };
            let missing = vec![(ids, "x".repeat(10_000))];
            homecoming.add(&mut store, Survivor { nonce, missing, work, ..Survivor::default() });
        }
        assert!(uncommitted_bytes(&store) < 2 * 100 * 10_000, "{}", uncommitted_bytes(&store));
        store.commit().unwrap();
        let opened = Homecoming::open(&mut Store::open(Box::new(disk)).unwrap()).waiting;
        assert!(
            opened.iter().map(|it| (it.survivor.nonce, it.survivor.work.added[0])).eq((0..100).map(|it| (it, ids)))
        );
    }

    #[test]
    fn texts_that_waited_in_store_format_21_go_on_waiting() {
        let (mut old, ids) = (OldStore::open(Box::new(MemoryDisk::new())).unwrap(), Span::new(StreamId(1), 0..3));
        let survivor = |nonce| Survivor { nonce, missing: vec![(ids, "fog".into())], ..Survivor::default() };
        old.store.save(Kind::Losses.slot(10), &vec![survivor(7), survivor(8)]);
        old.store.save(Kind::Losses.slot(11), &vec![Work { awaited: vec![ids], ..Work::default() }]);
        crate::upgrade::from_21::STEPS.iter().for_each(|step| step(&mut old));
        let opened = Homecoming::open(&mut old.store).waiting.into_iter().map(|it| it.survivor);
        let opened = Vec::from_iter(opened.map(|it| (it.nonce, it.missing, it.work.awaited)));
        assert_eq!(opened, [(7, survivor(7).missing, vec![ids]), (8, survivor(8).missing, vec![])]);
    }
}
