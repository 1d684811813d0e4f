//! Real keepers, on models of the two things that the core gives them: tables, and ordered links in a tree.

use crate::disk::MemoryDisk;
use crate::post::Post;
use crate::tables::{OPERATOR, TABLES, Table, Tables};
use driftline_attachments::Blob;
use driftline_attachments::catalog::{
    Addition, Catalog, Changes, Contents, Entry, IfTaken, Reading, Refusal, Stamp, TABLE,
};
use driftline_attachments::keeper::{Crew, Keeper, Tariff};
use driftline_attachments::store::{Disk, Draft, WriteAt};
use driftline_protocol::api::{self, Rewrite};
use driftline_protocol::identity::PeerId;
use driftline_protocol::network::background::{Happening, MAX_MESSAGE_BYTES, Neighbour, Pipe, Relation};
use driftline_protocol::selection::Selection;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::collections::{BTreeMap, VecDeque};

pub struct Peer {
    pub keeper: Keeper<MemoryDisk>,
    pub disk: MemoryDisk,
    pub site: usize,
    /// A laptop that takes another's place has a new one.
    pub id: PeerId,
    /// As its keeper has last read them.
    readings: Vec<Reading>,
}

pub struct Link {
    pub pipe: Pipe,
    pub ends: [usize; 2],
    pub is_alive: bool,
    /// From each end.
    queues: [VecDeque<Vec<u8>>; 2],
}

pub struct Fleet {
    pub rng: SmallRng,
    pub peers: Vec<Peer>,
    /// By site.
    pub tariffs: Vec<Tariff>,
    pub links: Vec<Link>,
    /// Which of those are no edges of the tree. The second end has opened each.
    pub side_links: Vec<[usize; 2]>,
    pub tables: Tables,
    /// The entries of the lines that peers have written while the fleet was not waiting for them.
    pub unawaited: Vec<Entry>,
    /// Of all the messages that have reached each site from another.
    pub site_bytes: Vec<u64>,
    /// The bytes of every blob that was ever uploaded.
    pub contents: BTreeMap<Blob, Vec<u8>>,
    /// The laptops that have been retired, each with its site.
    retired: Vec<(PeerId, usize)>,
    /// See [`Crew::replacements`].
    replacements: BTreeMap<PeerId, usize>,
    pub post: Post,
    last_number: u64,
}

impl Fleet {
    /// It has a peer for each of `sites`, which holds every folder, and no links.
    pub fn new(seed: u64, sites: &[usize], tariffs: Vec<Tariff>) -> Fleet {
        let peer = |(&site, id)| {
            let disk = MemoryDisk::default();
            Peer { keeper: Keeper::new(disk.clone()), disk, site, id: PeerId(id), readings: Vec::new() }
        };
        let (peers, site_bytes) = (sites.iter().zip(0..).map(peer).collect(), vec![0; tariffs.len()]);
        let (rng, tables, (links, side_links, unawaited, contents, retired, post)) =
            (SmallRng::seed_from_u64(seed), Tables::new(sites.len()), Default::default());
        let mut fleet = Fleet {
            rng,
            peers,
            tariffs,
            links,
            side_links,
            tables,
            unawaited,
            site_bytes,
            contents,
            retired,
            replacements: BTreeMap::new(),
            post,
            last_number: 0,
        };
        (0..sites.len()).for_each(|peer| fleet.restart(peer, false));
        fleet
    }

    fn number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Sends what the peer has to say. If its disk has killed it meanwhile, it starts again instead.
    pub fn advance(&mut self, peer: usize) {
        let messages = self.peers[peer].keeper.advance();
        if self.peers[peer].disk.0.borrow().is_dead() {
            let is_a_power_cut = self.rng.random();
            return self.restart(peer, is_a_power_cut);
        }
        for (pipe, message) in messages {
            assert!(message.len() <= MAX_MESSAGE_BYTES);
            if let Some(link) = self.links.iter_mut().find(|link| link.pipe == pipe) {
                link.queues[usize::from(link.ends[1] == peer)].push_back(message);
            }
        }
    }

    fn crew(&self, peer: usize) -> Crew {
        let all = self.peers.iter().map(|it| (it.id, it.site)).chain(self.retired.iter().copied());
        let site = self.peers[peer].site;
        Crew {
            here: all.filter(|it| it.1 == site).map(|it| it.0).collect(),
            gone: self.retired.iter().map(|it| it.0).collect(),
            replacements: self.replacements.clone(),
            ..Crew::default()
        }
    }

