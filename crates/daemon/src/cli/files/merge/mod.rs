//! A three-way merge that always has an answer, and never mixes two wordings into a third.
//!
//! Each line of the base is settled by itself, so a clash moves no other line. The same change made twice counts once,
//! and changes to different words of a line merge. Failing that, both sides' lines are kept whole, one after the other.
//! A passage that one side [wrote anew](rewrites) is never split, and what depends on a choice [among twins](twins) is named.
//! So is an addition that has [left its section](strays), or a change whose heading or item has been reworded.

mod gone;
mod rewrites;
mod rivals;
mod side;
mod strays;
#[cfg(test)]
mod tests;
mod twins;

use super::common::{Pair, Stretch, common};
use super::diff::{apply, between, by_token};
use super::lines::{Line, has_time, lines};
use super::placing::{patches, retyped_lines};
use driftline_node::ids::Patch;
use gone::Gone;
use rewrites::{are_alike, is_replaced};
use side::Side;
use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use strays::{begins_plainly, joins_after, may_go_on, strays};

pub struct Merged {
    /// From their text to the merged one. They leave alone every line that we did not change.
    pub patches: Vec<Patch>,
    /// The first line, counting from 1, of each passage that a person should look at.
    pub conflicts: Vec<usize>,
    /// The same of each passage in which an edit that is still on its way may not land where it was meant.
    pub exposed: Vec<usize>,
}

/// Whether their text may have our changes already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sent {
    /// Not from this folder. The very same additions still count once, for they may have come from a copy of it.
    Never,
    /// Nor from a copy. An entry at the top or the end of their text is their own, even if it reads like ours.
    NorByACopy,
    /// Then lines of ours that stand among theirs are not a second entry in the same words.
    Perhaps,
}

pub fn merge(base: &str, their_text: &str, our_text: &str, sent: Sent) -> Merged {
    let have_both_changed = their_text != base && our_text != base && their_text != our_text;
    let [base, their_lines, our_lines] = [base, their_text, our_text].map(lines);
    let [theirs, ours] = [&their_lines, &our_lines].map(|lines| Side::of(&base, lines));
    let doubted = ours.with_doubts();
    let unsure = doubted.unsure_lines();
    if !have_both_changed {
        return Merger::draft(&theirs, &ours, sent).finish(their_text, &their_lines, &unsure);
    }
    let [theirs, ours] = [theirs.with_doubts().beside(&ours), doubted.beside(&theirs)];
    let mut draft = Merger::draft(&theirs, &ours, sent);
    for (other_theirs, other_ours) in theirs.among_other_twins().iter().zip(&ours.among_other_twins()) {
        draft.name_differences(&Merger::draft(other_theirs, other_ours, sent));
    }
    draft.name_strays(&theirs, &ours);
    draft.finish(their_text, &their_lines, &unsure)
}

struct Merger<'a> {
    theirs: &'a Side<'a>,
    ours: &'a Side<'a>,
    sent: Sent,
    gone: Gone<'a>,
    /// The lines with which we have replaced those of the base up to this one.
    rewrite: Option<(usize, Vec<Kept<'a>>)>,
    draft: Draft<'a>,
}

