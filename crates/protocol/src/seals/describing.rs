//! What a client is told of each conflict. The sides of thousands take seconds, so that work can be done on a copy.

use super::choices::Choices;
use super::conflicts::Clash;
use super::nearby::choices_of_each;
use super::seal::{Demand, Seal};
use super::text::{Meter, Text};
use crate::api::{Conflict, ConflictId, Revision, Side};
use crate::change::DocId;
use crate::documents::Renumberings;
use crate::naming::Identity;
use driftline_text::{Document, Id};
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use std::collections::BTreeSet;

/// Of a conflict's id.
const SIDE_BITS: u32 = 16;

/// A conflict, with the lines of its seals.
pub type Described = (Conflict, BTreeSet<Id>);

/// A copy of all that one document's conflicts follow from.
pub struct Survey {
    pub(super) doc: DocId,
    pub(super) revisions: Option<[Revision; 2]>,
    pub(super) meter: Meter,
    pub(super) grounds: Option<Grounds>,
    pub(super) found: Vec<Described>,
}

pub struct Grounds {
    pub identity: Identity,
    pub document: Document,
    pub renumberings: Renumberings,
    pub lines: Vec<Id>,
    pub seals: Vec<Seal>,
    pub clashes: Vec<Clash>,
}

impl Survey {
    /// For conflicts of a greater [`weight`]. They take about a twentieth of a second.
    pub const WORTHWHILE: usize = 20_000;

    pub fn run(&mut self) {
        if let Some(Grounds { identity, document, renumberings, lines, seals, clashes }) = self.grounds.take() {
            let text = Text::new(&document, &renumberings).metered(&self.meter);
            self.found = describe(text, &identity, &lines, &Vec::from_iter(&seals), &clashes);
        }
    }
}

/// What it takes to [`describe`] them, roughly, in characters.
pub fn weight(clashes: &[Clash]) -> usize {
    clashes.iter().map(|clash| clash.extent.len() + 50 * clash.seals.len()).sum()
}

/// The `clashes` are from left to right. Each of the `seals` has one of the `lines`.
pub fn describe(text: Text, identity: &str, lines: &[Id], seals: &[&Seal], clashes: &[Clash]) -> Vec<Described> {
    let (mut all, mut counted, mut line) = (Vec::new(), 0, 1);
    for (clash, Choices { sides, results: choices, later }) in clashes.iter().zip(choices_of_each(text, seals, clashes))
    {
        let (position, words) = (clash.extent.start, text.slice(clash.extent.clone()));
        line += text.slice(std::mem::replace(&mut counted, position)..position).matches('\n').count();
        let [after, before] = neighbours(text, clash);
        let id = id_of(identity, [after, before], &words, &sides, &choices);
        let lines = clash.seals.iter().map(|&at| lines[at]).collect();
        let around = text.line_around(clash.extent.clone());
        let context = [around.start..position, clash.extent.end..around.end].map(|side| text.slice(side));
        // A dispute's edit only carries sides that others may have written.
        let is_party = |seal: &&Seal| !seal.only_marks() && !matches!(seal.demand, Demand::Disputed(_));
        let edits = clash.seals.iter().map(|&at| seals[at]).filter(is_party).map(|seal| seal.edit).collect();
        all.push((
            Conflict { id, position, line, text: words, context, after, before, sides, choices, later, edits },
            lines,
        ));
    }
    all
}

/// Whether this is the `clash` of that `id`, whatever its sides are.
pub fn is_meant(text: Text, identity: &str, clash: &Clash, id: ConflictId) -> bool {
    id_of(identity, neighbours(text, clash), &text.slice(clash.extent.clone()), &[], &[]).is_of_same_passage(id)
}

fn neighbours(text: Text, clash: &Clash) -> [Option<Id>; 2] {
    let id_at = |at: usize| text.ids(at..at + 1).pop().map(|ids| ids.start);
    [clash.extent.start.checked_sub(1).and_then(id_at), id_at(clash.extent.end)]
}

/// It changes with the passage, so that nobody replaces text that they have not seen. Its last bits change with the sides, so that
/// nobody takes another wording than the one that was listed.
pub fn id_of(
    identity: &str,
    neighbours: [Option<Id>; 2],
    text: &str,
    sides: &[Side],
    choices: &[Option<String>],
) -> ConflictId {
    let sides = Vec::from_iter(sides.iter().map(|side| (&side.text, side.is_partial)));
    ConflictId(hash(&(identity, neighbours, text)) << SIDE_BITS | hash(&(sides, choices)) >> (u64::BITS - SIDE_BITS))
}

/// Of its encoding, which may be tens of megabytes, and so is never in memory.
fn hash(value: &impl Serialize) -> u64 {
    struct Hashing(blake3::Hasher);

    impl Flavor for Hashing {
        type Output = blake3::Hash;

        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            self.0.update(bytes);
            Ok(())
        }

        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.try_extend(&[byte])
        }

        fn finalize(self) -> postcard::Result<blake3::Hash> {
            Ok(self.0.finalize())
        }
    }

    let hash =
        postcard::serialize_with_flavor(value, Hashing(blake3::Hasher::new())).expect("our own types always encode");
    u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl ConflictId {
    /// Whether the two differ at most in the sides that were listed.
    pub fn is_of_same_passage(self, other: ConflictId) -> bool {
        self.0 >> SIDE_BITS == other.0 >> SIDE_BITS
    }
}
