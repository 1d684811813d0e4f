//! What a document holds after cleanup, as the allocator sees it.

use driftline_text::{Document, Id, PurgeCursor, Restful, Span, StreamId, Version};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Many authors taking turns at one replica.
struct Desk {
    document: Document,
    /// The next id of each author.
    authors: Vec<Id>,
    rng: SmallRng,
}

impl Desk {
    fn new(authors: usize) -> Desk {
        let mut rng = SmallRng::seed_from_u64(1);
        let authors = (0..authors).map(|_| Id { stream: StreamId(rng.random()), counter: 0 }).collect();
        Desk { document: Document::new(), authors, rng }
    }

    fn insert(&mut self, author: usize, position: usize, text: &str) {
        self.authors[author] = self.document.insert(self.authors[author], position, text).unwrap().span().end();
    }

    fn delete(&mut self, author: usize, position: usize, len: usize) {
        self.authors[author] = self.document.delete(self.authors[author], position, len).unwrap().span().end();
    }

    /// Bursts of typing at random places, and random deletes that hold the text at `size`.
    fn churn(&mut self, size: usize, edits: usize) {
        for _ in 0..edits / 20 {
            let author = self.rng.random_range(0..self.authors.len());
            let mut cursor = self.rng.random_range(0..=self.document.len());
            for _ in 0..self.rng.random_range(1..=40) {
                if cursor > 0 && self.rng.random_ratio(1, 10) {
                    cursor -= 1;
                    self.delete(author, cursor, 1);
                } else {
                    self.insert(author, cursor, "x");
                    cursor += 1;
                }
            }
            while self.document.len() > size {
                let len = self.rng.random_range(1..=80);
                let position = self.rng.random_range(0..=self.document.len() - len);
                self.delete(author, position, len);
            }
        }
    }

    fn everything(&self) -> Version {
        self.authors.iter().map(|next| Span::new(next.stream, 0..next.counter)).collect::<Vec<_>>().into()
    }

    /// Does `work` and then a purge up to `stable`, and checks that `heap_bytes` changed by what the allocator saw.
    fn heap_after(&mut self, work: impl FnOnce(&mut Desk), stable: impl FnOnce(&Desk) -> Version) -> usize {
        let before = self.document.heap_bytes();
        let counted = allocation_counter::measure(|| {
            work(self);
            self.document.purge(&stable(self));
        });
        assert_eq!(self.document.heap_bytes() as i64, before as i64 + counted.bytes_current);
        self.document.heap_bytes()
    }
}

#[test]
fn churn_stays_flat_and_under_three_times_the_text() {
    for authors in [1, 600] {
        let mut desk = Desk::new(authors);
        desk.insert(0, 0, &"x".repeat(100_000));
        let heaps = [(); 3].map(|()| desk.heap_after(|desk| desk.churn(100_000, 700_000), Desk::everything));
        assert!(heaps.iter().all(|&heap| heap < 3 * 100_000), "{authors} authors: {heaps:?}");
        assert!(heaps[2] * 100 < heaps[0] * 105, "{authors} authors: {heaps:?}");
    }
}

#[test]
fn a_table_whose_every_comma_was_replaced_takes_under_four_times_its_text() {
    let mut desk = Desk::new(1);
    desk.insert(0, 0, &"7,".repeat(200_000));
    let replace_all = |desk: &mut Desk| {
        for comma in (1..400_000).step_by(2) {
            desk.delete(0, comma, 1);
            desk.insert(0, comma, ";");
        }
    };
    let heap = desk.heap_after(replace_all, Desk::everything);
    desk.document.check_invariants();
    assert!(heap < 4 * 400_000, "{heap}");
}

#[test]
fn letters_that_were_each_typed_at_a_random_place_take_under_three_times_their_text() {
    let mut desk = Desk::new(4);
    desk.insert(0, 0, &"x".repeat(2000));
    let scatter = |desk: &mut Desk| {
        for turn in 0..20_000 {
            let [from, to] = [(); 2].map(|()| desk.rng.random_range(0..2000));
            desk.delete(turn % 4, from, 1);
            desk.insert(turn % 4, to, "x");
        }
    };
    let before = desk.heap_after(scatter, Desk::everything);
    let (text, runs) = (desk.document.text(), desk.document.runs(0..2000));
    let mut restful = Restful::from(desk.document);
    let heap = before as i64 + allocation_counter::measure(|| restful.rest()).bytes_current;
    assert_eq!(restful.heap_bytes() as i64, heap);
    let multiple = heap as f64 / 2000.0;
    assert!(multiple < 3.0, "{multiple:.1} times its text");
    assert_eq!((restful.text(), restful.runs(0..2000)), (text, runs));
    restful.insert(desk.authors[0], 0, "y").unwrap();
    assert!(!restful.doze() && restful.text().starts_with('y'));
}

