//! Who is in the fleet, and what they write in.

use crate::record::{DocNo, PeerNo};
use std::ops::Range;

pub struct Site {
    pub name: &'static str,
    pub kbit: u32,
    pub rtt_ms: u64,
    pub loss: f64,
}

const fn site(name: &'static str, kbit: u32, rtt_ms: u64, loss: f64) -> Site {
    Site { name, kbit, rtt_ms, loss }
}

/// One more than the council has seats, so that a voter can be replaced.
pub const SITES: [Site; 6] = [
    site("north", 8000, 60, 0.0),
    site("south", 4000, 120, 0.001),
    site("east", 704, 600, 0.005),
    site("west", 352, 700, 0.01),
    site("camp", 352, 700, 0.01),
    site("ship", 128, 900, 0.02),
];

/// Each peer's name and site.
pub const PEERS: [(&str, usize); 12] = [
    ("north0", 0),
    ("north1", 0),
    ("south2", 1),
    ("east3", 2),
    ("west4", 3),
    ("camp5", 4),
    ("ship6", 5),
    ("ship7", 5),
    ("ship8", 5),
    ("newcomer9", 4),
    ("stranger10", 3),
    ("latecomer11", 2),
];

pub const FOUNDERS: Range<PeerNo> = 0..9;
pub const CREW: [PeerNo; 3] = [6, 7, 8];
/// In a run with folders, these hold only some.
pub const CAMPS: [PeerNo; 3] = [5, 7, 8];
/// Joins in mid-run, and is no operator.
pub const NEWCOMER: PeerNo = 9;
/// Those who may ever read a document.
pub const INVITED: Range<PeerNo> = 0..10;
/// Knows the members' addresses and keys, and has no ticket.
pub const STRANGER: PeerNo = 10;
/// Has the founders' ticket, after its last use.
pub const LATECOMER: PeerNo = 11;

/// Each document's name, and the length that its users keep it near.
pub const DOCS: [(&str, usize); 7] = [
    ("log.md", 300),
    ("tiny", 12),
    ("plans/ice.md", 600),
    ("météo", 100),
    ("stores", 3000),
    ("radio", 60),
    ("scans", 40),
];
/// Nobody follows the others, so peers may leave them on disk.
pub const LIVE_DOCS: Range<DocNo> = 0..4;
pub const LIGHT_DOCS: Range<DocNo> = 0..6;
/// Written only in a heavy run. See `padding`.
pub const HEAVY_DOC: DocNo = 6;

pub fn name(peer: PeerNo) -> &'static str {
    PEERS[peer].0
}

pub fn names(peers: &[PeerNo]) -> Vec<&'static str> {
    peers.iter().copied().map(name).collect()
}

/// `/` stands for no folder.
pub fn folder_of(name: &str) -> &str {
    name.split_once('/').map_or("/", |(folder, _)| folder)
}

pub fn without_folder(name: &str) -> &str {
    name.split_once('/').map_or(name, |(_, rest)| rest)
}

/// The record knows a document by that, wherever it has been moved since.
pub fn to_first_name(name: &mut String) {
    if let Some((first, _)) = DOCS.iter().find(|(first, _)| without_folder(first) == without_folder(name)) {
        *name = first.to_string();
    }
}

pub fn escape(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02X}")).collect()
}
