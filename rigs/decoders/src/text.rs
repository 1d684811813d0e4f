//! The text engine's formats: snapshots, which are a document's bases, single edits, net changes and segments.

use crate::{Target, history, parts};
use driftline_text::{Document, Edit, Id, Segment, StreamId, Version};
use std::sync::LazyLock;

/// A snapshot without its checksum, and then edits to apply to it.
pub const SNAPSHOTS: Target = Target { name: "snapshots", run: read_snapshot, seeds: snapshots };

/// Which of the [`RECEIVERS`], and its net change.
pub const NET_CHANGES: Target = Target { name: "net-changes", run: read_net_change, seeds: net_changes };

/// Segments without their checksums, to be composed and applied.
pub const SEGMENTS: Target = Target { name: "segments", run: read_segments, seeds: segments };

fn read_snapshot(input: &[u8]) -> bool {
    let mut parts = parts::split(input);
    let Ok(mut document) = Document::from_snapshot(parts::sealed(parts.next().unwrap_or_default())) else {
        return false;
    };
    let refused = parts.filter(|edit| Edit::decode(edit).and_then(|edit| document.apply(&edit)).is_err()).count();
    exercise(document);
    refused == 0
}

fn snapshots() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for count in [4, 20, 90, 400] {
        let edits = history::edits(count);
        let (earlier, later) = edits.split_at(count - 4);
        let (whole, old) = (history::document(earlier), history::version(&earlier[..earlier.len() / 2]));
        let mut purged = whole.clone();
        purged.purge(&old);
        for (document, later) in [(&purged, &[][..]), (&whole, later)] {
            for mut snapshot in [document.snapshot(), document.snapshot_fast()] {
                snapshot.truncate(snapshot.len() - size_of::<u32>());
                seeds.push(parts::join([snapshot].into_iter().chain(later.iter().map(encoded))));
            }
        }
    }
    seeds
}

fn encoded(edit: &Edit) -> Vec<u8> {
    let mut bytes = Vec::new();
    edit.encode(&mut bytes);
    bytes
}

/// A copy that is behind, and the net change that it lacks.
struct Receiver {
    document: Document,
    since: Version,
    cut: Version,
    stable: Version,
    net_change: Vec<u8>,
}

static RECEIVERS: LazyLock<[Receiver; 6]> = LazyLock::new(|| {
    let paste = "ice ".repeat(5000);
    [(0, 0, 12, ""), (0, 0, 150, ""), (0, 10, 20, ""), (30, 60, 120, ""), (200, 300, 330, ""), (5, 10, 15, &paste)].map(
        |(stable, since, count, paste)| {
            let mut edits = history::edits(count);
            let mut sender = history::document(&edits);
            edits.extend(sender.insert(Id { stream: StreamId(9), counter: 0 }, 0, paste));
            let document = history::document(&edits[..since]);
            let [stable, since, cut] = [stable, since, edits.len()].map(|count| history::version(&edits[..count]));
            Receiver { document, net_change: sender.delta(&since, &cut, &stable), since, cut, stable }
        },
    )
});

fn read_net_change(input: &[u8]) -> bool {
    let (Receiver { document, since, cut, stable, .. }, bytes) = parts::choose(&*RECEIVERS, input);
    Document::unpacked_bytes(bytes);
    document.clone().with_delta(since, cut, stable, bytes).map(exercise).is_ok()
}

fn net_changes() -> Vec<Vec<u8>> {
    RECEIVERS.iter().enumerate().map(|(number, receiver)| parts::chosen(number, &receiver.net_change)).collect()
}

/// How many edits the root has that the segments are applied to.
const IN_THE_ROOT: usize = 20;
static HISTORY: LazyLock<Vec<Edit>> = LazyLock::new(|| history::edits(400));

fn read_segments(input: &[u8]) -> bool {
    let (mut parts, mut net) = (parts::split(input), Segment::default());
    let edits = &HISTORY[..IN_THE_ROOT + 10];
    while let Some((head, snapshot)) = parts.next().zip(parts.next()) {
        let Ok(segment) = Segment::from_bytes(&[head, &parts::sealed(snapshot)].concat()) else { return false };
        segment.clone().without(&history::version(edits)).to_bytes();
        net.has_all(&segment.anchors());
        net = net.thinned(&segment.anchors()).then(segment);
        net.to_bytes_fast();
    }
    let Ok(document) = history::document(&edits[..IN_THE_ROOT]).with_segment(net) else { return false };
    let past = history::version(edits);
    exercise(document.clone().thinned(&Version::default(), |delete| past.contains(delete)));
    exercise(document.settled(&Version::default()).into_whole());
    true
}

fn segments() -> Vec<Vec<u8>> {
    let unsealed = |mut bytes: Vec<u8>| {
        // Its ids come before its snapshot, whose checksum covers just itself.
        let is_snapshot = |&at: &usize| Document::from_snapshot(&bytes[at..]).is_ok();
        let head = (1..).find(is_snapshot).expect("it has one");
        bytes.truncate(bytes.len() - size_of::<u32>());
        [bytes[..head].to_vec(), bytes[head..].to_vec()]
    };
    let seed = |(count, encode): (usize, fn(&Segment) -> Vec<u8>)| {
        let (older, newer) = HISTORY[IN_THE_ROOT..][..2 * count].split_at(count);
        let newer = Segment::of(newer.iter());
        let older = Segment::of(older.iter()).thinned(&newer.anchors());
        parts::join([older, newer].iter().flat_map(|segment| unsealed(encode(segment))))
    };
    [3, 20, 150]
        .into_iter()
        .flat_map(|count| [(count, Segment::to_bytes as _), (count, Segment::to_bytes_fast as _)])
        .map(seed)
        .collect()
}

/// Whatever was accepted must be a document that works.
fn exercise(mut document: Document) {
    document.check_invariants();
    for snapshot in [document.snapshot(), document.snapshot_fast()] {
        assert_eq!(Document::from_snapshot(snapshot).map(|again| again.text()), Ok(document.text()));
    }
    let id = Id { stream: StreamId(5), counter: 0 };
    let _ = document.insert(id, document.len() / 2, "x");
    let _ = document.delete(id.plus(1), 0, document.len() / 2);
    static STABLE: LazyLock<Version> = LazyLock::new(|| history::version(&history::edits(90)));
    document.purge(&STABLE);
    document.check_invariants();
}
