//! What became of this peer's edits that did not simply reach the fleet.

use super::{Answer, App};
use axum::Json;
use axum::extract::{Query, State};
use driftline_node::ids::Ids;
use driftline_node::schema;
use driftline_protocol::api::{self, Cause, MovedBy, Outcome};
use driftline_protocol::identity::PeerId;
use driftline_protocol::naming::pinned;
use driftline_protocol::{Inspector, brought_back, wording_of};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::{IntoParams, ToSchema};

/// How many characters of each side a [`Move`] has.
const CONTEXT: usize = 40;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// The client's id for the edit.
    pub id: String,
    pub ids: Ids,
    pub doc: String,
    pub identity: String,
    #[schema(schema_with = schema::one_of::<Outcome>)]
    pub outcome: Outcome,
    /// Why it has a report.
    #[schema(schema_with = schema::one_of::<Cause>)]
    pub cause: Cause,
    /// Only if the outcome is `moved`.
    pub moved: Option<Move>,
    /// It may yet be corrected. That usually ends with the next checkpoint.
    pub provisional: bool,
    /// Whose edit it was, if not this peer's own: a revoked peer's, which this one held and had to drop.
    pub author: Option<String>,
    /// It is `refused` or `absent`, but a peer has since made it again under other ids.
    #[serde(default)]
    #[schema(required)]
    pub brought_back: bool,
    /// What it inserted.
    pub text: String,
    /// Where that stands now, or else the place where it stood, or what it deleted. None once nothing holds that place.
    pub position: Option<usize>,
    /// The character before `position`, by which that place can be found in a later text.
    pub after: Option<Ids>,
    /// The start and end of each part of it that is still in the text.
    pub stretches: Vec<(usize, usize)>,
    /// If it is refused: the parts of `text` that had not been deleted, each with the position that it had then.
    pub remains: Vec<(usize, String)>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Move {
    /// None in a report from before the upgrade.
    #[schema(value_type = Option<String>)]
    pub by: Option<MovedBy>,
    /// The text that now stands just before it.
    pub before: String,
    /// And just after it.
    pub after: String,
}

impl Report {
    fn of(it: api::Report, author: Option<String>, peer: &mut Inspector) -> Report {
        let identity = String::from(pinned(&it.doc));
        let (position, stretches) = (peer.position_of(&it), peer.stretches_of(&identity, it.ids));
        let after = position.and_then(|position| peer.id_at(&identity, position.checked_sub(1)?)).map(Ids);
        let moved = (it.outcome == Outcome::Moved).then(|| {
            let (text, end) = (peer.viewed(&identity), stretches.last().map(|last| last.end).or(position));
            let len = text.map_or(0, |text| text.len());
            let sides = [position.map(|at| at.saturating_sub(CONTEXT)..at), end.map(|at| at..len.min(at + CONTEXT))];
            let [before, after] = sides.map(|side| text?.slice(side?).ok()).map(Option::unwrap_or_default);
            Move { by: it.moved_by, before, after }
        });
        Report {
            provisional: peer.is_provisional(&it),
            id: it.id,
            ids: Ids(it.ids),
            doc: peer.name_of(&it.doc),
            identity,
            outcome: it.outcome,
            cause: it.cause,
            moved,
            author,
            brought_back: false,
            text: wording_of(&it.doc, it.text),
            position,
            after,
            stretches: stretches.iter().map(|it| (it.start, it.end)).collect(),
            remains: it.remains.into_iter().map(|(at, text)| (at, wording_of(&it.doc, text))).collect(),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Which {
    /// Also those of a member's edits that only waited with another's, and kept their place.
    #[serde(default)]
    all: bool,
}

/// What became of this peer's edits after a removal or a restore, and what it dropped of a revoked peer's
#[utoipa::path(get, path = "/v1/reports", params(Which), responses((status = OK, body = [Report])))]
pub(super) async fn reports(State(app): State<App>, Query(Which { all }): Query<Which>) -> Answer<Vec<Report>> {
    let reports = app.engine.inspect(move |node| {
        let mut reports = if all { node.peer.all_reports() } else { node.peer.reports() };
        reports.retain(api::Report::is_for_clients);
        let mut back = BTreeMap::new();
        let reports = reports.into_iter().map(|it| {
            let brought_back = matches!(it.outcome, Outcome::Refused | Outcome::Absent)
                && back.entry(it.doc.clone()).or_insert_with(|| brought_back(&mut node.peer, &it.doc)).touches(it.ids);
            let author = Some(PeerId::author_of(it.ids.start.stream)).filter(|&author| Some(author) != node.peer.me());
            Report { brought_back, ..Report::of(it, author.map(|author| node.name_of(author)), &mut node.peer) }
        });
        Ok(reports.collect())
    });
    reports.await.map(Json)
}