    /// Retires the laptop, and puts one with the same tables and an empty disk in its place.
    pub fn replace(&mut self, peer: usize) {
        let id = PeerId((self.peers.len() + self.retired.len()) as u16);
        self.retired.push((std::mem::replace(&mut self.peers[peer].id, id), self.peers[peer].site));
        self.begin_on_an_empty_disk(peer);
    }

    /// Its folder is put back from before it had any attachment, and its tables catch up.
    pub fn put_back(&mut self, peer: usize) {
        *self.replacements.entry(self.peers[peer].id).or_default() += 1;
        self.begin_on_an_empty_disk(peer);
    }

    fn begin_on_an_empty_disk(&mut self, peer: usize) {
        self.peers[peer].disk = MemoryDisk::default();
        for other in 0..self.peers.len() {
            let crew = self.crew(other);
            self.peers[other].keeper.set_crew(crew);
        }
        self.restart(peer, false);
    }

    /// Its links end, and others take their places.
    pub fn restart(&mut self, peer: usize, is_a_power_cut: bool) {
        let (crew, errands) = (self.crew(peer), self.post.wishes_at(self.peers[peer].site));
        let Peer { keeper, disk, readings, .. } = &mut self.peers[peer];
        readings.clear();
        disk.0.borrow_mut().dies_after = None;
        if is_a_power_cut {
            disk.0.borrow_mut().cut_the_power(&mut self.rng);
        }
        *keeper = Keeper::new(disk.clone());
        keeper.load();
        keeper.set_crew(crew);
        keeper.set_errands(&errands);
        for at in 0..self.links.len() {
            if self.links[at].ends.contains(&peer) {
                (self.links[at].pipe, self.links[at].queues) = (Pipe(self.number()), Default::default());
            }
        }
        self.read_tables(peer);
        self.tell_neighbours();
    }

    pub fn is_metered(&self, ends: [usize; 2]) -> bool {
        let [one, other] = ends.map(|peer| self.peers[peer].site);
        one != other && (self.tariffs[one].is_metered || self.tariffs[other].is_metered)
    }

    /// Of the other end to `peer`. The first end of an edge of the tree passes for the parent.
    fn relation(&self, ends: [usize; 2], peer: usize) -> Relation {
        match (self.side_links.contains(&ends), ends[0] == peer) {
            (false, true) => Relation::Child,
            (false, false) => Relation::Parent,
            (true, true) => Relation::Orphan,
            (true, false) => Relation::Side,
        }
    }

    pub fn tell_neighbours(&mut self) {
        for peer in 0..self.peers.len() {
            let neighbours =
                Vec::from_iter(self.links.iter().filter(|link| link.ends.contains(&peer)).map(|link| Neighbour {
                    pipe: link.pipe,
                    is_local: self.peers[link.ends[0]].site == self.peers[link.ends[1]].site,
                    is_metered: self.is_metered(link.ends),
                    relation: self.relation(link.ends, peer),
                    is_alive: link.is_alive,
                }));
            let Peer { keeper, site, .. } = &mut self.peers[peer];
            keeper.set_neighbours(&neighbours, self.tariffs[*site]);
        }
        (0..self.peers.len()).for_each(|peer| self.advance(peer));
    }

    /// Those that it has already go on as they are.
    pub fn set_links(&mut self, all: &[[usize; 2]]) {
        self.links.retain(|link| all.contains(&link.ends));
        for &ends in all {
            if self.links.iter().all(|link| link.ends != ends) {
                let pipe = Pipe(self.number());
                self.links.push(Link { pipe, ends, is_alive: true, queues: Default::default() });
            }
        }
        self.tell_neighbours();
    }

    /// A tree in which each site has one gateway.
    pub fn random_tree(&mut self) -> Vec<[usize; 2]> {
        let (mut order, mut gateways, mut tree) =
            (Vec::from_iter(0..self.peers.len()), Vec::<usize>::new(), Vec::new());
        order.shuffle(&mut self.rng);
        for peer in order {
            let mate = gateways.iter().copied().find(|&it| self.peers[it].site == self.peers[peer].site);
            let parent = mate.or_else(|| gateways.get(self.rng.random_range(0..gateways.len().max(1))).copied());
            tree.extend(parent.map(|parent| [parent.min(peer), parent.max(peer)]));
            gateways.extend(mate.is_none().then_some(peer));
        }
        tree
    }

    /// Delivers one message. Returns whether any could be.
    pub fn deliver(&mut self) -> bool {
        self.deliver_queued() || {
            (0..self.peers.len()).for_each(|peer| self.advance(peer));
            self.deliver_queued()
        }
    }

