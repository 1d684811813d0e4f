//! Real people's keystrokes, and a long synthetic churn, played through the text engine alone.

pub mod churn;
mod file;

pub use file::{Step, Trace};

use crate::heap::Account;
use anyhow::{Context, Result};
use driftline_text::{Document, Edit, Error, Id, Span, Splice, StreamId, Version};
use serde::Serialize;
use std::hint::black_box;
use std::time::{Duration, Instant};

/// Turns patches into the edits of one stream.
#[derive(Clone, Copy, Debug)]
pub struct Author {
    next: Id,
}

impl Author {
    /// Streams are as wide as real ones, and sort by `number`.
    pub fn new(number: usize) -> Author {
        let noise = (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        Author { next: Id { stream: StreamId((number as u64) << 48 | noise), counter: 0 } }
    }

    /// A patch makes a delete, an insert, or both in that order.
    #[inline]
    pub fn write(&mut self, document: &mut Document, patch: &Splice, mut made: impl FnMut(Edit)) -> Result<(), Error> {
        if patch.deleted > 0 {
            made(document.delete(self.next, patch.position, patch.deleted)?);
            self.next.counter += 1;
        }
        if !patch.inserted.is_empty() {
            let before = document.len();
            made(document.insert(self.next, patch.position, &patch.inserted)?);
            self.next.counter += (document.len() - before) as u64;
        }
        Ok(())
    }

    /// Every id that it has used.
    pub fn written(&self) -> Span {
        Span::new(self.next.stream, 0..self.next.counter)
    }
}

/// The edits that a trace makes, patch by patch. With `reversed`, ties between authors go the other way.
pub fn edits(trace: &Trace, reversed: bool) -> Result<Vec<Vec<Edit>>> {
    let author = |number| (Author::new(if reversed { trace.authors - 1 - number } else { number }), Document::new());
    let mut authors: Vec<_> = (0..trace.authors).map(author).collect();
    let mut patches: Vec<Vec<Edit>> = Vec::new();
    for step in &trace.steps {
        match step {
            Step::Write { author, patch } => {
                let ((author, document), mut made) = (&mut authors[*author], Vec::new());
                author
                    .write(document, patch, |edit| made.push(edit))
                    .with_context(|| format!("at patch {}", patches.len()))?;
                patches.push(made);
            }
            Step::Receive { author, patch } => {
                patches[*patch].iter().try_for_each(|edit| authors[*author].1.apply(edit))?
            }
        }
    }
    Ok(patches)
}

#[derive(Debug, Serialize)]
pub struct TraceReport {
    /// The recorded text came out: on a replica that received every edit, after its cleanup, and from its snapshot.
    pub matches: bool,
    /// A concurrent trace may record one way of breaking a tie. This is the same test with the authors' order reversed.
    pub matches_reversed: bool,
    pub authors: usize,
    /// One for each patch, here and in the rates.
    pub edits: usize,
    pub live_bytes: usize,
    /// After cleanup and one more keystroke, by the counting allocator.
    pub heap_bytes: usize,
    pub heap_bytes_before_cleanup: usize,
    pub snapshot_bytes: usize,
    /// In a concurrent trace, the time includes taking in the other authors' edits.
    pub local_edits_per_s: f64,
    /// Each decoded and applied on its own.
    pub remote_edits_per_s: f64,
}

/// Each rate is the median of the replays that fit in `timing`, and at least one.
pub fn measure(trace: &Trace, timing: Duration) -> Result<TraceReport> {
    let patches = edits(trace, false)?;
    let encode = |edit: &Edit| {
        let mut bytes = Vec::new();
        edit.encode(&mut bytes);
        bytes
    };
    let updates: Vec<Vec<u8>> = patches.iter().flatten().map(encode).collect();
    let receive = || {
        let mut document = Document::new();
        updates.iter().try_for_each(|update| document.apply(&Edit::decode(update)?)).map(|()| document)
    };
    let write = || {
        let mut authors: Vec<_> = (0..trace.authors).map(|number| (Author::new(number), Document::new())).collect();
        trace.steps.iter().try_for_each(|step| match step {
            Step::Write { author, patch } => {
                let (author, document) = &mut authors[*author];
                author.write(document, patch, |edit| drop(black_box(edit)))
            }
            Step::Receive { author, patch } => {
                patches[*patch].iter().try_for_each(|edit| authors[*author].1.apply(edit))
            }
        })
    };

    let everything: Version = patches.iter().flatten().map(Edit::span).collect();
    let mut heap = Account::default();
    let mut document = heap.charge(receive)?;
    let (heap_bytes_before_cleanup, text_before_cleanup) = (heap.bytes(), document.text());
    heap.charge(|| document.purge(&everything));
    let (snapshot, live_bytes) = (document.snapshot(), document.live_bytes());
    let texts = [text_before_cleanup, document.text(), Document::from_snapshot(&snapshot)?.text()];
    let matches = document.markers() == 0 && texts.iter().all(|text| *text == trace.end_text);
    heap.charge(|| document.insert(Author::new(trace.authors).next, document.len() / 2, "x").map(drop))?;

    let mut reversed = Document::new();
    edits(trace, true)?.iter().flatten().try_for_each(|edit| reversed.apply(edit))?;
    Ok(TraceReport {
        matches,
        matches_reversed: reversed.text() == trace.end_text,
        authors: trace.authors,
        edits: patches.len(),
        live_bytes,
        heap_bytes: heap.bytes() + size_of::<Document>(),
        heap_bytes_before_cleanup,
        snapshot_bytes: snapshot.len(),
        local_edits_per_s: (patches.len() as f64 / median_seconds(timing, write)?).round(),
        remote_edits_per_s: (patches.len() as f64 / median_seconds(timing, receive)?).round(),
    })
}

fn median_seconds<T>(timing: Duration, work: impl Fn() -> Result<T, Error>) -> Result<f64, Error> {
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.is_empty() || began.elapsed() < timing {
        let start = Instant::now();
        black_box(work()?);
        times.push(start.elapsed());
    }
    times.sort_unstable();
    Ok(times[times.len() / 2].as_secs_f64())
}
