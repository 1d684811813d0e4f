//! What the roster means for this peer: who may be its parent, and whom it would rather have.
//!
//! Its **mates** are the other members at its site, and its **candidates** are the members at other sites that the plan
//! would have it attach to.

use super::Survey;
use super::plan::{Load, Plan, Site, is_far_faster};
use crate::config::Config;
use crate::identity::{Instance, Key, PeerId, PeerSet, Profile};
use crate::ledger::{Roster, Standing, TicketProof};
use crate::network::offer::{FolderHashes, Rank, SiteHash, site_hash};
use crate::time::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// How many peers of another site are tried by name. The rest are left to the search for absent members.
const CANDIDATES_PER_SITE: usize = 5;
const MAX_RECOGNISED: usize = 32;
const FASTEST_KBIT: u32 = (1 << 27) - 1;

#[derive(Clone, Copy)]
pub struct RankedMember {
    pub id: PeerId,
    pub key: Key,
    pub rank: Rank,
    /// Its site's position, best first.
    pub site: usize,
    /// Every site can dial it, so the plan may give it children.
    pub has_address: bool,
    /// Only peers on its network can. That may include another site, as in a harbour, so it is worth a search.
    has_local_address: bool,
    /// What its site's uplink was found to carry, if that is far less than is configured.
    pub found_kbit: Option<u32>,
    /// It lacks some folders, so it takes no child from another site.
    pub is_partial: bool,
    /// Its site is.
    pub is_metered: bool,
}

pub struct Topology {
    /// This peer is to relay only for those that have no other way.
    pub stands_aside: bool,
    /// Until then its tree is to lose to any that other sites can join.
    pub gives_way_until: Option<Time>,
    /// It lacks some folders, whatever the roster says so far.
    pub is_partial: bool,
    /// Those that it holds, if so.
    pub folders: FolderHashes,
    /// It keeps tickets of its own, so it takes their holders for children even while it is removed.
    pub has_guests: bool,
    /// Of the site that its settings name.
    pub site_hash: SiteHash,
    /// See [`Tree::folder`](crate::network::offer::Tree::folder).
    pub folder: u16,
    profile: Profile,
    contacts: Vec<Key>,
    /// Keys that have shown that they joined since this roster. Until it changes, they count as contacts.
    recognised: Vec<Key>,
    invitation: Option<TicketProof>,
    inviter: Option<PeerId>,
    /// That one's key, for as long as the roster lacks this peer and has that one as removed.
    removed_inviter: Option<Key>,
    epoch: u64,
    /// The epoch that retired or revoked this peer.
    expelled_in: Option<u64>,
    me: Option<RankedMember>,
    /// Best first.
    members: Vec<RankedMember>,
    /// A position in `members`, or `None` for a peer that was removed or revoked.
    by_key: FxHashMap<Key, Option<usize>>,
    /// Removed and not revoked, so they may have returned since this roster was read.
    removed: Vec<Key>,
    /// The keys at the site that this peer's settings name, in any standing.
    here: Vec<Key>,
    /// The keys at metered sites, in any standing.
    metered: FxHashSet<Key>,
    voters: Vec<PeerId>,
    site: usize,
    /// Best first, each with its name: the first peer that it ever had.
    sites: Vec<(PeerId, Site)>,
    survey: Survey,
    plan: Plan,
    /// The members at this site, best first, without this peer.
    mates: Vec<RankedMember>,
    candidate_sites: Vec<usize>,
    /// The members of those sites that can be dialled, in the order to try them.
    candidates: Vec<RankedMember>,
}

/// A site as the roster has it. One whose peers were all removed keeps its place, so that the others need not move.
struct SiteMembers<'a> {
    first: PeerId,
    can_be_dialled: bool,
    is_metered: bool,
    /// Up, then down.
    kbit: [u32; 2],
    found_kbit: Option<u32>,
    members: Vec<(PeerId, &'a Profile)>,
}

