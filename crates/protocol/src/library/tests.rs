//! One library and a ledger, at moments that a whole fleet seldom reaches.

use super::*;
use crate::api::{Outcome, Rejection, Reply};
use crate::ledger::tests::{found, profile};
use crate::ledger::{Claim, Ledger};
use crate::store::{Harm, Kind, MemoryDisk, Place};
use driftline_text::{Document, Edit, Splice};
use std::time::Duration;

const ME: PeerId = PeerId(1);
const OTHER: PeerId = PeerId(2);
const LOG: DocId = DocId(0);

struct Shelf {
    library: Library,
    ledger: Ledger,
    disk: MemoryDisk,
}

fn config() -> Config {
    Config::new(profile(ME.0))
}

fn text_by(author: PeerId, text: &str) -> Document {
    let mut document = Document::new();
    document.insert(Id { stream: author.stream(0), counter: 0 }, 0, text).unwrap();
    document
}

impl Shelf {
    /// A member whose one document reads "ice".
    fn on(disk: MemoryDisk) -> Shelf {
        let (store, ledger) = (Store::open(Box::new(disk.clone())).unwrap(), found(3));
        let mut library = Library::open(store, &config(), 0, Time::default(), Wall::default());
        library.read_ledger(&ledger, Some(ME));
        library.found_document("log", &text_by(PeerId(0), "ice"), ledger.index());
        library.hold(ledger.newest().clone());
        Shelf { library, ledger, disk }
    }

    fn new() -> Shelf {
        let mut shelf = Shelf::on(MemoryDisk::new());
        assert_eq!(shelf.library.report_count(), 0);
        shelf
    }

    fn append(&mut self, text: &str) -> Span {
        let Ok(Reply::Saved { ids, .. }) = self.library.append(LOG, text.into(), text.into()) else { panic!() };
        ids
    }

    /// Another member's version of an insert arrives, anchored at that character of "ice", or else at the start.
    fn receive(&mut self, id: Id, anchor: Option<u64>, text: &str) -> Span {
        let anchor = anchor.map(|counter| Id { stream: PeerId(0).stream(0), counter });
        let edit = Edit::Insert { id, anchor, clock: 99, text: text.into() };
        let change = Change { basis: self.ledger.index(), edits: [edit].into() };
        assert_eq!(self.library.receive(LOG, &change), Arrival::New);
        change.span()
    }

    fn insert(&mut self, position: usize, text: &str) -> Span {
        let patches = vec![Splice { position, deleted: 0, inserted: text.into() }];
        let Ok(Reply::Saved { ids, .. }) = self.library.edit(LOG, text.into(), None, patches) else { panic!() };
        ids
    }

    /// Another member claims these ids, and is never heard of again.
    fn kill(&mut self, ids: Span) {
        assert_eq!(self.ledger.ask_claim(OTHER.0, Version::from_iter([ids])), Some(Ok(())));
        self.library.read_ledger(&self.ledger, Some(ME));
    }

    fn install(&mut self, change: NetChange) -> Result<(), install::Unfit> {
        let installing = self.library.begin_install(LOG, change)?.unwrap();
        self.library.finish_install(installing)
    }

    fn damage(&mut self, kind: Kind) {
        self.library.store.want_flush();
        self.library.store.commit().unwrap();
        self.disk.flip_bit(kind.slot(LOG.0).key(), &mut SmallRng::seed_from_u64(0));
    }

    fn outcomes(&mut self) -> Vec<(Span, Outcome)> {
        let (count, reports) = (self.library.report_count(), self.library.reports());
        assert_eq!(count, reports.len());
        reports.iter().map(|report| (report.ids, report.outcome)).collect()
    }

    fn restarted(self) -> Shelf {
        let store = Store::open(Box::new(self.disk.clone())).unwrap();
        let mut library = Library::open(store, &config(), 1, Time::default(), Wall::default());
        library.read_ledger(&self.ledger, Some(ME));
        Shelf { library, ..self }
    }

    /// What it claims in the next two minutes.
    fn claim(&mut self, is_fresh: bool) -> Option<Claim> {
        (0..120).find_map(|_| {
            self.library.now = self.library.now + Duration::from_secs(1);
            self.library.advance_stranded(&self.ledger, |_| is_fresh, false)
        })
    }
}

#[test]
fn a_stranded_change_moves_on_when_a_silent_link_is_heard_again() {
    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    assert_eq!(shelf.claim(false), None);
    assert!(shelf.claim(true).is_some_and(|claim| claim.ids.covers(ids)));
}

