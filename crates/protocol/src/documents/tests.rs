//! One document with a long history, against a copy that never forgets.

use super::{BaseWriter, Documents, Keep, Segments, leading};
use crate::catch_up::{self, NetChanges, Priority, Recipient};
use crate::change::{Change, DocId, Index};
use crate::clients::read;
use crate::config::{Config, Thresholds};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::Checkpoint;
use crate::ledger::tests::profile;
use crate::repair::{self, readable_changes};
use crate::reports::Reports;
use crate::store::{Harm, Kind, MemoryDisk, Region, Store};
use crate::time::{Time, Wall};
use driftline_text::{Document, Edit, Id, Segment, Span, Version};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const LOG: DocId = DocId(0);
const ME: PeerId = PeerId(1);
const TEXT_BYTES: usize = 40;
const THRESHOLDS: Thresholds =
    Thresholds { many_markers: 50, view_markers: 20, segment_bytes: 400, ..Thresholds::USUAL };

/// Someone who types into a copy of their own.
#[derive(Clone)]
struct Author {
    copy: Document,
    next: Id,
    basis: Index,
}

impl Author {
    /// Keeps the text about as long as it is, and soon replaces all of it.
    fn edit(&mut self, rng: &mut SmallRng) -> Change {
        let position = rng.random_range(0..self.copy.len().max(1));
        let edit = match self.copy.len() > TEXT_BYTES {
            true => self.copy.delete(self.next, position.min(TEXT_BYTES - 3), 3),
            false => self.copy.insert(self.next, position, &"ice floe"[rng.random_range(0..4)..][..3]),
        };
        let change = Change { basis: self.basis, edits: [edit.unwrap()].into() };
        self.next = change.span().end();
        change
    }
}

struct History {
    env: Env,
    documents: Documents,
    disk: MemoryDisk,
    /// Has every edit.
    shore: Author,
    rng: SmallRng,
}

impl History {
    fn new() -> History {
        let (disk, next) = (MemoryDisk::new(), Id { stream: ME.stream(0), counter: 0 });
        let (mut env, mut documents) = open(&disk);
        BaseWriter::found(&mut env, &mut documents, "log", &Document::new(), Index(1));
        documents.hold(&mut env, Checkpoint { index: Index(1), cut: Arc::default() });
        documents.progress.finish_reading(&mut env.store, Index(1), Index(0));
        let shore = Author { copy: Document::new(), next, basis: Index(1) };
        History { env, documents, disk, shore, rng: SmallRng::seed_from_u64(1) }
    }

    fn receive(&mut self, change: &Change) {
        self.documents.receive(&mut self.env, LOG, change);
        self.documents.catch_up_views(&mut self.env);
        self.documents.seal_journals(&mut self.env);
        self.documents.thin_views(&mut self.env);
    }

    fn type_on(&mut self, edits: usize) {
        for _ in 0..edits {
            let change = self.shore.edit(&mut self.rng);
            self.receive(&change);
        }
    }

    /// It covers everything.
    fn checkpoint(&mut self) -> Checkpoint {
        let index = Index(self.shore.basis.0 + 1);
        let checkpoint = Checkpoint { index, cut: Arc::new(self.documents.have().clone()) };
        self.documents.hold(&mut self.env, checkpoint.clone());
        self.shore.basis = index;
        checkpoint
    }

    fn compact(&mut self) {
        let root = self.documents.stored(&mut self.env, LOG).root().unwrap();
        BaseWriter::new(&mut self.env, &mut self.documents, LOG).compact(root);
        self.documents.thin_view_soon(LOG);
        self.documents.thin_views(&mut self.env);
    }

    /// Adds about so many segments. Returns the last checkpoint.
    fn grow(&mut self, segments: usize) -> Checkpoint {
        let step = |_| {
            self.type_on(20);
            let checkpoint = self.checkpoint();
            self.compact();
            checkpoint
        };
        (0..segments).map(step).last().unwrap()
    }

    fn ship_leaves(&self) -> Author {
        Author { next: Id { stream: PeerId(2).stream(0), counter: 0 }, ..self.shore.clone() }
    }

