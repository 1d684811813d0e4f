//! The edits that a revocation takes out: saying so before and after, and bringing them back.

use super::warnings::{Topic, Warning};
use super::{Answer, App, Body};
use crate::cli::words::{count, list};
use axum::Json;
use axum::extract::State;
use driftline_node::engine::NodeView;
use driftline_node::problem::Code;
use driftline_protocol::api::{self, Request};
use driftline_protocol::change::Index;
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{EpochKind, Ledger};
use driftline_protocol::naming::attachments_of;
use driftline_protocol::selection::TOP;
use driftline_protocol::{revoked_edits, unconfirmed_docs};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::ToSchema;

const MOST_NAMED: usize = 5;

/// One revoked peer's edits to one document, which one member has taken out and kept.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RevokedEdits {
    pub id: String,
    pub doc: String,
    pub author: String,
    /// Its reports have the text.
    pub holder: String,
    /// How many characters they add.
    pub inserted: u64,
    /// How many they delete.
    pub deleted: u64,
    /// An operator wants them back, and the holder has yet to make them.
    pub asked_for: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokedDecision {
    pub ids: Vec<String>,
    /// False leaves them out, and takes them off the list.
    pub bring_back: bool,
}

fn subject(node: &NodeView, identity: &str) -> String {
    match attachments_of(identity) {
        Some(TOP) => "the attachments outside folders".into(),
        Some(folder) => format!("the attachments in {folder}"),
        None => node.peer.name_of(identity),
    }
}

fn listed(node: &mut NodeView) -> Vec<RevokedEdits> {
    let mut all = Vec::from_iter(revoked_edits(&mut node.peer).into_iter().map(|it| RevokedEdits {
        id: format!("{:016x}", it.key),
        doc: subject(node, &it.doc),
        author: node.name_of(it.author),
        holder: node.name_of(it.holder),
        inserted: it.inserted,
        deleted: it.deleted,
        asked_for: it.is_asked_for,
    }));
    all.sort_by(|one, next| (&one.author, &one.doc, &one.holder).cmp(&(&next.author, &next.doc, &next.holder)));
    all
}

/// The edits that revocations have taken out anywhere in the fleet, and that can be brought back
#[utoipa::path(get, path = "/v1/fleet/revoked-edits", responses((status = OK, body = [RevokedEdits])))]
pub(super) async fn revoked(State(app): State<App>) -> Answer<Vec<RevokedEdits>> {
    app.engine.inspect(|node| Ok(listed(node))).await.map(Json)
}

/// Have their holders make some of those edits again, or leave them out. The reply is the list as it is then
#[utoipa::path(
    post, path = "/v1/fleet/revoked-edits", request_body = RevokedDecision,
    responses((status = OK, body = [RevokedEdits]))
)]
pub(super) async fn decide_revoked(
    State(app): State<App>,
    Body(RevokedDecision { ids, bring_back }): Body<RevokedDecision>,
) -> Answer<Vec<RevokedEdits>> {
    let all = app.engine.inspect(|node| Ok(revoked_edits(&mut node.peer))).await?;
    let key_of = |id: &String| match all.iter().find(|it| u64::from_str_radix(id, 16) == Ok(it.key)) {
        None => Err(Code::NotFound.because(format!("{id:?} is not on the list; it may have been decided meanwhile"))),
        Some(it) if it.is_asked_for && !bring_back => {
            Err(Code::Denied.because("those edits have been asked for, and their holder may have made them already"))
        }
        Some(it) => Ok(it.key),
    };
    let keys = ids.iter().map(key_of).collect::<Result<_, _>>()?;
    app.engine.request(Request::DecideRevoked { keys, bring_back }).await?;
    revoked(State(app)).await
}

pub(crate) fn some_of(names: impl IntoIterator<Item = String>) -> String {
    let mut names = Vec::from_iter(BTreeSet::from_iter(names));
    if names.len() > MOST_NAMED {
        let others = names.split_off(MOST_NAMED);
        names.push(count(others.len(), "other"));
    }
    list(&names)
}

/// For an operator, while any of those edits awaits a decision.
pub(super) fn warning(node: &mut NodeView) -> Option<Warning> {
    node.peer.ledger()?.roster().by_key(&node.profile.key).filter(|me| me.is_operator() && me.is_member())?;
    let open = Vec::from_iter(listed(node).into_iter().filter(|it| !it.asked_for));
    let (who, docs) = (some_of(open.iter().map(|it| it.author.clone())), some_of(open.iter().map(|it| it.doc.clone())));
    let text = format!("Revoking {who} took edits out of {docs}. You can bring them back, or leave them out.");
    (!open.is_empty()).then_some(Warning { topic: Topic::RevokedEdits, text })
}

