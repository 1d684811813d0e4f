//! Which peers an operator means. Each peer chooses its own name and site, and so does a thief. Where that leaves any doubt,
//! the request is refused with the keys to choose from.

use driftline_node::hex;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::identity::{PeerId, looks_like_a_key};
use driftline_protocol::ledger::{EpochKind, Ledger, Member, Roster, Standing};
use serde::{Deserialize, Serialize};

/// Those who are to be removed, retired or revoked, in the operator's words.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Whom {
    pub names: Vec<String>,
    pub sites: Vec<String>,
    pub event: EpochKind,
}

impl Whom {
    /// Only a key means the same in every roster.
    pub fn are_all_keys(&self) -> bool {
        self.sites.is_empty() && self.names.iter().all(|name| looks_like_a_key(name))
    }

    /// Whether they have all been retired or revoked, whichever this asks for.
    pub fn is_done_for_good(&self, roster: &Roster, peers: &[PeerId]) -> bool {
        peers.iter().all(|&peer| {
            matches!(
                (self.event, roster.get(peer).map(|it| it.standing)),
                (EpochKind::Retired, Some(Standing::Retired)) | (EpochKind::Revoked, Some(Standing::Revoked))
            )
        })
    }

    /// `earlier` is whom the same words meant in an older roster.
    pub fn find(&self, roster: &Roster, earlier: Option<&[PeerId]>) -> Result<Vec<PeerId>, Problem> {
        let mut peers = self.names.iter().map(|name| named(roster, name)).collect::<Result<Vec<_>, _>>()?;
        // A retired key's tickets work and its edits are carried, until it is revoked.
        let is_revoking = self.event == EpochKind::Revoked;
        let counts = |peer: &&Member| !peer.standing.is_final() || (is_revoking && peer.standing == Standing::Retired);
        let is_there = |peer: &&Member| self.sites.contains(&peer.profile.site);
        peers.extend(roster.iter().filter(counts).filter(is_there).map(|peer| peer.id));
        peers.sort();
        peers.dedup();
        for site in &self.sites {
            let ever_there = roster.iter().filter(counts).filter(|peer| peer.was_ever_at(site));
            // Nobody gains by escaping a removal, which ends when its peer asks.
            if self.event != EpochKind::Removed && ever_there.clone().any(|peer| !peers.contains(&peer.id)) {
                return Err(doubt(&format!("some laptops that were at {site:?} now say otherwise"), ever_there));
            }
            ever_there.into_iter().find(|peer| peer.profile.site == *site).ok_or_else(|| unknown("site", site))?;
        }
        if peers.is_empty() {
            return Err(Code::Malformed.because("name a member or a site"));
        }
        if let Some(earlier) = earlier.filter(|&earlier| earlier != peers) {
            let either = roster.iter().filter(|peer| peers.contains(&peer.id) || earlier.contains(&peer.id));
            return Err(doubt("this peer's roster was old, and those words now mean other laptops", either));
        }
        for peer in roster.iter().filter(|peer| peers.contains(&peer.id)) {
            let standing = match peer.standing {
                Standing::Revoked if !is_revoking => "revoked",
                Standing::Retired if self.event == EpochKind::Removed => "retired",
                _ => continue,
            };
            return Err(Code::Denied.because(format!("{} is {standing}, which cannot be undone", peer.profile.name)));
        }
        Ok(peers)
    }
}

/// The others who came in by these peers' tickets, at any remove, and are neither retired nor revoked. That leaves out
/// `me`, who gives the order, and so its own guests.
pub(super) fn invited_by(ledger: &Ledger, me: Option<PeerId>, peers: &[PeerId]) -> Vec<PeerId> {
    let mut invited = Vec::new();
    for epoch in ledger.history().iter().filter(|epoch| epoch.event == EpochKind::Joined) {
        if epoch.by.is_some_and(|by| peers.contains(&by) || invited.contains(&by)) {
            invited.extend(epoch.peers.iter().filter(|&&peer| Some(peer) != me));
        }
    }
    invited.retain(|id| !peers.contains(id) && ledger.roster().get(*id).is_some_and(|it| !it.standing.is_final()));
    invited
}

pub(super) fn widened(ledger: &Ledger, me: Option<PeerId>, peers: &[PeerId], with_invited: bool) -> Vec<PeerId> {
    if with_invited { [peers, &invited_by(ledger, me, peers)].concat() } else { peers.to_vec() }
}

/// The peer with this key or this name. If others had the name before, it must be a laptop that joined to replace them.
pub(super) fn named(roster: &Roster, word: &str) -> Result<PeerId, Problem> {
    if looks_like_a_key(word) {
        let peer = roster.iter().find(|peer| hex(&peer.profile.key.0).eq_ignore_ascii_case(word));
        return peer.map(|peer| peer.id).ok_or_else(|| unknown("member", word));
    }
    let bearers = Vec::from_iter(roster.iter().filter(|peer| peer.was_ever_called(word)));
    let living = Vec::from_iter(bearers.iter().filter(|peer| !peer.standing.is_final()));
    match (&bearers[..], &living[..]) {
        ([], _) => Err(unknown("member", word)),
        ([only], _) if only.profile.name == word => Ok(only.id),
        (_, [heir]) if !heir.was_renamed() => Ok(heir.id),
        _ => Err(doubt(&format!("the name {word:?} has been changed, or has changed hands"), bearers)),
    }
}

fn unknown(what: &str, word: &str) -> Problem {
    Code::NoSuchMember.because(format!("there is no {what} {word:?}; see `driftline members`"))
}

fn doubt<'a>(why: &str, peers: impl IntoIterator<Item = &'a Member>) -> Problem {
    let keys = peers.into_iter().map(|Member { profile, standing, .. }| {
        let standing = format!("{standing:?}").to_lowercase();
        format!("{} (now {:?} at {:?}, {standing})", hex(&profile.key.0), profile.name, profile.site)
    });
    Code::Denied.because(format!("{why}; give the keys that you mean: {}", Vec::from_iter(keys).join(", ")))
}
