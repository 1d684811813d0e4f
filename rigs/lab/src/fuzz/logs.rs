//! People and programs add entries to one log, key by key or at once, while links drop and laptops stop.
//!
//! 1. No peer ever lists a conflict.
//! 2. At the end the log is just its first text and its entries, each whole and on lines of its own.
//!
//! Entries share routine lines. The log may be new, so that several of them are its first, or lack its last line break.
//! The keys are placed as
//! `web/src/editor/log-entry.ts` places them.

use crate::chance::generator;
use crate::fleet::{Crash, Fleet, Plan};
use crate::host::Order;
use driftline_protocol::api::{Reply, Request};
use driftline_text::{Id, Splice};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;

const DOC: &str = "day";
const FIRST_TEXT: &str = "# Log\n\nKept by whoever is on watch.\n";
const KEY: Duration = Duration::from_millis(150);
/// Around the times after which a seal is published, an edit is in a checkpoint or late, and a seal has served.
const PAUSE_SECONDS: [u64; 9] = [0, 0, 1, 2, 5, 12, 40, 130, 400];
const ROUTINE: [&str; 4] = [
    "All well.",
    "Generator checked and running normally.\nFuel and water are topped up.",
    "Generator checked and running normally.\n\nRadio schedule kept with the base at noon.",
    "Generator checked and running normally.\nRadio schedule kept with the base.\nFire alarms tested in every hut.\nAll hands are accounted for tonight.",
];

/// An entry that is being typed.
struct Typing {
    /// The character that its cursor follows.
    cursor: Id,
    rest: String,
}

struct Watch {
    rng: SmallRng,
    fleet: Fleet,
    /// Each as it will read when it is finished.
    entries: Vec<String>,
    typing: BTreeMap<usize, Typing>,
    counts: BTreeMap<&'static str, u64>,
}

/// The failures of one seed, and its counts.
pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let (mut failures, counts) = run_with(seed, FIRST_TEXT, trace);
    if counts.contains_key("logs: first texts") {
        failures.extend(run_with(seed, FIRST_TEXT.trim_end(), trace).0);
    }
    (failures, counts)
}

fn run_with(seed: u64, first_text: &str, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let mut rng = generator(seed, "logs", 0);
    let sites =
        Vec::from_iter((0..rng.random_range(3..=5)).map(|peer| if peer < 2 { peer } else { rng.random_range(0..4) }));
    let mut fleet = Fleet::new(Plan { seed, audit_chance: 0.0, trace, ..Plan::new(&sites, "") });
    fleet.agree(0, Order::SetVoters(if rng.random() { vec![0] } else { vec![0, 1, 2] }));
    fleet.settle();
    let mut watch = Watch { rng, fleet, entries: Vec::new(), typing: BTreeMap::new(), counts: BTreeMap::new() };
    let failure = watch.play(first_text).err().map(|failure| format!("{failure}: {:?}", watch.text(0)));
    (Vec::from_iter(failure), watch.counts)
}

impl Watch {
    fn play(&mut self, first_text: &str) -> Result<(), String> {
        if self.rng.random() {
            self.begin(first_text);
        }
        for _ in 0..self.rng.random_range(4..24) {
            let peer = self.rng.random_range(self.fleet.peers());
            match self.rng.random_range(0..12) {
                0 | 1 => self.cut_off(peer),
                2 => self.fleet.heal(),
                3 if self.fleet.is_awake(peer) => self.fleet.crash(peer, Crash::PowerLoss),
                _ => self.write(peer),
            }
            self.pause();
            self.judge_conflicts()?;
        }
        for peer in Vec::from_iter(self.typing.keys().copied()) {
            self.wake(peer);
            self.type_on(peer, usize::MAX);
        }
        self.fleet.peers().for_each(|peer| self.wake(peer));
        self.fleet.heal();
        self.fleet.settle();
        for _ in 0..4 {
            self.judge_conflicts()?;
            self.fleet.run_for(Duration::from_secs(60));
        }
        self.judge_text()
    }

    /// One peer makes the log with a first text, perhaps in a short outage. The others have it before they write.
    fn begin(&mut self, text: &str) {
        let peer = self.rng.random_range(self.fleet.peers());
        if self.rng.random() {
            self.cut_off(peer);
            self.pause();
        }
        self.fleet.create(peer, DOC);
        self.insert(peer, 0, text, 0);
        self.entries.push(text.trim().into());
        self.pause();
        self.fleet.heal();
        self.fleet.run_until(|fleet| fleet.peers().all(|it| fleet.read(it, DOC).is_some_and(|it| it.text == text)));
        self.count("logs: first texts");
    }

    fn cut_off(&mut self, peer: usize) {
        self.fleet.isolate(&[peer]);
        if !self.typing.is_empty() {
            self.count("logs: entries that an outage interrupts");
        }
    }

    fn pause(&mut self) {
        self.fleet.run_for(Duration::from_secs(*PAUSE_SECONDS.choose(&mut self.rng).expect("there are some")));
    }

    fn count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    fn wake(&mut self, peer: usize) {
        if !self.fleet.is_awake(peer) {
            self.fleet.start(peer);
            self.fleet.run_for(Duration::from_secs(1));
        }
    }

    fn text(&mut self, peer: usize) -> Option<String> {
        self.fleet.read(peer, DOC).map(|it| it.text)
    }

    fn write(&mut self, peer: usize) {
        self.wake(peer);
        if !self.typing.contains_key(&peer) {
            self.fleet.create(peer, DOC);
            self.add_entry(peer);
        }
        let keys = if self.rng.random() { usize::MAX } else { self.rng.random_range(0..30) };
        self.type_on(peer, keys);
    }

