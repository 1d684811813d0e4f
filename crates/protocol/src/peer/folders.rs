//! Which folders a peer is to hold, and when it may join or drop one.
//!
//! It holds those that its user has chosen, with the documents that were moved into them. A site's gateway also holds
//! whatever its shipmates do, since their edits pass through it, and a voter holds everything.

use super::folder_state::{CARRIED, FolderState, OWN};
use super::replica::Replica;
use super::{Inspector, Peer, safekeeping};
use crate::api::{FolderSize, Output};
use crate::change::{DocId, Index};
use crate::clients::read;
use crate::documents::{Documents, Presence, folders};
use crate::identity::PeerId;
use crate::ledger::{Ledger, Member};
use crate::naming::Identity;
use crate::network::LinkId;
use crate::replication::{FolderMessage, Garbage, Link, LinkContext, folders as on_link};
use crate::selection::{Selection, folder_of};
use crate::store::Store;
use crate::time::Wall;
use driftline_rules::Rule;
use std::collections::BTreeMap;
use std::time::Duration;

/// Nothing is dropped sooner, so that shipmates have time to say what they need, and a slip can be taken back.
const LINGER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(2);
/// Until a move to another site is agreed, the roster goes on calling such a parent a shipmate.
const SHUN_A_LEAF: Duration = Duration::from_secs(300);
/// Long enough to find another parent and for a write-off to follow. A peer that finds none is cut off meanwhile, so it tries seldom.
const DETOUR: Duration = Duration::from_secs(120);
const DETOUR_EVERY: Duration = Duration::from_secs(600);
/// A parent that is itself about to join a shipmate's folders gets this long.
const UNSERVED_FOR: Duration = Duration::from_secs(15);
/// A gateway keeps a shipmate's folders over a weekend, so that it need not fetch them again each morning.
const CARRIED_SECONDS: u64 = 3 * 86_400;

/// Takes effect at once for clients. What is no longer chosen leaves the disk later, when that is safe.
pub(super) fn choose(peer: &mut Peer, folders: Selection) {
    peer.replica.names.choose(&folders);
    if !folders.is_all() {
        peer.replica.names.refresh(&mut peer.env, &mut peer.replica.documents);
    }
    let chosen = peer.replica.names.chosen();
    if !chosen.includes(&peer.folders.own.1.folders().map_or(Selection::ALL, Selection::of_folders)) {
        set_own(&mut peer.folders, &mut peer.env.store, chosen.clone());
    }
    peer.config.folders = folders;
    review_relaying(peer);
    review_profile(peer);
}

fn set_own(state: &mut FolderState, store: &mut Store, own: Selection) {
    if state.own.1 != own {
        store.save(OWN, &own);
        state.own.1 = own;
    }
}

pub(super) fn ask_for_sizes(peer: &mut Peer) {
    peer.folders.needs_sizes = true;
}

/// Once a poll. It costs next to nothing on a peer that holds everything, and is to go on doing so.
pub(super) fn review(peer: &mut Peer) {
    let read = peer.replica.documents.progress.read();
    let is_leaf = |link: &&Link| on_link::is_under_a_leaf(link, read) && !is_voter(peer, link.neighbour);
    if let Some(leaf) = peer.links.parent().filter(is_leaf).map(Link::id) {
        peer.network.leave_link(peer.env.now, leaf, SHUN_A_LEAF);
    }
    if peer.council.is_asked_if_drained() {
        drain(peer);
    }
    share_sizes(peer);
    if peer.replica.documents.holding.awaits_news() && peer.situation().has_all_that_can_come() {
        folders::note_owed_nothing(&mut peer.env.store, &mut peer.replica.documents);
    }
    if !peer.config.profile.partial {
        peer.folders.ask_at = None;
        return stop_standing_aside(peer);
    }
    review_wanted(peer);
    review_unserved(peer);
    let mut cx = LinkContext::new(peer.replica.access(&mut peer.env), &mut peer.network);
    peer.links.iter_mut().for_each(|link| on_link::tell_rows(link, || peer.council.stranded_rows(), &mut cx));
    review_relaying(peer);
    let (documents, wanted) = (&mut peer.replica.documents, peer.folders.wanted.clone());
    let held = documents.holding.selection().clone();
    folders::note_arrivals(&mut peer.env.store, documents);
    if !held.includes(&wanted) && documents.progress.held().index == Index(0) {
        // It claims to hold nothing so far.
        folders::join(&mut peer.env, documents, &wanted, &[]);
        peer.folders.ask_at = None;
        note_change(peer);
    } else if wanted.includes(&held) {
        (peer.folders.spare_since, peer.folders.ask_at) = (None, None);
    } else if peer.folders.ask_at.is_none_or(|at| peer.env.now >= at) {
        peer.folders.ask_at = Some(peer.env.now + ASK_EVERY);
        let kept = kept_for_now(documents, &wanted);
        if may_drop_all_but(peer, &kept) {
            peer.folders.spare_since = None;
            drop_all_but(peer, &held.intersection(&kept));
        }
    }
    review_profile(peer);
}

