//! A site's usage against a count at its link, and the rules that silence it.

use crate::council::hears_of;
use crate::files::write;
use crate::fleet::join;
use crate::station::{Station, fleet, until};
use driftline::http::usage::Usage;
use driftline_node::Settings;
use driftline_node::bill::Silence;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// The bytes that have left the hut and come to it, with the headers of UDP and IP.
#[derive(Clone, Default)]
struct Link(Arc<Carried>);

#[derive(Default)]
struct Carried {
    bytes: [AtomicU64; 2],
    last_from_the_hut: Mutex<Option<Instant>>,
    drops_the_huts: AtomicBool,
}

impl Link {
    /// A front for the `hub`, for one laptop to dial.
    fn open(&self, hub: SocketAddr) -> SocketAddr {
        self.open_slow(hub, Duration::ZERO)
    }

    fn open_slow(&self, hub: SocketAddr, per_packet: Duration) -> SocketAddr {
        let (socket, carried) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Arc::downgrade(&self.0));
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let front = socket.local_addr().unwrap();
        std::thread::spawn(move || {
            let (mut buffer, mut laptop) = ([0; 2048], front);
            while let (received, Some(carried)) = (socket.recv_from(&mut buffer), carried.upgrade()) {
                let Ok((len, from)) = received else { continue };
                laptop = if from == hub { laptop } else { from };
                carried.bytes[usize::from(from == hub)].fetch_add(len as u64 + 28, Ordering::Relaxed);
                if from != hub {
                    if carried.drops_the_huts.load(Ordering::Relaxed) {
                        continue;
                    }
                    *carried.last_from_the_hut.lock().unwrap() = Some(Instant::now());
                }
                std::thread::sleep(per_packet);
                let _ = socket.send_to(&buffer[..len], if from == hub { laptop } else { hub });
            }
        });
        front
    }

    fn bytes(&self) -> [u64; 2] {
        [0, 1].map(|way| self.0.bytes[way].load(Ordering::Relaxed))
    }

    /// Waits until no more than keepalives pass, and each laptop knows of the other's bytes. For a while after one has joined,
    /// both may fetch the same text. Returns the last one's count.
    async fn is_counted_by(&self, hut: [&Station; 2]) -> u64 {
        until("it is counted", async || {
            let counts = [usage(hut[0]).await.month, usage(hut[1]).await.month];
            tokio::time::sleep(Duration::from_secs(1)).await;
            let carried: u64 = self.bytes().iter().sum();
            counts.iter().all(|count| count.abs_diff(carried) < carried * 3 / 100).then_some(counts[1])
        })
        .await
    }

    /// Waits until each end says that it has let go of the other, and their last packets have passed. Then it watches three
    /// keepalives fail to come. A second is 20 s of the peers' time.
    ///
    /// A hub that has missed a goodbye probes for a while. The watch then begins again, and the hut must not have answered.
    async fn assert_falls_silent(&self, hub: &Station, hut: [&Station; 2]) {
        self.assert_stands_still(hub, hut, |both_ways| both_ways).await
    }

    async fn assert_stands_still<T: PartialEq>(&self, hub: &Station, hut: [&Station; 2], count: fn([u64; 2]) -> T) {
        for laptop in hut {
            laptop.reaches("it is silent", |status| status.silence.is_some()).await;
        }
        hub.reaches("the hut has gone", |status| status.in_contact == 1).await;
        // Without a goodbye, the hub knows only after some of its seconds of silence, which are 50 ms each.
        let noticed_after = self.0.last_from_the_hut.lock().unwrap().unwrap().elapsed();
        let may_have_missed_it =
            noticed_after > Duration::from_millis(75) || self.0.drops_the_huts.load(Ordering::Relaxed);
        let most = if may_have_missed_it { 10_000 } else { 2000 };
        let is_quiet_for = async |seconds| {
            let before = self.bytes();
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            (count(self.bytes()) == count(before)).then_some(before)
        };
        let [sent, received] = until("the link is quiet", async || is_quiet_for(1).await).await;
        let has_few_calls = |[_, before]: &[u64; 2]| self.bytes()[1] < before + 2000;
        until("it stays so, but for a few calls", async || is_quiet_for(5).await.filter(has_few_calls)).await;
        assert_eq!(self.bytes()[0], sent);
        let came = self.bytes()[1] - received;
        assert!(came < most, "{came} bytes came, and the hub knew after {noticed_after:?}");
    }
}