#[test]
fn garbage_that_dies_does_not_stop_the_peers_that_hold_it() {
    let mut shelf = Shelf::new();
    let id = Id { stream: OTHER.stream(0), counter: 0 };
    let edit = Edit::Insert { id, anchor: Some(id.plus(99)), clock: 9, text: "?".into() };
    let garbage = Change { basis: shelf.ledger.index(), edits: [edit].into() };
    assert_eq!(shelf.library.receive(LOG, &garbage), Arrival::New);
    shelf.kill(garbage.span());
    assert_eq!(shelf.claim(true), None);
    assert_eq!((shelf.library.store.commit(), shelf.library.stranded_count()), (Ok(()), 0));
}

#[test]
fn a_claim_waits_for_a_damaged_base_instead_of_calling_everything_moved() {
    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    shelf.damage(Kind::Base);
    assert_eq!(shelf.claim(true), None);

    let (at, bytes) = (shelf.ledger.newest().clone(), text_by(PeerId(0), "ice").snapshot_fast());
    let (since, purged) = Default::default();
    shelf.install(NetChange { since, at, purged, form: Form::Image, bytes: bytes.into() }).unwrap();
    assert!(shelf.claim(true).is_some_and(|claim| claim.ids.covers(ids) && claim.moved.is_empty()));
}

#[test]
fn a_preview_that_would_hide_an_own_edit_is_refused() {
    let mut shelf = Shelf::new();
    shelf.append(" floe");
    refuses_a_preview(shelf);
}

#[test]
fn a_preview_that_would_hide_a_shipmates_edit_is_refused() {
    let mut shelf = Shelf::new();
    shelf.receive(Id { stream: OTHER.stream(1 << 20), counter: 0 }, Some(2), " floe");
    refuses_a_preview(shelf);
}

fn refuses_a_preview(mut shelf: Shelf) {
    shelf.ledger.record(0, shelf.ledger.all_in(&Version::default()));
    shelf.library.read_ledger(&shelf.ledger, Some(ME));

    let (at, bytes) = (shelf.ledger.newest().clone(), text_by(OTHER, "snow").snapshot_fast());
    let (since, purged) = Default::default();
    assert!(shelf.install(NetChange { since, at, purged, form: Form::PreviewImage, bytes: bytes.into() }).is_err());
    assert_eq!(shelf.library.peek(LOG).unwrap(), "ice floe");
    assert!(shelf.library.lost_docs().eq([LOG]));
}

#[test]
fn a_transcript_is_of_the_preview_or_the_old_copy_and_never_of_a_damaged_base() {
    let mut shelf = Shelf::new();
    shelf.ledger.record(0, shelf.ledger.all_in(&Version::default()));
    shelf.library.read_ledger(&shelf.ledger, Some(ME));
    let (at, bytes) = (shelf.ledger.newest().clone(), text_by(OTHER, "snow").snapshot_fast().into());
    let (since, purged) = Default::default();
    shelf.install(NetChange { since, at, purged, form: Form::PreviewImage, bytes }).unwrap();
    assert_eq!(shelf.library.transcript(LOG).and_then(Transcript::into_text).unwrap(), "snow");

    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    shelf.library.drop_view(LOG);
    assert_eq!(shelf.library.transcript(LOG).and_then(Transcript::into_text).unwrap(), "ice floe");

    let mut shelf = Shelf::new();
    shelf.damage(Kind::Base);
    assert!(shelf.library.transcript(LOG).is_err() && shelf.library.damaged_docs().eq([LOG]));
}

#[test]
fn a_change_that_dies_while_a_preview_hides_it_is_kept() {
    let mut shelf = Shelf::new();
    shelf.ledger.record(0, shelf.ledger.all_in(&Version::default()));
    shelf.library.read_ledger(&shelf.ledger, Some(ME));
    let (at, bytes) = (shelf.ledger.newest().clone(), text_by(OTHER, "snow").snapshot_fast().into());
    let (since, purged) = Default::default();
    shelf.install(NetChange { since, at, purged, form: Form::PreviewImage, bytes }).unwrap();
    let hidden = shelf.receive(Id { stream: OTHER.stream(1 << 20), counter: 0 }, Some(2), " floe");
    assert_eq!(shelf.library.peek(LOG).unwrap(), "snow");
    shelf.kill(hidden);
    assert!(shelf.library.is_stranded(hidden));
}