/// A parent joins its children's folders, but cannot while the cut is lost, since nobody has a list or a base that is new enough.
/// What this peer has of them must then go by another way.
fn drain(peer: &mut Peer) {
    // An empty disk has nothing to pass on, whatever its parent can take.
    let documents = &peer.replica.documents;
    let has_any = documents.catalog.docs_where(|it| it.exists()).next().is_some();
    let (now, parent) = (peer.env.now, peer.links.parent().filter(|_| has_any));
    let may_be_joining = |link: &Link| {
        let member = peer.council.ledger().zip(link.neighbour).and_then(|(ledger, id)| ledger.roster().get(id));
        member.is_some_and(|it| !it.holds_all()) && !is_voter(peer, link.neighbour)
    };
    // Nor has it anything of a document for whose first base it waits too.
    let has = |doc| documents.catalog[doc].exists() && !documents.is_first_base_awaited(doc);
    let obstacle =
        parent.filter(|link| on_link::cannot_take_all(link, |doc| may_be_joining(link) && has(doc))).map(Link::id);
    let is_drained = obstacle.is_none() && parent.is_none_or(Link::is_idle);
    peer.council.answer_if_drained(is_drained);
    peer.folders.detour_at.take_if(|at| is_drained || now >= *at + DETOUR_EVERY);
    if let Some(link) = obstacle.filter(|_| peer.folders.detour_at.is_none()) {
        peer.folders.detour_at = Some(now);
        peer.network.leave_link(now, link, DETOUR);
    }
}

/// A folder can be joined only from a list that is as new as the held checkpoint. If no neighbour has one, this peer stands aside.
/// The site then gathers beneath the laptop with the oldest checkpoint, which can join everyone's folders.
fn review_unserved(peer: &mut Peer) {
    let Peer { links, network, replica: Replica { documents, .. }, .. } = &*peer;
    let (now, held) = (peer.env.now, documents.progress.held().index);
    let is_listed = |folders: &Selection| links.iter().any(|link| on_link::can_list(link, folders, held, network));
    let is_unserved = |link: &&Link| {
        on_link::needs_of_a_mate(link, network).is_some()
            && link.overlap().is_some_and(|it| it.lacks_theirs && !is_listed(&it.theirs))
    };
    let unserved = Vec::from_iter(links.iter().filter(is_unserved).map(Link::id));
    if peer.folders.stood_aside_at.is_some_and(|at| at != held || is_listed(&Selection::ALL)) {
        stop_standing_aside(peer);
    }
    let since = &mut peer.folders.unserved_since;
    *since = (!unserved.is_empty()).then(|| since.unwrap_or(now));
    if since.take_if(|since| now >= *since + UNSERVED_FOR).is_some() {
        peer.folders.stood_aside_at = Some(held);
        peer.network.set_unserved(&unserved);
    }
}

fn stop_standing_aside(peer: &mut Peer) {
    if peer.folders.stood_aside_at.take().is_some() {
        peer.network.set_unserved(&[]);
    }
}

fn is_voter(peer: &Peer, id: Option<PeerId>) -> bool {
    peer.council.ledger().zip(id).is_some_and(|(ledger, id)| ledger.voters().contains(&id))
}

/// Whether this peer is the whole council though it lacks folders, as after a camp has restored that.
pub(super) fn stands_without_folders(peer: &Peer) -> bool {
    let documents = &peer.replica.documents;
    !documents.holding.selection().is_all()
        && peer.council.ledger().zip(documents.me()).is_some_and(|(ledger, me)| ledger.voters() == [me])
}

