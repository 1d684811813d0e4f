//! The fleet, as this peer knows it.

use super::{Answer, App, cleanup};
use axum::{Json, extract::State};
use driftline_node::engine::NodeView;
use driftline_node::hex;
use driftline_node::schema;
use driftline_protocol::identity::{Profile, Release};
use driftline_protocol::ledger::{self, EpochKind, Ledger, Standing};
use driftline_protocol::wait::Work;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use utoipa::ToSchema;

/// About what a kept marker takes, in memory or on disk.
const MARKER_BYTES: u64 = 12;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Fleet {
    /// Tells this fleet from any other.
    pub id: String,
    pub epoch: u64,
    pub checkpoint: u64,
    pub stable: u64,
    /// What this peer speaks. It syncs only with members that speak the same.
    pub wire_format: u8,
    /// The removed, retired and revoked too.
    pub members: Vec<Member>,
    pub sites: Vec<Site>,
    /// This peer's own.
    pub links: Vec<Link>,
    pub traffic: Traffic,
    /// The longest silent first.
    pub blockers: Vec<Blocker>,
    /// What this peer keeps until cleanup goes on.
    pub cost: Cost,
    pub history: Vec<Epoch>,
    pub council: Council,
    pub policy: Policy,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub name: String,
    pub site: String,
    pub key: String,
    /// Where every site can dial it.
    pub address: Option<String>,
    /// Where peers on its own network can.
    pub local_address: Option<String>,
    pub up_kbit: u32,
    pub down_kbit: u32,
    #[schema(schema_with = schema::one_of::<Standing>)]
    pub standing: Standing,
    pub operator: bool,
    pub read_only: bool,
    /// It holds only some folders.
    pub partial: bool,
    pub voter: bool,
    pub acked: u64,
    pub in_contact: bool,
    pub last_contact: Option<u64>,
    /// What this peer last saw it speak, if it has ever met it. A higher one is a later version.
    pub wire_format: Option<u8>,
    /// Of its program, as it last told the council. None if it is older than 0.10.0, or now speaks another wire format.
    pub version: Option<String>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Site {
    pub name: String,
    pub members: usize,
    pub in_contact: usize,
    pub blockers: usize,
    pub last_contact: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Link {
    pub name: String,
    pub site: String,
    /// Within this site.
    pub local: bool,
    /// Towards the best-connected sites.
    pub upward: bool,
    pub alive: bool,
    pub rtt_ms: u64,
    pub rate_kbit: u32,
    pub queued_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Since the start.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Of what was sent to other sites.
    pub by_purpose: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Blocker {
    pub name: String,
    pub key: String,
    pub site: String,
    pub acked: u64,
    pub since: u64,
    pub warned: bool,
    /// When the policy would remove it, at the earliest.
    pub removal_at: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Cost {
    pub markers: u64,
    /// An estimate.
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Epoch {
    pub epoch: u64,
    #[schema(schema_with = schema::one_of::<EpochKind>)]
    pub event: EpochKind,
    pub names: Vec<String>,
    /// Of the same members. A name may have passed to another laptop since.
    pub keys: Vec<String>,
    pub by: Option<String>,
    pub reason: String,
    pub at: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Council {
    pub voters: Vec<String>,
    /// The members that an operator chose to vote, if any. One that is away may have no seat yet.
    pub named: Vec<String>,
    pub leader: Option<String>,
    /// The voters that are out of contact, if it cannot decide without them.
    pub waiting_for: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// None leaves every removal to operators.
    pub remove_after_seconds: Option<u32>,
    pub warn_after_seconds: u32,
}

impl From<ledger::Policy> for Policy {
    fn from(policy: ledger::Policy) -> Policy {
        let seconds = |duration: Duration| duration.as_secs().try_into().unwrap_or(u32::MAX);
        Policy {
            remove_after_seconds: policy.remove_after.map(seconds),
            warn_after_seconds: seconds(policy.warn_after),
        }
    }
}

impl From<Policy> for ledger::Policy {
    fn from(policy: Policy) -> ledger::Policy {
        let duration = |seconds: u32| Duration::from_secs(seconds.into());
        ledger::Policy {
            warn_after: duration(policy.warn_after_seconds),
            remove_after: policy.remove_after_seconds.map(duration),
            ..ledger::Policy::default()
        }
    }
}

impl Cost {
    pub(super) fn of(markers: u64) -> Cost {
        Cost { markers, bytes: markers.saturating_mul(MARKER_BYTES) }
    }
}

/// Members, sites, links, and who holds up cleanup
#[utoipa::path(get, path = "/v1/fleet", responses((status = OK, body = Fleet)))]
pub(super) async fn fleet(State(app): State<App>) -> Answer<Fleet> {
    app.engine.glance(|node| Ok(Fleet::of(node, node.ledger()?))).await.map(Json)
}

impl Fleet {
    fn of(node: &NodeView, ledger: &Ledger) -> Fleet {
        let (members, blockers) = (members(node, ledger), blockers(node, ledger));
        let is_waiting = node.waits().iter().any(|(wait, _)| wait.work == Work::Cleanup);
        let history = ledger::history_known_to(ledger, &node.profile.key).map(|epoch| Epoch {
            epoch: epoch.number,
            event: epoch.event,
            names: node.names_of(&epoch.peers),
            keys: epoch.peers.iter().filter_map(|&peer| Some(hex(&ledger.roster().get(peer)?.profile.key.0))).collect(),
            by: epoch.by.map(|by| node.name_of(by)),
            reason: epoch.reason.clone(),
            at: epoch.wall.unix_seconds,
        });
        let named = ledger.pinned_voters().iter().copied();
        Fleet {
            id: format!("{:016x}", ledger.fleet()),
            epoch: ledger.epoch(),
            checkpoint: ledger.newest().index.0,
            stable: ledger.stable().index.0,
            wire_format: driftline_node::WIRE_FORMAT,
            sites: sites(&members, &blockers),
            links: links(node),
            traffic: Traffic::of(node),
            cost: Cost::of(if blockers.is_empty() && !is_waiting {
                0
            } else {
                node.peer.health().markers_in_documents
            }),
            history: history.collect(),
            council: Council {
                voters: node.names_of(ledger.voters()),
                named: node.names_of(&Vec::from_iter(named.filter(|&voter| ledger.roster().is_member(voter)))),
                waiting_for: node.names_of(&cleanup::awaited_voters(node, ledger)),
                leader: ledger.leader().map(|id| node.name_of(id)),
            },
            policy: ledger.policy().into(),
            members,
            blockers,
        }
    }
}

/// Those that have a member, or a laptop that may return.
pub(super) fn sites_of(node: &NodeView, ledger: &Ledger) -> Vec<Site> {
    sites(&members(node, ledger), &[])
}

fn members(node: &NodeView, ledger: &Ledger) -> Vec<Member> {
    let silent: BTreeMap<_, _> =
        ledger.silence().blockers().iter().map(|blocker| (blocker.peer, blocker.since)).collect();
    let members = ledger.roster().iter().filter(|member| !member.is_withheld()).map(|member| {
        let profile = &member.profile;
        let in_contact = node.peer.network().contact().contains(member.id) || profile.key == node.profile.key;
        let last_seen = node.history.last_contact.get(&member.id).or(silent.get(&member.id)).copied();
        Member {
            name: profile.name.clone(),
            site: profile.site.clone(),
            key: hex(&profile.key.0),
            address: profile.address.clone(),
            local_address: profile.local_address.clone(),
            up_kbit: profile.up_kbit,
            down_kbit: profile.down_kbit,
            standing: member.standing,
            operator: member.is_operator(),
            read_only: member.is_reader(),
            partial: !member.holds_all(),
            voter: ledger.voters().contains(&member.id),
            acked: ledger.row(member.id).0,
            in_contact,
            wire_format: node.wire_format_of(&profile.key),
            version: version_of(node, profile).map(|it| it.to_string()),
            last_contact: if in_contact { Some(node.clock.wall()) } else { last_seen }.map(|wall| wall.unix_seconds),
        }
    });
    members.collect()
}

fn blockers(node: &NodeView, ledger: &Ledger) -> Vec<Blocker> {
    let blockers = cleanup::blockers(node, ledger).into_iter().filter_map(|blocker| {
        let (profile, since) = (&ledger.roster().get(blocker.peer)?.profile, blocker.since.unix_seconds);
        Some(Blocker {
            name: profile.name.clone(),
            key: hex(&profile.key.0),
            site: profile.site.clone(),
            acked: blocker.acknowledged.0,
            since,
            warned: blocker.warned,
            removal_at: blocker.removal_at.map(|wall| wall.unix_seconds),
        })
    });
    blockers.collect()
}

fn sites(members: &[Member], blockers: &[Blocker]) -> Vec<Site> {
    let mut sites = BTreeMap::<&str, Site>::new();
    for member in members.iter().filter(|member| !member.standing.is_final()) {
        let site = sites.entry(&member.site).or_insert_with(|| Site { name: member.site.clone(), ..Site::default() });
        site.members += usize::from(member.standing == Standing::Member);
        site.in_contact += usize::from(member.standing == Standing::Member && member.in_contact);
        site.last_contact = site.last_contact.max(member.last_contact);
    }
    for blocker in blockers {
        sites.entry(&blocker.site).and_modify(|site| site.blockers += 1);
    }
    sites.into_values().collect()
}

pub(super) fn links(node: &NodeView) -> Vec<Link> {
    let links = node.peer.network().links(node.clock.now()).into_iter().filter(|link| !link.is_stranger).map(|link| {
        let profile = node.peer.ledger().and_then(|ledger| ledger.roster().by_key(&link.key)).map(|it| &it.profile);
        let traffic = node.traffic_with(&link.key);
        Link {
            name: profile.map_or_else(|| format!("guest {:?}", link.key), |profile| profile.name.clone()),
            site: profile.map(|profile| profile.site.clone()).unwrap_or_default(),
            local: link.local,
            upward: link.upward,
            alive: link.alive,
            rtt_ms: link.rtt.as_millis() as u64,
            rate_kbit: link.rate_kbit,
            queued_bytes: link.queued_bytes,
            sent_bytes: traffic.sent_bytes,
            received_bytes: traffic.received_bytes,
        }
    });
    links.collect()
}

impl Traffic {
    pub(super) fn of(node: &NodeView) -> Traffic {
        let sent = node.peer.network().traffic();
        let by_purpose = [
            ("payload", sent.payload),
            ("resent", sent.resent),
            ("redundant", sent.redundant),
            ("routed", sent.routed),
            ("tree", sent.tree),
            ("keepalive", sent.keepalive),
            ("headers", sent.headers),
        ];
        Traffic {
            sent_bytes: node.traffic.sent_bytes,
            received_bytes: node.traffic.received_bytes,
            by_purpose: by_purpose.map(|(purpose, bytes)| (purpose.into(), bytes)).into(),
        }
    }
}

/// A peer that speaks another wire format cannot have told this one's council.
fn version_of(node: &NodeView, profile: &Profile) -> Option<Release> {
    let is_current = node.wire_format_of(&profile.key).is_none_or(|it| it == driftline_node::WIRE_FORMAT);
    if profile.key == node.profile.key { node.profile.release } else { profile.release.filter(|_| is_current) }
}
