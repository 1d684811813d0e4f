//! The sites and peers of a scenario, numbered, and the patterns that name them.

use super::Group;
use anyhow::{Context, Error, Result, ensure};
use driftline_protocol::time::Time;
use serde::Deserialize;
use std::ops::RangeInclusive;

/// A group `ship`, a site `ship.3` or a peer `ship.3.0`. Either number may be a range, as in `ship.0-5.1`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Pattern {
    pub(super) text: String,
    group: String,
    sites: Option<RangeInclusive<usize>>,
    peers: Option<RangeInclusive<usize>>,
}

impl TryFrom<String> for Pattern {
    type Error = Error;

    fn try_from(text: String) -> Result<Pattern> {
        let numbers = |part: &str| -> Result<_> {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let range = first.parse().ok().zip(last.parse().ok()).map(|(first, last)| first..=last);
            range.with_context(|| format!("{part:?} in {text:?} is neither a number nor a range"))
        };
        let mut parts = text.split('.');
        let group = parts.next().unwrap_or_default().to_owned();
        let (sites, peers) = (parts.next().map(numbers).transpose()?, parts.next().map(numbers).transpose()?);
        ensure!(parts.next().is_none(), "{text:?} has more parts than group.site.peer");
        Ok(Pattern { text, group, sites, peers })
    }
}

#[derive(Clone, Debug)]
pub struct Site {
    /// Such as `ship.3`.
    pub name: String,
    pub group: Group,
    /// Its peers, those that join later included.
    pub peers: Vec<usize>,
    number: usize,
}

/// The place of one peer.
#[derive(Clone, Debug)]
pub struct PeerSpec {
    /// Such as `ship.3.0`.
    pub name: String,
    pub site: usize,
    /// None for a founding member.
    pub joins: Option<Time>,
    number: usize,
}

/// All over the lab, a site or a peer is its index here. Founding members come first.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    pub sites: Vec<Site>,
    pub peers: Vec<PeerSpec>,
}

impl Layout {
    pub(super) fn new(groups: &[Group]) -> Layout {
        let mut layout = Layout::default();
        for group in groups {
            for number in 0..group.count {
                let (name, site) = (format!("{}.{number}", group.name), layout.sites.len());
                layout.sites.push(Site { name, group: group.clone(), peers: Vec::new(), number });
                for _ in 0..group.peers {
                    layout.add_peer(site, None);
                }
            }
        }
        layout
    }

    pub(super) fn add_peer(&mut self, site: usize, joins: Option<Time>) -> usize {
        let (peer, number) = (self.peers.len(), self.sites[site].peers.len());
        self.peers.push(PeerSpec { name: format!("{}.{number}", self.sites[site].name), site, joins, number });
        self.sites[site].peers.push(peer);
        peer
    }

    /// The peers so far that match any of the patterns, in order. None matches everyone.
    pub fn select(&self, patterns: Option<&[Pattern]>) -> Vec<usize> {
        let wanted = |&peer: &usize| patterns.is_none_or(|all| all.iter().any(|one| self.matches(one, peer)));
        (0..self.peers.len()).filter(wanted).collect()
    }

    /// The sites of these peers, in order.
    pub fn sites_of(&self, peers: &[usize]) -> Vec<usize> {
        let mut sites: Vec<usize> = peers.iter().map(|&peer| self.peers[peer].site).collect();
        sites.sort_unstable();
        sites.dedup();
        sites
    }

    pub fn group_of(&self, peer: usize) -> &Group {
        &self.sites[self.peers[peer].site].group
    }

    /// Whether the last site and the last peer that a pattern names exist, so that a slip does not pass in silence.
    pub(super) fn has(&self, pattern: &Pattern) -> bool {
        let reaches = |range: &Option<RangeInclusive<usize>>, number| range.as_ref().is_none_or(|r| *r.end() == number);
        let matched =
            || (0..self.peers.len()).filter(|&peer| self.matches(pattern, peer)).map(|peer| &self.peers[peer]);
        matched().any(|spec| reaches(&pattern.sites, self.sites[spec.site].number))
            && matched().any(|spec| reaches(&pattern.peers, spec.number))
    }

    fn matches(&self, pattern: &Pattern, peer: usize) -> bool {
        let (spec, site) = (&self.peers[peer], &self.sites[self.peers[peer].site]);
        let within = |range: &Option<RangeInclusive<usize>>, number| range.as_ref().is_none_or(|r| r.contains(&number));
        site.group.name == pattern.group && within(&pattern.sites, site.number) && within(&pattern.peers, spec.number)
    }
}