/// Before it holds its own write-off, which has given up whatever it lacks. Those folders are now empty.
pub(super) fn hold_the_rest_empty(peer: &mut Peer) {
    if !peer.replica.documents.holding.selection().is_all() {
        folders::join(&mut peer.env, &mut peer.replica.documents, &Selection::ALL, &[]);
        folders::note_owed_nothing(&mut peer.env.store, &mut peer.replica.documents);
        note_change(peer);
    }
}

/// A voter takes children at other sites even while it lacks folders. The council may need to hear from them before it can
/// admit a peer that has the rest.
fn review_relaying(peer: &mut Peer) {
    let documents = &peer.replica.documents;
    let folders = documents.holding.selection().folders().filter(|_| !is_voter(peer, documents.me()));
    peer.network.set_partial(folders);
}

fn review_profile(peer: &mut Peer) {
    let holding = &peer.replica.documents.holding;
    let is_partial = !peer.config.folders.is_all() || !holding.has_all();
    if std::mem::replace(&mut peer.config.profile.partial, is_partial) != is_partial {
        peer.keep_profile_current();
    }
}

fn review_wanted(peer: &mut Peer) {
    let has_changed = review_carried(peer) || peer.folders.for_revoked != peer.replica.revoked.needs;
    peer.folders.for_revoked.clone_from(&peer.replica.revoked.needs);
    let votes = is_voter(peer, peer.replica.documents.me());
    let Peer { folders: state, replica: Replica { documents, names, .. }, env, .. } = peer;
    names.refresh(env, documents);
    let grounds = Some((names.edition(), votes && Rule::VotersHoldAll.holds()));
    if std::mem::replace(&mut state.grounds, grounds) == grounds && !has_changed {
        return;
    }
    if state.own.0 != names.edition() {
        state.own.0 = names.edition();
        set_own(state, &mut env.store, state.own.1.union(&names.chosen_with_moved()));
    }
    let own = if grounds.is_some_and(|(_, votes)| votes) { Selection::ALL } else { state.own.1.clone() };
    let others = state.carried.values().map(|(needs, _)| needs).chain(&state.for_revoked);
    let wanted = others.fold(own, |all, needs| all.union(needs));
    if wanted != state.wanted {
        (state.wanted, state.wanted_since, state.spare_since) = (wanted, env.now, None);
    }
    folders::seek(documents, &state.wanted);
}

/// What the shipmates need who are running beside this peer. The folders of any who are not stay, and so do those yet to come.
pub(super) fn carry_for_the_post(peer: &mut Peer, needs: Selection) {
    let Some((ledger, me)) = peer.council.ledger().zip(peer.me()) else { return };
    let is_a_mate = |it: &&Member| it.profile.site == me.profile.site && it.id != me.id;
    let are_all_here = ledger.roster().members().filter(is_a_mate).all(|it| peer.network.contact().contains(it.id));
    let (me, carried) = (me.id, &mut peer.folders.carried);
    let stays = |(before, _): &&(Selection, Wall)| {
        !are_all_here || !peer.replica.documents.holding.selection().includes(before)
    };
    let kept = carried.get(&me).filter(stays).map_or(needs.clone(), |(before, _)| before.union(&needs));
    carried.insert(me, (kept, peer.env.wall));
    peer.env.store.save(CARRIED, carried);
    peer.folders.grounds = None;
    review_wanted(peer);
}

/// Says whether anything has changed.
fn review_carried(peer: &mut Peer) -> bool {
    let (carried, now, mut has_changed) = (&mut peer.folders.carried, peer.env.wall, false);
    let age = |at: &Wall| now.unix_seconds.abs_diff(at.unix_seconds);
    let needs = peer.links.iter().filter_map(|link| link.neighbour.zip(on_link::needs_of_a_mate(link, &peer.network)));
    let needs = Vec::from_iter(needs);
    for &(mate, needs) in &needs {
        if carried.get(&mate).is_none_or(|(known, at)| known != needs || age(at) > CARRIED_SECONDS / 10) {
            carried.insert(mate, (needs.clone(), now));
            has_changed = true;
        }
    }
    // Another gateway will do it for those who are not linked here.
    let is_gateway = peer.links.parent().is_none_or(|parent| !parent.local);
    let before = carried.len();
    let may_stay = |mate: PeerId| is_gateway || Some(mate) == peer.replica.documents.me();
    carried.retain(|&mate, (_, at)| needs.iter().any(|it| it.0 == mate) || may_stay(mate) && age(at) < CARRIED_SECONDS);
    has_changed |= carried.len() < before;
    if has_changed {
        peer.env.store.save(CARRIED, carried);
    }
    has_changed
}

