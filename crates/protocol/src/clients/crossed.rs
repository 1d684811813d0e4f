//! The passages in which a client's patches have met changes that came after their base. A client that places its own changes
//! gives those itself.

use super::rebase::{CLIENT, PEER, Piece, Rebased, Source};
use crate::api::{Passage, Rejection};
use crate::documents::{Renumberings, Shift};
use crate::identity::PeerId;
use crate::seals::{self, Meeting, Sight, meetings};
use driftline_text::Document;
use std::ops::Range;

/// `now` is this peer's text, and `quotes` what has been deleted from it. Fails if the client's wording is no longer known.
pub(super) fn passages(
    Rebased { pieces, splices, .. }: &Rebased,
    now: &Document,
    quotes: &[char],
    sight: Sight,
    renumberings: &Renumberings,
    has_a_rival: impl Fn(&Range<usize>) -> bool,
) -> Result<Vec<Passage>, Rejection> {
    let placed = |it: &Piece| seals::Piece {
        len: it.len,
        is_in: [it.was_seen_by[CLIENT], it.seen_by[CLIENT], it.was_seen_by[PEER], it.seen_by[PEER]],
    };
    let spell = |number: usize| match pieces[number] {
        Piece { source: (Source::Quotes, at), len, .. } => Some(quotes[at..at + len].iter().collect()),
        Piece { source: (Source::Splice(of), at), len, .. } => {
            Some(splices[of].inserted.chars().skip(at).take(len).collect())
        }
        _ => None,
    };
    let id_at = |at: usize| renumberings.first_runs(now.runs(at..now.len().min(at + 1))).pop().map(|ids| ids.start);
    let passage = |Meeting { wordings: [was, text, rival, _], is_partial, places: [place, _], first_of_a_rival }| {
        let rival_author = first_of_a_rival.and_then(id_at).map(|id| PeerId::author_of(id.stream));
        let (after, before) = (place.start.checked_sub(1).and_then(id_at), id_at(place.end));
        let is_known = !is_partial.contains(&true);
        is_known
            .then_some(Passage { after, before, was, text, rival: Some(rival), rival_author })
            .ok_or(Rejection::BaseTooOld)
    };
    let all = meetings(&Vec::from_iter(pieces.iter().map(placed)), now, spell, sight);
    all.into_iter().filter(|it| has_a_rival(&it.places[0])).map(passage).collect()
}

/// Whether any of the `unseen` shifts has touched what is now this `place`, but for those that are `spared`.
pub(super) fn has_a_rival(place: &Range<usize>, unseen: &[Shift], spared: &[bool]) -> bool {
    let Range { mut start, mut end } = *place;
    std::iter::zip(unseen, spared).rev().any(|(shift, is_spared)| {
        let [at, deleted, inserted] = [shift.position, shift.deleted, shift.inserted].map(|it| it as usize);
        let touches = at <= end && start <= at + inserted;
        start = if at + inserted < start { start + deleted - inserted } else { start.min(at) };
        end = if at <= end { end.max(at + inserted) + deleted - inserted } else { end };
        touches && !is_spared
    })
}
