//! The line that tells of a rename, so that a file which was added or replaced under the old name meanwhile can follow.
//!
//! Each entry says which renames of its path its author had [`Seen`]. It has *crossed* any other, and one that was put under the
//! old name afterwards has crossed none.

use super::Stamp;
use std::collections::BTreeMap;
use std::fmt;

/// The low bits of a move's number are its author's id.
const PEER_BITS: u32 = u16::BITS;
/// Builds of wire format 19 numbered moves by the time alone, which is less than this.
const FIRST_WITH_A_PEER: u64 = 1 << 40;

/// A set of moves: the number of each peer's latest, which stands for its earlier ones too.
#[derive(Clone, Debug, Default)]
pub(super) struct Seen(BTreeMap<Option<u16>, u64>);

fn mover(number: u64) -> Option<u16> {
    (number >= FIRST_WITH_A_PEER).then_some(number as u16)
}

impl Seen {
    pub fn parse(text: &str) -> Seen {
        Seen::default().and(text.split(',').filter_map(|it| it.parse().ok()))
    }

    pub fn and(mut self, numbers: impl IntoIterator<Item = u64>) -> Seen {
        for number in numbers {
            let latest = self.0.entry(mover(number)).or_default();
            *latest = number.max(*latest);
        }
        self
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.0.values().copied()
    }

    pub fn has(&self, it: &Move) -> bool {
        self.0.get(&mover(it.number)).is_some_and(|&latest| latest >= it.number)
    }
}

impl fmt::Display for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.numbers().map(|it| it.to_string())).join(","))
    }
}

/// `M NUMBER FROM TO SEEN FAMILY`, with tabs.
#[derive(Clone)]
pub(super) struct Move {
    /// Higher than that of any move that its author knew.
    pub number: u64,
    /// A folder's ends with a slash.
    pub from: String,
    /// A folder's ends with a slash, or is empty.
    pub to: String,
    /// By its author.
    pub seen: Seen,
    /// The [family](super::lineage::Lineage::family) of the one file that was renamed. None for a folder.
    pub family: Option<u64>,
    /// Its line is.
    pub is_stable: bool,
}

impl Move {
    pub fn new(stamp: Stamp, seen: Seen, [from, to]: [String; 2], family: Option<u64>) -> Move {
        let ticks = seen.numbers().map(|it| (it >> PEER_BITS) + 1);
        let tick = ticks.fold(stamp.at.max(FIRST_WITH_A_PEER >> PEER_BITS), u64::max).min(u64::MAX >> PEER_BITS);
        Move { number: tick << PEER_BITS | u64::from(stamp.by.0), from, to, seen, family, is_stable: false }
    }

    pub fn line(&self) -> String {
        let Move { number, from, to, seen, family, .. } = self;
        let rest = format!("\t{seen}\t{}", family.map(|it| format!("{it:x}")).unwrap_or_default());
        format!("M\t{number}\t{from}\t{to}{}", rest.trim_end_matches('\t'))
    }

    pub fn parse(line: &str) -> Option<Move> {
        let mut fields = line.strip_prefix("M\t")?.split('\t');
        let (number, from, to) = (fields.next()?.parse().ok()?, fields.next()?.to_owned(), fields.next()?.into());
        let earlier = (number < FIRST_WITH_A_PEER).then(|| u64::saturating_sub(number, 1));
        let seen = Seen::parse(fields.next().unwrap_or_default()).and(earlier);
        let family = fields.next().and_then(|it| u64::from_str_radix(it, 16).ok());
        (from.ends_with('/') == family.is_none()).then_some(Move { number, from, to, seen, family, is_stable: false })
    }

    /// Where it takes that path. If `logs` becomes `logs/2026`, what is in the latter stays.
    pub fn apply(&self, path: &str) -> Option<String> {
        if self.family.is_some() {
            return (path == self.from).then(|| self.to.clone());
        }
        let is_there = self.to.starts_with(&self.from) && path.starts_with(&self.to);
        path.strip_prefix(&self.from).filter(|_| !is_there).map(|rest| format!("{}{rest}", self.to))
    }
}

/// One table's moves, by what they move.
#[derive(Default)]
pub(super) struct Moves(BTreeMap<String, Vec<Move>>);

impl Moves {
    pub fn of(moves: impl Iterator<Item = Move>) -> Moves {
        let mut all = Moves::default();
        moves.for_each(|it| all.0.entry(it.from.clone()).or_default().push(it));
        all
    }

    /// None of these is empty.
    pub fn by_source(&self) -> impl Iterator<Item = &Vec<Move>> {
        self.0.values()
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.0.values().flatten().map(|it| it.number)
    }

    /// Those of this path, and of the folders around it.
    pub fn around(&self, path: &str) -> Vec<&Move> {
        let folders = path.match_indices('/').map(|(slash, _)| &path[..=slash]);
        folders.chain([path]).filter_map(|from| self.0.get(from)).flatten().collect()
    }
}
