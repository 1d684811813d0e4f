//! Finding the changes that a reading of the ledger has killed, and taking them out of their journals.
//!
//! A change dies if its basis is older than stable and no cut has it, if someone has claimed its ids, if its author is
//! revoked, or if it depends on one that dies. That rests on the ledger alone, so all peers agree on it.

use super::reanchor::ground;
use super::reconstruct::strand_loose;
use super::strand::{Dead, cause_of_age, strand};
use crate::api::{Cause, Observation};
use crate::change::{Change, DocId, Index};
use crate::documents::stranded::{self, Provenance};
use crate::documents::{Documents, Transition, journal, replace_visible};
use crate::env::Env;
use crate::ledger::{Ledger, Standing, claims_naming};
use driftline_rules::Rule;
use driftline_text::{Document, Edit, Span, Version};

/// The journalled changes that a reading of the ledger kills outright. Their dependents die with them.
pub(super) struct Doomed {
    ids: Version,
    /// Those among them that nobody will issue again.
    shut_out: Version,
    is_a_revert: bool,
}

impl Doomed {
    /// Changes in no cut that this peer takes back by itself, after a revert.
    pub(super) fn only(ids: Version) -> Doomed {
        Doomed { ids, shut_out: Version::default(), is_a_revert: true }
    }

    /// What has died since the ledger was last read, if anything.
    pub(super) fn find(documents: &Documents, ledger: &Ledger, claimed: Version) -> Option<Doomed> {
        // A retired peer's changes live on with whoever else holds them, but it can no longer deliver its own.
        let is_shut_out = |span: &Span| match ledger.standing_of(span.start.stream) {
            Some(Standing::Revoked) => Rule::RevokedEditsDie.holds(),
            Some(Standing::Retired) => documents.is_ours(*span),
            _ => false,
        };
        let (mut ids, mut shut_out) = (claimed, Version::default());
        for (basis, uncut) in documents.inventory.uncut() {
            if basis < documents.stability.stable() {
                ids.merge(uncut);
            }
            shut_out.extend(uncut.spans().filter(is_shut_out));
        }
        ids.merge(&shut_out);
        (!ids.is_empty()).then_some(Doomed { ids, shut_out, is_a_revert: false })
    }
}

/// Strands all that is `doomed`, with its dependents. `read_in_full` is how far this peer had read when it
/// last took the ledger's stable checkpoint for its own, which a removed peer puts off.
pub(super) fn withdraw(env: &mut Env, documents: &mut Documents, ledger: &Ledger, doomed: Doomed, read_in_full: Index) {
    // A change that the fleet has shown is placed differently when it is issued again. One that dies of a long absence
    // was shown only to its own crew, unless it has been issued again before.
    let was_away = read_in_full < ledger.stable().index;
    let mut mortal = doomed.ids.clone();
    documents.inventory.uncut().for_each(|(_, uncut)| mortal.merge(uncut));
    let earlier = claims_naming(ledger, &mortal).take_while(|&(index, _)| index <= documents.progress.read());
    let uncut = earlier.map(|(_, claim)| claim.ids.without(&ledger.newest().cut));
    let reissued = Version::from(Vec::from_iter(uncut.flat_map(Vec::from)));
    let has_joined = documents.me().is_some();
    let mut withdrawn = Vec::new();
    for doc in Vec::from_iter(documents.catalog.docs_where(|meta| meta.journal.may_have_any(&doomed.ids))) {
        env.counts.bump("journal searched for dead changes");
        let journal = journal::changes(&mut env.store, doc);
        let dead: Version = with_dependents(&journal, &doomed.ids).map(Change::span).collect();
        if dead.is_empty() {
            continue;
        }
        // Which of them are given up alive shows only on the copy.
        let uncut = journal.iter().filter(|it| dead.touches(it.span()) || !ledger.newest().cut.covers(it.span()));
        let copy = ground(env, documents, doc, || uncut.flat_map(Change::characters).collect());
        let widen = |copy| with_leaning(&journal, &dead, &doomed.shut_out, copy, &ledger.newest().cut);
        let ids = copy.as_ref().map_or_else(|| dead.clone(), widen);
        env.counts.add("given up with a dead right neighbour", ids.without(&dead).spans().count() as u64);
        // A peer that is out for good never gets them back, and so shows them for good. It may be their only holder.
        let (must_show, will_be_back) = (ids != dead, has_joined && !doomed.shut_out.includes(&dead));
        let later = journal.iter().skip_while(|change| !ids.touches(change.span()));
        let is_beside = |it: &&Change| it.inserts() && !ids.touches(it.span()) && documents.is_ours(it.span());
        let beside = later.filter(is_beside).cloned().collect();
        let taken: Version = with_dependents(&journal, &ids).map(Change::span).collect();
        let mut changes = Vec::from_iter(journal.into_iter().filter(|change| taken.touches(change.span())));
        withdrawn.extend(changes.iter().map(Change::span));
        let cause = cause_of(env, documents, ledger, &doomed, &changes);
        env.counts.add("changes withdrawn", changes.len() as u64);

        replace_visible(env, documents, doc, Transition::Withdraw, |env, documents| {
            if let Some(mut copy) = copy {
                place_hidden(documents, doc, &mut copy, &mut changes);
                let was_seen = |span: &Span| !was_away || reissued.touches(*span) || !dead.touches(*span);
                let seen = changes.iter().map(Change::span).filter(was_seen).collect();
                let provenance = Provenance { seen, cause, must_show, will_be_back, beside, ..Provenance::default() };
                strand(env, documents, copy, Dead { changes, provenance, ..Dead::default() });
            } else {
                changes.extend(stranded::changes(&mut env.store, doc));
                strand_loose(env, documents, changes, &Version::default(), cause);
            }
            documents.withdraw(&mut env.store, &ids);
        });
        env.effects.observe(|| Observation::Withdrawn { doc: documents.identity(doc).text(), ids });
    }
    documents.finish_withdrawing(env, &Version::from(withdrawn));
}

