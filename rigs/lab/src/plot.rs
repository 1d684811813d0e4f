//! One or two lines over time, in SVG.

use std::fmt;

pub const WIDTH: f64 = 560.0;
pub const HEIGHT: f64 = 190.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 26.0;
const TOP: f64 = 30.0;
const BOTTOM: f64 = HEIGHT - 22.0;
const COLOURS: [&str; 2] = ["#1f6fb2", "#d9662b"];
const TIME_UNITS: [(&str, f64); 3] = [("d", 86_400.0), ("h", 3600.0), ("min", 60.0)];

pub struct Plot<'a, const LINES: usize> {
    pub title: &'a str,
    pub seconds: f64,
    /// Each with its name, and a value for the end of each equal slice. None leaves a gap.
    pub lines: [(&'a str, Vec<Option<f64>>); LINES],
}

/// A round step that cuts `range` into at most five.
fn step(range: f64) -> f64 {
    let power = 10f64.powf((range / 5.0).log10().floor());
    [1.0, 2.0, 5.0].map(|digit| digit * power).into_iter().find(|step| 5.0 * step >= range).unwrap_or(10.0 * power)
}

/// The multiples of `step` from zero to `most`.
fn ticks(step: f64, most: f64) -> impl Iterator<Item = f64> {
    (0..=(most / step + 1e-6) as usize).map(move |tick| (tick as f64 * step * 1e6).round() / 1e6)
}

impl<const LINES: usize> fmt::Display for Plot<'_, LINES> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Plot { title, seconds, ref lines } = *self;
        let most = lines.iter().flat_map(|(_, values)| values).flatten().copied().fold(0.1, f64::max);
        let ceiling = (most / step(most)).ceil() * step(most);
        let x = |share: f64| LEFT + (RIGHT - LEFT) * share;
        let y = |value: f64| BOTTOM - (BOTTOM - TOP) * value / ceiling;

        writeln!(f, r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{title}">"#)?;
        writeln!(f, r##"<text y="16" font-weight="600" font-size="13" fill="#1d2733">{title}</text>"##)?;
        for (value, y) in ticks(step(most), ceiling).map(|value| (value, y(value))) {
            write!(f, r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#e3e8ee"/>"##)?;
            writeln!(f, r#"<text x="{}" y="{:.1}" text-anchor="end">{value}</text>"#, LEFT - 6.0, y + 4.0)?;
        }
        let (unit, length) = TIME_UNITS.into_iter().find(|(_, length)| seconds >= 3.0 * length).unwrap_or(("s", 1.0));
        for time in ticks(step(seconds / length), seconds / length) {
            let x = x(time * length / seconds);
            writeln!(f, r#"<text x="{x:.1}" y="{}" text-anchor="middle">{time} {unit}</text>"#, HEIGHT - 5.0)?;
        }
        for (((name, values), colour), key) in lines.iter().zip(COLOURS).zip([RIGHT - 100.0, RIGHT - 45.0]) {
            write!(f, r#"<text x="{key}" y="16" fill="{colour}">{name}</text>"#)?;
            write!(f, r#"<path fill="none" stroke="{colour}" stroke-width="1.6" stroke-linecap="round" d=""#)?;
            for (place, value) in values.iter().enumerate().filter_map(|(place, value)| Some((place, (*value)?))) {
                let pen = if place > 0 && values[place - 1].is_some() { 'L' } else { 'M' };
                write!(f, "{pen}{:.1} {:.1}h0", x((place + 1) as f64 / values.len() as f64), y(value))?;
            }
            writeln!(f, r#""/>"#)?;
        }
        writeln!(f, "</svg>")
    }
}
