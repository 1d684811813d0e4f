//! What an edit that was made to an older text says about its author's intent.

use crate::ids::Ids;
use driftline_protocol::api;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What an edit's author has between two characters of its base.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Passage {
    /// The character on its left. None at the start of the text.
    pub after: Option<Ids>,
    /// The character on its right. None at the end of the text.
    pub before: Option<Ids>,
    /// What its author found there.
    pub was: String,
    /// What its author left there.
    pub text: String,
    /// What somebody else has made of it meanwhile. Then it is a conflict from the start.
    pub rival: Option<String>,
}

impl From<Passage> for api::Passage {
    fn from(Passage { after, before, was, text, rival }: Passage) -> api::Passage {
        let [after, before] = [after, before].map(|ids| ids.map(|Ids(span)| span.start));
        api::Passage { after, before, was, text, rival, rival_author: None }
    }
}
