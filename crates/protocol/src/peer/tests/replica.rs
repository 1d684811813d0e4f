//! One replica and a ledger, at moments that a whole fleet seldom reaches.

use crate::api::{Outcome, Rejection, Reply, Revision};
use crate::catch_up::{Brings, Form, Installing, Label, NetChange, Unfit};
use crate::change::{Change, DocId};
use crate::clients::edit::{self, Draft};
use crate::clients::{Transcript, read};
use crate::config::Config;
use crate::documents::{Arrival, Fetch, Progress, journal, stranded};
use crate::env::Env;
use crate::first::First;
use crate::identity::PeerId;
use crate::ledger::tests::{found, profile};
use crate::ledger::{Checkpoint, Claim, Ledger, Record};
use crate::naming::Identity;
use crate::peer::replica::Replica;
use crate::replication::{Arriving, Intake};
use crate::store::{Harm, Kind, MemoryDisk, Region, Store};
use crate::time::{Time, Wall};
use driftline_text::{Document, Edit, Id, Span, Splice, Version};
use rand::{SeedableRng, rngs::SmallRng};
use std::sync::Arc;
use std::time::Duration;

const ME: PeerId = PeerId(1);
const OTHER: PeerId = PeerId(2);
const LOG: DocId = DocId(0);
const FRESH: fn(DocId) -> bool = |_| true;
const STALE: fn(DocId) -> bool = |_| false;

struct Shelf {
    env: Env,
    replica: Replica,
    ledger: Ledger,
    disk: MemoryDisk,
}

fn open(disk: MemoryDisk, seed: u64, wall: Wall) -> (Env, Replica) {
    let config = Config::new(profile(ME.0));
    let mut env = Env::new(Store::open(Box::new(disk)).unwrap(), &config, seed, Time::default(), wall);
    let replica = Replica::open(&mut env, &config, None);
    (env, replica)
}

fn text_by(author: PeerId, text: &str) -> Document {
    let mut document = Document::new();
    document.insert(Id { stream: author.stream(0), counter: 0 }, 0, text).unwrap();
    document
}

impl Shelf {
    /// A member whose one document reads "ice".
    fn on(disk: MemoryDisk) -> Shelf {
        let ((mut env, mut replica), ledger) = (open(disk.clone(), 0, Wall::default()), found(3));
        replica.read_ledger(&mut env, &ledger, Some(ME));
        replica.documents.found(&mut env, "log", &text_by(PeerId(0), "ice"), ledger.index());
        replica.hold(&mut env, ledger.newest().clone());
        Shelf { env, replica, ledger, disk }
    }

    fn new() -> Shelf {
        let mut shelf = Shelf::on(MemoryDisk::new());
        assert_eq!(shelf.outcomes(), []);
        shelf
    }

    fn read_ledger(&mut self) {
        self.replica.read_ledger(&mut self.env, &self.ledger, Some(ME));
    }

    fn save(&mut self, id: &str, draft: Draft) -> Result<Reply, Rejection> {
        let Replica { documents, reports, recovery, .. } = &mut self.replica;
        edit::save(&mut self.env, documents, reports, recovery, LOG, id.into(), draft)
    }

    fn peek(&mut self) -> String {
        read::look_at(&mut self.env, &mut self.replica.documents, LOG, Document::text).unwrap()
    }

    /// Builds a view, as a client's read does. Returns its revision and markers.
    fn view(&mut self) -> (Revision, u64) {
        let markers = self.replica.documents.view(&mut self.env, LOG).unwrap().markers();
        (self.replica.documents.catalog[LOG].revision, markers)
    }

    fn transcript(&mut self) -> Result<Transcript, Rejection> {
        Transcript::of(&mut self.env, &mut self.replica.documents, LOG)
    }

    fn image(&mut self) -> Option<NetChange> {
        let Replica { documents, net_changes, .. } = &mut self.replica;
        net_changes.encoder.image(&mut self.env, documents, LOG)
    }

    fn journalled(&mut self, ids: Span) -> Change {
        journal::changes(&mut self.env.store, LOG).into_iter().find(|change| change.span() == ids).unwrap()
    }

    fn take(&mut self, change: &Change) -> Arrival {
        self.replica.documents.receive(&mut self.env, LOG, change)
    }

    fn append(&mut self, text: &str) -> Span {
        let Ok(Reply::Saved { ids, .. }) = self.save(text, Draft::Append(text.into())) else { panic!() };
        let _heard_by_the_links = self.env.effects.take_events();
        ids
    }

    /// Another member's copy of an insert arrives, anchored at that character of "ice", or else at the start.
    fn receive(&mut self, id: Id, anchor: Option<u64>, text: &str) -> Span {
        let anchor = anchor.map(|counter| Id { stream: PeerId(0).stream(0), counter });
        let edit = Edit::Insert { id, anchor, clock: 99, text: text.into() };
        let change = Change { basis: self.ledger.index(), edits: [edit].into() };
        assert_eq!(self.take(&change), Arrival::New);
        change.span()
    }

