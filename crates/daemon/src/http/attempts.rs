//! Why there is no contact: each address that this peer tries, and what happens there.

use driftline_node::engine::NodeView;
use driftline_node::transport::{Carrier, Outcome};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use utoipa::ToSchema;

/// Of a large fleet's addresses, those tried last.
const MAX_ATTEMPTS: usize = 24;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Attempt {
    /// Who is sought there.
    pub name: String,
    /// `HOST:PORT`.
    pub address: String,
    pub carrier: Carrier,
    /// When it was last tried.
    pub at: u64,
    /// What happened, as a clause.
    pub outcome: String,
}

pub(super) fn attempts(node: &NodeView) -> Vec<Attempt> {
    let members = node.peer.ledger().into_iter().flat_map(|ledger| ledger.roster().members());
    let mut in_contact = members.filter(|member| node.peer.network().contact().contains(member.id));
    let mut attempts = node.attempts();
    if in_contact.any(|member| member.profile.site != node.profile.site) {
        let connected = attempts.iter().filter(|(_, attempt)| attempt.outcome == Outcome::Connected);
        let by_tunnel: Vec<_> = connected.map(|(_, attempt)| attempt.key).collect();
        let explains = |carrier, outcome: &Outcome| carrier == Carrier::Udp || *outcome == Outcome::Connected;
        attempts.retain(|(_, it)| by_tunnel.contains(&it.key) && explains(it.carrier, &it.outcome));
    }
    attempts.sort_by_key(|(_, attempt)| Reverse(attempt.at));
    let latest = attempts.into_iter().take(MAX_ATTEMPTS).map(|(name, attempt)| Attempt {
        name,
        address: attempt.address,
        carrier: attempt.carrier,
        at: node.clock.wall().unix_seconds.saturating_sub(attempt.at.elapsed().as_secs()),
        outcome: attempt.outcome.to_string(),
    });
    let mut attempts: Vec<_> = latest.collect();
    attempts.sort_by_cached_key(|it| (it.name.clone(), it.carrier == Carrier::Tcp, it.address.clone()));
    attempts
}
