//! A shore sends to a ship over an awkward link: one that is not what they were told, changes, or is shared.

use crate::figures::{PEAK, quantile};
use crate::fleet::{Fleet, SHIP, Site, ms, secs};
use crate::node::Load;
use driftline_links::{LinkSpec, USUAL_QUEUE};
use std::time::Duration;

pub const SHORE: Site = Site::new(100_000, 2, 0.0).of(1);
pub const CERTUS: LinkSpec = link(352, 352, 700);
pub const BACKUP: LinkSpec = link(22, 88, 1200);
pub const STARLINK: LinkSpec = link(20_000, 20_000, 50);

pub const fn link(up_kbit: u32, down_kbit: u32, rtt_millis: u64) -> LinkSpec {
    LinkSpec { up_kbit, down_kbit, rtt: ms(rtt_millis), loss: 0.0 }
}

pub const fn lossy(loss: f64) -> LinkSpec {
    LinkSpec { loss, ..CERTUS }
}

/// What happens to the ship's link.
#[derive(Clone, Copy)]
pub enum Change {
    Link(LinkSpec),
    Mtu(usize),
    /// A TCP transfer begins, in the direction of the load or against it.
    Download,
    Upload,
    DownloadEnds,
    Load(Load),
}

#[derive(Clone, Copy)]
pub struct Case {
    pub link: LinkSpec,
    /// Zero is nothing.
    pub told_kbit: u32,
    pub queue: Duration,
    pub jitter: Duration,
    /// Each with its second, counted from when the two have linked.
    pub changes: &'static [(u64, Change)],
    /// The seconds between which the outcome is measured.
    pub measured: (u64, u64),
}

#[derive(Debug)]
pub struct Outcome {
    /// Of messages that arrived.
    pub kbit: f64,
    /// What the shore put on the wire, and what the ship did.
    pub offered_kbit: f64,
    pub returned_kbit: f64,
    pub tcp_kbit: f64,
    /// From queueing a message until it arrives.
    pub median_delay: Duration,
    pub p99_delay: Duration,
    pub longest_delay: Duration,
}

pub const BULK: Change = Change::Load(Load::Bulk);

const TYPING: Change = Change::Load(Load::BulkAndTyping);

impl Case {
    /// A minute of bulk, after ten seconds for the rate to be found.
    pub const fn bulk(link: LinkSpec, told_kbit: u32) -> Case {
        Case { link, told_kbit, queue: USUAL_QUEUE, jitter: Duration::ZERO, changes: &[(0, BULK)], measured: (10, 70) }
    }

    pub const fn with(self, changes: &'static [(u64, Change)], from: u64, until: u64) -> Case {
        Case { changes, measured: (from, until), ..self }
    }

    pub const fn queue(self, queue: Duration) -> Case {
        Case { queue, ..self }
    }

    pub fn run(&self, seed: u64) -> Outcome {
        let ship = Site { link: self.link, configured_kbit: self.told_kbit, ..SHIP.of(1) };
        let (mut fleet, (from, until)) = (Fleet::formed(seed, &[SHORE, ship], Load::Idle), self.measured);
        fleet.jitter = self.jitter;
        fleet.fabric.queues(1).into_iter().for_each(|queue| queue.set_limit(self.queue));
        let counters = |fleet: &mut Fleet| {
            let now = fleet.now.micros;
            let tcp = fleet.fabric.queues(1).map(|queue| queue.tcp_bytes(now)).iter().sum();
            let [offered, returned] = [0, 1].map(|site| fleet.fabric.site_traffic(site).sent_bytes);
            ([fleet.node(1).received_bytes as u64, offered, returned, tcp], fleet.node(1).delays.len())
        };
        let mut before = counters(&mut fleet);
        for second in 0..until {
            self.changes.iter().filter(|(at, _)| *at == second).for_each(|&(_, change)| self.apply(change, &mut fleet));
            if second == from {
                before = counters(&mut fleet);
            }
            fleet.run(secs(1));
        }
        let (after, _) = counters(&mut fleet);
        let [kbit, offered_kbit, returned_kbit, tcp_kbit] =
            [0, 1, 2, 3].map(|at| after[at].saturating_sub(before.0[at]) as f64 / 125.0 / (until - from) as f64);
        let delays = Some(&fleet.node(1).delays[before.1..]).filter(|delays| !delays.is_empty());
        let [median_delay, p99_delay, longest_delay] =
            [0.5, 0.99, 1.0].map(|share| delays.map_or(secs(9999), |all| quantile(all, share)));
        Outcome { kbit, offered_kbit, returned_kbit, tcp_kbit, median_delay, p99_delay, longest_delay }
    }