    fn insert(&mut self, position: usize, text: &str) -> Span {
        let patches = vec![Splice { position, deleted: 0, inserted: text.into() }];
        let Ok(Reply::Saved { ids, .. }) = self.save(text, Draft::Patches(None, patches)) else { panic!() };
        ids
    }

    /// Another member claims these ids, and is never heard of again.
    fn kill(&mut self, ids: Span) {
        assert_eq!(self.ledger.ask_claim(OTHER.0, Version::from_iter([ids])), Some(Ok(())));
        self.read_ledger();
    }

    fn install(&mut self, change: NetChange) -> Result<(), Unfit> {
        let installing = Installing::begin(&mut self.env, &mut self.replica.documents, LOG, change)?.unwrap();
        self.replica.install(&mut self.env, installing)
    }

    /// A newer checkpoint comes, and a preview of it that has none of the old text.
    fn preview_of_snow(&mut self) -> Result<(), Unfit> {
        self.ledger.record(0, self.ledger.all_in(&self.ledger.newest().cut));
        self.read_ledger();
        let (at, bytes) = (self.ledger.newest().clone(), text_by(OTHER, "snow").snapshot_fast().into());
        let (since, purged) = Default::default();
        self.install(NetChange { since, at, purged, form: Form::PreviewImage, bytes })
    }

    fn damage(&mut self, kind: Kind) {
        self.env.store.want_flush();
        self.env.store.commit().unwrap();
        self.disk.flip_bit(kind.slot(LOG.0).key(), &mut SmallRng::seed_from_u64(0));
    }

    fn outcomes(&mut self) -> Vec<(Span, Outcome)> {
        let Replica { documents, reports, .. } = &mut self.replica;
        reports.take_looks(&mut self.env, documents);
        let count = reports.count(&mut self.env.store, documents).all;
        let reports = reports.all(&mut self.env, documents);
        assert_eq!(count, reports.len());
        reports.iter().map(|report| (report.ids, report.outcome)).collect()
    }

    fn restarted(self) -> Shelf {
        let (env, replica) = open(self.disk.clone(), 1, Wall::default());
        let mut shelf = Shelf { env, replica, ..self };
        shelf.read_ledger();
        shelf
    }

    /// What it claims in the next two minutes.
    fn claim(&mut self, is_fresh: fn(DocId) -> bool) -> Option<Claim> {
        (0..120).find_map(|_| {
            self.env.now = self.env.now + Duration::from_secs(1);
            self.replica.advance_recovery(&mut self.env, &self.ledger, is_fresh, None)
        })
    }
}

#[test]
fn a_stranded_change_moves_on_when_a_silent_link_is_heard_again() {
    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    assert_eq!(shelf.claim(STALE), None);
    assert!(shelf.claim(FRESH).is_some_and(|claim| claim.ids.covers(ids)));
}

#[test]
fn garbage_that_dies_does_not_stop_the_peers_that_hold_it() {
    let mut shelf = Shelf::new();
    let id = Id { stream: OTHER.stream(0), counter: 0 };
    let edit = Edit::Insert { id, anchor: Some(id.plus(99)), clock: 9, text: "?".into() };
    let garbage = Change { basis: shelf.ledger.index(), edits: [edit].into() };
    assert_eq!(shelf.take(&garbage), Arrival::New);
    shelf.kill(garbage.span());
    assert_eq!(shelf.claim(FRESH), None);
    assert_eq!((shelf.env.store.commit(), shelf.replica.documents.stranded.count()), (Ok(()), 0));
}

#[test]
fn a_claim_waits_for_a_damaged_base_instead_of_calling_everything_moved() {
    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    shelf.damage(Kind::Base);
    assert_eq!(shelf.claim(FRESH), None);

    let (at, bytes) = (shelf.ledger.newest().clone(), text_by(PeerId(0), "ice").snapshot_fast());
    let (since, purged) = Default::default();
    shelf.install(NetChange { since, at, purged, form: Form::Image, bytes: bytes.into() }).unwrap();
    assert!(shelf.claim(FRESH).is_some_and(|claim| claim.ids.covers(ids)));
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
    assert!(shelf.preview_of_snow().is_err());
    assert_eq!(shelf.peek(), "ice floe");
    assert_eq!(shelf.replica.documents.catalog[LOG].fetch, Fetch::NoPreview);
    let _refused_or_ignored = shelf.preview_of_snow();
    assert_eq!(shelf.peek(), "ice floe");
}

#[test]
fn a_transcript_is_of_the_preview_or_the_old_copy_and_never_of_a_damaged_base() {
    let mut shelf = Shelf::new();
    shelf.preview_of_snow().unwrap();
    assert_eq!(shelf.transcript().and_then(Transcript::into_text).unwrap(), "snow");

    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    shelf.replica.documents.tamper().views.evict(LOG);
    assert_eq!(shelf.transcript().and_then(Transcript::into_text).unwrap(), "ice floe");

    let mut shelf = Shelf::new();
    shelf.damage(Kind::Base);
    assert!(shelf.transcript().is_err() && shelf.replica.documents.catalog[LOG].is_damaged());
}

