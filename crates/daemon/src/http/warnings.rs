//! What a peer's user should know. `status` and the page both show this list, so neither can leave a warning out.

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
    Budget,
    /// To remove, retire or revoke: undecided, or refused after the request had ended.
    Orders,
    /// For operators: a revocation has taken out edits, which can be brought back.
    RevokedEdits,
    Attachments,
    /// Devices were signed out, since the peer's folder may be from a backup.
    People,
}

impl Topic {
    /// The command that has the details. The page has a link instead.
    pub fn command(self) -> Option<&'static str> {
        match self {
            Topic::Losses => Some("driftline losses"),
            Topic::Collisions => Some("driftline collisions"),
            Topic::Conflicts => Some("driftline conflicts"),
            Topic::Attachments => Some("driftline files"),
            Topic::People => Some("driftline people"),
            Topic::Budget => Some("driftline usage"),
            Topic::Reports => Some("driftline reports"),
            Topic::RevokedEdits => Some("driftline revoked-edits"),
            Topic::Problem | Topic::Orders | Topic::Damaged | Topic::LastCopy | Topic::Carried | Topic::ReadsWait => {
                None
            }
        }
    }
}