/// Unwanted documents that are still arriving go first, by themselves. The rest may have to wait for a newer checkpoint, and
/// none can be held while any base is missing.
fn kept_for_now(documents: &Documents, wanted: &Selection) -> Selection {
    let unwanted = documents.catalog.docs_where(|it| it.exists() && !wanted.covers(&it.identity));
    let (awaited, rest): (Vec<_>, Vec<_>) = unwanted.partition(|&doc| documents.is_first_base_awaited(doc));
    let kept = wanted.union(&Selection::of_documents(rest.iter().map(|&doc| &**documents.identity(doc))));
    if awaited.iter().all(|&doc| kept.covers(documents.identity(doc))) { wanted.clone() } else { kept }
}

fn may_drop_all_but(peer: &mut Peer, wanted: &Selection) -> bool {
    let documents = &peer.replica.documents;
    // From then on the council gives it no seat, and nobody takes its row for a copy of everything.
    let is_known_as_partial = peer.me().is_some_and(|me| me.is_member() && !me.holds_all());
    let Some(ledger) = peer.council.ledger().filter(|_| is_known_as_partial) else { return false };
    let doomed = Vec::from_iter(documents.catalog.docs_where(|it| it.exists() && !wanted.covers(&it.identity)));
    let author = &peer.replica.seals.author;
    let is_spare = |&doc: &DocId| {
        (!documents.stranded.contains(doc) || !Rule::LeaveUnstranded.holds())
            && (!owes_changes(peer, ledger, doc) && !peer.replica.reports.has_cases(doc) && !author.has_pending(doc)
                || !Rule::LeaveWhenCut.holds())
    };
    let is_spare = doomed.iter().all(is_spare);
    // Nobody here has read these, and this disk could give no neighbour more than the changes that one has sent it.
    if is_spare && !doomed.is_empty() && doomed.iter().all(|&doc| documents.is_first_base_awaited(doc)) {
        peer.folders.spare_since = None;
        return peer.env.now >= peer.folders.wanted_since + LINGER && safekeeping::is_assured(peer, &doomed);
    }
    if peer.folders.spare_since.is_none() {
        peer.folders.inquiry = Default::default();
    }
    let since = &mut peer.folders.spare_since;
    *since = is_spare.then(|| since.take().unwrap_or_else(|| (ledger.news(), documents.have().clone())));
    let Some((since, had)) = since else { return false };
    // It may have been one of the voters that made a cut, and their successors may not have that yet.
    let is_with_the_council = council_holds(ledger, *since);
    // The author of another site's change may have lost its disk. What has come since, a neighbour had after that time.
    let is_cut = documents.progress.held().cut.includes(&had.intersection(documents.have()));
    let is_at_rest = doomed.iter().all(|&doc| documents.catalog[doc].journal.is_empty());
    let is_taken = is_at_rest || peer.links.iter().any(|link| on_link::has_taken_all(link, &peer.network));
    let is_fetched = |&doc: &DocId| {
        documents.is_whole(doc) && peer.links.iter().any(|link| on_link::is_owed(link, doc, &peer.network))
    };
    let is_being_fetched = doomed.iter().any(is_fetched);
    is_with_the_council
        && (is_at_rest || is_cut || !Rule::LeaveWhenCut.holds())
        && peer.env.now >= peer.folders.wanted_since + LINGER
        && (!Rule::LeaveOnWord.holds() || !is_being_fetched && safekeeping::is_assured(peer, &doomed))
        && is_taken
}

/// Whether most of the voters that have chosen every folder have acknowledged this checkpoint. Or else one of them has, if there is any, and
/// most of all voters: the others hold everything too, until they have lost their seats and met this same test.
fn council_holds(ledger: &Ledger, checkpoint: Index) -> bool {
    let holders = |voters: &[PeerId]| voters.iter().filter(|&&voter| ledger.row(voter) >= checkpoint).count();
    let (voters, has_chosen_all) =
        (ledger.voters(), |&it: &PeerId| ledger.roster().get(it).is_some_and(|it| it.holds_all()));
    let keepers = Vec::from_iter(voters.iter().copied().filter(has_chosen_all));
    (keepers.is_empty() || holders(&keepers) > 0)
        && [&keepers, voters].into_iter().any(|some| 2 * holders(some) > some.len())
}