#[test]
fn a_change_that_dies_while_a_preview_hides_it_is_kept() {
    let mut shelf = Shelf::new();
    shelf.preview_of_snow().unwrap();
    let hidden = shelf.receive(Id { stream: OTHER.stream(1 << 20), counter: 0 }, Some(2), " floe");
    assert_eq!(shelf.peek(), "snow");
    shelf.kill(hidden);
    assert!(shelf.replica.documents.stranded.touches(hidden));
}

/// Two versions under the same ids could not both be issued, and then neither would be.
#[test]
fn a_stranded_change_that_comes_back_hidden_and_dies_again_is_kept_once() {
    let (mut shelf, id) = (Shelf::new(), Id { stream: OTHER.stream(1 << 20), counter: 0 });
    let ids = shelf.receive(id, Some(2), " floe");
    shelf.kill(ids);
    shelf.preview_of_snow().unwrap();
    shelf.receive(id, Some(1), " floe");
    shelf.kill(ids);
    assert_eq!(Vec::from_iter(stranded::changes(&mut shelf.env.store, LOG).iter().map(Change::span)), [ids]);
}

#[test]
fn an_old_copy_stays_while_a_preview_hides_the_version_that_has_come_back() {
    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    shelf.preview_of_snow().unwrap();
    shelf.receive(ids.start, Some(1), " floe");
    assert_eq!(shelf.claim(FRESH), None);
    assert_eq!(shelf.peek(), "ice floe");
}

#[test]
fn stranded_edits_outlive_their_old_copy() {
    let mut shelf = Shelf::new();
    let ids = shelf.append(" floe");
    shelf.kill(ids);
    shelf.damage(Kind::OldCopy);
    assert_eq!(shelf.restarted().peek(), "ice floe");
}

#[test]
fn an_edit_typed_just_before_dead_text_is_claimed_with_it() {
    let mut shelf = Shelf::new();
    let theirs = shelf.receive(Id { stream: OTHER.stream(0), counter: 0 }, None, "pack ");
    let (elsewhere, ours) = (shelf.append(" floe"), shelf.insert(0, "thin "));
    shelf.kill(theirs);
    let claim = shelf.claim(FRESH).unwrap();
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
    assert_eq!(shelf.take(&theirs), Arrival::New);
    assert_eq!(shelf.peek(), "ice floe!");
    shelf.kill(theirs.span());
    assert!(shelf.claim(FRESH).is_some_and(|claim| claim.ids.covers(ours)));
}

#[test]
fn anothers_edit_that_is_given_up_alive_stays_in_view() {
    let mut shelf = Shelf::new();
    let [first, second] = [0, 1].map(|number| Id { stream: OTHER.stream(number << 32), counter: 0 });
    let dying = shelf.receive(first, None, "pack ");
    let living = shelf.receive(second, None, "thin ");
    shelf.kill(dying);
    assert!(!shelf.replica.documents.have().touches(living));
    assert_eq!(shelf.peek(), "thin pack ice");
}

#[test]
fn edits_that_change_sides_between_two_withdrawals_are_called_moved() {
    let mut shelf = Shelf::new();
    let passage = shelf.append(" floe");
    shelf.kill(passage);
    let before_it = shelf.insert(3, "-free");

    shelf.receive(passage.start, None, " floe");
    shelf.kill(passage);
    assert_eq!(shelf.peek(), " floeice-free");
    shelf.replica.recovery.allow(passage);
    assert_eq!(shelf.claim(FRESH), None);
    assert_eq!(shelf.outcomes(), [(passage, Outcome::Moved), (before_it, Outcome::Moved)]);
}

#[test]
fn a_base_from_before_text_changed_sides_is_too_old() {
    let mut shelf = Shelf::new();
    let passage = shelf.append(" floe of some size");
    shelf.kill(passage);
    let (revision, _) = shelf.view();
    shelf.receive(passage.start, None, " floe of some size");
    assert_eq!(shelf.claim(FRESH), None);
    assert_eq!(shelf.peek(), " floe of some sizeice");

    for position in [1, 5] {
        let patches = vec![Splice { position, deleted: 0, inserted: "!".into() }];
        assert_eq!(shelf.save("late", Draft::Patches(Some(revision), patches)).err(), Some(Rejection::BaseTooOld));
    }
}

