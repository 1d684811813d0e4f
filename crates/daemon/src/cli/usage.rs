//! `usage`, `budget`, `schedule`, `pause` and `resume`: what the site's link costs, and the rules for it.

use super::words::{bytes, list, table};
use super::{Format, say};
use crate::Client;
use crate::http::usage::{self, Period, Usage};
use anyhow::{Context, Result};
use clap::Args;

const DAYS_SHOWN: usize = 14;
const NONE: &str = "none";

#[derive(Args)]
pub struct Budget {
    /// The most in a month, both ways together, such as 200MB or 1.5GB; or "none"
    #[arg(value_name = "SIZE")]
    size: Option<String>,
    /// The day of the month on which the plan renews, in UTC [default: as before, at first 1]
    #[arg(long, value_name = "DAY", requires = "size", value_parser = clap::value_parser!(u8).range(1..=28))]
    renews_on: Option<u8>,
}

#[derive(Args)]
pub struct Schedule {
    /// Times of day in UTC, such as 06:00-06:30 18:00-18:30; or "none"
    #[arg(value_name = "WINDOW", value_delimiter = ',')]
    windows: Vec<String>,
}

pub async fn usage(peer: &Client, format: Format) -> Result<()> {
    format.print(&peer.get::<Usage>("/v1/usage").await?, |usage| {
        let row = |period: &Period| [period.date.clone(), bytes(period.bytes)];
        let days = usage.days[usage.days.len().saturating_sub(DAYS_SHOWN)..].iter().map(row);
        format!(
            "This site has used {} today and {} this month, headers included. It is {}metered.\n{}\n{}\n{}\n\n{}\n{}",
            bytes(usage.today),
            bytes(usage.month),
            if usage.metered { "" } else { "not " },
            budget_in_words(usage),
            schedule_in_words(usage),
            usage.summary,
            table(["day", "used"], days),
            table(["month from", "used"], usage.months.iter().map(row)),
        )
    })
}

pub async fn budget(peer: &Client, Budget { size, renews_on }: Budget) -> Result<()> {
    let usage: Usage = match size {
        None => peer.get("/v1/usage").await?,
        Some(size) => {
            let bytes = (!size.eq_ignore_ascii_case(NONE)).then(|| parse_size(&size)).transpose()?;
            peer.put("/v1/budget", &usage::Budget { bytes, renews_on }).await?
        }
    };
    say(format!("{}\n{}", budget_in_words(&usage), usage.summary))
}

pub async fn schedule(peer: &Client, Schedule { windows }: Schedule) -> Result<()> {
    let usage: Usage = match &windows[..] {
        [] => peer.get("/v1/usage").await?,
        [only] if only.eq_ignore_ascii_case(NONE) => {
            peer.put("/v1/schedule", &usage::Schedule { windows: Vec::new() }).await?
        }
        _ => peer.put("/v1/schedule", &usage::Schedule { windows }).await?,
    };
    say(format!("{}\n{}", schedule_in_words(&usage), usage.summary))
}

/// `verb` is "pause" or "resume".
pub async fn switch(peer: &Client, verb: &str) -> Result<()> {
    say(peer.post::<Usage>(&format!("/v1/{verb}"), &()).await?.summary)
}

fn budget_in_words(usage: &Usage) -> String {
    usage.budget.map_or("There is no budget.".into(), |budget| {
        let left = bytes(budget.saturating_sub(usage.month));
        format!("The budget is {} a month, of which {left} is left until {}.", bytes(budget), usage.renews)
    })
}

fn schedule_in_words(usage: &Usage) -> String {
    match &usage.schedule[..] {
        [] => "There is no schedule.".into(),
        windows => format!("The schedule is {} each day, in UTC.", list(windows)),
    }
}

/// The unit must be there: "200" is surely not meant in bytes, and would silence the site.
pub(super) fn parse_size(text: &str) -> Result<u64> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit: Option<u64> = match &*unit.to_ascii_lowercase() {
        "b" => Some(1),
        "k" | "kb" => Some(1_000),
        "m" | "mb" => Some(1_000_000),
        "g" | "gb" => Some(1_000_000_000),
        "kib" => Some(1 << 10),
        "mib" => Some(1 << 20),
        "gib" => Some(1 << 30),
        _ => None,
    };
    let size = number.trim().parse::<f64>().ok().zip(unit).map(|(number, unit)| (number * unit as f64).round());
    let size = size.filter(|size| (0.0..1e18).contains(size));
    Ok(size.with_context(|| format!("{text:?} is not a size; write it as 200MB or 1.5GB, or write none"))? as u64)
}

#[test]
fn a_size_needs_its_unit() {
    let sizes = ["200MB", "1.5 gb", "2MiB", "70000B"].map(|text| parse_size(text).unwrap());
    assert_eq!(sizes, [200_000_000, 1_500_000_000, 2 << 20, 70_000]);
    assert!(["200", "MB", "-1MB", "1,5GB", "1e9GB", "lots", ""].iter().all(|text| parse_size(text).is_err()));
}