/// Why these changes of one document are withdrawn.
fn cause_of(env: &Env, documents: &Documents, ledger: &Ledger, doomed: &Doomed, changes: &[Change]) -> Cause {
    let me = documents.me().and_then(|me| ledger.roster().get(me));
    let oldest_own = changes.iter().filter(|it| documents.is_ours(it.span())).map(|it| it.basis).min();
    let is_outlawed = |change: &Change| doomed.shut_out.touches(change.span()) && !documents.is_ours(change.span());
    let is_late = |&basis: &Index| basis < documents.stability.stable();
    let admitted = me.filter(|me| me.is_member()).map_or(ledger.index(), |me| me.admitted);
    match oldest_own.filter(is_late).map(|basis| cause_of_age(env, documents, basis, admitted)) {
        _ if doomed.is_a_revert => Cause::OldCopy,
        Some(Cause::Removal) => Cause::Removal,
        _ if ledger.write_offs_after(documents.progress.read()).next().is_some() => Cause::WriteOff,
        Some(cause) => cause,
        None if changes.iter().any(is_outlawed) => Cause::Revocation,
        None => Cause::Waited,
    }
}

/// This may be the last disk that has a change which a preview hides, so it is given a place in `copy`. Another peer's
/// garbage has none, and is dropped from `dead`.
fn place_hidden(documents: &Documents, doc: DocId, copy: &mut Document, dead: &mut Vec<Change>) {
    let hidden = Vec::from_iter(dead.iter().filter(|change| documents.previews.hides(doc, change.span())));
    copy.patch_in(hidden.iter().flat_map(|change| &change.edits), &Document::new());
    let has_place = |edit: &Edit| matches!(edit, Edit::Delete { .. }) || copy.position_of(edit.id()).is_some();
    dead.retain(|change| documents.is_ours(change.span()) || change.edits.iter().all(has_place));
}

/// `dead`, and the changes in no cut that may have been typed just before any of it that will be issued again.
///
/// They are alive, but whoever issues the dead text again may not have them, and would pass them. So they are withdrawn
/// alive, and claimed with it. That is as safe as a death: no vote cast before this reading of the ledger counts any
/// more. The order of arrival is no guide, since it differs among holders. Their dependents go with them, and are
/// issued again too, so the same holds for what stands before those.
fn with_leaning(journal: &[Change], dead: &Version, shut_out: &Version, copy: &Document, cut: &Version) -> Version {
    let mut taken = dead.clone();
    loop {
        let mut leaning = copy.leaning_on(&taken.without(shut_out), cut);
        leaning.merge(&taken);
        let wider: Version = with_dependents(journal, &leaning).map(Change::span).collect();
        if wider == taken {
            return taken;
        }
        taken = wider;
    }
}

/// The changes of one journal that are `doomed`, or depend on one that is.
fn with_dependents<'a>(journal: &'a [Change], doomed: &'a Version) -> impl Iterator<Item = &'a Change> {
    let mut dead = Version::default();
    journal.iter().filter(move |change| {
        let span = change.span();
        let follows = dead.has_stream(span.start.stream);
        let names = change.edits.iter().flat_map(|edit| edit.names()).any(|named| dead.touches(named));
        let dies = doomed.touches(span) || follows || (names && Rule::DependentsDie.holds());
        if dies {
            dead.insert(span);
        }
        dies
    })
}
