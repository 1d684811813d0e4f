//! Times as a scenario writes them: a number plus ms, s, m, h or d.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Deserializer, de::Error};
use std::time::Duration;

const UNITS: [(&str, f64); 5] = [("ms", 0.001), ("s", 1.0), ("m", 60.0), ("h", 3600.0), ("d", 86_400.0)];

/// Far beyond any run, and far below where microseconds overflow.
const MAX_SECONDS: f64 = 1e11;

fn signed_seconds(text: &str) -> Result<f64> {
    let number = |(unit, seconds): &(&str, f64)| Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * seconds);
    let seconds = UNITS.iter().find_map(number).filter(|seconds| seconds.abs() < MAX_SECONDS);
    seconds.with_context(|| format!("{text:?} is not a time: write a number plus ms, s, m, h or d"))
}

pub fn parse_duration(text: &str) -> Result<Duration> {
    let seconds = signed_seconds(text)?;
    ensure!(seconds >= 0.0, "{text:?} may not be negative");
    Ok(Duration::from_micros((seconds * 1e6).round() as u64))
}

/// Writes a time for people, in the largest unit that leaves a number of two or more.
pub fn show_seconds(seconds: f64) -> String {
    let (unit, length) = UNITS.iter().rev().find(|(_, length)| seconds >= 2.0 * length).unwrap_or(&UNITS[0]);
    format!("{:.1} {}", seconds / length, if *unit == "m" { "min" } else { unit })
}

pub(super) fn one<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    parse_duration(&String::deserialize(from)?).map_err(Error::custom)
}

pub(super) fn optional<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    one(from).map(Some)
}

pub(super) fn pair<'de, D: Deserializer<'de>>(from: D) -> Result<Option<(Duration, Duration)>, D::Error> {
    let [first, second] = <[String; 2]>::deserialize(from)?.map(|text| parse_duration(&text).map_err(Error::custom));
    Ok(Some((first?, second?)))
}

pub(super) fn offset<'de, D: Deserializer<'de>>(from: D) -> Result<Option<i64>, D::Error> {
    signed_seconds(&String::deserialize(from)?).map(|seconds| Some(seconds.round() as i64)).map_err(Error::custom)
}
