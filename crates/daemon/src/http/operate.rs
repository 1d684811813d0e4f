//! What operators ask of the council. It is the ledger that judges who may ask, not this.

use super::fleet::{Cost, Policy};
use super::orders::Order;
use super::waits::waits;
use super::whom::{self, Whom};
use super::{Answer, App, Body, cleanup};
use crate::cli::words::list;
use axum::Json;
use axum::extract::{Query, State};
use driftline_node::engine::NodeView;
use driftline_node::problem::{Code, Problem};
use driftline_node::random;
use driftline_protocol::api::State as PeerState;
use driftline_protocol::identity::{Invitation, PeerId, looks_like_a_key};
use driftline_protocol::ledger::Rights;
use driftline_protocol::ledger::{Denial, EpochKind, Ledger, Motion};
use driftline_protocol::wait::{Remedy, Work};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use utoipa::{IntoParams, ToSchema};

/// Between tries at an order, while this peer itself is failing.
const RETRY_AFTER: Duration = Duration::from_secs(2);
const WAIT_SECONDS: u32 = 60;
/// A restoration first listens for a minute and a half, so the usual wait would always give it up.
const RESTORE_WAIT_SECONDS: u32 = 180;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wait {
    /// How many seconds to wait for the council; 60 if left out, or 180 for a restoration.
    wait: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Agreed {}

pub(super) async fn submit(app: &App, wait: Wait, motion: Motion) -> Answer<Agreed> {
    ask(app, wait, app.engine.submit(motion), "though it may still agree").await.map(|()| Json(Agreed {}))
}

/// The `outlook` is what it means for the operator if no answer comes.
pub(super) async fn ask<T>(
    app: &App,
    Wait { wait }: Wait,
    decision: impl Future<Output = Result<T, Problem>>,
    outlook: &str,
) -> Result<T, Problem> {
    let seconds = wait.unwrap_or(WAIT_SECONDS);
    let mut decision = std::pin::pin!(decision);
    if let Ok(decision) = tokio::time::timeout(Duration::from_secs(seconds.into()), &mut decision).await {
        return decision;
    }
    let waits = app.engine.inspect(|node| Ok(waits(node))).await.unwrap_or_default();
    let why = waits.iter().find(|wait| wait.what.contains(&Work::Motion) || wait.remedy == Remedy::AbandonOneSide);
    let why = why.map_or("ask again".into(), |wait| wait.clause());
    Err(Code::Undecided.because(format!("the council did not answer in {seconds} s, {outlook}; {why}")))
}

/// This peer's ledger may be old. Once it has the answer to a motion that changes nothing, it is not.
/// Returns what is left of the `wait`.
pub(super) async fn catch_up(app: &App, wait: Wait) -> Result<Wait, Problem> {
    let began = Instant::now();
    let nothing = app.engine.submit(no_change());
    ask(app, wait, nothing, "so nothing is changed, and you must ask again").await?;
    Ok(Wait { wait: Some(wait.wait.unwrap_or(WAIT_SECONDS).saturating_sub(began.elapsed().as_secs() as u32)) })
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Invite {
    pub uses: u32,
    pub expires_seconds: u32,
    /// Whether those who join with it are operators.
    pub operator: bool,
    /// Whether they can only read.
    pub read_only: bool,
}

impl Default for Invite {
    fn default() -> Invite {
        Invite { uses: 1, expires_seconds: 7 * 86_400, operator: false, read_only: false }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Invited {
    pub ticket: String,
    pub expires: u64,
    /// The council was out of reach. A newcomer can read while this peer runs, and write once that has reached the council.
    #[serde(default)]
    #[schema(required)]
    pub provisional: bool,
}

/// Returns once this peer has been in contact with most of the voters, and no longer is.
async fn loses_quorum(app: &App) -> Result<(), Problem> {
    for awaited in [true, false] {
        while app.engine.glance(|node| Ok(node.peer.network().has_quorum())).await? != awaited {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    Ok(())
}

/// Make a ticket with which to join
#[utoipa::path(
    post, path = "/v1/fleet/invite", params(Wait), request_body = Invite, responses((status = OK, body = Invited))
)]
pub(super) async fn invite(
    State(app): State<App>,
    Query(wait): Query<Wait>,
    Body(it): Body<Invite>,
) -> Answer<Invited> {
    let rights = match (it.operator, it.read_only) {
        (true, true) => return Err(Code::Malformed.because("an operator cannot be read-only")),
        (true, false) => Rights::Operate,
        (false, true) => Rights::Read,
        (false, false) => Rights::Write,
    };
    let (invitation, expires) = (Invitation(random()), Duration::from_secs(it.expires_seconds.into()));
    // The council is not asked for a ticket that could name nobody to dial.
    let now = app.engine.inspect(move |node| node.ticket(invitation).map(|_| node.clock.wall())).await?;
    let Invite { uses, .. } = it;
    let engine = &app.engine;
    let issue = |invitation: Invitation| async move {
        let motion = Motion::Invite { ticket: invitation.into(), uses, asked: now, expires, rights };
        engine.submit(motion).await.map(|()| invitation)
    };
    let issued = async {
        let mut invitation = invitation;
        loop {
            // One that the council may have heard of cannot become this peer's own. Nobody is ever given its secret.
            tokio::select! {
                issued = issue(invitation) => return issued,
                lost = loses_quorum(&app) => invitation = lost.map(|()| Invitation(random()))?,
            }
        }
    };
    let invitation = ask(&app, wait, issued, "so there is no ticket").await?;
    let ticket = app.engine.inspect(move |node| node.ticket(invitation)).await?;
    let (provisional, ticket) = (ticket.inviter.is_some(), ticket.to_string());
    Ok(Json(Invited { ticket, provisional, expires: now.unix_seconds + expires.as_secs() }))
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Expel {
    /// Or keys.
    pub names: Vec<String>,
    /// Everyone at these.
    pub sites: Vec<String>,
    pub reason: String,
    /// Only say what it would do.
    pub preview: bool,
    /// Also those who joined by their tickets, and by the tickets of those.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub with_invited: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Expelled {
    pub names: Vec<String>,
    pub epoch: u64,
    /// An estimate, for this peer.
    pub frees: Cost,
    pub still_blocking: Vec<String>,
    /// Those who stay in the fleet, and whom `with_invited` would take too.
    #[serde(default)]
    #[schema(required)]
    pub invited: Vec<String>,
    /// In a preview: why it cannot be done now, in a sentence.
    pub obstacle: Option<String>,
    /// For a revocation, or the end of a laptop that holds revoked edits: which edits go with it, in whole sentences.
    pub takes_out: Option<String>,
}

/// Stop waiting for members. They return by themselves when next in contact
#[utoipa::path(
    post, path = "/v1/fleet/remove", params(Wait), request_body = Expel, responses((status = OK, body = Expelled))
)]
pub(super) async fn remove(
    State(app): State<App>,
    Query(wait): Query<Wait>,
    Body(it): Body<Expel>,
) -> Answer<Expelled> {
    expel(app, wait, it, EpochKind::Removed).await
}

/// Free the names of broken or sold laptops. Their keys never return, but their edits are still carried home
#[utoipa::path(
    post, path = "/v1/fleet/retire", params(Wait), request_body = Expel, responses((status = OK, body = Expelled))
)]
pub(super) async fn retire(
    State(app): State<App>,
    Query(wait): Query<Wait>,
    Body(it): Body<Expel>,
) -> Answer<Expelled> {
    expel(app, wait, it, EpochKind::Retired).await
}

/// Shut the keys of stolen laptops out for good, with whatever they wrote that no checkpoint holds
#[utoipa::path(
    post, path = "/v1/fleet/revoke", params(Wait), request_body = Expel, responses((status = OK, body = Expelled))
)]
pub(super) async fn revoke(
    State(app): State<App>,
    Query(wait): Query<Wait>,
    Body(it): Body<Expel>,
) -> Answer<Expelled> {
    expel(app, wait, it, EpochKind::Revoked).await
}

