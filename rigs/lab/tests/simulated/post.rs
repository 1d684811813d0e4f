//! Parcels belong to a site, and not to a laptop: it does not matter which one packs or unpacks, or which folders it holds.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::Tables;
use driftline_protocol::api::{Filing, MAX_PARCEL_BYTES, Reach, Request, Rewrite, State, Table};
use driftline_protocol::ledger::Policy;
use driftline_protocol::naming::TYPISTS;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};
use std::time::Duration;

const BASE: [usize; 2] = [0, 1];
const CAMP: [usize; 2] = [2, 3];
const MINUTE: Duration = Duration::from_secs(60);

/// Two sites of two laptops, with these choices of folders. The first laptop is the council.
fn apart(choices: &[(usize, &[&str])]) -> Fleet {
    let documents = [Fleet::LOG, "ice/log", "crew/list", "fuel/stock"].map(|name| (name.into(), "old".into())).into();
    let mut fleet = Fleet::new(Plan { documents, policy: Policy::NEVER_REMOVE, ..Plan::new(&[0, 0, 1, 1], "") });
    fleet.seat(BASE[0], &[BASE[0]]);
    choices.iter().for_each(|&(peer, folders)| fleet.choose_folders(peer, Some(folders)));
    fleet.settle();
    fleet.run_for(5 * MINUTE);
    fleet.isolate(&CAMP);
    fleet.run_for(2 * MINUTE);
    fleet
}

fn post(fleet: &mut Fleet, from: usize, to: usize) -> usize {
    let bytes = fleet.post(from, to);
    fleet.run_for(2 * MINUTE);
    bytes
}

fn exchange(fleet: &mut Fleet, one: usize, other: usize) {
    post(fleet, one, other);
    post(fleet, other, one);
}

fn append(fleet: &mut Fleet, peer: usize, doc: &str, text: &str) {
    let now = fleet.read(peer, doc).unwrap();
    assert!(fleet.append_to(peer, &now, text));
    fleet.run_for(MINUTE);
}

fn text(fleet: &mut Fleet, peer: usize, doc: &str) -> Option<String> {
    fleet.inspect(peer, |it| it.peek(doc).ok()).flatten()
}

fn noise(len: usize) -> String {
    SmallRng::seed_from_u64(1).sample_iter(Alphanumeric).take(len).map(char::from).collect()
}

