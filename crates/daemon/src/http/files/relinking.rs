//! Keeping a link on the file that its writer attached, when another site has added another file under the same name.
//!
//! The later file has the path. The author of the other points the links that it has written itself to that file's new name, once.
//! No other peer does, so no link is changed twice. Two replacements of one file are left alone, since a link means either.
//! The two stay rivals, which `status` tells of, while a link is left that may have been meant for the earlier one.

use super::bytes::IN_A_URL;
use super::last_part;
use super::links::{Target, links_in};
use crate::http::App;
use driftline_attachments::catalog::Entry;
use driftline_attachments::driver::State;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Listed;
use driftline_protocol::api::Request;
use driftline_protocol::identity::PeerId;
use driftline_protocol::selection::{Selection, folder_of};
use driftline_text::Splice;
use percent_encoding::utf8_percent_encode;
use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// A link is written just after its file is added, so this also lets that be saved.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// A file that was added here, and has lost its path.
#[derive(Clone)]
struct Outnamed {
    entry: Entry,
    /// The path at which it is listed.
    name: String,
    /// Who added the file that has the path.
    winner: PeerId,
    /// The other listed files with its last part.
    namesakes: Vec<String>,
    /// With those in the trash. A link that may have been meant for one of those is not changed, and is in doubt.
    all_namesakes: Vec<String>,
}

/// What has come of the links to one path.
#[derive(Clone, Copy, Default)]
struct Links {
    any_changed: bool,
    /// One may have been meant for the outnamed file, and still leads to the other.
    any_in_doubt: bool,
}

/// Runs for as long as the peer does.
pub(in crate::http) async fn run(app: App) {
    let mut stirred = app.attachments.follow();
    loop {
        tokio::time::sleep(BETWEEN_LOOKS).await;
        stirred.mark_unchanged();
        let all = app.attachments.glance(outnamed).await;
        let is_done = all.is_empty() || see_to(&app, all.into()).await.is_ok();
        if is_done && stirred.changed().await.is_err() {
            return;
        }
    }
}

fn outnamed(State { keeper, .. }: &State) -> Vec<Outnamed> {
    let catalog = keeper.catalog();
    let strays = LazyCell::new(|| catalog.authors_of_strays(&Selection::ALL));
    let describe = |(name, entry): (String, Entry)| {
        let (winner, last) = (catalog.live().get(&entry.path)?, last_part(&entry.path).to_lowercase());
        // Either file may be about to follow a rename that it has crossed.
        [winner.entry(), &entry].iter().all(|it| !strays.contains(&it.stamp.by)).then_some(())?;
        let is_a_namesake = |it: &&String| **it != entry.path && last_part(it).to_lowercase() == last;
        let namesakes = Vec::from_iter(catalog.live().keys().filter(is_a_namesake).cloned());
        let trashed = catalog.trash().values().map(|it| &it.entry().path).filter(is_a_namesake);
        let all_namesakes = namesakes.iter().chain(trashed).cloned().collect();
        Some(Outnamed { entry, name, winner: winner.added().by, namesakes, all_namesakes })
    };
    keeper.outnamed().into_iter().filter_map(describe).collect()
}

/// What this peer may not change stays a rival, which `status` tells of.
fn is_for_good(problem: &Problem) -> bool {
    matches!(problem.status, 403 | 404) || problem.code == Code::NotHeld
}

async fn see_to(app: &App, all: Arc<[Outnamed]>) -> Result<(), Problem> {
    let mut links = vec![Links::default(); all.len()];
    for doc in app.engine.glance(|node| Ok(Listed::all(&node.peer)?)).await? {
        let is_near = all.iter().any(|it| folder_of(&it.entry.path) == folder_of(&doc.name));
        match relink(app, doc, &all, &mut links).await {
            Err(problem) if is_near && !is_for_good(&problem) => return Err(problem),
            Err(_) => links.iter_mut().for_each(|it| it.any_in_doubt = true),
            Ok(()) => {}
        }
    }
    for (Outnamed { entry, name, .. }, links) in all.iter().cloned().zip(links) {
        if links.any_changed && !links.any_in_doubt {
            // It no longer needs a person, and must not take the path if the other file goes.
            let hash = entry.contents.file.hash();
            let renamed =
                app.attachments.change(false, move |changes, _| Ok(changes.rename(&name, Some(hash), &name)?));
            renamed.await.err().filter(|it| !is_for_good(it)).map_or(Ok(()), Err)?;
        }
        app.attachments.note_relinked(entry).await?;
    }
    Ok(())
}

/// Changes this peer's links in one document, and notes what it has found for each of `all`.
async fn relink(app: &App, doc: Listed, all: &Arc<[Outnamed]>, links: &mut [Links]) -> Result<(), Problem> {
    let (identity, all) = (doc.identity.clone(), all.clone());
    let plan = app.engine.inspect(move |node| {
        let text = node.peer.peek(&doc.identity)?;
        let meant =
            |target: &Target| all.iter().position(|it| target.may_mean(&doc.name, &it.entry.path, &it.namesakes));
        let found = Vec::from_iter(links_in(&doc.name, &text).filter_map(|(at, it)| Some((meant(&it)?, at, it))));
        if found.is_empty() {
            return Ok(None);
        }
        let (base, authors) = node.peer.authors(&doc.identity)?;
        let roster = node.ledger()?.roster();
        let site_of = |peer| Some(&roster.get(peer)?.profile.site).filter(|it| **it != node.profile.site);
        let (mut patches, mut outcomes) = (Vec::new(), Vec::new());
        // The last first, so that none moves another.
        for (at, range, target) in found.into_iter().rev() {
            let Outnamed { entry, name, winner, all_namesakes, .. } = &all[at];
            let patch = patch(&text, range, &target, name);
            let author = author_at(&authors, patch.position);
            if author == node.peer.me() && target.means(&doc.name, &entry.path, all_namesakes) {
                patches.push(patch);
                outcomes.push((at, true));
            } else if !author
                .is_some_and(|it| it == *winner || site_of(it).is_some_and(|it| Some(it) == site_of(*winner)))
            {
                outcomes.push((at, false));
            }
        }
        Ok(Some((base, patches, outcomes)))
    });
    let Some((base, patches, outcomes)) = plan.await? else { return Ok(()) };
    if !patches.is_empty() {
        let id = driftline_node::hex(&driftline_node::random::<12>());
        app.engine.save(Request::Edit { doc: identity.into(), id, base: Some(base), patches }).await?;
    }
    for (at, is_changed) in outcomes {
        *(if is_changed { &mut links[at].any_changed } else { &mut links[at].any_in_doubt }) = true;
    }
    Ok(())
}

fn author_at(runs: &[(PeerId, usize)], mut position: usize) -> Option<PeerId> {
    runs.iter().find(|(_, len)| position.checked_sub(*len).map(|rest| position = rest).is_none()).map(|run| run.0)
}

/// Gives the link in that `range` the last part of `new`.
fn patch(text: &str, range: Range<usize>, target: &Target, new: &str) -> Splice {
    let old = last_part(&text[range.clone()]);
    let inserted = match target {
        Target::Name(_) => last_part(new).to_owned(),
        Target::Path(_) => utf8_percent_encode(last_part(new), IN_A_URL).to_string(),
    };
    let position = text[..range.end - old.len()].chars().count();
    Splice { position, deleted: old.chars().count(), inserted: inserted.as_str().into() }
}