    fn ship_returns(&mut self, mut ship: Author) {
        for _ in 0..30 {
            let change = ship.edit(&mut self.rng);
            change.apply_to(&mut self.shore.copy);
            self.receive(&change);
            self.check();
        }
    }

    /// Returns how many markers the view has in memory.
    fn check(&mut self) -> u64 {
        let view = self.documents.view(&mut self.env, LOG).unwrap();
        assert_eq!(view.document.text(), self.shore.copy.text());
        view.document.markers()
    }

    fn markers(&mut self) -> u64 {
        read::listing(&mut self.env, &mut self.documents, LOG).markers
    }

    fn slots(&self, kind: Kind) -> usize {
        self.env.store.numbers(kind).len()
    }

    fn flush(&mut self) {
        self.env.store.want_flush();
        self.env.store.commit().unwrap();
    }

    fn restart(&mut self) {
        self.env.store.commit().unwrap();
        (self.env, self.documents) = open(&self.disk);
    }
}

fn open(disk: &MemoryDisk) -> (Env, Documents) {
    let config = Config { thresholds: THRESHOLDS, ..Config::new(profile(ME.0)) };
    let mut env = Env::new(Store::open(Box::new(disk.clone())).unwrap(), &config, 0, Time::default(), Wall::default());
    let (mut documents, mut reports) = (Documents::open(&mut env.store, Some(ME), 1 << 20), Reports::open(&mut env));
    repair::load(&mut env, &mut documents, &mut reports);
    (env, documents)
}

#[test]
fn a_view_takes_no_more_markers_after_ten_times_the_absence_and_still_counts_them_all() {
    let mut history = History::new();
    let [short, long] = [30, 270].map(|segments| {
        history.grow(segments);
        history.check()
    });
    assert!(long < short * 3 / 2, "{short} markers in memory became {long}");
    assert_eq!(history.markers(), history.shore.copy.markers());
    assert!(history.markers() > 50 * long);
}

#[test]
fn edits_from_long_ago_land_where_they_would_among_all_the_markers() {
    let mut history = History::new();
    let ships = [(3, 2), (20, 3), (45, 4)].map(|(segments, number)| {
        history.grow(segments);
        history.type_on(7);
        Author { next: Id { stream: PeerId(number).stream(0), counter: 0 }, ..history.ship_leaves() }
    });
    history.grow(40);
    for ship in ships.into_iter().rev() {
        history.ship_returns(ship);
        history.grow(2);
        history.restart();
        history.check();
    }
}

#[test]
fn late_edits_that_come_in_one_poll_share_one_widening() {
    let mut history = History::new();
    let ships = [2, 3, 4, 5].map(|number| {
        history.grow(10);
        Author { next: Id { stream: PeerId(number).stream(0), counter: 0 }, ..history.ship_leaves() }
    });
    history.grow(10);
    history.check();
    for mut ship in ships {
        for _ in 0..10 {
            let change = ship.edit(&mut history.rng);
            change.apply_to(&mut history.shore.copy);
            history.documents.receive(&mut history.env, LOG, &change);
        }
    }
    history.documents.catch_up_views(&mut history.env);
    assert_eq!(history.documents.views.get(LOG).unwrap().document.text(), history.shore.copy.text());
    assert!(history.env.counts.iter().any(|count| count == ("view widened for a late edit", 1)));
}

#[test]
fn only_the_first_copy_after_a_late_edit_reads_an_old_segment() {
    let mut history = History::new();
    history.grow(10);
    history.type_on(7);
    let ship = history.ship_leaves();
    history.grow(60);
    history.ship_returns(ship);
    history.grow(1);

    history.flush();
    for number in history.env.store.numbers(Kind::Segment) {
        history.env.store.forget(Kind::Segment.slot(number));
    }
    let copy = history.documents.copy(&mut history.env, LOG, Keep::Named).unwrap();
    assert_eq!(copy.text(), history.shore.copy.text());
}