#[test]
fn a_laptop_with_fewer_folders_carries_its_shipmates_edits_both_ways() {
    for ([postman, mate], mates_folders) in [(CAMP, None), ([CAMP[1], CAMP[0]], None), (CAMP, Some(&["crew"][..]))]
        .into_iter()
        .chain([([CAMP[1], CAMP[0]], Some(&["crew"][..]))])
    {
        let choices = [(postman, &["ice"][..])].into_iter().chain(mates_folders.map(|it| (mate, it)));
        let mut fleet = apart(&Vec::from_iter(choices));
        append(&mut fleet, mate, "crew/list", " tim");
        append(&mut fleet, BASE[0], "crew/list", " bo");
        (0..2).for_each(|_| exchange(&mut fleet, postman, BASE[0]));
        let texts = [mate, BASE[0]].map(|peer| text(&mut fleet, peer, "crew/list").unwrap());
        assert!(texts[0] == texts[1] && texts[0].len() == "old tim bo".len(), "{texts:?}");
        assert!(mates_folders.is_none() || !fleet.holds(postman, "fuel/stock"), "nobody there wants it");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_laptop_with_fewer_folders_does_the_post_of_the_base() {
    let mut fleet = apart(&[(BASE[1], &["ice"])]);
    append(&mut fleet, CAMP[0], "crew/list", " tim");
    append(&mut fleet, BASE[0], "fuel/stock", " 40 drums");
    (0..2).for_each(|_| exchange(&mut fleet, CAMP[0], BASE[1]));
    assert_eq!(text(&mut fleet, BASE[0], "crew/list").unwrap(), "old tim");
    assert_eq!(text(&mut fleet, CAMP[1], "fuel/stock").unwrap(), "old 40 drums");
    fleet.assert_promises_kept();
}

/// The camp's last word is of a laptop that holds only `ice`, whose shipmate was shut. Then the base writes in `crew`.
fn after_a_word_for_one_folder(shipmates_folders: Option<&[&str]>) -> Fleet {
    let choices = [(CAMP[1], &["ice"][..])].into_iter().chain(shipmates_folders.map(|it| (CAMP[0], it)));
    let mut fleet = apart(&Vec::from_iter(choices));
    fleet.stop(CAMP[0]);
    fleet.run_for(2 * MINUTE);
    post(&mut fleet, CAMP[1], BASE[0]);
    append(&mut fleet, BASE[0], "crew/list", " bo");
    fleet.start(CAMP[0]);
    fleet.run_for(2 * MINUTE);
    fleet
}

#[test]
fn a_pack_serves_a_laptop_with_every_folder_that_slept_while_its_shipmate_packed() {
    for reader in CAMP {
        let mut fleet = after_a_word_for_one_folder(None);
        post(&mut fleet, BASE[0], reader);
        // A laptop with fewer folders takes the rest when its shipmate's have come.
        post(&mut fleet, BASE[0], reader);
        assert_eq!(text(&mut fleet, CAMP[0], "crew/list").unwrap(), "old bo");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_pack_names_the_folders_that_the_site_has_not_asked_for() {
    for (shipmates_folders, named) in [(None, &[][..]), (Some(&["crew"][..]), &["crew"])] {
        let mut fleet = after_a_word_for_one_folder(shipmates_folders);
        let packed = fleet.pack(BASE[0], CAMP[0], MAX_PARCEL_BYTES).unwrap().unwrap();
        assert_eq!(packed.unasked_folders, named);
    }
}

#[test]
fn a_renamed_folder_and_a_moved_document_come_with_the_next_pack() {
    let mut fleet = apart(&CAMP.map(|peer| (peer, &["ice"][..])));
    exchange(&mut fleet, CAMP[0], BASE[0]);
    for (folder, to) in [("ice", "ice-2027"), ("crew", "ice-2027/crew")] {
        fleet.file(BASE[0], Filing::MoveFolder { folder: folder.into(), to: to.into() }).unwrap().unwrap();
    }
    fleet.create(BASE[0], "ice-2027/orders");
    append(&mut fleet, BASE[0], "ice-2027/orders", "Fuel drop at noon.");
    post(&mut fleet, BASE[0], CAMP[0]);
    for peer in CAMP {
        assert_eq!(text(&mut fleet, peer, "ice-2027/orders").as_deref(), Some("Fuel drop at noon."));
        assert_eq!(text(&mut fleet, peer, "crew/list").as_deref(), Some("old"));
        assert!(!fleet.holds(peer, "fuel/stock"));
        assert_eq!(fleet.inspect(peer, |it| driftline_protocol::Folders(it).awaits_chosen()), Some(false));
    }
    append(&mut fleet, CAMP[1], "crew/list", " tim");
    (0..2).for_each(|_| exchange(&mut fleet, CAMP[0], BASE[0]));
    assert_eq!(text(&mut fleet, BASE[0], "crew/list").unwrap(), "old tim");
    assert_eq!(fleet.blockers(BASE[0]), [0; 0]);
    // The judge does not follow renames.
    CAMP.into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&["ice", "ice-2027"])));
    fleet.assert_promises_kept();
}

#[test]
fn a_folder_that_is_chosen_at_a_camp_comes_by_parcel() {
    let mut fleet = apart(&CAMP.map(|peer| (peer, &["ice"][..])));
    fleet.choose_folders(CAMP[1], Some(&["ice", "fuel"]));
    append(&mut fleet, BASE[0], "fuel/stock", " 40 drums");
    exchange(&mut fleet, CAMP[0], BASE[0]);
    assert_eq!(text(&mut fleet, CAMP[1], "fuel/stock").as_deref(), Some("old 40 drums"));
    fleet.assert_promises_kept();
}

#[test]
fn a_restored_camp_catches_up_though_one_laptop_of_the_base_packs_and_another_unpacks() {
    let mut fleet = apart(&[]);
    let backups = CAMP.map(|peer| fleet.backup(peer));
    for day in 0..6 {
        if day == 3 {
            CAMP.into_iter().zip(&backups).for_each(|(peer, backup)| fleet.restore(peer, backup));
            CAMP.into_iter().for_each(|peer| fleet.start(peer));
        }
        fleet.append(BASE[0], &format!(" {day}"));
        fleet.run_for(MINUTE);
        post(&mut fleet, BASE[1], CAMP[0]);
        post(&mut fleet, CAMP[0], BASE[0]);
    }
    assert_eq!(text(&mut fleet, CAMP[0], Fleet::LOG).unwrap(), "old 0 1 2 3 4 5");
}

/// Returns how many parcels each pack had. The camp's answers are packed and unpacked by the other two laptops.
fn send_a_long_text(reader: impl Fn(usize, usize) -> Option<usize>) -> Vec<usize> {
    let (mut fleet, long, mut counts) = (apart(&[]), noise(40_000), Vec::new());
    exchange(&mut fleet, CAMP[0], BASE[0]);
    fleet.append(BASE[0], &long);
    fleet.run_for(MINUTE);
    while text(&mut fleet, CAMP[1], Fleet::LOG).unwrap().len() < long.len() {
        let parcels = fleet.pack(BASE[0], CAMP[0], 2000).unwrap().unwrap().parcels;
        for (number, parcel) in parcels.iter().enumerate() {
            reader(counts.len(), number).into_iter().for_each(|it| _ = fleet.unpack(it, parcel).unwrap().unwrap());
        }
        counts.push(parcels.len());
        fleet.run_for(MINUTE);
        post(&mut fleet, CAMP[1], BASE[1]);
        assert!(counts.len() < 12, "it never arrives: {counts:?}");
    }
    counts
}

#[test]
fn only_the_missing_parcels_go_again_whichever_laptops_carry_the_answer() {
    let counts = send_a_long_text(|pack, number| (pack > 0 || number != 3).then_some(CAMP[0]));
    assert!(counts.len() == 2 && counts[0] > 15 && counts[1] <= 3, "{counts:?}");
}

#[test]
fn a_long_text_arrives_though_two_laptops_take_turns_to_unpack() {
    send_a_long_text(|_, number| Some(CAMP[number % 2]));
    send_a_long_text(|pack, number| (pack > 0 || number % 2 == 0).then_some(CAMP[pack % 2]));
}

#[test]
fn an_answer_that_is_packed_at_once_counts_as_delivery_on_every_laptop() {
    let mut fleet = apart(&[]);
    let ids = fleet.append_as(CAMP[1], "core", " core 1").unwrap();
    fleet.run_for(MINUTE);
    let reach = |fleet: &mut Fleet| CAMP.map(|peer| fleet.inspect(peer, |it| it.reach(ids)).unwrap());
    post(&mut fleet, BASE[1], CAMP[0]);
    assert_eq!(reach(&mut fleet), [Reach::ThisPeer; 2]);
    fleet.post(CAMP[0], BASE[1]);
    post(&mut fleet, BASE[1], CAMP[0]);
    assert_eq!(reach(&mut fleet), [Reach::AnotherSite; 2]);
    fleet.stop(CAMP[1]);
    fleet.start(CAMP[1]);
    assert_eq!(reach(&mut fleet), [Reach::AnotherSite; 2]);
}

#[test]
fn a_lone_voter_is_confirmed_by_one_exchange_whichever_laptops_make_it() {
    let mut fleet = apart(&[]);
    exchange(&mut fleet, CAMP[0], BASE[1]);
    let is_confirmed = |fleet: &mut Fleet| fleet.inspect(BASE[0], |it| it.council().status().confirmed).unwrap();
    for (base, camp) in [(0, 0), (1, 0), (1, 1)] {
        fleet.stop(BASE[0]);
        fleet.start(BASE[0]);
        fleet.run_for(5 * MINUTE);
        post(&mut fleet, CAMP[camp], BASE[base]);
        assert!(!is_confirmed(&mut fleet), "the answers to its earlier start count for nothing");
        post(&mut fleet, BASE[base], CAMP[1 - camp]);
        post(&mut fleet, CAMP[camp], BASE[1 - base]);
        assert!(is_confirmed(&mut fleet));
    }
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_holds_the_typists_of_a_document_that_was_moved_in() {
    let mut fleet = apart(&CAMP.map(|peer| (peer, &["ice"][..])));
    exchange(&mut fleet, CAMP[0], BASE[0]);
    fleet.file(BASE[0], Filing::Rename { doc: "crew/list".into(), to: "ice/list".into() }).unwrap().unwrap();
    let table = |folder: &str| Table { name: TYPISTS, folder: Some(folder.into()) };
    let note = |fleet: &mut Fleet, peer, folder| {
        let rewrite = Rewrite { table: table(folder), remove: Vec::new(), add: vec!["cook".into()], names: Vec::new() };
        fleet.ask(peer, &Request::RewriteTables { rewrites: vec![rewrite], needs_operator: false }).unwrap().is_ok()
    };
    assert!(note(&mut fleet, BASE[0], "crew"));
    post(&mut fleet, BASE[0], CAMP[0]);
    assert!(note(&mut fleet, CAMP[1], "crew") && !note(&mut fleet, CAMP[1], "fuel"));
    assert_eq!(fleet.inspect(CAMP[1], |it| Tables(it).lines(&table("crew")).unwrap().len()), Some(2));
}

/// Each edit is home one exchange after it has left, but the camp goes on calling itself `rejoining`.
#[test]
fn known_issue_a_removed_camp_whose_two_laptops_type_during_every_exchange_stays_rejoining() {
    for (typists, state) in [(&CAMP[..1], State::Member), (&CAMP[..], State::Rejoining)] {
        let mut fleet = apart(&[]);
        fleet.append(CAMP[0], " ice");
        fleet.agree(BASE[0], Order::Remove(CAMP.into()));
        fleet.delete(BASE[0], "old");
        fleet.settle();
        for day in 0..8 {
            post(&mut fleet, CAMP[0], BASE[0]);
            typists.iter().for_each(|&peer| append(&mut fleet, peer, Fleet::LOG, &format!(" {peer}:{day}")));
            post(&mut fleet, BASE[0], CAMP[0]);
        }
        assert!(text(&mut fleet, BASE[0], Fleet::LOG).unwrap().contains("2:6"));
        assert_eq!(fleet.state(CAMP[0]), Some(state));
        exchange(&mut fleet, CAMP[0], BASE[0]);
        assert_eq!(fleet.state(CAMP[0]), Some(State::Member));
    }
}

#[test]
fn an_answer_comes_to_serve_the_laptop_that_unpacks_though_its_shipmate_has_other_folders_and_another_checkpoint() {
    for [packer, reader] in [CAMP, [CAMP[1], CAMP[0]]] {
        let mut fleet = apart(&[(CAMP[1], &["ice"])]);
        fleet.stop(CAMP[0]);
        append(&mut fleet, BASE[0], "crew/list", " bo");
        (0..2).for_each(|_| exchange(&mut fleet, CAMP[1], BASE[0]));
        fleet.start(CAMP[0]);
        fleet.run_for(2 * MINUTE);
        for _ in 0..4 {
            post(&mut fleet, packer, BASE[0]);
            post(&mut fleet, BASE[0], reader);
        }
        assert_eq!(
            (text(&mut fleet, CAMP[0], "crew/list").unwrap(), fleet.blockers(BASE[0])),
            ("old bo".into(), vec![])
        );
    }
}

const FOLDERS: [&str; 3] = ["ice", "crew", "fuel"];

/// Any laptop packs or unpacks. Folders are chosen and documents are moved meanwhile, laptops sleep, and parcels are lost or late.
fn play(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let some_folders = |rng: &mut SmallRng| {
        let count = rng.random_range(1..=2);
        Vec::from_iter(FOLDERS.choose_multiple(rng, count).copied())
    };
    let choices =
        Vec::from_iter((1..4).filter_map(|peer| Some((peer, some_folders(rng))).filter(|_| rng.random_bool(0.7))));
    let mut fleet = apart(&Vec::from_iter(choices.iter().map(|(peer, folders)| (*peer, &folders[..]))));
    let mut docs = Vec::from(["ice/log", "crew/list", "fuel/stock"].map(|it| [it.to_string(), it.to_string()]));
    let mut late = Vec::<(usize, Vec<u8>)>::new();
    for step in 0..rng.random_range(10..60) {
        let (peer, at) = (rng.random_range(0..4), rng.random_range(0..docs.len()));
        let (folder, other) = (FOLDERS.choose(rng).unwrap(), (peer + 2) % 4);
        match rng.random_range(0..20) {
            0..7 => {
                let max_bytes = *[1200, 3000, MAX_PARCEL_BYTES].choose(rng).unwrap();
                let mut parcels = fleet.pack(peer, other, max_bytes).map(|it| it.unwrap().parcels).unwrap_or_default();
                parcels.shuffle(rng);
                for parcel in parcels {
                    if rng.random_bool(0.75) {
                        fleet.unpack(other ^ rng.random_range(0..2), &parcel).transpose().unwrap();
                    }
                    late.push((other, parcel));
                }
            }
            7..9 => late
                .choose(rng)
                .into_iter()
                .for_each(|(to, it)| _ = fleet.unpack(to ^ (at % 2), it).transpose().unwrap()),
            9..14 => {
                let words = if rng.random_bool(0.2) { noise(2500) } else { format!(" {step}") };
                fleet.read(peer, &docs[at][0]).into_iter().for_each(|now| _ = fleet.append_to(peer, &now, &words));
            }
            14 => {
                docs.push([(); 2].map(|()| format!("{folder}/new-{step}")));
                fleet.create(BASE[0], &docs[docs.len() - 1][0]);
            }
            15 => {
                let to = format!("{folder}/moved-{step}");
                let doc = std::mem::replace(&mut docs[at][1], to.clone()).into();
                fleet.file(BASE[0], Filing::Rename { doc, to }).unwrap().unwrap();
            }
            16 if peer != BASE[0] && fleet.is_awake(peer) => {
                fleet.choose_folders(peer, rng.random_bool(0.8).then(|| some_folders(rng)).as_deref())
            }
            17..19 if peer != BASE[0] && fleet.is_awake(peer) => fleet.stop(peer),
            _ if !fleet.is_awake(peer) => fleet.start(peer),
            _ => {}
        }
        fleet.run_for(Duration::from_millis(rng.random_range(0..60_000)));
    }
    Vec::from_iter(fleet.peers().filter(|&it| !fleet.is_awake(it))).into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(2 * MINUTE);
    // Each job stays with one laptop, or falls to any, or the two take turns.
    let (mut jobs, keeps_jobs) = ([CAMP, BASE, BASE, CAMP].map(|site| *site.choose(rng).unwrap()), rng.random());
    let takes_turns = seed.is_multiple_of(3);
    for _ in 0..5 {
        post(&mut fleet, jobs[0], jobs[1]);
        post(&mut fleet, jobs[2], jobs[3]);
        jobs =
            jobs.map(|peer| if keeps_jobs { peer ^ usize::from(takes_turns) } else { peer ^ rng.random_range(0..2) });
    }
    for (peer, [identity, name]) in (1..4).flat_map(|peer| docs.iter().map(move |doc| (peer, doc))) {
        if fleet.chosen_folders(peer).has_name(name) {
            assert_eq!(text(&mut fleet, peer, identity), text(&mut fleet, BASE[0], identity), "{name} on {peer}");
            assert_eq!(fleet.inspect(peer, |it| driftline_protocol::Folders(it).awaits_chosen()), Some(false));
        }
    }
    assert_eq!(fleet.blockers(BASE[0]), [0; 0]);
    fleet.assert_promises_kept();
}

/// `SEEDS=100..400` plays others.
#[test]
fn parcels_alone_bring_every_laptop_its_folders() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..24".into());
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let fails =
        |&seed: &u64| std::panic::catch_unwind(|| play(seed)).inspect_err(|_| eprintln!("in seed {seed}")).is_err();
    assert_eq!(Vec::from_iter((first..end).filter(fails)), [0; 0]);
}