#[test]
fn a_patch_cannot_follow_text_whose_delete_was_withdrawn_while_the_base_was_damaged() {
    let mut shelf = Shelf::new();
    let (revision, _) = shelf.view();
    let target = Span::new(PeerId(0).stream(0), 1..2);
    let delete = Edit::Delete { id: Id { stream: OTHER.stream(0), counter: 0 }, targets: [target].into() };
    let delete = Change { basis: shelf.ledger.index(), edits: [delete].into() };
    shelf.take(&delete);
    shelf.damage(Kind::Base);
    shelf.kill(delete.span());

    let (at, bytes) = (shelf.ledger.newest().clone(), text_by(PeerId(0), "ice").snapshot_fast());
    let (since, purged) = Default::default();
    shelf.install(NetChange { since, at, purged, form: Form::Image, bytes: bytes.into() }).unwrap();
    assert_eq!(shelf.peek(), "ice");
    let patches = vec![Splice { position: 1, deleted: 1, inserted: "".into() }];
    assert_eq!(shelf.save("late", Draft::Patches(Some(revision), patches)).err(), Some(Rejection::BaseTooOld));
}

#[test]
fn an_edit_that_the_fleet_showed_stays_behind_what_was_typed_before_it() {
    let mut shelf = Shelf::new();
    let ours = shelf.append(" floe");
    shelf.kill(ours);
    shelf.receive(Id { stream: OTHER.stream(0), counter: 0 }, Some(2), "-free");
    shelf.replica.recovery.allow(ours);
    assert_eq!(shelf.claim(FRESH), None);
    assert_eq!(shelf.peek(), "ice-free floe");
}

#[test]
fn an_edit_is_judged_by_its_first_anchor_though_its_old_copy_was_refreshed() {
    let mut shelf = Shelf::new();
    let ours = shelf.append(" floe");
    shelf.kill(ours);
    let theirs = shelf.receive(Id { stream: OTHER.stream(0), counter: 0 }, Some(2), "-free");
    assert!(shelf.claim(FRESH).is_some() && shelf.claim(FRESH).is_none());
    assert_eq!(shelf.peek(), "ice-free floe");
    let edits = [Edit::Delete { id: theirs.end(), targets: [theirs].into() }].into();
    assert_eq!(shelf.take(&Change { basis: shelf.ledger.index(), edits }), Arrival::New);
    shelf.replica.recovery.allow(ours);
    assert_eq!(shelf.claim(FRESH), None);
    assert_eq!(shelf.peek(), "ice floe");
    assert_eq!(shelf.outcomes(), [(ours, Outcome::Exact)]);
}

#[test]
fn only_the_markers_say_whether_a_write_off_has_taken_an_edit_that_a_preview_lacks() {
    for is_kept in [true, false] {
        let mut shelf = Shelf::new();
        let ours = shelf.append(" floe");
        shelf.kill(ours);
        assert!(shelf.claim(FRESH).is_some());
        shelf.replica.recovery.allow(ours);
        assert_eq!(shelf.claim(FRESH), None);
        let _heard_by_the_links = shelf.env.effects.take_events();
        let mut fleets = shelf.replica.documents.fleet_copy(&mut shelf.env, LOG).unwrap();
        shelf.ledger.record(0, shelf.ledger.all_in(&Version::from_iter([ours])));
        shelf.read_ledger();
        shelf.replica.hold(&mut shelf.env, shelf.ledger.newest().clone());
        assert_eq!(shelf.outcomes(), [(ours, Outcome::Exact)]);

        let (after, ids) = (shelf.ledger.newest().index, Version::from_iter([ours]));
        shelf.ledger.record(0, Record::WriteOff { after, ids });
        shelf.read_ledger();
        let at = shelf.ledger.newest().clone();
        let image = |form, copy: &Document| {
            let (since, purged) = Default::default();
            NetChange { since, at: at.clone(), purged, form, bytes: copy.snapshot_fast().into() }
        };
        shelf.install(image(Form::PreviewImage, &text_by(PeerId(0), "ice"))).unwrap();
        assert_eq!((shelf.peek(), shelf.outcomes()), ("ice".into(), vec![(ours, Outcome::Exact)]));

        fleets.delete(Id { stream: OTHER.stream(0), counter: 0 }, 3, 5).unwrap();
        shelf.install(image(Form::Image, &if is_kept { fleets } else { text_by(PeerId(0), "ice") })).unwrap();
        assert_eq!(shelf.outcomes(), [(ours, if is_kept { Outcome::Exact } else { Outcome::Absent })]);

        shelf.replica.hold(&mut shelf.env, shelf.ledger.newest().clone());
        let told = shelf.outcomes();
        assert_eq!(told, [(ours, if is_kept { Outcome::Exact } else { Outcome::Absent })]);
        shelf.preview_of_snow().unwrap();
        assert_eq!(shelf.outcomes(), told, "a later preview takes back nothing");
    }
}

