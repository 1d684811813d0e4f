//! Both sides add, drop and replace sections that look alike, and change lines in them.

use super::*;

const WORDS: &str =
    "boat cable crane door drift flag fuel hose ice krill lamp mast pump radio rope saw seal skua snow tank";

/// A section that knows who it is. The merge sees only its text.
#[derive(Clone, PartialEq)]
struct Section {
    /// Rises through the text. Those of the base are multiples of 100.
    identity: usize,
    lines: Vec<String>,
}

struct Style {
    /// What stands above each heading, and below each section.
    lead: &'static [&'static str],
    trail: &'static [&'static str],
    heading: &'static str,
    is_prose: bool,
}

impl Style {
    fn section(&self, identity: usize, rng: &mut SmallRng) -> Section {
        let words = Vec::from_iter(WORDS.split(' '));
        let mut lines = Vec::from_iter(self.lead.iter().map(|line| line.to_string()));
        if self.is_prose {
            lines.extend([format!("{}{} n{identity}", self.heading, words.choose(rng).unwrap()), String::new()]);
            for _ in 0..rng.random_range(1..4) {
                lines.push(Vec::from_iter(words.choose_multiple(rng, 6).copied()).join(" "));
            }
            lines.extend(["".into(), "WARNING: isolate the power first.".into()]);
        } else {
            lines.push(format!("{}n{identity}", self.heading));
            lines.extend(
                ["fuel", "food", "radio"].map(|it| format!("{it}: {}", ["ok", "ok", "low"].choose(rng).unwrap())),
            );
        }
        lines.extend(self.trail.iter().map(|line| line.to_string()));
        Section { identity, lines }
    }

    /// If not, a section in the place of its look-alike is the very text of one changed line.
    fn shows_its_headings(&self) -> bool {
        let above = self.lead.last().or(self.trail.last());
        self.heading.starts_with('#') || !self.is_prose && above.is_some_and(|line| *line != "Report")
    }

    /// `side` is 1 for theirs and 2 for ours.
    fn changed(&self, base: &[Section], side: usize, rng: &mut SmallRng) -> Vec<Section> {
        let mut sections = base.to_vec();
        for n in 0..rng.random_range(1..3) {
            let at = rng.random_range(0..base.len());
            let (identity, change) = (base[at].identity, rng.random_range(0..5));
            if change < 2 {
                sections.retain(|it| it.identity != identity);
            }
            if change == 1 || change == 2 {
                sections.push(self.section(identity + 100 * rng.random_range(0..2) - 100 + 10 * side + n, rng));
            }
            if let Some(section) = sections.iter_mut().find(|it| it.identity == identity && change > 2) {
                let mut lines = Vec::from_iter(section.lines.iter_mut().filter(|line| !line.is_empty()));
                let at = rng.random_range(0..lines.len());
                *lines[at] += &format!(" s{side}v{n}");
            }
        }
        sections.sort_by_key(|it| it.identity);
        sections
    }
}

fn text(sections: &[Section]) -> String {
    String::from_iter(sections.iter().flat_map(|it| &it.lines).flat_map(|line| [line, "\n"]))
}

/// The sections that the two meant. None if they changed one line, or one changed what the other dropped.
fn meant([base, theirs, ours]: [&[Section]; 3]) -> Option<Vec<Section>> {
    fn either<T: PartialEq>(was: T, theirs: T, ours: T) -> Option<T> {
        if theirs == was { Some(ours) } else { (ours == was || ours == theirs).then_some(theirs) }
    }
    let mut sections = Vec::new();
    for identity in BTreeSet::from_iter([base, theirs, ours].concat().iter().map(|it| it.identity)) {
        match [base, theirs, ours].map(|side| side.iter().find(|it| it.identity == identity)) {
            [Some(was), Some(theirs), Some(ours)] => {
                let line = |at: usize| either(&was.lines[at], &theirs.lines[at], &ours.lines[at]).cloned();
                sections.push(Section { identity, lines: (0..was.lines.len()).map(line).collect::<Option<_>>()? });
            }
            [was, theirs, ours] => sections.extend(either(was, theirs, ours)?.cloned()),
        }
    }
    Some(sections)
}

/// Whether `text` is just these sections, each whole. New ones with no old one between them have no true order.
fn consists_of(mut text: &str, mut sections: Vec<Section>) -> bool {
    while !sections.is_empty() {
        let may_be_next = sections.iter().take_while(|it| it.identity % 100 > 0).count().max(1);
        let is_next = |&at: &usize| text.starts_with(&self::text(&sections[at..=at]));
        let Some(next) = (0..may_be_next).find(is_next) else { return false };
        text = &text[self::text(&[sections.remove(next)]).len()..];
    }
    text.is_empty()
}

#[test]
fn sections_come_out_whole_and_as_they_were_meant_or_are_named() {
    let mut clean = 0;
    // The last four are rare draws that have each been wrong.
    for seed in (0..20_000).chain([25_876, 29_839, 36_390, 73_835]) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let style = Style {
            lead: [&[][..], &[], &["---"], &["---", ""], &["Report"]].choose(&mut rng).unwrap(),
            trail: [&[""][..], &[""], &[], &["", "***"]].choose(&mut rng).unwrap(),
            heading: ["## ", "Hut "].choose(&mut rng).unwrap(),
            is_prose: rng.random(),
        };
        let base = Vec::from_iter((1..rng.random_range(3..8)).map(|n| style.section(100 * n, &mut rng)));
        let [theirs, ours] = [1, 2].map(|side| style.changed(&base, side, &mut rng));
        let has_replaced = |side: &[Section]| {
            let added = side.iter().filter(|it| it.identity % 100 > 0).count();
            added > 0 && side.len() < base.len() + added
        };
        if !style.shows_its_headings() && (has_replaced(&theirs) || has_replaced(&ours)) {
            continue;
        }
        let texts = [&base, &theirs, &ours].map(|sections| text(sections));
        let (got, conflicts) = merged(&texts[0], &texts[1], &texts[2]);
        let is_right = meant([&base, &theirs, &ours]).is_some_and(|sections| consists_of(&got, sections));
        assert!(is_right || !conflicts.is_empty(), "seed {seed}: {texts:#?}\n{got:?}");
        clean += usize::from(conflicts.is_empty());
    }
    assert!(clean > 9000, "only {clean} merges had no conflict");
}