    fn deliver_queued(&mut self) -> bool {
        let ways = (0..self.links.len()).flat_map(|at| [(at, 0), (at, 1)]);
        let ways =
            Vec::from_iter(ways.filter(|&(at, end)| self.links[at].is_alive && !self.links[at].queues[end].is_empty()));
        let Some(&(at, end)) = ways.get(self.rng.random_range(0..ways.len().max(1))) else { return false };
        let link = &mut self.links[at];
        let (pipe, from, to, message) =
            (link.pipe, link.ends[end], link.ends[1 - end], link.queues[end].pop_front().unwrap());
        if self.peers[from].site != self.peers[to].site {
            self.site_bytes[self.peers[to].site] += message.len() as u64;
        }
        self.peers[from].keeper.handle(Happening::Left(pipe, message.len()));
        self.peers[to].keeper.handle(Happening::Heard(pipe, message));
        // A driver hands over all that has come before it advances, which may be several messages.
        if self.rng.random_bool(0.7) {
            self.advance(to);
        }
        self.advance(from);
        true
    }

    /// Until no link that is alive has anything left to carry.
    pub fn drain(&mut self) {
        assert!((0..200_000).any(|_| !self.deliver()), "the peers never fall silent");
    }

    /// Returns the new files, if it could take the short way.
    pub fn read_tables(&mut self, peer: usize) -> Option<Vec<Entry>> {
        let (Peer { keeper, readings, .. }, vantage) = (&mut self.peers[peer], self.tables.vantage(peer));
        let before = std::mem::replace(readings, self.tables.readings(peer));
        let appended = |((_, old), (table, new)): (&Reading, &Reading)| {
            Some((table.clone(), Some(new.as_ref()?.strip_prefix(&old.as_ref()?[..])?.to_vec())))
        };
        let appended = before.iter().zip(&*readings).map(appended).collect::<Option<Vec<_>>>();
        let added = appended.filter(|_| !before.is_empty()).and_then(|it| keeper.read_appended(it, &vantage));
        if added.is_none() {
            keeper.read_tables(readings.clone(), vantage);
        } else if added.as_ref().is_some_and(|it| !it.is_empty()) {
            let mut anew = Catalog::default();
            anew.read(self.tables.readings(peer), &vantage.held);
            let [short, long] = [keeper.catalog(), &anew].map(|it| format!("{:?}", (it.live(), it.trash())));
            assert_eq!(short, long, "the short way to read a table gives another catalog");
        }
        added
    }

    /// The tables have changed for this peer.
    pub fn stir(&mut self, peer: usize) {
        self.read_tables(peer);
        self.advance(peer);
    }

    /// One table's lines go one way, whatever the others do.
    pub fn share_table(&mut self, from: usize, to: usize, table: Table) {
        self.share_part(from, to, table, usize::MAX);
    }

    pub fn share_part(&mut self, from: usize, to: usize, table: Table, below: usize) {
        if self.tables.share(from, to, table, below) {
            self.stir(to);
        }
    }

    /// These peers hear all that any of them has, by way of the operator, which holds every folder.
    pub fn share_among(&mut self, others: &[usize]) {
        for (from, to) in others.iter().map(|&it| (it, OPERATOR)).chain(others.iter().map(|&it| (OPERATOR, it))) {
            let mut tables = TABLES;
            tables.shuffle(&mut self.rng);
            tables.into_iter().for_each(|table| self.share_table(from, to, table));
        }
    }

    pub fn share_all_tables(&mut self) {
        self.share_among(&Vec::from_iter(1..self.peers.len()));
    }

    /// Returns whether there was anything to record.
    pub fn checkpoint(&mut self, below: [usize; 4]) -> bool {
        let is_news = self.tables.checkpoint(below);
        self.stir(OPERATOR);
        is_news
    }

    /// As the leader's driver does. Returns whether it wrote anything.
    pub fn tidy(&mut self) -> bool {
        let before = self.tables.change_count();
        if self.tables.is_fit_for_tidying() {
            self.change(OPERATOR, |changes| {
                changes.tidy();
                Ok(())
            });
        }
        self.tables.change_count() > before
    }

    /// Until every line is stable, and all is tidy.
    pub fn rest(&mut self) {
        let is_at_rest = |_| {
            self.share_all_tables();
            !(self.checkpoint([usize::MAX; 4]) | self.tidy())
        };
        assert!((0..50).any(is_at_rest), "the tables never come to rest");
    }

    /// None if it is refused, as by the catalog or for a folder that is not held.
    fn plan<T>(
        &mut self,
        peer: usize,
        plan: impl FnOnce(&mut Changes) -> Result<T, Refusal>,
    ) -> Option<(T, Vec<Rewrite>)> {
        // Clocks are wrong, and many things happen in one second.
        let stamp = Stamp { by: self.peers[peer].id, at: self.number() / 8 + 3 * peer as u64 };
        let mut changes = Changes::new(self.peers[peer].keeper.catalog(), stamp);
        let (outcome, rewrites) = (plan(&mut changes).ok()?, changes.rewrites());
        rewrites.iter().all(|it| self.tables.holds(peer, it.table.folder.as_deref())).then_some((outcome, rewrites))
    }