    fn apply(&self, change: Change, fleet: &mut Fleet) {
        let now = fleet.now.micros;
        match change {
            Change::Link(link) => fleet.fabric.set_link(1, link),
            Change::Mtu(mtu) => fleet.fabric.set_mtu(1, mtu),
            Change::Upload => fleet.fabric.queues(1)[0].start_tcp(now, self.link.rtt),
            Change::Download => fleet.fabric.queues(1)[1].start_tcp(now, self.link.rtt),
            Change::DownloadEnds => fleet.fabric.queues(1)[1].stop_tcp(),
            Change::Load(load) => fleet.set_load(load),
        }
    }
}

#[rustfmt::skip]
pub fn all() -> Vec<(&'static str, Case)> {
    use Change::*;
    const LEO: LinkSpec = link(352, 352, 50);
    const PAGER: LinkSpec = link(2, 2, 1500);
    let bulk = Case::bulk;
    vec![
        ("352, told", bulk(CERTUS, 352)),
        ("352", bulk(CERTUS, 0)),
        ("352, 1% loss, told", bulk(lossy(0.01), 352)),
        ("352, 1% loss", bulk(lossy(0.01), 0)),
        ("352, 5% loss, told", bulk(lossy(0.05), 352)),
        ("352, 5% loss", bulk(lossy(0.05), 0)),
        ("352, 20% loss, told", bulk(lossy(0.2), 352)),
        ("352, 20% loss", bulk(lossy(0.2), 0)),
        ("352, 300 ms of jitter, told", Case { jitter: ms(300), ..bulk(CERTUS, 352) }),
        ("352, 300 ms of jitter", Case { jitter: ms(300), ..bulk(CERTUS, 0) }),
        ("352, no queue to speak of", bulk(CERTUS, 0).queue(ms(40))),
        ("352, queue of 30 s", bulk(CERTUS, 0).queue(secs(30)).with(&[(0, BULK)], 10, 600)),
        ("2", bulk(PAGER, 0).with(&[(0, BULK)], 120, 720)),
        ("2, queue of 30 s", bulk(PAGER, 0).queue(secs(30)).with(&[(0, BULK)], 120, 720)),
        ("10", bulk(link(10, 10, 1500), 0).with(&[(0, BULK)], 60, 360)),
        ("20,000", bulk(STARLINK, 0).with(&[(0, BULK)], 10, 40)),
        ("20,000, 1% loss", bulk(LinkSpec { loss: 0.01, ..STARLINK }, 0).with(&[(0, BULK)], 10, 40)),
        ("100,000", bulk(link(100_000, 100_000, 50), 0).with(&[(0, BULK)], 10, 20)),
        ("20,000, told 352", bulk(STARLINK, 352)),
        ("88, told 20,000", bulk(BACKUP, 20_000).with(&[(0, BULK)], 30, 90)),
        ("88, told 20,000, queue of 30 s", bulk(BACKUP, 20_000).queue(secs(30)).with(&[(0, BULK)], 30, 90)),
        ("from 20,000 to 88", bulk(STARLINK, 0).with(&[(0, BULK), (10, Link(BACKUP))], 40, 220)),
        ("from 352 to 2", bulk(CERTUS, 0).with(&[(0, BULK), (10, Link(PAGER))], 300, 900)),
        ("from 352 to 2, queue of 10 s", bulk(CERTUS, 0).queue(secs(10)).with(&[(0, BULK), (10, Link(PAGER))], 30, 1230)),
        ("from 352 to 2, queue of 10 s, at first", bulk(CERTUS, 0).queue(secs(10)).with(&[(0, BULK), (10, Link(PAGER))], 40, 160)),
        ("from 352 to 2, queue of 60 s, at first", bulk(CERTUS, 0).queue(secs(60)).with(&[(0, BULK), (10, Link(PAGER))], 60, 180)),
        ("from 352 to 88", bulk(CERTUS, 0).with(&[(0, BULK), (10, Link(BACKUP))], 40, 220)),
        ("from 88 to 20,000", bulk(BACKUP, 0).with(&[(0, BULK), (60, Link(STARLINK))], 70, 90)),
        ("from 50 to 700 ms, told", bulk(LEO, 352).with(&[(0, BULK), (10, Link(CERTUS))], 25, 60)),
        ("from 50 to 700 ms, 1% loss", bulk(LEO, 0).with(&[(0, BULK), (10, Link(const { lossy(0.01) }))], 25, 60)),
        ("behind a download, told", bulk(CERTUS, 352).with(&[(0, Download), (5, BULK)], 45, 165)),
        ("behind a download", bulk(CERTUS, 0).with(&[(0, Download), (5, BULK)], 45, 165)),
        ("a download joins", bulk(CERTUS, 0).with(&[(0, BULK), (30, Download)], 60, 180)),
        ("a download ends", bulk(CERTUS, 0).with(&[(0, Download), (5, BULK), (60, DownloadEnds)], 90, 150)),
        ("behind a download, queue of 0.25 s, told", bulk(CERTUS, 352).queue(ms(250)).with(&[(0, Download), (5, BULK)], 45, 165)),
        ("behind a download, queue of 0.25 s", bulk(CERTUS, 0).queue(ms(250)).with(&[(0, Download), (5, BULK)], 45, 165)),
        ("88 behind a download, queue of 30 s", bulk(BACKUP, 0).queue(secs(30)).with(&[(0, Download), (5, BULK)], 300, 1500)),
        ("20,000 behind a download, queue of 0.1 s", bulk(STARLINK, 0).queue(ms(100)).with(&[(0, Download), (5, BULK)], 20, 60)),
        ("against an upload, told", bulk(CERTUS, 352).with(&[(0, Upload), (5, BULK)], 45, 105)),
        ("against an upload", bulk(CERTUS, 0).with(&[(0, Upload), (5, BULK)], 45, 105)),
        ("narrows to 1,280", bulk(CERTUS, 352).with(&[(0, BULK), (10, Mtu(1280))], 10, 70)),
        ("narrows to 576", bulk(CERTUS, 352).with(&[(0, BULK), (10, Mtu(576))], 10, 190)),
        ("narrows to 576, and widens", bulk(CERTUS, 352).with(&[(0, BULK), (10, Mtu(576)), (30, Mtu(1500))], 90, 150)),
        ("stream, 1% loss", bulk(lossy(0.01), 0).with(&[(0, Load(PEAK))], 10, 1810)),
        ("stream behind a download", bulk(CERTUS, 0).with(&[(0, Load(PEAK)), (10, Download)], 20, 320)),
        ("stream on 88 behind a download, queue of 30 s", bulk(BACKUP, 0).queue(secs(30)).with(&[(0, Load(PEAK)), (10, Download)], 60, 960)),
        ("stream, from 352 to 10", bulk(CERTUS, 0).with(&[(0, Load(PEAK)), (30, Link(const { link(10, 10, 1500) }))], 90, 390)),
        ("typing beside bulk, 5% loss", bulk(lossy(0.05), 0).with(&[(0, TYPING)], 10, 310)),
        ("typing beside bulk, from 20,000 to 88", bulk(STARLINK, 0).with(&[(0, TYPING), (10, Link(BACKUP))], 10, 220)),
        ("typing beside bulk, from 352 to 2", bulk(CERTUS, 0).with(&[(0, TYPING), (10, Link(PAGER))], 10, 900)),
        ("typing beside bulk, from 352 to 2, queue of 10 s", bulk(CERTUS, 0).queue(secs(10)).with(&[(0, TYPING), (10, Link(PAGER))], 10, 900)),
        ("idle", bulk(lossy(0.01), 0).with(&[], 300, 7500)),
    ]
}

/// Prints the run with the median rate, of three. `CASE` names one to run alone.
#[test]
#[ignore = "prints figures"]
fn awkward_links() {
    let wanted = std::env::var("CASE").unwrap_or_default();
    println!("{:48}{:>9}{:>9}{:>9}{:>9}{:>9}{:>9}", "kbit/s, and seconds", "got", "sent", "back", "TCP", "p50", "p99");
    for (name, case) in all().into_iter().filter(|(name, _)| wanted.is_empty() || *name == wanted) {
        let mut runs = [1, 2, 3].map(|seed| case.run(seed));
        runs.sort_by(|one, other| one.kbit.total_cmp(&other.kbit));
        let Outcome { kbit, offered_kbit, returned_kbit, tcp_kbit, median_delay, p99_delay, .. } = runs[1];
        let figures =
            [kbit, offered_kbit, returned_kbit, tcp_kbit, median_delay.as_secs_f64(), p99_delay.as_secs_f64()];
        println!("{name:48}{}", figures.map(|figure| format!("{figure:9.2}")).concat());
    }
}
