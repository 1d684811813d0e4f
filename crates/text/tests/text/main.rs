//! What the engine promises, checked against a replica too simple to be wrong.

mod bad_input;
mod cases;
mod fleet;
mod histories;
mod naive;
mod segments;

use driftline_text::{Id, Splice, StreamId};

fn id(stream: u64, counter: u64) -> Id {
    Id { stream: StreamId(stream), counter }
}

fn spliced(text: &str, splices: &[Splice]) -> String {
    let mut chars: Vec<char> = text.chars().collect();
    for splice in splices {
        chars.splice(splice.position..splice.position + splice.deleted, splice.inserted.chars());
    }
    chars.into_iter().collect()
}
