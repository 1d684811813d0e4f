//! One entry of `events`.

use super::clock;
use super::layout::Pattern;
use anyhow::{Error, Result, bail, ensure};
use serde::Deserialize;
use std::time::Duration;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Written")]
pub struct Event {
    pub at: Duration,
    pub effect: Effect,
    /// None is everyone.
    pub who: Option<Vec<Pattern>>,
    /// None is for ever.
    pub lasts: Option<Duration>,
    pub every: Option<Duration>,
}

#[derive(Clone, Debug)]
pub enum Effect {
    Outage,
    Partition { from: Option<Vec<Pattern>>, one_way: bool },
    Link { up_kbit: Option<f64>, down_kbit: Option<f64>, rtt: Option<Duration> },
    Restart,
    Kill,
    PowerLoss,
    Pause,
    OldDisk { age: Duration },
    EmptyDisk,
    Clock { by_seconds: i64 },
    Remove { via: Option<Pattern> },
    Return,
    Join { count: usize },
    Burst { edits: usize, docs: Option<Vec<usize>> },
    Rate { rate: f64 },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    #[serde(default, deserialize_with = "clock::one")]
    at: Duration,
    r#do: String,
    who: Option<Vec<Pattern>>,
    #[serde(default, deserialize_with = "clock::optional")]
    r#for: Option<Duration>,
    #[serde(default, deserialize_with = "clock::optional")]
    every: Option<Duration>,
    from: Option<Vec<Pattern>>,
    one_way: Option<bool>,
    #[serde(default, deserialize_with = "clock::optional")]
    age: Option<Duration>,
    #[serde(default, deserialize_with = "clock::offset")]
    by: Option<i64>,
    via: Option<Pattern>,
    count: Option<usize>,
    edits: Option<usize>,
    docs: Option<Vec<usize>>,
    rate: Option<f64>,
    up_kbit: Option<f64>,
    down_kbit: Option<f64>,
    #[serde(default, deserialize_with = "clock::optional")]
    rtt: Option<Duration>,
}

impl TryFrom<Written> for Event {
    type Error = Error;

    fn try_from(mut keys: Written) -> Result<Event> {
        // Each effect takes its own keys, so any that are left belong to another.
        let effect = match keys.r#do.as_str() {
            "outage" => Effect::Outage,
            "partition" => Effect::Partition { from: keys.from.take(), one_way: keys.one_way.take().unwrap_or(false) },
            "link" => {
                Effect::Link { up_kbit: keys.up_kbit.take(), down_kbit: keys.down_kbit.take(), rtt: keys.rtt.take() }
            }
            "restart" => Effect::Restart,
            "kill" => Effect::Kill,
            "power_loss" => Effect::PowerLoss,
            "pause" => Effect::Pause,
            "old_disk" => Effect::OldDisk { age: keys.age.take().unwrap_or(Duration::from_secs(60)) },
            "empty_disk" => Effect::EmptyDisk,
            "clock" => Effect::Clock { by_seconds: keys.by.take().unwrap_or(3600) },
            "remove" => Effect::Remove { via: keys.via.take() },
            "return" => Effect::Return,
            "join" => Effect::Join { count: keys.count.take().unwrap_or(1) },
            "burst" => Effect::Burst { edits: keys.edits.take().unwrap_or(1000), docs: keys.docs.take() },
            "rate" => Effect::Rate { rate: keys.rate.take().unwrap_or(0.0) },
            other => bail!("there is no event called {other:?}"),
        };
        let left = [
            ("from", keys.from.is_some()),
            ("one_way", keys.one_way.is_some()),
            ("age", keys.age.is_some()),
            ("by", keys.by.is_some()),
            ("via", keys.via.is_some()),
            ("count", keys.count.is_some()),
            ("edits", keys.edits.is_some()),
            ("docs", keys.docs.is_some()),
            ("rate", keys.rate.is_some()),
            ("up_kbit", keys.up_kbit.is_some()),
            ("down_kbit", keys.down_kbit.is_some()),
            ("rtt", keys.rtt.is_some()),
        ];
        if let Some((key, _)) = left.iter().find(|(_, given)| *given) {
            bail!("`{}` does not take `{key}`", keys.r#do);
        }
        ensure!(keys.r#for.is_some() || !matches!(effect, Effect::Burst { .. }), "`burst` needs `for`");
        ensure!(keys.every != Some(Duration::ZERO), "`every` must be above zero");
        Ok(Event { at: keys.at, effect, who: keys.who, lasts: keys.r#for, every: keys.every })
    }
}
