//! One document under the kind of load that `peak.toml` describes.

use driftline_text::{Document, Edit, Id, Span, StreamId, Version};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const PEERS: usize = 600;
/// An author makes one edit a tick, and the others see it this many ticks later.
pub const TICKS_PER_S: usize = 5;
const LATENCY_TICKS: usize = 7;
const RUN_EDITS: usize = 20;

/// Random words, the nth of which is used in proportion to 1/n.
pub struct Words(Vec<String>);

impl Words {
    pub fn new() -> Words {
        let rng = &mut SmallRng::seed_from_u64(0);
        let word = |_| (0..rng.random_range(2..=9)).map(|_| rng.random_range('a'..='z')).collect();
        Words((0..10_000).map(word).collect())
    }

    /// Takes `len` characters off the end of `pending`, which it tops up with words as needed.
    fn take(&self, pending: &mut Vec<char>, len: usize, rng: &mut SmallRng) -> String {
        let next = |_| {
            if pending.is_empty() {
                let rank = ((self.0.len() as f64 / 0.56).powf(rng.random()) * 0.56 - 0.5) as usize;
                pending.extend(self.0[rank].chars().chain([' ']).rev());
            }
            pending.pop().expect("just topped up")
        };
        (0..len).map(next).collect()
    }
}

/// A replica, and the run of edits that someone is making on it.
#[derive(Clone, Default)]
struct Seat {
    document: Document,
    /// How much of the log it has seen.
    read: usize,
    author: usize,
    edits_left: usize,
    cursor: usize,
    pending: Vec<char>,
}

pub struct Load<'a> {
    words: &'a Words,
    rng: SmallRng,
    size: usize,
    edits_per_s: f64,
    seats: Vec<Seat>,
    counters: Vec<u64>,
    /// When each peer next writes to some other document.
    elsewhere: Vec<usize>,
    tick: usize,
    /// Every edit so far, with its tick.
    pub log: Vec<(usize, Edit)>,
}

impl<'a> Load<'a> {
    pub fn new(words: &'a Words, seed: u64, edits_per_s: f64) -> Load<'a> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        let size = (10_000.0 * (1.2 * normal).exp()) as usize;
        let text = words.take(&mut Vec::new(), size, &mut rng);
        let first = Document::new().insert(Id { stream: StreamId(PEERS as u64), counter: 0 }, 0, &text).unwrap();
        let (counters, elsewhere) = (vec![0; PEERS], vec![0; PEERS]);
        Load { words, rng, size, edits_per_s, seats: vec![], counters, elsewhere, tick: 0, log: vec![(0, first)] }
    }

    /// Runs until `second`, and returns the fleet's version then.
    pub fn run_until(&mut self, second: usize) -> Version {
        while self.tick < second * TICKS_PER_S {
            self.tick += 1;
            if self.rng.random_bool(self.edits_per_s / (RUN_EDITS * TICKS_PER_S) as f64) {
                self.start_run();
            }
            (0..self.seats.len()).for_each(|seat| self.edit(seat));
        }
        let streams = (0..PEERS).map(|peer| Span::new(StreamId(peer as u64), 0..self.skip_other_documents(peer)));
        streams.collect::<Vec<_>>().into_iter().chain([self.log[0].1.span()]).collect()
    }

    /// An idle peer goes on writing to other documents: about 50 ids every 12 s.
    fn skip_other_documents(&mut self, peer: usize) -> u64 {
        if self.seats.iter().all(|seat| seat.edits_left == 0 || seat.author != peer) {
            while self.elsewhere[peer] < self.tick {
                self.elsewhere[peer] += (-60.0 * (1.0 - self.rng.random::<f64>()).ln()) as usize;
                self.counters[peer] += self.rng.random_range(20..80);
            }
        }
        self.counters[peer]
    }

    fn start_run(&mut self) {
        // Each user has three documents open, and is a hundred times likelier to write in those.
        let open = (self.edits_per_s * 3.0 * PEERS as f64 / 1000.0).round() as usize;
        let draw = self.rng.random_range(0..PEERS + open * 99);
        let author = if draw < PEERS { draw } else { (draw - PEERS) / 99 * 7 % PEERS };
        if self.seats.iter().any(|seat| seat.edits_left > 0 && seat.author == author) {
            return;
        }
        self.skip_other_documents(author);
        let free = self.seats.iter().position(|seat| seat.edits_left == 0).unwrap_or_else(|| {
            self.seats.push(Seat::default());
            self.seats.len() - 1
        });
        self.read(free, self.log.len());
        let seat = &mut self.seats[free];
        (seat.author, seat.edits_left) = (author, RUN_EDITS);
        seat.cursor = self.rng.random_range(0..=seat.document.len());
    }

    fn read(&mut self, seat: usize, until: usize) {
        let (seat, mut splices) = (&mut self.seats[seat], Vec::new());
        for (_, edit) in &self.log[seat.read.min(until)..until] {
            seat.document.apply_reporting(edit, &mut splices).unwrap();
        }
        seat.read = seat.read.max(until);
        for splice in splices {
            if splice.position < seat.cursor {
                seat.cursor += splice.inserted.len();
                seat.cursor -= splice.deleted.min(seat.cursor - splice.position);
            }
        }
    }

    fn edit(&mut self, seat: usize) {
        if self.seats[seat].edits_left == 0 {
            return;
        }
        self.read(seat, self.log.partition_point(|(tick, _)| tick + LATENCY_TICKS <= self.tick));
        let (Seat { document, author, edits_left, cursor, pending, .. }, rng) = (&mut self.seats[seat], &mut self.rng);
        let (id, len) = (Id { stream: StreamId(*author as u64), counter: self.counters[*author] }, document.len());
        let span = rng.random_range(1..=100);
        let edit = match if len > self.size { 0 } else { rng.random_range(0..100) } {
            0 => {
                *cursor = rng.random_range(0..=len);
                document.delete(id, *cursor, span.min(len - *cursor))
            }
            1..25 if *cursor > 0 => {
                *cursor -= 1;
                document.delete(id, *cursor, 1)
            }
            25 | 26 => document.insert(id, len, &self.words.take(pending, span, rng)),
            kind => {
                let text = self.words.take(pending, if kind == 27 { span } else { 1 }, rng);
                *cursor += text.len();
                document.insert(id, *cursor - text.len(), &text)
            }
        };
        let edit = edit.unwrap();
        self.counters[*author] = edit.span().end().counter;
        *edits_left -= 1;
        self.log.push((self.tick, edit));
    }
}
