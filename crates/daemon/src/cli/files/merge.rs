//! A three-way merge that always has an answer, and never mixes two wordings into a third.
//!
//! Changes to different lines merge as in `git merge-file`, and the same change made twice counts once. Where git would
//! stop, changes to different words still merge. Failing that, both sides' lines are kept whole, one after the other.

use super::diff::{Hunk, apply, by_line, by_word, by_word_within_lines};
use std::ops::Range;

pub struct Merged {
    pub text: String,
    /// The first line, counting from 1, of each passage that now stands in two wordings.
    pub conflicts: Vec<usize>,
}

pub fn merge(base: &str, theirs: &str, ours: &str) -> Merged {
    // With this, adding a line after a last line that has no line break does not count as changing that line.
    let [base, theirs, ours] = [base, theirs, ours].map(|text| format!("{text}\n"));
    let sides = [&theirs, &ours].map(|side| by_line(&base, side));
    let (mut text, mut conflicts, mut at) = (String::new(), Vec::new(), 0);
    for region in regions(&sides) {
        text += &base[at..region.lines.start];
        at = region.lines.end;
        let merged = region.merge_words(&base[region.lines.clone()]).unwrap_or_else(|| {
            conflicts.extend(region.is_conflict().then_some(text.len()));
            region.keep_both()
        });
        text += &merged;
    }
    text += &base[at..];
    let line = |(line, at): &mut (usize, usize), start| {
        (*line, *at) = (*line + text[*at..start].matches('\n').count(), start);
        Some(*line)
    };
    let conflicts = conflicts.into_iter().scan((1, 0), line).collect();
    text.pop();
    Merged { text, conflicts }
}

/// Hunks that overlap or touch, and so have to be merged together.
struct Region<'a> {
    /// Their bytes in the base.
    lines: Range<usize>,
    /// Theirs, and ours. They count from the start of `lines`.
    sides: [Vec<Hunk<'a>>; 2],
}

fn regions<'a>(sides: &[Vec<Hunk<'a>>; 2]) -> Vec<Region<'a>> {
    let mut regions: Vec<Region> = Vec::new();
    for (side, Hunk { old, new }) in in_order(sides) {
        let region = regions.pop_if(|last| old.start <= last.lines.end);
        let mut region = region.unwrap_or(Region { lines: old.clone(), sides: Default::default() });
        region.lines.end = region.lines.end.max(old.end);
        region.sides[side].push(Hunk { old: old.start - region.lines.start..old.end - region.lines.start, new });
        regions.push(region);
    }
    regions
}

/// Both sides' hunks, each with the number of its side. Theirs come first where they are level.
fn in_order<'a>(sides: &[Vec<Hunk<'a>>; 2]) -> Vec<(usize, Hunk<'a>)> {
    let mut hunks: Vec<_> = (0..2).flat_map(|side| sides[side].iter().map(move |hunk| (side, hunk.clone()))).collect();
    hunks.sort_by_key(|(_, hunk)| (hunk.old.start, !hunk.old.is_empty()));
    hunks
}

