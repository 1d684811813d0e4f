//! Changes that do not meet, but may alter what each other means: by a heading above, or by a list's numbers.

use super::Texts;
use super::regions::Region;
use crate::files::lines::{Line, Lines};
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

const LEVELS_OF_HEADINGS: usize = 6;
/// Of "fuel in tank: 40".
const MAX_WORDS_OF_A_NAME: usize = 3;

/// For each place between two lines, a hash of what a line there stands under.
struct Outline {
    headings: Vec<u64>,
    /// What names a form: the nearest line of its paragraph that is no field, or else the first.
    titles: Vec<u64>,
}

impl Outline {
    fn of(lines: &Lines) -> Outline {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let (mut above, mut title) = ([""; LEVELS_OF_HEADINGS], None);
        let mut outline = Outline { headings: vec![hasher.hash_one(above)], titles: vec![0] };
        for (at, line) in lines.all.iter().enumerate() {
            let level = level_of(line, lines.all.get(at + 1)).inspect(|&level| {
                above[level..].fill("");
                above[level - 1] = line.words;
            });
            title = (!line.is_blank() && level.is_none())
                .then(|| title.filter(|_| is_a_field(line)).unwrap_or_else(|| hasher.hash_one(line.words)));
            outline.headings.push(level.map_or(outline.headings[at], |_| hasher.hash_one(above)));
            outline.titles.push(title.unwrap_or(0));
        }
        outline
    }
}

/// Of a heading in Markdown, from 1.
fn level_of(line: &Line, next: Option<&Line>) -> Option<usize> {
    let rest = line.words.trim_start_matches('#');
    let is_ruled = |rule| next.is_some_and(|it| it.words.len() > 2 && it.words.trim_matches(rule).is_empty());
    match line.words.len() - rest.len() {
        level @ 1..=LEVELS_OF_HEADINGS if rest.starts_with(' ') => Some(level),
        _ => ['=', '-']
            .into_iter()
            .position(is_ruled)
            .filter(|_| line.says_something() && !is_a_field(line))
            .map(|it| it + 1),
    }
}

fn is_a_field(line: &Line) -> bool {
    line.words.split_once(": ").is_some_and(|(name, _)| {
        name.split_whitespace().count() <= MAX_WORDS_OF_A_NAME && !name.contains(char::is_numeric)
    })
}

/// What follows the number of "3. Shut A" or "Step 3: Shut A".
fn without_its_number<'a>(line: &Line<'a>) -> Option<&'a str> {
    let (label, rest) = line.words.split_once(|c: char| c.is_ascii_digit())?;
    let rest = rest.trim_start_matches(|c: char| c.is_ascii_digit() || c == '.');
    (label.split_whitespace().filter(|it| it.contains(char::is_alphabetic)).count() <= 1
        && rest.contains(char::is_alphabetic))
    .then_some(rest)
}

impl Texts<'_> {
    /// For each region, whether one side has changed it under a heading that only the other has changed.
    pub(super) fn under_other_headings(&self, regions: &[Region]) -> Vec<bool> {
        if !(regions.iter().any(|it| it.is_theirs) && regions.iter().any(|it| it.is_ours)) {
            return vec![false; regions.len()];
        }
        let [of_base, of_document, of_file] = [&self.base, &self.document, &self.file].map(Outline::of);
        Vec::from_iter(regions.iter().enumerate().map(|(at, region)| {
            let Region { base, document, file, is_theirs, is_ours, .. } = region;
            let differs = |by: fn(&Outline) -> &[u64]| {
                let (theirs, ours) = (by(&of_document)[document.start], by(&of_file)[file.start]);
                theirs != ours && by(&of_base)[base.start] != if *is_ours { theirs } else { ours }
            };
            let own = if *is_ours { &self.file.all[file.clone()] } else { &self.document.all[document.clone()] };
            let is_in_a_section = own.iter().find(|it| !it.is_blank()).is_some_and(|it| level_of(it, None).is_none());
            let is_named_already = regions[..at].last().is_some_and(|above| above.touches(region));
            // A logger would be told with each line.
            let is_an_entry = base.start == self.base.count() && !own.first().is_some_and(is_a_field);
            is_theirs != is_ours
                && !is_an_entry
                && is_in_a_section
                && !is_named_already
                && (differs(|it| &it.headings) || own.first().is_some_and(is_a_field) && differs(|it| &it.titles))
        }))
    }

    /// For each region, whether others have changed a line there that the file may not have left alone: it has given
    /// a twin of that step another number, or dropped one of several equal neighbours, and cannot say which is which.
    pub(super) fn among_twins(&self, regions: &[Region]) -> Vec<bool> {
        let ours = || regions.iter().filter(|it| it.is_ours);
        let gone = || ours().flat_map(|it| &self.base.all[it.base.clone()]);
        let typed = || ours().flat_map(|it| &self.file.all[it.file.clone()]);
        let steps = HashMap::<_, _>::from_iter(gone().filter_map(|it| Some((without_its_number(it)?, it.words))));
        // Rows whose values were switched look renumbered too, but no row comes or goes among them.
        let may_be_renumbered = ours().any(|it| it.base.len() != it.file.len()) && !steps.is_empty();
        let shifted = gone().chain(typed()).take_while(|_| may_be_renumbered).filter_map(without_its_number);
        let shifted = HashSet::<_>::from_iter(shifted);
        let is_renumbered = may_be_renumbered
            && typed()
                .any(|new| without_its_number(new).and_then(|it| steps.get(it)).is_some_and(|&old| old != new.words));
        Vec::from_iter(regions.iter().enumerate().map(|(at, region)| {
            let lines = &self.base.all[region.base.clone()];
            let drops_a_twin = |other: &Region| {
                let run = &self.base.all[other.base.start.min(region.base.start)..other.base.end.max(region.base.end)];
                !other.is_theirs
                    && other.file.is_empty()
                    && run.iter().all(|it| it.says_something() && Some(it) == lines.first())
            };
            !region.is_ours
                && (is_renumbered && lines.iter().filter_map(without_its_number).any(|it| shifted.contains(it))
                    || regions[..at].last().into_iter().chain(regions.get(at + 1)).any(drops_a_twin))
        }))
    }
}
