//! Added and changed lines that would pass for part of another section than the one that they were written in.

use super::super::lines::{Line, after_item_number, has_time, is_item, words};
use super::side::Side;
use std::collections::HashSet;
use std::iter::successors;

/// If the `later` lines, which were added below `above`, would pass for part of a section or an item that the `earlier`
/// begin: how many of those come before it.
pub fn joins_after(above: Option<&Line>, earlier: &[Line], later: &[Line]) -> Option<usize> {
    let first = later.iter().position(|line| !line.is_blank())?;
    let goes_on = first == 0 && depth(&later[0]) == PLAIN && above.is_some_and(|line| !line.is_blank());
    let (its_indent, its_depth) = (indent(&later[first]), depth(&later[first]));
    let begins_another = |at: usize| {
        let begins_a_paragraph = at > 0 && earlier[at - 1].is_blank();
        goes_on && (begins_a_paragraph || indent(&earlier[at]) < its_indent) || depth(&earlier[at]) < its_depth
    };
    let start = (0..earlier.len()).find(|&at| !earlier[at].is_blank() && begins_another(at))?;
    Some(earlier[..start].iter().rposition(|line| !line.is_blank()).map_or(0, |at| at + 1))
}

/// Whether the `earlier` lines may only seem to begin something new: with a "#tag", or as rows of one log or table.
pub fn may_go_on(earlier: &[Line], later: &[Line]) -> bool {
    let is_a_tag = |line: &Line| depth(line) != PLAIN && !line.text[depth(line)..].starts_with(' ');
    let is_a_padded_number =
        |line: &Line| indent(line) > 0 && words(line.text).next().is_some_and(|it| it.starts_with(char::is_numeric));
    earlier.iter().find(|line| !line.is_blank()).is_some_and(|first| {
        is_a_tag(first)
            || has_time(first.text) && later.iter().any(|line| has_time(line.text))
            || !earlier[0].is_blank() && depth(first) == PLAIN && later.first().is_some_and(is_a_padded_number)
    })
}

/// Whether only their indentation can show that these lines begin something new.
pub fn begins_plainly(lines: &[Line]) -> bool {
    lines.first().is_some_and(|line| !line.is_blank() && depth(line) == PLAIN)
}

/// In columns, with a tab stop at every fourth.
fn indent(line: &Line) -> usize {
    let spaces = line.text.chars().take_while(|it| it.is_whitespace());
    spaces.fold(0, |column, space| if space == '\t' { column / 4 * 4 + 4 } else { column + 1 })
}

/// The additions of `side` that have lost their item, or the line above them and their heading or paragraph too, and
/// whatever it wrote [under a new name](under_new_names), as indexes of `merged`.
/// `sources` says which of the side's lines each of `merged` is.
pub fn strays(side: &Side, merged: &[Line], sources: impl Iterator<Item = Option<usize>>) -> Vec<usize> {
    let mut places = vec![None; side.lines.len()];
    sources.zip(0..).filter_map(|(source, at)| Some((source?, at))).for_each(|(source, at)| places[source] = Some(at));
    let [before, after] = [side.lines, merged].map(surroundings);
    let old_lines = || side.partners.iter().flatten().copied().filter(|&at| !side.lines[at].is_blank());
    let old_paragraphs = HashSet::<usize>::from_iter(old_lines().map(|at| before[at].paragraph));
    let kept_paragraphs = old_lines().filter_map(|at| Some((before[at].paragraph, after[places[at]?].paragraph)));
    let kept_paragraphs = HashSet::<_>::from_iter(kept_paragraphs);

    let is_same = |was: Option<usize>, is: Option<usize>| was.map(|at| places[at]) == is.map(Some);
    let has_strayed = |was: &Surroundings, is: &Surroundings| {
        let has_left_its_paragraph =
            old_paragraphs.contains(&was.paragraph) && !kept_paragraphs.contains(&(was.paragraph, is.paragraph));
        let has_left_its_item = was.item.is_some() && !is_same(was.item, is.item);
        has_left_its_item
            || !is_same(was.above, is.above) && (!is_same(was.heading, is.heading) || has_left_its_paragraph)
    };
    let firsts = || side.blocks.values().filter_map(|block| block.new.clone().find(|&at| !side.lines[at].is_blank()));
    let strayed = firsts().filter_map(|at| places[at].filter(|&place| has_strayed(&before[at], &after[place])));

    let wordings = places.iter().zip(side.lines).map(|(place, line)| place.map_or(line.text, |at| merged[at].text));
    let has_a_new_name = under_new_names(side.lines, &before, wordings);
    let changed = (0..side.base.len()).filter(|&at| side.has_changed(at)).filter_map(|at| side.partners[at]);
    strayed.chain(firsts().chain(changed).filter(|&at| has_a_new_name[at]).filter_map(|at| places[at])).collect()
}

