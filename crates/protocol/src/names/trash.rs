//! What is in the trash, and how its text goes in the end.
//!
//! A trash line names the characters that its author saw, by their ids. A document with any others has been *edited* since, and is
//! never emptied unasked. Emptying takes two steps. First an operator, or the leader after a month, writes a line that says so,
//! and peers that have the line refuse to edit or restore. Once every member has acknowledged it, whatever any of them did
//! before has reached the leader. If that was nothing, the leader deletes the text by an ordinary edit.

use super::entry::{Entry, Seen, State};
use super::state::Names;
use crate::api::{Known, Rejection, Trashed};
use crate::change::{DocId, Index};
use crate::documents::{Documents, by_order, look_at};
use crate::env::Env;
use crate::hidden::{self, Line};
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::naming::seals_of;
use crate::recovery::Recovery;
use driftline_rules::Rule;
use driftline_text::{Document, Id, Splice};
use rustc_hash::FxHashSet;
use std::sync::Arc;
use std::time::Duration;

/// By the fleet's age, from when the fleet got the line. So neither a wrong clock nor a long voyage shortens it.
const KEPT_FOR: Duration = Duration::from_secs(30 * 86_400);
/// How many documents lose their text at one checkpoint, so that other work gets its turn.
const STEP_DOCS: usize = 500;

/// Those documents in the trash that are `wanted`, the last to be put there first.
pub fn list(
    env: &mut Env,
    documents: &mut Documents,
    names: &mut Names,
    wanted: impl Fn(&Known) -> bool,
) -> Vec<(DocId, Trashed)> {
    let mut all = Vec::new();
    for (doc, entry) in names.not_live(&documents.catalog).iter() {
        let known = names.known(documents.identity(*doc));
        let is_wanted = wanted(&known) && names.require_chosen(&known.name).is_ok();
        let is_edited = is_wanted && is_edited(env, documents, names, *doc);
        if is_edited || is_wanted && entry.state == State::Trashed {
            let contents = names.hash_of(env, documents, *doc).ok().and_then(|it| it.ids);
            all.push((*doc, Trashed { doc: known, by: entry.by, at: entry.at, is_edited, contents }));
        }
    }
    all
}

/// The documents that have been edited in the trash. Every status asks, and thousands may have been emptied.
pub(super) fn edited(env: &mut Env, documents: &mut Documents, names: &mut Names) -> Vec<DocId> {
    let all = names.not_live(&documents.catalog);
    all.iter().filter(|(doc, _)| is_edited(env, documents, names, *doc)).map(|&(doc, _)| doc).collect()
}

/// The documents of which emptying has left nothing here, or which lie outside the folders that are held.
/// Each has the id of the line that says so, and who deleted it.
pub fn emptied(documents: &Documents, names: &mut Names) -> Vec<(Arc<str>, Id, PeerId)> {
    let is_bare = |doc: DocId| {
        let meta = &documents.catalog[doc];
        meta.base.live_bytes == 0 && meta.journal.is_empty() && !documents.visible(doc).covers_the_base()
    };
    let all = names.not_live(&documents.catalog);
    let all = all.iter().filter(|(doc, entry)| entry.state == State::Emptying && is_bare(*doc));
    let elsewhere = names.table.places.iter().filter(|(identity, place)| {
        place.state() == State::Emptying && !documents.holding.selection().covers(identity)
    });
    let all = all.map(|&(doc, _)| documents.identity(doc)).chain(elsewhere.map(|(identity, _)| identity));
    all.filter_map(|it| names.place(it)?.entries.first().map(|(line, entry)| (it.text(), *line, entry.by))).collect()
}

/// The documents that are no longer in the trash because one of these peers has emptied it of them.
pub fn emptied_by(env: &mut Env, documents: &mut Documents, names: &mut Names, peers: &[PeerId]) -> Vec<Known> {
    let mut all = Vec::new();
    for &(doc, ref entry) in names.not_live(&documents.catalog).iter() {
        if entry.state == State::Emptying && peers.contains(&entry.by) && !is_edited(env, documents, names, doc) {
            all.push(names.known(documents.identity(doc)));
        }
    }
    all.retain(|it| names.require_chosen(&it.name).is_ok());
    all
}

fn is_edited(env: &mut Env, documents: &mut Documents, names: &mut Names, doc: DocId) -> bool {
    names.hash_of(env, documents, doc).is_ok_and(|now| !was_thrown_away(names, documents.identity(doc), now))
}

