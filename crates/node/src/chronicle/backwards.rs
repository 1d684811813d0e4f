//! A document's chapters from the newest back, each leading to the text with which the one before it in this order began.

use super::record::{Chapter, Moment, Record, Step, Withheld, chapters};
use driftline_protocol::chronicle::Checksum;
use driftline_text::{Document, Id, StreamId};
use std::collections::VecDeque;
use std::iter::Peekable;

/// One stretch of the way back.
pub enum Leg {
    Chapter(Chapter),
    /// Chapters are missing. Before that moment the text was this one, and had no serial above `earlier`.
    Gap {
        moment: Moment,
        text: String,
        earlier: u64,
    },
}

impl Leg {
    /// No leg that is still to come has a higher serial.
    pub fn earlier(&self) -> u64 {
        match self {
            Leg::Chapter(Chapter { earlier, .. }) | Leg::Gap { earlier, .. } => *earlier,
        }
    }
}

/// `records` come newest first, and lead to the `newest` chapter.
pub fn legs(
    newest: Chapter,
    records: impl Iterator<Item = Record>,
    admitted: &[Withheld],
) -> impl Iterator<Item = Leg> {
    let (mut chapters, mut wanted, mut earlier, mut known) =
        (chapters(records, admitted).peekable(), newest.after, 0, [0u64; 2]);
    let mut ahead = VecDeque::from([newest]);
    std::iter::from_fn(move || {
        let Some(chapter) = ahead.pop_front().or_else(|| chapters.next_if(|it| it.after == wanted)) else {
            let text;
            (ahead, text) = next_readable(&mut chapters)?;
            // Format 9 did not note when a gap ended, so there it lasts until the next moment.
            let from = ahead[0].told_ms;
            let (until, from) = (known[usize::from(known[0] <= from + 1)], from.min(earlier));
            let moment = Moment {
                serial: earlier,
                lead_ms: earlier - from,
                span_ms: until.saturating_sub(from),
                begins_version: true,
            };
            return Some(Leg::Gap { moment, text, earlier: ahead[0].latest() });
        };
        (wanted, earlier) = (chapter.before, chapter.earlier);
        known = [chapter.since_ms, chapter.moments.first().map_or(chapter.told_ms, |(it, _)| it.earliest_ms())];
        Some(Leg::Chapter(chapter))
    })
}

/// The next chapters in a row that reach back to a known text, and the text to which they led. Any before them are passed over.
fn next_readable(chapters: &mut Peekable<impl Iterator<Item = Chapter>>) -> Option<(VecDeque<Chapter>, String)> {
    let mut row = VecDeque::<Chapter>::new();
    loop {
        let chapter = chapters.next()?;
        if row.back().is_some_and(|later| later.before != chapter.after) {
            row.clear();
        }
        let start = match &chapter.text {
            Some(text) => Some((text.clone(), 1)),
            None if chapter.after.bytes == 0 => Some((String::new(), 1)),
            None => (chapter.before.bytes == 0).then(|| (String::new(), 0)),
        };
        row.push_back(chapter);
        if let Some((text, done)) = start {
            let steps = row.iter().rev().skip(done).flat_map(|it| &it.moments).flat_map(|(_, steps)| steps);
            match play(&text, steps).filter(|text| Checksum::of(text) == row[0].after) {
                Some(text) => return Some((row, text)),
                None => row.clear(),
            }
        }
    }
}

fn play<'a>(text: &str, steps: impl Iterator<Item = &'a Step>) -> Option<String> {
    let (mut document, mut id) = (Document::new(), Id { stream: StreamId(1), counter: 0 });
    let steps = steps.map(|step| (step.position, step.deleted.as_str(), step.inserted.as_str()));
    let mut splice = |position, deleted: &str, inserted: &str| {
        id = document.delete(id, position, deleted.chars().count()).ok()?.span().end();
        if !inserted.is_empty() {
            id = document.insert(id, position, inserted).ok()?.span().end();
        }
        Some(())
    };
    splice(0, "", text)?;
    for (position, deleted, inserted) in steps {
        splice(position, deleted, inserted)?;
    }
    Some(document.text())
}
