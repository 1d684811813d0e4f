//! Having every peer forget a document's history: at an operator's word, or once the trash is emptied of it.
//!
//! An order is a line of a [hidden](crate::hidden) document, so it reaches ships at sea too. It names no secret, only the
//! document and the edits that its author was shown. It is *due* once this peer shows them all, and until then no history is
//! shown. The driver notes in the history itself which orders that has obeyed, so to tell it of one again takes nothing more.

mod traces;

use crate::api::{Rejection, Revision};
use crate::change::{DocId, Index};
use crate::chronicle::{Erasure, Note};
use crate::documents::{Documents, Visible, may_compact, shown_now, shows, tips_of_visible};
use crate::env::Env;
use crate::first::First;
use crate::hidden::{self, Line};
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::names::{Names, trash};
use crate::naming::{ERASURES, Identity};
use crate::recovery::Recovery;
use crate::seals::{self, Editor, Seals};
use crate::selection::Selection;
use crate::store;
use driftline_text::{Id, StreamId};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use traces::{Ordered, Traces};

/// One line: the document's identity, the `tips` and the `bound`, with tabs between.
#[derive(Clone, PartialEq)]
struct Order {
    line: Id,
    /// Its author, if that is another operator and this peer is one too.
    revocable: Option<PeerId>,
    /// The last changes that its author had, beyond its checkpoint.
    tips: Vec<Id>,
    /// That checkpoint, and a number that names the order. An emptying has neither, nor has a line of folder format 9.
    bound: Option<(Index, u64)>,
}

fn parse(line: &Line) -> Option<(&str, Order)> {
    let pair = |text: &str| {
        let (name, number) = text.split_once(':')?;
        Some((u64::from_str_radix(name, 16).ok()?, number.parse().ok()?))
    };
    let (rest, bound) = match line.text.split_once("\t@") {
        Some((rest, bound)) => (rest, Some(pair(bound).map(|(name, level)| (Index(level), name))?)),
        None => (line.text.as_str(), None),
    };
    let mut fields = rest.split('\t');
    let identity = fields.next()?;
    let tips = fields.map(|it| pair(it).map(|(stream, counter)| Id { stream: StreamId(stream), counter }));
    Some((identity, Order { line: line.id, revocable: None, tips: tips.collect::<Option<_>>()?, bound }))
}

/// The newest checkpoint whose edits the user sees.
fn level_seen(documents: &Documents, doc: DocId) -> Index {
    if let Visible::OldCopy(old) = documents.visible(doc) { old.provenance.level } else { documents.shown(doc).index }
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
    let mut tips = tips_of_visible(documents, doc);
    tips.retain(|&tip| documents.shows_old_copy(doc) || !documents.shown(doc).cut.contains(tip));
    let tips = tips.into_iter().map(|tip| documents.renumberings.first(tip.into()).0.start);
    line.extend(tips.map(|tip| format!("\t{:x}:{}", tip.stream.0, tip.counter)));
    line += &format!("\t@{:x}:{}", env.rng.random::<u64>(), level_seen(documents, doc).0);
    // Its seals are cleaned first, so that their authors find nothing left to do when the order comes.
    let _damaged = seals::forget_deleted_text(&mut Editor { env, documents, recovery }, doc, |_, _, _, _| true);
    let orders = documents.intern(env, &Identity::recorded(names.closings().current(ERASURES)));
    // An order whose edits have not come here may be about another secret.
    let mut earlier = hidden::lines(env, documents, orders)?;
    earlier.retain(|line| parse(line).is_some_and(|(of, it)| *of == *identity && it.is_shown(documents, doc)));
    hidden::rewrite(env, documents, recovery, orders, |line| earlier.contains(line), &[line]).map(drop)
}

impl Order {
    fn has_level(&self, documents: &Documents, doc: DocId) -> bool {
        self.bound.is_none_or(|(level, _)| level <= level_seen(documents, doc))
    }

    fn shown_tips(&self, documents: &Documents, doc: DocId) -> impl Iterator<Item = Id> {
        self.tips.iter().copied().filter(move |&tip| shows(documents, doc, First(tip.into())))
    }

    fn is_shown(&self, documents: &Documents, doc: DocId) -> bool {
        self.has_level(documents, doc) && self.shown_tips(documents, doc).count() == self.tips.len()
    }

