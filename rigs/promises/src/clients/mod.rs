//! The load. Each peer has a typist on a WebSocket, a script on plain HTTP, a searcher, a tracker of edits, and
//! someone who watches its status. In a heavy run a second script writes the heavy document.

mod author;
mod script;
mod searcher;
mod tracker;
mod typist;
mod watcher;

pub use script::read;
pub use searcher::{queries, search};
pub use tracker::authors;
pub use watcher::Watcher;

use crate::fleet::Peer;
use crate::layout::{HEAVY_DOC, LIGHT_DOCS};
use crate::record::Record;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::thread::{Scope, sleep};
use std::time::Duration;

/// Before a client tries a peer again.
const BACK_OFF: Duration = Duration::from_millis(40);

/// What the clients of one run share.
#[derive(Default)]
pub struct Clients {
    is_heavy: bool,
    characters: AtomicU32,
    edits: AtomicUsize,
    pub saved: AtomicUsize,
    /// No new edits. Those under way are still retried.
    pub are_finishing: AtomicBool,
    pub are_done: AtomicBool,
}

impl Clients {
    pub fn new(is_heavy: bool) -> Clients {
        Clients { is_heavy, ..Default::default() }
    }

    pub fn attend<'s>(&'s self, scope: &'s Scope<'s, '_>, peer: &'s Peer, record: &'s Record, rng: &mut SmallRng) {
        // Some users are four times as busy as others.
        let author = |mean_gap_ms: f64, rng: &mut SmallRng| {
            let gap = Duration::from_secs_f64(mean_gap_ms * rng.random_range(0.4..1.6) / 1000.0);
            author::Author::new(self, peer.number, record, gap, SmallRng::from_rng(rng))
        };
        let (typist, script) = (author(45.0, rng), author(130.0, rng));
        scope.spawn(move || typist::work(typist, peer));
        scope.spawn(move || script::work(script, peer, |author| author.choose_doc(LIGHT_DOCS.end)));
        // A clone, so that those who only ask leave each seed its faults.
        let mut rng = rng.clone();
        for work in [searcher::work, tracker::work] {
            let rng = SmallRng::from_rng(&mut rng);
            scope.spawn(move || work(self, peer, record, rng));
        }
        if self.is_heavy {
            let script = author(200.0, &mut rng);
            scope.spawn(move || script::work(script, peer, |_| HEAVY_DOC));
        }
        scope.spawn(move || {
            let mut watcher = Watcher::new(peer);
            while !self.are_done.load(Relaxed) {
                watcher.look();
                sleep(Duration::from_millis(150));
            }
        });
    }

    /// Text that nobody has typed yet, of three and four bytes a character.
    fn fresh_text(&self, len: usize) -> String {
        let first = self.characters.fetch_add(len as u32, Relaxed);
        let code = |n: u32| if n < 40_000 && n.is_multiple_of(2) { 0x4E00 + n / 2 } else { 0x2_0000 + n };
        (first..first + len as u32).map(|n| char::from_u32(code(n)).expect("a run types under 900,000")).collect()
    }
}
