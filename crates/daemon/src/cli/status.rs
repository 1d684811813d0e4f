//! `status`: are my edits safe, who has them, who holds up cleanup, since when, and at what cost.

use super::Format;
use super::words::{self, ago, bytes, count, date, harmless, list, span};
use crate::Client;
use crate::http::fleet::Fleet;
use crate::http::operate::{Expel, Expelled};
use crate::http::status::Status;
use crate::http::warnings::Warning;
use anyhow::{Result, bail};
use clap::Args;
use driftline_protocol::api::{Reach, State};
use driftline_protocol::wait::{Remedy, Work};
use std::time::{Duration, Instant};

#[derive(Args)]
pub struct Ask {
    /// First wait until this peer has joined and caught up, showing its progress
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    format: Format,
}

pub async fn status(peer: &Client, ask: Ask) -> Result<()> {
    if ask.wait {
        wait(peer).await?;
    }
    let status: Status = peer.get("/v1/status").await?;
    let mut lines = vec![("This peer", standing(&status))];
    lines.extend(status.warnings.iter().map(|warning| ("Note", note(warning))));
    if status.epoch > 0 && !ask.format.json {
        let fleet: Fleet = peer.get("/v1/fleet").await?;
        lines.extend([("Your edits", edits(&status, &fleet)), ("Contact", contact(&status, &fleet))]);
        lines.extend(links(&fleet).into_iter().map(|link| ("", link)));
        lines.extend(attempts(&status));
        lines.push(("Documents", documents(&status)));
        lines.extend(super::folders::coverage(status.folders.as_deref()).map(|note| ("", note)));
        lines.extend(status.files.as_ref().and_then(super::attachments::in_words).map(|text| ("Attachments", text)));
        lines.extend(cleanup(peer, &status, &fleet).await?);
    } else {
        lines.extend(attempts(&status));
    }
    for wait in status.waits.iter().filter(|wait| !wait.problem) {
        lines.extend([("Waiting", wait.reason.clone()), ("", wait.advice.clone())]);
    }
    let lines = lines.iter().map(|(label, text)| format!("{label:12}{}\n", harmless(text)));
    ask.format.print(&status, |_| lines.collect())
}