impl<'a> Merger<'a> {
    fn draft(theirs: &'a Side<'a>, ours: &'a Side<'a>, sent: Sent) -> Draft<'a> {
        let base = ours.base;
        let mut merger =
            Merger { theirs, ours, sent, gone: Gone::of(theirs, ours), rewrite: None, draft: Draft::default() };
        for at in 0..=base.len() {
            merger.settle_additions(at);
            if let Some(&line) = base.get(at) {
                merger.settle_line(at, line);
            }
        }
        merger.draft.begin(false);
        merger.draft
    }

    fn settle_additions(&mut self, at: usize) {
        let Merger { theirs, ours, .. } = *self;
        if let Some((_, lines)) = self.rewrite.take_if(|(end, _)| *end == at) {
            self.draft.begin(false);
            self.draft.lines.extend(lines);
        }
        let (their_lines, our_lines) = (theirs.added(at), ours.added(at));
        if their_lines.is_empty() && our_lines.is_empty() {
            return;
        }
        let (their_texts, our_texts) = (theirs.texts(their_lines.clone()), ours.texts(our_lines.clone()));
        let (their_added, our_added) = (&theirs.lines[their_lines.clone()], &ours.lines[our_lines.clone()]);
        let is_rewrite = [theirs, ours].map(|side| side.has_rewritten(at) && side.blocks.contains_key(&at));
        let is_within = |part: &[&str], all: &[&str]| {
            let [part, all] = [part, all].map(|lines| format!("\n{}\n", lines.join("\n")));
            !part.trim().is_empty() && all.contains(&part)
        };
        let are_ours_in = is_within(&our_texts, &their_texts);
        let replaces_the_stub = ours.is_stub(at) && is_rewrite == [true; 2];
        let is_at_an_end = ours.is_at_an_end(at) && is_rewrite == [false; 2] || replaces_the_stub;
        let are_two_entries = self.sent == Sent::NorByACopy && are_ours_in && is_at_an_end;
        let is_same = their_texts == our_texts && !are_two_entries || are_ours_in && self.sent == Sent::Perhaps;
        // Only a person can tell one entry that came both ways from two that read the same.
        let numbered = HashSet::<&str>::from_iter(their_texts.iter().copied().filter(|text| has_number(text)));
        let repeats =
            are_ours_in || is_within(&their_texts, &our_texts) || our_texts.iter().any(|text| numbered.contains(text));
        let clashes = if is_same {
            let are_new = is_rewrite == [false; 2] || is_replaced(ours.dropped(at), &ours.lines[our_lines.clone()]);
            repeats && self.sent != Sent::Perhaps && are_new
        } else {
            let both_lack = |side: &Side, other: &Side| {
                let replaced = side.blocks.get(&at).filter(|block| !block.new.is_empty());
                replaced.is_some_and(|block| block.old.clone().any(|at| other.partners[at].is_none()))
            };
            repeats
                || [theirs, ours].iter().any(|side| side.has_dropped_around(at))
                || !our_lines.is_empty() && theirs.is_unclear_around(at)
                || !their_lines.is_empty() && ours.is_unclear_around(at)
                || !our_lines.is_empty()
                    && !their_lines.is_empty()
                    && [theirs, ours].iter().any(|it| it.may_have_kept(at))
                || both_lack(theirs, ours)
                || both_lack(ours, theirs)
                || their_added.iter().chain(our_added).any(|&line| self.gone.has(line))
        };
        // An addition that goes on with a section stays above the other side's new one.
        let (above, are_two) =
            (ours.base.get(at.wrapping_sub(1)), !is_same && !their_added.is_empty() && !our_added.is_empty());
        let lead = joins_after(above, their_added, our_added).filter(|_| are_two);
        let (ours_go_on, lead) = (lead.is_some(), lead.unwrap_or(0));
        let their_rest = &their_added[lead..];
        let theirs_go_on = are_two && joins_after(above, our_added, their_rest).is_some()
            || ours_go_on && may_go_on(their_rest, our_added);
        // Otherwise it stays beside a line that its side has changed, for the two may be one new passage. A log has its order.
        let is_log = at == ours.base.len()
            || [their_added, our_added].iter().all(|it| it.iter().any(|line| has_time(line.text)));
        let may_cling = are_two && !is_log;
        let ours_go_first = ours_go_on || may_cling && (theirs.has_changed(at) || ours.has_changed(at.wrapping_sub(1)));
        let theirs_go_first =
            theirs_go_on || may_cling && (ours.has_changed(at) || theirs.has_changed(at.wrapping_sub(1)));
        let is_order_unsure =
            ours_go_first && (theirs_go_first || !ours_go_on || lead > 0 || begins_plainly(their_added));
        let mut their_lines = their_lines.map(|at| Kept::theirs(theirs, at));
        let our_lines = our_lines.filter(|_| !is_same).map(|at| Kept::ours(ours, at));
        self.draft.begin(clashes || is_order_unsure);
        // What stands before a line comes before what replaces it, and their lines come before ours.
        match is_rewrite {
            [true, false] => self.draft.lines.extend(our_lines.chain(their_lines)),
            [false, false] if ours_go_first && !theirs_go_first => {
                self.draft.lines.extend(their_lines.by_ref().take(lead));
                self.draft.lines.extend(our_lines.chain(their_lines))
            }
            [false, false] => self.draft.lines.extend(their_lines.chain(our_lines)),
            [_, true] => {
                self.draft.lines.extend(their_lines);
                self.rewrite = Some((ours.blocks[&at].old.end, our_lines.collect()));
            }
        }
    }

    fn settle_line(&mut self, at: usize, base: Line<'a>) {
        let theirs = self.theirs.partners[at].map(|at| Kept::theirs(self.theirs, at));
        let ours = self.ours.partners[at].map(|at| Kept::ours(self.ours, at));
        let [is_theirs_contested, is_ours_contested] = [self.theirs, self.ours].map(|it| it.contested.contains(&at));
        let is_unclear = self.theirs.is_unclear(at) || self.ours.is_unclear(at);
        let may_stray =
            |one: &Side, other: &Side| (one.adrift.contains(&at) || one.twins.contains(&at)) && other.has_changed(at);
        let may_stray = may_stray(self.theirs, self.ours) || may_stray(self.ours, self.theirs);
        match (theirs, ours) {
            (Some(mut theirs), Some(ours)) => {
                let is_doubtful = self.theirs.doubtful.contains(&at) || self.ours.doubtful.contains(&at);
                let is_same = theirs.text == ours.text;
                // What looks like the same change may be another line of theirs, or a second entry in the same words.
                let is_twice = is_same && ours.text != base.text && self.sent != Sent::Perhaps;
                let our_line = Line { text: &ours.text, ..base };
                let is_entry = is_twice && is_replaced(&[base], &[our_line]);
                let replaces_the_stub = is_entry && self.ours.is_stub(at) && !are_alike(base, our_line);
                let merged = match (&*theirs.text, &*ours.text) {
                    _ if replaces_the_stub && self.sent == Sent::NorByACopy => None,
                    (their_text, our_text) if our_text == their_text => Some(theirs.text.clone()),
                    (_, our_text) if self.theirs.may_be_another(at) && our_text != base.text => None,
                    (their_text, _) if self.ours.may_be_another(at) && their_text != base.text => None,
                    (_, our_text) if our_text == base.text => Some(theirs.text.clone()),
                    (their_text, _) if their_text == base.text => Some(ours.text.clone()),
                    _ if is_doubtful => None,
                    (their_text, our_text) => merge_words(base.text, their_text, our_text).map(Cow::Owned),
                };
                let Some(text) = merged else { return self.draft.keep_both(theirs, ours) };
                (theirs.text, theirs.our_source) = (text, ours.our_source);
                if ours.end != base.end {
                    theirs.end = ours.end;
                }
                self.draft.begin(is_entry || is_twice && is_unclear || !is_same && may_stray);
                self.draft.lines.push(theirs);
            }
            (Some(kept), None) | (None, Some(kept))
                if kept.text != base.text
                    || if kept.source.is_some() { is_theirs_contested } else { is_ours_contested } =>
            {
                self.draft.begin(true);
                self.draft.lines.push(kept);
            }
            (Some(_), None) if self.theirs.adrift.contains(&at) => self.draft.begin(true),
            (None, Some(_)) if self.ours.adrift.contains(&at) => self.draft.begin(true),
            (None, None) if is_unclear => self.draft.begin(true),
            _ => {}
        }
    }
}