/// A hub, and two laptops in a hut that reach it only through the link.
async fn hub_and_hut(options: &str) -> (Station, [Station; 2], Link) {
    let ([hub], link) = (fleet(["hub"], "Day 1.").await, Link::default());
    hub.says("voters hub");
    let mut hut = ["ada", "bo"].map(Station::new);
    let mates = hut.each_ref().map(address_of);
    for laptop in &mut hut {
        join_the_hut(
            laptop,
            &format!("{} {options}", hub.says("invite --operator")),
            link.open(hub.settings.listen),
            &mates,
        )
        .await;
    }
    (hub, hut, link)
}

async fn join_the_hut(laptop: &mut Station, ticket: &str, front: SocketAddr, mates: &[(String, String)]) {
    let Settings { name, listen, http, .. } = &laptop.settings;
    let place = format!("--name {name} --site hut --listen {listen} --http {http} --advertise none");
    laptop.says(&format!("join {ticket} {place}"));
    let addresses = mates.iter().cloned().chain([("hub".into(), front.to_string())]).collect();
    laptop.folder.save_settings(&Settings { addresses, ..laptop.folder.settings().unwrap() }).unwrap();
    laptop.start().await;
    laptop.shows("Day 1.").await;
}

/// A ticket names only members that have an address.
async fn advertise(laptop: &mut Station, hub: &Station) {
    laptop.stop();
    let advertise = laptop.settings.advertise.clone();
    laptop.folder.save_settings(&Settings { advertise, ..laptop.folder.settings().unwrap() }).unwrap();
    laptop.start().await;
    until("the hub knows", async || hub.folder.contacts().ok()?.peers.into_iter().find_map(|it| it.address)).await;
}

fn address_of(laptop: &Station) -> (String, String) {
    (laptop.settings.name.clone(), laptop.settings.listen.to_string())
}

async fn usage(laptop: &Station) -> Usage {
    laptop.client().get("/v1/usage").await.unwrap()
}

async fn is_silent(laptop: &Station, why: Option<Silence>) {
    laptop.reaches("the site's rules have reached it", |status| status.silence == why).await;
}

fn noise(bytes: usize) -> String {
    let mut rng = SmallRng::seed_from_u64(1);
    (0..bytes).map(|_| rng.random_range('!'..='~')).collect()
}

#[tokio::test]
async fn a_paused_site_sends_nothing_and_its_usage_is_the_links_even_after_a_kill() {
    let (hub, [mut ada, mut bo], link) = hub_and_hut("").await;
    let text = format!("Day 1.{}", noise(300_000));
    hub.append("paste", &text[6..]).await.unwrap();
    bo.shows(&text).await;

    assert!(bo.says("pause").contains("paused"));
    is_silent(&ada, Some(Silence::Paused)).await;
    bo.append("paused", " Paused.").await.unwrap();
    ada.shows(&format!("{text} Paused.")).await;
    link.assert_falls_silent(&hub, [&ada, &bo]).await;
    assert!(bo.says("status").contains("this site's link is paused. Edits made here have yet to leave."));

    let before = link.bytes();
    for laptop in [&mut ada, &mut bo] {
        laptop.kill();
        laptop.start().await;
    }
    link.assert_falls_silent(&hub, [&ada, &bo]).await;
    assert_eq!(link.bytes(), before);
    for laptop in [&ada, &bo] {
        let counted = usage(laptop).await.days.iter().map(|day| day.bytes).sum::<u64>();
        let carried: u64 = before.iter().sum();
        assert!(counted.abs_diff(carried) < carried * 3 / 100, "{counted} counted, and {carried} carried");
    }
    ada.says("resume");
    hub.shows(&format!("{text} Paused.")).await;
    until("the site is as it was", async || (!usage(&ada).await.metered).then_some(())).await;
}