impl Region<'_> {
    /// None if the two sides changed the same words, or neighbouring ones, in different ways, or if it is unclear
    /// what became of a line that both changed.
    fn merge_words(&self, base: &str) -> Option<String> {
        let [theirs, ours] = self.sides.each_ref().map(|hunks| apply(base, hunks));
        if self.sides[0].is_empty() || theirs == ours {
            return Some(ours);
        } else if self.sides[1].is_empty() {
            return Some(theirs);
        }
        let narrow = if self.is_conflict() { by_word_within_lines } else { by_word };
        let words = in_order(&self.sides.each_ref().map(|lines| narrow(base, lines)));
        let mut words: Vec<_> = words.into_iter().map(|(_, hunk)| hunk).collect();
        words.dedup();
        words.windows(2).all(|pair| pair[0].old.end < pair[1].old.start).then(|| apply(base, &words))
    }

    /// Every line that either side wrote. Lines that begin or end the other side's hunk too are taken once.
    fn keep_both(&self) -> String {
        let mut kept: Vec<(usize, &str)> = Vec::new();
        let includes = |all: &str, part: &str| {
            all.starts_with(part) || all.strip_suffix(part).is_some_and(|before| before.ends_with('\n'))
        };
        for (side, Hunk { new, .. }) in in_order(&self.sides) {
            kept.pop_if(|(other, last)| *other != side && includes(new, last));
            if !kept.last().is_some_and(|(other, last)| *other != side && includes(last, new)) {
                kept.push((side, new));
            }
        }
        kept.into_iter().map(|(_, lines)| lines).collect()
    }

    /// Whether one side changed lines that the other changed or wrote among. Two additions at one place are no conflict.
    fn is_conflict(&self) -> bool {
        let overlap = |a: &Hunk, b: &Hunk| a.old.start < b.old.end && b.old.start < a.old.end;
        in_order(&self.sides).windows(2).any(|pair| overlap(&pair[0].1, &pair[1].1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::process::Command;

    fn merged(base: &str, theirs: &str, ours: &str) -> (String, Vec<usize>) {
        let Merged { text, conflicts } = merge(base, theirs, ours);
        (text, conflicts)
    }

    #[test]
    fn different_words_of_one_line_merge_and_the_same_change_counts_once() {
        assert_eq!(merged("a b c d e", "A b C d e", "a b C d E"), ("A b C d E".into(), vec![]));
    }

    #[test]
    fn two_wordings_are_both_kept_whole_and_named() {
        let both = "Bolts\nTorque: 130 Nm\nTorque: 140 Nm\n".into();
        assert_eq!(
            merged("Bolts\nTorque: 120 Nm\n", "Bolts\nTorque: 130 Nm\n", "Bolts\nTorque: 140 Nm\n"),
            (both, vec![2])
        );
        assert_eq!(merged("a\nb 1\nc\n", "a\nc\n", "a\nb 2\nc\n"), ("a\nb 2\nc\n".into(), vec![2]));
    }

    #[test]
    fn a_word_is_never_changed_on_a_line_that_only_looks_like_its_own() {
        let (base, opened) = ("Tank 2: shut and dry\n", "Tank 2: open and dry\n");
        for other in [
            "Tank 1: shut and dry\nTank 2: shut and wet\n",
            "Tank 1: shut and dry\nTank 2 is shut and wet\n",
            "Tank 2: shut and wet\nTank 3: shut and dry\n",
        ] {
            assert_eq!(merged(base, other, opened), (format!("{other}{opened}"), vec![1]));
            assert_eq!(merged(base, opened, other), (format!("{opened}{other}"), vec![1]));
        }
        let (third, other) = ("Tank 3: shut and dry\n", "Tank 3: shut and wet\n");
        let text = merged(&format!("{base}{third}"), other, &format!("{opened}{third}")).0;
        assert_eq!(text, format!("{other}{opened}"));
    }

    #[test]
    fn neighbouring_lines_and_two_entries_in_a_log_are_no_conflict() {
        assert_eq!(merged("a\nb\nc\n", "b\nc\n", "a\nB\nc\n"), ("B\nc\n".into(), vec![]));
        assert!(merged("1", "1\n2\ncalm", "1\n3\ncalm").1.is_empty());
        assert_eq!(merged("1\n", "1\n2\ncalm\n", "1\n3\ncalm\n").0, "1\n2\ncalm\n3\ncalm\n");
        assert_eq!(merged("1", "1\n2", "1\n3").0, "1\n2\n3");
    }

    #[test]
    fn lines_that_are_in_already_are_not_doubled() {
        assert_eq!(merged("1\n", "1\n2\n", "1\n2\n3\n").0, "1\n2\n3\n");
        assert_eq!(merged("1\n", "1\nnote\n2\n", "1\n2\n").0, "1\nnote\n2\n");
    }

    /// Lines of a manual are changed, added and dropped. Every new word is unique, so none can be lost or doubled unseen.
    #[test]
    fn whatever_git_merges_comes_out_the_same_and_no_new_word_is_ever_lost() {
        let (folder, mut clean) = (tempfile::tempdir().unwrap(), 0);
        for seed in 0..300 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let base: Vec<_> =
                (0..30).map(|n| if n % 4 == 3 { "\n".into() } else { format!("Tank {n}: shut\n") }).collect();
            let [theirs, ours] = ["theirs", "ours"].map(|side| {
                let mut lines = base.clone();
                for n in 0..3 {
                    let at = rng.random_range(0..lines.len());
                    match rng.random_range(0..3) {
                        0 => lines[at] = lines[at].replace("shut", &format!("{side}{n}")),
                        1 => lines.insert(at, format!("Note {side}{n}\n\n")),
                        _ => drop(lines.remove(at)),
                    }
                }
                lines.concat()
            });
            let (base, files) = (base.concat(), ["ours", "base", "theirs"].map(|name| folder.path().join(name)));
            let text = merge(&base, &theirs, &ours).text;
            for word in theirs.split_whitespace().chain(ours.split_whitespace()) {
                let is_new = word.starts_with("theirs") || word.starts_with("ours");
                assert!(!is_new || text.matches(word).count() == 1, "seed {seed}: {word} in {text}");
            }
            files.iter().zip([ours, base, theirs]).for_each(|(file, text)| std::fs::write(file, text).unwrap());
            let git = Command::new("git").args(["merge-file", "-p"]).args(files).output().unwrap();
            if git.status.success() {
                assert_eq!(text, String::from_utf8(git.stdout).unwrap(), "seed {seed}");
                clean += 1;
            }
        }
        assert!((100..250).contains(&clean), "git merged {clean}");
    }
}
