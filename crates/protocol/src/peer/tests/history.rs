//! What a peer does about a driver whose history is behind, or short of memory.

use super::Site;
use crate::api::{Request, RequestId};
use crate::change::DocId;
use crate::chronicle::{Backlog, Gauge, Need, Note, Piece, Sink, Work};
use crate::{Recent, keep_history};
use driftline_text::Splice;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

const A_WHILE: Duration = Duration::from_secs(200);
pub const FAR_BEHIND: Backlog = Backlog { bytes: 1 << 30, stalled: Duration::ZERO, failing: None };

#[derive(Default)]
pub struct State {
    pub backlog: Backlog,
    pub lacks_memory: bool,
    copies: usize,
    pieces: Vec<usize>,
    ages: Vec<Duration>,
}

#[derive(Clone, Default)]
pub struct Driver(Arc<Mutex<State>>);

impl Driver {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

impl Sink for Driver {
    fn take(&mut self, note: Note) {
        match note {
            Note::Shown(_) => self.state().copies += 1,
            Note::Aged(age) => self.state().ages.push(age),
            _ => {}
        }
    }

    fn stash(&mut self, bytes: Vec<u8>, _: Need) -> Option<Arc<dyn Piece>> {
        self.state().pieces.push(bytes.len());
        Some(Arc::new(bytes))
    }

    fn gauge(&self) -> Option<Gauge> {
        let driver = self.clone();
        Some(Arc::new(move || driver.state().backlog))
    }

    fn admits(&mut self, _: Work, _: u64, _: u64) -> bool {
        !self.state().lacks_memory
    }
}

fn site_with(state: State) -> (Site, Driver) {
    let (mut site, driver) = (Site::new(0), Driver(Arc::new(state.into())));
    keep_history(&mut site.peers[0], Box::new(driver.clone()));
    (site, driver)
}

fn replace(site: &mut Site, deleted: usize, text: &str) {
    let (patches, id) = (vec![Splice { position: 0, deleted, inserted: text.into() }], site.now.micros.to_string());
    site.peers[0].handle_request(site.now, RequestId(0), Request::Edit { doc: "log".into(), id, base: None, patches });
    site.run_for(Duration::from_millis(20));
}

/// By peer: whether the edits have come, and been compacted.
fn compacted(site: &Site, bytes: u64) -> [bool; 3] {
    [0, 1, 2].map(|peer| site.peers[peer].replica.documents.catalog[DocId(0)].base.live_bytes == bytes)
}

#[test]
fn compaction_waits_for_history_and_for_memory_and_edits_do_not() {
    let stalled = Backlog { stalled: A_WHILE, ..FAR_BEHIND };
    let failing = |time| Backlog { failing: Some(time), ..Backlog::default() };
    for (before, lacks_memory, after) in [
        (failing(Duration::ZERO), false, failing(A_WHILE)),
        (FAR_BEHIND, false, Backlog::default()),
        (FAR_BEHIND, false, stalled),
        (Backlog::default(), true, Backlog::default()),
    ] {
        let (mut site, driver) = site_with(State { backlog: before, lacks_memory, ..State::default() });
        replace(&mut site, 3, "");
        site.run_for(A_WHILE);
        assert_eq!((compacted(&site, 0), driver.state().copies), ([false, true, true], 0));
        driver.state().backlog = after;
        driver.state().lacks_memory = false;
        site.run_for(A_WHILE);
        assert_eq!((compacted(&site, 0), driver.state().copies), ([true; 3], 1));
    }
}

#[test]
fn a_long_journal_is_told_a_megabyte_at_a_time_and_so_is_the_fleets_age() {
    let (mut site, driver) = site_with(State::default());
    (0..20).for_each(|_| replace(&mut site, 0, &"ice ".repeat(50_000)));
    Recent::of(&mut site.peers[0].inspect().unwrap(), "log", false).unwrap();
    site.run_for(A_WHILE);
    let State { pieces, ages, .. } = &*driver.state();
    assert!(pieces.iter().sum::<usize>() > 4_000_000 && pieces.iter().all(|&it| it < 1_300_000), "{pieces:?}");
    assert!(ages.is_sorted() && ages.last().is_some_and(|&age| age > Duration::from_secs(30)), "{ages:?}");
}