    /// An edit that is still missing when the order is stable is dead or stranded. It is not waited for, since it may never come.
    fn is_due(&self, documents: &Documents, doc: DocId) -> bool {
        let is_stable = documents.purge_level(doc).cut.contains(self.line);
        match documents.visible(doc) {
            Visible::Damaged => false,
            Visible::Base if is_stable => true,
            _ if self.bound.is_some() => self.is_shown(documents, doc),
            Visible::Base => documents.level(doc).cut.contains(self.line) && self.is_shown(documents, doc),
            Visible::Preview(_) | Visible::OldCopy(_) => false,
        }
    }
}

/// Each edit that an order names has a number of its own. So one that comes after all makes the driver forget up to there.
fn erasure_of(documents: &Documents, doc: DocId, orders: &[Order]) -> Erasure {
    let mut erasure = Erasure::default();
    for (order, (level, name)) in orders.iter().filter_map(|order| Some((order, order.bound?))) {
        if !order.is_due(documents, doc) {
            erasure.waiting.push(name);
            continue;
        }
        for name in [name].into_iter().chain(order.shown_tips(documents, doc).map(|tip| name ^ hash(&[tip]))) {
            erasure.due.push(name);
            erasure.revocable.extend(order.revocable.map(|author| (name, author)));
        }
        erasure.level = erasure.level.max(level);
        erasure.tips.extend(order.tips.iter().map(|&tip| documents.renumberings.current(First(tip.into())).start));
    }
    if let Some(name) = name_of_unbounded(orders) {
        erasure.unbounded = orders.iter().all(|it| it.bound.is_some() || it.is_due(documents, doc)).then_some(name);
        if erasure.unbounded.is_some() { &mut erasure.due } else { &mut erasure.waiting }.push(name);
        let authors = orders.iter().filter(|it| it.bound.is_none()).filter_map(|it| it.revocable);
        erasure.revocable.extend(authors.filter_map(|author| Some((erasure.unbounded?, author))));
    }
    erasure
}

/// The histories of folder format 9 know their finished erasures by this number.
fn name_of_unbounded(orders: &[Order]) -> Option<u64> {
    let lines = Vec::from_iter(orders.iter().filter(|order| order.bound.is_none()).map(|order| order.line));
    (!lines.is_empty()).then(|| hash(&lines) | 1)
}

/// What the work depends on: the held and the purged checkpoint, the orders, and how many documents have become empty.
type Inputs = (Index, Index, Option<Revision>, u64);

/// Carries the orders out.
#[derive(Default)]
pub struct Eraser {
    reviewed: Option<Inputs>,
    /// The documents that lack an edit which an order names, as they were when that was found.
    lacking: BTreeMap<DocId, (Revision, Vec<Order>)>,
    /// The orders for documents that are not here, by identity. One may yet be sent, or its folder be added.
    absent: BTreeMap<Arc<str>, Vec<Order>>,
    /// The size of the catalog and the folders that were held, when those were last looked for.
    sought: Option<(usize, Selection)>,
    /// Those whose journals may still have what is forgotten.
    uncompacted: BTreeSet<DocId>,
    /// The rest of the store.
    pub traces: Traces,
}

impl Eraser {
    fn take_arrived(&mut self, documents: &Documents) -> BTreeMap<DocId, Vec<Order>> {
        let here = |identity: &str| documents.catalog.find(identity).filter(|&doc| documents.is_selected(doc));
        let arrived = self.absent.extract_if(.., |identity, _| here(identity).is_some());
        arrived.filter_map(|(identity, orders)| Some((here(&identity)?, orders))).collect()
    }

