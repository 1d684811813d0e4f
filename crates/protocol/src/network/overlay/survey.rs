//! What the plan needs and the roster cannot say: how heavy the load is, and which sites are away.

use crate::identity::{PeerId, PeerSet};
use serde::{Deserialize, Serialize};

/// The root makes it, and it goes down the tree as news. A site is named by the first peer that it ever had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
