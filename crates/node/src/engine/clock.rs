//! The protocol's two clocks, read from the machine's.

use crate::platform::{counted_sleep, uptime};
use crate::since_1970;
use driftline_protocol::time::{Time, Wall};
use std::time::{Duration, Instant};

/// Nothing sleeps longer, however far away its deadline is.
const LONGEST_SLEEP_SECONDS: f64 = 3600.0;

/// Smaller steps of the wall clock are taken for corrections.
const LEAST_LOST_TIME: Duration = Duration::from_secs(5);

/// A shorter one matters to no link, and is added to the next.
const LEAST_SLEEP: Duration = Duration::from_secs(2);

/// A turn that comes so late, in the protocol's time, shows that the process has stood still.
const LEAST_STANDSTILL: Duration = Duration::from_secs(15);

/// A hypervisor keeps this clock at the host's time, so it jumps at the very moment of a revert.
const HARDWARE_CLOCK: &str = "/sys/class/rtc/rtc0/since_epoch";
/// It is slow to read.
const HARDWARE_PACE: Duration = Duration::from_secs(1);
/// It may drift from the uptime by one part in so many.
const HARDWARE_DRIFT: u32 = 1000;

pub struct Clock {
    pub started: Instant,
    /// How many times faster than real time the protocol's time runs.
    pub scale: f64,
    pub wall_offset_seconds: i64,
    boot: Boot,
    /// None if the machine has none.
    hardware: Option<HardwareReading>,
    /// The uptime at the start.
    started_at_uptime: Duration,
    /// How long the machine has been suspended since, as far as an [`Instant`] does not count that.
    slept: Duration,
    /// The sleep that an [`Instant`] does count, as it was last noticed.
    counted_sleep: Duration,
}

impl Clock {
    pub fn new(scale: f64) -> Clock {
        let (started, started_at_uptime) = (Instant::now(), uptime());
        Clock {
            started,
            scale,
            wall_offset_seconds: 0,
            boot: Boot::read(),
            hardware: HardwareReading::take(),
            started_at_uptime,
            slept: Duration::ZERO,
            counted_sleep: counted_sleep(),
        }
    }

    pub fn now(&self) -> Time {
        self.time(Instant::now())
    }

    pub fn time(&self, instant: Instant) -> Time {
        Time { micros: ((instant - self.started + self.slept).as_secs_f64() * self.scale * 1e6) as u64 }
    }

    pub fn wall(&self) -> Wall {
        Wall { unix_seconds: system_wall().unix_seconds.saturating_add_signed(self.wall_offset_seconds) }
    }

    /// The same, in milliseconds.
    pub fn wall_ms(&self) -> u64 {
        (since_1970().as_millis() as u64).saturating_add_signed(self.wall_offset_seconds.saturating_mul(1000))
    }

    /// Whether time has passed, since the last call, of which the machine itself knows nothing. A virtual machine that is
    /// reverted to a snapshot sees that once its wall clock is put right. A laptop that was suspended does not.
    pub fn has_lost_time(&mut self) -> bool {
        let before = std::mem::replace(&mut self.boot, Boot::read());
        self.boot.earliest > before.latest + LEAST_LOST_TIME
    }

    /// The same by the hardware's clock, which needs nobody to put it right.
    pub fn has_lost_time_by_the_hardware(&mut self) -> bool {
        let Some(before) = self.hardware.filter(|last| uptime() >= last.uptime + HARDWARE_PACE) else { return false };
        let Some(now) = HardwareReading::take() else { return false };
        self.hardware = Some(now);
        now.has_jumped_since(before)
    }

    /// Whether the process has stood still since `due`, as one does that is restored from a checkpoint of its memory.
    pub fn is_long_past(&self, due: Instant) -> bool {
        due.elapsed().mul_f64(self.scale) > LEAST_STANDSTILL
    }

    /// Whether the machine has been suspended since the last call. If so the protocol's time jumps by as much, so that it
    /// takes nothing that it heard before for recent.
    pub fn has_slept(&mut self) -> bool {
        // In this order, a delay between the two readings cannot pass for sleep.
        let slept = uptime().saturating_sub(self.started_at_uptime).saturating_sub(self.started.elapsed());
        let counted_sleep = counted_sleep();
        let has_slept = slept + counted_sleep > self.slept + self.counted_sleep + LEAST_SLEEP;
        if has_slept {
            (self.slept, self.counted_sleep) = (slept.max(self.slept), counted_sleep);
        }
        has_slept
    }

    /// When `time` comes.
    pub fn instant(&self, time: Time) -> Instant {
        let seconds = (time - self.now()).as_secs_f64() / self.scale;
        Instant::now() + Duration::from_secs_f64(seconds.min(LONGEST_SLEEP_SECONDS))
    }
}

/// When the machine started, by its wall clock and its uptime. The process may be held up between reading the two.
#[derive(Clone, Copy)]
struct Boot {
    earliest: Duration,
    latest: Duration,
}

impl Boot {
    fn read() -> Boot {
        let (before, wall, after) = (uptime(), since_1970(), uptime());
        Boot { earliest: wall.saturating_sub(after), latest: wall.saturating_sub(before) }
    }
}

#[derive(Clone, Copy)]
struct HardwareReading {
    since_1970: Duration,
    uptime: Duration,
}

impl HardwareReading {
    fn take() -> Option<HardwareReading> {
        let seconds = std::fs::read_to_string(HARDWARE_CLOCK).ok()?.trim().parse().ok()?;
        Some(HardwareReading { since_1970: Duration::from_secs(seconds), uptime: uptime() })
    }

    fn has_jumped_since(self, before: HardwareReading) -> bool {
        let passed = self.uptime.saturating_sub(before.uptime);
        self.since_1970 > before.since_1970 + passed + passed / HARDWARE_DRIFT + LEAST_LOST_TIME
    }
}

/// The machine's wall clock, as the protocol takes it.
pub fn system_wall() -> Wall {
    Wall { unix_seconds: since_1970().as_secs() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_protocols_time_counts_a_suspend() {
        let mut clock = Clock::new(1.0);
        assert!(!clock.has_slept());
        clock.started_at_uptime -= Duration::from_secs(10);
        assert!(clock.has_slept() && !clock.has_slept());
        assert!(clock.now() - Time::default() > Duration::from_secs(9));
    }

    #[test]
    fn a_hardware_clock_may_drift_but_not_jump() {
        let at = |hardware, up| HardwareReading {
            since_1970: Duration::from_secs(hardware),
            uptime: Duration::from_secs(up),
        };
        assert!(!at(86_420, 86_400).has_jumped_since(at(0, 0)));
        assert!(at(60, 10).has_jumped_since(at(0, 0)));
    }

    #[test]
    fn a_wall_clock_that_runs_ahead_of_the_uptime_is_noticed_once() {
        let mut clock = Clock::new(1.0);
        assert!(!clock.has_lost_time());
        clock.boot.latest -= Duration::from_secs(60);
        assert!(clock.has_lost_time() && !clock.has_lost_time());
    }
}