#[tokio::test]
async fn a_budget_warns_then_rations_and_then_silences_until_it_is_raised() {
    let (hub, [ada, bo], link) = hub_and_hut("--metered").await;
    for (line, why) in [("budget 200", "is not a size"), ("budget 0MB", "pause"), ("schedule 6-7", "not a window")] {
        ada.refuses(line, why);
    }
    let text = format!("Day 1.{}", noise(500_000));
    hub.append("paste", &text[6..]).await.unwrap();
    bo.shows(&text).await;
    ada.shows(&text).await;
    let used = link.is_counted_by([&bo, &ada]).await;
    assert!(used > 400_000);

    assert!(ada.says(&format!("budget {}B", used * 5 / 4)).contains("This site has used"));
    ada.says(&format!("budget {}B", usage(&ada).await.month * 100 / 91));
    is_silent(&bo, Some(Silence::NearBudget)).await;
    link.assert_falls_silent(&hub, [&ada, &bo]).await;

    assert!(bo.says("budget 100kB").contains("out of budget"));
    hub.append("more", " More.").await.unwrap();
    assert!(bo.says("resume").contains("out of budget"));
    is_silent(&ada, Some(Silence::OutOfBudget)).await;
    ada.says("budget none");
    bo.shows(&format!("{text} More.")).await;
}

#[tokio::test]
async fn a_site_is_silent_outside_its_schedule() {
    let (hub, [ada, bo], link) = hub_and_hut("--metered").await;
    let hour = ada.status().await.now / 3600;
    let window = |from: u64, to: u64| format!("schedule {}:00-{}:00", (hour + from) % 24, (hour + to) % 24);
    ada.says(&window(3, 4));
    is_silent(&bo, Some(Silence::OffSchedule)).await;
    assert_eq!(usage(&bo).await.silent_until, Some((hour + 3) * 3600));
    hub.append("more", " More.").await.unwrap();
    link.assert_falls_silent(&hub, [&ada, &bo]).await;
    bo.says(&window(0, 2));
    ada.shows("Day 1. More.").await;
}

#[tokio::test]
async fn a_laptop_that_loses_its_data_at_a_paused_site_fetches_it_from_its_shipmate() {
    let (_hub, [ada, mut bo], _link) = hub_and_hut("--metered").await;
    bo.says("pause");
    is_silent(&ada, Some(Silence::Paused)).await;
    bo.stop();
    std::fs::remove_dir_all(bo.folder.data()).unwrap();
    bo.start().await;
    bo.shows("Day 1.").await;
    ada.says("resume");
    is_silent(&bo, None).await;
}

#[tokio::test]
async fn a_rule_that_cannot_be_written_holds_with_a_warning_until_it_can() {
    let [ada] = fleet(["ada"], "one").await;
    let in_the_way = ada.folder.path().join("link-rules.json.new");
    std::fs::create_dir(&in_the_way).unwrap();
    assert!(ada.says("pause").contains("could not be written") && ada.says("status").contains("could not be written"));
    assert_eq!(usage(&ada).await.silence, Some(Silence::Paused));
    std::fs::remove_dir(in_the_way).unwrap();
    until("it is written", async || (!usage(&ada).await.summary.contains("could not be written")).then_some(())).await;
    assert!(ada.folder.path().join("link-rules.json").exists());
}

