//! Prometheus metrics, read from the peer at each scrape.

use super::fleet::{self, Link, Site, Traffic};
use super::warnings::Topic;
use super::{App, cleanup, status::Status};
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use driftline_node::engine::NodeView;
use driftline_node::problem::Problem;
use driftline_protocol::api::Reach;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

type Label = [(&'static str, String); 1];

/// Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
pub(super) async fn metrics(State(app): State<App>) -> Result<impl IntoResponse, Problem> {
    let mut text = String::new();
    let mut status = app.engine.glance(|node| Ok(Status::of(node, false))).await?;
    super::files::safety::count_in(&app, &mut status).await;
    let registry = app.engine.glance(|node| Ok(gather(node, status))).await?;
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

fn gather(node: &mut NodeView, status: Status) -> Registry {
    let (traffic, links) = (Traffic::of(node), fleet::links(node));
    let blockers = node.peer.ledger().map(|ledger| cleanup::blockers(node, ledger)).unwrap_or_default();
    // The ledger's own count is as of its last entry, and stands still while there is no council.
    let blocked_seconds = blockers.first().map_or(0, |it| {
        node.clock.wall().unix_seconds.saturating_sub(it.since.unix_seconds).max(it.silent_for.as_secs())
    });
    let has_last_copy = status.warnings.iter().any(|it| matches!(it.topic, Topic::LastCopy | Topic::Carried));
    let has_unsent = status.reach_with_files == Reach::ThisPeer || has_last_copy;
    let mut registry = Registry::with_prefix("driftline");
    for (name, help, value) in [
        ("problem", "Whether status names a problem", status.problem.is_some().into()),
        ("confirmed", "Whether this peer has caught up since its start", status.confirmed.into()),
        ("unsent", "Whether an edit or a file made or carried here has yet to reach another site", has_unsent.into()),
        ("epoch", "The newest epoch", status.epoch),
        ("checkpoint", "The newest checkpoint", status.checkpoint),
        ("held_checkpoint", "The newest checkpoint that this peer holds", status.held),
        ("stable_checkpoint", "The newest checkpoint that every member holds", status.stable),
        ("members", "Members of the fleet", status.member_count as u64),
        ("members_in_contact", "Members that can be reached now", status.in_contact as u64),
        ("blockers", "Members that hold up cleanup", blockers.len() as u64),
        ("blocked_seconds", "How long cleanup has waited", blocked_seconds),
        ("documents", "Documents", status.documents as u64),
        ("documents_behind", "Documents that have yet to catch up", status.catch_up.map_or(0, |it| it.left as u64)),
        ("documents_damaged", "Documents that are being fetched again", status.damaged.len() as u64),
        ("conflicts", "Passages that nobody has settled", status.conflicts as u64),
        ("collisions", "Crossed renames and deletions that nobody has settled", status.collisions as u64),
        ("markers", "Deleted characters that are still kept", status.markers),
        ("stranded_edits", "Edits that wait to be issued again", status.stranded as u64),
        ("heap_bytes", "The heap of this process", status.heap_bytes as u64),
        ("disk_bytes", "The space that this peer's data takes", status.disk_bytes),
        ("connections", "QUIC connections", node.connections as u64),
        ("live_sockets", "WebSockets", node.subscribers as u64),
        ("uptime_seconds", "Time since the start", status.uptime_seconds),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("saved_edits", "Edits answered as saved", node.saved_edits),
        ("disk_failures", "Times that the disk failed or was full", node.disk_failures),
        ("sent_bytes", "Sent to other sites, with headers", traffic.sent_bytes),
        ("received_bytes", "Received from other sites, with headers", traffic.received_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let by_link = |value: fn(&Link) -> u64| gauges("peer", links.iter().map(|link| (link.name.clone(), value(link))));
    let state = format!("{:?}", status.state).to_lowercase();
    let events = node.peer.health().counts.into_iter().map(|(event, count)| (event.into(), count));
    registry.register("state", "This peer's state", gauges("state", [(state, 1)]));
    let sites = node.peer.ledger().map(|ledger| fleet::sites_of(node, ledger)).unwrap_or_default();
    let by_site =
        |value: &dyn Fn(&Site) -> u64| gauges("site", sites.iter().map(|site| (site.name.clone(), value(site))));
    // Of a site that this run has never heard, it knows only that.
    let silence = |site: &Site| match site.last_contact {
        _ if site.in_contact > 0 => 0,
        Some(heard) => status.now.saturating_sub(heard),
        None => status.uptime_seconds,
    };
    registry.register(
        "site_in_contact",
        "Whether a member there can be reached",
        by_site(&|it| (it.in_contact > 0).into()),
    );
    registry.register("site_silent_seconds", "For how long, at least, none could be", by_site(&silence));
    registry.register("link_alive", "Whether the neighbour answers", by_link(|link| link.alive.into()));
    registry.register("link_rate_kbit", "The rate that a link is paced at", by_link(|link| link.rate_kbit.into()));
    registry.register("link_queued_bytes", "What waits to be sent on a link", by_link(|link| link.queued_bytes));
    registry.register(
        "between_sites_bytes",
        "Offered to other sites, in reach or not",
        counters("purpose", traffic.by_purpose),
    );
    registry.register("events", "How often each rare path of the protocol has run", counters("event", events));
    registry
}

fn gauges(label: &'static str, values: impl IntoIterator<Item = (String, u64)>) -> Family<Label, Gauge> {
    let family = Family::<Label, Gauge>::default();
    for (name, value) in values {
        family.get_or_create(&[(label, name)]).set(value as i64);
    }
    family
}

fn counters(label: &'static str, values: impl IntoIterator<Item = (String, u64)>) -> Family<Label, Counter> {
    let family = Family::<Label, Counter>::default();
    for (name, value) in values {
        family.get_or_create(&[(label, name)]).inc_by(value);
    }
    family
}
