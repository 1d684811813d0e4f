//! What the plan needs and the roster cannot say: how heavy the load is, and which sites are away.

use crate::identity::{PeerId, PeerSet};
use serde::{Deserialize, Serialize};

/// The root makes it, and it goes down the tree as news. A site is named by the first peer that it ever had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Sent", into = "Sent")]
pub struct Survey {
    /// What it takes to keep one child up to date.
    pub load_kbit: u32,
    /// The load has outrun every tree that branches, or the fleet is still catching up from that.
    /// So the plan may have [chains](super::plan::Load::allows_chains).
    pub is_strained: bool,
    /// Sites that are to be given no children.
    pub away: PeerSet,
    /// Sites that have gone while the fleet is strained. The plan is only [mended](super::plan::Plan::without) around these: each
    /// move would then have a site's old and new neighbours send it the same backlog.
    pub lost: PeerSet,
    /// The site that stays the root, unless another is faster.
    pub root: Option<PeerId>,
}

/// Only a strained fleet has lost sites, so no other pays for naming them.
type Sent = (u32, Option<PeerSet>, PeerSet, Option<PeerId>);

impl From<Survey> for Sent {
    fn from(Survey { load_kbit, is_strained, away, lost, root }: Survey) -> Sent {
        (load_kbit, is_strained.then_some(lost), away, root)
    }
}

impl From<Sent> for Survey {
    fn from((load_kbit, lost, away, root): Sent) -> Survey {
        Survey { load_kbit, is_strained: lost.is_some(), away, lost: lost.unwrap_or_default(), root }
    }
}
