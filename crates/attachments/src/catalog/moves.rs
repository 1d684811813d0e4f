//! The line that tells of a folder's rename, so that a file which was put there meanwhile can follow.
//!
//! Each entry's line ends with the number of the latest move of its folders that its author knew. So one that has a lower number
//! than a move has *crossed* it, and one that was put under the old name afterwards has not.

/// Which of a line's fields has that number.
const SEEN_FIELD: usize = 9;

/// `M NUMBER FROM TO`, with tabs.
#[derive(Clone)]
pub(super) struct Move {
    /// The time, or else one more than any that its author knew.
    pub number: u64,
    /// It ends with a slash.
    pub from: String,
    /// It ends with a slash, or is empty.
    pub to: String,
}

impl Move {
    pub fn line(&self) -> String {
        format!("M\t{}\t{}\t{}", self.number, self.from, self.to)
    }

    pub fn parse(line: &str) -> Option<Move> {
        let [number, from, to] = Vec::from_iter(line.strip_prefix("M\t")?.split('\t'))[..] else { return None };
        from.ends_with('/').then_some(Move { number: number.parse().ok()?, from: from.into(), to: to.into() })
    }

    /// Where it takes that path. If `logs` becomes `logs/2026`, what is in the latter stays.
    pub fn apply(&self, path: &str) -> Option<String> {
        let is_there = self.to.starts_with(&self.from) && path.starts_with(&self.to);
        path.strip_prefix(&self.from).filter(|_| !is_there).map(|rest| format!("{}{rest}", self.to))
    }
}

/// The number at the end of an entry's line.
pub(super) fn seen_by(line: &str) -> u64 {
    line.split('\t').nth(SEEN_FIELD).and_then(|it| it.parse().ok()).unwrap_or_default()
}