impl Topology {
    pub fn new(config: &Config) -> Topology {
        Topology {
            stands_aside: false,
            gives_way_until: None,
            is_partial: false,
            folders: FolderHashes::default(),
            site_hash: site_hash(&config.profile.site),
            folder: match config.profile.instance {
                Instance::Copy(id) => 1 + (id % u64::from(u16::MAX)) as u16,
                Instance::Original | Instance::Disputed => 0,
            },
            profile: config.profile.clone(),
            contacts: config.contacts.iter().copied().filter(|&key| key != config.profile.key).collect(),
            recognised: Vec::new(),
            invitation: config.invitation.map(|invitation| TicketProof::new(invitation, &config.profile.key)),
            has_guests: false,
            inviter: config.inviter,
            removed_inviter: None,
            epoch: 0,
            expelled_in: None,
            me: None,
            members: Vec::new(),
            by_key: FxHashMap::default(),
            removed: Vec::new(),
            here: config.mates.clone(),
            metered: FxHashSet::default(),
            voters: Vec::new(),
            site: 0,
            sites: Vec::new(),
            survey: Survey::default(),
            plan: Plan::default(),
            mates: Vec::new(),
            candidate_sites: Vec::new(),
            candidates: Vec::new(),
        }
    }

    pub fn read(&mut self, roster: &Roster) {
        let group = |first, profile: &Profile| SiteMembers {
            first,
            can_be_dialled: false,
            is_metered: false,
            kbit: profile.planned_kbit(),
            found_kbit: None,
            members: Vec::new(),
        };
        // A fleet with no public address is on one network, such as a VPN.
        let is_private = roster.iter().all(|peer| peer.standing.is_final() || peer.profile.address.is_none());
        let has_address =
            |profile: &Profile| profile.address.is_some() || (is_private && profile.local_address.is_some());
        let (mut groups, metered) = (BTreeMap::new(), roster.metered());
        for peer in roster.iter() {
            let profile = &peer.profile;
            let group = groups.entry(profile.site.as_str()).or_insert_with(|| group(peer.id, profile));
            if peer.standing == Standing::Member {
                if group.members.is_empty() || profile.found_kbit.is_some() {
                    group.kbit = profile.planned_kbit();
                    group.found_kbit = profile.found_kbit.filter(|_| profile.caps()[0].is_some());
                }
                group.members.push((peer.id, profile));
                group.is_metered |= metered.contains(peer.id);
            }
            group.can_be_dialled |= has_address(profile) && !profile.partial;
        }
        self.profile.found_kbit = roster.by_key(&self.profile.key).and_then(|me| me.profile.found_kbit);
        let home = roster.by_key(&self.profile.key).map_or(&self.profile, |me| &me.profile);
        groups.entry(&home.site).or_insert_with(|| group(PeerId(u16::MAX), home));
        let mut groups: Vec<_> = groups.into_iter().collect();
        groups.sort_by_key(|(_, group)| group.rank());
        self.site = groups.iter().position(|(name, _)| *name == home.site).expect("it was just added");

        self.recognised.clear();
        self.members.clear();
        for (site, (_, group)) in groups.iter().enumerate() {
            self.members.extend(group.members.iter().map(|&(id, profile)| {
                let (has_address, has_local_address) = (has_address(profile), profile.local_address.is_some());
                let rank = Rank(
                    partial_rank(profile.partial)
                        | group.rank() << 17
                        | u64::from(!has_address) << 16
                        | u64::from(id.0),
                );
                RankedMember {
                    id,
                    key: profile.key,
                    rank,
                    site,
                    has_address,
                    has_local_address,
                    found_kbit: group.found_kbit,
                    is_partial: profile.partial,
                    is_metered: group.is_metered,
                }
            }));
        }
        self.members.sort_by_key(|member| member.rank);
        self.by_key = roster.iter().map(|peer| (peer.profile.key, None)).collect();
        self.by_key.extend(self.members.iter().enumerate().map(|(at, member)| (member.key, Some(at))));
        self.epoch = roster.iter().map(|peer| peer.epoch).max().unwrap_or(0);
        let removed = roster.iter().filter(|peer| peer.standing == Standing::Removed).map(|peer| peer.profile.key);
        self.removed = removed.filter(|&key| key != self.profile.key).collect();
        let inviter = self.inviter.and_then(|it| roster.get(it)).filter(|_| !self.lists(&self.profile.key));
        self.removed_inviter = inviter.filter(|it| it.standing == Standing::Removed).map(|it| it.profile.key);
        self.expelled_in = roster.by_key(&self.profile.key).filter(|me| me.standing.is_final()).map(|me| me.epoch);
        self.me = self.member(&self.profile.key).copied();
        self.here = roster.iter().filter(|it| it.profile.site == self.profile.site).map(|it| it.profile.key).collect();
        self.metered = metered.iter().filter_map(|peer| Some(roster.get(peer)?.profile.key)).collect();

        let mates = self.members.iter().filter(|mate| mate.site == self.site && mate.key != self.profile.key);
        self.mates = mates.copied().collect();
        self.sites = groups.iter().map(|(_, group)| (group.first, group.link())).collect();
        self.replan();
    }