#[test]
fn a_large_old_copy_is_refreshed_less_often() {
    let refreshes_with = |typed_bytes: usize| {
        let mut shelf = Shelf::new();
        let Ok(Reply::Saved { ids, .. }) = shelf.save("id", Draft::Append("x".repeat(typed_bytes))) else { panic!() };
        shelf.kill(ids);
        for counter in 0..120 {
            shelf.receive(Id { stream: OTHER.stream(0), counter }, Some(2), "!");
            shelf.env.now = shelf.env.now + Duration::from_secs(1);
            shelf.replica.advance_recovery(&mut shelf.env, &shelf.ledger, FRESH, None);
        }
        shelf.env.counts.iter().find(|&(name, _)| name == "old copy refreshed").map_or(0, |(_, times)| times)
    };
    assert!(refreshes_with(5) > 20);
    assert!((2..=6).contains(&refreshes_with(5_000_000)));
}

impl Shelf {
    /// Strands a change of this size to a document.
    fn strand_in(&mut self, doc: DocId, bytes: usize) {
        let (Replica { documents, reports, recovery, .. }, draft) =
            (&mut self.replica, Draft::Append("x".repeat(bytes)));
        let saved =
            edit::save(&mut self.env, documents, reports, recovery, doc, format!("{doc:?}").as_str().into(), draft);
        let Ok(Reply::Saved { ids, .. }) = saved else { panic!() };
        self.kill(ids);
    }

    fn wait_a_second(&mut self) {
        self.env.now = self.env.now + Duration::from_secs(1);
        self.replica.advance_recovery(&mut self.env, &self.ledger, STALE, None);
    }
}

#[test]
fn a_large_old_copy_shows_the_last_edit_of_a_burst() {
    let mut shelf = Shelf::new();
    shelf.strand_in(LOG, 5_000_000);
    for (counter, text) in [(0, "!"), (1, "?")] {
        shelf.receive(Id { stream: OTHER.stream(0), counter }, Some(2), text);
        let shows = (0..120).any(|_| {
            shelf.wait_a_second();
            shelf.peek().contains(text)
        });
        assert!(shows, "{text}");
    }
}

#[test]
fn a_busy_open_document_does_not_keep_another_old_copy_from_its_refresh() {
    let (mut shelf, chart) = (Shelf::new(), DocId(1));
    shelf.replica.documents.found(&mut shelf.env, "chart", &Document::new(), shelf.ledger.index());
    shelf.strand_in(LOG, 5);
    shelf.strand_in(chart, 1_200_000);
    shelf.replica.documents.view(&mut shelf.env, chart).unwrap();
    shelf.replica.documents.watch(chart);
    shelf.receive(Id { stream: OTHER.stream(u64::MAX), counter: 0 }, Some(2), "!");
    for counter in 0..120 {
        let edit = Edit::Insert {
            id: Id { stream: OTHER.stream(0), counter },
            anchor: None,
            clock: 99 + counter,
            text: "?".into(),
        };
        shelf.replica.documents.receive(
            &mut shelf.env,
            chart,
            &Change { basis: shelf.ledger.index(), edits: [edit].into() },
        );
        shelf.wait_a_second();
    }
    assert!(shelf.peek().contains('!'));
}

#[test]
fn an_edit_that_was_given_up_and_lived_on_is_judged_like_any_other() {
    let mut shelf = Shelf::new();
    let [theirs, deleter, later] = [0, 1, 2].map(|number| Id { stream: OTHER.stream(number << 32), counter: 0 });
    let theirs = shelf.receive(theirs, Some(0), "pack ");
    let ours = shelf.insert(1, "thin ");
    let original = shelf.journalled(ours);
    shelf.kill(theirs);

    let anchor = Id { stream: PeerId(0).stream(0), counter: 0 };
    let edits = [Edit::Delete { id: deleter, targets: [anchor.into()].into_iter().collect() }].into();
    assert_eq!(shelf.take(&Change { basis: shelf.ledger.index(), edits }), Arrival::New);
    let later = shelf.receive(later, Some(2), "!");
    shelf.kill(later);

    assert_eq!(shelf.take(&original), Arrival::New);
    shelf.receive(theirs.start, Some(1), "pack ");
    shelf.receive(later.start, Some(2), "!");
    assert_eq!((shelf.claim(FRESH), shelf.outcomes()), (None, vec![(ours, Outcome::Moved)]));
    assert_eq!(shelf.journalled(ours), original);
}

#[test]
fn a_listing_counts_the_markers_of_a_new_base_whose_text_is_the_same() {
    let mut shelf = Shelf::new();
    shelf.append(" floe");
    shelf.replica.documents.tamper().views.evict(LOG);
    assert_eq!(read::listing(&mut shelf.env, &mut shelf.replica.documents, LOG, "log".into()).markers, 0);
    shelf.view();

    let (mut base, theirs) = (text_by(PeerId(0), "ice"), Id { stream: OTHER.stream(0), counter: 0 });
    let edits = [base.insert(theirs, 0, "no").unwrap(), base.delete(theirs.plus(2), 0, 2).unwrap()];
    shelf.ledger.record(0, shelf.ledger.all_in(&edits.iter().map(Edit::span).collect()));
    shelf.read_ledger();
    let ((since, purged), at) = (Default::default(), shelf.ledger.newest().clone());
    shelf.install(NetChange { since, at, purged, form: Form::Image, bytes: base.snapshot_fast().into() }).unwrap();
    assert_eq!(read::listing(&mut shelf.env, &mut shelf.replica.documents, LOG, "log".into()).markers, 2);
}