/// Whether the document has changes beyond the held checkpoint that no other site can be counted on to hand in.
fn owes_changes(peer: &Peer, ledger: &Ledger, doc: DocId) -> bool {
    let documents = &peer.replica.documents;
    // A base that has come ahead of the others may have this site's changes in it.
    documents.shown(doc).index > documents.progress.held().index
        || documents.catalog[doc].journal.goes_beyond(|id| {
            let author = ledger.roster().get(PeerId::author_of(id.stream)).filter(|it| Some(it.id) != documents.me());
            documents.progress.held().cut.contains(id)
                || author.is_some_and(|it| it.is_member() && it.profile.site != peer.config.profile.site)
        })
}

fn drop_all_but(peer: &mut Peer, kept: &Selection) {
    let (env, Replica { documents, reports, seals, net_changes, cleanup, .. }) = (&mut peer.env, &mut peer.replica);
    for doc in documents.catalog.docs_where(|meta| meta.exists() && !kept.covers(&meta.identity)) {
        net_changes.note_given_up(env, doc, documents.identity(doc));
        seals.put_aside(&mut env.store, doc);
        if documents.views.is_watched(doc) {
            env.effects.emit(Output::Closed { doc: documents.identity(doc).text() });
        }
    }
    folders::drop_all_but(env, documents, kept);
    reports.listen(env, documents);
    cleanup.read_ledger(documents);
    note_change(peer);
}

/// Whatever a neighbour has said or assumed was about other folders, so every link begins again.
fn note_change(peer: &mut Peer) {
    folders::seek(&mut peer.replica.documents, &peer.folders.wanted);
    review_relaying(peer);
    for id in Vec::from_iter(peer.links.iter().map(Link::id).filter(|_| Rule::Resubscribe.holds())) {
        peer.network.leave_link(peer.env.now, id, Duration::ZERO);
        peer.close_link(id);
    }
}

/// Joins as much of `part` as is sought. Returns false if a list as of that checkpoint will not do.
fn join_from_a_list(peer: &mut Peer, part: &Selection, at: Index, listed: &[Identity]) -> bool {
    let documents = &mut peer.replica.documents;
    let (progress, part) = (&documents.progress, part.intersection(documents.holding.sought()));
    let held = progress.held().index;
    let fits = (held <= at || !Rule::JoinNoOlder.holds()) && at <= progress.newest().index;
    let fits = fits && progress.write_offs(held, at).is_empty();
    if fits && !documents.holding.selection().includes(&part) {
        folders::join(&mut peer.env, documents, &part, if held > Index(0) { listed } else { &[] });
        note_change(peer);
    }
    fits
}

/// The same for a parcel, which may just have brought the names that make this peer seek it.
pub(super) fn join_from_a_parcel(peer: &mut Peer, part: &Selection, at: Index, listed: &[Identity]) -> bool {
    if peer.config.profile.partial {
        review_wanted(peer);
    }
    join_from_a_list(peer, part, at, listed)
}

pub(super) fn hear(peer: &mut Peer, from: LinkId, message: FolderMessage) -> Result<(), Garbage> {
    let Some(link) = peer.links.get_mut(from) else { return Ok(()) };
    match message {
        FolderMessage::Seeks { .. } | FolderMessage::Needs(_) => {}
        FolderMessage::List { part, at, documents: listed } => {
            let listed = listed.iter().map(|it| Identity::parse(it)).collect::<Option<Vec<_>>>().ok_or(Garbage)?;
            if !join_from_a_list(peer, &part, at, &listed) {
                peer.links.get_mut(from).into_iter().for_each(on_link::seek_again);
            }
        }
        FolderMessage::AskForSizes => peer.folders.needs_sizes = true,
        FolderMessage::Sizes(sizes) if link.upward => spread_sizes(peer, sizes),
        FolderMessage::Sizes(_) => {}
    }
    Ok(())
}

