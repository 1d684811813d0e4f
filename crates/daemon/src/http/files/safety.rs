//! What the attachments add to every statement of whether this peer's work is safe.

use super::FileSummary;
use crate::cli::words::{count, list};
use crate::http::App;
use crate::http::losses::{Loss, LossKind};
use crate::http::status::Status;
use crate::http::warnings::{Topic, Warning};
use driftline_attachments::driver::State;
use driftline_attachments::store::Note;
use driftline_attachments::{Blob, Reach as FileReach};
use driftline_protocol::api::Reach;
use std::time::Duration;

/// The status must not wait for a slow disk.
const PATIENCE: Duration = Duration::from_millis(500);
const PATHS_TOLD: usize = 3;

/// The files that are here, and that no other site is known to have. In a fleet of one site, those that no other member has.
pub(super) fn at_stake(State { keeper, sites, members, .. }: &State) -> impl Iterator<Item = Blob> {
    let has_a_keeper = |blob| *members <= 1 || *sites <= 1 && keeper.reach(blob) == Some(FileReach::ThisSite);
    keeper.at_stake().filter(move |&blob| !keeper.catalog().is_only_a_preview(blob) && !has_a_keeper(blob))
}

/// Of the files at stake that `driftline files` does not show as this peer's own.
fn last_copies(state: &State) -> Option<Warning> {
    let (catalog, store) = (state.keeper.catalog(), state.keeper.store());
    let is_own = |blob| catalog.uses(blob).any(|it| store.has_note(blob, Note::Added(it.id)));
    let others = Vec::from_iter(at_stake(state).filter(|&blob| !is_own(blob)));
    let name = |&blob: &Blob| {
        let listed = catalog.uses(blob).next().map(|it| it.path.clone());
        listed.or_else(|| Some(state.keeper.addition_of(blob)?.path)).unwrap_or_else(|| format!("attachments/{blob}"))
    };
    let mut names = Vec::from_iter(others.iter().take(PATHS_TOLD).map(name));
    names.extend((others.len() > PATHS_TOLD).then(|| format!("{} more", others.len() - PATHS_TOLD)));
    let (files, names) = (count(others.len(), "attachment"), list(&names));
    let text = format!(
        "This disk may have the only copy of {files} that others added, or that it no longer lists: {names}. \
         Keep it until another site has fetched them."
    );
    (!others.is_empty()).then_some(Warning { topic: Topic::Carried, text })
}

/// Fills in all that the status says of attachments.
pub(in crate::http) async fn count_in(app: &App, status: &mut Status) {
    let survey =
        app.attachments.survey(|state| (FileSummary::of(state), last_copies(state), state.keeper.ruined().count()));
    let Ok(Some((summary, last_copies, ruined))) = tokio::time::timeout(PATIENCE, survey).await else {
        status.reach_with_files = if app.attachments.may_have_any() { Reach::ThisPeer } else { status.reach };
        return;
    };
    status.reach_with_files = if summary.only_here > 0 || ruined > 0 { Reach::ThisPeer } else { status.reach };
    if ruined > 0 {
        let harm = format!("damage to this disk may have cost {}", count(ruined, "attachment"));
        status.warnings.push(Warning { topic: Topic::Losses, text: format!("There is a problem: {harm}.") });
        status.problem = Some(status.problem.take().map_or(harm.clone(), |other| format!("{other}; also, {harm}")));
        status.losses += ruined;
    }
    status.warnings.extend(last_copies.into_iter().chain(summary.warnings()));
    status.files = Some(summary);
}

/// They are worked out anew each time, and so all have the `number` of the last report that can be dismissed.
pub(in crate::http) async fn losses(app: &App, number: u64) -> Vec<Loss> {
    let detail = "This attachment was added here or by a shipmate, and is damaged or missing on this disk. \
                  No other site is known to have it. It comes back if a peer has it. \
                  Otherwise add it again, or remove it; this report stays until then.";
    let found = app.attachments.survey(move |State { keeper, .. }| {
        Vec::from_iter(keeper.ruined().map(|entry| Loss {
            number,
            at: entry.stamp.at,
            doc: Some(entry.path.clone()),
            kind: LossKind::Attachment,
            id: None,
            text: String::new(),
            detail: detail.into(),
        }))
    });
    found.await.unwrap_or_default()
}
