//! Keeping this peer's line in the roster as its configuration has it, and noticing the two mistakes that prevent that.

use crate::change::Index;
use crate::config::Config;
use crate::identity::{Instance, Profile};
use crate::ledger::{Member, Roster};
use crate::network::Uplink;
use crate::wait::{Cause, Reason};

#[derive(Default)]
pub struct OwnProfile {
    /// What the council was last asked for, and where the roster had last changed by then.
    asked: Option<(Profile, Index)>,
    /// What it last agreed to, since this start.
    agreed: Option<Profile>,
    /// The roster has had another profile since. Only a peer's own key can change that, and the ledger ignores
    /// motions from before its last decision, so it was no earlier start: a copy of this peer is running.
    has_clone: bool,
    /// Overrules what the roster says was found.
    pub uplink: Option<Uplink>,
}

impl OwnProfile {
    pub fn note_clone(&mut self) {
        self.has_clone = true;
    }

    pub fn has_clone(&self) -> bool {
        self.has_clone
    }

    /// What to ask the council for, if anything. No earlier request may be undecided.
    pub fn correction(&mut self, config: &Config, me: &Member, roster: &Roster, changed: Index) -> Option<Profile> {
        self.has_clone |= self.agreed.as_ref().is_some_and(|agreed| *agreed != me.profile);
        let found_kbit = match self.uplink {
            Some(Uplink::Found(kbit)) => Some(kbit),
            Some(Uplink::AsConfigured) => None,
            // What was found holds only for the link that it was found on.
            None => me
                .profile
                .found_kbit
                .filter(|_| (&me.profile.site, me.profile.up_kbit) == (&config.profile.site, config.profile.up_kbit)),
        };
        let wanted = match self.has_clone {
            // Two copies that each put their own profile back would never stop. On this they agree.
            true => Profile { instance: Instance::Disputed, ..me.profile.clone() },
            false => Profile { found_kbit, ..wanted(config, me, roster) },
        };
        let asking = Some((wanted.clone(), changed));
        if wanted == me.profile || asking == self.asked {
            return None;
        }
        (self.asked, self.agreed) = (asking, None);
        Some(wanted)
    }

    pub fn note_agreed(&mut self) {
        self.agreed = self.asked.take().map(|(profile, _)| profile);
    }

    /// Why the roster will not come to say what the configuration does.
    pub fn obstacle(&self, config: &Config, roster: &Roster) -> Option<Reason> {
        if self.has_clone {
            return Some(Cause::Cloned.into());
        }
        namesake(&config.profile, roster).map(|other| Cause::NameTaken.about([other.profile.key]))
    }
}

/// A name that is taken must not keep a new site or address from spreading.
fn wanted(config: &Config, me: &Member, roster: &Roster) -> Profile {
    let mut profile = config.profile.clone();
    if namesake(&profile, roster).is_some() {
        profile.name.clone_from(&me.profile.name);
    }
    if config.guesses_address && profile.local_address.is_none() {
        profile.address = profile.address.or(me.profile.address.clone());
        profile.local_address.clone_from(&me.profile.local_address);
    }
    profile
}

fn namesake<'a>(profile: &Profile, roster: &'a Roster) -> Option<&'a Member> {
    roster.by_name(&profile.name).filter(|bearer| bearer.profile.key != profile.key && !bearer.standing.is_final())
}