fn share_sizes(peer: &mut Peer) {
    let holding = &peer.replica.documents.holding;
    if !peer.folders.needs_sizes {
    } else if holding.has_all() && !peer.is_joining() {
        let sizes = sizes_here(peer);
        spread_sizes(peer, sizes);
    } else if let Some(parent) = peer.links.iter_mut().find(|link| link.upward) {
        on_link::ask_for_sizes(parent, &mut LinkContext::new(peer.replica.access(&mut peer.env), &mut peer.network));
    }
}

fn spread_sizes(peer: &mut Peer, sizes: Vec<FolderSize>) {
    let mut cx = LinkContext::new(peer.replica.access(&mut peer.env), &mut peer.network);
    peer.links.iter_mut().for_each(|link| on_link::tell_sizes(link, &sizes, &mut cx));
    (peer.folders.sizes, peer.folders.needs_sizes) = (Some(sizes), false);
}

/// It loads the documents that have changed since they were last listed.
fn sizes_here(peer: &mut Peer) -> Vec<FolderSize> {
    let (Replica { documents, names, .. }, mut all) = (&mut peer.replica, BTreeMap::<String, (u64, u64)>::new());
    for doc in Vec::from_iter(names.live(&documents.catalog)) {
        let folder = folder_of(names.name_of(documents.identity(doc))).into_owned();
        let bytes = read::listing(&mut peer.env, documents, doc, "".into()).live_bytes;
        let size = all.entry(folder).or_default();
        *size = (size.0 + 1, size.1 + bytes);
    }
    all.into_iter().map(|(name, (documents, bytes))| FolderSize { name, documents, bytes }).collect()
}

/// What an [`Inspector`] can say of folders.
pub struct Folders<'a, 'peer>(pub &'a Inspector<'peer>);

impl Folders<'_, '_> {
    /// Those that its user has chosen, and what they have been renamed to.
    pub fn chosen(&self) -> &Selection {
        self.0.0.replica.names.chosen()
    }

    /// Those that are on its disk, though some of their documents may be yet to arrive.
    pub fn held(&self) -> &Selection {
        self.0.0.replica.documents.holding.selection()
    }

    /// Whether it holds the document with this identity, if there is one, and that has arrived.
    pub fn has(&self, identity: &str) -> bool {
        let documents = &self.0.0.replica.documents;
        documents.presence_of(identity).has_come()
    }

    /// The names of the documents that it has joined, and is still fetching.
    pub fn arriving(&self) -> Vec<&str> {
        let Replica { documents, names, .. } = &self.0.0.replica;
        let all = documents.holding.is_filling().then(|| names.live(&documents.catalog)).into_iter().flatten();
        all.filter(|&doc| documents.presence(doc) == Presence::Arriving)
            .map(|doc| names.name_of(documents.identity(doc)))
            .collect()
    }

    /// Whether some of what its user has chosen is yet to come.
    pub fn awaits_chosen(&self) -> bool {
        let Replica { documents, names, .. } = &self.0.0.replica;
        documents.holding.awaits_news()
            || self.0.0.situation().is_a_guest_with_a_part()
            || !self.held().is_all() && !self.held().includes(&names.chosen_with_moved())
            || self.arriving().iter().any(|name| names.require_chosen(name).is_ok())
    }

    /// The shipmates for whose sake it holds this folder, and itself if that is for the post.
    pub fn kept_for(&self, folder: &str) -> Vec<PeerId> {
        let has_it = |needs: &Selection| needs.folders().is_none_or(|folders| folders.contains(folder));
        self.0.0.folders.carried.iter().filter(|(_, (needs, _))| has_it(needs)).map(|(&mate, _)| mate).collect()
    }

    /// Whether it holds exactly what it is to hold, and all of that has arrived.
    pub fn is_settled(&self) -> bool {
        let Inspector(peer, _) = self.0;
        let holding = &peer.replica.documents.holding;
        !peer.config.profile.partial || *holding.selection() == peer.folders.wanted && !holding.is_filling()
    }

    /// The fleet's folders, as they were last learnt. None if they have not been since the start.
    pub fn sizes(&self) -> Option<&[FolderSize]> {
        self.0.0.folders.sizes.as_deref()
    }

    /// Whether [`Request::AskForFolders`](crate::api::Request::AskForFolders) is yet to bring newer ones.
    pub fn awaits_sizes(&self) -> bool {
        self.0.0.folders.needs_sizes
    }
}
