//! The life of a [lead](super::lead): making its net change, taking one, putting changes on it, and letting it go.

use super::journal::{self, Sealed};
use super::lead::{Footing, Lead, StoredLead, UncutNetChange, through, tips};
use super::manifest::{Keep, Query};
use super::state::{Arrival, Documents};
use super::stranded::{self, Provenance};
use crate::change::{Change, DocId, Index, highest_clock};
use crate::env::{DocEvent, Env};
use crate::ledger::Checkpoint;
use crate::store::{Damaged, Kind};
use driftline_text::{Edit, Segment, Span, Version};
use std::collections::VecDeque;

/// A net change is sent only if the originals would take this many times its bytes.
const LEAST_GAIN: u64 = 3;
/// A keystroke is a byte or so for each id that it takes, on a link between sites.
const BYTES_PER_ID: u64 = 1;
/// And this share of its record.
const RECORD_BYTES_PER_BYTE_SENT: u64 = 6;

/// The older part of a journal, divided into what a neighbour has and what it lacks.
struct Survey {
    known: Version,
    /// One range for each stream.
    lacking: Version,
    basis: Index,
    record_bytes: u64,
}

impl Survey {
    fn add_lacking(&mut self, ids: Span, basis: Index) {
        let ranges = self.lacking.ranges(ids.start.stream).first().cloned().unwrap_or(ids.counters());
        let counters = ranges.start.min(ids.start.counter)..ranges.end.max(ids.end().counter);
        self.lacking.insert(Span::new(ids.start.stream, counters));
        self.basis = self.basis.min(basis);
    }
}

/// Roughly what it takes to send a neighbour that has `have` the changes that no preview could stand for.
pub fn uncut_bytes_beyond(documents: &Documents, have: &Version) -> u64 {
    let ids = documents.have().without(&documents.progress.held().cut).without(have);
    ids.spans().fold(0, |bytes, span| bytes.saturating_add(span.len.saturating_mul(BYTES_PER_ID)))
}

/// The net change of the journal's changes that are not `known`, if that is much smaller than they are.
///
/// It leaves out the last few. Many sites of one part come back at once, each with a net change that ends a little
/// differently. Whichever a peer takes, the other sites then have the rest as originals, and their anchors.
pub fn uncut_net_change(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    known: &Version,
) -> Option<UncutNetChange> {
    let mut survey =
        Survey { known: Version::default(), lacking: Version::default(), basis: Index(u64::MAX), record_bytes: 0 };
    let parts = journal::parts(&mut env.store, doc).ok()?;
    let last = parts.parts().last().map(|part| &part.info.ids);
    let is_known = |part: &Sealed| tips(&part.ids).all(|tip| known.contains(tip));
    let is_news = |part: &Sealed| part.ids.spans().all(|span| !known.contains(span.start));
    let must_read = |part: &Sealed| Some(&part.ids) == last || !(is_known(part) || is_news(part));
    for part in parts.parts().iter().map(|part| &part.info).filter(|part| !must_read(part)) {
        if is_known(part) {
            survey.known.extend(part.ids.spans().map(through));
        } else {
            part.ids.spans().for_each(|ids| survey.add_lacking(ids, part.basis));
            survey.record_bytes += part.bytes;
        }
    }
    // A part that is taken unread may rest on any change before it, so none of those is left out.
    let unread = parts.parts().iter().rposition(|part| !must_read(&part.info) && !is_known(&part.info)).unwrap_or(0);
    let beneath_unread = Version::from_iter(parts.parts()[..unread].iter().flat_map(|part| part.info.ids.spans()));
    let (margin, mut newest, mut lacked) = (env.thresholds.lead_margin, VecDeque::<Change>::new(), 0);
    let mut edits = Vec::new();
    let note = |change: Change| {
        lacked += usize::from(!known.covers(change.span()));
        newest.push_back(change);
        while let Some(change) = newest.pop_front_if(|it| lacked > margin || beneath_unread.touches(it.span())) {
            if known.covers(change.span()) {
                survey.known.insert(through(change.span()));
            } else {
                lacked -= 1;
                survey.add_lacking(change.span(), change.basis);
                survey.record_bytes += crate::codec::EncodedChange::of(&change, &mut edits).weight();
            }
        }
    };
    journal::for_each_in(&mut env.store, doc, must_read, |_| true, note);
    if survey.lacking.is_empty() {
        return None;
    }

    let inserts = newest.iter().flat_map(|change| &change.edits).filter(|it| matches!(it, Edit::Insert { .. }));
    let keep = Version::from(Vec::from_iter(inserts.flat_map(Edit::names)));
    let within = Version::from_iter(survey.lacking.spans().map(through));
    let query = Query { keep: Keep::Also(&keep), known: Some(known), within: Some(&within) };
    let bytes = journal::net_change(&mut env.store, doc, query).thinned(&keep).to_bytes();
    let pays = bytes.len() as u64 * LEAST_GAIN <= survey.record_bytes / RECORD_BYTES_PER_BYTE_SENT;
    let footing = Footing { level: beneath_journal(documents, doc), ids: survey.known };
    let net = UncutNetChange { footing, ids: survey.lacking, basis: survey.basis, bytes };
    (pays || env.thresholds.lead_backlog.is_zero()).then_some(net)
}

