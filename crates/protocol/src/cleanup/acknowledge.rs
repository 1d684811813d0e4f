//! Noticing that the newest checkpoint is held, and making the row that tells the council.

use crate::change::Index;
use crate::documents::leading;
use crate::documents::preview::Preview;
use crate::documents::{Documents, Visible};
use crate::identity::PeerId;
use crate::ledger::{Checkpoint, Ledger, Row};
use driftline_text::{Span, Version};

/// A row that owes more than this would swamp the link that has yet to carry those edits, and cannot count before.
const MAX_OWED_SPANS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowState {
    /// The last one made is still true.
    Current,
    Due,
    /// The last one owed too much to be sent, so it is made again at the next reading of the ledger.
    HeldBack,
}

/// What this peer still lacks of the newest checkpoint, and whether the council has its latest word.
pub struct Acknowledger {
    /// Spans that have arrived are only taken off its end, which costs a poll next to nothing.
    lacking: Vec<Span>,
    /// A neighbour has sent all of this checkpoint, and it could not be held yet.
    told: Option<Checkpoint>,
    row: RowState,
}

impl Acknowledger {
    pub(super) fn new() -> Acknowledger {
        Acknowledger { lacking: Vec::new(), told: None, row: RowState::Due }
    }

    pub(super) fn read_ledger(&mut self, documents: &Documents) {
        self.lacking = documents.progress.newest().cut.without(documents.have()).spans().collect();
        if self.row == RowState::HeldBack {
            self.row = RowState::Due;
        }
    }

    /// A row names the edits that it waits for, so it must be made again when one of them may have died.
    pub fn renew_row(&mut self) {
        self.row = RowState::Due;
    }

    /// A neighbour says that it has sent all of this checkpoint.
    pub fn note_told(&mut self, checkpoint: Checkpoint) {
        if self.told.as_ref().is_none_or(|told| told.index < checkpoint.index) {
            self.told = Some(checkpoint);
        }
    }

    /// A newer checkpoint to hold, if there is one.
    pub fn completed(&mut self, documents: &Documents) -> Option<Checkpoint> {
        let (held, newest) = (documents.progress.held().index, documents.progress.newest());
        self.told.take_if(|told| told.index <= held || told.index > newest.index);
        if held >= newest.index || !previews_will_do(documents) || !leads_keep_up(documents) {
            return None;
        }
        while self.lacking.pop_if(|span| documents.have().covers(*span)).is_some() {}
        // Past a write-off it is not enough that all the ids have come.
        let has_all = self.lacking.is_empty() && documents.progress.write_offs(held, newest.index).is_empty();
        has_all.then(|| newest.clone()).or_else(|| self.told.take())
    }

    /// A row for the council, if one is due.
    pub fn take_row(&mut self, documents: &Documents, ledger: &Ledger) -> Option<Row> {
        if self.row != RowState::Due {
            return None;
        }
        let row = row(documents, ledger);
        let owes_too_much = row.as_ref().is_some_and(|row| row.owed.spans().count() > MAX_OWED_SPANS);
        self.row = if owes_too_much { RowState::HeldBack } else { RowState::Current };
        row.filter(|_| !owes_too_much)
    }

    pub(super) fn check_invariants(&self, documents: &Documents) {
        let missing = documents.progress.newest().cut.without(documents.have());
        assert!(Version::from(self.lacking.clone()).includes(&missing), "it would acknowledge what it lacks");
    }
}

/// Whether the previews may stand for their bases. One that hides a change may be hiding a delete. A peer that has just been
/// admitted reads its reports from the markers, which may go once it acknowledges. And a write-off takes every base whole.
fn previews_will_do(documents: &Documents) -> bool {
    let (progress, in_full) = (&documents.progress, documents.held_in_full());
    let is_settled = in_full >= progress.admitted().max(Index(1))
        && progress.write_offs(in_full, progress.newest().index).is_empty();
    // What a preview hides is known only while it is visible.
    let hides_nothing = |(doc, it): (_, &Preview)| it.hidden.is_empty() && documents.visible(doc) == Visible::Preview;
    documents.previews.iter().all(|preview| is_settled && hides_nothing(preview))
}

/// A lead counts for nothing towards a checkpoint. But new changes will have that for their basis, so it must show it too.
fn leads_keep_up(documents: &Documents) -> bool {
    documents.leads.iter().all(|(doc, _)| leading::keeps_up(documents, doc))
}

/// None unless this peer is a member that holds a checkpoint.
fn row(documents: &Documents, ledger: &Ledger) -> Option<Row> {
    let (roster, acknowledged) = (ledger.roster(), documents.progress.held().index);
    let member = documents.me().filter(|&me| roster.is_member(me) && acknowledged > Index(0))?;
    // Nobody else can be counted on to hand these in before they become late.
    let is_ours_to_hand_in = |span: &Span| {
        let author = PeerId::author_of(span.start.stream);
        author == member || !roster.is_member(author)
    };
    let ours: Version = documents.have().spans().filter(is_ours_to_hand_in).collect();
    Some(Row { member, acknowledged, owed: ours.without(&documents.progress.newest().cut) })
}