async fn expel(app: App, wait: Wait, it: Expel, event: EpochKind) -> Answer<Expelled> {
    let Expel { names, sites, reason, preview, with_invited } = it;
    let whom = Whom { names, sites, event };
    let look = app.engine.inspect(move |node| {
        let ledger = node.ledger()?;
        let peers = whom.find(ledger.roster(), None)?;
        let all = whom::widened(ledger, node.peer.me(), &peers, with_invited);
        let foreseen = foresee(node, ledger, &all, event);
        let (names, epoch) = (foreseen.names.clone(), Some(ledger.epoch()));
        let last_copies = (event != EpochKind::Removed).then(|| super::revoked::last_copies(node, &all)).flatten();
        Ok((Order { whom, peers, names, with_invited, reason, epoch }, foreseen, last_copies))
    });
    let (order, foreseen, last_copies) = look.await?;
    let only = last_copies.as_ref().map(|it| format!("No other laptop has {}", it.edits));
    // A stolen laptop must be shut out, whatever it holds.
    let refusal =
        only.as_ref().filter(|_| event == EpochKind::Retired && last_copies.is_some_and(|it| it.can_be_saved));
    let refusal =
        refusal.map(|only| format!("{only}. First bring them back or leave them out, with `driftline revoked-edits`."));
    let with_the_loss = |it: Expelled| {
        let loss = only.iter().map(|only| format!("{only}, so they cannot be brought back afterwards."));
        let sentences = Vec::from_iter(it.takes_out.iter().cloned().chain(loss));
        Json(Expelled { takes_out: (!sentences.is_empty()).then(|| sentences.join(" ")), ..it })
    };
    match (preview, refusal) {
        (true, None) => return Ok(with_the_loss(foreseen)),
        (true, obstacle) => return Ok(Json(Expelled { obstacle, ..foreseen })),
        (false, Some(refusal)) => return Err(Code::Denied.because(refusal)),
        (false, None) => {}
    }
    let unsaved = |error| Code::DiskFailed.because(format!("nothing is changed, and you must ask again; {error:#}"));
    let outlook = "though it may still agree: this peer goes on asking, and `driftline status` shows the order";
    if let Some(earlier) = app.orders.accept(&order).await.map_err(unsaved)? {
        return ask(&app, wait, put_to_council(&app, &earlier, true), outlook).await.map(with_the_loss);
    }
    let (tell, told) = oneshot::channel();
    tokio::spawn(pursue(app.clone(), order, Some(tell)));
    let decision = async { told.await.unwrap_or_else(|_| Err(Code::Undecided.because("this peer is stopping"))) };
    ask(&app, wait, decision, outlook).await.map(with_the_loss)
}

