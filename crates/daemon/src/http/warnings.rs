//! What a peer's user should know. `status` and the page both show this list, so neither can leave a warning out.

use super::losses;
use super::status::Status;
use crate::cli::words::{count, list};
use driftline_protocol::api::State;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Warning {
    pub topic: Topic,
    /// Whole sentences. A command stands between backticks.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Topic {
    Problem,
    Losses,
    Damaged,
    LastCopy,
    /// The same where the authors are members at other sites, and so have a copy too. Most outages begin with this.
    Carried,
    ReadsWait,
    Conflicts,
    Reports,
    Collisions,
}

impl Topic {
    /// The command that has the details. The page has a link instead.
    pub fn command(self) -> Option<&'static str> {
        match self {
            Topic::Losses => Some("driftline losses"),
            Topic::Collisions => Some("driftline collisions"),
            Topic::Conflicts => Some("driftline conflicts"),
            Topic::Reports => Some("driftline reports"),
            Topic::Problem | Topic::Damaged | Topic::LastCopy | Topic::Carried | Topic::ReadsWait => None,
        }
    }
}

/// The gravest first. `problems` are clauses, and the authors are those of [`Status::carries_for`].
pub(super) fn warnings(status: &Status, are_authors_elsewhere: bool, problems: &[String]) -> Vec<Warning> {
    let mut warnings = Vec::new();
    let mut warn = |topic: Topic, text: String| warnings.push(Warning { topic, text });
    for problem in problems {
        warn(Topic::Problem, format!("There is a problem: {problem}."));
    }
    if status.losses > 0 {
        warn(Topic::Losses, format!("There is a problem: {} ({}).", losses::HARM, count(status.losses, "report")));
    }
    if !status.damaged.is_empty() {
        warn(Topic::Damaged, format!("Damaged on this disk, and being fetched again: {}.", list(&status.damaged)));
    }
    if !status.carries_for.is_empty() {
        let authors = list(&status.carries_for);
        let keep = "Keep it until they have reached another site";
        let (topic, advice) = match status.state {
            State::Retired | State::Revoked => {
                (Topic::LastCopy, "It cannot send them, so `driftline export` the documents and keep those")
            }
            _ if are_authors_elsewhere => (Topic::Carried, keep),
            _ => (Topic::LastCopy, keep),
        };
        warn(topic, format!("This disk may have the only copy of edits by {authors}. {advice}."));
    }
    if status.reads_wait {
        let text = "Reads wait while this peer catches up, since its data was copied, moved or restored, and may be old. \
             If nobody in contact can vouch for the text, it answers with what it has after four minutes.";
        warn(Topic::ReadsWait, text.into());
    }
    if status.collisions > 0 {
        let documents = count(status.collisions, "document");
        warn(
            Topic::Collisions,
            format!("A rename or a deletion has crossed with someone else's work, in {documents}."),
        );
    }
    if status.conflicts > 0 {
        let passages = count(status.conflicts, "passage");
        warn(
            Topic::Conflicts,
            format!("People changed the same text while they were apart, so {passages} may read wrongly."),
        );
    }
    if status.dropped > 0 {
        let edits = count(status.dropped, "edit");
        warn(Topic::Reports, format!("This peer dropped {edits} by a revoked one, and kept the text."));
    }
    if status.reports > status.dropped {
        let edits = count(status.reports - status.dropped, "edit");
        warn(Topic::Reports, format!("There is a report on {edits} that the fleet lacked."));
    }
    if status.reorderings > 0 {
        warn(Topic::Reports, "There is a report on text that has changed its order here, or may have.".into());
    }
    warnings
}