#[test]
fn a_long_row_of_segments_keeps_far_fewer_summaries() {
    let mut history = History::new();
    history.grow(100);
    assert!(history.slots(Kind::Summary) < history.slots(Kind::Segment) / 2);
}

#[test]
fn stable_segments_go_but_leave_the_markers_that_later_ones_name() {
    let mut history = History::new();
    history.grow(10);
    let ship = history.ship_leaves();
    let stable = history.grow(30);
    history.ship_returns(ship);
    history.grow(10);
    let (before, segments) = (history.markers(), history.slots(Kind::Segment));

    history.documents.allow_purge(&mut history.env.store, stable.clone());
    history.compact();
    history.check();
    let mut purged = history.shore.copy.clone();
    purged.purge(&stable.cut);
    assert!((purged.markers()..before / 2).contains(&history.markers()));
    assert!(history.slots(Kind::Segment) < segments / 2);

    let last = history.checkpoint();
    history.documents.allow_purge(&mut history.env.store, last);
    history.compact();
    assert_eq!((history.check(), history.markers()), (0, 0));
    assert_eq!([Kind::Segments, Kind::Segment, Kind::Summary].map(|kind| history.slots(kind)), [0; 3]);
}

#[test]
fn a_root_loses_its_stable_markers_before_all_of_it_is_stable_unless_a_segment_may_name_them() {
    for has_late_edits in [false, true] {
        let mut history = History::new();
        history.type_on(20);
        let ship = history.ship_leaves();
        history.type_on(10);
        let stable = history.checkpoint();
        history.compact();
        assert!(!history.documents.catalog[LOG].base.has_segments());
        history.grow(10);
        if has_late_edits {
            history.ship_returns(ship);
            history.grow(1);
        }
        let mut purged = history.shore.copy.clone();
        if !has_late_edits {
            purged.purge(&stable.cut);
            assert!(purged.markers() < history.markers());
        }
        history.documents.allow_purge(&mut history.env.store, stable);
        history.compact();
        history.check();
        assert_eq!(history.markers(), purged.markers());
    }
}

/// It was listed between the leave to purge and the purge.
#[test]
fn a_listing_does_not_remember_markers_that_a_compaction_has_taken() {
    let mut history = History::new();
    history.type_on(100);
    let stable = history.checkpoint();
    history.documents.allow_purge(&mut history.env.store, stable);
    history.documents.author(&mut history.env, LOG, Vec::new(), None).unwrap();
    history.documents.views.evict(LOG);
    assert!(history.markers() > 0);
    history.compact();
    assert_eq!(history.markers(), 0);
}

#[test]
fn a_journal_with_no_checkpoint_is_viewed_and_compacted_a_part_at_a_time() {
    let mut history = History::new();
    history.type_on(50);
    let ship = history.ship_leaves();
    history.type_on(3000);
    assert!(history.check() < 200 && history.slots(Kind::JournalPart) > 50);
    history.ship_returns(ship);
    history.restart();
    assert_eq!(history.markers(), history.shore.copy.markers());

    // A cut may end anywhere.
    let middle = readable_changes(&mut history.env.store)[1500].1.span().end();
    let cut = Version::from_iter([Span::new(middle.stream, 0..middle.counter)]);
    history.documents.hold(&mut history.env, Checkpoint { index: Index(2), cut: Arc::new(cut) });
    history.shore.basis = Index(2);
    for _ in 0..10 {
        assert!(BaseWriter::new(&mut history.env, &mut history.documents, LOG).compact_oldest_part());
    }
    history.flush();
    history.restart();
    assert_eq!((history.check() < 200, history.slots(Kind::Segment)), (true, 10));
    history.compact();
    assert!(history.check() < 200 && history.slots(Kind::JournalPart).min(history.slots(Kind::Segment)) > 25);
    history.checkpoint();
    history.compact();
    assert!(history.check() < 200 && history.slots(Kind::JournalPart) == 0);
}

