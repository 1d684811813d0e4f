//! The ways in which people and programs edit, crossed with each other and with an absence. Costs must follow sizes.
//!
//! A seed draws a story, which is run twice: the second time with a text and habits that are [`TIMES`] as large. No part of it may
//! then cost either peer much over that many times the work, the allocations or the heap. A few keys must cost about the same.

use crate::chance::generator;
use crate::fleet::{Cost, Fleet, Plan};
use driftline_protocol::api::Request;
use driftline_text::Splice;
use driftline_text::work::Step;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;

const SHORE: usize = 0;
const SHIP: usize = 1;

/// Of the smaller text.
const LINES: usize = 60;
const TIMES: u64 = 10;
/// For logarithms and chance. What grows with the square of the size misses it by a factor of four.
const SLACK: f64 = 2.5;

#[derive(Clone, Copy, Debug)]
enum Shape {
    Prose,
    Table,
    Readings,
}

#[derive(Clone, Copy, Debug)]
enum Habit {
    RollingLog,
    LinesAboveAFooter,
    LinesUnderAHeading,
    ReplaceAll,
    RowsRewrittenOneByOne,
    RowsRewrittenAtOnce,
    ScatteredCorrections,
    PasteOfACorrectedText,
    PasteOfAnotherText,
    TypedAnew,
    WipeAndRestore,
}

const HABITS: [Habit; 11] = [
    Habit::RollingLog,
    Habit::LinesAboveAFooter,
    Habit::LinesUnderAHeading,
    Habit::ReplaceAll,
    Habit::RowsRewrittenOneByOne,
    Habit::RowsRewrittenAtOnce,
    Habit::ScatteredCorrections,
    Habit::PasteOfACorrectedText,
    Habit::PasteOfAnotherText,
    Habit::TypedAnew,
    Habit::WipeAndRestore,
];

#[derive(Clone, Copy, Debug)]
enum Part {
    Leave,
    Habit(usize, Habit),
    Keys(usize),
    Meet,
    ListAndSettle(usize),
}

pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let rng = &mut generator(seed, "habits", 0);
    let (shape, parts) = (*[Shape::Prose, Shape::Table, Shape::Readings].choose(rng).expect("not empty"), draw(rng));
    let [(small, _), (large, counts)] = [LINES, TIMES as usize * LINES].map(|lines| tell(seed, shape, lines, &parts));
    let mut failures = Vec::new();
    for (at, part) in parts.iter().enumerate() {
        for peer in [SHORE, SHIP] {
            if trace {
                println!("{:?}", Vec::from_iter(large[at][peer].work.times().filter(|it| it.1.as_millis() > 0)));
            }
            for ((what, small, floor), (_, large, _)) in
                measures(small[at][peer]).into_iter().zip(measures(large[at][peer]))
            {
                let times = if matches!(part, Part::Keys(_)) && what != "heap" { 1 } else { TIMES };
                let line = format!("{part:?}: peer {peer}'s {what} went from {small} to {large}");
                if trace {
                    println!("{line}");
                }
                if large as f64 > SLACK * (times * small) as f64 + floor as f64 {
                    failures.push(format!("{line}, in {shape:?} after {:?}", &parts[..at]));
                }
            }
        }
    }
    (failures, counts)
}

/// Each with an amount that is too small to judge. Some work begins only at a size, as a compaction does.
fn measures(cost: Cost) -> [(&'static str, u64, u64); 3] {
    let follows_the_clock = |step| matches!(step, Step::Turn | Step::Packet | Step::Link | Step::Signature);
    let work: Duration = cost.work.times().filter(|it| !follows_the_clock(it.0)).map(|it| it.1).sum();
    [
        ("microseconds of work", work.as_micros() as u64, 50_000),
        ("allocations", cost.allocations, 200_000),
        ("heap", cost.peak_heap_bytes as u64, 0),
    ]
}

fn draw(rng: &mut SmallRng) -> Vec<Part> {
    let habit = |rng: &mut SmallRng, peer| Part::Habit(peer, *HABITS.choose(rng).expect("not empty"));
    let mut parts = Vec::new();
    for _ in 0..rng.random_range(1..=2) {
        parts.extend(rng.random_bool(0.75).then_some(Part::Leave));
        for peer in [SHIP, SHORE] {
            (0..rng.random_range(usize::from(peer == SHIP)..=2)).for_each(|_| parts.push(habit(rng, peer)));
        }
        parts.extend([Part::Keys(SHIP), Part::Meet]);
        let peer = rng.random_range(SHORE..=SHIP);
        parts.extend([Part::Keys(peer), Part::ListAndSettle(peer)].into_iter().filter(|_| rng.random_bool(0.5)));
    }
    parts
}

/// What each part has cost each peer, and the rare paths.
fn tell(seed: u64, shape: Shape, lines: usize, parts: &[Part]) -> (Vec<Vec<Cost>>, BTreeMap<&'static str, u64>) {
    let mut writer = Writer { rng: generator(seed, "lines", 0), shape, lines, edits: 0 };
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1], &writer.text()) });
    fleet.seat(SHORE, &[SHORE]);
    let costs = parts.iter().enumerate().map(|(at, &part)| {
        writer.rng = generator(seed, "lines", at + 1);
        fleet.costs(|fleet| writer.act(fleet, part))
    });
    (costs.collect(), fleet.counts())
}

/// All its text is ASCII.
struct Writer {
    rng: SmallRng,
    shape: Shape,
    lines: usize,
    edits: usize,
}

