//! Sites whose links are narrow, or shared with TCP. Any other link carries all that it is given.

use super::{Fleet, Weather};
use driftline_links::Queue;
use driftline_protocol::network::OVERHEAD_BYTES;
use driftline_protocol::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// A link with a rate and a queue, which TCP transfers fill.
#[derive(Clone, Copy, Debug)]
pub struct Crowding {
    pub kbit: u32,
    pub queue: Duration,
    /// Whether there is a transfer up, and whether there is one down.
    pub transfers: [bool; 2],
}

/// By site.
#[derive(Default)]
pub(super) struct Modems {
    mtus: BTreeMap<usize, usize>,
    /// Up, then down.
    queues: BTreeMap<usize, [Queue; 2]>,
}

impl Modems {
    /// When a packet between two sites has passed the queues of both, unless it is dropped.
    pub(super) fn pass(&mut self, at: Time, sites: [usize; 2], length: usize) -> Option<Time> {
        let bytes = length + OVERHEAD_BYTES;
        sites.iter().enumerate().try_fold(at, |at, (way, site)| match self.queues.get_mut(site) {
            _ if self.mtus.get(site).is_some_and(|&mtu| bytes > mtu) => None,
            Some(queues) => queues[way].push(at.micros, bytes as u64).map(|micros| Time { micros }),
            None => Some(at),
        })
    }
}

impl Fleet {
    /// From now on the site's link drops longer packets, headers included, and tells nobody.
    pub fn set_mtu(&mut self, site: usize, mtu: usize) {
        self.say(format_args!("site {site} has an MTU of {mtu}"));
        self.modems.mtus.insert(site, mtu);
    }

    /// Until [`Self::calm_weather`].
    pub fn crowd(&mut self, site: usize, crowding: Crowding) {
        self.say(format_args!("site {site} has {crowding:?}"));
        let queues = crowding.transfers.map(|has_transfer| {
            let mut queue = Queue::new(crowding.kbit, crowding.queue);
            if has_transfer {
                queue.start_tcp(self.now.micros, 2 * self.weather.latency);
            }
            queue
        });
        self.modems.queues.insert(site, queues);
    }

    /// Only the latency stays, and narrow paths.
    pub fn calm_weather(&mut self) {
        self.weather = Weather { latency: self.weather.latency, ..Weather::FAIR };
        self.modems.queues.clear();
    }
}
