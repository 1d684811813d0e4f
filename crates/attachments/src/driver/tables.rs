//! Keeping the catalog in step with the peer's tables.

use crate::catalog::{Reading, Row, TABLE};
use crate::keeper::{Crew, Vantage};
use driftline_node::engine::NodeView;
use driftline_protocol::api::{Firmness, Revision, TableEnd, TableLine, Wish};
use driftline_protocol::change::Index;
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{EpochKind, Standing};
use driftline_protocol::{Folders, HeldTable, Tables, wishes_by_parcel};
use std::collections::{BTreeMap, BTreeSet};

/// How far one table has been read.
#[derive(Clone, Copy)]
struct Place {
    revision: Revision,
    end: TableEnd,
    /// The newest and the stable checkpoint then. None if every line was stable, so that later ones change nothing.
    checkpoints: Option<[Index; 2]>,
}

/// What the keeper has been told.
#[derive(Clone, Default)]
pub struct Bookmark {
    /// By folder. None for a table that is damaged, or still arriving.
    tables: BTreeMap<Option<String>, Option<Place>>,
    pub vantage: Vantage,
    epoch: u64,
    pub errands: Vec<Wish>,
}

fn checkpoints(node: &NodeView) -> Option<[Index; 2]> {
    node.peer.ledger().map(|it| [it.newest().index, it.stable().index])
}

fn epoch(node: &NodeView) -> u64 {
    node.peer.ledger().map_or(0, |it| it.epoch())
}

impl Bookmark {
    pub fn has_tables(&self) -> bool {
        !self.tables.is_empty()
    }

    /// None if the lines that have been read may have become firmer.
    fn place_of(&self, held: &HeldTable, now: Option<[Index; 2]>) -> Option<Place> {
        let place = self.tables.get(&held.table.folder).copied().flatten();
        place.filter(|it| it.checkpoints.is_none_or(|then| Some(then) == now))
    }

    fn has_read(&self, held: &HeldTable, now: Option<[Index; 2]>) -> Option<Place> {
        self.place_of(held, now).filter(|it| it.revision == held.revision)
    }

    fn vantage_now(&self, node: &mut NodeView) -> Vantage {
        let is_current = node.peer.ledger().is_some_and(|it| node.peer.held() >= it.newest().index)
            && !Tables(&mut node.peer).shows_an_old_copy();
        let (held, awaits) = (Folders(&node.peer).held().clone(), Folders(&node.peer).awaits_chosen());
        let is_complete =
            !awaits && !Tables(&mut node.peer).are_arriving() && self.tables.values().all(Option::is_some);
        Vantage { held, is_complete, is_current, setbacks: Tables(&mut node.peer).setbacks(TABLE) }
    }

    /// Whether [`read`] would find nothing new.
    pub fn is_up_to_date(&self, node: &mut NodeView) -> bool {
        let (held, now) = (Tables(&mut node.peer).held(TABLE), checkpoints(node));
        held.len() == self.tables.len()
            && held.iter().all(|it| self.has_read(it, now).is_some())
            && (self.epoch, &self.vantage) == (epoch(node), &self.vantage_now(node))
            && self.errands == wishes_by_parcel(&node.peer)
    }
}

/// Whether the tables, as they stand now, are fit for [tidying](crate::catalog::Changes::tidy), and that falls to this peer.
/// Only the leader does it, so that a large fleet writes each line once.
pub fn is_to_tidy(node: &NodeView, vantage: &Vantage) -> bool {
    let (Some(ledger), Some(me)) = (node.peer.ledger(), node.peer.me()) else { return false };
    let sees_all = vantage.is_complete && vantage.is_current && vantage.held.is_all() && node.peer.is_confirmed();
    sees_all && ledger.all_acknowledged_stable() && node.peer.council().status().leader == Some(me)
}

