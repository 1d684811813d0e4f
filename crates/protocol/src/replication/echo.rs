//! Each update of the ledger names its epoch and that one's seal, which seldom change. A link need not carry them twice.

use serde::{Deserialize, Serialize};

/// They lie within so many bytes of an update's start.
const REACH: usize = 48;

/// Bytes that were left out `at` one place, since the last update had them `from` another.
#[derive(Debug, Serialize, Deserialize)]
pub struct Echo {
    at: usize,
    from: usize,
    len: usize,
}

/// The start of the last update that went one way over a link.
#[derive(Default)]
pub struct LastUpdate(Vec<u8>);

impl LastUpdate {
    pub fn take_out(&mut self, bytes: &mut Vec<u8>) -> Option<Echo> {
        let last = std::mem::replace(&mut self.0, start_of(bytes));
        let echo = |at: usize, from: usize| {
            let len = std::iter::zip(&self.0[at..], &last[from..]).take_while(|(new, old)| new == old).count();
            Echo { at, from, len }
        };
        let all = (0..self.0.len()).flat_map(|at| (0..last.len()).map(move |from| (at, from)));
        let longest = all.map(|(at, from)| echo(at, from)).max_by_key(|it| it.len).filter(|it| it.len > 3)?;
        bytes.drain(longest.at..longest.at + longest.len);
        Some(longest)
    }

    /// The bytes as they were before. None if the echo is garbage.
    pub fn put_back(&mut self, bytes: &[u8], echo: Option<Echo>) -> Option<Vec<u8>> {
        let Echo { at, from, len } = echo.unwrap_or(Echo { at: 0, from: 0, len: 0 });
        let (before, after) = bytes.split_at_checked(at)?;
        let whole = [before, self.0.get(from..)?.get(..len)?, after].concat();
        self.0 = start_of(&whole);
        Some(whole)
    }
}

fn start_of(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().copied().take(REACH).collect()
}