#[test]
fn a_long_journal_is_replayed_in_portions_and_in_order() {
    let mut shelf = Shelf::new();
    let saved: Vec<Span> = (0..200).map(|number| shelf.append(&format!("floe {number}"))).collect();
    shelf.env.store.commit().unwrap();

    let (mut sent, mut is_complete) = (Vec::<Span>::new(), false);
    while !is_complete {
        let (journal, known) =
            (&shelf.replica.documents.catalog[LOG].journal, |id| sent.iter().any(|span| span.end() > id));
        let mut replay = journal.replay(&mut shelf.env.store, LOG, known, &Version::default(), 100);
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
    shelf.replica.documents.found(&mut shelf.env, "log", &base, shelf.ledger.index());
    let cut = Arc::new(Version::from_iter([Span::new(PeerId(0).stream(0), 0..9)]));
    shelf.replica.documents.hold(&mut shelf.env, Checkpoint { index: shelf.ledger.index(), cut });
    shelf.env.thresholds.many_markers = 2;
    shelf.view();
    shelf.replica.documents.shed_views(&mut shelf.env);

    shelf.env.now = shelf.env.now + Duration::from_secs(3600);
    shelf.replica.maintain(&mut shelf.env, None, |_| false);
    let id = Id { stream: OTHER.stream(0), counter: 0 };
    shelf.receive(id, Some(0), "!");
    assert!(shelf.replica.documents.views.has_shed(LOG));

    shelf.receive(id.plus(1), Some(5), "?");
    assert!(shelf.replica.documents.views.get(LOG).is_none());
    assert_eq!((shelf.view().1, shelf.peek().as_str()), (5, "i!ce?"));
}

#[test]
fn a_trimmed_view_of_a_preview_shows_an_insert_at_a_marker_that_the_preview_has() {
    let mut shelf = Shelf::new();
    assert!(shelf.preview_of_snow().is_ok());
    let drift = shelf.append(" drift");
    let patches = vec![Splice { position: 4, deleted: 6, inserted: "".into() }];
    shelf.save("delete", Draft::Patches(None, patches)).unwrap();
    shelf.env.thresholds.view_bytes = 0;
    shelf.replica.documents.trim_views(&mut shelf.env);
    assert!(shelf.replica.documents.views.get(LOG).unwrap().document.markers() < 6);

    let mut insert = |counter, anchor, text: &str| {
        let id = Id { stream: OTHER.stream(u64::MAX), counter };
        let edit = Edit::Insert { id, anchor: Some(anchor), clock: 99 + counter, text: text.into() };
        assert_eq!(shelf.take(&Change { basis: shelf.ledger.index(), edits: [edit].into() }), Arrival::New);
        (shelf.peek(), shelf.replica.documents.previews.hides(LOG, id.into()))
    };
    assert_eq!(insert(0, drift.start.plus(3), "!"), ("snow!".into(), false));
    let only_in_the_base = Id { stream: PeerId(0).stream(0), counter: 0 };
    assert_eq!(insert(1, only_in_the_base, "?"), ("snow!".into(), true));
}

#[test]
fn an_export_from_a_trimmed_view_is_not_taken_to_hold_edits_that_the_peer_lacks() {
    let mut shelf = Shelf::new();
    shelf.append(" drift");
    shelf.save("delete", Draft::Patches(None, vec![Splice { position: 3, deleted: 6, inserted: "".into() }])).unwrap();
    let exported_ids = |shelf: &mut Shelf| {
        let comparison =
            read::compare(&mut shelf.env, &mut shelf.replica.documents, None, &Default::default(), LOG, None).unwrap();
        Version::from_iter(comparison.edition.ids)
    };
    let of_the_whole = exported_ids(&mut shelf);
    shelf.env.thresholds.view_bytes = 0;
    shelf.replica.documents.trim_views(&mut shelf.env);
    assert!(shelf.replica.documents.views.has_shed(LOG));
    assert_eq!(exported_ids(&mut shelf), of_the_whole);
}

#[test]
fn a_machine_reverted_with_its_memory_does_not_reuse_ids_that_have_come_back() {
    // With one seed, the two are one machine before and after it is reverted.
    let [mut lost, mut reverted] = [Shelf::new(), Shelf::new()];
    assert_eq!(lost.append(" floe"), reverted.append(" floe"));
    let ids = lost.append(" berg");
    let change = lost.journalled(ids);
    assert_eq!(reverted.take(&change), Arrival::New);
    assert_ne!(reverted.append(" shelf").start.stream, ids.start.stream);
    assert_eq!(reverted.peek(), "ice floe berg shelf");
}

#[test]
fn a_date_that_is_saved_after_a_compaction_does_not_hide_that_a_crash_undid_that() {
    let mut shelf = Shelf::new();
    shelf.env.store.want_flush();
    shelf.env.store.commit().unwrap();
    shelf.append(" floe");
    shelf.ledger.record(1, shelf.ledger.all_in(shelf.replica.documents.have()));
    shelf.read_ledger();
    shelf.replica.advance_cleanup(&mut shelf.env, &shelf.ledger);
    shelf.replica.documents.compact(&mut shelf.env, LOG).unwrap();
    shelf.env.wall = Wall { unix_seconds: 3600 };
    shelf.append(" berg");
    shelf.env.store.commit().unwrap();

    (shelf.env, shelf.replica) = open(shelf.disk.fork(), 1, shelf.env.wall);
    let image = shelf.image().unwrap().bytes;
    assert_eq!(Document::from_snapshot(image.to_vec()).unwrap().text(), "ice floe");
    assert_eq!(shelf.replica.documents.catalog[LOG].edited, shelf.env.wall);
}

#[test]
fn a_start_leaves_no_damaged_note_of_progress_for_the_scrub_to_find_again() {
    let (disk, slot) = (MemoryDisk::new(), Kind::Progress.slot(4));
    let (mut env, mut replica) = open(disk.clone(), 0, Wall::default());
    replica.documents.note_caught_up(&mut env.store);
    env.store.commit().unwrap();
    assert!(disk.damage(Harm::FlipBit, Region::BothCopies(slot), &mut SmallRng::seed_from_u64(0)));
    assert_eq!(open(disk, 0, Wall::default()).0.store.find_damaged(), []);
}

/// It would bring the neighbour no further, and so be sent again without end.
#[test]
fn a_peer_that_has_lost_its_checkpoint_sends_no_empty_base_for_a_large_document() {
    let mut shelf = Shelf::new();
    Progress::forget(&mut shelf.env.store);
    shelf.env.store.commit().unwrap();
    (shelf.env, shelf.replica) = open(shelf.disk.clone(), 0, Wall::default());
    shelf.replica.documents.tamper().catalog[LOG].base.markers = shelf.env.thresholds.many_markers + 1;
    assert!(shelf.replica.documents.catalog[LOG].is_damaged() && shelf.image().is_none());
}

#[test]
fn a_base_that_does_not_fit_is_asked_for_whole_and_then_ever_more_seldom() {
    let asked = refuse_bases_for_an_hour(&mut Intake::new(false));
    assert!(asked < 20, "it asked {asked} times in an hour");
}

#[test]
fn a_shipmate_whose_base_does_not_fit_is_asked_again_every_minute() {
    let asked = refuse_bases_for_an_hour(&mut Intake::new(true));
    assert!((60..130).contains(&asked), "it asked {asked} times in an hour");
}

fn refuse_bases_for_an_hour(intake: &mut Intake) -> u32 {
    let ((mut env, mut replica), ledger) = (open(MemoryDisk::new(), 0, Wall::default()), found(3));
    replica.read_ledger(&mut env, &ledger, Some(ME));
    let (doc, mut asked) = (replica.documents.intern(&mut env, &Identity::new("log", 0)), 0);
    while env.now - Time::default() < Duration::from_secs(3600) {
        let (at, (since, purged)) = (ledger.newest().clone(), Default::default());
        let change = NetChange { since, at, purged, form: Form::Delta, bytes: Arc::new(vec![0; 40]) };
        intake.install(doc, change, None, &mut replica.access(&mut env));
        let result = replica.install(&mut env, intake.take_decoded().unwrap());
        intake.note_installed(result, &mut replica.access(&mut env));
        assert_eq!(replica.documents.catalog[doc].fetch, Fetch::WholeBase);
        assert!(asked < 3 || intake.keeps_refusing());
        assert!(intake.ask_at - env.now < Duration::from_secs(60), "all its documents wait");
        let paused_until = Some(intake.end_pauses(env.now)).filter(|&until| until < Time::NEVER).unwrap_or_default();
        (env.now, asked) = (intake.ask_at.max(paused_until).max(env.now + Duration::from_secs(1)), asked + 1);
        intake.end_pauses(env.now);
    }
    assert!(intake.keeps_refusing());
    asked
}

#[test]
fn old_copies_share_a_cut_that_is_full_of_holes() {
    let mut shelf = Shelf::new();
    let line = |number: u64| Id { stream: OTHER.stream(0), counter: 2 * number };
    let cut = Version::from_iter((0..5000).map(|number| shelf.receive(line(number), None, "x")));
    let hold_a_checkpoint = |shelf: &mut Shelf| {
        shelf.ledger.record(0, shelf.ledger.all_in(&cut));
        shelf.read_ledger();
        shelf.replica.hold(&mut shelf.env, shelf.ledger.newest().clone());
    };
    hold_a_checkpoint(&mut shelf);
    let (uncut, mut dead) = (shelf.receive(line(5000), None, "y"), Version::from_iter([shelf.append(" floe")]));
    for number in 0..200 {
        let Replica { documents, reports, recovery, .. } = &mut shelf.replica;
        let (doc, draft) =
            (documents.intern(&mut shelf.env, &Identity::new(&number.to_string(), 0)), Draft::Append("Ok.".into()));
        let saved = edit::save(&mut shelf.env, documents, reports, recovery, doc, "1".into(), draft);
        let Ok(Reply::Saved { ids, .. }) = saved else { panic!() };
        dead.insert(ids);
    }
    let used_bytes = |shelf: &mut Shelf| {
        shelf.env.store.want_flush();
        shelf.env.store.commit().unwrap();
        crate::store::Disk::used_bytes(&shelf.disk)
    };
    let before = used_bytes(&mut shelf);
    shelf.kill(dead.spans().next().unwrap());
    assert_eq!(shelf.replica.documents.stranded.docs().len(), 201);
    assert!(used_bytes(&mut shelf) < before + 1_000_000);

    // The old copy goes on saying what it has, whatever comes later.
    let later = shelf.receive(line(5001), None, "z");
    hold_a_checkpoint(&mut shelf);
    used_bytes(&mut shelf);
    let shelf = shelf.restarted();
    let shown = [line(7).into(), uncut, later].map(|ids| read::shows(&shelf.replica.documents, LOG, First(ids)));
    assert_eq!(shown, [true, true, false]);
}

#[test]
fn a_base_of_any_length_is_taken() {
    let (mut env, mut replica) = open(MemoryDisk::new(), 0, Wall::default());
    let (label, docs) = (
        Label { from: OTHER, doc: "log".into(), brings: Brings::Base(Default::default()), mends: false },
        &mut replica.access(&mut env),
    );
    let mut arriving = Arriving::begin(LOG, (), label, 5 << 30, None, docs);
    assert!(Arriving::add_piece(&mut arriving, &[0; 100], docs).is_ok_and(|whole| whole.is_none()));
    assert!(arriving.is_some_and(|it| it.bytes.capacity() < 1000));
}

#[test]
fn a_large_return_rests_between_looks_and_wakes_by_itself() {
    let mut shelf = Shelf::new();
    let spans = Vec::from_iter((0..10_000).map(|number| shelf.append(&number.to_string())));
    let ids = Version::from(spans).spans().next().unwrap();
    shelf.kill(ids);
    let advance = |shelf: &mut Shelf| {
        shelf.replica.advance_recovery(&mut shelf.env, &shelf.ledger, FRESH, None);
        shelf.replica.documents.stranded.count()
    };
    assert_eq!(advance(&mut shelf), 10_000);
    shelf.replica.recovery.allow(ids);
    shelf.replica.documents.disturb_stranded();
    assert_eq!(advance(&mut shelf), 10_000, "it looks again at once");
    assert!(shelf.replica.recovery.deadline() <= shelf.env.now + Duration::from_millis(25));
    shelf.env.now = shelf.replica.recovery.deadline();
    assert_eq!(advance(&mut shelf), 0);
}

#[test]
fn a_neighbours_base_waits_for_history_unless_that_has_stalled() {
    use super::history::{Driver, FAR_BEHIND};
    let (mut shelf, driver) = (Shelf::new(), Driver::default());
    shelf.env.chronicler.attach(Box::new(driver.clone()));
    let image = shelf.image().unwrap();
    shelf.ledger.record(0, shelf.ledger.all_in(&Version::default()));
    shelf.read_ledger();
    let change = NetChange { at: shelf.ledger.newest().clone(), ..image };
    let installing = Installing::begin(&mut shelf.env, &mut shelf.replica.documents, LOG, change).unwrap().unwrap();
    let stalled = crate::chronicle::Backlog { stalled: Duration::from_secs(10), ..FAR_BEHIND };
    for (backlog, is_ready) in [(FAR_BEHIND, false), (stalled, true), (Default::default(), true)] {
        driver.state().backlog = backlog;
        assert_eq!(installing.is_decoded(), is_ready);
    }
}

#[test]
fn a_neighbours_base_is_asked_for_again_later_while_memory_is_short() {
    let (mut shelf, driver) = (Shelf::new(), super::history::Driver::default());
    shelf.env.chronicler.attach(Box::new(driver.clone()));
    let image = shelf.image().unwrap();
    shelf.ledger.record(0, shelf.ledger.all_in(&Version::default()));
    shelf.read_ledger();
    let (change, mut intake) = (NetChange { at: shelf.ledger.newest().clone(), ..image }, Intake::new(false));
    for lacks_memory in [true, true, true, true, false] {
        driver.state().lacks_memory = lacks_memory;
        intake.install(LOG, change.clone(), None, &mut shelf.replica.access(&mut shelf.env));
        assert_eq!(intake.take_decoded().is_some(), !lacks_memory);
    }
    assert!(intake.ask_at > shelf.env.now);
}
