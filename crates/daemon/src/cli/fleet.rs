//! `members`, and the commands with which operators change the fleet.

use super::words::{ago, bytes, count, date, list, span, table};
use super::{Format, say};
use crate::Client;
use crate::http::fleet::{self, Fleet, Member};
use crate::http::operate::{self, Agreed, Expelled, Invited};
use anyhow::{Context, Result, ensure};
use clap::Args;
use driftline_protocol::ledger::EpochKind;
use driftline_protocol::ledger::Standing;

#[derive(Args)]
pub(super) struct Wait {
    /// How long to wait for the council
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = seconds)]
    pub wait: u32,
}

impl Wait {
    fn path(&self, verb: &str) -> String {
        format!("/v1/fleet/{verb}?wait={}", self.wait)
    }
}

fn seconds(text: &str) -> Result<u32> {
    let span = if text == "0" { Some(jiff::Span::new()) } else { text.parse().ok() };
    let time = span.and_then(|span| span.to_duration(&jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC)).ok());
    time.and_then(|time| time.as_secs().try_into().ok())
        .context("write a time such as 90s, 15m, 12h or 7d, of under 136 years")
}

pub async fn members(peer: &Client, format: Format) -> Result<()> {
    format.print(&peer.get::<Fleet>("/v1/fleet").await?, |fleet| {
        let members = fleet.members.iter().map(|member| {
            let contact = if member.in_contact { "now".into() } else { member.last_contact.map_or("-".into(), ago) };
            let (name, site) = (member.name.clone(), member.site.clone());
            [
                name,
                site,
                role(member),
                contact,
                version(fleet, member),
                member.acked.to_string(),
                hindrance(fleet, member),
            ]
        });
        let history = fleet.history.iter().map(|epoch| {
            let (event, by) = (format!("{:?}", epoch.event).to_lowercase(), epoch.by.clone().unwrap_or("-".into()));
            [epoch.epoch.to_string(), date(epoch.at), event, list(&epoch.names), by, epoch.reason.clone()]
        });
        format!(
            "{}\n{}\nThe newest checkpoint is {}, and everyone holds {}. {}",
            table(["name", "site", "standing", "contact", "version", "acked", "holds up cleanup"], members),
            table(["epoch", "when", "event", "who", "by", "reason"], history),
            fleet.checkpoint,
            fleet.stable,
            policy_in_words(&fleet.policy),
        )
    })
}

fn role(member: &Member) -> String {
    let offices = [
        (member.operator, ", operator"),
        (member.read_only, ", read-only"),
        (member.voter, ", voter"),
        (member.partial, ", some folders"),
    ]
    .map(|(is, name)| if is { name } else { "" });
    match member.standing {
        Standing::Member => format!("member{}", offices.concat()),
        Standing::Removed => "removed".into(),
        Standing::Retired => "retired".into(),
        Standing::Revoked => "revoked".into(),
    }
}

fn version(fleet: &Fleet, member: &Member) -> String {
    let of = |member: &Member| member.wire_format.filter(|_| !member.standing.is_final());
    match of(member) {
        Some(own) if fleet.members.iter().any(|other| of(other) > Some(own)) => {
            format!("{}, must upgrade", member.version.clone().unwrap_or(format!("format {own}")))
        }
        own => member.version.clone().or(own.map(|own| format!("format {own}"))).unwrap_or("-".into()),
    }
}

fn hindrance(fleet: &Fleet, member: &Member) -> String {
    let blocker = fleet.blockers.iter().find(|it| it.name == member.name && member.standing == Standing::Member);
    blocker.map_or(String::new(), |it| format!("since {}{}", date(it.since), if it.warned { ", warned" } else { "" }))
}

#[derive(Args)]
pub struct Invite {
    /// How many peers may join with it
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    uses: u32,
    /// How long it is good for
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = seconds)]
    expires: u32,
    /// Those who join with it are operators
    #[arg(long)]
    // Off, since an operator can remove and revoke any laptop. Use it for a second one at another site, so that the
    // fleet outlives the first. There is no gain to measure. See journal/retiring-and-revoking.md.
    operator: bool,
    /// Those who join with it can read everything, and change nothing
    #[arg(long, conflicts_with = "operator")]
    // Off, since most members write. Use it for visitors and managers. There is no gain to measure. See journal/readers.md.
    read_only: bool,
    #[command(flatten)]
    wait: Wait,
}

