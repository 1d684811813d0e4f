use super::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A swap file with room for so many bytes, which counts its reads.
#[derive(Default)]
struct FileInMemory {
    room: usize,
    bytes: Mutex<Vec<u8>>,
    reads: AtomicUsize,
}

impl SwapFile for Arc<FileInMemory> {
    fn write_at(&self, offset: u64, new: &[u8]) -> bool {
        let mut bytes = self.bytes.lock().unwrap();
        assert_eq!(offset, bytes.len() as u64);
        bytes.extend(new);
        bytes.len() <= self.room
    }

    fn read_at(&self, offset: u64, out: &mut [u8]) -> bool {
        self.reads.fetch_add(1, Relaxed);
        let bytes = self.bytes.lock().unwrap();
        bytes.get(offset as usize..offset as usize + out.len()).map(|bytes| out.copy_from_slice(bytes)).is_some()
    }
}

fn pager_with_room(room: usize) -> (Arc<Pager>, Arc<FileInMemory>) {
    let file = Arc::new(FileInMemory { room, ..FileInMemory::default() });
    (Pager::new(Box::new(file.clone())), file)
}

fn ids(spans: impl Iterator<Item = Span>) -> BTreeSet<Id> {
    spans.flat_map(|span| (0..span.len).map(move |n| span.start.plus(n))).collect()
}

fn random_stream(rng: &mut SmallRng, groups: u16) -> StreamId {
    StreamId::grouped(rng.random_range(0..groups), 0, rng.random_range(0..3))
}

fn random_span(rng: &mut SmallRng, groups: u16) -> Span {
    let counter = if rng.random() { 0 } else { rng.random_range(0..20) + (u64::from(rng.random_bool(0.1)) << 31) };
    Span { start: Id { stream: random_stream(rng, groups), counter }, len: rng.random_range(0..8) }
}

#[test]
fn behaves_like_a_set_of_ids() {
    compare_with_sets(|_| {});
}

#[test]
fn behaves_the_same_when_paged_out_even_if_the_file_fills_up() {
    let (pager, file) = pager_with_room(100_000);
    compare_with_sets(|version| version.page_out(&pager));
    assert!(file.reads.load(Relaxed) > 10_000, "{:?}", file.reads);
    assert!(file.bytes.lock().unwrap().len() > file.room, "the file never filled up");
    assert!(!pager.has_failed());
}

/// Fifty streams in each of a hundred groups. Each group has a new author.
fn old_fleet() -> Version {
    let stream = |start: u32| StreamId::grouped((start / 50) as u16, (start / 50 + start % 2) as u16, start);
    (0..5000).map(|start| Span::new(stream(start), 0..9)).collect()
}

#[test]
fn what_is_recent_needs_no_read() {
    let ((pager, file), mut old) = (pager_with_room(usize::MAX), old_fleet());
    old.page_out(&pager);
    assert_eq!(file.bytes.lock().unwrap().len(), 49_000);
    let (mut new, span) = (old.clone(), Span::new(StreamId::grouped(99, 7, 1), 0..1));
    new.insert(span);
    assert!(new.includes(&old) && new.spans_not_in(&old).eq([span]) && new.without(&old).spans().eq([span]));
    assert_eq!((old.digest(), old.stream_count()), (old_fleet().digest(), 5000));
    assert_eq!((old.spans_by(100).count(), old.spans_by(500).count()), (25, 0));
    assert_eq!(file.reads.load(Relaxed), 0);
    assert_eq!((old.spans_by(40).count(), file.reads.load(Relaxed)), (50, 2));
}