fn has_number(text: &str) -> bool {
    text.contains(|c: char| c.is_ascii_digit())
}

/// None if the two sides changed the same words in different ways. Here a word is all that stands between spaces, so
/// that no two changes to a time, a date or a position make a third.
fn merge_words(base: &str, theirs: &str, ours: &str) -> Option<String> {
    fn split(text: &str) -> Vec<&str> {
        let (mut tokens, mut rest) = (Vec::new(), text);
        while let Some(is_space) = rest.chars().next().map(char::is_whitespace) {
            let token;
            (token, rest) = rest.split_at(rest.find(|c: char| c.is_whitespace() != is_space).unwrap_or(rest.len()));
            tokens.push(token);
        }
        tokens
    }
    let sides = [theirs, ours].map(|side| by_token(base, side, split));
    // Among words that repeat, a side that has added or dropped one may have done so anywhere.
    let has_shifted = |side: &&str| split(side).len() != split(base).len();
    let mut words = sides.concat();
    let mut counts = HashMap::<&str, usize>::new();
    base.split_whitespace().for_each(|word| *counts.entry(word).or_default() += 1);
    let takes_a_twin = |side: usize| {
        sides[side].iter().flat_map(|hunk| base[hunk.old.clone()].split_whitespace()).any(|word| counts[word] > 1)
    };
    if [theirs, ours].iter().enumerate().any(|(side, text)| has_shifted(text) && takes_a_twin(1 - side)) {
        return None;
    }
    words.sort_by_key(|hunk| (hunk.old.start, hunk.old.end));
    words.dedup();
    words.windows(2).all(|pair| pair[0].old.end < pair[1].old.start).then(|| apply(base, &words))
}

/// A line of the merged text.
struct Kept<'a> {
    text: Cow<'a, str>,
    end: &'a str,
    /// Which of their lines it is.
    source: Option<usize>,
    /// And which of ours.
    our_source: Option<usize>,
}