#[test]
fn stranded_edits_outlive_their_old_copy() {
    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    shelf.damage(Kind::OldCopy);
    assert_eq!(shelf.restarted().library.peek(LOG).unwrap(), "ice floe");
}

#[test]
fn an_edit_typed_just_before_dead_text_is_claimed_with_it() {
    let mut shelf = Shelf::new();
    let theirs = shelf.receive(Id { stream: OTHER.stream(0), counter: 0 }, None, "pack ");
    let (elsewhere, ours) = (shelf.append(" floe"), shelf.insert(0, "thin "));
    shelf.kill(theirs);
    let claim = shelf.claim(true).unwrap();
    assert!(claim.ids.covers(ours) && !claim.ids.touches(elsewhere));
}

#[test]
fn an_edit_is_given_up_even_if_the_dead_text_after_it_arrived_later() {
    let mut shelf = Shelf::new();
    let ours = shelf.append(" floe");
    let id = Id { stream: OTHER.stream(0), counter: 0 };
    let edit =
        Edit::Insert { id, anchor: Some(Id { stream: PeerId(0).stream(0), counter: 2 }), clock: 1, text: "!".into() };
    let theirs = Change { basis: shelf.ledger.index(), edits: [edit].into() };
    assert_eq!(shelf.library.receive(LOG, &theirs), Arrival::New);
    assert_eq!(shelf.library.peek(LOG).unwrap(), "ice floe!");
    shelf.kill(theirs.span());
    assert!(shelf.claim(true).is_some_and(|claim| claim.ids.covers(ours)));
}

#[test]
fn anothers_edit_that_is_given_up_alive_stays_in_view() {
    let mut shelf = Shelf::new();
    let [first, second] = [0, 1].map(|number| Id { stream: OTHER.stream(number << 32), counter: 0 });
    let dying = shelf.receive(first, None, "pack ");
    let living = shelf.receive(second, None, "thin ");
    shelf.kill(dying);
    assert!(!shelf.library.have().touches(living));
    assert_eq!(shelf.library.peek(LOG).unwrap(), "thin pack ice");
}

#[test]
fn edits_that_change_sides_between_two_withdrawals_are_called_moved() {
    let mut shelf = Shelf::new();
    let passage = shelf.append(" floe");
    shelf.kill(passage);
    let before_it = shelf.insert(3, "-free");

    shelf.receive(passage.start, None, " floe");
    shelf.kill(passage);
    assert_eq!(shelf.library.peek(LOG).unwrap(), " floeice-free");
    shelf.library.may_issue.insert(passage);
    assert_eq!(shelf.claim(true), None);
    assert_eq!(shelf.outcomes(), [(passage, Outcome::Moved), (before_it, Outcome::Moved)]);
}

#[test]
fn a_base_from_before_text_changed_sides_is_too_old() {
    let mut shelf = Shelf::new();
    let passage = shelf.append(" floe of some size");
    shelf.kill(passage);
    let Ok(Reply::Text { revision, .. }) = shelf.library.text(LOG, true) else { panic!() };
    shelf.receive(passage.start, None, " floe of some size");
    assert_eq!(shelf.claim(true), None);
    assert_eq!(shelf.library.peek(LOG).unwrap(), " floe of some sizeice");

    for position in [1, 5] {
        let patches = vec![Splice { position, deleted: 0, inserted: "!".into() }];
        assert_eq!(shelf.library.edit(LOG, "late".into(), Some(revision), patches).err(), Some(Rejection::BaseTooOld));
    }
}

#[test]
fn an_edit_that_the_fleet_showed_stays_behind_what_was_typed_before_it() {
    let mut shelf = Shelf::new();
    let ours = shelf.append(" floe");
    shelf.kill(ours);
    shelf.receive(Id { stream: OTHER.stream(0), counter: 0 }, Some(2), "-free");
    shelf.library.may_issue.insert(ours);
    assert_eq!(shelf.claim(true), None);
    assert_eq!(shelf.library.peek(LOG).unwrap(), "ice-free floe");
}

