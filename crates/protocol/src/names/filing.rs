//! What a rename, a trashing, a restoration or an emptying does to the lines. Each is one change, however many documents it moves.

use super::entry::{Entry, Seen, State};
use super::spelling::{composed, with_suffix};
use super::state::Names;
use super::trash;
use crate::api::{Filing, Known, Rejection, Trashed};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::hidden::{self, Line};
use crate::naming::{Identity, unpinned};
use crate::selection::folder_of;
use driftline_rules::Rule;
use driftline_text::{Id, Span, Splice};
use rustc_hash::FxHashSet;
use std::sync::Arc;

/// A change to the names that has passed every check, and is yet to be saved.
#[derive(Default)]
pub struct Plan {
    /// To the visible text of the names. None if all is as it should be already.
    pub splices: Vec<Splice>,
    /// The documents that it is about.
    pub docs: Vec<DocId>,
    /// The names that it takes from documents or gives to them. Emptying the trash does neither.
    pub changed: Vec<Arc<str>>,
}

/// Documents, each with the name that it is to have.
type Moves = Vec<(DocId, Arc<str>)>;

/// Checks what a client asks, and works out its lines. `source` is the document that has them.
pub fn plan(
    env: &mut Env,
    documents: &mut Documents,
    names: &mut Names,
    source: DocId,
    filing: &Filing,
) -> Result<Plan, Rejection> {
    names.require_readable()?;
    require_joined(documents, names, filing)?;
    let (state, mut moves) = match filing {
        Filing::Rename { doc, to } => {
            let moves = vec![(live(documents, names, doc)?.0, composed(to).into())];
            (State::Live, checked(documents, names, moves)?)
        }
        Filing::MoveFolder { folder, to } => {
            let (mut moves, to) = (in_folder(documents, names, folder)?, prefix_of(to));
            let kept = prefix_of(folder).len()..;
            moves.iter_mut().for_each(|(_, name)| *name = format!("{to}{}", &composed(name)[kept.clone()]).into());
            (State::Live, checked(documents, names, moves)?)
        }
        Filing::Trash { doc } => (State::Trashed, vec![existing(documents, names, doc)?]),
        Filing::TrashEach { docs } => {
            let mut moves = docs.iter().map(|doc| existing(documents, names, doc)).collect::<Result<Moves, _>>()?;
            let mut seen = FxHashSet::default();
            moves.retain(|&(doc, _)| seen.insert(doc));
            (State::Trashed, moves)
        }
        Filing::TrashFolder { folder } => (State::Trashed, in_folder(documents, names, folder)?),
        Filing::Restore { doc } => {
            let moves = restorable(env, documents, names, doc)?;
            (State::Live, under_free_names(documents, names, moves))
        }
        Filing::RestoreEach { docs } => {
            let docs = FxHashSet::from_iter(docs);
            let found = trash::list(env, documents, names, |it| docs.contains(&it.identity));
            let moves = found.into_iter().map(|(doc, it)| (doc, it.doc.name)).collect();
            (State::Live, under_free_names(documents, names, moves))
        }
        Filing::Empty { doc, seen } => (State::Emptying, doomed(env, documents, names, doc.as_deref(), seen, None)?),
        Filing::EmptyListed { doc, seen, listed } => {
            (State::Emptying, doomed(env, documents, names, doc.as_deref(), seen, Some(listed))?)
        }
    };
    let docs = moves.iter().map(|&(doc, _)| doc).collect();
    // To trash it a second time would pass over what has been written in it since.
    moves.retain(|&(doc, _)| state != State::Trashed || names.state(documents.identity(doc)) == State::Live);

    let both_names = |(doc, name): &(DocId, Arc<str>)| [names.name_of(documents.identity(*doc)).into(), name.clone()];
    let changed = moves.iter().filter(|_| state != State::Emptying).flat_map(both_names).collect();
    let (by, mut lines) = (documents.me().ok_or(Rejection::Joining)?, Vec::new());
    let identities = FxHashSet::from_iter(moves.iter().map(|&(doc, _)| documents.identity(doc).clone()));
    let whole = moved_folder(documents, names, filing);
    let at_the_top = whole.as_ref().filter(|(folder, to)| !folder.contains('/') && !to.contains('/'));
    let renamed = at_the_top.map(|(folder, _)| names.with_former_names(folder));
    for (doc, name) in moves {
        let seen = if state == State::Live {
            Seen::default()
        } else {
            documents.presence(doc).require_come()?;
            names.hash_of(env, documents, doc)?
        };
        let (identity, former) = (documents.identity(doc).text(), names.name_of(documents.identity(doc)).into());
        let folder_was = renamed.clone().unwrap_or_else(|| {
            let place = names.place(&identity).filter(|place| folder_of(&place.name) == folder_of(&name));
            place.and_then(|place| place.entries.first()).map(|(_, it)| it.folder_was.clone()).unwrap_or_default()
        });
        let earlier = names.place(&identity).and_then(|it| it.entries.first()).map(|(_, it)| it.folder_moves.clone());
        let folder_moves = earlier.unwrap_or_default().after(whole.as_ref().map(|it| (&*it.0, &*it.1)), &name);
        let (at, arrived) = (env.wall, None);
        lines
            .push(Entry { state, identity, name, former, by, at, seen, arrived, folder_was, folder_moves }.to_string());
    }
    let is_replaced = |line: &Line| {
        Entry::parse(&line.text).is_some_and(|entry| identities.contains(names.closings().current(&entry.identity)))
    };
    Ok(Plan { splices: hidden::splices_for(env, documents, source, is_replaced, &lines)?, docs, changed })
}