    fn rewrite(&mut self, peer: usize, rewrites: Vec<Rewrite>) {
        if !self.tables.is_in_step(peer) {
            self.unawaited.extend(rewrites.iter().flat_map(|it| &it.add).filter_map(|line| Entry::parse(line)));
        }
        // Only a folder's rename can be too large for one change.
        let in_pieces =
            rewrites.iter().flat_map(|it| &it.add).any(|line| line.starts_with('M') && line.contains("/\t"));
        self.tables.rewrite(peer, rewrites, in_pieces);
        self.read_tables(peer);
    }

    /// As a faulty peer would, if it holds the table.
    pub fn write_line(&mut self, peer: usize, folder: Option<&str>, line: String) {
        if self.tables.holds(peer, folder) {
            let table = api::Table { name: TABLE, folder: folder.map(String::from) };
            self.rewrite(peer, vec![Rewrite { table, remove: Vec::new(), add: vec![line], names: Vec::new() }]);
            self.advance(peer);
        }
    }

    pub fn change<T>(&mut self, peer: usize, plan: impl FnOnce(&mut Changes) -> Result<T, Refusal>) -> Option<T> {
        let (outcome, rewrites) = self.plan(peer, plan)?;
        self.rewrite(peer, rewrites);
        self.advance(peer);
        Some(outcome)
    }

    fn chosen(&self, peer: usize) -> Selection {
        self.tables.vantage(peer).held
    }

    pub fn has_strays(&self, peer: usize) -> bool {
        !self.peers[peer].keeper.catalog().authors_of_strays(&self.chosen(peer)).is_empty()
    }

    /// Takes one step, as the driver does. Returns whether there was any.
    pub fn follow_moves(&mut self, peer: usize, documents: &[String]) -> bool {
        let (had_strays, chosen) = (self.has_strays(peer), self.chosen(peer));
        let follow = |changes: &mut Changes| {
            changes.follow_moves(&chosen, documents);
            Ok(())
        };
        self.change(peer, follow).unwrap();
        had_strays
    }

    /// Every peer hears all, and this one has the strays follow to the end.
    pub fn settle_strays(&mut self, peer: usize, documents: &[String]) {
        self.share_all_tables();
        assert!((0..200).any(|_| !self.follow_moves(peer, documents)), "the strays never come to rest");
        self.share_all_tables();
    }

    pub fn upload(&mut self, peer: usize, bytes: &[u8]) -> Option<Draft> {
        let (name, disk) = (Draft::name(self.number()), &self.peers[peer].disk);
        disk.open(&name, true).and_then(|mut file| file.write_all_at(0, bytes)).ok()?;
        let draft = Draft::finish(disk, &name, bytes.len() as u64).ok()?;
        assert_eq!(draft.blob.hash(), blake3::hash(bytes));
        self.contents.insert(draft.blob, bytes.into());
        Some(draft)
    }

    /// Adds a file, with perhaps a preview and an original, in the driver's steps. Returns its entry if the client is told "saved".
    pub fn add(
        &mut self,
        peer: usize,
        path: &str,
        parts: &[&[u8]],
        if_taken: IfTaken,
        is_linked: bool,
    ) -> Option<Entry> {
        let mut add = || {
            let drafts = parts.iter().map(|bytes| self.upload(peer, bytes)).collect::<Option<Vec<_>>>()?;
            let part = |at: usize| drafts.get(at).map(|it| it.blob);
            let contents = Contents { file: drafts[0].blob, preview: part(1), original: part(2), pixels: None };
            let addition = Addition { path: path.into(), contents, if_taken, is_linked, id: self.number() };
            let (entry, rewrites) = self.plan(peer, |changes| changes.add(addition))?;
            let keeper = &mut self.peers[peer].keeper;
            let new = Vec::from_iter(entry.contents.blobs().filter(|&it| !keeper.store().is_whole(it)));
            keeper.take_in(&entry, &drafts).inspect_err(|_| _ = keeper.take_back(&entry, &new)).ok()?;
            // The driver advances here too, and the new bytes must outlive any old emptying.
            let survives = self.peers[peer].disk.0.borrow().dies_after.is_none();
            if survives {
                self.advance(peer);
            }
            self.rewrite(peer, rewrites);
            Some(entry)
        };
        let entry = add();
        self.advance(peer);
        entry
    }
}