pub async fn invite(peer: &Client, Invite { uses, expires, operator, read_only, wait }: Invite) -> Result<()> {
    let invite = operate::Invite { uses, expires_seconds: expires, operator, read_only };
    let Invited { ticket, expires, provisional } = peer.post(&wait.path("invite"), &invite).await?;
    let uses = count(
        uses,
        if operator {
            "operator"
        } else if read_only {
            "reader"
        } else {
            "peer"
        },
    );
    eprintln!("This admits {uses} until {}, with `driftline join TICKET`. Keep it secret.", date(expires));
    if provisional {
        eprintln!(
            "The council is out of reach. While this peer keeps running and is in contact, a newcomer can read at once.\n\
             It can write once this peer has reached the council."
        );
    }
    say(ticket)
}

#[derive(Args)]
pub struct Expel {
    #[arg(value_name = "NAME", required_unless_present = "sites")]
    names: Vec<String>,
    /// Everyone at this site
    #[arg(long = "site", value_name = "SITE")]
    sites: Vec<String>,
    /// Why, for the fleet's history and for those concerned
    #[arg(long, default_value = "", hide_default_value = true)]
    reason: String,
    /// Only say what it would free
    #[arg(long)]
    preview: bool,
    /// Also those who joined by their tickets, and by the tickets of those
    #[arg(long)]
    // Off, since an operator has mostly invited honest members. Use it after a theft, if `--preview` names none of those.
    // There is no gain to measure. See journal/bugs/a-thief-s-guests-outlast-it.md.
    with_invited: bool,
    #[command(flatten)]
    wait: Wait,
}

/// `verb` is "remove", "retire" or "revoke".
pub async fn expel(
    peer: &Client,
    Expel { names, sites, reason, preview, with_invited, wait }: Expel,
    verb: &str,
) -> Result<()> {
    let done: Expelled =
        peer.post(&wait.path(verb), &operate::Expel { names, sites, reason, preview, with_invited }).await?;
    let (who, frees) = (list(&done.names), count(done.frees.markers, "marker"));
    say(match preview {
        true => {
            format!("Nothing has changed. To {verb} {who} would free about {frees} here ({}).", bytes(done.frees.bytes))
        }
        false => format!("The council has {verb}d {who}, in epoch {}. That frees about {frees} here.", done.epoch),
    })?;
    if let Some(edits) = &done.takes_out {
        say(super::words::harmless(&format!("{edits} See `driftline revoked-edits`.")))?;
    }
    if verb == "revoke" && !done.invited.is_empty() {
        say(format!(
            "Invited by {who}, or by those in turn, and still in the fleet: {}. Add --with-invited to revoke them too.",
            list(&done.invited)
        ))?;
    }
    done.obstacle.map_or(Ok(()), say)?;
    match &done.still_blocking[..] {
        [] => Ok(()),
        others => say(format!("Cleanup also waits for {}.", list(others))),
    }
}

#[derive(Args)]
pub struct Voters {
    /// Up to seven, best at different, well-connected sites
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Leave the choice to the council, as at first
    #[arg(long, conflicts_with = "names")]
    auto: bool,
    #[command(flatten)]
    wait: Wait,
}

pub async fn voters(peer: &Client, Voters { names, auto, wait }: Voters) -> Result<()> {
    if auto || !names.is_empty() {
        peer.put::<Agreed>(&wait.path("voters"), &operate::Voters { names }).await?;
        return say("Agreed. Seats change one at a time; `driftline voters` shows who has them.");
    }
    let council = peer.get::<Fleet>("/v1/fleet").await?.council;
    say(format!("Voters: {}. Last known leader: {}.", council.voters.join(", "), list(council.leader.as_slice())))?;
    let awaited = Vec::from_iter(council.named.iter().filter(|name| !council.voters.contains(name)).cloned());
    if !council.named.is_empty() {
        say(format!("An operator named {}.", list(&council.named)))?;
    }
    if !awaited.is_empty() {
        say(format!("Still to take a seat, once in contact and caught up: {}.", list(&awaited)))?;
    }
    Ok(())
}