/// The folder that this moves as a whole, with its new name. To merge two is no such move.
pub fn moved_folder(documents: &Documents, names: &Names, filing: &Filing) -> Option<(String, String)> {
    let Filing::MoveFolder { folder, to } = filing else { return None };
    let (folder, to) = (prefix_of(folder), prefix_of(to));
    let is_free =
        names.live(&documents.catalog).all(|doc| !composed(names.name_of(documents.identity(doc))).starts_with(&to));
    Some((folder.strip_suffix('/')?.into(), to.strip_suffix('/')?.into())).filter(|_| is_free)
}

/// The identities that still have a line from the change with these ids.
pub fn filed_by(names: &Names, ids: Span) -> impl Iterator<Item = &Identity> {
    let is_among = move |id: Id| id.stream == ids.start.stream && ids.counters().contains(&id.counter);
    let places = names.table.places.iter();
    places.filter(move |(_, place)| place.entries.iter().any(|&(id, _)| is_among(id))).map(|(identity, _)| identity)
}

/// Until a chosen folder has been joined, this peer knows neither what is in it nor which names are free there.
fn require_joined(documents: &Documents, names: &Names, filing: &Filing) -> Result<(), Rejection> {
    let held = documents.holding.selection();
    let awaits_folder = |name: &str| names.chosen().has_name(name) && !held.has_name(name);
    let awaits = |doc: &str| match names.resolve(&documents.catalog, doc) {
        // One that was moved in is joined by itself.
        Ok(it) => awaits_folder(names.name_of(&it)) || names.chosen().has_name(names.name_of(&it)) && !held.covers(&it),
        Err(_) => awaits_folder(doc),
    };
    let must_wait = match filing {
        Filing::Rename { doc, to } => awaits(doc) || awaits_folder(to),
        // What is moved to the top can make any folder.
        Filing::MoveFolder { to, .. } if prefix_of(to).is_empty() => !held.includes(names.chosen()),
        Filing::MoveFolder { folder, to } => awaits_folder(&prefix_of(folder)) || awaits_folder(&prefix_of(to)),
        Filing::RestoreEach { docs } | Filing::TrashEach { docs } => docs.iter().any(|doc| awaits(doc)),
        Filing::TrashFolder { folder } => awaits_folder(&prefix_of(folder)),
        Filing::Trash { doc } | Filing::Restore { doc } => awaits(doc),
        Filing::Empty { doc, .. } | Filing::EmptyListed { doc, .. } => {
            doc.as_deref().map_or(!held.includes(names.chosen()), awaits)
        }
    };
    if must_wait { Err(Rejection::Joining) } else { Ok(()) }
}

fn existing(documents: &Documents, names: &Names, doc: &str) -> Result<(DocId, Arc<str>), Rejection> {
    let identity = names.resolve(&documents.catalog, doc)?;
    names.require_chosen(names.name_of(&identity))?;
    let doc = documents.catalog.find(&identity).filter(|&doc| documents.catalog[doc].exists());
    Ok((doc.ok_or(Rejection::NoSuchDocument)?, names.name_of(&identity).into()))
}

fn live(documents: &Documents, names: &Names, doc: &str) -> Result<(DocId, Arc<str>), Rejection> {
    let found = existing(documents, names, doc)?;
    (names.state(documents.identity(found.0)) == State::Live).then_some(found).ok_or(Rejection::NoSuchDocument)
}

/// What the names in a folder begin with. The top has no name.
fn prefix_of(folder: &str) -> String {
    let folder = composed(folder.strip_suffix('/').unwrap_or(folder));
    if folder.is_empty() { String::new() } else { format!("{folder}/") }
}

