//! Keeping a link on the file that its writer attached, when another site has added another file under the same name.
//!
//! The later file has the path. The author of the other points the links that it has written itself to that file's new name, once.
//! No other peer does, so no link is changed twice. Two replacements of one file are left alone, since a link means either.

use super::bytes::IN_A_URL;
use super::last_part;
use super::links::{Target, links_in};
use crate::http::App;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Listed;
use driftline_protocol::api::Request;
use driftline_protocol::identity::PeerId;
use driftline_protocol::selection::folder_of;
use driftline_text::Splice;
use percent_encoding::utf8_percent_encode;
use std::ops::Range;
use std::time::Duration;

/// A link is written just after its file is added, so this also lets that be saved.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// Runs for as long as the peer does.
pub(in crate::http) async fn run(app: App) {
    let mut stirred = app.attachments.follow();
    loop {
        tokio::time::sleep(BETWEEN_LOOKS).await;
        stirred.mark_unchanged();
        let mut is_done = true;
        for (name, entry) in app.attachments.glance(|state| state.keeper.outnamed()).await {
            let outcome = async {
                if relink(&app, &entry.path, &name).await? {
                    // It no longer needs a person, and must not take the path if the other file goes.
                    let (hash, name) = (entry.contents.file.hash(), name.clone());
                    app.attachments
                        .change(false, move |changes, _| Ok(changes.rename(&name, Some(hash), &name)?))
                        .await?;
                }
                Ok::<_, Problem>(())
            };
            // What this peer may not change stays a rival, which `status` tells of.
            let is_over =
                outcome.await.err().is_none_or(|it| matches!(it.status, 403 | 404) || it.code == Code::NotHeld);
            is_done &= is_over && app.attachments.note_relinked(entry).await.is_ok();
        }
        if is_done && stirred.changed().await.is_err() {
            return;
        }
    }
}

/// Returns whether any link led to `path`.
async fn relink(app: &App, path: &str, new: &str) -> Result<bool, Problem> {
    let (folder, mut has_linked) = (folder_of(path).into_owned(), false);
    let docs = app.engine.glance(|node| Ok(Listed::all(&node.peer)?)).await?;
    let namesakes = app.attachments.glance(|state| {
        let (catalog, name) = (state.keeper.catalog(), last_part(path).to_lowercase());
        // A link to one in the trash is not to be given to another file.
        let all = catalog.live().keys().chain(catalog.trash().values().map(|it| &it.entry().path));
        Vec::from_iter(all.filter(|it| *it != path && last_part(it).to_lowercase() == name).cloned())
    });
    let namesakes = namesakes.await;
    for Listed { name, identity, .. } in docs.into_iter().filter(|it| folder_of(&it.name) == folder) {
        let (doc, path, new, namesakes) = (identity.clone(), path.to_owned(), new.to_owned(), namesakes.clone());
        let plan = app.engine.inspect(move |node| {
            let text = node.peer.peek(&doc)?;
            let links = Vec::from_iter(links_in(&name, &text).filter(|(_, it)| it.means(&name, &path, &namesakes)));
            if links.is_empty() {
                return Ok(None);
            }
            let (base, authors) = node.peer.authors(&doc)?;
            Ok(Some((base, patches(&text, links, |at| author_at(&authors, at) == node.peer.me(), &new))))
        });
        if let Some((base, patches)) = plan.await?.filter(|(_, patches)| !patches.is_empty()) {
            let id = driftline_node::hex(&driftline_node::random::<12>());
            app.engine.save(Request::Edit { doc: identity.into(), id, base: Some(base), patches }).await?;
            has_linked = true;
        }
    }
    Ok(has_linked)
}

fn author_at(runs: &[(PeerId, usize)], mut position: usize) -> Option<PeerId> {
    runs.iter().find(|(_, len)| position.checked_sub(*len).map(|rest| position = rest).is_none()).map(|run| run.0)
}

/// The last first, so that none moves another.
fn patches(text: &str, links: Vec<(Range<usize>, Target)>, is_ours: impl Fn(usize) -> bool, new: &str) -> Vec<Splice> {
    let splice = |(range, target): (Range<usize>, Target)| {
        let old = last_part(&text[range.clone()]);
        let position = text[..range.end - old.len()].chars().count();
        let inserted = match target {
            Target::Name(_) => last_part(new).to_owned(),
            Target::Path(_) => utf8_percent_encode(last_part(new), IN_A_URL).to_string(),
        };
        is_ours(position).then(|| Splice { position, deleted: old.chars().count(), inserted: inserted.as_str().into() })
    };
    links.into_iter().rev().filter_map(splice).collect()
}
