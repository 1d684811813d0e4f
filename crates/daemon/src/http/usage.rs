//! What the site's link has carried, and the rules for it: a budget, a pause and a schedule.

use super::waits::Wait;
use super::warnings::{Topic, Warning};
use super::{Answer, App, Body};
use crate::cli::words::{bytes, date};
use axum::Json;
use axum::extract::State;
use driftline_node::Code;
use driftline_node::bill::{self, Day, Order, Silence};
use driftline_node::engine::NodeView;
use driftline_protocol::api::Reach;
use driftline_protocol::wait::{Remedy, Work};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::ToSchema;

const UNSAVED: &str = "The link's newest rule holds, but could not be written to this peer's disk. \
    A restart would forget it, until the disk has room or is mended.";

/// Bytes are the whole site's, both ways, with the headers of IP. Days are those of UTC.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    pub today: u64,
    /// Since the plan last renewed.
    pub month: u64,
    /// The most in a month.
    pub budget: Option<u64>,
    /// Those that had any bytes, oldest first.
    pub days: Vec<Period>,
    /// The same, each under its first day.
    pub months: Vec<Period>,
    /// The day of the calendar's month on which the plan renews.
    pub renews_on: u8,
    /// The date on which it next does.
    pub renews: String,
    /// The date on which the budget will be used up at the last week's pace, if that is before then.
    pub runs_out: Option<String>,
    /// The site is in contact once a day at most.
    pub near_budget: bool,
    /// Edits made here go to another site now.
    #[serde(default)]
    #[schema(required)]
    pub in_use: bool,
    /// As the fleet has it. A budget, a schedule or a pause makes a site metered.
    pub metered: bool,
    /// The times of day at which the link may be used, such as `06:00-06:30`, in UTC. Empty for any time.
    pub schedule: Vec<String>,
    /// Why the site sends nothing just now.
    pub silence: Option<Silence>,
    /// When that ends by itself.
    pub silent_until: Option<u64>,
    /// If it lasts, the fleet's policy removes the site's members then or later.
    pub removal_at: Option<u64>,
    /// How things stand, in whole sentences.
    pub summary: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Period {
    /// As in `2027-01-31`.
    pub date: String,
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    /// Null for none. It must be there.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub bytes: Option<u64>,
    /// From 1 to 28. It stays as it is if left out.
    pub renews_on: Option<u8>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    /// Such as `06:00-06:30`, in UTC. Empty for any time.
    pub windows: Vec<String>,
}

/// The site's bytes by day and month, and the rules for its link
#[utoipa::path(get, path = "/v1/usage", responses((status = OK, body = Usage)))]
pub(super) async fn usage(State(app): State<App>) -> Answer<Usage> {
    app.engine.inspect(|node| Ok(Usage::of(node))).await.map(Json)
}

/// Set or remove the site's monthly budget
#[utoipa::path(put, path = "/v1/budget", request_body = Budget, responses((status = OK, body = Usage)))]
pub(super) async fn set_budget(State(app): State<App>, Body(budget): Body<Budget>) -> Answer<Usage> {
    if budget.bytes == Some(0) {
        return Err(Code::Malformed.because("a budget is more than nothing; to send nothing, pause the link"));
    }
    if let Some(day) = budget.renews_on {
        if !(1..=28).contains(&day) {
            return Err(Code::Malformed.because("a plan renews on a day from 1 to 28"));
        }
        app.engine.rule_the_link(Order::RenewsOn(day)).await?;
    }
    obey(&app, Order::Budget(budget.bytes)).await
}

/// Set or remove the times of day at which the site uses its link
#[utoipa::path(put, path = "/v1/schedule", request_body = Schedule, responses((status = OK, body = Usage)))]
pub(super) async fn set_schedule(State(app): State<App>, Body(schedule): Body<Schedule>) -> Answer<Usage> {
    let schedule = bill::Schedule::parse(&schedule.windows).map_err(|why| Code::Malformed.because(why))?;
    obey(&app, Order::Schedule(schedule)).await
}

/// Have the site send nothing to any other
#[utoipa::path(post, path = "/v1/pause", responses((status = OK, body = Usage)))]
pub(super) async fn pause(State(app): State<App>) -> Answer<Usage> {
    obey(&app, Order::Pause).await
}