#[test]
fn an_edit_is_judged_by_its_first_anchor_though_its_old_copy_was_refreshed() {
    let mut shelf = Shelf::new();
    let ours = shelf.append(" floe");
    shelf.kill(ours);
    let theirs = shelf.receive(Id { stream: OTHER.stream(0), counter: 0 }, Some(2), "-free");
    assert!(shelf.claim(true).is_some() && shelf.claim(true).is_none());
    assert_eq!(shelf.library.peek(LOG).unwrap(), "ice-free floe");
    let edits = [Edit::Delete { id: theirs.end(), targets: [theirs].into() }].into();
    assert_eq!(shelf.library.receive(LOG, &Change { basis: shelf.ledger.index(), edits }), Arrival::New);
    shelf.library.may_issue.insert(ours);
    assert_eq!(shelf.claim(true), None);
    assert_eq!(shelf.library.peek(LOG).unwrap(), "ice floe");
    assert_eq!(shelf.outcomes(), [(ours, Outcome::Exact)]);
}

#[test]
fn a_large_old_copy_is_refreshed_less_often() {
    let refreshes_with = |typed_bytes: usize| {
        let mut shelf = Shelf::new();
        let Ok(Reply::Saved { ids, .. }) = shelf.library.append(LOG, "id".into(), "x".repeat(typed_bytes)) else {
            panic!()
        };
        shelf.kill(ids);
        for counter in 0..120 {
            shelf.receive(Id { stream: OTHER.stream(0), counter }, Some(2), "!");
            shelf.library.now = shelf.library.now + Duration::from_secs(1);
            shelf.library.advance_stranded(&shelf.ledger, |_| true, false);
        }
        shelf.library.counts.iter().find(|&(name, _)| name == "old copy refreshed").map_or(0, |(_, times)| times)
    };
    assert!(refreshes_with(5) > 20);
    assert!((2..=6).contains(&refreshes_with(5_000_000)));
}

#[test]
fn an_edit_that_was_given_up_and_lived_on_is_not_called_moved() {
    let mut shelf = Shelf::new();
    let [theirs, deleter, later] = [0, 1, 2].map(|number| Id { stream: OTHER.stream(number << 32), counter: 0 });
    let theirs = shelf.receive(theirs, Some(0), "pack ");
    let ours = shelf.insert(1, "thin ");
    let original = shelf.library.changes(LOG, |span| span == ours).remove(0);
    shelf.kill(theirs);

    let anchor = Id { stream: PeerId(0).stream(0), counter: 0 };
    let edits = [Edit::Delete { id: deleter, targets: [anchor.into()].into_iter().collect() }].into();
    assert_eq!(shelf.library.receive(LOG, &Change { basis: shelf.ledger.index(), edits }), Arrival::New);
    let later = shelf.receive(later, Some(2), "!");
    shelf.kill(later);

    assert_eq!(shelf.library.receive(LOG, &original), Arrival::New);
    shelf.receive(theirs.start, Some(1), "pack ");
    shelf.receive(later.start, Some(2), "!");
    assert_eq!((shelf.claim(true), shelf.outcomes()), (None, vec![(ours, Outcome::Exact)]));
}

#[test]
fn a_listing_counts_the_markers_of_a_new_base_whose_text_is_the_same() {
    let mut shelf = Shelf::new();
    shelf.append(" floe");
    shelf.library.drop_view(LOG);
    assert_eq!(shelf.library.listing(LOG).markers, 0);
    shelf.library.text(LOG, true).unwrap();

    let (mut base, theirs) = (text_by(PeerId(0), "ice"), Id { stream: OTHER.stream(0), counter: 0 });
    let edits = [base.insert(theirs, 0, "no").unwrap(), base.delete(theirs.plus(2), 0, 2).unwrap()];
    shelf.ledger.record(0, shelf.ledger.all_in(&edits.iter().map(Edit::span).collect()));
    shelf.library.read_ledger(&shelf.ledger, Some(ME));
    let ((since, purged), at) = (Default::default(), shelf.ledger.newest().clone());
    shelf.install(NetChange { since, at, purged, form: Form::Image, bytes: base.snapshot_fast().into() }).unwrap();
    assert_eq!(shelf.library.listing(LOG).markers, 2);
}

#[test]
fn a_long_journal_is_replayed_in_portions_and_in_order() {
    let mut shelf = Shelf::new();
    let saved: Vec<Span> = (0..200).map(|number| shelf.append(&format!("floe {number}"))).collect();
    shelf.library.store.commit().unwrap();
    shelf.library.thresholds.replay_bytes = 100;

    let (mut sent, mut is_complete) = (Vec::<Span>::new(), false);
    while !is_complete {
        let mut replay = shelf.library.news_for(LOG, |id| sent.iter().any(|span| span.end() > id));
        let portion: Vec<Span> = std::iter::from_fn(|| replay.take()).map(|change| change.span()).collect();
        assert!((1..10).contains(&portion.len()) && replay.is_done());
        sent.extend(portion);
        is_complete = replay.is_complete;
    }
    assert_eq!(sent, saved);
}

