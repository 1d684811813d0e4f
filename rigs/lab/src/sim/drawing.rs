//! A simulated run's report as one picture: the load, how far delivery and cleanup lag, and what that costs.

use crate::plot::{HEIGHT, Plot, WIDTH};
use anyhow::{Context, Result};
use serde_json::Value;

const MEBIBYTE: f64 = 1_048_576.0;
const MARGIN: f64 = 12.0;

/// `report` is the JSON that a run wrote. The picture is SVG.
pub fn draw(report: &Value) -> Result<String> {
    let list = |name: &str| report[name].as_array().with_context(|| format!("the report has no {name}"));
    let (series, lags) = (list("series")?, list("cleanup_lag_series")?);
    let seconds = series.last().and_then(|sample| sample["seconds"].as_f64()).context("the series is empty")?;
    let line = |name: &str, unit: f64| series.iter().skip(1).map(|it| Some(it[name].as_f64()? / unit)).collect();
    let lags = lags.iter().map(|lag| Some(lag.as_f64()? / 3600.0)).collect();
    let with_text = |name, field| [(name, line(field, MEBIBYTE)), ("text", line("text_bytes", MEBIBYTE))];
    let rate = |name: &str, unit: f64| {
        let growth = |pair: &[Value], name: &str| Some(pair[1][name].as_f64()? - pair[0][name].as_f64()?);
        series.windows(2).map(|pair| Some(growth(pair, name)? / unit / growth(pair, "seconds")?.max(1e-6))).collect()
    };
    let one = |title, line| Plot { title, seconds, lines: [line] }.to_string();
    let plots = [
        one("Edits saved a second", ("all", rate("saved_edits", 1.0))),
        one("Traffic between sites (Mbit/s)", ("all", rate("bytes_between_sites", 125_000.0))),
        one("Documents that a peer is behind in", ("most", line("documents_behind", 1.0))),
        one("Wait for a marker to go, by when it was made (h)", ("longest", lags)),
        one("Markers on a peer (millions)", ("most", line("markers", 1e6))),
        Plot { title: "Largest heap of a peer (MiB)", seconds, lines: with_text("heap", "memory_bytes") }.to_string(),
        Plot { title: "Largest disk of a peer (MiB)", seconds, lines: with_text("disk", "disk_bytes") }.to_string(),
    ];
    let [across, down] = [WIDTH, HEIGHT].map(|length| length + 2.0 * MARGIN);
    let place = |(number, plot): (usize, &String)| {
        let (x, y) = (MARGIN + across * (number % 2) as f64, MARGIN + down * (number / 2) as f64);
        format!("<svg x=\"{x}\" y=\"{y}\" width=\"{WIDTH}\" height=\"{HEIGHT}\">{plot}</svg>\n")
    };
    Ok(format!(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {} {}\" font-family=\"sans-serif\" font-size=\"12\" \
         fill=\"#5b6775\">\n<rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n{}</svg>\n",
        2.0 * across,
        plots.len().div_ceil(2) as f64 * down,
        plots.iter().enumerate().map(place).collect::<String>(),
    ))
}