/// For a holder: its disk must not be wiped.
pub(super) fn last_copy_warning(node: &mut NodeView) -> Option<Warning> {
    let me = node.peer.me()?;
    let LastCopies { edits, .. } = last_copies(node, &[me])?;
    let text = format!(
        "Only this laptop has {edits}. Keep it until an operator has decided: `driftline reports` has the text."
    );
    Some(Warning { topic: Topic::LastCopy, text })
}

/// Revoked peers' edits that no laptop will have once some holders are out for good.
pub(super) struct LastCopies {
    /// Whose they are and where, in words.
    pub edits: String,
    /// Some have not been asked for, or else their holder is in contact and about to make them.
    pub can_be_saved: bool,
}

pub(super) fn last_copies(node: &mut NodeView, holders: &[PeerId]) -> Option<LastCopies> {
    let (mut going, staying): (Vec<_>, Vec<_>) =
        revoked_edits(&mut node.peer).into_iter().partition(|it| holders.contains(&it.holder));
    let likeness = |it: &api::RevokedEdits| (it.doc.clone(), it.author, it.inserted, it.deleted);
    let staying = BTreeSet::from_iter(staying.iter().map(likeness));
    going.retain(|it| !staying.contains(&likeness(it)));
    let who = some_of(going.iter().map(|it| node.name_of(it.author)));
    let docs = some_of(going.iter().map(|it| subject(node, &it.doc)));
    let can_be_saved = going.iter().any(|it| !it.is_asked_for || node.peer.network().contact().contains(it.holder));
    (!going.is_empty())
        .then(|| LastCopies { edits: format!("edits by {who} to {docs}, which a revocation took out"), can_be_saved })
}

/// For a retirement. A laptop lists a revoked peer's edits only once it has heard of the revocation, and a retired one never does.
pub(super) fn unheard_revocations(node: &NodeView, ledger: &Ledger, holders: &[PeerId]) -> Option<String> {
    let unheard = |&holder: &PeerId| {
        let heard = ledger.roster().get(holder).map_or(Index(0), |it| it.admitted).max(ledger.row(holder));
        let later = ledger.history().iter().filter(move |it| it.event == EpochKind::Revoked && it.index > heard);
        later.flat_map(|it| &it.peers).map(move |&revoked| (node.name_of(holder), node.name_of(revoked)))
    };
    let (holders, revoked): (BTreeSet<_>, BTreeSet<_>) = holders.iter().flat_map(unheard).unzip();
    let was = if revoked.len() == 1 { "was" } else { "were" };
    (!holders.is_empty()).then(|| {
        format!(
            "{} may not have heard that {} {was} revoked, and may have revoked edits that no other laptop has. \
             Those cannot be brought back afterwards: only its own `driftline reports` has their text.",
            some_of(holders),
            some_of(revoked)
        )
    })
}

/// What revoking these `peers` takes out, as far as this peer can know.
pub(super) fn takes_out(node: &NodeView, ledger: &Ledger, peers: &[PeerId]) -> String {
    let mut text = "Their edits that the fleet has not confirmed are taken out of every document.".to_string();
    let docs = unconfirmed_docs(&node.peer, peers);
    if !docs.is_empty() {
        text += &format!(" This laptop has such edits in {}.", some_of(docs));
    }
    let is_away = |peer| Some(peer) != node.peer.me() && !node.peer.network().contact().contains(peer);
    let sites = BTreeSet::from_iter(peers.iter().filter_map(|&it| Some(&ledger.roster().get(it)?.profile.site)));
    let others = ledger.roster().iter().filter(|it| !it.standing.is_final() && !peers.contains(&it.id));
    let shipmates = others.filter(|it| sites.contains(&it.profile.site) && is_away(it.id));
    let shipmates = Vec::from_iter(shipmates.map(|it| node.name_of(it.id)));
    if !shipmates.is_empty() {
        text += &format!(" Shipmates who are out of contact may have a whole voyage's: {}.", some_of(shipmates));
    } else if peers.iter().any(|&it| is_away(it)) {
        text += " Any member that has met them since their last contact may have more.";
    }
    text + " Operators are told afterwards what went, and can bring it back."
}
