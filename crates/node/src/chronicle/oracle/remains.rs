//! What is still owed after damage or the cap: every version whose chapter is in the files, and leads to a text that is known.

use super::drive::Drive;
use super::model::Model;
use crate::chronicle::record::{Chapter, Record, key_of};
use crate::chronicle::timeline::on_the_clock;
use rand::rngs::SmallRng;

/// Returns whether it has hit the intake.
pub fn damage(drive: &Drive, docs: &mut [Model], rng: &mut SmallRng) -> bool {
    // Its times in the intake, its other records there, and those on its shelf.
    let counts = |doc: &Model| {
        let records = drive.records("intake", key_of(&doc.name));
        let times = records.iter().filter(|it| matches!(it, Record::Stamp(_) | Record::Filed(..))).count();
        [times, records.len() - times, drive.records("shelf-", key_of(&doc.name)).len()]
    };
    let (before, frames) = (Vec::from_iter(docs.iter().map(counts)), drive.frames("intake").len());
    drive.state().damage(rng);
    for (doc, before) in docs.iter_mut().zip(before) {
        let after = counts(doc);
        if after == before {
            continue;
        }
        let recorded = excuse_the_unreadable(drive, doc, false);
        if after[..2] != before[..2] {
            doc.truth.undate_from(recorded);
            doc.truth.unfiled = doc.truth.shown.len();
        }
        if after[1] != before[1] {
            doc.truth.lose_from(recorded);
        }
    }
    drive.frames("intake").len() < frames
}

/// After each turn. The shelves may have three quarters of the cap, and a trimming frees a tenth of that.
pub fn heed_the_cap(drive: &Drive, cap_bytes: u64, docs: &mut [Model]) {
    let left = drive.state().shelved_bytes();
    let most = std::mem::replace(&mut drive.state().most_shelved_bytes, left);
    if !std::mem::take(&mut drive.state().has_torn_a_frame) && left == most {
        return;
    }
    let is_only_the_cap = !drive.state().has_failed && docs.iter().all(|it| it.erasure.due.is_empty());
    if is_only_the_cap {
        let last_frames = docs.len() as u64 * drive.state().largest_shelving_bytes;
        assert!(most > cap_bytes * 3 / 4, "the shelves were trimmed at {most} bytes");
        assert!(left + last_frames > cap_bytes * 2 / 3, "the shelves were trimmed to {left} bytes");
    }
    docs.iter_mut().for_each(|doc| _ = excuse_the_unreadable(drive, doc, is_only_the_cap));
}

/// Returns how many showings there are up to the end of the last chapter that is left.
fn excuse_the_unreadable(drive: &Drive, doc: &mut Model, only_the_oldest: bool) -> usize {
    let records = ["shelf-", "intake"].map(|files| drive.records(files, key_of(&doc.name))).concat();
    let chapters = records.into_iter().filter_map(|it| if let Record::Chapter(it, _) = it { Some(it) } else { None });
    let chapters = Vec::from_iter(chapters);
    let rows = Vec::from_iter(chapters.chunk_by(|one, next| one.after == next.before && one.latest() == next.earlier));
    let has_a_text = |it: &Chapter| it.text.is_some() || it.before.bytes == 0 || it.after.bytes == 0;
    let (truth, mut is_kept, mut recorded) = (&mut doc.truth, vec![false; doc.tellings.last().map_or(0, |it| it.1)], 0);
    let mut frail_from = None;
    for (number, row) in rows.iter().enumerate() {
        let (mut start, mut showings) = (0, Vec::new());
        for tellings in doc.tellings.chunk_by(|one, next| one.0 == next.0) {
            let (at_ms, end) = tellings[tellings.len() - 1];
            if row.iter().filter(|it| on_the_clock(it.told_ms) == at_ms).count() >= tellings.len() {
                showings.extend(start..end.min(is_kept.len()));
            }
            start = end;
        }
        let (Some(&first), Some(&last)) = (showings.first(), showings.last()) else { continue };
        let later = &truth.shown[last..is_kept.len()];
        let leads_to_the_present = number + 1 == rows.len() && later.iter().all(|it| it.text == later[0].text);
        if row.iter().any(has_a_text) || leads_to_the_present {
            showings.into_iter().for_each(|at| is_kept[at] = true);
            (recorded, frail_from) = (recorded.max(last + 1), (!row.iter().any(has_a_text)).then_some(first));
        }
    }
    let oldest_kept = is_kept.iter().position(|it| *it).unwrap_or(is_kept.len());
    truth.lose(|at| at < oldest_kept || !only_the_oldest && is_kept.get(at) == Some(&false));
    // The recorder does not know that its last full text is gone.
    truth.frail_from = frail_from.or((recorded < is_kept.len()).then_some(recorded));
    recorded
}
