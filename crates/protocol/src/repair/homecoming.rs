//! Putting back the text that a write-off or an emptying has taken, when a peer that it did not wait for returns.
//!
//! Its ids stay void, so the peer types it again, between the characters that stood around it. Several peers may have it. Each
//! claims a *token* for every character, which is an id that nobody ever issues, and the first claim in the ledger wins.
//!
//! Only text that is sure to have been written off goes back. Text that somebody may have deleted is only reported.

use crate::api::Rejection;
use crate::change::{DocId, Index};
use crate::documents::{Documents, look_at};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Claim, Extent, Ledger, Standing};
use crate::names::{Names, rescue};
use crate::naming::{Identity, is_hidden};
use crate::recovery::Recovery;
use crate::store::{Kind, Slot, Store};
use crate::time::Time;
use driftline_rules::Rule;
use driftline_text::{Document, Id, Renumbering, Span, Splice, Version, last_ids};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

const SLOT: Slot = Kind::Losses.slot(10);
/// The bits in which a token's stream differs from its character's.
const TOKEN_BITS: u64 = 0x5bd1_e995_9e37;
const CLAIM_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// What one copy of a document had, and the fleet's lacks.
#[derive(Serialize, Deserialize)]
struct Survivor {
    doc: String,
    /// Of this peer's claims for it.
    nonce: u64,
    /// The ids of that copy's whole text, from left to right.
    runs: Vec<Span>,
    missing: Vec<(Span, String)>,
    /// The text that had been deleted there, and is back.
    undeleted: Vec<Span>,
    /// The nonce was drawn since this start.
    #[serde(skip)]
    is_new: bool,
}

/// The text that is yet to go back.
pub struct Homecoming {
    waiting: Vec<Survivor>,
    claims_at: Time,
}

impl Homecoming {
    /// Damage here costs no text, since each is a reported loss too.
    pub fn open(store: &mut Store) -> Homecoming {
        let waiting = store.try_load(SLOT).inspect_err(|_| store.delete(SLOT)).ok().flatten().unwrap_or_default();
        Homecoming { waiting, claims_at: Time::default() }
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
        let (shown, meta) = (documents.shown(doc).clone(), &documents.catalog[doc]);
        let passed = documents.progress.write_offs(shown.index, at);
        if passed.is_empty() || !meta.exists() || meta.is_damaged() || is_hidden(&meta.identity) {
            return;
        }
        let ids_from =
            |least| Version::from_iter(passed.iter().filter(|it| it.extent >= least).flat_map(|it| it.ids.spans()));
        let (doubtful, void) = (ids_from(Extent::Unknown), ids_from(Extent::All));
        let knows_deletes = purged <= shown.index && passed.iter().all(|it| it.extent != Extent::Unknown);
        let taken = Version::from_iter(last_ids(newer).map(|last| Span::new(last.stream, 0..last.counter + 1)));
        let is_void = |id: Id| {
            let never_came = taken.has_stream(id.stream) && !taken.contains(id);
            void.contains(id) || doubtful.contains(id) && (knows_deletes || never_came || !Rule::PutBackOnProof.holds())
        };
        let Some(fleets) = documents.fleet_copy(env, doc) else { return };
        let missing = fleets.missing_from(newer, is_void);
        if missing.is_empty() || !Rule::PutBack.holds() {
            return;
        }
        // An old copy also shows where this peer's stranded text stands among it.
        let has_all = |old: &Document| fleets.missing_from(old, is_void).is_empty();
        let old = documents.shows_old_copy(doc).then(|| documents.visible_copy(env, doc)).flatten().filter(has_all);
        let copy = old.as_ref().unwrap_or(&fleets);
        let live = |copy: &Document| Version::from(copy.runs(0..copy.len()));
        self.waiting.push(Survivor {
            doc: documents.identity(doc).to_string(),
            nonce: env.rng.random(),
            runs: copy.runs(0..copy.len()),
            missing,
            undeleted: live(newer).intersection(&shown.cut).spans_not_in(&live(&fleets)).collect(),
            is_new: true,
        });
        env.store.save(SLOT, &self.waiting);
    }