/// The oldest checkpoint that has all which the journal's changes rest on.
pub fn beneath_journal(documents: &Documents, doc: DocId) -> Index {
    documents.catalog[doc].base.changed.max(documents.previews.at(doc).map_or(Index(0), |at| at.index))
}

/// Shows `net` as the document's lead, unless it does not fit. That costs only time, since its originals follow.
pub fn take(env: &mut Env, documents: &mut Documents, doc: DocId, net: UncutNetChange) -> Option<()> {
    let is_alive = net.basis >= documents.stability.stable();
    let fits = documents.shown(doc).index >= net.footing.level
        && tips(&net.footing.ids).all(|tip| documents.holds(doc, tip.into()))
        && net.ids.spans().all(|span| !documents.holds(doc, span.start.into()));
    let has_stalled = documents.leads.stalled.get(&doc).is_some_and(|ids| ids.overlaps(&net.ids));
    (is_alive && fits && !has_stalled && !net.ids.is_empty() && may_lead(documents, doc)).then_some(())?;
    Segment::unpacked_bytes(&net.bytes).ok().filter(|&it| it <= env.thresholds.limits.unpacked_delta_bytes)?;
    let segment = Segment::from_bytes(&net.bytes).ok()?;
    // Its authors may go on typing at anything that they saw before the fleet split.
    let (anchors, mut keep) = (segment.anchors(), documents.stored(env, doc).seen_at(net.basis));
    keep.merge(&anchors);
    let copy = documents.copy(env, doc, Keep::Also(&keep)).filter(|copy| copy.has_all(&anchors))?;
    documents.previews.get(doc).is_none_or(|preview| preview.hidden.is_empty()).then_some(())?;
    let copy = copy.with_segment(segment).ok().filter(|it| it.clock() <= highest_clock(documents.progress.read()))?;

    let journalled = documents.catalog[doc].journal.tips.iter().map(|&tip| Span::from(tip));
    let floor = Footing {
        level: beneath_journal(documents, doc),
        ids: journalled.chain(net.ids.spans()).map(through).collect(),
    };
    let stored = StoredLead { net, level: documents.shown(doc).clone(), floor };
    documents.catalog.create(&mut env.store, doc);
    env.store.save(Kind::Lead.slot(doc.0), &stored);
    documents.leads.insert(doc, stored, env.now);
    // In case damage takes the slot which says that it is a lead.
    documents.stranded.save(env, doc, &copy, &[], as_old_copy(documents, doc));
    documents.stranded.take_provenance(doc);
    show(env, documents, doc);
    Some(())
}

/// A peer that has just been admitted, or has stranded changes, has its own edits to account for first.
fn may_lead(documents: &Documents, doc: DocId) -> bool {
    documents.progress.held().index >= documents.progress.admitted().max(documents.stability.stable()).max(Index(1))
        && documents.progress.write_offs(documents.level(doc).index, documents.progress.newest().index).is_empty()
        && documents.leads.get(doc).is_none()
        && !documents.stranded.contains(doc)
        && !documents.catalog[doc].is_damaged()
}

fn show(env: &mut Env, documents: &mut Documents, doc: DocId) {
    documents.grow_view(env, doc, None);
    documents.observe_growth(env, doc);
    env.effects.raise(DocEvent::Lead(doc));
}

/// At a start, takes the document's old copy for a lead, if it is one and is sound.
pub fn load(env: &mut Env, documents: &mut Documents, doc: DocId, soundness: Result<(), Damaged>) {
    let slot = Kind::Lead.slot(doc.0);
    match env.store.try_load::<StoredLead>(slot) {
        Ok(None) => {}
        Ok(Some(stored)) if soundness.is_ok() && documents.stranded.contains(doc) => {
            documents.stranded.take_provenance(doc);
            documents.leads.insert(doc, stored, env.now);
            stranded::changes(&mut env.store, doc).iter().for_each(|change| index(documents, doc, change));
            // That finds out which changes are hidden.
            documents.leads.copy(&mut env.store, doc);
        }
        _ => env.store.delete(slot),
    }
}

/// The newest checkpoint that the lead shows. No newer one is held unless it does.
pub fn level<'a>(documents: &'a Documents, lead: &'a Lead) -> &'a Checkpoint {
    if lead.level.index > documents.progress.held().index { &lead.level } else { documents.progress.held() }
}

/// Whether the document's lead may lack changes that have come since inside a base or a preview. From then on, it can
/// take only those that a neighbour sends for it.
fn is_overtaken(documents: &Documents, doc: DocId) -> bool {
    documents.leads.get(doc).is_some_and(|lead| documents.ground(doc).index > level(documents, lead).index)
}

