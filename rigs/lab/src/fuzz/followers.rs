//! An edit goes along with its anchor only if that was issued again somewhere else after the edit was typed.
//!
//! It goes by what was issued, and not by any report, so it can also judge where the anchor's author cannot say.

use crate::fleet::{Fleet, Issue, IssueKind};
use driftline_text::{Edit, Id, Span};

/// A change that was issued again, and on whose text an edit hangs, directly or by way of other such changes.
pub struct Leader {
    pub ids: Span,
    pub text: String,
    /// Those of all its versions.
    pub anchors: Vec<char>,
    /// The follower's author had been shown it without its anchor, in the place that it has from then on.
    pub had_moved_before: bool,
}

/// The leaders of the edit that typed this character, leaving out those that had come to rest before it. `seen` is the text
/// that it left on its own peer.
pub fn leaders(fleet: &Fleet, doc: &str, character: char, seen: &str) -> Vec<Leader> {
    let issues = Vec::from_iter(fleet.issues.iter().filter(|it| *it.doc == *doc).map(|it| (it, it.text())));
    let versions_of = |character| Vec::from_iter((0..issues.len()).filter(|&at| issues[at].1.contains(character)));
    let anchors_of = |versions: &[usize]| {
        let anchors = versions.iter().flat_map(|&at| issues[at].0.anchors());
        Vec::from_iter(anchors.filter_map(|anchor| fleet.versions.character(doc, anchor)))
    };
    let own = versions_of(character);
    let Some(&typed) = own.first() else { return Vec::new() };
    let (follower, mut leaders, mut met, mut next) = (issues[typed].0, Vec::new(), vec![typed], anchors_of(&own));
    while let Some(anchor) = next.pop() {
        let versions = versions_of(anchor);
        // The newest claim's version wins, though a peer that has not read of it may issue another afterwards.
        let again = versions.iter().filter(|&&at| issues[at].0.is_again());
        let Some(&last) = again.max_by_key(|&&at| issues[at].0.read) else { continue };
        // A peer shows it where it was until it has read of the claim, and for as long as it has an old copy.
        let is_unaware = follower.read < issues[last].0.read || matches!(follower.kind, IssueKind::Stranded { .. });
        let is_in_time = last > typed || is_unaware;
        if !is_in_time || met.contains(&versions[0]) {
            continue;
        }
        met.push(versions[0]);
        let ((first, text), anchors) = (&issues[versions[0]], anchors_of(&versions));
        next.extend(&anchors);
        let had_moved_before = versions.len() == 2 && was_refreshed(fleet, first, follower, seen);
        leaders.push(Leader { ids: first.change.span(), text: text.clone(), anchors, had_moved_before });
    }
    leaders
}

/// Whether this character was typed on an old copy, which a refresh may have changed, or else did not follow that leader.
pub fn may_have_seen_the_move(fleet: &Fleet, doc: &str, character: char, leader: Span) -> bool {
    let typed = fleet.issues.iter().find(|it| *it.doc == *doc && it.text().contains(character));
    typed.is_some_and(|it| matches!(it.kind, IssueKind::Stranded { .. }))
        || leaders(fleet, doc, character, "").iter().all(|it| it.ids != leader)
}

/// Whether the leader was stranded on the follower's peer, and the fleet's delete of its anchor had reached that old copy.
fn was_refreshed(fleet: &Fleet, leader: &Issue, follower: &Issue, seen: &str) -> bool {
    let IssueKind::Stranded { withdrawn, first_text } = &follower.kind else { return false };
    let [Edit::Insert { anchor: Some(anchor), .. }] = leader.change.edits[..] else { return false };
    let is_stranded = withdrawn.covers(leader.change.span()) || matches!(leader.kind, IssueKind::Stranded { .. });
    let has_left = |it| first_text.contains(it) && !seen.contains(it);
    let mut deletes = fleet.issues.iter().filter(|it| it.doc == leader.doc && deletes(it, anchor));
    leader.peer == follower.peer
        && is_stranded
        && fleet.versions.character(&leader.doc, anchor).is_some_and(has_left)
        && deletes.all(|it| matches!(it.kind, IssueKind::Live) && !fleet.ever_withdrawn.touches(it.change.span()))
}

fn deletes(issue: &Issue, id: Id) -> bool {
    let deletes = issue.change.edits.iter().filter(|edit| matches!(edit, Edit::Delete { .. }));
    deletes.flat_map(Edit::names).any(|target| (target.start..target.end()).contains(&id))
}
