//! Answering the requests that make documents and change their names.

use super::access::{self, Use, put_off_if_on_its_way};
use super::replica::Replica;
use super::{Inspector, Peer, protection, tables};
use crate::api::{Filing, FolderMove, Rejection, Reply, Rewrite};
use crate::change::{DocId, Index, MAX_NAME_BYTES, is_valid_name};
use crate::clients::edit::{self, Draft};
use crate::clients::retry::{self, Attempt};
use crate::documents::Documents;
use crate::first::First;
use crate::ledger::Motion;
use crate::names::Names;
use crate::names::filing::{self, Plan};
use crate::naming::{Identity, NAMES_LABEL, parts_of, sealed_by, successor_at, unpinned};
use crate::seals::{self, Editor};
use crate::{repair, store};
use rand::Rng;

/// The oldest [`FolderMove`]s make way.
const MOST_MOVES: usize = 1000;

/// Fails for a peer that will never change anything.
pub(super) fn require_writer(peer: &Peer) -> Result<(), Rejection> {
    match peer.me() {
        Some(me) if me.standing.is_final() => Err(Rejection::Revoked),
        Some(me) if me.is_reader() => Err(Rejection::ReadOnly),
        _ => Ok(()),
    }
}

pub(super) fn require_standing(peer: &Peer, needs_operator: bool) -> Result<(), Rejection> {
    require_writer(peer)?;
    match peer.me() {
        Some(me) if needs_operator && !me.is_operator() => Err(Rejection::NotOperator),
        _ if super::may_only_read(peer) => Err(Rejection::Joining),
        _ => Ok(()),
    }
}

fn filed(peer: &mut Peer, docs: &[DocId]) -> Reply {
    let Replica { documents, names, .. } = &mut peer.replica;
    names.refresh(&mut peer.env, documents);
    Reply::Filed(docs.iter().map(|&doc| names.known(documents.identity(doc))).collect())
}

/// Unless the name, or the identity, is a document's already.
pub(super) fn create(peer: &mut Peer, name: &str) -> Result<Reply, Rejection> {
    require_standing(peer, false)?;
    let identity = access::resolve(peer, name, Use::EditOrWatch)?;
    match access::present(peer, &identity) {
        // A peer that is cut off must be able to go on writing under that name.
        Err(Rejection::NoSuchDocument) if !peer.situation().has_a_source() => {}
        Err(Rejection::NoSuchDocument) => access::await_successor(peer, &identity)?,
        found => return found.map(|doc| filed(peer, &[doc])),
    }
    protection::require_editor(peer, &[String::from(peer.replica.names.name_of(&identity))])?;
    let Replica { documents, recovery, names, .. } = &mut peer.replica;
    // A document that a client, a line or the ledger knows by its identity is not new. This disk only lacks it.
    if unpinned(name).is_none() && !names.is_expected(&identity) {
        names.check_new(&documents.catalog, parts_of(&identity).0, |_| true)?;
    }
    let doc = edit::create(&mut peer.env, documents, recovery, &identity)?;
    Ok(filed(peer, &[doc]))
}

/// It is saved as an edit to the names, so it has a receipt, and a report if it is ever refused.
pub(super) fn file(peer: &mut Peer, id: Option<String>, filing: &Filing) -> Result<Reply, Rejection> {
    file_with_tables(peer, id, filing, Some(&[]))
}

/// See [`Request::FileWithTables`](crate::api::Request::FileWithTables).
pub(super) fn file_with_tables(
    peer: &mut Peer,
    id: Option<String>,
    filing: &Filing,
    rewrites: Option<&[Rewrite]>,
) -> Result<Reply, Rejection> {
    let may_be_retried = id.is_some();
    let id = match id {
        Some(id) if !(1..=MAX_NAME_BYTES).contains(&id.len()) => return Err(Rejection::BadId),
        // A client's ids need only differ within one document, and all filings are edits to the same one.
        Some(id) => format!("{:.48} #{:.16}", id, blake3::hash(&store::encode(&(&id, filing))).to_hex().as_str()),
        None => format!("#{:016x}", peer.env.rng.random::<u64>()),
    };
    let Replica { documents, reports, names, .. } = &mut peer.replica;
    let source = documents.intern(&mut peer.env, &names.identity());
    match retry::answer_retry(&mut peer.env, documents, reports, source, &id, || None) {
        Some(Ok(Reply::Saved { ids, .. })) => {
            let docs = filing::filed_by(names, documents.renumberings.current(First(ids)));
            return Ok(Reply::Filed(docs.map(|it| names.known(it)).collect()));
        }
        Some(answer) => return answer.map_err(|rejection| put_off_if_on_its_way(peer, source, rejection)),
        None => {}
    }
    let Some(rewrites) = rewrites else { return Ok(Reply::Filed(Vec::new())) };
    require_standing(peer, matches!(filing, Filing::Empty { .. } | Filing::EmptyListed { .. }))?;
    // Until it has every document it cannot know which names are free, or what a folder holds.
    if peer.is_joining() && !peer.replica.documents.progress.has_caught_up() {
        return Err(Rejection::Joining);
    }
    if !peer.readiness.is_settled(&peer.situation()) {
        access::await_names(peer, Use::Read)?;
    }
    protection::require_no_escape(peer, filing)?;
    let Replica { documents, names, .. } = &mut peer.replica;
    let Plan { splices, docs, changed } = match filing::plan(&mut peer.env, documents, names, source, filing) {
        Err(Rejection::NoSuchFolder | Rejection::NotInTrash) if rewrites.iter().any(|it| !it.names.is_empty()) => {
            Plan::default()
        }
        plan => plan?,
    };
    protection::require_editor(peer, &changed)?;
    let rewritten = tables::check(peer, rewrites, false)?;
    let (env, Replica { documents, reports, recovery, .. }) = (&mut peer.env, &mut peer.replica);
    if !splices.is_empty() {
        // Without a base it leaves a stub, by which its retry is known after a lost disk.
        let draft = Draft::Patches((!may_be_retried).then_some(documents.catalog[source].revision), splices);
        edit::save(env, documents, reports, recovery, source, Attempt { id, run: None }, draft)?;
    }
    tables::apply(peer, rewrites, rewritten)?;
    Ok(filed(peer, &docs))
}