/// End a pause, or near the budget catch up once more today
#[utoipa::path(post, path = "/v1/resume", responses((status = OK, body = Usage)))]
pub(super) async fn resume(State(app): State<App>) -> Answer<Usage> {
    obey(&app, Order::Resume).await
}

/// Answers once the order is in force. A site that falls silent may first take some seconds to tell the fleet.
async fn obey(app: &App, order: Order) -> Answer<Usage> {
    app.engine.rule_the_link(order).await?;
    let _or_it_is_tried_again = super::bequests::review(app).await;
    app.link_was_ruled.notify_one();
    let once_in_force = |node: &mut NodeView| {
        let is_in_force = node.bill.silence(node.clock.now(), node.clock.wall()) == node.silence;
        Ok(is_in_force.then(|| Usage::of(node)))
    };
    loop {
        match app.engine.inspect(once_in_force).await? {
            Some(usage) => return Ok(Json(usage)),
            None => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

impl Usage {
    fn of(node: &NodeView) -> Usage {
        let (bill, wall) = (node.bill, node.clock.wall());
        let days = Vec::from_iter(bill.days());
        let first_of_month = |day: Day| day.month(bill.renews_on()).start;
        let months = days.chunk_by(|one, next| first_of_month(one.0) == first_of_month(next.0)).map(|days| Period {
            date: first_of_month(days[0].0).to_string(),
            bytes: days.iter().map(|day| day.1).fold(0, u64::saturating_add),
        });
        let outage = outage(node);
        let open = outage.unwrap_or("The link is in use.");
        let summary = match node.silence {
            Some(silence) => format!("The link is silent: {}. {}", cause(node, silence), advice(node, silence)),
            None if bill.is_worth_a_warning(wall) => format!("{open} {}", budget_warning(node)),
            None => open.into(),
        };
        Usage {
            today: days.iter().find(|day| day.0 == Day::of(wall)).map_or(0, |day| day.1),
            month: bill.month_bytes(wall),
            budget: bill.budget(),
            days: days.iter().map(|&(day, bytes)| Period { date: day.to_string(), bytes }).collect(),
            months: months.collect(),
            renews_on: bill.renews_on(),
            renews: bill.month(wall).end.to_string(),
            runs_out: bill.runs_out(wall).map(|day| day.to_string()),
            near_budget: bill.is_near_budget(wall),
            metered: node.peer.network().is_metered(),
            schedule: bill.schedule().windows().iter().map(ToString::to_string).collect(),
            in_use: node.silence.is_none() && outage.is_none(),
            silence: node.silence,
            silent_until: node.silence.and_then(|it| bill.silent_until(it, wall)).map(|until| until.unix_seconds),
            removal_at: removal_at(node),
            summary: if node.has_unsaved_rules { format!("{summary} {UNSAVED}") } else { summary },
        }
    }
}

/// Why no edit would leave the site, whatever its rules.
fn outage(node: &NodeView) -> Option<&'static str> {
    let members = || node.peer.ledger().into_iter().flat_map(|ledger| ledger.roster().members());
    let contact = node.peer.network().contact();
    if node.peer.health().state != driftline_protocol::api::State::Member {
        Some("This laptop is not syncing with the fleet.")
    } else if !members().any(|it| it.profile.site != node.profile.site && contact.contains(it.id)) {
        Some("There is no contact with another site.")
    } else {
        None
    }
}

/// While the site is silent, that is why it has no contact. So it takes the place of each wait for contact with another site.
pub(super) fn explain_silence(node: &NodeView, waits: &mut Vec<Wait>) {
    let Some(silence) = node.silence else { return };
    let roster = node.peer.ledger().map(|ledger| ledger.roster());
    let is_mate =
        |name: &String| roster.and_then(|it| it.by_name(name)).is_some_and(|it| it.profile.site == node.profile.site);
    let is_explained = |wait: &mut Wait| {
        let remedies = [Remedy::Connect, Remedy::ConnectOrRemove, Remedy::ConnectOrRestore, Remedy::ConnectToFleet];
        remedies.contains(&wait.remedy) && (wait.whom.is_empty() || !wait.whom.iter().all(is_mate))
    };
    let mut what = vec![Work::Delivery];
    for work in Vec::from_iter(waits.extract_if(.., is_explained).flat_map(|wait| wait.what)) {
        what.extend((!what.contains(&work)).then_some(work));
    }
    let own = if node.peer.health().reach == Reach::ThisPeer { " Edits made here have yet to leave." } else { "" };
    waits.push(Wait {
        whom: Vec::new(),
        since: node.bill.last_contact().unwrap_or(node.clock.wall()).unix_seconds,
        reason: format!("{}: {}.{own}", super::waits::subject(&what), cause(node, silence)),
        advice: advice(node, silence),
        remedy: Remedy::ConnectToFleet,
        problem: false,
        what,
    });
}

/// While the site is silent for its budget, its wait says as much.
pub(super) fn warning(node: &NodeView) -> Option<Warning> {
    if node.has_unsaved_rules {
        return Some(Warning { topic: Topic::Budget, text: UNSAVED.into() });
    }
    let is_said = matches!(node.silence, Some(Silence::OutOfBudget | Silence::NearBudget));
    let is_due = !is_said && node.bill.is_worth_a_warning(node.clock.wall());
    is_due.then(|| Warning { topic: Topic::Budget, text: budget_warning(node) })
}

fn budget_warning(node: &NodeView) -> String {
    let (bill, wall) = (node.bill, node.clock.wall());
    let outlook = match bill.runs_out(wall) {
        _ if bill.silence_without_pause(node.clock.now(), wall) == Some(Silence::OutOfBudget) => {
            ", which leaves nothing".into()
        }
        _ if bill.is_near_budget(wall) => ", so it is in contact once a day at most".into(),
        Some(day) => format!(", and at this pace will have used all by {day}"),
        None => String::new(),
    };
    format!("This site has used {}{outlook}.", used(node))
}

fn used(node: &NodeView) -> String {
    let (month, budget) = (node.bill.month_bytes(node.clock.wall()), node.bill.budget().unwrap_or(0));
    format!("{} of its budget of {} this month", bytes(month), bytes(budget))
}

fn cause(node: &NodeView, silence: Silence) -> String {
    match silence {
        Silence::Paused => "this site's link is paused".into(),
        Silence::OutOfBudget => format!("this site is out of budget, having used {}", used(node)),
        Silence::NearBudget => format!("this site has used {}, so it catches up only once a day", used(node)),
        Silence::OffSchedule => "it is outside this site's schedule".into(),
    }
}

/// What ends a silence, and when that happens by itself.
fn end_of(node: &NodeView, silence: Silence) -> (String, Option<u64>) {
    let until = node.bill.silent_until(silence, node.clock.wall()).map(|until| until.unix_seconds);
    let ends = match (silence, until.map(date)) {
        (Silence::Paused, _) => match node.bill.silence_without_pause(node.clock.now(), node.clock.wall()) {
            Some(next @ (Silence::OutOfBudget | Silence::OffSchedule)) => {
                format!(
                    "It stays silent even after `driftline resume`, as {}. {}",
                    cause(node, next),
                    end_of(node, next).0
                )
            }
            _ => "It goes on after `driftline resume`.".into(),
        },
        (_, None) => "It tries every quarter of an hour, and at once after `driftline resume`.".into(),
        (Silence::OutOfBudget, Some(at)) => format!("It goes on at {at}, or once `driftline budget` allows more."),
        (Silence::NearBudget, Some(at)) => format!("It goes on at {at}, or once after `driftline resume`."),
        (Silence::OffSchedule, Some(at)) => format!("It goes on at {at}, or after `driftline schedule none`."),
    };
    (ends, until)
}

fn advice(node: &NodeView, silence: Silence) -> String {
    let (ends, until) = end_of(node, silence);
    let is_worth_saying = |at: &u64| silence == Silence::OutOfBudget || until.is_none_or(|until| *at <= until);
    let removal = removal_at(node).filter(is_worth_saying).map_or(String::new(), |at| {
        format!(
            " If the silence lasts, this site's members are removed on {} or later, and then return by themselves.",
            date(at)
        )
    });
    format!("You can go on writing. {ends}{removal}")
}

fn removal_at(node: &NodeView) -> Option<u64> {
    let ledger = node.silence.and(node.peer.ledger())?;
    ledger.roster().by_key(&node.profile.key).filter(|me| me.is_member())?;
    let since = node.bill.last_contact().unwrap_or(ledger.wall());
    Some(since.unix_seconds.saturating_add(ledger.policy().remove_after?.as_secs()))
}