    pub fn survey(&self) -> &Survey {
        &self.survey
    }

    pub fn set_survey(&mut self, survey: Survey) {
        self.survey = survey;
        if !self.sites.is_empty() {
            self.replan();
        }
    }

    /// There must be a roster.
    pub fn plan_for(&self, survey: &Survey) -> Plan {
        let present =
            |&(name, site): &(PeerId, Site)| Site { can_relay: site.can_relay && !survey.away.contains(name), ..site };
        let root = self.sites.iter().position(|&(name, _)| Some(name) == survey.root);
        let load = Load { rate: u64::from(survey.load_kbit) * 1000, allows_chains: survey.is_strained };
        let plan = Plan::sparing_the_metered(&Vec::from_iter(self.sites.iter().map(present)), root, load);
        let is_lost = |site: usize| survey.lost.contains(self.sites[site].0);
        (!survey.lost.is_empty()).then(|| plan.without(is_lost)).flatten().unwrap_or(plan)
    }

    /// The plan's own candidates come first. Then come those for when all the fast sites have failed, and those for when the
    /// sites that are away have come back and are the fleet.
    fn plan_candidate_sites(&self) -> Vec<usize> {
        let fast = self.plan.fast_sites().map(|site| self.sites[site].0);
        let away = fast.chain(self.survey.away.iter()).collect();
        let without_fast = self.plan_for(&Survey { away, lost: PeerSet::default(), ..self.survey.clone() });
        let with_all = self.plan_for(&Survey {
            away: PeerSet::default(),
            lost: PeerSet::default(),
            root: None,
            ..self.survey.clone()
        });
        // A fast site that is back is about to be at the top again, so its place as a leaf is not worth a move.
        let is_back = self.survey.away.contains(self.site_name()) && with_all.fast_sites().any(|it| it == self.site);
        let mut all = if is_back { Vec::new() } else { self.plan.candidates(self.site) };
        if is_back || self.plan.fast_sites().any(|it| it == self.site) || self.plan.is_at_top(self.site) {
            all.extend(with_all.candidates(self.site));
            all.extend(without_fast.ways_back());
        } else {
            all.extend(without_fast.candidates(self.site));
            all.extend(with_all.candidates(self.site));
        }
        // A metered site that relays for nobody calls such a site as this one, and pays for being called.
        let is_called = self.me.is_some_and(|me| me.has_address && !me.is_metered);
        all.retain(|&site| !(is_called && self.sites[site].1.is_metered && self.plan.planned_children(site) == 0));
        let is_new = |&(at, site): &(usize, &usize)| *site != self.site && !all[..at].contains(site);
        all.iter().enumerate().filter(is_new).map(|(_, &site)| site).collect()
    }

    fn replan(&mut self) {
        self.plan = self.plan_for(&self.survey);
        self.candidate_sites = self.plan_candidate_sites();
        let at = |site| self.members.iter().filter(move |member| member.site == site);
        // Whole sites fail more often than single peers, so other sites come before the standbys.
        let mut candidates = Vec::new();
        for (choice, &site) in self.candidate_sites.iter().enumerate() {
            let dialled = at(site).filter(|it| it.has_address && !it.is_partial).take(CANDIDATES_PER_SITE);
            candidates.extend(dialled.enumerate().map(|(turn, member)| (choice + 4 * turn, *member)));
        }
        candidates.sort_by_key(|&(order, _)| order);
        self.candidates = candidates.into_iter().map(|(_, member)| member).collect();
    }

    /// `None` for a guest: a peer that has no roster, or is not a member by it.
    pub fn me(&self) -> Option<PeerId> {
        self.me.map(|me| me.id)
    }

    /// What this peer has to show, until it is in the roster.
    pub fn invitation(&self) -> Option<TicketProof> {
        self.invitation.filter(|_| !self.lists(&self.profile.key))
    }