#[derive(Args)]
pub struct Policy {
    /// Warn of a member that has been silent this long
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    warn_after: Option<u32>,
    /// Remove one that has been silent this long
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    remove_after: Option<u32>,
    /// Leave every removal to operators
    #[arg(long, conflicts_with = "remove_after")]
    // Spares an absent ship the re-anchoring of its edits; that gain was not measured. Off, since cleanup then waits
    // for a lost laptop for good: after 72 hours the busiest document takes 85 MiB. Use it where an operator watches
    // the warnings. See journal/long-absences.md.
    never_remove: bool,
    #[command(flatten)]
    wait: Wait,
}

pub async fn policy(peer: &Client, Policy { warn_after, remove_after, never_remove, wait }: Policy) -> Result<()> {
    // What is left out must stay as the council has it, and not as this peer last heard.
    let old = match warn_after.is_some() != (remove_after.is_some() || never_remove) {
        true => peer.get(&wait.path("policy")).await?,
        false => peer.get::<Fleet>("/v1/fleet").await?.policy,
    };
    let policy = fleet::Policy {
        warn_after_seconds: warn_after.unwrap_or(old.warn_after_seconds),
        remove_after_seconds: remove_after.or(old.remove_after_seconds).filter(|_| !never_remove),
    };
    if warn_after.is_some() || remove_after.is_some() || never_remove {
        let warns_first = policy.remove_after_seconds.is_none_or(|removal| removal > policy.warn_after_seconds);
        ensure!(warns_first, "the warning must come before the removal; set both --warn-after and --remove-after");
        peer.put::<Agreed>(&wait.path("policy"), &policy).await?;
    }
    say(policy_in_words(&policy))
}

fn policy_in_words(policy: &fleet::Policy) -> String {
    let removed =
        policy.remove_after_seconds.map_or("only by an operator".into(), |it| format!("after {}", span(it.into())));
    format!("A silent member is warned of after {}, and removed {removed}.", span(policy.warn_after_seconds.into()))
}

#[derive(Args)]
pub struct Restore {
    /// Why, for the fleet's history
    #[arg(long)]
    reason: String,
    /// Say that the missing voters will never run again, and that nobody else is restoring
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    wait: Wait,
}

pub async fn restore(peer: &Client, Restore { reason, yes, wait }: Restore) -> Result<()> {
    let fleet: Fleet = peer.get("/v1/fleet").await?;
    let missing = fleet.members.iter().filter(|member| member.voter && !member.in_contact);
    let missing: Vec<_> = missing.map(|member| member.name.clone()).collect();
    let absent = if missing.is_empty() {
        String::new()
    } else {
        format!(
            "Out of contact among the voters: {}. If they are only cut off, wait, unless a thief has seated them. ",
            list(&missing)
        )
    };
    ensure!(
        yes,
        "any peer that is out of contact, and has heard from the council later than this one, will be shut out. {absent}\
         Editing and delivery work without a council. Read \"A lost council\" in docs/operating.md, and add --yes"
    );
    peer.post::<Agreed>(&wait.path("restore"), &operate::Restore { reason }).await?;
    let history = peer.get::<Fleet>("/v1/fleet").await?.history;
    if !history.iter().any(|epoch| epoch.epoch > fleet.epoch && epoch.event == EpochKind::Restored) {
        return say("The council works, and has given up the edits that no peer in contact holds. Nobody was removed.");
    }
    let next = (!missing.is_empty())
        .then(|| format!(" Next, retire those that are lost, but revoke any that may be stolen: {}.", list(&missing)));
    say(format!("This peer has begun a new council. Nobody was removed.{}", next.unwrap_or_default()))
}