#[test]
fn a_view_that_shed_its_markers_is_kept_until_it_would_have_to_be_built_again() {
    let mut shelf = Shelf::new();
    let mut base = text_by(PeerId(0), "ice floe");
    base.delete(Id { stream: PeerId(0).stream(0), counter: 8 }, 3, 5).unwrap();
    shelf.library.found_document("log", &base, shelf.ledger.index());
    let cut = Arc::new(Version::from_iter([Span::new(PeerId(0).stream(0), 0..9)]));
    (shelf.library.progress.held.cut, shelf.library.thresholds.many_markers) = (cut, 2);
    shelf.library.text(LOG, true).unwrap();
    shelf.library.shed_views();

    shelf.library.now = shelf.library.now + Duration::from_secs(3600);
    shelf.library.tidy(false);
    let id = Id { stream: OTHER.stream(0), counter: 0 };
    shelf.receive(id, Some(0), "!");
    assert!(shelf.library.has_shed(LOG));

    shelf.receive(id.plus(1), Some(5), "?");
    assert!(shelf.library.entry(LOG).view.is_none());
    assert!(matches!(shelf.library.text(LOG, true), Ok(Reply::Text { text, markers: 5, .. }) if text == "i!ce?"));
}

#[test]
fn a_machine_reverted_with_its_memory_does_not_reuse_ids_that_have_come_back() {
    // With one seed, the two are one machine before and after it is reverted.
    let [mut lost, mut reverted] = [Shelf::new(), Shelf::new()];
    assert_eq!(lost.append(" floe"), reverted.append(" floe"));
    let ids = lost.append(" berg");
    let change = lost.library.changes(LOG, |span| span == ids).remove(0);
    assert_eq!(reverted.library.receive(LOG, &change), Arrival::New);
    assert_ne!(reverted.append(" shelf").start.stream, ids.start.stream);
    assert_eq!(reverted.library.peek(LOG).unwrap(), "ice floe berg shelf");
}

#[test]
fn a_date_that_is_saved_after_a_fold_does_not_hide_that_a_crash_undid_the_fold() {
    let mut shelf = Shelf::new();
    shelf.library.store.want_flush();
    shelf.library.store.commit().unwrap();
    shelf.append(" floe");
    shelf.ledger.record(1, shelf.ledger.all_in(shelf.library.have()));
    shelf.library.read_ledger(&shelf.ledger, Some(ME));
    shelf.library.advance_progress(&shelf.ledger);
    shelf.library.fold(LOG).unwrap();
    shelf.library.wall = Wall { unix_seconds: 3600 };
    shelf.append(" berg");
    shelf.library.store.commit().unwrap();

    let store = Store::open(Box::new(shelf.disk.fork())).unwrap();
    let mut restarted = Library::open(store, &config(), 1, Time::default(), shelf.library.wall);
    let image = restarted.image(LOG).unwrap().bytes;
    assert_eq!(Document::from_snapshot(image.to_vec()).unwrap().text(), "ice floe");
    assert_eq!(restarted.edited(LOG), shelf.library.wall);
}

#[test]
fn a_start_leaves_no_damaged_note_of_progress_for_the_scrub_to_find_again() {
    let (disk, slot) = (MemoryDisk::new(), Kind::Progress.slot(4));
    let open =
        || Library::open(Store::open(Box::new(disk.clone())).unwrap(), &config(), 0, Time::default(), Wall::default());
    let mut library = open();
    library.note_caught_up();
    library.store.commit().unwrap();
    assert!(disk.damage(Harm::FlipBit, Place::BothCopies(slot), &mut SmallRng::seed_from_u64(0)));
    assert_eq!(open().store.find_damaged(), []);
}

/// It would bring the neighbour no further, and so be sent again without end.
#[test]
fn a_peer_that_has_lost_its_checkpoint_sends_no_empty_base_for_a_large_document() {
    let Shelf { mut library, disk, .. } = Shelf::new();
    Library::forget_progress(&mut library.store);
    library.store.commit().unwrap();
    let mut library =
        Library::open(Store::open(Box::new(disk)).unwrap(), &config(), 0, Time::default(), Wall::default());
    library.entry_mut(LOG).base.markers = library.thresholds.many_markers + 1;
    assert!(library.is_damaged(LOG) && library.image(LOG).is_none());
}
