//! Holding a restore's plan against what has happened since it was made, and dividing it into edits that any peer will take.

use super::rebase::rebase;
use crate::api::{Rejection, Revision};
use crate::change::DocId;
use crate::documents::{Documents, MAX_TEXT_BYTES, Shift};
use crate::env::Env;
use driftline_text::Splice;
use std::ops::Range;

/// Well within what one edit may have.
const MOST_PATCHES: usize = 5000;
const MOST_BYTES: usize = 4 << 20;

/// The edits that do what `patches` were to do to the text of `base`, one after the other, and the revision for the first.
/// Fails with `BaseTooOld` if the plan must be made again.
pub fn edits(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    base: Revision,
    patches: Vec<Splice>,
) -> Result<(Revision, Vec<Vec<Splice>>), Rejection> {
    let most_deleted = env.thresholds.limits.most_deleted();
    let (current, view) = (documents.catalog[doc].revision, documents.view(env, doc)?);
    let unseen = if base == current { Some(Vec::new()) } else { view.history.shifts_since(base, current) };
    let unseen = unseen.ok_or(Rejection::BaseTooOld)?;
    let splices = rebase(patches.clone(), &unseen, view.document.len())?.splices;
    if may_be_done_already(&patches, &unseen) {
        return Err(Rejection::BaseTooOld);
    }
    let deleted: usize = splices.iter().map(|it| it.deleted).sum();
    let inserted: usize = splices.iter().map(|it| it.inserted.len()).sum();
    if inserted <= MOST_BYTES && deleted <= most_deleted.max(MOST_BYTES) {
        Ok((base, vec![patches]))
    } else if inserted > MAX_TEXT_BYTES.saturating_sub(view.document.live_bytes().saturating_sub(deleted)) {
        Err(Rejection::TooLarge)
    } else {
        Ok((current, divided(&splices, most_deleted)))
    }
}

/// Whether another restore may have put text where these patches, which go from left to right, would put it again.
/// That one would have typed where a patch begins, or deleted what it replaces.
fn may_be_done_already(patches: &[Splice], unseen: &[Shift]) -> bool {
    let (mut places, mut added, mut removed) = (Vec::<Range<usize>>::new(), 0, 0);
    for Splice { position, deleted, inserted } in patches.iter().filter(|_| !unseen.is_empty()) {
        let start = (position + removed).saturating_sub(added);
        places.extend((!inserted.is_empty()).then_some(start..start + deleted));
        (added, removed) = (added + inserted.chars().count(), removed + deleted);
    }
    unseen.iter().any(|shift| {
        let [at, deleted, inserted] = [shift.position, shift.deleted, shift.inserted].map(|it| it as usize);
        places.iter_mut().any(|place| {
            let touches = at + deleted >= place.start && (at <= place.start || deleted > 0 && at < place.end);
            for end in [&mut place.start, &mut place.end].into_iter().filter(|end| !touches && at < **end) {
                *end = *end + inserted - deleted;
            }
            touches
        })
    })
}

/// The deletes come first, so that the text is never longer on the way than at one of the two ends.
fn divided(splices: &[Splice], most_deleted: usize) -> Vec<Vec<Splice>> {
    let (mut edits, mut room, mut added) = (Vec::<Vec<Splice>>::new(), [0, 0], 0);
    let mut push = |splice: Splice| {
        if splice.deleted > room[0]
            || splice.inserted.len() > room[1]
            || edits.last().is_some_and(|it| it.len() == MOST_PATCHES)
        {
            edits.push(Vec::new());
            room = [most_deleted, MOST_BYTES];
        }
        room = [room[0] - splice.deleted, room[1] - splice.inserted.len()];
        edits.last_mut().expect("there was no room before the first").push(splice);
    };
    for Splice { position, deleted, inserted } in splices {
        for done in (0..*deleted).step_by(most_deleted) {
            let (position, deleted) = (position.saturating_sub(added), most_deleted.min(deleted - done));
            push(Splice { position, deleted, inserted: "".into() });
        }
        added += inserted.chars().count();
    }
    for splice in splices {
        let (mut position, mut rest) = (splice.position, splice.inserted.as_str());
        while !rest.is_empty() {
            let piece;
            (piece, rest) = rest.split_at(rest.floor_char_boundary(MOST_BYTES));
            push(Splice { position, deleted: 0, inserted: piece.into() });
            position += piece.chars().count();
        }
    }
    edits
}
