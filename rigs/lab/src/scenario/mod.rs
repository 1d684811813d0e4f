//! The scenario format of `scenarios/README.md`. What parses is valid, so nothing downstream checks again.

mod clock;
mod event;
mod layout;

pub use clock::{parse_duration, show_seconds};
pub use event::{Effect, Event};
pub use layout::{Layout, Pattern, PeerSpec, Site};

use crate::report::Figures;
use anyhow::{Context, Result, ensure};
use driftline_links::{LinkSpec, USUAL_QUEUE};
use driftline_protocol::time::Time;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

/// Scenario time starts here.
pub const START: Time = Time { micros: 0 };

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub seed: u64,
    #[serde(deserialize_with = "clock::one")]
    pub duration: Duration,
    #[serde(deserialize_with = "clock::one")]
    pub settle: Duration,
    pub clock_scale: f64,
    /// The least and the most that a sync takes, in place of the disk's own time.
    #[serde(deserialize_with = "clock::pair")]
    pub sync: Option<(Duration, Duration)>,
    pub past: Past,
    pub sites: Vec<Group>,
    pub documents: Documents,
    pub load: Traffic,
    pub events: Vec<Event>,
    pub expect: BTreeMap<String, Bounds>,
}

impl Default for Scenario {
    fn default() -> Scenario {
        Scenario {
            seed: 1,
            duration: Duration::from_secs(60),
            settle: Duration::from_secs(120),
            clock_scale: 1.0,
            sync: None,
            past: Past::default(),
            sites: Vec::new(),
            documents: Documents::default(),
            load: Traffic::default(),
            events: Vec::new(),
            expect: BTreeMap::new(),
        }
    }
}

/// What the fleet is founded as having lived through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Past {
    pub days: u32,
    pub starts: usize,
    pub returns: usize,
    pub retired: usize,
}

/// Sites that are alike.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub count: usize,
    pub peers: usize,
    pub up_kbit: f64,
    pub down_kbit: f64,
    #[serde(deserialize_with = "clock::one")]
    pub rtt: Duration,
    pub loss: f64,
    /// Up for the first time in every second time.
    #[serde(deserialize_with = "clock::pair")]
    pub window: Option<(Duration, Duration)>,
    /// The mean gap, and the longest stall.
    #[serde(deserialize_with = "clock::pair")]
    pub stall: Option<(Duration, Duration)>,
    #[serde(deserialize_with = "clock::one")]
    pub queue: Duration,
    /// None is the truth, and zero is nothing.
    pub told_kbit: Option<f64>,
    pub activity: f64,
    pub metered: bool,
    /// How many folders each site holds. None is all.
    pub holds: Option<usize>,
    /// Of each simulated peer's processor, in cores. With None, work takes no time.
    pub speed: Option<f64>,
}

impl Group {
    /// Until an event changes it.
    pub fn link(&self) -> LinkSpec {
        let (up_kbit, down_kbit) = (self.up_kbit.ceil() as u32, self.down_kbit.ceil() as u32);
        LinkSpec { up_kbit, down_kbit, rtt: self.rtt, loss: self.loss }
    }

    /// The rates that its peers are configured with: up, then down.
    pub fn configured_kbit(&self) -> [u32; 2] {
        [self.up_kbit, self.down_kbit].map(|kbit| self.told_kbit.unwrap_or(kbit).ceil() as u32)
    }
}