/// For each line, whether a heading or an item above it has other words in `wordings`, which are what the lines have
/// become. Nothing tells a new name from a new thing in the same place.
fn under_new_names<'a>(
    lines: &[Line],
    surroundings: &[Surroundings],
    wordings: impl Iterator<Item = &'a str>,
) -> Vec<bool> {
    let rewordings = Vec::from_iter(lines.iter().zip(wordings).map(|(line, is)| Rewording::of(line.text, is)));
    let mut is_in_a_new_item = vec![false; lines.len()];
    let is_under_one = |(at, it): (usize, &Surroundings)| {
        is_in_a_new_item[at] = it.item.is_some_and(|item| rewordings[item].is_another_item || is_in_a_new_item[item]);
        // Above a list or a log, a number is mostly a date, and a first line just an entry. Above a form, they name it.
        let is_a_field = is_a_field(&lines[at]);
        let mut headings = successors(it.heading, |&heading| surroundings[heading].heading);
        let is_a_forms_new_name = |title: usize| is_a_field && rewordings[title].has_other_words_or_numbers;
        is_in_a_new_item[at]
            || headings.any(|heading| rewordings[heading].has_other_words || is_a_forms_new_name(heading))
            || [it.title, it.first_field].into_iter().flatten().any(is_a_forms_new_name)
    };
    surroundings.iter().enumerate().map(is_under_one).collect()
}

fn is_listed(line: &Line) -> bool {
    is_item(line.text) || ["- ", "* ", "+ "].iter().any(|mark| line.text.trim_start().starts_with(mark))
}

fn is_a_field(line: &Line) -> bool {
    line.text.contains(": ") && !has_time(line.text)
}

#[derive(Default)]
struct Rewording {
    has_other_words: bool,
    has_other_words_or_numbers: bool,
    /// It has not just been renumbered or ticked, or got a remark after a comma or the like.
    is_another_item: bool,
}

impl Rewording {
    fn of(was: &str, is: &str) -> Rewording {
        if was == is {
            return Rewording::default();
        }
        let names = |text| words(text).filter(|word| !word.starts_with(char::is_numeric));
        let [old_item, new_item] =
            [was, is].map(|text| after_item_number(text).replacen("[x]", "[ ]", 1).replacen("[X]", "[ ]", 1));
        let remark = new_item.strip_prefix(old_item.trim_end());
        let has_a_remark = remark.is_some_and(|it| it.trim_start().starts_with([',', ';', ':', '(']));
        Rewording {
            has_other_words: names(was).ne(names(is)),
            has_other_words_or_numbers: words(was).ne(words(is)),
            is_another_item: words(&old_item).ne(words(&new_item)) && !has_a_remark,
        }
    }
}

/// The depth of a line that is no heading.
const PLAIN: usize = usize::MAX;

fn depth(line: &Line) -> usize {
    match line.text.bytes().take_while(|&byte| byte == b'#').count() {
        0 => PLAIN,
        marks => marks,
    }
}

struct Surroundings {
    /// The nearest line above that is not blank.
    above: Option<usize>,
    /// For a heading, the one of which it is a part.
    heading: Option<usize>,
    paragraph: usize,
    /// The nearest first line of a paragraph that could be a heading with no "#".
    title: Option<usize>,
    /// The first field of its paragraph, which may name the form.
    first_field: Option<usize>,
    /// The nearest line above that is indented less. Figures alone are only padded, unless they are in a list.
    item: Option<usize>,
}

fn surroundings(lines: &[Line]) -> Vec<Surroundings> {
    let (mut all, mut headings, mut above, mut paragraph) = (Vec::new(), Vec::new(), None, 0);
    let mut items: Vec<(usize, usize)> = Vec::new();
    let (mut title, mut first_field) = (None, None);
    for (at, line) in lines.iter().enumerate() {
        let mut item = None;
        if !line.is_blank() {
            let its_indent = indent(line);
            items.truncate(items.partition_point(|&(indent, _)| indent < its_indent));
            item = items
                .last()
                .map(|&(_, at)| at)
                .filter(|&at| line.text.contains(char::is_alphabetic) || is_listed(&lines[at]));
            items.push((its_indent, at));
        }
        headings.retain(|&heading| depth(&lines[heading]) < depth(line));
        paragraph += usize::from(line.is_blank() || depth(line) != PLAIN);
        title = title.filter(|_| depth(line) == PLAIN);
        first_field = first_field.filter(|_| !line.is_blank() && depth(line) == PLAIN);
        all.push(Surroundings { above, heading: headings.last().copied(), paragraph, title, first_field, item });
        first_field = first_field.or(is_a_field(line).then_some(at));
        let is_first = at == 0 || words(lines[at - 1].text).next().is_none();
        if is_first && !line.is_blank() && depth(line) == PLAIN && !line.text.contains(": ") {
            title = Some(at);
        }
        headings.extend((depth(line) != PLAIN).then_some(at));
        above = if line.is_blank() { above } else { Some(at) };
    }
    all
}
