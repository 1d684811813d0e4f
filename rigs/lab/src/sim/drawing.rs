//! A simulated run's report as one picture: how far cleanup lags, and what that costs.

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
    let plots = [
        Plot { title: "Wait for a marker to go, by when it was made (h)", seconds, lines: [("longest", lags)] }
            .to_string(),
        Plot { title: "Markers on a peer (millions)", seconds, lines: [("most", line("markers", 1e6))] }.to_string(),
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
        2.0 * down,
        plots.iter().enumerate().map(place).collect::<String>(),
    ))
}
