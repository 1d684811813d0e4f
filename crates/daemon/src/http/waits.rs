//! The protocol's waits, in words. The command line and the page show these sentences as they are.

use crate::cli::words::{count, list};
use driftline_node::engine::NodeView;
use driftline_node::schema;
use driftline_protocol::identity::Key;
use driftline_protocol::wait::{Cause, Reason, Remedy, Work};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::ToSchema;

/// One reason, and all that waits for it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    /// Any of `delivery`, `cleanup`, `join`, `return`, `motion`, `profile` and `council`.
    #[schema(schema_with = schema::list_of::<Work>)]
    pub what: Vec<Work>,
    /// The peers that it waits for.
    pub whom: Vec<String>,
    /// When this peer first saw it, since its start.
    pub since: u64,
    /// What waits and why, in a sentence.
    pub reason: String,
    /// What to do, in a sentence.
    pub advice: String,
    /// The advice as a word for scripts, such as `patience` or `connect-or-remove`.
    #[schema(schema_with = schema::one_of::<Remedy>)]
    pub remedy: Remedy,
    /// It is worth an alarm.
    pub problem: bool,
}

/// The problems first.
pub fn waits(node: &NodeView) -> Vec<Wait> {
    let mut groups: Vec<(Reason, Vec<Work>, Duration)> = Vec::new();
    for (wait, lasted) in node.waits() {
        match groups.iter_mut().find(|(reason, ..)| *reason == wait.reason) {
            Some((_, what, _)) if what.contains(&wait.work) => {}
            Some((_, what, _)) => what.push(wait.work),
            None => groups.push((wait.reason, vec![wait.work], lasted)),
        }
    }
    groups.sort_by_key(|(reason, ..)| !reason.cause.is_problem());
    let mut waits = groups.into_iter().map(|(reason, what, lasted)| Wait::of(node, &reason, what, lasted)).collect();
    super::usage::explain_silence(node, &mut waits);
    waits
}

impl Wait {
    fn of(node: &NodeView, why: &Reason, what: Vec<Work>, lasted: Duration) -> Wait {
        let Reason { cause, whom } = why;
        let whom: Vec<String> = whom.iter().map(|key| name_of(node, key)).collect();
        let them = if whom.is_empty() { "the other members".into() } else { list(&whom) };
        let mut advice = advice(cause.remedy(), &them);
        if *cause == Cause::NoMemberInReach && what.contains(&Work::Join) {
            advice += " If they have been removed meanwhile, one of them must return to the fleet first. \
                       If they are retired or gone for good, stop this peer, and run `driftline join` with a new ticket.";
        }
        if node.peer.needs_full_peers(why) {
            advice += " A peer that holds only some folders may pass nothing on, so the peers that hold them all must be in contact too.";
        }
        Wait {
            since: node.clock.wall().unix_seconds.saturating_sub(lasted.div_f64(node.clock.scale).as_secs()),
            reason: format!("{}: {}.", subject(&what), reason(*cause, &them)),
            advice,
            remedy: cause.remedy(),
            problem: cause.is_problem(),
            what,
            whom,
        }
    }

    /// Reason and advice as one clause, to go inside another sentence.
    pub fn clause(&self) -> String {
        let lower = |sentence: &str| {
            let (first, rest) = sentence.split_at(1);
            first.to_lowercase() + rest.trim_end_matches('.')
        };
        format!("{}; {}", lower(&self.reason), lower(&self.advice))
    }
}

fn name_of(node: &NodeView, key: &Key) -> String {
    let member = node.peer.ledger().and_then(|ledger| ledger.roster().by_key(key)).map(|it| &it.profile.name);
    let contact = || node.contacts.peers.iter().find(|contact| contact.key == *key).map(|it| &it.name);
    member.or_else(contact).cloned().unwrap_or_else(|| format!("the peer with key {key:?}"))
}