    /// For a document that was emptied from the trash while this peer worked on it.
    pub fn take_on(&mut self, env: &mut Env, documents: &Documents, emptied: &rescue::Record) {
        let (shared, mut text) = (Version::from(emptied.shared.clone()), emptied.text.chars());
        let characters = ids_of(&emptied.runs).zip(&mut text).filter(|&(id, _)| shared.contains(id));
        let characters = Vec::from_iter(characters);
        let stretches = characters.chunk_by(|one, next| one.0.plus(1) == next.0);
        let missing =
            stretches.map(|it| (Span { start: it[0].0, len: it.len() as u64 }, it.iter().map(|it| it.1).collect()));
        // What was deleted here is claimed with no text, so that nobody else types it.
        let missing = missing.chain(emptied.deleted.iter().map(|&ids| (ids, String::new())));
        self.waiting.push(Survivor {
            doc: documents.identity(emptied.doc).to_string(),
            nonce: env.rng.random(),
            runs: emptied.runs.clone(),
            missing: missing.collect(),
            undeleted: Vec::new(),
            is_new: true,
        });
        env.store.save(SLOT, &self.waiting);
    }

    /// Types what this peer has won, and forgets it in the same commit.
    pub fn put_back(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        recovery: &mut Recovery,
        names: &Names,
        ledger: &Ledger,
    ) {
        let Some(me) = documents.me().filter(|&me| !self.waiting.is_empty() && ledger.roster().is_member(me)) else {
            return;
        };
        let mut has_changed = false;
        self.waiting.retain_mut(|it| {
            // The life that followed this backup may have typed the text already.
            if !it.is_new && env.disk_age.may_be_old() {
                (it.nonce, it.is_new, has_changed) = (env.rng.random(), true, true);
            }
            let can_write = documents.holding.selection().covers(&it.doc)
                && !names.closings().is_closed(&it.doc)
                && !ledger.roster().is_reader(me);
            if can_write {
                let decided = it.is_ready(documents).then(|| it.shares(ledger, me)).filter(|it| it.open.is_empty());
                let Some(Shares { won, .. }) = decided else { return true };
                it.type_again(env, documents, recovery, &won);
            }
            has_changed = true;
            false
        });
        if has_changed {
            env.store.save(SLOT, &self.waiting);
        }
    }

    /// A claim for the next document's text, if one is due. No other may be undecided.
    pub fn claim(&mut self, now: Time, documents: &Documents, ledger: &Ledger) -> Option<Claim> {
        let me = documents.me().filter(|&me| now >= self.claims_at && ledger.roster().is_member(me))?;
        let mut ready = self.waiting.iter().filter(|it| it.is_ready(documents));
        let claim = ready.find_map(|it| {
            let ids = Some(flipped(&it.shares(ledger, me).open)).filter(|ids| !ids.is_empty())?;
            Some(Claim { ids, ..Claim::of_nothing(me, it.nonce, documents.progress.read()) })
        })?;
        self.claims_at = now + CLAIM_AGAIN_AFTER;
        Some(claim)
    }

    /// The council has granted the last claim, so the next need not wait.
    pub fn note_granted(&mut self) {
        self.claims_at = Time::default();
    }
}

fn ids_of(runs: &[Span]) -> impl Iterator<Item = Id> {
    runs.iter().flat_map(|run| (0..run.len).map(|at| run.start.plus(at)))
}

/// The tokens of these characters, or the other way round.
fn flipped(ids: &Version) -> Version {
    Renumbering::new(ids.clone(), TOKEN_BITS).version(ids)
}

/// Of a [`Survivor`]'s missing characters. The rest are another peer's to type, or a revoked author's.
struct Shares {
    won: Version,
    open: Version,
}

