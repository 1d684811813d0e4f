//! What a delta adds for a receiver that a purge has passed by: the characters that it has, and its writer has forgotten.

use super::ids::Ids;
use super::model::BLOATED;
use super::odds::NumberOdds;
use super::script::Common;
use crate::coding::Coder;
use crate::outline::Outline;
use crate::pieces::Pieces;
use crate::sequence::run::COUNTER_LIMIT;
use crate::{Error, Id, Span, StreamId, Version, utf8};

/// Writes `gone`, or reads it if that is empty. A delta has a byte for each span at least, so `most` bounds them.
pub fn code(coder: &mut impl Coder, since: &Version, gone: &Version, most: u64) -> Result<Version, Error> {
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
    /// Those of `had`, within `since`, that a stable edit has deleted.
    pub(super) fn gone_of(&self, had: &Version, Common { since, stable }: Common) -> Version {
        let left = self.pieces.iter().filter(|piece| !piece.deletes.iter().any(|&delete| stable.contains(delete)));
        had.intersection(since).without(&left.map(|piece| piece.span).collect())
    }

    pub(super) fn without(self, gone: &Version) -> Outline {
        let (mut pieces, mut text, mut rest) = (Pieces::default(), String::new(), self.text.as_str());
        for mut whole in self.pieces.iter() {
            while whole.span.len > 0 {
                let (piece, is_gone) = whole.take_alike(gone);
                let part = utf8::take(&mut rest, piece.live());
                if !is_gone {
                    text.push_str(part);
                    pieces.push(piece);
                }
            }
        }
        Outline { pieces, text, ..self }
    }
}
