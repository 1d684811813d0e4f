//! Taking dead changes back out.

use super::stranded::Cause;
use super::{Library, News};
use crate::api::Witness;
use crate::change::{Change, DocId, Index};
use crate::identity::PeerId;
use crate::ledger::{Ledger, Standing};
use crate::store::Kind;
use driftline_rules::Rule;
use driftline_text::{Document, Edit, Span, Version};

impl Library {
    /// Withdraws what has died since the ledger was last read. Stable was last heeded at `read_in_full`.
    pub(super) fn withdraw_dead(&mut self, ledger: &Ledger, read_in_full: Index) {
        let mut doomed = Version::default();
        for (_, claim) in ledger.claims_after(self.progress.read) {
            if Rule::ClaimsRemembered.holds() || !ledger.newest().cut.overlaps(&claim.ids) {
                doomed.merge(&claim.ids.intersection(&self.have));
            }
            self.read_claim(&claim);
        }
        // A retired peer's changes live on with whoever else holds them, but it can no longer deliver its own.
        let is_shut_out = |span: &Span| match ledger.standing_of(span.start.stream) {
            Some(Standing::Revoked) => Rule::RevokedEditsDie.holds(),
            Some(Standing::Retired) => Some(PeerId::author_of(span.start.stream)) == self.me,
            _ => false,
        };
        let mut shut_out = Version::default();
        self.tail.retain_mut(|(basis, ids)| {
            *ids = ids.without(&ledger.newest().cut);
            if *basis < self.progress.stable {
                doomed.merge(ids);
            }
            shut_out.extend(ids.spans().filter(is_shut_out));
            !ids.is_empty()
        });
        doomed.merge(&shut_out);
        if doomed.is_empty() {
            return;
        }
        // What dies of a long absence was seen only on board, unless it was back with the fleet once already.
        let was_away = read_in_full < ledger.stable().index;
        let read_before = ledger.claims_after(Index(0)).take_while(|&(index, _)| index <= self.progress.read);
        let (mut reissued, mut moved) = (Version::default(), Version::default());
        for (_, claim) in read_before {
            reissued.merge(&claim.ids);
            moved = moved.without(&claim.ids);
            moved.merge(&claim.moved);
        }
        let mut withdrawn = Vec::new();
        for doc in self.docs_where(|entry| !entry.journal.tips.is_empty()).collect::<Vec<_>>() {
            let journal = self.changes(doc, |_| true);
            let dead: Version = with_dependents(&journal, &doomed).map(Change::span).collect();
            if dead.is_empty() {
                continue;
            }
            let copy = self.fleet_copy(doc);
            let leaning = |copy| typed_before(&dead.without(&shut_out), &journal, copy, &ledger.newest().cut);
            let mut given_up = copy.as_ref().map(leaning).unwrap_or_default();
            self.counts.add("given up with a dead right neighbour", given_up.spans().count() as u64);
            let has_living = !dead.includes(&given_up);
            given_up.merge(&dead);
            let was_seen = |span| !was_away || reissued.touches(span) || !dead.touches(span);
            let dead: Vec<Change> = with_dependents(&journal, &given_up).cloned().collect();
            withdrawn.extend(dead.iter().map(Change::span));
            self.withdraw(doc, copy, dead, was_seen, &moved, has_living);
        }
        // Only now, because each old copy keeps what the peer had, and one document at a time would riddle that with holes.
        let withdrawn = Version::from(withdrawn);
        self.have = self.have.without(&withdrawn);
        self.tail.iter_mut().for_each(|(_, tail)| *tail = tail.without(&withdrawn));
        // The journals are rewritten from folds that are not in the log, so both must reach the disk together.
        self.store.want_flush();
        self.renew_row();
        self.news.push(News::Lost);
    }

    fn withdraw(
        &mut self,
        doc: DocId,
        mut copy: Option<Document>,
        mut dead: Vec<Change>,
        was_seen: impl Fn(Span) -> bool,
        moved: &Version,
        has_living: bool,
    ) {
        let ids: Version = dead.iter().map(Change::span).collect();
        self.counts.add("changes withdrawn", dead.len() as u64);
        // This may be the last disk that has a hidden change, so it is given a place. Garbage has none, and is dropped.
        let hidden = Vec::from_iter(dead.iter().filter(|change| self.is_hidden(doc, change.span())));
        if let Some(copy) = &mut copy {
            copy.patch_in(hidden.iter().flat_map(|change| &change.edits), &Document::new());
        }
        let is_in_copy = |id| copy.as_ref().is_none_or(|copy| copy.position_of(id).is_some());
        let has_place = |edit: &Edit| matches!(edit, Edit::Delete { .. }) || is_in_copy(edit.id());
        let was_shown = |change: &Change| self.is_ours(change.span()) || change.edits.iter().all(has_place);
        dead.retain(was_shown);
        if let Some(copy) = copy {
            let seen = dead.iter().map(Change::span).filter(|&span| was_seen(span)).collect();
            self.strand(doc, copy, dead, Cause::Withdrawn { seen, moved: moved.intersection(&ids), has_living });
        } else {
            dead.extend(self.stranded_changes(doc));
            self.strand_loose(doc, dead);
        }

        let (entries, journal) = self.split_journal(doc, &ids, drop);
        self.store.put_entries(Kind::Journal.slot(doc.0), entries);
        self.entry_mut(doc).journal = journal;
        // A stream that lost a change is given up, so that nothing new follows what is dead.
        self.next_sent.take_if(|next| ids.has_stream(next.stream));

        self.replace_view(doc, None);
        self.witness(|library| Witness::Withdrawn { doc: library.name(doc).clone(), ids });
    }
}

/// The uncut changes that may have been typed just before something `dead`.
///
/// They are alive, but whoever issues the dead text again may not have them, and would pass them. So they are given up
/// and claimed with it. That is as safe as a death: no vote cast before this reading of the ledger counts any more.
/// The order of arrival is no guide, since it differs among holders.
fn typed_before(dead: &Version, journal: &[Change], copy: &Document, cut: &Version) -> Version {
    let leaning = copy.leaning_on(dead, cut);
    journal.iter().map(Change::span).filter(|&span| leaning.touches(span)).collect()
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
