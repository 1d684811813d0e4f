//! One line of the names: `state, identity, name, former name, who, when, hash of the text, age`, with tabs between.

use crate::change::is_valid_name;
use crate::identity::PeerId;
use crate::ledger::Age;
use crate::naming::{has_the_names, is_hidden, is_valid_identity};
use crate::time::Wall;
use std::fmt;
use std::sync::Arc;

/// Of two lines for one document, the one with the greater state counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// Its text goes, unless an edit or a restoration is on its way.
    Emptying,
    Trashed,
    Live,
}

const WORDS: [(State, &str); 3] = [(State::Emptying, "emptying"), (State::Trashed, "trashed"), (State::Live, "live")];

/// Stands for the text that somebody meant to throw away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TextHash(u64);

impl TextHash {
    pub fn of(text: &str) -> TextHash {
        TextHash(u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")))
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
    pub text: TextHash,
    /// Makes it the leader's copy of a trash line, which only says when the fleet got that.
    pub arrived: Option<Age>,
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
        Some(Entry {
            state: WORDS.iter().find(|it| it.1 == word)?.0,
            identity: identity.into(),
            name: name.into(),
            former: former.into(),
            by: PeerId(next()?.parse().ok()?),
            at: Wall { unix_seconds: next()?.parse().ok()? },
            text: TextHash(u64::from_str_radix(next()?, 16).ok()?),
            arrived: next()?.parse().ok().map(|seconds| Age { seconds }),
        })
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Entry { state, identity, name, former, by: PeerId(by), at, text: TextHash(text), arrived } = self;
        let (word, former) = (WORDS[*state as usize].1, if former == name { "" } else { former });
        write!(f, "{word}\t{identity}\t{name}\t{former}\t{by}\t{}\t{text:x}\t", at.unix_seconds)?;
        arrived.iter().try_for_each(|age| write!(f, "{}", age.seconds))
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
    assert_eq!(Entry::parse(line).unwrap().to_string(), line);
    assert_eq!((Entry::parse(&line[1..]), Entry::parse(&line[..30])), (None, None));
}