    fn add_entry(&mut self, peer: usize) {
        let Some(now) = self.fleet.read(peer, DOC) else { return };
        let (number, mut end) = (self.entries.len(), now.text.len());
        let routine = *ROUTINE.choose(&mut self.rng).expect("there are some");
        let body = match self.rng.random_range(0..3) {
            0 => routine.to_owned(),
            1 => format!("{routine}\nWind {number} kn."),
            _ => format!("Pack ice is closing. Turning to {number}."),
        };
        let heading = format!("## 2027-01-09 12:{number:02} UTC, peer {peer}\n\n");
        let opening = if end == 0 || now.text.ends_with('\n') { "" } else { "\n" };
        let gap = &[opening, if end == 0 { "" } else { "\n" }].concat()[..];
        if end == 0 {
            self.count("logs: first entries");
        }
        let (entry, typed) = match self.rng.random_range(0..5) {
            way @ (0 | 1) => {
                let entry = if way == 0 { body } else { heading + &body };
                assert!(
                    self.fleet.append_to(peer, &now, &format!("{opening}{entry}\n")),
                    "peer {peer} did not save the entry"
                );
                return self.entries.push(entry);
            }
            // On the empty last line.
            2 => {
                if !opening.is_empty() {
                    end += 1;
                    self.insert(peer, end - 1, opening, 0);
                }
                (body, 1)
            }
            3 => ([gap, &heading, &body].concat(), gap.len() + heading.len()),
            // A page that could not reach its peer sends all of it at once.
            _ => ([gap, &heading, &body].concat(), gap.len() + heading.len() + body.len()),
        };
        let cursor = self.insert(peer, end, &format!("{}\n", &entry[..typed]), 1);
        self.typing.insert(peer, Typing { cursor, rest: entry[typed..].into() });
        self.entries.push(entry.trim().into());
    }

    /// Now and then with a wrong key and a backspace, or with a few in one edit.
    fn type_on(&mut self, peer: usize, keys: usize) {
        let Some(Typing { mut cursor, mut rest }) = self.typing.remove(&peer) else { return };
        for _ in 0..keys {
            if rest.is_empty() {
                break;
            }
            self.fleet.run_for(KEY);
            let position = self.ids(peer).iter().position(|&it| it == cursor).expect("nobody deletes it") + 1;
            if self.rng.random_bool(0.03) {
                self.insert(peer, position, "x", 0);
                self.splice(peer, Splice { position, deleted: 1, inserted: "".into() });
                continue;
            }
            let len = if self.rng.random_bool(0.3) { self.rng.random_range(1..12) } else { 1 };
            cursor = self.insert(peer, position, rest.drain(..len.min(rest.len())).as_str(), 0);
        }
        if !rest.is_empty() {
            self.typing.insert(peer, Typing { cursor, rest });
        }
    }

    /// Returns the character that the cursor then follows, with so many of `text` still `ahead` of it.
    fn insert(&mut self, peer: usize, position: usize, text: &str, ahead: usize) -> Id {
        self.splice(peer, Splice { position, deleted: 0, inserted: text.into() });
        self.ids(peer)[position + text.len() - ahead - 1]
    }

    fn splice(&mut self, peer: usize, splice: Splice) {
        let now = self.fleet.read(peer, DOC).expect("the peer has the log");
        assert!(self.fleet.edit(peer, &now, vec![splice]), "peer {peer} did not save the edit");
    }

    /// Of each character.
    fn ids(&mut self, peer: usize) -> Vec<Id> {
        let reply = self.fleet.ask(peer, &Request::Watch { doc: DOC.into(), open: false });
        self.fleet.ask(peer, &Request::Unwatch { doc: DOC.into(), open: false });
        let Some(Ok(Reply::Text { runs, .. })) = reply else { panic!("{reply:?}") };
        runs.iter().flat_map(|run| (0..run.len).map(|n| run.start.plus(n))).collect()
    }

    fn judge_conflicts(&mut self) -> Result<(), String> {
        let mut all = self.fleet.peers().flat_map(|peer| self.fleet.conflicts(peer).unwrap_or_default());
        all.next().map_or(Ok(()), |conflict| {
            Err(format!("entries conflict, in {:?} with {:?}", conflict.text, conflict.sides))
        })
    }

    fn judge_text(&mut self) -> Result<(), String> {
        let text = self.text(0).unwrap_or_default();
        if self.fleet.peers().any(|peer| self.text(peer).unwrap_or_default() != text) {
            return Err("two peers differ".into());
        }
        let mut entries = BTreeMap::new();
        self.entries.iter().for_each(|entry| *entries.entry(format!("{entry}\n")).or_default() += 1);
        let text = if text == FIRST_TEXT.trim_end() { FIRST_TEXT.into() } else { text };
        if is_made_of(&text, &entries) { Ok(()) } else { Err("an entry is split, lost or run into".into()) }
    }
}

/// Whether `text` has each of the `entries` so many times, in some order, with nothing but blank lines between.
fn is_made_of(text: &str, entries: &BTreeMap<String, usize>) -> bool {
    let mut left = entries.iter().filter(|&(_, &count)| count > 0).peekable();
    if left.peek().is_none() {
        return text.is_empty();
    }
    left.any(|(entry, count)| {
        text.trim_start_matches('\n').strip_prefix(entry).is_some_and(|rest| {
            let mut others = entries.clone();
            others.insert(entry.clone(), count - 1);
            is_made_of(rest, &others)
        })
    })
}
