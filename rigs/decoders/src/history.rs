//! A document's history: three authors type, paste and delete, some of them at once.

use driftline_text::{Document, Edit, Id, StreamId, Version};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const INSERTS: [&str; 6] = ["a", "e", " ", "wind 40 kn\n", "Ny-Ålesund", "🐧"];

/// In an order in which they can be applied.
pub fn edits(count: usize) -> Vec<Edit> {
    let mut rng = SmallRng::seed_from_u64(count as u64);
    let mut next = [7, 8, 1 << 50].map(|stream| Id { stream: StreamId(stream), counter: 0 });
    let mut edits = Vec::new();
    let (mut document, mut cursor) = (Document::new(), 0);
    while edits.len() < count {
        let before = document.clone();
        let (first, authors) = (rng.random_range(0..3), if rng.random_bool(0.2) { 2 } else { 1 });
        for author in (first..).take(authors).map(|author| author % 3) {
            let (mut own, id) = (before.clone(), next[author]);
            cursor = if rng.random_bool(0.3) { rng.random_range(0..=own.len()) } else { own.len().min(cursor + 1) };
            let edit = match rng.random_range(0..own.len().clamp(1, 20)) {
                len @ 1..6 if cursor >= len => own.delete(id, cursor - len, len),
                _ => own.insert(id, cursor, INSERTS[rng.random_range(0..INSERTS.len())]),
            };
            let edit = edit.expect("it lies inside the text");
            document.apply(&edit).expect("it follows all that it names");
            next[author] = edit.span().end();
            edits.push(edit);
        }
    }
    edits
}

pub fn document(edits: &[Edit]) -> Document {
    let mut document = Document::new();
    edits.iter().for_each(|edit| document.apply(edit).expect("they are in order"));
    document
}

pub fn version(edits: &[Edit]) -> Version {
    edits.iter().map(Edit::span).collect()
}
