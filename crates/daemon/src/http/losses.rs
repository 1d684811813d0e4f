//! What damage to this peer's disk has cost.

use super::{Answer, App, Body};
use crate::cli::words::count;
use axum::Json;
use axum::extract::State;
use driftline_protocol::api::{self, Lost, Request};
use driftline_protocol::naming::pinned;
use driftline_protocol::{Inspector, wording_of};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// Rises from one to the next.
    pub number: u64,
    /// When it was found.
    pub at: u64,
    /// None if it may be any document, or if the name is lost too.
    pub doc: Option<String>,
    pub kind: LossKind,
    /// For an `edit`, the client's id for it.
    pub id: Option<String>,
    /// For `text`, `given-up` and `emptied`, what could be read. For `doubled` and `maybe-doubled`, the text of the edit.
    /// For `undeleted`, the text that is back.
    pub text: String,
    /// What it means, in words.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum LossKind {
    Unknown,
    Edit,
    Text,
    GivenUp,
    Records,
    Doubled,
    MaybeDoubled,
    Undeleted,
    Differed,
    Emptied,
    /// Its `doc` is the attachment's path, and its `at` when that was added. It cannot be dismissed.
    Attachment,
}

impl Loss {
    fn with_text(loss: api::Loss, peer: &mut Inspector) -> Loss {
        let Some(identity) = loss.doc.clone() else { return Loss::of(loss) };
        let (doc, loss) = (&pinned(&identity), api::Loss { doc: Some(peer.name_of(&identity)), ..loss });
        let both = match loss.what {
            Lost::Doubled(both) => both,
            Lost::MaybeDoubled(ids) => [ids; 2],
            _ => {
                let loss = Loss::of(loss);
                return Loss { text: wording_of(&identity, loss.text), ..loss };
            }
        };
        let all = Vec::from_iter(peer.peek(doc).unwrap_or_default().chars());
        let text_of = |ids| peer.stretches_of(doc, ids).into_iter().filter_map(|it| all.get(it)).flatten().collect();
        let [one, other]: [String; 2] = both.map(text_of);
        Loss { text: if one.is_empty() { other } else { one }, ..Loss::of(loss) }
    }

    fn of(api::Loss { number, at, doc, what }: api::Loss) -> Loss {
        let (kind, id, text) = match what {
            Lost::Unknown => (LossKind::Unknown, None, String::new()),
            Lost::Edit { id, .. } => (LossKind::Edit, Some(id), String::new()),
            Lost::Text(text) => (LossKind::Text, None, text),
            Lost::GivenUp(text) => (LossKind::GivenUp, None, text),
            Lost::Records => (LossKind::Records, None, String::new()),
            Lost::Doubled(_) => (LossKind::Doubled, None, String::new()),
            Lost::MaybeDoubled(_) => (LossKind::MaybeDoubled, None, String::new()),
            Lost::Differed(text) => (LossKind::Differed, None, text),
            Lost::Emptied(text) => (LossKind::Emptied, None, text),
            Lost::Undeleted(text) => (LossKind::Undeleted, None, text),
        };
        let detail = match kind {
            LossKind::Unknown => "Recent edits were damaged on this disk. Those that no other peer had are lost.",
            LossKind::Edit => {
                "Saved here, and then damaged. It comes back if another peer has it; if not, enter it again."
            }
            LossKind::Text => {
                "A disk, here or elsewhere, was damaged or lost. Some of this text may not be in the document. \
                 Look there before you enter it again: what a write-off took is put back by itself where that is safe."
            }
            LossKind::GivenUp => "An operator gave this document up, as it was damaged. This is what it read here.",
            LossKind::Emptied => {
                "The trash was emptied of this document while it was in use here. This is what it read here. Enter again \
                 whatever is still needed."
            }
            LossKind::Attachment => unreachable!("the core knows of none"),
            LossKind::Records => "Some receipts or reports were damaged. No edit is lost.",
            LossKind::Doubled => "The same edit was saved twice under one id. If one was a retry, delete one copy.",
            LossKind::MaybeDoubled => {
                "This was sent again before the peer knew that its disk was old. If it stands twice, delete one copy."
            }
            LossKind::Differed => {
                "Another peer had a different text for the same edits, as after a virtual machine is reverted. This is \
                 what it read here. Enter again whatever the others lack."
            }
            LossKind::Undeleted => {
                "A disk, here or elsewhere, was damaged or lost. This text had been deleted, and came back."
            }
        };
        Loss { number, at: at.unix_seconds, doc, kind, id, text, detail: detail.into() }
    }
}

pub(super) const HARM: &str = "damage to a disk, or an emptying of the trash, may have cost edits";

/// For [`Status::problem`](super::status::Status::problem).
pub(super) fn problem(losses: usize) -> Option<String> {
    let reports = count(losses, "report");
    (losses > 0).then(|| format!("{HARM}; read the {reports} with `driftline losses`"))
}

/// What damage has cost this peer, oldest first
#[utoipa::path(get, path = "/v1/losses", responses((status = OK, body = [Loss])))]
pub(super) async fn losses(State(app): State<App>) -> Answer<Vec<Loss>> {
    let losses = app.engine.inspect(|node| {
        let losses = Vec::from_iter(node.peer.losses().cloned());
        Ok(Vec::from_iter(losses.into_iter().map(|loss| Loss::with_text(loss, &mut node.peer))))
    });
    let mut losses = losses.await?;
    losses.extend(super::files::safety::losses(&app, losses.last().map_or(0, |it| it.number)).await);
    Ok(Json(losses))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Dismissal {
    /// The number of the last one that has been read.
    pub through: u64,
}

/// Drop the reports of losses, and any text in them
#[utoipa::path(post, path = "/v1/losses/dismiss", request_body = Dismissal, responses((status = OK, body = Dismissal)))]
pub(super) async fn dismiss(State(app): State<App>, Body(it): Body<Dismissal>) -> Answer<Dismissal> {
    app.engine.request(Request::Dismiss { through: it.through }).await.map(|_| Json(it))
}