    pub fn key(&self) -> &Key {
        &self.profile.key
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn rank(&self) -> Rank {
        self.me.map_or(Rank(u64::MAX), |me| {
            Rank(me.rank.0 | partial_rank(self.is_partial) | u64::from(self.stands_aside) << 63)
        })
    }

    /// Its rank as the root of a tree. No other site can join a peer that lacks folders, so that must lose to every other, even
    /// to one that stands aside, or that has chosen fewer folders and still holds them all.
    pub fn root_rank(&self) -> Rank {
        let Rank(rank) = self.rank();
        Rank(match (self.is_partial, self.stands_aside && self.me.is_some()) {
            (true, true) => rank | u64::MAX << 17,
            (true, false) => rank | 1 << 63,
            (false, _) if self.gives_way_until.is_some() => rank | 1 << 63,
            (false, true) => rank & !partial_rank(true),
            (false, false) => rank,
        })
    }

    pub fn has_address(&self) -> bool {
        self.me.map_or(self.profile.address.is_some(), |me| me.has_address)
    }

    pub fn is_at_this_site(&self, key: &Key) -> bool {
        self.here.contains(key)
    }

    /// Whether this peer's site is.
    pub fn is_metered(&self) -> bool {
        self.metered.contains(&self.profile.key) || (self.profile.metered && self.me.is_none())
    }

    /// Whether that key is at another site, and that is.
    pub fn is_metered_elsewhere(&self, key: &Key) -> bool {
        self.metered.contains(key) && !self.is_at_this_site(key)
    }

    /// Whether that key's site is, or this peer's.
    pub fn is_metered_link(&self, key: &Key) -> bool {
        self.is_metered() || self.metered.contains(key)
    }

    /// Whether any of these peers is at another site than that member.
    pub fn has_another_site_than(&self, key: &Key, peers: &PeerSet) -> bool {
        let site = self.member(key).map(|member| member.site);
        self.members.iter().any(|member| Some(member.site) != site && peers.contains(member.id))
    }

    /// What this peer's uplink is configured to carry.
    pub fn configured_kbit(&self) -> Option<u32> {
        self.profile.caps()[0]
    }

    /// What the roster says that this peer has found its uplink to carry.
    pub fn found_kbit(&self) -> Option<u32> {
        self.profile.found_kbit
    }

    pub fn member(&self, key: &Key) -> Option<&RankedMember> {
        self.by_key.get(key)?.map(|at| &self.members[at])
    }

    pub fn member_by_id(&self, id: PeerId) -> Option<&RankedMember> {
        self.members.iter().find(|member| member.id == id)
    }

    /// Whether this peer's site is far faster than that peer's.
    pub fn outpaces(&self, other: PeerId) -> bool {
        let up = |site: usize| self.sites[site].1.up;
        self.member_by_id(other).is_some_and(|other| is_far_faster(up(self.site), up(other.site)))
    }

    pub fn members(&self) -> &[RankedMember] {
        &self.members
    }

    pub fn has_hubs(&self) -> bool {
        self.plan.has_hubs()
    }

    pub fn is_hub(&self, member: &RankedMember) -> bool {
        self.plan.is_hub(member.site)
    }

    /// Whether its site is a hub, or the root for want of any.
    pub fn is_at_top(&self, member: &RankedMember) -> bool {
        self.plan.is_at_top(member.site)
    }

    /// Whether the plan has this peer's site at the top.
    pub fn is_root(&self) -> bool {
        self.me.is_some_and(|me| self.is_at_top(&me))
    }

    /// There must be a roster.
    pub fn site_name(&self) -> PeerId {
        self.sites[self.site].0
    }

    pub fn site_count(&self) -> usize {
        self.sites.len()
    }

    /// The sites that the roster would let relay, but where none of these peers could. Each comes as its name, and the
    /// number of children that the plan gives it.
    pub fn absent_relays(&self, contact: &PeerSet) -> Vec<(PeerId, usize)> {
        let mut is_absent = Vec::from_iter(self.sites.iter().map(|(_, site)| site.can_relay));
        let present = self.members.iter().filter(|member| member.has_address && contact.contains(member.id));
        present.for_each(|member| is_absent[member.site] = false);
        let absent = (0..self.sites.len()).filter(|&site| is_absent[site]);
        absent.map(|site| (self.sites[site].0, self.plan.planned_children(site))).collect()
    }

    pub fn mates(&self) -> &[RankedMember] {
        &self.mates
    }

    pub fn candidates(&self) -> &[RankedMember] {
        &self.candidates
    }

    /// The contacts that the roster does not know, which are all of them while there is none.
    pub fn strange_contacts(&self) -> impl Iterator<Item = Key> + Clone + '_ {
        self.contacts.iter().copied().filter(|key| !self.by_key.contains_key(key))
    }

