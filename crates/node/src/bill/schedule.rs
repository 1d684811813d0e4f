//! The times of day at which a site may use its link.

use super::calendar::SECONDS_PER_DAY;
use driftline_protocol::time::Wall;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

const MINUTES_PER_DAY: u16 = 24 * 60;
/// So that a schedule fits a packet.
const MOST_WINDOWS: usize = 48;

/// A stretch of every day, in UTC. It may pass midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Window {
    opens_minute: u16,
    minutes: u16,
}

impl Window {
    fn seconds_since_it_opened(self, wall: Wall) -> u64 {
        let opens = u64::from(self.opens_minute % MINUTES_PER_DAY) * 60;
        (wall.unix_seconds % SECONDS_PER_DAY + SECONDS_PER_DAY - opens) % SECONDS_PER_DAY
    }
}

impl FromStr for Window {
    type Err = String;

    fn from_str(text: &str) -> Result<Window, String> {
        let minute = |time: &str| {
            let (hours, minutes) = time.trim().split_once(':').filter(|(_, minutes)| minutes.len() == 2)?;
            let (hours, minutes) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok().filter(|&it| it < 60)?);
            Some(u16::from(hours) * 60 + u16::from(minutes)).filter(|&minute| minute <= MINUTES_PER_DAY)
        };
        match text.split_once('-').and_then(|(opens, closes)| minute(opens).zip(minute(closes))) {
            None => Err(format!("{text:?} is not a window; write it as 06:00-06:30, in UTC")),
            Some((opens, closes)) if opens == closes => Err(format!("{text:?} ends when it begins")),
            Some((opens, closes)) => {
                let minutes = (closes + 2 * MINUTES_PER_DAY - opens - 1) % MINUTES_PER_DAY + 1;
                Ok(Window { opens_minute: opens % MINUTES_PER_DAY, minutes })
            }
        }
    }
}

impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let opens = u32::from(self.opens_minute);
        let closes = (opens + u32::from(self.minutes) + 1439) % 1440 + 1;
        write!(f, "{:02}:{:02}-{:02}:{:02}", opens / 60, opens % 60, closes / 60, closes % 60)
    }
}

/// With no window, the link may be used at any time.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Schedule(Vec<Window>);

impl Schedule {
    /// From windows such as `06:00-06:30`, or else what is wrong with them.
    pub fn parse(windows: &[String]) -> Result<Schedule, String> {
        let mut windows = windows.iter().map(|text| text.parse()).collect::<Result<Vec<Window>, _>>()?;
        windows.sort_unstable();
        windows.dedup();
        if windows.len() > MOST_WINDOWS {
            return Err(format!("a schedule has at most {MOST_WINDOWS} windows"));
        }
        Ok(Schedule(windows))
    }

    /// In the order of the day.
    pub fn windows(&self) -> &[Window] {
        &self.0
    }

    /// The first moment from `wall` on at which the link may be used.
    pub(super) fn next_open(&self, wall: Wall) -> Wall {
        let wait = |window: &Window| match window.seconds_since_it_opened(wall) {
            seconds if seconds < u64::from(window.minutes) * 60 => 0,
            seconds => SECONDS_PER_DAY - seconds,
        };
        Wall { unix_seconds: wall.unix_seconds.saturating_add(self.0.iter().map(wait).min().unwrap_or(0)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_may_pass_midnight() {
        let schedule = Schedule::parse(&["23:30-0:15".into(), "06:00-06:30".into()]).unwrap();
        let next_open = |minute: u64| schedule.next_open(Wall { unix_seconds: minute * 60 }).unix_seconds / 60;
        assert_eq!([0, 14, 15, 360, 389, 390, 1410, 1439].map(next_open), [0, 14, 360, 360, 389, 1410, 1410, 1439]);
    }

    #[test]
    fn a_window_reads_as_it_was_written_or_is_refused() {
        for text in ["00:00-24:00", "23:30-00:15", "22:00-24:00", "00:00-00:01"] {
            assert_eq!(text.parse::<Window>().unwrap().to_string(), text);
        }
        for text in ["", "6-7", "06:00", "06:00-06:00", "06:60-07:00", "25:00-01:00", "06:0-07:00", "a:bb-c:dd"] {
            assert!(text.parse::<Window>().is_err(), "{text}");
        }
    }
}