/// What to write with a filing, if that renames a whole folder. A rename goes without while the table cannot be read.
pub fn record_of_rename(inspector: &mut Inspector, filing: &Filing) -> Option<Rewrite> {
    let mut lines = tables::Tables(inspector).lines(&FolderMove::TABLE).ok()?;
    lines.truncate((lines.len() + 1).saturating_sub(MOST_MOVES));
    let Peer { replica, env, .. } = &mut *inspector.0;
    replica.names.refresh(env, &mut replica.documents);
    let (from, to) = filing::moved_folder(&replica.documents, &replica.names, filing)?;
    (from != to && is_valid_name(&from) && is_valid_name(&to)).then_some(())?;
    let add = vec![FolderMove { id: env.rng.random(), from, to }.line()];
    Some(Rewrite {
        table: FolderMove::TABLE,
        remove: lines.into_iter().map(|it| it.text).collect(),
        add,
        names: Vec::new(),
    })
}

/// The document that status lists as damaged under this name, the one that bears it first. Another may be in the trash, or be
/// gone but for its seals, and no name leads to those.
pub(super) fn damaged_under(documents: &Documents, names: &Names, name: &str) -> Option<Identity> {
    let bearer = names.resolve(&documents.catalog, name).ok();
    let damaged = documents.damaged().map(|doc| documents.identity(doc)).filter(|it| names.name_of(it) == name);
    damaged.map(|it| Identity::recorded(sealed_by(it).unwrap_or(it))).min_by_key(|it| Some(it) != bearer.as_ref())
}

/// The first half of giving a document up. The reply has the motion for the second.
pub(super) fn begin_anew(peer: &mut Peer, name: &str, keep: bool) -> Result<Reply, Rejection> {
    require_standing(peer, true)?;
    if let Ok(identity) = peer.replica.names.resolve(&peer.replica.documents.catalog, name)
        && name != NAMES_LABEL
    {
        access::require_held(peer, name, &identity)?;
    }
    let (env, Replica { documents, recovery, names, .. }) = (&mut peer.env, &mut peer.replica);
    let identity =
        match damaged_under(documents, names, name).map_or_else(|| names.resolve(&documents.catalog, name), Ok) {
            // Damaged seals may be all that is left of it.
            Ok(identity) if documents.catalog.has(&identity) || documents.catalog.has(&identity.of_seals()) => identity,
            _ if name == NAMES_LABEL => names.identity(),
            other => return other.and(Err(Rejection::NoSuchDocument)),
        };
    let doc = documents.intern(env, &identity);
    let remains = if keep { repair::remains_of(env, documents, doc) } else { Default::default() };
    let successor = repair::make_successor(env, documents, recovery, names, doc, &remains.text())?;
    let _text_matters_more = seals::carry_over(&mut Editor { env, documents, recovery }, doc, &remains, successor);
    let [doc, successor] = [doc, successor].map(|doc| documents.identity(doc).to_string());
    Ok(Reply::Begun(Box::new(Motion::Close { doc, successor })))
}

/// A build before identities left a document that it gave up empty, with no change. No neighbour can learn of it without one.
pub(super) fn publish_empty_successors(peer: &mut Peer) {
    let Replica { documents, recovery, names, .. } = &mut peer.replica;
    for (closed, closing) in names.closings().iter() {
        let Some(doc) = documents.catalog.find(&closing.successor) else { continue };
        let meta = &documents.catalog[doc];
        let is_bare = meta.exists() && meta.base.at == Index(0) && meta.journal.is_empty();
        let is_sound = documents.is_whole(doc) && !documents.stranded.contains(doc);
        if is_bare && is_sound && *closing.successor == successor_at(parts_of(closed).0, closing.at) {
            let _tried_again =
                edit::create(&mut peer.env, documents, recovery, &Identity::recorded(closing.successor.clone()));
        }
    }
}

/// Only the leader does it, so that a fleet makes each of these edits once.
pub(super) fn sweep_the_trash(peer: &mut Peer) {
    let Replica { documents, recovery, names, sweeper, .. } = &mut peer.replica;
    if let Some(ledger) = peer.council.ledger().filter(|it| it.leader().is_some() && it.leader() == documents.me()) {
        sweeper.sweep(&mut peer.env, documents, recovery, names, ledger);
    }
}