/// Whether the document's lead, if it has one, shows all that base and journal have.
pub fn keeps_up(documents: &Documents, doc: DocId) -> bool {
    documents.leads.get(doc).is_none_or(|lead| lead.hidden.is_empty()) && !is_overtaken(documents, doc)
}

/// Takes a change from a neighbour, who has sent the lead of this `serial` everything that it depends on.
pub fn receive(env: &mut Env, documents: &mut Documents, doc: DocId, serial: u32, change: &Change) -> Arrival {
    if documents.leads.get(doc).is_none_or(|lead| lead.serial != serial || lead.has(change.span())) {
        Arrival::Duplicate
    } else if documents.is_dead(change) {
        Arrival::Dead
    } else {
        show_change(env, documents, doc, change);
        journal_if_backed(env, documents, doc, change);
        Arrival::New
    }
}

/// For a change that was just journalled.
pub(super) fn follow_journal(env: &mut Env, documents: &mut Documents, doc: DocId, change: &Change) {
    let lead = documents.leads.get_mut(doc).expect("it has a lead");
    if lead.net.ids.touches(change.span()) {
        lead.progress_at = env.now;
    } else if !lead.has(change.span()) && !is_overtaken(documents, doc) {
        show_change(env, documents, doc, change);
    }
}

fn show_change(env: &mut Env, documents: &mut Documents, doc: DocId, change: &Change) {
    // Only a view can tell whether it is hidden.
    let _never_damaged = documents.view(env, doc);
    put_on(env, documents, doc, change);
    let mut splices = Vec::new();
    if let Some((view, lead)) = documents.views.get_mut(doc).zip(documents.leads.get_mut(doc)) {
        let hid_nothing = lead.hidden.is_empty();
        lead.apply(&mut view.document, change, &mut splices);
        if hid_nothing && !lead.hidden.is_empty() {
            // The marker may be one that the view had dropped.
            splices = view.replace(documents.leads.copy(&mut env.store, doc));
        }
    }
    documents.announce(env, doc, splices, Some(change.span()), None);
}

/// Saves a change for the lead. The caller sees to the view.
pub(super) fn put_on(env: &mut Env, documents: &mut Documents, doc: DocId, change: &Change) {
    env.store.push(Kind::Stranded.slot(doc.0), change);
    index(documents, doc, change);
    documents.observe_growth(env, doc);
    env.effects.raise(DocEvent::OnLead(doc, change.clone()));
}

fn index(documents: &mut Documents, doc: DocId, change: &Change) {
    let is_journalled = documents.holds(doc, change.span());
    let lead = documents.leads.get_mut(doc).expect("it has a lead");
    lead.ids.insert(through(change.span()));
    lead.changes += 1;
    if !is_journalled && !lead.is_backed() {
        lead.waiting.add_change(change.basis, change.span());
    }
}

pub(super) fn journal_if_backed(env: &mut Env, documents: &mut Documents, doc: DocId, change: &Change) {
    if documents.leads.get(doc).is_some_and(Lead::is_backed) && !documents.holds(doc, change.span()) {
        documents.append(env, doc, change);
        env.effects.raise(DocEvent::Change(doc, change.clone()));
    }
}

/// Must follow each change or base that a document with a lead takes, since the next may rest on what waits there.
///
/// A lead that is backed still stays for as long as the fleet's copy is damaged, or is a preview that may hide something.
pub fn advance(env: &mut Env, documents: &mut Documents, doc: DocId) {
    let Some(lead) = documents.leads.get_mut(doc) else { return };
    let mut missing = std::mem::take(&mut lead.missing);
    let was_backed = missing.is_empty();
    while missing.pop_if(|tip| documents.holds(doc, (*tip).into())).is_some() {}
    let lead = documents.leads.get_mut(doc).expect("it has a lead");
    lead.missing = missing;
    if !lead.is_backed() {
        return;
    }
    if !was_backed {
        lead.waiting = Default::default();
        stranded::changes(&mut env.store, doc).iter().for_each(|change| journal_if_backed(env, documents, doc, change));
        env.store.note_irreplaceable();
    }
    if documents.is_whole(doc) {
        env.counts.bump("lead backed by its originals");
        documents.leads.remove(&mut env.store, doc);
        documents.stranded.remove(&mut env.store, doc);
        show(env, documents, doc);
    }
}

/// How the document's lead came to be, were it an old copy.
pub fn as_old_copy(documents: &Documents, doc: DocId) -> Provenance {
    let lead = documents.leads.get(doc).expect("it has a lead");
    let (level, mut others) = (level(documents, lead), lead.ids.clone());
    others.merge(&level.cut);
    Provenance {
        left_out: lead.hidden.clone(),
        must_show: true,
        others,
        level: level.index,
        lead: lead.net.ids.clone(),
        ..Provenance::default()
    }
}

/// Whether the document's old copy was a lead, and some of the originals of that have not come.
pub fn lacks_originals(documents: &Documents, doc: DocId) -> bool {
    tips(&documents.stranded[doc].provenance.lead).any(|tip| !documents.holds(doc, tip.into()))
}
