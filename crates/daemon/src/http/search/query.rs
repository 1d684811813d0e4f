//! What a search asks for, and how well one document answers it.

use super::folded::Folded;
use super::{Found, Hit};
use driftline_node::problem::{Code, Problem};
use regex::{Regex, RegexBuilder};
use std::ops::Range;

const MAX_QUERY_BYTES: usize = 256;
/// Of each word, to choose the hits from.
const MAX_KEPT_MATCHES: usize = 100;
const HITS: usize = 3;
const CONTEXT_CHARS: usize = 40;
/// Between the words of a phrase, which may run over the end of a line, also of a quoted one. Folding leaves no other spaces.
const SPACE: &str = r"(?:[\t-\r \u{85}\u{1680}\u{2028}\u{2029}]|\n>)";
/// What may stand where a word begins or ends: Markdown's emphasis, code and links, and quotes, which a query cannot have.
const MARK: &str = r#"(?:[*_~`\["]|\]\([^)\n ]*\))"#;

pub struct Query {
    /// A phrase counts as one word.
    words: Vec<Regex>,
    /// All of them in a row, if there are several.
    run: Option<Regex>,
    as_a_name: Vec<String>,
}

/// The greater comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    is_the_name: bool,
    is_named: bool,
    has_the_run: bool,
    is_in_the_files_name: bool,
    matches: usize,
}

