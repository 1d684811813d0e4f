//! The protocol's two clocks, read from the machine's.

use crate::since_1970;
use driftline_protocol::time::{Time, Wall};
use std::time::{Duration, Instant};

/// Nothing sleeps longer, however far away its deadline is.
const LONGEST_SLEEP_SECONDS: f64 = 3600.0;

pub struct Clock {
    pub started: Instant,
    /// How many times faster than real time the protocol's time runs.
    pub scale: f64,
    pub wall_offset_seconds: i64,
}

impl Clock {
    pub fn new(scale: f64) -> Clock {
        Clock { started: Instant::now(), scale, wall_offset_seconds: 0 }
    }

    pub fn now(&self) -> Time {
        self.time(Instant::now())
    }

    pub fn time(&self, instant: Instant) -> Time {
        Time { micros: ((instant - self.started).as_secs_f64() * self.scale * 1e6) as u64 }
    }

    pub fn wall(&self) -> Wall {
        Wall { unix_seconds: system_wall().unix_seconds.saturating_add_signed(self.wall_offset_seconds) }
    }

    /// When `time` comes.
    pub fn instant(&self, time: Time) -> Instant {
        let seconds = (time - self.now()).as_secs_f64() / self.scale;
        Instant::now() + Duration::from_secs_f64(seconds.min(LONGEST_SLEEP_SECONDS))
    }
}

pub fn system_wall() -> Wall {
    Wall { unix_seconds: since_1970().as_secs() }
}
