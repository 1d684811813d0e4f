//! Having every peer forget a document's history: at an operator's word, or once the trash is emptied of it.
//!
//! An order is a line of a [hidden](crate::hidden) document, so it reaches ships at sea too. It names no secret, only the
//! document and the last changes that its author had. A peer may get the order before those changes, or still have them in
//! its journal. So it forgets at once, shows no history for a while, and forgets again when they have gone into its base.

use crate::api::{Rejection, Revision};
use crate::change::{DocId, Index};
use crate::chronicle::Note;
use crate::documents::Documents;
use crate::env::Env;
use crate::hidden::{self, Line};
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::names::{Names, trash};
use crate::naming::{ERASURES, Identity};
use crate::recovery::Recovery;
use crate::seals::Seals;
use crate::store;
use driftline_text::{Id, StreamId};
use std::collections::{BTreeMap, BTreeSet};

/// One line: the document's identity, and then the ids of those changes, with tabs between.
fn parse(line: &Line) -> Option<(&str, Vec<Id>)> {
    let id = |text: &str| {
        let (stream, counter) = text.split_once(':')?;
        Some(Id { stream: StreamId(u64::from_str_radix(stream, 16).ok()?), counter: counter.parse().ok()? })
    };
    let mut fields = line.text.split('\t');
    Some((fields.next()?, fields.map(id).collect::<Option<_>>()?))
}

/// Gives the order, in place of any earlier one for this document.
pub fn order(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    names: &Names,
    doc: DocId,
) -> Result<(), Rejection> {
    let (identity, mut line) = (documents.identity(doc).clone(), documents.identity(doc).to_string());
    let uncut = documents.catalog[doc].journal.tips.iter().filter(|&&tip| !documents.level(doc).cut.contains(tip));
    line.extend(uncut.map(|tip| format!("\t{:x}:{}", tip.stream.0, tip.counter)));
    let orders = documents.intern(env, &Identity::recorded(names.closings().current(ERASURES)));
    let is_earlier = |line: &Line| parse(line).is_some_and(|(of, _)| *of == *identity);
    hidden::rewrite(env, documents, recovery, orders, is_earlier, &[line]).map(drop)
}

/// What the work depends on: the held and the purged checkpoint, the orders, and how many documents have become empty.
type Inputs = (Index, Index, Option<Revision>, u64);

/// Carries the orders out.
#[derive(Default)]
pub struct Eraser {
    reviewed: Option<Inputs>,
    /// The order that the driver was last told of, for each document.
    told: BTreeMap<DocId, u64>,
    /// Those whose journals may have what is to be forgotten, or may yet get it.
    pending: BTreeSet<DocId>,
}

impl Eraser {
    /// Whether the document's history must not be shown.
    pub fn is_pending(&self, doc: DocId) -> bool {
        self.pending.contains(&doc)
    }

    /// It costs next to nothing unless a checkpoint or an order has come.
    pub fn advance(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        names: &mut Names,
        seals: &mut Seals,
        ledger: &Ledger,
    ) {
        let (source, progress) = (documents.catalog.find(names.closings().current(ERASURES)), &documents.progress);
        let revision = source.map(|doc| documents.catalog[doc].revision);
        let inputs = (progress.held().index, progress.purged().index, revision, env.chronicler.emptyings);
        if self.reviewed.replace(inputs) == Some(inputs) {
            return;
        }
        // For each document, the lines that call for it, and the changes that those name.
        let mut orders = BTreeMap::<DocId, (Vec<Id>, Vec<Id>)>::new();
        for line in source.and_then(|doc| hidden::lines(env, documents, doc).ok()).unwrap_or_default() {
            let is_operator = ledger.roster().get(PeerId::author_of(line.id.stream)).is_some_and(|it| it.is_operator());
            let Some((identity, changes)) = parse(&line).filter(|_| is_operator) else { continue };
            let forebears = names.closings().forebears(identity).map(|(closed, _)| &**closed);
            for doc in forebears.chain([identity]).filter_map(|identity| documents.catalog.find(identity)) {
                let (lines, awaited) = orders.entry(doc).or_default();
                lines.push(line.id);
                awaited.extend(&changes);
            }
        }
        names.refresh(env, documents);
        for (doc, line) in trash::emptied(documents, names) {
            orders.entry(doc).or_default().0.push(line);
        }
        let is_member = documents.me().and_then(|me| ledger.roster().get(me)).is_some_and(|me| me.is_member());
        let had_been_pending = std::mem::take(&mut self.pending);
        for (doc, (lines, awaited)) in orders {
            let (first, last) = (hash(&lines) & !1, hash(&lines) | 1);
            if self.told.get(&doc) == Some(&last) {
                continue;
            }
            // A change that its author had, and that no cut has once the order is stable, is dead.
            let has_all = lines.iter().chain(&awaited).all(|&id| documents.level(doc).cut.contains(id))
                || lines.iter().all(|&id| documents.purge_level(doc).cut.contains(id));
            let is_done = has_all
                && (documents.catalog[doc].journal.is_empty() || is_member && documents.compact(env, doc).is_some());
            self.pending.extend((!is_done).then_some(doc));
            let order = if is_done { last } else { first };
            if self.told.insert(doc, order) != Some(order) {
                // Its authors' own wordings may quote the secret.
                if !is_done || had_been_pending.contains(&doc) {
                    seals.author.kept.forget_all(&mut env.store, doc);
                }
                let (doc, base) = (documents.identity(doc).text(), documents.catalog[doc].base.at);
                env.chronicler.tell(Note::Forget { doc, order, base });
            }
        }
    }
}

fn hash(ids: &[Id]) -> u64 {
    u64::from_le_bytes(*blake3::hash(&store::encode(&ids)).as_bytes().first_chunk().expect("a hash is longer"))
}