#[tokio::test]
async fn a_guest_reads_at_a_paused_site_and_costs_it_nothing() {
    let (hub, [mut ada, bo], link) = hub_and_hut("--metered").await;
    advertise(&mut ada, &hub).await;
    write(&hub, "manual", &noise(500_000)).await;
    until("it has come", async || ada.read("manual").await.ok().filter(|it| !it.text.is_empty())).await;
    ada.says("pause");
    // The hub reaches no other site, and ada has an address, so it goes on calling that.
    link.assert_stands_still(&hub, [&ada, &bo], |[sent, _]| sent).await;
    let (mut guest, before, dead_end) =
        (Station::new("cy"), usage(&ada).await.month, UdpSocket::bind("127.0.0.1:0").unwrap());
    join_the_hut(&mut guest, &ada.says("invite"), dead_end.local_addr().unwrap(), &[&ada, &bo].map(address_of)).await;
    until("the guest reads", async || guest.read("manual").await.ok()).await;
    assert!(usage(&ada).await.month < before + 20_000);

    guest.stop();
    guest.start().await;
    guest.says("resume");
    for laptop in [&ada, &bo] {
        is_silent(laptop, None).await;
    }
}

#[tokio::test]
async fn a_hub_that_misses_the_goodbye_probes_for_a_while_and_gets_no_answer() {
    let (hub, [mut ada, bo], link) = hub_and_hut("--metered").await;
    advertise(&mut ada, &hub).await;
    link.0.drops_the_huts.store(true, Ordering::Relaxed);
    ada.says("pause");
    link.assert_stands_still(&hub, [&ada, &bo], |[sent, _]| sent).await;
}

#[tokio::test]
async fn a_newcomer_with_a_ticket_from_ashore_hears_of_its_sites_pause() {
    let (hub, [ada, bo], link) = hub_and_hut("--metered").await;
    ada.says("pause");
    link.assert_falls_silent(&hub, [&ada, &bo]).await;
    let mut newcomer = Station::new("cy");
    join_the_hut(&mut newcomer, &hub.says("invite"), link.open(hub.settings.listen), &[&ada, &bo].map(address_of))
        .await;
    is_silent(&newcomer, Some(Silence::Paused)).await;
    bo.append("aboard", " Aboard.").await.unwrap();
    newcomer.shows("Day 1. Aboard.").await;
}

#[tokio::test]
async fn a_newcomer_that_hears_of_the_pause_before_its_admission_has_come_still_syncs_aboard() {
    let (hub, [mut ada, bo], link) = hub_and_hut("--metered").await;
    advertise(&mut ada, &hub).await;
    ada.says("pause");
    link.assert_stands_still(&hub, [&ada, &bo], |[sent, _]| sent).await;
    write(&hub, "manual", &noise(900_000)).await;
    let (mut newcomer, front) = (Station::new("cy"), link.open_slow(hub.settings.listen, Duration::from_millis(20)));
    join_the_hut(&mut newcomer, &hub.says("invite"), front, &[&ada, &bo].map(address_of)).await;
    is_silent(&newcomer, Some(Silence::Paused)).await;
    until("it can edit", async || newcomer.append("aboard", " Aboard.").await.ok()).await;
    bo.shows("Day 1. Aboard.").await;
    assert!(link.bytes()[1] < 400_000, "it has fetched the manual");
}

