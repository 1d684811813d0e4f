//! Loading the documents at a start, whatever damage the disk has taken.
//!
//! All mending begins here. A running peer that meets damage anywhere but in a base fails its commit, and is opened again.
//!
//! Every sound piece stays where it is, and a journal is trusted as far as its first hole. The changes beyond that may
//! follow, or name, what is lost. They are *loose*: they are stranded, so that no neighbour takes them for the whole
//! story, until the fleet turns out to have them or they are issued again.

use super::salvage::{Leftovers, Orphans, read_journal, readable_text};
use crate::api::{Cause, Lost};
use crate::change::{Change, DocId, Index};
use crate::documents::{
    Condition, DOCUMENT_SLOTS, Documents, Loading, StoredMetadata, Transition, Unlisted, check_base, journal,
    replace_visible, stranded,
};
use crate::env::Env;
use crate::naming::is_hidden;
use crate::recovery::strand_loose;
use crate::reports::{Losses, REPORTS_SLOT, Receipt, ReportEntry, Reports};
use crate::store::{Kind, StoreLoss};
use driftline_text::Version;
use std::collections::BTreeSet;

/// How much of a journal is known to rest on what its base has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Credence {
    UpToAHole,
    Nothing,
}

/// Reads every document's name, journal and stranded changes, and the receipts. A sound disk is not written to.
pub fn load(env: &mut Env, mut loading: Loading, reports: &mut Reports) -> Documents {
    let documents = &mut loading;
    let (orphans, leftovers) = (Orphans::take(&mut env.store), Leftovers::take(&mut env.store));
    reports.losses.report_own_holes(env);
    documents.load_catalog(env, orphans.values::<StoredMetadata>(Kind::Metadata));

    let listed = BTreeSet::from_iter(documents.catalog.docs());
    let on_disk = BTreeSet::from_iter(DOCUMENT_SLOTS.into_iter().flat_map(|kind| env.store.numbers(kind)).map(DocId));
    if !on_disk.is_subset(&listed) || env.store.loss() == Some(StoreLoss::Names) {
        // No neighbour can be asked for it by name, so this peer holds no checkpoint.
        documents.forget_progress(&mut env.store);
    }
    let nameless = &BTreeSet::from_iter(on_disk.into_iter().chain(orphans.docs())) - &listed;
    for &doc in &nameless {
        // A document's changes mean nothing to others without its name.
        env.counts.bump("damage: nameless document");
        let text = readable_text(&mut env.store, doc, [leftovers.changes(doc), orphans.changes(doc)].concat());
        reports.losses.report(env, None, Lost::Text(text));
        documents.note_guessed_order(env, None);
        documents.erase_unlisted(env, doc);
        reports.listen(env, documents);
    }

    let has_lost_its_place =
        documents.progress.read() == Index(0) && listed.iter().any(|&doc| !documents.catalog[doc].is_damaged());
    let is_all_in_doubt = has_lost_its_place || matches!(env.store.loss(), Some(StoreLoss::Blobs | StoreLoss::Names));
    if is_all_in_doubt || env.store.loss().is_some() {
        env.counts.bump(if is_all_in_doubt { "damage: all in doubt" } else { "damage: lost commit" });
        reports.losses.report(env, None, Lost::Unknown);
        documents.note_guessed_order(env, None);
    }
    let (mut to_strand, mut holed) = (Vec::new(), Vec::new());
    for doc in listed {
        let is_in_doubt = documents.load_preview(&mut env.store, doc).is_err() || is_all_in_doubt;
        let trust = if is_in_doubt { Credence::Nothing } else { Credence::UpToAHole };
        let (loose, has_a_hole) = load_changes(env, documents, &mut reports.losses, doc, trust, &orphans, &leftovers);
        holed.extend(has_a_hole.then_some(doc));
        to_strand.extend(loose.map(|it| (doc, it)));
    }
    // Only now, because an old copy notes all that the peer has.
    for (doc, (changes, journalled)) in to_strand {
        replace_visible(env, documents, doc, Transition::Salvage, |env, documents| {
            strand_loose(env, documents, changes, &journalled, Cause::Damage);
        });
        if env.store.loss().is_none() && !is_all_in_doubt && !is_hidden(documents.identity(doc)) {
            documents.note_guessed_order(env, Some(doc));
        }
    }
    // Applying its journal shows which changes a preview hides.
    for doc in Vec::from_iter(documents.previews.iter().map(|(doc, _)| doc)) {
        documents.fleet_copy(env, doc);
    }
    for doc in Vec::from_iter(documents.catalog.once_damaged()) {
        check_base(env, documents, doc);
    }
    load_records(env, documents, reports, &orphans);
    if !nameless.is_empty() {
        // Receipts name a document by its number, and it comes back under another.
        reports.note_lost_receipts(env);
        reports.note_lost_cases(&mut env.store, documents);
    }
    for doc in holed {
        // Only its receipt would name an edit that was made since the old copy was saved.
        if reports.may_lack_receipts(env) {
            reports.losses.report(env, Some(documents.identity(doc)), Lost::Unknown);
        }
    }
    let unlisted = Unlisted::find(&mut env.store);
    if let Some(text) = unlisted.orphaned_text(&mut env.store) {
        env.counts.bump("damage: segments without a list");
        reports.losses.report(env, None, Lost::Text(text));
    }
    loading.finish(&mut env.store, unlisted)
}