/// Whether a person has deleted the document with just the characters that it has `now`. The list and the sweeper both go by
/// this, so a document is either shown or emptied.
fn was_thrown_away(names: &Names, identity: &str, now: Seen) -> bool {
    let names_them = |entry: &Entry| match entry.state {
        _ if entry.seen.ids == now.ids || !Rule::EmptyOnlyWhatWasSeen.holds() => true,
        // An older build wrote no ids, and a give-up's successor has new ones. It is in plain sight for a month.
        State::Trashed => entry.seen.ids.is_none() || *entry.identity != *identity,
        _ => false,
    };
    names.place(identity).is_some_and(|place| {
        now.is_nothing() && place.has_an_emptying()
            || place.entries.iter().any(|(_, entry)| entry.seen.text == now.text && names_them(entry))
    })
}

/// The leader's part. Two peers that both take themselves for the leader only do it twice.
#[derive(Default)]
pub struct Sweeper {
    /// How far the ledger was read, and which checkpoints were held and purged, at the last sweep.
    swept: [Index; 3],
}

impl Sweeper {
    /// Dates new trash lines, begins to empty what is old, and deletes the texts that nobody can be using.
    pub fn sweep(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        recovery: &mut Recovery,
        names: &mut Names,
        ledger: &Ledger,
    ) {
        let now = [ledger.index(), documents.progress.held().index, documents.progress.purged().index];
        if std::mem::replace(&mut self.swept, now) == now {
            return;
        }
        names.refresh(env, documents);
        let is_sound = |documents: &Documents, doc| documents.is_current(doc) && !documents.stranded.contains(doc);
        let Some(source) = documents.catalog.find(&names.identity()).filter(|&doc| is_sound(documents, doc)) else {
            return;
        };
        let (mut lines, mut replaced, mut emptied) = (Vec::new(), FxHashSet::default(), 0);
        for (doc, entry) in names.not_live(&documents.catalog).iter().cloned() {
            let place = names.place(documents.identity(doc)).expect("it has a line");
            let (id, arrived) = (place.entries[0].0, place.arrived);
            let is_due = match entry.state {
                State::Emptying => documents.progress.purged().cut.contains(id),
                _ => arrived.is_some_and(|at| ledger.age().since(at) >= KEPT_FOR),
            };
            let now = (is_due && is_sound(documents, doc)).then(|| names.hash_of(env, documents, doc).ok()).flatten();
            let doomed = now.filter(|&now| was_thrown_away(names, documents.identity(doc), now));
            if entry.state == State::Trashed && arrived.is_none() && ledger.newest().cut.contains(id) {
                lines.push(Entry { arrived: Some(ledger.age()), ..entry }.to_string());
            } else if let Some(seen) = doomed.filter(|_| entry.state == State::Trashed) {
                replaced.insert(documents.identity(doc).clone());
                lines.push(Entry { state: State::Emptying, seen, ..entry }.to_string());
            } else if doomed.is_some_and(|it| !it.is_nothing()) {
                env.counts.bump("trashed document emptied");
                emptied += 1;
                for doc in [Some(doc), documents.catalog.find(&seals_of(documents.identity(doc)))].into_iter().flatten()
                {
                    let _damaged = by_order(documents, |documents| delete_text(env, documents, recovery, doc));
                }
            }
            if lines.len() + emptied >= STEP_DOCS {
                break;
            }
        }
        if !lines.is_empty() {
            let is_replaced = |line: &Line| {
                Entry::parse(&line.text).is_some_and(|it| replaced.contains(names.closings().current(&it.identity)))
            };
            let _tried_again =
                by_order(documents, |documents| hidden::rewrite(env, documents, recovery, source, is_replaced, &lines));
        }
    }
}

/// In changes that any peer will take.
fn delete_text(env: &mut Env, documents: &mut Documents, recovery: &mut Recovery, doc: DocId) -> Result<(), Rejection> {
    let most = env.thresholds.limits.most_deleted();
    let len = look_at(env, documents, doc, Document::len)?;
    (0..len).step_by(most).try_for_each(|done| {
        let splice = Splice { position: 0, deleted: most.min(len - done), inserted: "".into() };
        recovery.issue(env, documents, doc, vec![splice].into(), None).map(drop)
    })
}