    /// Returns whether they have changed.
    pub fn set_voters(&mut self, voters: &[PeerId]) -> bool {
        let has_changed = self.voters != voters;
        voters.clone_into(&mut self.voters);
        has_changed
    }

    /// Whether these peers include most of the voters, or of the members if the voters are not known.
    pub fn is_quorum(&self, peers: &PeerSet) -> bool {
        match self.voters.len() {
            0 => 2 * peers.len() > self.members.len(),
            seats => 2 * self.voters.iter().filter(|&&voter| peers.contains(voter)).count() > seats,
        }
    }

    pub fn removed(&self) -> &[Key] {
        &self.removed
    }

    /// Whether a peer that is no member may show this one its roster. It may be the only peer that the other still knows,
    /// and so its only way to learn who the members are now.
    pub fn may_be_told(&self, key: &Key) -> bool {
        !self.is_expelled() && (self.member(key).is_some() || self.removed.contains(key))
    }

    /// Whether that key may hold one of this peer's own tickets.
    pub fn may_be_a_guest(&self, key: &Key) -> bool {
        self.has_guests && !self.is_expelled() && !self.lists(key)
    }

    /// A removed peer is in contact with nobody, so its guests can be vouched for only beneath itself.
    pub fn removed_inviter(&self) -> Option<Key> {
        self.removed_inviter
    }

    /// Whether this peer is retired or revoked, so that nobody would take its roster.
    pub fn is_expelled(&self) -> bool {
        self.expelled_in.is_some()
    }

    /// Whether a roster of that epoch is too old to say so.
    pub fn is_expelled_after(&self, epoch: u64) -> bool {
        Some(epoch) < self.expelled_in
    }

    /// Whether the roster has this key, in whatever standing.
    pub fn lists(&self, key: &Key) -> bool {
        self.by_key.contains_key(key)
    }

    /// A member, a removed peer, or a contact that the roster lacks. Only these may be a parent.
    pub fn trusts(&self, key: &Key) -> bool {
        let is_fit = |place: &Option<usize>| place.is_some() || self.removed.contains(key);
        *key != self.profile.key && self.by_key.get(key).map_or_else(|| self.is_contact(key), is_fit)
    }

    pub fn is_contact(&self, key: &Key) -> bool {
        self.contacts.contains(key) || self.recognised.contains(key)
    }

    pub fn is_stranger(&self, key: &Key) -> bool {
        !self.lists(key) && !self.is_contact(key)
    }

    /// Returns whether it was a stranger, and is one no longer.
    pub fn recognise(&mut self, key: Key) -> bool {
        let is_taken = self.is_stranger(&key) && self.recognised.len() < MAX_RECOGNISED;
        self.recognised.extend(is_taken.then_some(key));
        is_taken
    }

    /// A removed peer will do as a parent only for the sake of its newer roster, or for its own guest. And one that has not heard of this peer's
    /// expulsion would wait in vain for its ledger.
    pub fn may_attach(&self, parent: &Key, its_epoch: u64) -> bool {
        self.trusts(parent)
            && !self.is_expelled_after(its_epoch)
            && (its_epoch > self.epoch || !self.removed.contains(parent) || self.removed_inviter == Some(*parent))
    }

    pub fn is_mate(&self, member: &RankedMember) -> bool {
        member.site == self.site
    }

    pub fn can_dial(&self, member: &RankedMember) -> bool {
        member.key != self.profile.key && (member.has_address || member.has_local_address || self.is_mate(member))
    }

    /// Lower is better, and `None` is not in the plan at all. To a hub, one hub is as good as another.
    pub fn preference(&self, parent: &RankedMember) -> Option<usize> {
        let choice = self.candidate_sites.iter().position(|&site| site == parent.site)?;
        Some(if self.plan.is_hub(self.site) && self.plan.is_hub(parent.site) { 0 } else { choice })
    }