#[test]
fn a_damaged_summary_costs_nothing_and_a_damaged_segment_its_base() {
    let mut history = History::new();
    history.grow(20);
    history.flush();
    let spoil = |history: &mut History, kind: Kind| {
        for slot in history.env.store.numbers(kind).into_iter().map(|number| kind.slot(number)) {
            assert!(history.disk.damage(Harm::FlipBit, Region::Slot(slot), &mut SmallRng::seed_from_u64(0)));
        }
    };
    spoil(&mut history, Kind::Summary);
    history.check();

    spoil(&mut history, Kind::Segment);
    let slot = Segments::load(&mut history.env.store, LOG).unwrap().manifest.slots().next().unwrap();
    history.documents.stored(&mut history.env, LOG).check(slot);
    assert!(history.documents.catalog[LOG].is_damaged());
}

#[test]
fn own_changes_outlive_the_list_of_their_journals_parts() {
    let mut history = History::new();
    history.type_on(200);
    history.flush();
    let list = Region::BothCopies(Kind::JournalParts.slot(LOG.0));
    assert!(history.disk.damage(Harm::FlipBit, list, &mut history.rng));
    history.restart();
    assert_eq!(history.documents.stranded[LOG].changes, 200);
}

#[test]
fn a_crash_undoes_compactions_and_leaves_no_slot_on_no_list() {
    let mut history = History::new();
    history.grow(10);
    history.flush();
    let (segments, stored) = (history.slots(Kind::Segment), Segments::load(&mut history.env.store, LOG).unwrap());
    let _never_listed = staged(&stored, 0..1, &mut history.env.store);
    history.flush();
    history.grow(3);
    history.restart();
    history.check();
    assert_eq!(history.slots(Kind::Segment), segments);
}

impl History {
    /// Misses some edits, and is given a preview of them.
    fn take_preview(&mut self) {
        let missed: Version = (0..20).map(|_| self.shore.edit(&mut self.rng).span()).collect();
        let (level, mut cut) = (self.documents.level(LOG).clone(), self.documents.have().clone());
        cut.merge(&missed);
        let at = Checkpoint { index: Index(level.index.0 + 1), cut: Arc::new(cut) };
        let text = self.shore.copy.clone().thinned(&Version::default(), |delete| at.cut.contains(delete));
        self.documents.previews.save(&mut self.env.store, LOG, &text, &at, level);
        self.shore.basis = at.index;
    }
}

/// The edits that a preview stands for leave a gap in the journal, which a summary across it knows nothing of.
#[test]
fn a_long_journal_shows_on_a_preview_that_came_in_the_middle_of_a_part() {
    let mut history = History::new();
    let nothing = history.shore.copy.delete(history.shore.next, 0, 0).unwrap();
    history.shore.next = nothing.span().end();
    history.receive(&Change { basis: Index(1), edits: [nothing].into() });
    history.take_preview();
    for _ in 0..200 {
        history.type_on(1);
        history.documents.views.evict(LOG);
        history.check();
    }
}

/// A withdrawal takes a change that has no place in its copy for garbage.
#[test]
fn a_copy_of_a_preview_has_the_markers_of_the_changes_that_it_is_for() {
    let mut history = History::new();
    history.take_preview();
    history.type_on(300);
    let changes = Vec::from_iter(readable_changes(&mut history.env.store).into_iter().map(|(_, change)| change));
    let copy = history.documents.fleet_copy_for(&mut history.env, LOG, &changes).unwrap();
    let mut inserts = changes.iter().flat_map(|change| &change.edits).filter(|it| matches!(it, Edit::Insert { .. }));
    assert!(inserts.all(|insert| copy.position_of(insert.id()).is_some()));
}

#[test]
fn a_view_stays_thin_with_no_checkpoint_at_all_and_still_places_late_edits() {
    for has_preview in [false, true] {
        let mut history = History::new();
        history.env.thresholds.segment_bytes = 1 << 20;
        history.type_on(50);
        if has_preview {
            history.take_preview();
        }
        history.check();
        let ship = history.ship_leaves();
        history.type_on(500);
        assert!(history.check() <= 2 * TEXT_BYTES as u64);
        history.ship_returns(ship);
        assert!(history.check() <= 2 * TEXT_BYTES as u64);
    }
}