/// "Delivery and cleanup wait".
pub(super) fn subject(what: &[Work]) -> String {
    let nouns = what.iter().map(|work| match work {
        Work::Delivery => "delivery",
        Work::Cleanup => "cleanup",
        Work::Join => "joining",
        Work::Return => "the return to the fleet",
        Work::Motion => "a request to the council",
        Work::Profile => "this peer's new name, site, address, folders or version",
        Work::Council => "any change of members",
    });
    let nouns = list(&nouns.map(String::from).collect::<Vec<_>>());
    let (first, rest) = nouns.split_at(1);
    format!("{}{rest} {}", first.to_uppercase(), if what.len() == 1 { "waits" } else { "wait" })
}

fn reason(cause: Cause, them: &str) -> String {
    match cause {
        Cause::OutOfContact => format!("there is no contact with {them}"),
        Cause::NoMemberInReach => "no member can be reached".into(),
        Cause::NoFullPeerInReach => "no member that holds every folder can be reached".into(),
        Cause::SilentAndUnlisted => {
            "this site is silent, and no member here that knows this peer can be reached".into()
        }
        Cause::NewLink => format!("the link to {them} is new, and it is not known yet whether anything is to come"),
        Cause::NobodyToAsk => "this peer has no data, and knows nobody to ask".into(),
        Cause::UnknownToNeighbour => {
            format!("the link to {them} works, but news that this peer joined has not come there from anyone it trusts")
        }
        Cause::UnknownNeighbour => {
            format!(
                "the link to {them} works, but if it is a member, it joined after this peer last heard of the fleet"
            )
        }
        Cause::Expelled => {
            format!("{them} has been retired or revoked, by its own account, since this peer last heard of the fleet")
        }
        Cause::LockedOut => format!("{them} is handing in the same edits, and is given some time before this peer may"),
        Cause::Fork => format!("the fleet has forked, so nothing passes between this peer and {them}"),
        Cause::Forgery => format!("{them} has sent a forged ledger, which takes a changed program"),
        Cause::CatchingUp { documents } => format!("{} still to come from {them}", count(documents, "document")),
        Cause::BacklogElsewhere => format!("a backlog of edits from elsewhere is on its way, through {them}"),
        Cause::StrandedElsewhere => {
            format!("edits on {them} have yet to be handed in, and until then their documents may be old here")
        }
        Cause::Damaged => "documents are damaged on this disk, and no good copy has come yet".into(),
        Cause::Unfit => format!(
            "a document from {them} cannot be applied even when it comes whole, so it is asked for less and less often"
        ),
        Cause::DiskFailed => "this peer cannot write to its disk".into(),
        Cause::Sponsored => format!("this peer has asked the council through {them}, and has no answer yet"),
        Cause::TicketUnheard => "the member in contact has not heard of the ticket yet".into(),
        Cause::InviterAway => format!("only {them} can hand a newcomer's ticket to the council, and is out of contact"),
        Cause::Refused(denial) => format!("the fleet refused this peer: {denial}"),
        Cause::NameTaken => format!("another peer is called {them}, so the fleet keeps this one's former name"),
        Cause::Cloned => {
            "a copy of this peer's folder is running elsewhere, and the fleet takes the two for one".into()
        }
        Cause::NoSuccessor => "the removal would leave no member in contact to take over the council".into(),
        Cause::NoQuorum => format!("the council needs most of its voters, and there is no contact with {them}"),
        Cause::Unconfirmed => {
            format!("this voter may have forgotten what it decided, and must hear from {them} before it votes")
        }
        Cause::OldRoster => {
            format!("this voter's contacts.json names {them}, whom its roster lacks, so it takes its data to be old")
        }
        Cause::LacksCut => "this peer is the only voter, and has not got back all the edits that it lost".into(),
        Cause::CopiedDisk => {
            "this peer is the only voter, and its data is a copy or was lost, so it may lack what it once decided"
                .into()
        }
        Cause::CopiedDisks => {
            format!("most voters' data was copied, moved or lost, so the council must first hear from {them}")
        }
        Cause::CopiedCouncil => {
            "most voters' data was copied, moved or lost, so the council may lack what it once decided".into()
        }
        Cause::Listening { rounds_left } => format!(
            "this peer listens for signs of life before it restores the council, with {} to go. Slow peers draw that out, \
             so ask again at once if the request ends first, or give it `--wait 30m`",
            count(rounds_left, "round")
        ),
        Cause::PolicyLimit => {
            format!("the policy will not remove {them}, since it never removes more than a quarter of the members")
        }
        Cause::CutLost => {
            format!(
                "edits that the council confirmed are on no disk in contact, and are given up unless {them} can bring them"
            )
        }
        Cause::Silent => format!("the newest edits have not been acknowledged by {them}, out of contact"),
        Cause::Behind => format!("the newest edits have not been acknowledged by {them}, though in contact"),
        Cause::UnderWay { .. } => "nothing has moved for minutes, and this peer cannot see why".into(),
    }
}