impl Query {
    /// A phrase whose quote is not closed yet runs to the end.
    pub fn new(query: &str) -> Result<Query, Problem> {
        if query.len() > MAX_QUERY_BYTES {
            return Err(Code::TooLarge.because(format!("a search has at most {MAX_QUERY_BYTES} bytes")));
        }
        let (query, mut words, mut all) = (Folded::new(query), Vec::<Regex>::new(), Vec::new());
        for (index, stretch) in query.text().split('"').enumerate() {
            let parts = Vec::from_iter(stretch.split_whitespace());
            let is_quoted = index % 2 == 1;
            for phrase in parts.chunks(if is_quoted { parts.len().max(1) } else { 1 }) {
                let word = phrase.join(" ");
                if !words.iter().any(|earlier| earlier.find(&word).is_some_and(|found| found.len() == word.len())) {
                    words.push(in_a_row(phrase)?);
                }
            }
            all.extend(parts);
        }
        let run = (words.len() > 1).then(|| in_a_row(&all)).transpose()?;
        Ok(Query { words, run, as_a_name: bare_words(query.text()) })
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Its hits have no ids yet.
    pub fn find(&self, name: &str, text: &str) -> Option<(Rank, Found)> {
        let (plain_name, plain) = (Folded::new(name), Folded::new(text));
        let original = |found: regex::Match| {
            let [start, end] = [found.start(), found.end()].map(|offset| plain.original(offset));
            (text.floor_char_boundary(start), text.ceil_char_boundary(end))
        };
        let (mut matches, mut beyond) = (Vec::new(), 0);
        for word in &self.words {
            let before = matches.len();
            let mut all = word.find_iter(plain.text()).fuse();
            matches.extend(all.by_ref().take(MAX_KEPT_MATCHES).map(original).enumerate());
            beyond += all.count();
            if matches.len() == before && !word.is_match(plain_name.text()) {
                return None;
            }
        }
        // Each word's first match comes before any word's second, so that a common word does not hide a rare one.
        matches.sort_unstable();
        let run = self.run.as_ref().and_then(|run| run.find(plain.text())).map(original);
        let mut hits = Hit::some_of(text, run.into_iter().chain(matches.iter().map(|&(_, bytes)| bytes)));
        let best = hits.first().map(|best| hits.iter().filter(|hit| hit.position < best.position).count());
        hits.sort_by_key(|hit| hit.position);

        let has_all = |text: &str| self.words.iter().all(|word| word.is_match(text));
        let (path, file) = (plain_name.text(), plain_name.text().rsplit('/').next().unwrap_or_default());
        let mut spellings = [path, file].into_iter().flat_map(|it| [it, it.rsplit_once('.').map_or(it, |it| it.0)]);
        let rank = Rank {
            is_the_name: !self.as_a_name.is_empty() && spellings.any(|it| bare_words(it) == self.as_a_name),
            is_named: has_all(path),
            has_the_run: run.is_some(),
            is_in_the_files_name: has_all(file),
            matches: matches.len() + beyond,
        };
        let (named, best) = (rank.is_named, best.filter(|_| !rank.is_named));
        Some((rank, Found { name: name.into(), named, matches: rank.matches, hits, best, unread: false }))
    }
}

fn in_a_row(words: &[&str]) -> Result<Regex, Problem> {
    let word = |word: &&str| {
        let characters = Vec::from_iter(word.chars());
        let parts = characters.chunk_by(|a, b| a.is_alphanumeric() == b.is_alphanumeric());
        Vec::from_iter(parts.map(|part| regex::escape(&String::from_iter(part)))).join(&format!("{MARK}*"))
    };
    let pattern = Vec::from_iter(words.iter().map(word)).join(&format!("(?:{MARK}*{SPACE})+{MARK}*"));
    RegexBuilder::new(&pattern).case_insensitive(true).build().map_err(|error| Code::Malformed.because(error))
}

fn bare_words(text: &str) -> Vec<String> {
    text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

impl Hit {
    /// The first few of `matches` that no earlier hit shows.
    fn some_of(text: &str, matches: impl Iterator<Item = (usize, usize)>) -> Vec<Hit> {
        let mut hits: Vec<(Range<usize>, Hit)> = Vec::new();
        for (start, end) in matches {
            if hits.len() < HITS && !hits.iter().any(|(shown, _)| shown.start <= start && end <= shown.end) {
                let hit = Hit::at(text, start..end);
                hits.push((start - hit.before.len()..end + hit.after.len(), hit));
            }
        }
        hits.into_iter().map(|(_, hit)| hit).collect()
    }

    fn at(text: &str, Range { start, end }: Range<usize>) -> Hit {
        let is_in_the_line = |c: &char| !['\r', '\n', '\u{feff}'].contains(c);
        let before: Vec<_> = text[..start].chars().rev().take_while(is_in_the_line).take(CONTEXT_CHARS).collect();
        Hit {
            position: text[..start].chars().count(),
            before: before.into_iter().rev().collect(),
            text: text[start..end].into(),
            after: text[end..].chars().take_while(is_in_the_line).take(CONTEXT_CHARS).collect(),
            ids: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(query: &str, name: &str, text: &str) -> Option<Found> {
        Query::new(query).unwrap().find(name, text).map(|(_, found)| found)
    }

    #[test]
    fn what_reads_alike_is_found_whichever_side_has_which_spelling() {
        for (typed, written) in [
            ("ship's", "ship’s"),
            ("generator", "gene\u{ad}rator"),
            ("filter", "ﬁlter"),
            ("manoeuvre", "manœuvre"),
            ("STRASSE", "Straße"),
            ("-18°C", "−18℃"),
            ("co2", "CO₂"),
            ("41\u{3bc}S", "41\u{b5}S"),
            ("a-frame", "A\u{2011}frame"),
            ("がす", "か\u{3099}す"),
            ("한", "\u{1112}\u{1161}\u{11ab}"),
        ] {
            assert_eq!(hits(typed, &format!("\u{feff}é {written}.")), [(3, written.into())]);
            assert_eq!(hits(written, typed), [(0, typed.into())]);
        }
        assert_eq!([hits("f", "éﬃ"), hits("i", "éﬃ")], [[(1, "ﬃ".into())], [(1, "ﬃ".into())]]);
        assert_eq!([hits("か", "か\u{3099}"), hits("23", "2*3")], [[], []]);
    }

    #[test]
    fn a_phrase_runs_across_the_marks_of_markdown() {
        for written in ["**not**, ever", "_not_, *ever", "`not`,\n> ever", "[not](a/b.md), “ever", "n**o**t, ever"] {
            assert_eq!(hits("\"do not, ever\"", &format!("Do {written}")), [(0, format!("Do {written}"))]);
        }
    }

    #[test]
    fn an_exact_name_comes_first_and_a_run_of_the_words_before_any_number_of_them() {
        let (query, many) = (Query::new("fuel pump").unwrap(), "pump, fuel.\n".repeat(50));
        let run = many.clone() + "The fuel pump.";
        let best_first = [
            ("engine/Fuel-pump.md", ""),
            ("fuel-pump-parts.md", ""),
            ("fuel/pump/day-1.md", &many),
            ("log", "The fuel pump."),
            ("log", &many),
        ];
        assert!(best_first.map(|(name, text)| query.find(name, text).unwrap().0).is_sorted_by(|a, b| a > b));
        let Found { hits, best, .. } = find("fuel pump", "log", &run).unwrap();
        assert_eq!(hits[best.unwrap()].text, "fuel pump");
    }

    #[test]
    fn every_word_must_match_and_positions_count_code_points() {
        let search = |query| find(query, "logs/ice.md", "🐧 seen\nat Ny-Ålesund (a.m.)\nby two");
        let hit =
            Hit {
                position: 13, before: "at Ny-".into(), text: "Ålesund".into(), after: " (a.m.)".into(), ids: vec![]
            };
        assert_eq!(search("ålesund ICE").unwrap().hits, [hit]);
        assert!(search("ålesund krill").is_none());
        assert!(search("s..n").is_none());
    }

    fn hits(query: &str, text: &str) -> Vec<(usize, String)> {
        let hits = find(query, "log", text).into_iter().flat_map(|found| found.hits);
        hits.map(|hit| (hit.position, hit.text)).collect()
    }

    #[test]
    fn accents_count_on_neither_side_and_hits_are_as_written() {
        assert_eq!(hits("tromso", "Été à Tromsø"), [(6, "Tromsø".into())]);
        assert_eq!(hits("CAFÉ", "cafe"), [(0, "cafe".into())]);
        assert_eq!(hits("cafe", "e\u{301} cafe\u{301}!"), [(3, "cafe\u{301}".into())]);
        assert!(find("meteo", "météo.md", "").unwrap().named);
    }

    #[test]
    fn a_phrase_is_its_words_in_order_with_only_space_between() {
        let text = "ice, fast\nand fast\r\n  ice";
        for query in ["\"fast ice\"", "“FAST  ice”", "log \"fast ice", "\"fast ice\" \"fast ice\" \"\""] {
            assert_eq!(hits(query, text), [(14, "fast\r\n  ice".into())], "{query}");
        }
        assert_eq!(hits("\"ice fast\"", text), []);
        assert!(Query::new("\" \" \u{301}").unwrap().is_empty());
    }

    #[test]
    fn a_phrase_finds_itself_whatever_space_it_has() {
        for space in ('\0'..=char::MAX).filter(|c| c.is_whitespace()) {
            assert_eq!(hits(&format!("\"40{space}kn\""), &format!("40{space}kn")).len(), 1, "{space:?}");
        }
    }

    #[test]
    fn every_match_is_counted() {
        assert_eq!(find("krill", "log", &"krill ".repeat(159)).unwrap().matches, 159);
    }

    #[test]
    fn a_repeated_word_counts_once() {
        let matches = |query| find(query, "log", "ice, iceberg, krill").unwrap().matches;
        assert_eq!([matches("ice krill"), matches("ice krill ICE"), matches("ice iceberg")], [3, 3, 3]);
    }

    #[test]
    fn hits_show_every_word_and_no_passage_twice() {
        let found = find("ice krill", "log", "ice on ice\nice\nice\nice\nkrill").unwrap();
        assert_eq!((found.matches, Vec::from_iter(found.hits.iter().map(|hit| hit.position))), (6, vec![0, 11, 19]));
    }
}