impl Default for Group {
    fn default() -> Group {
        Group {
            name: String::new(),
            count: 1,
            peers: 5,
            up_kbit: 352.0,
            down_kbit: 352.0,
            rtt: Duration::from_millis(700),
            loss: 0.0,
            window: None,
            stall: None,
            queue: USUAL_QUEUE,
            told_kbit: None,
            activity: 1.0,
            metered: false,
            holds: None,
            speed: None,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Documents {
    pub count: usize,
    pub median: f64,
    pub sigma: f64,
    /// Over how many they are spread.
    pub folders: Option<usize>,
}

impl Default for Documents {
    fn default() -> Documents {
        Documents { count: 10, median: 10_000.0, sigma: 0.0, folders: None }
    }
}

/// The `[load]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traffic {
    pub rate: f64,
    pub skew: f64,
    pub doc_cap: f64,
    pub mix: Mix,
    pub span: usize,
    pub grow: f64,
    pub alphabet: Alphabet,
    pub open: usize,
    #[serde(deserialize_with = "clock::one")]
    pub reopen: Duration,
    /// Whether edits without a base name no run either, and so leave stubs.
    pub bare: bool,
    /// Whether it is meant to be more than real processors can take, so that a user holds back while its peer is far behind.
    pub overload: bool,
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic {
            rate: 10.0,
            skew: 1.0,
            doc_cap: 40.0,
            mix: Mix { r#type: 72.0, backspace: 24.0, range: 1.0, paste: 1.0, append: 2.0 },
            span: 100,
            grow: 1.0,
            alphabet: Alphabet::Words,
            open: 3,
            reopen: Duration::from_secs(1800),
            bare: false,
            overload: false,
        }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub r#type: f64,
    pub backspace: f64,
    pub range: f64,
    pub paste: f64,
    pub append: f64,
}

impl Mix {
    pub fn weights(&self) -> [f64; 5] {
        [self.r#type, self.backspace, self.range, self.paste, self.append]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Alphabet {
    Words,
    Unicode,
    Unique,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    pub min: Option<f64>,
    pub max: Option<f64>,
}

/// One time that an event happens.
#[derive(Clone, Debug)]
pub struct Occurrence<'a> {
    pub effect: &'a Effect,
    pub from: Time,
    /// [`Time::NEVER`] if it lasts for ever, and otherwise no later than the end of the load.
    pub until: Time,
    /// As written, however soon the load ends.
    pub lasts: Option<Duration>,
    /// Those that it names among the peers that exist by then. For a `join`, the new ones.
    pub peers: Vec<usize>,
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Scenario> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Scenario::parse(&text).with_context(|| format!("{} is not a valid scenario", path.display()))
    }

    pub fn parse(text: &str) -> Result<Scenario> {
        let scenario: Scenario = toml::from_str(text)?;
        scenario.check_numbers()?;
        scenario.check_names()?;
        Ok(scenario)
    }

    /// When the load, windows, stalls and timed events end.
    pub fn load_ends(&self) -> Time {
        START + self.duration
    }

    /// When the final check is made.
    pub fn ends(&self) -> Time {
        self.load_ends() + self.settle
    }

    /// The last quarter of the time to settle, in which a processor should have little left to do.
    pub fn rest_begins(&self) -> Time {
        self.load_ends() + self.settle * 3 / 4
    }

    /// Every peer that there will ever be, and every occurrence of every event, in the order in which they happen.
    pub fn unfold(&self) -> (Layout, Vec<Occurrence<'_>>) {
        let mut starts = Vec::new();
        for event in &self.events {
            let times = std::iter::successors(Some(START + event.at), |&at| event.every.map(|period| at + period));
            starts.extend(times.take_while(|&at| at < self.load_ends()).map(|at| (at, event)));
        }
        starts.sort_by_key(|&(at, _)| at);

        let mut layout = Layout::new(&self.sites);
        let occur = |(from, event): (Time, _)| {
            let &Event { ref effect, ref who, lasts, .. } = event;
            let mut peers = layout.select(who.as_deref());
            if let Effect::Join { count } = *effect {
                let seats = layout.sites_of(&peers).into_iter().flat_map(|site| std::iter::repeat_n(site, count));
                peers = seats.map(|site| layout.add_peer(site, Some(from))).collect();
            }
            let until = lasts.map_or(Time::NEVER, |lasts| (from + lasts).min(self.load_ends()));
            Occurrence { effect, from, until, lasts, peers }
        };
        let occurrences = starts.into_iter().map(occur).collect();
        (layout, occurrences)
    }

    fn check_numbers(&self) -> Result<()> {
        let amount = |value: f64| value.is_finite() && value >= 0.0;
        let Scenario { documents, load, .. } = self;
        ensure!(self.clock_scale > 0.0, "`clock_scale` must be above zero");
        ensure!(self.sync.is_none_or(|(least, most)| least <= most), "`sync` is the least time, and then the most");
        ensure!(!self.sites.is_empty(), "add at least one [[sites]] table");
        for group in &self.sites {
            let name = &group.name;
            ensure!(!name.is_empty() && !name.contains('.'), "each [[sites]] table needs a `name`, without a dot");
            ensure!(self.sites.iter().filter(|other| other.name == *name).count() == 1, "two groups are called {name}");
            ensure!(group.count > 0 && group.peers > 0, "{name}: `count` and `peers` must be above zero");
            ensure!(group.up_kbit > 0.0 && group.down_kbit > 0.0, "{name}: link rates must be above zero");
            ensure!(group.told_kbit.is_none_or(amount), "{name}: `told_kbit` may not be negative");
            ensure!(!group.queue.is_zero(), "{name}: `queue` must be above zero");
            ensure!((0.0..=1.0).contains(&group.loss), "{name}: `loss` is a chance, from 0 to 1");
            ensure!(group.speed.is_none_or(|it| amount(it) && it > 0.0), "{name}: `speed` must be above zero");
            ensure!(amount(group.activity), "{name}: `activity` may not be negative");
            ensure!(group.window.is_none_or(|(up, period)| up <= period && !period.is_zero()), "{name}: bad `window`");
            ensure!(group.stall.is_none_or(|(gap, _)| !gap.is_zero()), "{name}: stalls need a gap between them");
        }
        ensure!(
            documents.folders.is_none_or(|it| (1..=documents.count).contains(&it)),
            "`folders` is from 1 to `count`"
        );
        let fits = |holds| (1..=documents.folders.unwrap_or(0)).contains(&holds);
        ensure!(self.sites.iter().all(|it| it.holds.is_none_or(fits)), "`holds` is from 1 to the number of `folders`");
        ensure!(self.sites.iter().any(|it| it.holds.is_none()), "some site must hold every folder");
        let Past { days, starts, returns, retired } = self.past;
        ensure!(days <= 36_500 && starts <= 8_000_000, "a [past] has 36,500 `days` and 8,000,000 `starts` at most");
        ensure!(returns <= 100_000 && retired <= 20_000, "a [past] has 100,000 `returns` and 20,000 `retired` at most");
        ensure!(documents.count > 0, "there must be at least one document");
        ensure!(amount(documents.median) && amount(documents.sigma), "`median` and `sigma` may not be negative");
        ensure!(amount(load.rate) && load.grow >= 0.0, "`rate` and `grow` may not be negative");
        ensure!(load.skew.is_finite(), "`skew` must be a number");
        ensure!(load.doc_cap > 0.0 && load.span > 0, "`doc_cap` and `span` must be above zero");
        ensure!(!load.reopen.is_zero(), "`reopen` must be above zero");
        let mix = load.mix.weights();
        ensure!(mix.into_iter().all(amount) && mix.iter().sum::<f64>() > 0.0, "`mix` needs a weight above zero");
        for event in &self.events {
            match &event.effect {
                Effect::Link { up_kbit, down_kbit, .. } => {
                    ensure!(up_kbit.iter().chain(down_kbit).all(|&kbit| kbit > 0.0), "link rates must be above zero");
                }
                Effect::Rate { rate } => ensure!(amount(*rate), "`rate` may not be negative"),
                Effect::Burst { docs: Some(docs), .. } => {
                    let exist = !docs.is_empty() && docs.iter().all(|doc| (1..=documents.count).contains(doc));
                    ensure!(exist, "a burst's `docs` are numbers from 1 to {}", documents.count);
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_names(&self) -> Result<()> {
        let (layout, _) = self.unfold();
        for event in &self.events {
            let others = match &event.effect {
                Effect::Partition { from, .. } => from.as_deref().unwrap_or_default(),
                Effect::Remove { via } => via.as_slice(),
                _ => &[],
            };
            for pattern in event.who.iter().flatten().chain(others) {
                ensure!(layout.has(pattern), "{:?} names a group, site or peer that is not there", pattern.text);
            }
        }
        let figures = Figures::default().by_name();
        for name in self.expect.keys() {
            ensure!(figures.contains_key(name), "[expect] names {name:?}, which is not a figure of the report");
        }
        Ok(())
    }
}