impl Writer {
    fn line(&mut self) -> String {
        let rng = &mut self.rng;
        let mut word = |_| match self.shape {
            Shape::Prose => String::from_iter((0..rng.random_range(2..8)).map(|_| rng.random_range('a'..='z'))),
            Shape::Table | Shape::Readings => format!("{}.{}", rng.random_range(10..40), rng.random_range(0..10)),
        };
        match self.shape {
            Shape::Prose => Vec::from_iter((0..9).map(&mut word)).join(" ") + ".\n",
            Shape::Table => Vec::from_iter((0..6).map(&mut word)).join(",") + "\n",
            Shape::Readings => word(0) + "\n",
        }
    }

    fn text(&mut self) -> String {
        (0..self.lines).map(|_| self.line()).collect()
    }

    /// With every `step`th line written anew.
    fn corrected(&mut self, text: &str, step: usize) -> String {
        let lines = text.split_inclusive('\n').enumerate();
        lines.map(|(at, line)| if at % step == 0 { self.line() } else { line.into() }).collect()
    }

    fn act(&mut self, fleet: &mut Fleet, part: Part) {
        match part {
            Part::Leave => {
                fleet.isolate(&[SHIP]);
                fleet.settle();
            }
            Part::Habit(peer, habit) => {
                self.practise(fleet, peer, habit);
                fleet.run_for(Duration::from_secs(30));
            }
            Part::Keys(peer) => {
                for _ in 0..5 {
                    let middle = fleet.text(peer).len() / 2;
                    self.edit(fleet, peer, vec![splice(middle, 0, "k")]);
                }
            }
            Part::Meet => {
                fleet.heal();
                fleet.run_for(Duration::from_secs(1800));
                assert!(fleet.text(SHORE) == fleet.text(SHIP), "the peers differ half an hour after they met");
            }
            Part::ListAndSettle(peer) => {
                if let Some(conflict) = fleet.conflicts(peer).expect("it is awake").pop() {
                    let wording =
                        conflict.sides.first().map_or_else(|| self.line(), |side| side.text.replace('…', "..."));
                    fleet.settle_conflict(peer, &conflict, Some(&wording)).expect("it was just listed");
                }
            }
        }
    }

    fn practise(&mut self, fleet: &mut Fleet, peer: usize, habit: Habit) {
        let text = fleet.text(peer);
        match habit {
            Habit::RollingLog => self.repeat(fleet, peer, |writer, text, _| {
                vec![splice(text.len(), 0, &writer.line()), splice(0, line_at(text, 0).end, "")]
            }),
            Habit::LinesAboveAFooter => self.repeat(fleet, peer, |writer, text, _| {
                vec![splice(line_at(text, text.len().saturating_sub(1)).start, 0, &writer.line())]
            }),
            Habit::LinesUnderAHeading => {
                self.repeat(fleet, peer, |writer, text, _| vec![splice(line_at(text, 0).end, 0, &writer.line())]);
            }
            Habit::RowsRewrittenOneByOne => self.repeat(fleet, peer, |writer, text, turn| {
                let row = line_at(text, turn * text.len() / writer.lines);
                vec![splice(row.start, row.len(), &writer.line())]
            }),
            Habit::ScatteredCorrections => self.repeat(fleet, peer, |writer, text, _| {
                let at = writer.rng.random_range(0..=text.len().saturating_sub(2));
                vec![splice(at, text.len().min(2), "47")]
            }),
            Habit::ReplaceAll => {
                let (old, new) = (*["1", ".", "e"].choose(&mut self.rng).expect("not empty"), ["; ", "-"][peer]);
                let patches = text.rmatch_indices(old).map(|(at, _)| splice(at, old.len(), new));
                self.edit(fleet, peer, patches.take(10 * self.lines).collect());
            }
            Habit::RowsRewrittenAtOnce => {
                let rows = text.rmatch_indices('\n').step_by(3).map(|(at, _)| line_at(&text, at));
                let patches = rows.map(|row| splice(row.start, row.len(), &self.line())).collect();
                self.edit(fleet, peer, patches);
            }
            Habit::PasteOfACorrectedText | Habit::PasteOfAnotherText => {
                let new = self.corrected(&text, if matches!(habit, Habit::PasteOfAnotherText) { 1 } else { 5 });
                self.edit(fleet, peer, vec![splice(0, text.len(), &new)]);
            }
            Habit::TypedAnew => {
                let new = self.corrected(&text, 5);
                self.edit(fleet, peer, vec![splice(0, text.len(), ""), splice(0, 0, &new)]);
            }
            Habit::WipeAndRestore => {
                self.edit(fleet, peer, vec![splice(0, text.len(), "")]);
                fleet.restore_text(peer, 0..0, &text);
            }
        }
    }

    /// An edit for each line, forty in a second.
    fn repeat(
        &mut self,
        fleet: &mut Fleet,
        peer: usize,
        mut next: impl FnMut(&mut Writer, &str, usize) -> Vec<Splice>,
    ) {
        for turn in 0..self.lines {
            let patches = next(self, &fleet.text(peer), turn);
            self.edit(fleet, peer, patches);
            fleet.run_for(Duration::from_millis(25));
        }
    }

    /// The checker is not told.
    fn edit(&mut self, fleet: &mut Fleet, peer: usize, patches: Vec<Splice>) {
        self.edits += 1;
        let request =
            Request::Edit { doc: Fleet::LOG.into(), id: format!("habit-{}", self.edits), base: None, patches };
        fleet.ask(peer, &request).expect("it is awake").expect("the edit is refused");
    }
}

fn splice(position: usize, deleted: usize, text: &str) -> Splice {
    Splice { position, deleted, inserted: text.into() }
}

/// With its line end.
fn line_at(text: &str, at: usize) -> std::ops::Range<usize> {
    text[..at].rfind('\n').map_or(0, |end| end + 1)..text[at..].find('\n').map_or(text.len(), |end| at + end + 1)
}