#[tokio::test]
async fn a_paused_site_stops_calling_a_laptop_that_has_gone_ashore() {
    let (hub, [mut ada, mut bo], link) = hub_and_hut("--metered").await;
    ada.says("pause");
    link.assert_falls_silent(&hub, [&ada, &bo]).await;
    [&mut ada, &mut bo].into_iter().for_each(Station::stop);
    let (vpn, mut settings) = (Link::default(), ada.folder.settings().unwrap());
    settings.addresses.insert("bo".into(), vpn.open(bo.settings.listen).to_string());
    ada.folder.save_settings(&settings).unwrap();
    let mut settings = Settings { site: "town".into(), ..bo.folder.settings().unwrap() };
    settings.addresses.insert("ada".into(), vpn.open(ada.settings.listen).to_string());
    bo.folder.save_settings(&settings).unwrap();
    bo.start().await;
    ada.start().await;
    until("they have met", async || (vpn.bytes()[1] > 1200).then_some(())).await;
    bo.stop();
    until("the calls end", async || {
        let before = vpn.bytes();
        tokio::time::sleep(Duration::from_secs(4)).await;
        (vpn.bytes() == before).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_days_contact_lasts_until_a_removed_site_has_handed_in_its_edits() {
    let (hub, [ada, mut bo], link) = hub_and_hut("--metered").await;
    write(&hub, "manual", &noise(900_000)).await;
    for laptop in [&ada, &bo] {
        until("it has come", async || laptop.read("manual").await.ok().filter(|it| !it.text.is_empty())).await;
    }
    assert!(link.is_counted_by([&bo, &ada]).await > 700_000);
    ada.says("pause");
    link.assert_falls_silent(&hub, [&ada, &bo]).await;
    bo.stop();
    let mut voter = join("voter", &hub.says("invite"), "").await;
    voter.shows("Day 1.").await;
    hub.says("voters voter");
    hears_of(&hub, &["voter"]).await;
    hub.says("remove ada bo");
    voter.stop();
    ada.append("at-sea", " Ice.").await.unwrap();
    ada.says(&format!("budget {}B", usage(&ada).await.month * 1000 / 901));
    ada.says("resume");
    hub.shows("Day 1. Ice.").await;
}

#[tokio::test]
async fn a_site_is_not_metered_once_its_last_rule_is_lifted_though_its_gateway_is_shut() {
    let (hub, [mut ada, mut bo], _link) = hub_and_hut("").await;
    bo.stop();
    ada.says("budget 100MB");
    until("the site is metered", async || usage(&ada).await.metered.then_some(())).await;
    bo.start().await;
    until("its shipmate knows", async || usage(&bo).await.metered.then_some(())).await;
    ada.stop();
    bo.says("budget none");
    bo.append("lifted", " Lifted.").await.unwrap();
    hub.shows("Day 1. Lifted.").await;
    hub.reaches("all has been agreed", |status| status.held == status.checkpoint).await;
    until("the site is not metered", async || (!usage(&bo).await.metered).then_some(())).await;
}

#[tokio::test]
async fn a_new_budget_makes_a_site_metered_though_a_laptop_that_is_shut_has_lifted_two_rules() {
    let (_hub, [mut ada, mut bo], _link) = hub_and_hut("").await;
    let is_metered = async |laptop: &Station, is_so| {
        until("the roster says so", async || (usage(laptop).await.metered == is_so).then_some(())).await
    };
    bo.stop();
    ["budget 200MB", "pause", "resume"].into_iter().for_each(|line| drop(ada.says(line)));
    is_metered(&ada, true).await;
    ada.says("budget none");
    is_metered(&ada, false).await;
    ada.stop();
    bo.start().await;
    bo.says("budget 50MB");
    is_metered(&bo, true).await;
}

#[tokio::test]
async fn a_budget_and_the_months_count_outlast_a_camps_only_laptop() {
    let [hub] = fleet(["hub"], "").await;
    hub.says("voters hub");
    let mut old = join("camp", &hub.says("invite"), "").await;
    old.reaches("it has caught up", |status| status.confirmed).await;
    let used = usage(&old).await.month;
    old.says("budget 200MB --renews-on 15");
    old.append("last", "The budget is set.").await.unwrap();
    hub.shows("The budget is set.").await;
    old.reaches("all has left it", |status| status.reach == driftline_protocol::api::Reach::Everyone).await;
    old.stop();
    hub.says("retire camp");

    let new = join("camp", &hub.says("invite"), "").await;
    let usage = until("it has the budget", async || Some(usage(&new).await).filter(|it| it.budget.is_some())).await;
    assert_eq!((usage.budget, usage.renews_on), (Some(200_000_000), 15));
    assert!(usage.month >= used + usage.today, "{used} and {usage:?}");
}