    /// It costs next to nothing unless a checkpoint, an order, or a document or an edit that one may wait for has come.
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
        let last = self.reviewed.replace(inputs);
        let mut orders = if last == Some(inputs) {
            let changed = self.lacking.extract_if(.., |&doc, (then, _)| *then != documents.catalog[doc].revision);
            changed.map(|(doc, (_, orders))| (doc, orders)).collect()
        } else {
            let known = std::mem::replace(&mut self.absent, all_orders(env, documents, names, ledger, source));
            let orders = self.take_arrived(documents);
            env.chronicler.erasures.retain(|doc, _| orders.contains_key(doc));
            self.lacking.clear();
            for (identity, orders) in self.absent.iter().filter(|(identity, it)| known.get(*identity) != Some(it)) {
                if !documents.holding.selection().covers(identity) {
                    let names = orders.iter().filter_map(|it| Some(it.bound?.1)).chain(name_of_unbounded(orders));
                    env.chronicler.tell(Note::OrderedElsewhere(identity.clone(), names.collect()));
                }
            }
            let elsewhere = self.absent.keys().filter(|it| !documents.holding.selection().covers(it)).cloned();
            let emptied = trash::emptied(documents, names).into_iter().map(|(identity, ..)| identity);
            self.traces.note_textless(elsewhere.chain(emptied).collect());
            orders
        };
        if !self.absent.is_empty() {
            let held = (documents.catalog.numbers(), documents.holding.selection().clone());
            if self.sought.replace(held) != self.sought {
                orders.append(&mut self.take_arrived(documents));
            }
        }
        for (doc, orders) in orders {
            let erasure = erasure_of(documents, doc, &orders);
            if env.chronicler.erasures.insert(doc, erasure.clone()).is_none_or(|known| known != erasure) {
                // Its authors' own wordings may quote the secret.
                if last.is_some() {
                    seals.author.kept.forget_all(&mut env.store, doc);
                }
                self.uncompacted.insert(doc);
                if !erasure.due.is_empty()
                    && env.chronicler.is_attached()
                    && let Some(shown) = shown_now(env, documents, doc)
                {
                    env.chronicler.tell(Note::Shown(shown.into()));
                }
            }
            let ordered = Ordered {
                lines: orders.iter().filter(|order| order.bound.is_some()).map(|order| order.line).collect(),
                level: orders.iter().filter_map(|order| Some(order.bound?.0)).max().unwrap_or_default(),
                held_before: last.unwrap_or(inputs).0,
                is_due: erasure.waiting.is_empty(),
            };
            self.traces.note(&mut env.store, documents, doc, ordered);
            let is_member = documents.me().and_then(|me| ledger.roster().get(me)).is_some_and(|me| me.is_member());
            let is_cut = orders.iter().all(|order| documents.level(doc).cut.contains(order.line));
            let is_due = is_member && is_cut && erasure.waiting.is_empty() && self.uncompacted.remove(&doc);
            // If memory is short, `traces` does it later.
            if is_due && !documents.catalog[doc].journal.is_empty() && may_compact(env, documents, doc) {
                let _damaged = documents.compact(env, doc);
            }
            if !orders.iter().all(|order| order.is_shown(documents, doc)) || !erasure.waiting.is_empty() {
                self.lacking.insert(doc, (documents.catalog[doc].revision, orders));
            }
        }
    }
}

/// By identity. An order covers the documents whose place its own has taken.
fn all_orders(
    env: &mut Env,
    documents: &mut Documents,
    names: &mut Names,
    ledger: &Ledger,
    source: Option<DocId>,
) -> BTreeMap<Arc<str>, Vec<Order>> {
    let mut lines = source.and_then(|doc| hidden::lines(env, documents, doc).ok()).unwrap_or_default();
    let is_operator = |peer: PeerId| ledger.roster().get(peer).is_some_and(|it| it.is_operator());
    lines.retain(|line| is_operator(PeerId::author_of(line.id.stream)));
    let ordered = lines.iter().filter_map(parse).map(|(of, it)| (of, PeerId::author_of(it.line.stream), it));
    names.refresh(env, documents);
    let emptied = trash::emptied(documents, names);
    let emptied = emptied
        .iter()
        .map(|&(ref of, line, by)| (&**of, by, Order { line, revocable: None, tips: vec![], bound: None }));
    let mut orders = BTreeMap::<Arc<str>, Vec<Order>>::new();
    for (identity, author, mut order) in ordered.chain(emptied) {
        order.revocable =
            documents.me().filter(|&me| me != author && is_operator(me) && is_operator(author)).and(Some(author));
        let forebears = names.closings().forebears(identity).map(|(closed, _)| &**closed);
        forebears.chain([identity]).for_each(|it| orders.entry(it.into()).or_default().push(order.clone()));
    }
    orders
}

fn hash(ids: &[Id]) -> u64 {
    u64::from_le_bytes(*blake3::hash(&store::encode(&ids)).as_bytes().first_chunk().expect("a hash is longer"))
}