async fn wait(peer: &Client) -> Result<()> {
    const BETWEEN_LINES: Duration = Duration::from_secs(60);
    let (bar, mut next_line) = (words::progress("Waiting", 0), Instant::now() + Duration::from_secs(2));
    loop {
        let status: Status = peer.get("/v1/status?members=false").await?;
        match (&status.catch_up, status.state, &status.problem) {
            (None, State::Member, _) if status.confirmed => break,
            (_, State::Retired | State::Revoked, _) => bail!("{}", standing(&status)),
            (.., Some(problem)) if status.refused => bail!("{problem}"),
            (Some(catch_up), ..) => {
                bar.set_message("Catching up");
                bar.set_length(catch_up.total as u64);
                bar.set_position((catch_up.total - catch_up.left) as u64);
            }
            (None, _, problem) => {
                let reason = status.waits.first().map(|wait| wait.reason.clone());
                let reason = harmless(&problem.clone().or(reason).unwrap_or("Waiting for contact".into()));
                // A reason may have a count of seconds in it, and a short wait needs none.
                if !bar.is_hidden() || next_line <= Instant::now() {
                    words::say_why(&bar, reason);
                    next_line = Instant::now() + BETWEEN_LINES;
                }
            }
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    bar.finish_and_clear();
    Ok(())
}

fn standing(status: &Status) -> String {
    let how = status.removal.as_ref().map_or(String::new(), |removal| {
        let reason = if removal.reason.is_empty() { String::new() } else { format!(" ({})", removal.reason) };
        format!(" by {} on {}{reason}", removal.by.as_deref().unwrap_or("the fleet's policy"), date(removal.at))
    });
    let what = match status.state {
        State::Joining if status.epoch == 0 => "is joining, and has not been let in by a member yet".into(),
        State::Joining => "is joining".into(),
        State::Member if status.operator => format!("is a member and an operator, in epoch {}", status.epoch),
        State::Member if status.read_only => format!("is a member that can only read, in epoch {}", status.epoch),
        State::Member => format!("is a member, in epoch {}", status.epoch),
        State::Removed if status.read_only => format!("was removed{how}. It returns by itself once in contact"),
        State::Rejoining if status.read_only => "is returning to the fleet".into(),
        State::Removed => format!("was removed{how}. It returns by itself once in contact, and you can go on writing"),
        State::Rejoining => "is returning to the fleet. You can go on writing".into(),
        State::Retired => format!("was retired{how}. It cannot return; `driftline export` saves what it holds"),
        State::Revoked => format!("was revoked{how}. It cannot return; `driftline export` saves what it holds"),
    };
    format!("{} at {} {what}.", status.name, status.site)
}

fn note(Warning { topic, text }: &Warning) -> String {
    topic.command().map_or_else(|| text.clone(), |command| format!("{text} See `{command}`."))
}

fn edits(status: &Status, fleet: &Fleet) -> String {
    if status.read_only && status.carries_for.is_empty() {
        return "It makes none.".into();
    }
    let reach = match status.reach {
        _ if matches!(status.state, State::Retired | State::Revoked) => "The fleet takes no more of them".into(),
        _ if status.stranded > 0 => format!("{} will be sent again after catching up", count(status.stranded, "edit")),
        _ if status.member_count == 1 => "There is no other member to send them to".into(),
        Reach::ThisPeer if fleet.sites.len() == 1 => "Not every member has confirmed the newest yet".into(),
        Reach::ThisPeer => "The newest have not reached another site yet, and will go by themselves".into(),
        Reach::AnotherSite => "They have reached another site; not every member has confirmed them yet".into(),
        Reach::Everyone if !status.carries_for.is_empty() => {
            "Yours have left, but others' that it carries may not have".into()
        }
        Reach::Everyone if status.folders.is_some() => "Every member that holds their folder has them".into(),
        Reach::Everyone => "Every member has them".into(),
    };
    if status.losses > 0 || !status.damaged.is_empty() {
        return format!("Some may have been lost to damage. Of the rest: {}.", reach.to_lowercase());
    }
    let has_all_left = status.reach_with_files == status.reach;
    let files = if has_all_left { "" } else { " That is the text: some attachments may be only at this site." };
    format!("All are safe on this disk. {reach}.{files}")
}

fn contact(status: &Status, fleet: &Fleet) -> String {
    let others = fleet.members.iter().filter(|member| member.key != status.key);
    match (status.member_count, status.in_contact, others.filter_map(|member| member.last_contact).max()) {
        (1, ..) if status.state == State::Member && fleet.members.len() > 1 => "There is no other member now.".into(),
        (1, ..) if status.state == State::Member => "Nobody else has joined; `driftline invite` makes a ticket.".into(),
        (_, 1, None) => "Nobody can be reached now.".into(),
        (_, 1, Some(last)) => format!("Nobody can be reached now. The last contact was {}.", ago(last)),
        (members, reached, _) => {
            let sites = fleet.sites.iter().filter(|site| site.in_contact > 0).count();
            format!("{reached} of {members} members, at {sites} of {}.", count(fleet.sites.len(), "site"))
        }
    }
}

fn links(fleet: &Fleet) -> Vec<String> {
    let links = fleet.links.iter().map(|link| {
        let state = match link.alive {
            true if link.local => "at this site".into(),
            true => format!("{} ms, {} kbit/s", link.rtt_ms, link.rate_kbit),
            false => "silent".into(),
        };
        let [sent, received, queued] = [link.sent_bytes, link.received_bytes, link.queued_bytes].map(bytes);
        format!("Link to {}: {state}; {sent} sent, {received} received, {queued} waiting.", link.name)
    });
    links.collect()
}

fn attempts(status: &Status) -> impl Iterator<Item = (&'static str, String)> {
    status.attempts.iter().enumerate().map(|(at, it)| {
        let when = if it.at + 10 < status.now { format!(", {}", ago(it.at)) } else { String::new() };
        let line = format!("{} at {} {}{when}: {}.", it.name, it.carrier, it.address, it.outcome);
        (if at == 0 { "Tried" } else { "" }, line)
    })
}

fn documents(status: &Status) -> String {
    let state = match &status.catch_up {
        Some(catch_up) => {
            let time = catch_up.seconds_left.map_or(String::new(), |seconds| format!(", about {}", span(seconds)));
            format!("Catching up: {} of {} to go{time}", catch_up.left, catch_up.total)
        }
        None if !status.damaged.is_empty() => format!("{} damaged", status.damaged.len()),
        None if !status.confirmed => "Not yet known to have all that the others have, so they may be old".into(),
        None if status.in_contact == 1 && (status.member_count > 1 || status.state != State::Member) => {
            "They may lack what others wrote lately".into()
        }
        None if status.waits.iter().any(|wait| wait.remedy == Remedy::Patience) => "More is on its way".into(),
        None => "Up to date with everyone in contact".into(),
    };
    let (disk, memory) = (bytes(status.disk_bytes), bytes(status.heap_bytes as u64));
    format!("{}, taking {disk} of disk and {memory} of memory. {state}.", status.documents)
}

async fn cleanup(peer: &Client, status: &Status, fleet: &Fleet) -> Result<Vec<(&'static str, String)>> {
    let kept = count(status.markers_in_documents, "marker");
    let Some(first) = fleet.blockers.first() else {
        let is_waiting = status.waits.iter().any(|wait| wait.what.contains(&Work::Cleanup));
        let state = if is_waiting { "It is waiting" } else { "Nobody is known to hold it up" };
        return Ok(vec![("Cleanup", format!("{state}. Deleted text has left {kept} here."))]);
    };
    let held_up = format!("Held up by {}, since {} ({}).", list(&status.blockers), date(first.since), ago(first.since));
    let mut lines =
        vec![("Cleanup", held_up), ("", format!("That keeps {kept} here, about {}.", bytes(fleet.cost.bytes)))];
    let there = fleet.blockers.iter().filter(|blocker| blocker.site == first.site);
    let removal_at = when_all_are_removed(there.clone().map(|blocker| blocker.removal_at));
    let names = there.map(|blocker| blocker.key.clone()).collect();
    let preview: Expelled = peer.post("/v1/fleet/remove", &Expel { names, preview: true, ..Expel::default() }).await?;
    let (who, frees) = (list(&preview.names), count(preview.frees.markers, "marker"));
    lines.push(("", format!("Removing {who} would free about {frees} ({}).", bytes(preview.frees.bytes))));
    lines.extend(preview.obstacle.map(|obstacle| ("", obstacle)));
    lines.extend(removal_at.map(|at| ("", format!("The fleet's policy will do that on {} or later.", date(at)))));
    Ok(lines)
}

/// None if the policy has no date for one of them.
fn when_all_are_removed(mut dates: impl Iterator<Item = Option<u64>>) -> Option<u64> {
    dates.try_fold(0, |last, date| Some(date?.max(last)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_policy_is_dated_only_if_it_will_remove_all() {
        assert_eq!(when_all_are_removed([Some(5), Some(9)].into_iter()), Some(9));
        assert_eq!(when_all_are_removed([Some(5), None].into_iter()), None);
    }
}
