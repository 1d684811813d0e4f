//! What a delta adds for a receiver that a purge has passed by: the characters that it has, and its writer has forgotten.
//!
//! A writer that knows what the receiver had names those. Any other names the characters that are left, which in a log or
//! a pasted text are a few long spans.

use super::context::BLOATED;
use super::ids::Ids;
use super::odds::NumberOdds;
use super::script::Common;
use crate::coding::Coder;
use crate::outline::Outline;
use crate::pieces::Pieces;
use crate::sequence::run::COUNTER_LIMIT;
use crate::{Error, Id, Span, StreamId, Version, utf8};

/// Which characters of `since` the receiver must drop.
#[derive(Default)]
pub struct Gone {
    pub listed: Version,
    /// It drops all but those that are listed.
    lists_the_rest: bool,
}

impl Gone {
    /// Writes itself, or reads one if it is the default. A delta has a byte for each span at least, so `most` bounds them.
    pub fn code(&self, coder: &mut impl Coder, since: &Version, most: u64) -> Result<Gone, Error> {
        let lists_the_rest = coder.bits(self.lists_the_rest.into(), 1) == 1;
        Ok(Gone { listed: code_spans(coder, since, &self.listed, most)?, lists_the_rest })
    }
}

fn code_spans(coder: &mut impl Coder, since: &Version, gone: &Version, most: u64) -> Result<Version, Error> {
    let (mut spans, mut ids) = (gone.spans(), Ids::new(&Version::default(), since, 0..0));
    let count = coder.number(&mut NumberOdds::about(4), gone.spans().count() as u64);
    let (mut lengths, mut coded) = (NumberOdds::about(3), Vec::new());
    for _ in 0..Some(count).filter(|&count| count <= most).ok_or(BLOATED)? {
        let span = spans.next().unwrap_or(Span { start: Id { stream: StreamId(0), counter: 0 }, len: 0 });
        let (start, len) = (ids.id(coder, span.start), coder.number(&mut lengths, span.len));
        start.counter.checked_add(len).filter(|&end| end < COUNTER_LIMIT).ok_or(Error::Mismatch)?;
        coded.push(Span { start, len });
    }
    Ok(coded.into_iter().collect())
}

impl Outline {
    /// Those within `since` that a stable edit has deleted. `had` is empty if the receiver's ids are not known.
    pub(super) fn gone_of(&self, had: &Version, Common { since, stable }: Common) -> Gone {
        let left = self.pieces.iter().filter(|piece| !piece.deletes.iter().any(|&delete| stable.contains(delete)));
        let (left, lists_the_rest) = (Version::from_iter(left.map(|piece| piece.span)), had.is_empty());
        let listed = if lists_the_rest { left.intersection(since) } else { had.intersection(since).without(&left) };
        Gone { listed, lists_the_rest }
    }

    pub(super) fn without(self, Gone { listed, lists_the_rest }: Gone, since: &Version) -> Outline {
        let own = || Version::from_iter(self.pieces.iter().map(|piece| piece.span)).intersection(since);
        let gone = &if lists_the_rest { own().without(&listed) } else { listed };
        let (mut pieces, mut text, mut rest) = (Pieces::default(), String::new(), self.text.as_str());
        let mut floor = self.floor;
        for mut whole in self.pieces.iter() {
            while whole.span.len > 0 {
                let (piece, is_gone) = whole.take_alike(gone);
                let part = utf8::take(&mut rest, piece.live());
                if is_gone {
                    // The writer may not have purged it yet, and so have a lower floor.
                    floor = floor.max(piece.key + piece.span.len - 1);
                } else {
                    text.push_str(part);
                    pieces.push(piece);
                }
            }
        }
        Outline { pieces, text, floor, ..self }
    }
}
