//! One line of the names: `state, identity, name, former name, who, when, hash of the text, age, hash of its ids, its folder's former names, its folders' moves`, with tabs between.

use super::folder_moves::FolderMoves;
use crate::change::is_valid_name;
use crate::identity::PeerId;
use crate::ledger::Age;
use crate::naming::{has_the_names, hash_of, is_hidden, is_valid_identity};
use crate::store;
use crate::time::Wall;
use driftline_text::{Span, Version};
use std::fmt;
use std::sync::{Arc, LazyLock};

/// Of two lines for one document, the one with the greater state counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// Its text goes, unless an edit or a restoration is on its way.
    Emptying,
    Trashed,
    Live,
}

const WORDS: [(State, &str); 3] = [(State::Emptying, "emptying"), (State::Trashed, "trashed"), (State::Live, "live")];

/// Stands for the very characters that somebody meant to throw away. The same words, typed again, are other characters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// A hash of how they read.
    pub text: u64,
    /// A hash of their first ids. Builds before folder format 10 did not write it.
    pub ids: Option<u64>,
}

impl Seen {
    /// `runs` are the ids of `text`, from left to right.
    pub fn of(text: &str, runs: Vec<Span>) -> Seen {
        let ids = store::encode(&Vec::from_iter(Version::from_iter(runs).spans()));
        Seen { text: hash_of(text.as_bytes()), ids: Some(hash_of(&ids)) }
    }

    pub fn is_nothing(self) -> bool {
        static NOTHING: LazyLock<Seen> = LazyLock::new(|| Seen::of("", Vec::new()));
        self.text == NOTHING.text
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub state: State,
    pub identity: Arc<str>,
    pub name: Arc<str>,
    /// What its author knew the document as.
    pub former: Arc<str>,
    pub by: PeerId,
    /// By its author's clock, and only for people to read.
    pub at: Wall,
    /// Zero if it is live.
    pub seen: Seen,
    /// Makes it the leader's copy of a trash line, which only says when the fleet got that.
    pub arrived: Option<Age>,
    /// What its top-level folder was called before that was renamed as a whole, with `/` between several.
    pub folder_was: Arc<str>,
    pub folder_moves: FolderMoves,
}

impl Entry {
    /// Later builds may add fields at the end.
    pub fn parse(line: &str) -> Option<Entry> {
        let mut fields = line.split('\t');
        let mut next = || fields.next();
        let (word, identity, name, former) = (next()?, next()?, next()?, next()?);
        let former = if former.is_empty() { name } else { former };
        (is_valid_identity(identity) && !is_hidden(identity) && is_valid_name(name) && is_valid_name(former))
            .then_some(())?;
        let (by, at) = (PeerId(next()?.parse().ok()?), Wall { unix_seconds: next()?.parse().ok()? });
        let text = u64::from_str_radix(next()?, 16).ok()?;
        let arrived = next()?.parse().ok().map(|seconds| Age { seconds });
        let seen = Seen { text, ids: next().and_then(|ids| u64::from_str_radix(ids, 16).ok()) };
        let state = WORDS.iter().find(|it| it.1 == word)?.0;
        Some(Entry {
            state,
            identity: identity.into(),
            name: name.into(),
            former: former.into(),
            by,
            at,
            seen,
            arrived,
            folder_was: next().unwrap_or_default().into(),
            folder_moves: FolderMoves::parse(next().unwrap_or_default()),
        })
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Entry {
            state,
            identity,
            name,
            former,
            by: PeerId(by),
            at,
            seen: Seen { text, ids },
            arrived,
            folder_was,
            folder_moves,
        } = self;
        let (word, former) = (WORDS[*state as usize].1, if former == name { "" } else { former });
        write!(f, "{word}\t{identity}\t{name}\t{former}\t{by}\t{}\t{text:x}\t", at.unix_seconds)?;
        arrived.iter().try_for_each(|age| write!(f, "{}", age.seconds))?;
        let rest = format!("\t{}\t{folder_was}\t{folder_moves}", ids.map(|ids| format!("{ids:x}")).unwrap_or_default());
        f.write_str(rest.trim_end_matches('\t'))
    }
}

/// The text of a report or a loss in this document, as a person should read it. Lines of the names are put into words.
pub fn wording_of(identity: &str, text: String) -> String {
    if !has_the_names(identity) {
        return text;
    }
    let entries = text.lines().filter_map(Entry::parse).filter(|entry| entry.arrived.is_none());
    let sentences = entries.map(|Entry { state, name, former, .. }| match state {
        State::Live if former == name => format!("Keep {name}\n"),
        State::Live => format!("Rename {former} to {name}\n"),
        State::Trashed => format!("Move {name} to the trash\n"),
        State::Emptying => format!("Delete {name} for good\n"),
    });
    sentences.collect()
}

#[test]
fn a_line_reads_back_and_a_torn_one_is_skipped() {
    let line = "trashed\tlog\u{1f}2\told/log\tlog\t7\t1800000000\tbeef\t86400";
    for line in [line, &format!("{line}\tf00d"), &format!("{line}\t\tice/ice27")] {
        assert_eq!(Entry::parse(line).unwrap().to_string(), line);
    }
    assert_eq!((Entry::parse(&line[1..]), Entry::parse(&line[..30])), (None, None));
}
