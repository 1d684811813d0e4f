//! A busy month in one document: millions of edits at random places, while its size stays the same.

use super::Author;
use crate::chance::generator;
use crate::heap::Account;
use anyhow::{Result, ensure};
use driftline_text::{Document, Edit, Error, Splice, Version};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Serialize;

pub const SIZE: usize = 100_000;

/// One paste of `size` characters, and then without end: a burst of 1 to 40 keys at one place, a tenth of them
/// backspaces, and deletes of 1 to 80 characters elsewhere until the text fits again. Each patch comes with the number
/// of its burst. The text is the ASCII words of `prose`, of which there must be some, drawn at random.
pub fn patches(prose: &str, size: usize) -> impl Iterator<Item = (usize, Splice)> {
    let words: Vec<&str> = prose.split_whitespace().filter(|word| word.is_ascii()).collect();
    let (mut rng, mut word_rng) = (generator(1, "churn", 0), generator(1, "churn words", 0));
    let mut keys =
        std::iter::from_fn(move || words.choose(&mut word_rng).copied()).flat_map(|word| word.chars().chain([' ']));
    let paste = Splice { position: 0, deleted: 0, inserted: keys.by_ref().take(size).collect() };
    let mut len = size;
    let burst = move |number| {
        let (mut patches, mut cursor) = (Vec::new(), rng.random_range(0..=len));
        let delete = |position, deleted| (number, Splice { position, deleted, inserted: "".into() });
        for _ in 0..rng.random_range(1..=40) {
            if cursor > 0 && rng.random_ratio(1, 10) {
                (cursor, len) = (cursor - 1, len - 1);
                patches.push(delete(cursor, 1));
            } else {
                patches
                    .push((number, Splice { position: cursor, deleted: 0, inserted: keys.by_ref().take(1).collect() }));
                (cursor, len) = (cursor + 1, len + 1);
            }
        }
        while len > size {
            let deleted = rng.random_range(1..=len.min(80));
            len -= deleted;
            patches.push(delete(rng.random_range(0..=len), deleted));
        }
        patches
    };
    [(0, paste)].into_iter().chain((1..).flat_map(burst))
}

/// The document at one moment. Heaps are by the counting allocator.
#[derive(Debug, Serialize)]
pub struct Sample {
    pub authors: usize,
    pub edits: usize,
    pub live_bytes: usize,
    /// After a cleanup of everything.
    pub heap_bytes: usize,
    pub heap_multiple: f64,
    /// Just before that cleanup.
    pub busy_heap_multiple: f64,
    pub snapshot_bytes: usize,
    /// The deleted characters in a second replica, which may never clean up.
    pub kept_markers: u64,
    /// All that the second replica holds beyond the first, for each of them.
    pub bytes_per_kept_marker: f64,
}

/// Each burst is by one of `authors`, drawn at random. Cleanup runs every 50,000 edits, and lags as many behind. Fails
/// if cleaning up ever changes the text.
pub fn measure(prose: &str, authors: usize, edits: usize, sample_every: usize) -> Result<Vec<Sample>> {
    ensure!(prose.split_whitespace().any(str::is_ascii), "the trace has no ASCII words to type");
    ensure!(authors > 0 && sample_every > 0, "it takes at least one author and one edit");
    let mut streams: Vec<Author> = (0..authors).map(Author::new).collect();
    let (mut clean, mut clean_heap, mut kept, mut kept_heap) = Default::default();
    let (mut rng, mut turn, mut stable, mut samples) =
        (generator(1, "authors", 0), (0, 0), Version::default(), Vec::new());
    let mut made: Vec<Edit> = Vec::with_capacity(2);
    for (number, (burst, patch)) in patches(prose, SIZE).take(edits + 1).enumerate() {
        if burst != turn.0 {
            turn = (burst, rng.random_range(0..authors));
        }
        Account::charge(&mut clean_heap, || -> Result<(), Error> {
            streams[turn.1].write(&mut clean, &patch, |edit| made.push(edit))?;
            Account::charge(&mut kept_heap, || made.iter().try_for_each(|edit| Document::apply(&mut kept, edit)))?;
            made.clear();
            Ok(())
        })?;
        let written = || streams.iter().map(Author::written).collect::<Version>();
        if number > 0 && (number % sample_every == 0 || number == edits) {
            let busy_bytes = clean_heap.bytes();
            stable = written();
            clean_heap.charge(|| clean.purge(&stable));
            ensure!(clean.markers() == 0 && clean.text() == kept.text(), "cleanup went wrong by edit {number}");
            let (heap_bytes, live_bytes) = (clean_heap.bytes() + size_of::<Document>(), clean.live_bytes());
            samples.push(Sample {
                authors,
                edits: number,
                live_bytes,
                heap_bytes,
                heap_multiple: heap_bytes as f64 / live_bytes as f64,
                busy_heap_multiple: busy_bytes as f64 / live_bytes as f64,
                snapshot_bytes: clean.snapshot().len(),
                kept_markers: kept.markers(),
                bytes_per_kept_marker: kept_heap.bytes().saturating_sub(heap_bytes) as f64 / kept.markers() as f64,
            });
        } else if number % 50_000 == 0 {
            clean_heap.charge(|| clean.purge(&stable));
            stable = written();
        }
    }
    Ok(samples)
}