impl Survivor {
    /// Its stranded edits go first, since they may lie within the text.
    fn is_ready(&self, documents: &Documents) -> bool {
        let is_settled = |doc| documents.is_current(doc) && !documents.stranded.contains(doc);
        documents.progress.held().index >= documents.stability.stable()
            && documents.catalog.find(&self.doc).is_none_or(is_settled)
    }

    fn shares(&self, ledger: &Ledger, me: PeerId) -> Shares {
        let is_allowed = |ids: &Span| {
            ledger.standing_of(ids.start.stream) != Some(Standing::Revoked)
                && !ledger.roster().is_reader(PeerId::author_of(ids.start.stream))
        };
        let open = self.missing.iter().map(|&(ids, _)| ids).filter(is_allowed).collect();
        let mut shares = Shares { won: Version::default(), open };
        for (_, claim) in ledger.claims_after(Index(0)) {
            let claimed = flipped(&claim.ids).intersection(&shares.open);
            if (claim.by, claim.nonce) == (me, self.nonce) {
                shares.won.merge(&claimed);
            } else if !Rule::PutBackOnce.holds() {
                continue;
            }
            shares.open = shares.open.without(&claimed);
        }
        shares
    }

    fn type_again(&self, env: &mut Env, documents: &mut Documents, recovery: &mut Recovery, won: &Version) {
        if won.is_empty() {
            return;
        }
        env.counts.bump("text put back");
        let doc = documents.intern(env, &Identity::recorded(&*self.doc));
        let splices = match documents.catalog[doc].exists() {
            true => look_at(env, documents, doc, |now| self.splices(now, won)).unwrap_or_default(),
            false => self.splices(&Document::new(), won),
        };
        let mut left = splices;
        while let Some(splice) = left.pop() {
            if recovery.issue(env, documents, doc, vec![splice.clone()].into(), None) == Err(Rejection::TooLarge) {
                left.extend(halves(splice).into_iter().flatten());
            }
        }
    }

    /// What puts the `won` characters into the text as it is `now`, from left to right.
    fn splices(&self, now: &Document, won: &Version) -> Vec<Splice> {
        let characters =
            self.missing.iter().flat_map(|(ids, text)| (0..).map(|at| ids.start.plus(at)).zip(text.chars()));
        let missing = rustc_hash::FxHashMap::from_iter(characters);
        let undeleted = Version::from(self.undeleted.clone());
        let (mut splices, mut text, mut start, mut follows_anothers) = (Vec::new(), String::new(), 0, false);
        for id in ids_of(&self.runs) {
            if let Some(&character) = missing.get(&id) {
                follows_anothers |= text.is_empty() && !won.contains(id);
                text.extend(won.contains(id).then_some(character));
            } else if let Some(next) = now.stretches_of(id.into()).first().filter(|it| it.start >= start) {
                splices.extend(fill(now, start..next.start, &text, follows_anothers, &undeleted));
                (text, start, follows_anothers) = (String::new(), next.end, false);
            }
        }
        splices.extend(fill(now, start..now.len(), &text, follows_anothers, &undeleted));
        splices
    }
}

/// Puts `text` into the `gap` between its old neighbours. It takes the place of whatever it had replaced there.
fn fill(now: &Document, gap: Range<usize>, text: &str, is_last: bool, undeleted: &Version) -> Option<Splice> {
    (!text.is_empty()).then(|| {
        let position = if is_last { gap.end } else { gap.start };
        let runs = now.runs(position..gap.end);
        let after = ids_of(&runs);
        Splice { position, deleted: after.take_while(|&id| undeleted.contains(id)).count(), inserted: text.into() }
    })
}

/// Two that do the same if the second is made first. None if it cannot be split.
fn halves(Splice { position, deleted, inserted }: Splice) -> Option<[Splice; 2]> {
    let (head, tail) = inserted.split_at(inserted.floor_char_boundary(inserted.len() / 2));
    let first = Splice { position, deleted: deleted / 2, inserted: head.into() };
    let second = Splice { position: position + first.deleted, deleted: deleted - first.deleted, inserted: tail.into() };
    (first.deleted > 0 || !head.is_empty()).then_some([first, second])
}
