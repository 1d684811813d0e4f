//! Conflicts whose text this peer has deleted. If anyone brings that line back, by a paste, an undo or a restore, they come back too.
//!
//! They are among its kept wordings, on its disk alone. A published one would leave deleted text on every peer.

use super::disputes::dispute;
use super::kept::{OwnWordings, UNCUT};
use super::passage::Run;
use super::published::{self, Editor, Published, look_at};
use super::seal::{Demand, Seal};
use super::text::{Text, covers};
use crate::change::DocId;
use driftline_text::Span;

const MOST_TRIED: usize = 16;
/// In bytes. A shorter line may be part of another by chance.
const SHORTEST_PART: usize = 30;

/// Disputes each such line that another peer has brought back.
pub fn wake_all(editor: &mut Editor, kept: &mut OwnWordings, doc: DocId) {
    let (mut woken, mut new) = (kept.dormant(&mut editor.env.store, doc), Vec::new());
    if woken.is_empty() {
        return;
    }
    let published = Published::read(editor.env, editor.documents, doc);
    let looked = look_at(editor.env, editor.documents, doc, |text| {
        let all = text.slice(0..text.len());
        woken.retain(|old| find(text, &all, old).map(|dispute| new.push(dispute)).is_some());
        // Several peers may have deleted it.
        new.retain(|new| !published.seals.iter().any(|(_, it)| it.demand == new.demand && it.key() == new.key()));
    });
    let new = Vec::from_iter(new.iter().map(Seal::brief));
    if looked.is_ok() && published::rewrite(editor, doc, Default::default(), &new).is_ok() {
        kept.replace_dormant(editor.env, doc, &woken, &[]);
    }
}

/// The dispute `old` anew, if its line stands in `all` the text, with its passage in one piece.
fn find(text: Text, all: &str, old: &Seal) -> Option<Seal> {
    let [before, words, after] = line_of(old)?;
    all.match_indices(&[&*before, &words, &after].concat()).take(MOST_TRIED).find_map(|(at, line)| {
        let is_a_line = (at == 0 || all[..at].ends_with('\n'))
            && matches!(all[at + line.len()..].chars().next(), None | Some('\n'));
        let start = all[..at + before.len()].chars().count();
        let [ids] = text.ids(start..start + words.chars().count())[..] else { return None };
        wake(text, old, ids).filter(|_| is_a_line || line.len() >= SHORTEST_PART)
    })
}

/// The passage of `old`, and what it knows of the line on each side.
fn line_of(Seal { passage, context, .. }: &Seal) -> Option<[String; 3]> {
    let (before, after) =
        (spell(context[0].iter().chain(&passage.left))?, spell(passage.right.iter().chain(&context[1]))?);
    Some([before.rsplit('\n').next()?.into(), spell(&passage.runs)?, after.split('\n').next()?.into()])
}

/// The dispute `old` anew, if the edit that has these `ids` has typed its passage again, in the same line.
pub fn wake(text: Text, old: &Seal, ids: Span) -> Option<Seal> {
    let Demand::Disputed(sides) = &old.demand else { return None };
    let [before, words, after] = line_of(old)?;
    let line = [&*before, &words, &after].concat();
    let place = text.stretches(ids).into_iter().find_map(|typed| {
        let around = text.line_around(typed.clone());
        let around = around.start.saturating_sub(before.len())..around.end + after.len();
        let all = text.slice(around.clone());
        let mut places = all.match_indices(&line).map(|(at, _)| {
            let start = around.start + all[..at + before.len()].chars().count();
            start..start + words.chars().count()
        });
        places.find(|place| covers(&typed, place) && text.without_half_words(place.clone()) == *place)
    })?;
    Some(dispute(text, place, sides.clone(), ids.start.plus(ids.len - 1), UNCUT))
}

fn spell<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Option<String> {
    runs.into_iter().map(|run| run.text.as_deref()).collect()
}