fn advice(remedy: Remedy, them: &str) -> String {
    let connect = format!("It goes on once there is contact with {them}");
    match remedy {
        Remedy::Patience => "It goes on by itself.".into(),
        Remedy::Connect => format!("{connect}. If there should be, check the link, and that Driftline runs there."),
        Remedy::ConnectOrRemove => format!("{connect}. To stop waiting, an operator can run `driftline remove`."),
        Remedy::ConnectOrRestore => {
            format!(
                "{connect}. Only if that can never be, or a thief has changed the voters, an operator should run \
                 `driftline restore-council`."
            )
        }
        Remedy::ConnectOrVouch => format!(
            "{connect}. If that can never be, or if the data was only moved, an operator can run `driftline restore-council`."
        ),
        Remedy::ConnectToFleet => "It goes on once there is contact with the rest of the fleet.".into(),
        Remedy::AskThem => format!("Run `driftline status` on {them} to see what holds it up there."),
        Remedy::RestoreCouncil => {
            "Let it catch up with any other peers. If some have joined since the copy was made, stop it and run \
             `driftline join TICKET --find-again` with a ticket from them. If this notice stays, run `driftline restore-council`."
                .into()
        }
        Remedy::ConnectOrGiveUp => "It goes on once there is contact with a member that has them. \
            A peer that was removed must first be admitted again, which takes the council. \
            If none has, an operator can run `driftline import --replace` or `driftline give-up`."
            .into(),
        Remedy::RestoreBackup => "Restore a backup.".into(),
        Remedy::MendDisk => "Make room on the disk, or mend it. The peer then goes on by itself.".into(),
        Remedy::JoinAgain => "Stop this peer, and run `driftline join` again with another ticket or name.".into(),
        Remedy::Rename => {
            "Choose another name in config.toml and restart, or have an operator free this one with `driftline retire`."
                .into()
        }
        Remedy::StopOneCopy => {
            "Stop one copy for good once its edits have left, and restart the other. The spare machine can then \
             `driftline join` with an empty folder."
                .into()
        }
        Remedy::Revoke => format!("An operator should run `driftline revoke` on {them} at once."),
        Remedy::AbandonOneSide => {
            "Keep a side that has an operator, the larger if both have. But after a theft, keep the side that has revoked \
             the thief, however small. If it has no council, run `driftline restore-council` there. \
             Stop and retire the other's peers, and join them anew with empty folders. \
             Then `driftline bring-home OLD_FOLDER` brings in the edits of each."
                .into()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_advice_for_a_fork_keeps_an_operator() {
        assert!(advice(Remedy::AbandonOneSide, "bo").starts_with("Keep a side that has an operator"));
    }

    #[test]
    fn no_advice_leaves_the_fleet_to_a_thief() {
        assert!(advice(Remedy::AbandonOneSide, "bo").contains("keep the side that has revoked the thief"));
        assert!(advice(Remedy::ConnectOrRestore, "bo").contains("or a thief has changed the voters"));
    }
}