/// What has changed since a [`Bookmark`].
pub struct News {
    pub readings: Vec<Reading>,
    pub names: BTreeMap<PeerId, String>,
    pub crew: Crew,
    pub members: usize,
    pub sites: usize,
    /// Of each folder's table.
    pub generations: BTreeMap<String, u64>,
    /// By the peer's clock.
    pub now_ms: u64,
    pub may_be_old: bool,
}

impl News {
    fn of(
        node: &mut NodeView,
        readings: Vec<Reading>,
        names: BTreeMap<PeerId, String>,
        generations: BTreeMap<String, u64>,
    ) -> News {
        let roster = || node.peer.ledger().into_iter().flat_map(|ledger| ledger.roster().iter());
        let members = || roster().filter(|it| !it.standing.is_final() || Some(it.id) == node.peer.me());
        let sites = BTreeSet::from_iter(members().map(|it| &it.profile.site));
        let here = roster().filter(|it| it.was_ever_at(&node.profile.site)).map(|it| it.id).collect();
        let gone = roster().filter(|it| it.standing.is_final() && Some(it.id) != node.peer.me());
        let revoked = roster().filter(|it| it.standing == Standing::Revoked).map(|it| it.id).collect();
        let (epochs, mut replacements) = (node.peer.ledger().into_iter().flat_map(|it| it.history()), BTreeMap::new());
        for &peer in epochs.filter(|it| it.event == EpochKind::Replaced).flat_map(|it| &it.peers) {
            *replacements.entry(peer).or_default() += 1;
        }
        let crew = Crew { here, gone: gone.map(|it| it.id).collect(), revoked, replacements };
        News {
            readings,
            names,
            crew,
            members: members().count(),
            sites: sites.len(),
            generations,
            now_ms: node.clock.wall_ms(),
            may_be_old: Tables(&mut node.peer).may_be_old(),
        }
    }
}

/// With `only_appended`, the readings have only the new rows. It is None if anything else may have changed.
pub fn read(node: &mut NodeView, mut before: Bookmark, only_appended: bool) -> Option<(Bookmark, News)> {
    (!only_appended || before.epoch == epoch(node)).then_some(())?;
    let roster = node.peer.ledger().into_iter().flat_map(|ledger| ledger.roster().iter());
    let (names, is_operator): (BTreeMap<_, _>, BTreeMap<_, _>) =
        roster.map(|it| ((it.id, it.profile.name.clone()), (it.id, it.is_operator()))).unzip();
    let (now, mut bookmark, mut readings) = (checkpoints(node), Bookmark::default(), Vec::new());
    let mut tables = Tables(&mut node.peer);
    let mut generations = BTreeMap::new();
    for held in tables.held(TABLE) {
        generations.extend(held.table.folder.clone().map(|folder| (folder, tables.generation(&held.table))));
        let mut place = before.has_read(&held, now);
        let last = before.place_of(&held, now).filter(|_| only_appended);
        (!only_appended || last.is_some()).then_some(())?;
        if place.is_none()
            && let Ok(read) = tables.lines_after(&held.table, last.map(|it| it.end).unwrap_or_default())
        {
            let (lines, end) = read?;
            let is_firming = lines.iter().any(|&(_, firmness)| firmness < Firmness::Stable);
            let checkpoints = now.filter(|_| is_firming || last.is_some_and(|it| it.checkpoints.is_some()));
            let row = |(TableLine { author, text }, firmness)| Row {
                text,
                is_operators: is_operator.get(&author) == Some(&true),
                firmness,
            };
            readings.push((held.table.folder.clone(), Some(lines.into_iter().map(row).collect())));
            place = Some(Place { revision: held.revision, end, checkpoints });
        }
        before.tables.remove(&held.table.folder);
        bookmark.tables.insert(held.table.folder, place);
    }
    readings.extend(before.tables.into_keys().map(|folder| (folder, None)));
    (bookmark.vantage, bookmark.epoch) = (bookmark.vantage_now(node), epoch(node));
    bookmark.errands = wishes_by_parcel(&node.peer);
    Some((bookmark, News::of(node, readings, names, generations)))
}
