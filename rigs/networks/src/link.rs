//! A satellite link between two TUN devices. It is ours and not `tc netem`, which many kernels lack, and which cannot hold
//! packets through an outage as a modem does.

use crate::host::Host;
use anyhow::Result;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};
use tun_rs::{DeviceBuilder, SyncDevice};

/// Where an IPv4 header names what it carries.
const PROTOCOL_OFFSET: usize = 9;
const TCP: u8 = 6;

#[derive(Clone, Copy)]
pub struct Terms {
    pub up_kbit: usize,
    pub down_kbit: usize,
    pub round_trip_seconds: f64,
    /// What each direction's queue holds. It drops at the tail.
    pub queue_seconds: f64,
    /// Larger packets vanish, with no ICMP.
    pub mtu: usize,
    pub weather: Weather,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Weather {
    Clear,
    /// An outage that loses every packet.
    Drops,
    /// One in which the queues fill, and empty afterwards.
    Holds,
}

pub const VSAT: Terms = Terms {
    up_kbit: 352,
    down_kbit: 352,
    round_trip_seconds: 0.7,
    queue_seconds: 2.0,
    mtu: 1500,
    weather: Weather::Clear,
};
pub const BACKUP: Terms = Terms { up_kbit: 22, down_kbit: 88, round_trip_seconds: 1.2, ..VSAT };

pub struct Link {
    pub up: Direction,
    pub down: Direction,
}

#[derive(Clone)]
pub struct Direction(Arc<Mutex<State>>);

struct State {
    terms: Terms,
    bytes_per_second: f64,
    queued_bytes: usize,
    counts: Counts,
}

/// Bytes so far, or kbit/s over a stretch of time. Headers are included.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub offered_udp: usize,
    pub offered_tcp: usize,
    pub carried_udp: usize,
    pub carried_tcp: usize,
}

impl Link {
    /// Gives each host a device of that name.
    pub fn between(near: &Host, far: &Host, device: &str, terms: Terms) -> Result<Link> {
        let open = |host: &Host| -> Result<_> {
            let tun = host.inside(|| Ok(DeviceBuilder::new().name(device).build_sync()?))?;
            host.run(&format!("ip link set {device} down; ip link set {device} addrgenmode none txqueuelen 5000 up"))?;
            Ok(Arc::new(tun))
        };
        let (near, far) = (open(near)?, open(far)?);
        let up = Direction::start(near.clone(), far.clone(), terms, terms.up_kbit);
        Ok(Link { up, down: Direction::start(far, near, terms, terms.down_kbit) })
    }

    pub fn set(&self, terms: Terms) {
        for (direction, kbit) in [(&self.up, terms.up_kbit), (&self.down, terms.down_kbit)] {
            let mut state = direction.state();
            (state.terms, state.bytes_per_second) = (terms, 125.0 * kbit as f64);
        }
    }
}

impl Direction {
    /// A thread each for the queue, the transmitter and the sky.
    fn start(source: Arc<SyncDevice>, sink: Arc<SyncDevice>, terms: Terms, kbit: usize) -> Direction {
        let state = State { terms, bytes_per_second: 125.0 * kbit as f64, queued_bytes: 0, counts: Counts::default() };
        let direction = Direction(Arc::new(Mutex::new(state)));
        let ((enqueue, queue), (launch, sky)) = (mpsc::channel(), mpsc::channel::<(Instant, Vec<u8>)>());
        let (entrance, transmitter) = (direction.clone(), direction.clone());
        spawn(move || {
            let mut buffer = [0; 2048];
            while let Ok(len) = source.recv(&mut buffer) {
                if entrance.admits(&buffer[..len]) {
                    let _ = enqueue.send((Instant::now(), buffer[..len].to_vec()));
                }
            }
        });
        spawn(move || {
            let mut free_at = Instant::now();
            for (queued_at, packet) in queue {
                while transmitter.state().terms.weather == Weather::Holds {
                    sleep(Duration::from_millis(50));
                    free_at = Instant::now();
                }
                let (sending, flying) = transmitter.take(&packet);
                free_at = free_at.max(queued_at) + sending;
                let _ = launch.send((free_at + flying, packet));
                sleep(free_at.saturating_duration_since(Instant::now()));
            }
        });
        spawn(move || {
            for (due, packet) in sky {
                sleep(due.saturating_duration_since(Instant::now()));
                let _ = sink.send(&packet);
            }
        });
        direction
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics with it held")
    }

    fn admits(&self, packet: &[u8]) -> bool {
        let state = &mut *self.state();
        let Counts { offered_udp, offered_tcp, .. } = &mut state.counts;
        *if packet[PROTOCOL_OFFSET] == TCP { offered_tcp } else { offered_udp } += packet.len();
        let fits = state.queued_bytes + packet.len() <= state.queue_bytes() && packet.len() <= state.terms.mtu;
        let is_admitted = fits && state.terms.weather != Weather::Drops;
        state.queued_bytes += if is_admitted { packet.len() } else { 0 };
        is_admitted
    }

    /// Returns how long the packet takes to send, and then to arrive.
    fn take(&self, packet: &[u8]) -> (Duration, Duration) {
        let state = &mut *self.state();
        let Counts { carried_udp, carried_tcp, .. } = &mut state.counts;
        *if packet[PROTOCOL_OFFSET] == TCP { carried_tcp } else { carried_udp } += packet.len();
        state.queued_bytes -= packet.len();
        [packet.len() as f64 / state.bytes_per_second, state.terms.round_trip_seconds / 2.0]
            .map(Duration::from_secs_f64)
            .into()
    }

    /// How full the queue is, from 0 to 1.
    pub fn fullness(&self) -> f64 {
        let state = self.state();
        state.queued_bytes as f64 / state.queue_bytes() as f64
    }

    pub fn bytes(&self) -> Counts {
        self.state().counts
    }

    /// Watches for so long.
    pub fn kbit_over(&self, seconds: usize) -> Counts {
        let before = self.bytes();
        sleep(Duration::from_secs(seconds as u64));
        let after = self.bytes();
        let kbit = |count: fn(&Counts) -> usize| (count(&after) - count(&before)) / (125 * seconds);
        Counts {
            offered_udp: kbit(|it| it.offered_udp),
            offered_tcp: kbit(|it| it.offered_tcp),
            carried_udp: kbit(|it| it.carried_udp),
            carried_tcp: kbit(|it| it.carried_tcp),
        }
    }
}

impl State {
    /// Two packets at least.
    fn queue_bytes(&self) -> usize {
        ((self.bytes_per_second * self.terms.queue_seconds) as usize).max(3000)
    }
}