#[test]
fn a_damaged_or_unreadable_file_is_noticed() {
    let harms: [fn(&mut Vec<u8>); 2] = [|bytes| bytes[20_006] ^= 1, |bytes| bytes.truncate(20_000)];
    for harm in harms {
        let ((pager, file), mut old) = (pager_with_room(usize::MAX), old_fleet());
        old.page_out(&pager);
        assert!(old.spans().eq(old_fleet().spans()) && !pager.has_failed());
        harm(&mut file.bytes.lock().unwrap());
        assert!(old.streams().is_sorted_by(|a, b| a < b) && old.streams().count() == 5000);
        assert!(pager.has_failed());
    }
}

fn compare_with_sets(prepare: impl Fn(&mut Version)) {
    let rng = &mut SmallRng::seed_from_u64(1);
    for round in 0..6000 {
        let groups = 1 + round % 6;
        // Both begin as copies of one version, and so share some of their groups.
        let mut common = Version::from_iter((0..rng.random_range(0..20)).map(|_| random_span(rng, groups)));
        prepare(&mut common);
        let [(a, a_ids), (b, b_ids)] = [8, 3].map(|most| {
            let spans = Vec::from_iter((0..rng.random_range(0..most)).map(|_| random_span(rng, groups)));
            let mut version = common.clone();
            version.extend(spans.iter().copied());
            prepare(&mut version);
            (version, ids(common.spans().chain(spans)))
        });
        assert_eq!(ids(a.spans()), a_ids);
        let mut rebuilt = Version::from(Vec::from_iter(a_ids.iter().map(|&id| Span::from(id))));
        assert_eq!((&a, a.digest()), (&rebuilt, rebuilt.digest()));
        rebuilt.share(&b);
        assert_eq!(a, a.copy_like(&b));
        assert_eq!(a, rebuilt);
        assert_eq!([a == b, a.digest() == b.digest()], [a_ids == b_ids; 2]);
        assert_eq!(ids(a.without(&b).spans()), &a_ids - &b_ids);
        assert_eq!(ids(a.intersection(&b).spans()), &a_ids & &b_ids);
        assert!(a.spans_not_in(&b).eq(a.spans().filter(|&span| !b.covers(span))));
        for author in a.streams().chain(b.streams()).map(StreamId::author).take(8) {
            assert!(a.spans_by(author).eq(a.spans().filter(|span| span.start.stream.author() == author)));
        }
        let mut both = a.clone();
        both.merge(&b);
        assert_eq!(both, a.spans().chain(b.spans()).collect());
        assert_eq!(a.includes(&b), a_ids.is_superset(&b_ids));
        assert_eq!(a.overlaps(&b), !a_ids.is_disjoint(&b_ids));
        let span = random_span(rng, groups);
        assert_eq!(a.covers_with(&b, span), both.covers(span));

        let mut changed = b.clone();
        changed.replace_streams(&Vec::from_iter(a.differences(&b).map(|(stream, ours, _)| (stream, ours.to_vec()))));
        assert_eq!(changed, a);
        let (streams, some) = (Vec::from_iter(a.streams()), random_stream(rng, groups)..=random_stream(rng, groups));
        assert_eq!(a.within(&some), a.spans().filter(|span| some.contains(&span.start.stream)).collect());
        assert_eq!(a.rank(*some.start()), streams.binary_search(some.start()));
        assert!((0..).map_while(|rank| a.nth_stream(rank)).map(|it| it.0).eq(a.streams()));
        assert_eq!([a.stream_count(), a.holes()], [streams.len(), a.spans().count() - streams.len()]);
    }
}

#[test]
fn a_digest_never_changes() {
    let version = Version::from_iter([Span::new(StreamId(7), 0..3), Span::new(StreamId::grouped(1, 2, 3), 4..5)]);
    let words = |words: [u64; 3]| blake3::hash(words.map(u64::to_le_bytes).as_flattened());
    let groups = [words([7, 0, 3]), words([0x8001_0002_0000_0003, 4, 5])];
    let digest = blake3::hash(&[&groups[0].as_bytes()[..16], &groups[1].as_bytes()[..16]].concat());
    assert_eq!(version.digest(), digest.as_bytes()[..16]);
}