fn in_folder(documents: &Documents, names: &Names, folder: &str) -> Result<Moves, Rejection> {
    let prefix = prefix_of(folder);
    names.require_chosen(&prefix)?;
    let all = names.listed(&documents.catalog).map(|doc| (doc, names.name_of(documents.identity(doc))));
    let inside = all.filter(|(_, name)| !prefix.is_empty() && composed(name).starts_with(&prefix));
    let moves = Moves::from_iter(inside.map(|(doc, name)| (doc, name.into())));
    (!moves.is_empty()).then_some(moves).ok_or(Rejection::NoSuchFolder)
}

/// A document may keep its name, however odd: that is how someone settles two renames of it.
fn checked(documents: &Documents, names: &mut Names, moves: Moves) -> Result<Moves, Rejection> {
    let (moving, mut given) = (FxHashSet::from_iter(moves.iter().map(|&(doc, _)| doc)), FxHashSet::default());
    for (doc, name) in &moves {
        if !given.insert(name) {
            return Err(Rejection::NameTaken(name.to_string()));
        } else if names.name_of(documents.identity(*doc)) != &**name {
            names.check_new(&documents.catalog, name, |other| !moving.contains(&other))?;
        }
    }
    Ok(moves)
}

/// By its identity, by its name, or by a folder with a slash at the end.
fn is_meant(doc: &str, it: &Known) -> bool {
    let (meant, name) = (composed(doc), composed(&it.name));
    *it.identity == *doc || name == meant || meant.ends_with('/') && name.starts_with(&*meant)
}

/// What an emptying takes. The operator has `seen` these [contents](crate::api::Trashed::contents).
fn doomed(
    env: &mut Env,
    documents: &mut Documents,
    names: &mut Names,
    doc: Option<&str>,
    seen: &[u64],
    listed: Option<&[(Arc<str>, u64)]>,
) -> Result<Moves, Rejection> {
    let mut doomed = trash::list(env, documents, names, |it| doc.is_none_or(|doc| is_meant(doc, it)));
    if let Some(listed) = listed.map(|all| FxHashSet::from_iter(all.iter().map(|(doc, contents)| (doc, *contents)))) {
        let was_there = !doomed.is_empty();
        doomed
            .retain(|(_, it)| it.is_edited || it.contents.is_none_or(|now| listed.contains(&(&it.doc.identity, now))));
        if was_there && doomed.is_empty() {
            return Ok(Moves::new());
        }
    }
    // What was written after the deletion goes only if the operator can mean no other document.
    if doc.is_none_or(|doc| doc.ends_with('/')) || doomed.iter().any(|(_, it)| !it.is_edited) {
        doomed.retain(|(_, it)| !it.is_edited);
    }
    (doc.is_none() || !doomed.is_empty()).then_some(()).ok_or(Rejection::NotInTrash)?;
    // Nobody can tell whether a damaged one was edited, so it stays.
    doomed.retain(|(_, it)| it.contents.is_some());
    (doc.is_none() || !doomed.is_empty()).then_some(()).ok_or(Rejection::Damaged)?;
    let is_unseen = |it: &Trashed| it.is_edited && it.contents.is_some_and(|it| !seen.contains(&it));
    if doomed.iter().any(|(_, it)| is_unseen(it)) && Rule::EmptyOnlyWhatWasSeen.holds() {
        return Err(Rejection::EditedUnseen);
    }
    Ok(doomed.into_iter().map(|(doc, it)| (doc, it.doc.name)).collect())
}

/// Of several that had one name, the last to be trashed.
fn restorable(env: &mut Env, documents: &mut Documents, names: &mut Names, doc: &str) -> Result<Moves, Rejection> {
    let mut found = trash::list(env, documents, names, |it| is_meant(doc, it));
    found.sort_by_key(|(_, it)| it.doc.name.clone());
    found.dedup_by_key(|(_, it)| it.doc.name.clone());
    match unpinned(doc) {
        Some(identity) if found.is_empty() && !names.is_emptied(identity) => Ok(vec![existing(documents, names, doc)?]),
        _ if found.is_empty() => Err(Rejection::NotInTrash),
        _ => Ok(found.into_iter().map(|(doc, it)| (doc, it.doc.name)).collect()),
    }
}

/// A document whose name has been used again comes back with a suffix.
fn under_free_names(documents: &Documents, names: &mut Names, mut moves: Moves) -> Moves {
    for (doc, name) in &mut moves {
        let mut is_free = |name: &str| {
            let checked = names.check_new(&documents.catalog, name, |other| other != *doc);
            !matches!(checked, Err(Rejection::NameTaken(_) | Rejection::LooksLike(_)))
        };
        if !is_free(name) {
            *name = with_suffix(name, is_free).into();
        }
    }
    moves
}