/// Asks until the order is decided. Its request, if that lasts, is told how the first try ended.
pub(super) async fn pursue(app: App, order: Order, mut request: Option<oneshot::Sender<Result<Expelled, Problem>>>) {
    loop {
        let outcome = put_to_council(&app, &order, request.is_none()).await;
        let waiting = request.take().filter(|request| !request.is_closed());
        let mut refusal = outcome.as_ref().err().filter(|problem| problem.status < 500);
        if waiting.is_none()
            && refusal == Some(&Code::Denied.because(Denial::NotMember))
            && !is_out_for_good(&app).await
        {
            // A removed peer returns by itself.
            refusal = None;
        }
        let is_decided = outcome.is_ok() || refusal.is_some();
        if is_decided {
            let now = app.engine.glance(|node| Ok(node.clock.wall().unix_seconds)).await.unwrap_or(u64::MAX);
            let untold = refusal.filter(|_| waiting.is_none()).map(|problem| (problem.detail.clone(), now));
            app.orders.close(order.clone(), untold).await;
        }
        if let Some(waiting) = waiting {
            let _ = waiting.send(outcome);
        }
        if is_decided {
            return;
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn is_out_for_good(app: &App) -> bool {
    let look = app.engine.glance(|node| Ok(node.peer.state()));
    matches!(look.await, Ok(PeerState::Retired | PeerState::Revoked))
}

async fn put_to_council(app: &App, order: &Order, was_tried: bool) -> Result<Expelled, Problem> {
    let Order { whom, peers, with_invited, reason, .. } = order.clone();
    let event = whom.event;
    // Once this is decided, the ledger here is up to date, and the council hears no earlier try.
    if was_tried || !whom.are_all_keys() {
        app.engine.submit(no_change()).await?;
    }
    let tried = was_tried.then(|| order.clone());
    let look = app.engine.inspect(move |node| {
        let ledger = node.ledger()?;
        // An earlier try may have been agreed, after which the words mean nobody, or an heir.
        if !whom.is_done_for_good(ledger.roster(), &peers) {
            whom.find(ledger.roster(), Some(&peers))?;
        }
        let peers = whom::widened(ledger, node.peer.me(), &peers, with_invited);
        let is_due = |&peer: &PeerId| !tried.as_ref().is_some_and(|it| it.has_removed(ledger, node.peer.me(), peer));
        Ok((foresee(node, ledger, &peers, event), Vec::from_iter(peers.iter().copied().filter(is_due)), peers))
    });
    let (expelled, due, peers) = look.await?;
    app.engine.submit(motion(event, due, reason)).await?;
    let after = app.engine.inspect(move |node| {
        let ledger = node.ledger()?;
        Ok((ledger.epoch(), node.names_of(&whom::invited_by(ledger, node.peer.me(), &peers))))
    });
    let (epoch, invited) = after.await?;
    if with_invited && !invited.is_empty() {
        // These joined while the council was deciding.
        return Box::pin(put_to_council(app, order, false)).await;
    }
    Ok(Expelled { epoch, obstacle: None, invited, ..expelled })
}

fn motion(event: EpochKind, peers: Vec<PeerId>, reason: String) -> Motion {
    match event {
        EpochKind::Revoked => Motion::Revoke { peers, reason },
        EpochKind::Retired => Motion::Retire { peers, reason },
        _ => Motion::Remove { peers, reason },
    }
}

fn no_change() -> Motion {
    Motion::Remove { peers: Vec::new(), reason: String::new() }
}

/// Markers have piled up since the first blocker fell silent, and cleanup would go on until the first that remains.
fn foresee(node: &NodeView, ledger: &Ledger, peers: &[PeerId], event: EpochKind) -> Expelled {
    let blockers = cleanup::blockers(node, ledger);
    let remaining: Vec<_> = blockers.iter().filter(|blocker| !peers.contains(&blocker.peer)).collect();
    let freed_share = match (blockers.first(), remaining.first()) {
        (None, _) => 0.0,
        (Some(_), None) => 1.0,
        (Some(first), Some(next)) => 1.0 - next.silent_for.div_duration_f64(first.silent_for),
    };
    let awaited = node.names_of(&cleanup::awaited_voters(node, ledger));
    let obstacle = format!(
        "The order will be kept, and take effect later: the council needs contact with {} to decide it.",
        list(&awaited)
    );
    let refusal = node.peer.me().and_then(|me| motion(event, peers.into(), String::new()).obstacle(ledger, me));
    // A removed operator returns by itself, and its order waits for that.
    let refusal = refusal.filter(|it| *it != Denial::NotMember).map(|it| format!("It would be refused: {it}."));
    Expelled {
        obstacle: refusal.or((!awaited.is_empty()).then_some(obstacle)),
        takes_out: match event {
            EpochKind::Revoked => Some(super::revoked::takes_out(node, ledger, peers)),
            EpochKind::Retired => super::revoked::unheard_revocations(node, ledger, peers),
            _ => None,
        },
        names: node.names_of(peers),
        invited: node.names_of(&whom::invited_by(ledger, node.peer.me(), peers)),
        epoch: ledger.epoch(),
        frees: Cost::of((node.peer.health().markers_in_documents as f64 * freed_share) as u64),
        still_blocking: remaining.iter().map(|blocker| node.name_of(blocker.peer)).collect(),
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Voters {
    /// None leaves the choice to the council.
    pub names: Vec<String>,
}

/// Choose the council's voters
#[utoipa::path(
    put, path = "/v1/fleet/voters", params(Wait), request_body = Voters, responses((status = OK, body = Agreed))
)]
pub(super) async fn set_voters(
    State(app): State<App>,
    Query(wait): Query<Wait>,
    Body(it): Body<Voters>,
) -> Answer<Agreed> {
    let wait = if it.names.iter().all(|name| looks_like_a_key(name)) { wait } else { catch_up(&app, wait).await? };
    let voters = app.engine.inspect(move |node| {
        let roster = node.ledger()?.roster();
        let voter = |name: &String| {
            let id = whom::named(roster, name)?;
            let lacks = || Code::NotHeld.because(format!("{name} holds only some folders, and so cannot vote"));
            roster.get(id).is_none_or(|it| it.holds_all()).then_some(id).ok_or_else(lacks)
        };
        it.names.iter().map(voter).collect()
    });
    let voters = voters.await?;
    submit(&app, wait, Motion::SetVoters(voters)).await
}

/// Ask the council how long a member may be silent
#[utoipa::path(get, path = "/v1/fleet/policy", params(Wait), responses((status = OK, body = Policy)))]
pub(super) async fn policy(State(app): State<App>, Query(wait): Query<Wait>) -> Answer<Policy> {
    catch_up(&app, wait).await?;
    app.engine.inspect(|node| Ok(node.ledger()?.policy().into())).await.map(Json)
}

/// Say how long a member may be silent
#[utoipa::path(
    put, path = "/v1/fleet/policy", params(Wait), request_body = Policy, responses((status = OK, body = Agreed))
)]
pub(super) async fn set_policy(
    State(app): State<App>,
    Query(wait): Query<Wait>,
    Body(it): Body<Policy>,
) -> Answer<Agreed> {
    submit(&app, wait, Motion::SetPolicy(it.into())).await
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    pub reason: String,
}

/// Give up on a council whose majority is lost for good, and begin a new one on this peer
#[utoipa::path(
    post, path = "/v1/fleet/restore", params(Wait), request_body = Restore, responses((status = OK, body = Agreed))
)]
pub(super) async fn restore(
    State(app): State<App>,
    Query(wait): Query<Wait>,
    Body(it): Body<Restore>,
) -> Answer<Agreed> {
    let wait = Wait { wait: wait.wait.or(Some(RESTORE_WAIT_SECONDS)) };
    submit(&app, wait, Motion::Restore { reason: it.reason }).await
}
