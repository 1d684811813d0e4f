//! Noticing that the newest checkpoint is held, and making the row that tells the council.

use crate::change::Index;
use crate::documents::Documents;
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
    /// It is worked out again only when its last span has arrived, which costs a poll next to nothing.
    lacking: Version,
    row: RowState,
}

impl Acknowledger {
    pub(super) fn new() -> Acknowledger {
        Acknowledger { lacking: Version::default(), row: RowState::Due }
    }

    pub(super) fn read_ledger(&mut self, documents: &Documents) {
        self.lacking = documents.progress.newest().cut.without(documents.have());
        if self.row == RowState::HeldBack {
            self.row = RowState::Due;
        }
    }

    /// A row names the edits that it waits for, so it must be made again when one of them may have died.
    pub fn renew_row(&mut self) {
        self.row = RowState::Due;
    }

    /// The newest checkpoint, if it is not held yet though all its ids have come. Past a write-off that is not enough.
    pub fn completed(&mut self, documents: &Documents) -> Option<Checkpoint> {
        let (held, newest) = (documents.progress.held(), documents.progress.newest());
        if held.index >= newest.index || !documents.progress.write_offs(held.index, newest.index).is_empty() {
            return None;
        }
        if self.lacking.spans().next_back().is_some_and(|last| documents.have().covers(last)) {
            self.lacking = self.lacking.without(documents.have());
        }
        self.lacking.is_empty().then(|| newest.clone())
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
        assert!(self.lacking.includes(&missing), "it would acknowledge what it lacks");
    }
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
    let cut = &documents.progress.newest().cut;
    let ours: Version = documents.have().spans_not_in(cut).filter(is_ours_to_hand_in).collect();
    Some(Row { member, acknowledged, owed: ours.without(cut) })
}