    pub fn prefers(&self, one: &RankedMember, other: &RankedMember) -> bool {
        self.preference(one).is_some_and(|one| self.preference(other).is_none_or(|other| one < other))
    }

    /// Whether the plan has this peer's site above that one.
    pub fn outranks(&self, other: &RankedMember) -> bool {
        self.plan.outranks(self.site, other.site)
    }

    /// Whether the plan has that peer's site as a child of this one's.
    pub fn is_planned_child(&self, key: &Key) -> bool {
        self.member(key).is_some_and(|member| self.plan.parent(member.site) == Some(self.site))
    }

    /// Whether the plan has that peer's site as the parent of this one's.
    pub fn is_planned_parent(&self, member: &RankedMember) -> bool {
        self.plan.parent(self.site) == Some(member.site)
    }

    /// How many children at other sites this peer takes before it sends callers elsewhere.
    pub fn max_remote_children(&self) -> usize {
        self.sites.get(self.site).map_or(0, |(_, site)| self.plan.most_children(self.site, site.up))
    }

    /// One peer each of as many idle leaves as would fill this site's downlink. None if the `parent` can fill half of it.
    pub fn suppliers_beside(&self, parent: &Key, contact: &PeerSet) -> Vec<Key> {
        let Some(parent) = self.member(parent) else { return Vec::new() };
        let (up, down) = (|site: usize| self.sites[site].1.up, self.sites[self.site].1.down);
        let is_planned = usize::from(self.is_planned_parent(parent));
        let others = (self.plan.planned_children(parent.site) - is_planned) as u64;
        let spare = up(parent.site).saturating_sub(others * u64::from(self.survey.load_kbit) * 1000);
        let spare = spare.max(up(parent.site) / (others + 1));
        let is_idle = |site| ![self.site, parent.site].contains(&site) && self.plan.planned_children(site) == 0;
        let mut leaves = Vec::from_iter(self.members.iter().filter(|it| {
            // The stripes are equal, so a far slower one would hold up the rest.
            let is_able = it.has_address && !it.is_partial && !it.is_metered && !is_far_faster(spare, up(it.site));
            is_able && is_idle(it.site) && contact.contains(it.id) && is_far_faster(down, spare)
        }));
        leaves.dedup_by_key(|it| it.site);
        // Sites that return together begin at different leaves.
        let first = self.site % leaves.len().max(1);
        leaves.rotate_left(first);
        let mut filled = spare;
        leaves.retain(|it| {
            filled += up(it.site);
            filled - up(it.site) / 2 <= down
        });
        leaves.iter().map(|it| it.key).collect()
    }

    /// The first of this peer's `path`, if it can take in far more than the `parent` can.
    pub fn root_as_a_shortcut(&self, parent: &Key, path: &[PeerId]) -> Option<Key> {
        let (root, parent) = (self.member_by_id(*path.first()?)?, self.member(parent)?);
        let down = |member: &RankedMember| self.sites[member.site].1.down;
        let is_able = root.has_address && !root.is_partial && !root.is_metered && self.is_at_top(root);
        (is_able && is_far_faster(down(root), down(parent))).then_some(root.key)
    }

    /// Whether that peer can be dialled, and has the uplink for a child.
    pub fn can_feed(&self, member: &RankedMember) -> bool {
        member.has_address
            && !member.is_partial
            && self.plan.most_children(member.site, self.sites[member.site].1.up) > 0
    }
}

/// A peer that lacks folders ranks after all that do not, in its site and as a root.
fn partial_rank(is_partial: bool) -> u64 {
    u64::from(is_partial) << 62
}

impl SiteMembers<'_> {
    fn link(&self) -> Site {
        let [up, down] = self.kbit.map(|kbit| u64::from(kbit) * 1000);
        Site { can_relay: self.can_be_dialled, is_metered: self.is_metered, up, down }
    }

    fn rank(&self) -> u64 {
        let slowness = FASTEST_KBIT - self.kbit[0].min(FASTEST_KBIT);
        u64::from(!self.can_be_dialled) << 44
            | u64::from(self.is_metered) << 43
            | u64::from(slowness) << 16
            | u64::from(self.first.0)
    }
}
