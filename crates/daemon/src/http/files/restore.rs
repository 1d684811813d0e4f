//! The attachments' part of going back to a moment. As with documents, that goes by when each deletion reached this peer.

use crate::http::App;
use crate::http::names::live_names;
use crate::http::restore::{Goal, Restoral, RestoredDocument};
use driftline_attachments::catalog::{self, Entry, Stamp};
use driftline_attachments::driver::{State, Then};
use driftline_node::hex;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::Trashed;
use driftline_protocol::selection::folder_of;
use std::collections::{BTreeMap, HashSet};

/// The history and the attachments each note a change that is made here in their own time.
const SAME_COMMIT_MS: u64 = 250;

/// What is done about each attachment that has left the list since the `goal`, by its number in the trash.
fn outcomes(state: &State, goal: &Goal, me: Stamp, docs: &[Trashed]) -> Vec<(u64, RestoredDocument)> {
    let (catalog, then) = (state.keeper.catalog(), state.arrivals.just_before(goal.time));
    let deeds = HashSet::<_>::from_iter(docs.iter().map(|it| (it.by, it.at.unix_seconds, folder_of(&it.doc.name))));
    // A folder's documents and its attachments are deleted in one commit, but either may arrive first.
    let went_with_a_document = |&Entry { id, stamp: Stamp { by, at }, ref path, .. }: &Entry| {
        let is_near = |arrived| arrived < goal.time && (by != me.by || arrived + SAME_COMMIT_MS >= goal.time);
        state.arrivals.deleted_at(id).is_some_and(is_near)
            && [at, at.saturating_add(1)].iter().any(|&at| deeds.contains(&(by, at, folder_of(path))))
    };
    let families = HashSet::<_>::from_iter(catalog.live().values().map(catalog::File::family));
    let outcome_of = |(id, file): (u64, &catalog::File)| {
        let (entry, there) = (file.entry(), catalog.live().get(&file.entry().path));
        let is_replaced = entry.state == catalog::State::Replaced;
        if is_replaced && families.contains(&file.family())
            || there.is_some_and(|it| is_replaced || it.entry().contents.file == entry.contents.file)
        {
            return None;
        }
        let was = |state| file.entries().any(|it| then(it.id) == state);
        let (outcome, detail) = match () {
            _ if was(Then::Listed) || was(Then::Deleted) && went_with_a_document(entry) => match there {
                Some(_) => (Restoral::Restored, "it is an attachment, and another has its path now"),
                None => (Restoral::Restored, "it is an attachment"),
            },
            _ if was(Then::Unknown) => {
                (Restoral::Unknown, "this peer cannot tell whether the attachment was listed at that time")
            }
            _ if was(Then::Deleted) => return None,
            _ => (Restoral::Newer, "the attachment was not here at that time"),
        };
        let lines = String::from_iter(file.lines().flat_map(|(_, line)| [line, "\n"]));
        let restored = RestoredDocument {
            name: entry.path.clone(),
            identity: format!("{id:016x}"),
            outcome,
            from_trash: true,
            added: 0,
            deleted: 0,
            detail: Some(detail.into()),
            plan: None,
        };
        let plan = hex(&blake3::hash(lines.as_bytes()).as_bytes()[..12]);
        Some((id, if outcome == Restoral::Restored { goal.admit(restored, plan) } else { restored }))
    };
    catalog.trash_in_order().into_iter().filter_map(outcome_of).collect()
}

/// With `apply`, they are restored. The `docs` are those that have been put in the trash since.
pub(in crate::http) async fn restore_files(
    app: &App,
    goal: &Goal,
    docs: Vec<Trashed>,
    apply: bool,
) -> Result<Vec<RestoredDocument>, Problem> {
    let goal = goal.clone();
    let look = app.attachments.look(move |state, standing| {
        let mut all = outcomes(state, &goal, standing.stamp, &docs);
        all.retain(|(_, it)| standing.chosen.has_name(&it.name));
        Ok(all)
    });
    // One folder that cannot be written stops no other.
    let (mut all, mut by_folder) = (Vec::new(), BTreeMap::<String, Vec<_>>::new());
    for (id, file) in look.await? {
        match apply && file.outcome == Restoral::Restored {
            true => by_folder.entry(folder_of(&file.name).into()).or_default().push((id, file)),
            false => all.push(file),
        }
    }
    let documents = std::sync::Arc::new(if by_folder.is_empty() { HashSet::new() } else { live_names(app).await? });
    for files in by_folder.into_values() {
        let (ids, documents) = (Vec::from_iter(files.iter().map(|it| it.0)), documents.clone());
        let restore = app.attachments.change(false, move |changes, _| {
            let paths = ids.into_iter().map(|id| changes.restore_among(id, |path| documents.contains(path)));
            Ok(Vec::from_iter(paths.map(|it| it.map_err(Problem::from))))
        });
        let paths = restore.await.unwrap_or_else(|problem| vec![Err(problem); files.len()]);
        all.extend(files.into_iter().zip(paths).map(|((_, file), path)| match path {
            Ok(name) => RestoredDocument { name, ..file },
            Err(problem) if problem.code == Code::NoSuchFile => RestoredDocument { outcome: Restoral::Changed, ..file },
            Err(problem) => RestoredDocument { outcome: Restoral::Failed, detail: Some(problem.detail), ..file },
        }));
    }
    Ok(all)
}