#[test]
fn editing_between_purges_takes_under_200_kb_more() {
    for size in [1000, 10_000, 100_000] {
        let mut desk = Desk::new(600);
        for _ in 0..60 {
            let stable = desk.everything();
            desk.churn(size, 3000);
            assert!(desk.document.heap_bytes() < 4 * size + 200_000, "{} for {size}", desk.document.heap_bytes());
            desk.document.purge(&stable);
        }
    }
}

#[test]
fn a_marker_that_must_be_kept_costs_under_six_bytes() {
    let mut desk = Desk::new(600);
    desk.insert(0, 0, &"x".repeat(100_000));
    let heap = desk.heap_after(|desk| desk.churn(100_000, 1_000_000), |_| Version::default());
    assert!((heap as u64) < 6 * desk.document.markers(), "{heap} for {:?}", desk.document);
}

/// One-byte characters that are each a run of their own, with an index entry of their own, and with counters as far
/// apart as they may be. Then as many are deleted as it takes to leave the leaves emptiest.
#[test]
fn the_worst_case_is_under_sixteen_times_the_text_plus_the_streams() {
    // Only streams that have each used hundreds of billions of ids can pass sixteen.
    for (authors, counter_bits, limit) in
        [(1, 40, 16.0), (600, 32, 16.0), (6000, 32, 16.0), (60_000, 32, 16.0), (600, 40, 17.0), (6000, 40, 17.0)]
    {
        let mut desk = Desk::new(authors);
        let stride = ((1u64 << counter_bits) / (60_000 / authors as u64 + 1)).max(1);
        for turn in 0..60_000 {
            let (author, position) = (turn % authors, desk.rng.random_range(0..=turn));
            desk.authors[author].counter += desk.rng.random_range(stride * 3 / 4..stride - 30_000.min(stride / 8));
            desk.insert(author, position, "x");
        }
        let mut worst = 0.0f64;
        while desk.document.len() > 10_000 {
            let thin_out = |desk: &mut Desk| {
                for _ in 0..2000 {
                    let position = desk.rng.random_range(0..desk.document.len());
                    desk.delete(0, position, 1);
                }
            };
            let heap = desk.heap_after(thin_out, Desk::everything);
            let (live, streams) = (desk.document.live_bytes(), authors.min(desk.document.len()));
            worst = worst.max(heap.saturating_sub(1024 + 68 * streams) as f64 / live as f64);
        }
        println!("{authors} authors, {counter_bits}-bit counters: {worst:.1}");
        assert!(worst <= limit);
    }
}

#[test]
fn a_delta_with_a_million_markers_needs_only_a_few_times_the_document() {
    let mut desk = Desk::new(10);
    desk.churn(10_000, 1_000);
    let (old, since) = (desk.document.clone(), desk.everything());
    desk.churn(10_000, 2_000_000);
    desk.document.purge(&Version::default());
    let (new, cut, mut delta) = (&desk.document, desk.everything(), Vec::new());
    let stable = Version::default();
    let peaks = [
        allocation_counter::measure(|| delta = new.delta(&since, &cut, &stable)),
        allocation_counter::measure(|| {
            assert_eq!(old.clone().with_delta(&since, &cut, &stable, &delta).unwrap().text(), new.text())
        }),
        allocation_counter::measure(|| drop(new.thinned(&since, &cut))),
    ];
    let whole = old.with_delta(&since, &cut, &stable, &delta).unwrap();
    assert!(whole.delta(&since, &cut, &stable) == delta && whole.markers() == new.markers());
    let multiples = peaks.map(|peak| peak.bytes_max as f64 / new.heap_bytes() as f64);
    println!("{new:?} in {} B; writing, reading and thinning take {multiples:.1?} times that", new.heap_bytes());
    assert!(multiples.iter().all(|&multiple| multiple < 3.0));
}

#[test]
fn streams_that_left_nothing_are_forgotten() {
    let mut desk = Desk::new(20_000);
    let visit = |desk: &mut Desk| {
        for author in 0..20_000 {
            desk.insert(author, 0, "hello");
            desk.delete(author, 0, if author == 12_345 { 4 } else { 5 });
        }
    };
    assert!(desk.heap_after(visit, Desk::everything) < 1024);
    assert_eq!(desk.document.text(), "o");
}

#[test]
fn a_purge_in_steps_takes_edits_in_between() {
    let mut desk = Desk::new(40);
    desk.churn(10_000, 400_000);
    let (stable, mut cursor, mut steps) = (desk.everything(), PurgeCursor::default(), 0);
    let mut markers = desk.document.markers();
    while !desk.document.purge_some(&stable, &mut cursor, 500) {
        assert!(markers - desk.document.markers() < 600 * 40, "a step does no more than its budget and one leaf");
        desk.insert(0, steps * 50 % desk.document.len(), "new");
        (markers, steps) = (desk.document.markers(), steps + 1);
    }
    desk.document.check_invariants();
    assert!(steps > 100 && desk.document.markers() == 0);
}
