//! Keeping the catalog in step with the peer's tables.

use crate::catalog::{Reading, TABLE};
use driftline_node::engine::NodeView;
use driftline_protocol::api::{Revision, TableLine};
use driftline_protocol::identity::PeerId;
use driftline_protocol::{HeldTable, Tables};
use std::collections::BTreeMap;

/// Which revision of each folder's table has been read. None for one that is damaged, or still arriving.
pub type Bookmark = BTreeMap<String, Option<Revision>>;

/// What the bookmark would be if every table had just been read.
pub fn held(tables: &mut Tables) -> Bookmark {
    tables.held(TABLE).into_iter().filter_map(|it| Some((it.table.folder?, Some(it.revision)))).collect()
}

/// What has changed since a [`Bookmark`].
pub struct News {
    pub bookmark: Bookmark,
    pub readings: Vec<Reading>,
    pub names: BTreeMap<PeerId, String>,
}

pub fn read(node: &mut NodeView, mut before: Bookmark) -> News {
    let roster = node.peer.ledger().into_iter().flat_map(|ledger| ledger.roster().iter());
    let (names, is_operator): (BTreeMap<_, _>, BTreeMap<_, _>) =
        roster.map(|it| ((it.id, it.profile.name.clone()), (it.id, it.is_operator()))).unzip();
    let mut tables = Tables(&mut node.peer);
    let (mut bookmark, mut readings) = (Bookmark::new(), Vec::new());
    for HeldTable { table, revision } in tables.held(TABLE) {
        let Some(folder) = table.folder.clone() else { continue };
        let mut is_read = before.remove(&folder) == Some(Some(revision));
        if !is_read && let Ok(lines) = tables.lines(&table) {
            let judged = |TableLine { author, text }| (text, is_operator.get(&author) == Some(&true));
            readings.push((folder.clone(), Some(lines.into_iter().map(judged).collect())));
            is_read = true;
        }
        bookmark.insert(folder, is_read.then_some(revision));
    }
    readings.extend(before.into_keys().map(|folder| (folder, None)));
    News { bookmark, readings, names }
}