/// The last part has fewer changes than a lead leaves out, and the parts before it are taken unread.
#[test]
fn a_lead_leaves_out_no_change_that_an_unread_part_rests_on() {
    let mut history = History::new();
    history.type_on(3);
    let known = history.documents.have().clone();
    history.type_on(200);
    history.env.thresholds.lead_backlog = Duration::ZERO;
    let mut net = leading::uncut_net_change(&mut history.env, &mut history.documents, LOG, &known).unwrap();
    assert!(net.footing.ids == known && !net.ids.is_empty());
    net.ids.merge(&known);
    assert_eq!(net.ids.holes(), 0);
}

/// Copies of these segments, as a chain has them.
fn staged(segments: &Segments, places: Range<usize>, store: &mut Store) -> Segments {
    let mut chain = Segments::default();
    for at in places {
        let stored = segments.read(store, at).unwrap();
        chain.push(store, &stored, Segment::from_bytes(&stored.bytes).unwrap());
        chain.summarise(store).unwrap();
    }
    chain
}

#[test]
fn a_base_that_takes_a_long_chain_makes_few_summaries_then_and_still_places_late_edits() {
    let mut history = History::new();
    history.grow(5);
    let ship = history.ship_leaves();
    let at = history.grow(100);
    let (root, store) = (history.documents.stored(&mut history.env, LOG).root().unwrap(), &mut history.env.store);
    let all = Segments::load(store, LOG).unwrap();
    let mut segments = staged(&all, 0..7, store);
    segments.append(staged(&all, 7..all.count(), store));
    let staged_slots = BTreeSet::from_iter(segments.slots());

    BaseWriter::new(&mut history.env, &mut history.documents, LOG).replace_with_segments(root, segments, &at, Index(1));
    let installed = Segments::load(&mut history.env.store, LOG).unwrap();
    assert!(installed.slots().filter(|slot| !staged_slots.contains(slot)).count() < 5);
    history.documents.rebuild_view(&mut history.env, LOG);
    history.ship_returns(ship);
}

impl History {
    /// Takes all that `sender` has for a neighbour that was last known to be at `level`.
    fn catch_up_from(&mut self, sender: &mut History, mut level: Checkpoint) {
        self.documents.progress.set_newest(sender.documents.level(LOG).clone());
        let (mut reports, mut chains) = (Reports::open(&mut self.env), NetChanges::open(&mut self.env).chains);
        loop {
            let (have, staged) = (&*level.cut, &chains.names());
            let recipient = Recipient {
                level: &level,
                shown: &level,
                have,
                priority: Priority::Low,
                least: Index(0),
                staged,
                takes_images: false,
            };
            let (part, is_last) = catch_up::next_part(&mut sender.env, &mut sender.documents, LOG, recipient).unwrap();
            let at = part.at.clone();
            catch_up::install(&mut self.env, &mut self.documents, &mut reports, &mut chains, LOG, part).unwrap();
            if is_last {
                return;
            } else if chains.names().is_empty() {
                level = at;
            }
        }
    }
}

/// A peer finds the segments that a neighbour lacks by their checkpoints, and would skip some if those were out of order.
#[test]
fn segments_stay_in_order_when_two_neighbours_send_the_same_edits() {
    let [mut prompt, mut slow, mut relay] = [(); 3].map(|()| History::new());
    let [.., start] = [&mut prompt, &mut slow, &mut relay].map(|history| history.grow(10));
    for history in [&mut prompt, &mut slow] {
        history.type_on(300);
        history.checkpoint();
    }
    prompt.compact();
    prompt.grow(1);
    assert!(BaseWriter::new(&mut slow.env, &mut slow.documents, LOG).compact_oldest_part());
    slow.type_on(20);
    slow.checkpoint();
    slow.grow(1);

    relay.catch_up_from(&mut prompt, start.clone());
    relay.catch_up_from(&mut slow, start);
    assert!(Segments::load(&mut relay.env.store, LOG).unwrap().iter().is_sorted_by_key(|segment| segment.at));
    relay.shore = slow.shore;
    relay.check();
}
