//! Numbers, times and tables for people.

use driftline_node::engine::system_wall;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};

const NAMES_IN_A_LIST: usize = 6;
/// A longer cell sticks out, so that it does not widen every other row.
const WIDEST_COLUMN: usize = 80;

/// "1 marker", "5,120 markers".
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    let number = number.try_into().unwrap_or(u64::MAX);
    format!("{} {noun}{}", indicatif::HumanCount(number), if number == 1 { "" } else { "s" })
}

pub fn bytes(number: u64) -> String {
    DecimalBytes(number).to_string()
}

/// In the largest unit of which there are two.
pub fn span(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (size, unit) = units.into_iter().find(|(size, _)| seconds >= 2 * size).unwrap_or((1, "second"));
    count(seconds / size, unit)
}

pub fn ago(unix_seconds: u64) -> String {
    format!("{} ago", span(system_wall().unix_seconds.saturating_sub(unix_seconds)))
}

/// "2027-01-04 10:31 UTC".
pub fn date(unix_seconds: u64) -> String {
    let time = unix_seconds.try_into().ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    time.unwrap_or(jiff::Timestamp::MAX).strftime("%Y-%m-%d %H:%M UTC").to_string()
}

/// "ada, bo and cy".
pub fn list(names: &[String]) -> String {
    match names {
        [] => "nobody".into(),
        [only] => only.clone(),
        [rest @ .., last] if names.len() <= NAMES_IN_A_LIST => format!("{} and {last}", rest.join(", ")),
        _ => format!("{} and {} others", names[..NAMES_IN_A_LIST - 1].join(", "), names.len() + 1 - NAMES_IN_A_LIST),
    }
}

/// Other people's text, made unable to command the terminal.
pub fn harmless(text: &str) -> String {
    text.chars().flat_map(|c| if c.is_control() { c.escape_default().collect() } else { vec![c] }).collect()
}

/// The same for text of many lines, whose tabs and line ends stay.
pub fn harmless_lines(text: &str) -> String {
    let line = |line: &str| Vec::from_iter(line.split('\t').map(harmless)).join("\t");
    Vec::from_iter(text.replace("\r\n", "\n").split('\n').map(line)).join("\n")
}

/// JSON escapes only the control characters that come before the space.
pub fn harmless_json(json: &str) -> String {
    let escape = |c: char| if c > ' ' && c.is_control() { format!("\\u{:04x}", u32::from(c)) } else { c.into() };
    json.chars().map(escape).collect()
}

pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| harmless(&cell)));
    let rows: Vec<_> = [header.map(str::to_uppercase)].into_iter().chain(rows).collect();
    let width = |at: usize| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0).min(WIDEST_COLUMN);
    let widths: [_; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells: String = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell}{}  ", " ".repeat(width.saturating_sub(cell.chars().count()))))
            .collect();
        format!("{}\n", cells.trim_end())
    };
    rows.iter().map(line).collect()
}

/// Drawn only on a terminal.
pub fn progress(doing: &'static str, documents: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len} documents, {elapsed} gone, {eta} left");
    ticking(ProgressBar::new(documents as u64).with_message(doing).with_style(style.expect("the template is right")))
}

/// The same for bytes.
pub fn transfer(doing: &'static str, bytes: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left");
    ticking(ProgressBar::new(bytes).with_message(doing).with_style(style.expect("the template is right")))
}

/// Says why its work waits. Where no bar is drawn, each new reason gets a line.
pub fn say_why(bar: &ProgressBar, reason: String) {
    if bar.is_hidden() && bar.message() != reason {
        eprintln!("{reason}");
    }
    bar.set_message(reason);
}

/// The same for work whose length is not known. It goes when it is dropped.
pub fn busy(doing: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {msg}, {elapsed}").expect("the template is right");
    ticking(ProgressBar::new_spinner().with_message(doing).with_style(style))
}

/// Shows [`busy`] until `work` is done.
pub async fn while_busy<T>(doing: &'static str, work: impl Future<Output = T>) -> T {
    let _shown = busy(doing);
    work.await
}

/// So that one long step does not look like a hang.
fn ticking(bar: ProgressBar) -> ProgressBar {
    if !bar.is_hidden() {
        bar.enable_steady_tick(std::time::Duration::from_millis(250));
    }
    bar
}

#[test]
fn a_cell_of_any_length_is_printed_whole_and_widens_no_other_row() {
    let long = "x".repeat(70_000);
    let printed = table(["text", "after"], [[long.clone(), "1".into()], ["short".into(), "2".into()]]);
    assert!(printed.contains(&long) && printed.len() < long.len() + 3 * WIDEST_COLUMN);
}