/// Loads the journal and the stranded changes. If they are not as they should be, returns all that must be stranded, and
/// which of that was in the journal. Also returns whether an old copy's text has been reported for missing stranded changes.
fn load_changes(
    env: &mut Env,
    documents: &mut Loading,
    losses: &mut Losses,
    doc: DocId,
    trust: Credence,
    orphans: &Orphans,
    leftovers: &Leftovers,
) -> (Option<(Vec<Change>, Version)>, bool) {
    let (mut loose, base) = (Vec::new(), documents.catalog[doc].base);
    let is_broken = trust == Credence::Nothing || documents.load_journal(env, doc).is_err();
    if is_broken {
        let journal = read_journal(&mut env.store, doc);
        let up_to_a_hole = journal.iter().take_while(|change| change.is_ok()).count();
        // Its receipts may be gone as well, and then nothing else would tell of the edits in it.
        if trust == Credence::UpToAHole || up_to_a_hole < journal.len() {
            env.counts.bump("damage: hole in a journal");
            losses.report(env, Some(documents.identity(doc)), Lost::Unknown);
        }
        let sound = if trust == Credence::UpToAHole { up_to_a_hole } else { 0 };
        let mut changes = journal.into_iter().flatten();
        journal::rewrite(&mut env.store, doc, changes.by_ref().take(sound));
        loose.extend(changes);
    }
    let level = documents.level(doc).index;
    let has_lost_its_cut = base.at > level && documents.catalog[doc].condition() != Condition::Incomplete;
    if is_broken || has_lost_its_cut {
        // Nothing says whether what is missing was in a cut.
        documents.mark_incomplete(&mut env.store, doc, level.max(base.at));
    }

    let stranded = env.store.load_each::<Change>(Kind::Stranded.slot(doc.0));
    let is_intact = documents.load_stranded(env, doc, &stranded).is_ok();
    // A list that has vanished has no hole. Only its old copy, which counts them, shows that changes are missing.
    let text = (!is_intact).then(|| stranded::saved_old_copy(&mut env.store, doc)).flatten().map(|copy| copy.text());
    let has_a_hole = text.is_some();
    if has_a_hole || stranded.iter().any(Result::is_err) {
        env.counts.bump("damage: hole among stranded changes");
        losses.report(env, Some(documents.identity(doc)), text.map_or(Lost::Unknown, Lost::Text));
    }
    // An old copy is a second record of the edits that were made on it.
    let mut later = if is_broken { stranded::live_changes(&mut env.store, doc) } else { Vec::new() };
    if is_broken || !is_intact {
        later.extend(leftovers.changes(doc));
    }
    later.extend(orphans.changes(doc));
    later.retain(|change| !documents.holds(doc, change.span()));
    let needs_stranding = is_broken || has_lost_its_cut || !is_intact || !later.is_empty();
    let journalled = loose.iter().map(Change::span).collect();
    let all = || (loose.into_iter().chain(stranded.into_iter().flatten()).chain(later).collect(), journalled);
    (needs_stranding.then(all), has_a_hole)
}

/// Receipts and reports. Each stands by itself, so a hole costs only what was in it.
fn load_records(env: &mut Env, documents: &Documents, reports: &mut Reports, orphans: &Orphans) {
    let kinds = [Kind::Receipts, Kind::Reports, Kind::Unreported];
    let slots = kinds.map(|kind| env.store.numbers(kind).into_iter().map(move |number| kind.slot(number)));
    let holed = Vec::from_iter(slots.into_iter().flatten().filter(|&slot| env.store.close_holes(slot).is_err()));
    let has_holes = !holed.is_empty();
    if has_holes {
        env.counts.bump("damage: hole in the records");
        reports.losses.report(env, None, Lost::Records);
    }
    for (number, receipt) in orphans.values::<Receipt>(Kind::Receipts) {
        if documents.catalog.is_listed(receipt.doc) {
            env.store.push(Kind::Receipts.slot(number), &receipt);
        }
    }
    for (_, entry) in orphans.values::<ReportEntry>(Kind::Reports).iter().filter(|it| it.0 == REPORTS_SLOT.number) {
        env.store.push(REPORTS_SLOT, entry);
    }
    reports.receipts.load(&mut env.store);
    if reports.load_stubs(env, documents.me()).is_err() {
        env.counts.bump("damage: hole among the stubs");
    }
    if has_holes || env.store.loss().is_some() {
        reports.note_lost_receipts(env);
        reports.note_lost_cases(&mut env.store, documents);
        // Without its receipt or its last look, a report is `unchecked`.
        reports.tell_all_beyond(&mut env.store, &Version::default());
    }
}