impl<'a> Kept<'a> {
    fn theirs(side: &Side<'a>, at: usize) -> Kept<'a> {
        Kept { source: Some(at), our_source: None, ..Kept::ours(side, at) }
    }

    fn ours(side: &Side<'a>, at: usize) -> Kept<'a> {
        Kept { text: side.lines[at].text.into(), end: side.lines[at].end, source: None, our_source: Some(at) }
    }
}

#[derive(Default)]
struct Draft<'a> {
    lines: Vec<Kept<'a>>,
    /// Our wordings of the last lines. They wait, so that each side's passage stays whole.
    waiting: Vec<Kept<'a>>,
    conflicts: Vec<usize>,
}

impl<'a> Draft<'a> {
    /// Comes before any lines are added.
    fn begin(&mut self, clashes: bool) {
        self.lines.append(&mut self.waiting);
        let line = self.lines.len() + 1;
        self.conflicts.extend((clashes && self.conflicts.last() != Some(&line)).then_some(line));
    }

    fn keep_both(&mut self, theirs: Kept<'a>, ours: Kept<'a>) {
        if self.waiting.is_empty() {
            self.begin(true);
        }
        self.lines.push(theirs);
        self.waiting.push(ours);
    }

    fn name_differences(&mut self, other: &Draft) {
        let clashes = &other.conflicts;
        let [one, other] = [&self.lines, &other.lines].map(|lines| Vec::from_iter(lines.iter().map(|it| &*it.text)));
        if one == other && self.conflicts.is_empty() {
            self.conflicts.extend(clashes);
        }
        let whole = Stretch::whole(one.len(), other.len());
        let gaps = whole.split(common(&one, &other)).map(|(gap, _)| gap);
        let differences = gaps.filter(|gap| gap.old.len() + gap.new.len() > 0);
        self.conflicts.extend(differences.map(|gap| (gap.old.start + 1).min(one.len().max(1))));
    }

    fn name_strays(&mut self, theirs: &Side, ours: &Side) {
        let merged = Vec::from_iter(self.lines.iter().map(|line| Line { text: &line.text, end: line.end }));
        let their_strays = strays(theirs, &merged, self.lines.iter().map(|line| line.source));
        let our_strays = strays(ours, &merged, self.lines.iter().map(|line| line.our_source));
        self.conflicts.extend(their_strays.into_iter().chain(our_strays).map(|at| at + 1));
    }

    /// `unsure` has those of our lines that may have been taken for others.
    fn finish(mut self, their_text: &str, their_lines: &[Line<'a>], unsure: &HashSet<usize>) -> Merged {
        self.conflicts.sort_unstable();
        self.conflicts.dedup();
        // A line that was one side's last may have no end, and be the last no longer.
        let mut usual_end = self.lines.iter().map(|line| line.end).find(|end| !end.is_empty()).unwrap_or("\n");
        for line in self.lines.iter_mut().rev().skip(1).rev() {
            let ends = [line.end, line.source.map_or("", |at| their_lines[at].end)];
            usual_end = ends.into_iter().find(|end| !end.is_empty()).unwrap_or(usual_end);
            line.end = usual_end;
        }
        // One side's CR and the other's LF must not join, and swallow the blank line between them.
        for at in 1..self.lines.len() {
            if self.lines[at - 1].end == "\r" && self.lines[at].text.is_empty() && self.lines[at].end == "\n" {
                self.lines[at].end = "\r";
            }
        }
        let merged = Vec::from_iter(self.lines.iter().map(|line| Line { text: &line.text, end: line.end }));
        let text = String::from_iter(merged.iter().flat_map(|line| [line.text, line.end]));
        let pairs: Vec<Pair> = self.lines.iter().zip(0..).filter_map(|(line, at)| Some((line.source?, at))).collect();
        let hunks = between((their_text, their_lines), (&text, &merged), &pairs);
        let mut is_exposed = retyped_lines(their_text, &hunks, &merged);
        for (is_exposed, line) in is_exposed.iter_mut().zip(&self.lines) {
            *is_exposed |= !hunks.is_empty() && line.our_source.is_some_and(|at| unsure.contains(&at));
        }
        let exposed = (1..=merged.len()).filter(|&line| is_exposed[line - 1] && (line == 1 || !is_exposed[line - 2]));
        Merged { patches: patches(their_text, &hunks), conflicts: self.conflicts, exposed: exposed.collect() }
    }
}
