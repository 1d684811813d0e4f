//! Changes and bases at the limits, from sound peers and from the rogue.

use super::*;
use crate::api::{Rejection, Reply};
use crate::change::{Change, highest_clock};
use crate::clients::edit::{self, Draft};
use crate::env::DocEvent;
use driftline_text::{Edit, Id, Splice};

impl Site {
    fn text(&mut self, peer: usize) -> String {
        self.peers[peer].inspect().unwrap().peek("log").unwrap()
    }

    fn edit(&mut self, peer: usize, patches: Vec<Splice>) -> Result<Reply, Rejection> {
        self.run_for(Duration::from_millis(20));
        let Peer { env, replica: Replica { documents, reports, recovery, .. }, .. } = &mut self.peers[peer];
        let (doc, id) = (documents.catalog.find("log").unwrap(), self.now.micros.to_string());
        let result =
            edit::save(env, documents, reports, recovery, doc, id.as_str().into(), Draft::Patches(None, patches));
        self.peers[peer].spread_events();
        result
    }

    /// The rogue sends these inserts as one change, which it does not keep.
    fn forge(&mut self, inserts: &[(u64, &str)]) {
        self.forge_as(ROGUE, inserts)
    }

    fn forge_as(&mut self, author: usize, inserts: &[(u64, &str)]) {
        let rogue = &mut self.peers[ROGUE];
        let mut id = Id { stream: PeerId(author as u16).stream(self.now.micros), counter: 0 };
        let edits = inserts.iter().map(|&(clock, text)| {
            let edit = Edit::Insert { id, anchor: None, clock, text: text.into() };
            id = edit.span().end();
            edit
        });
        let change = Change { basis: rogue.replica.documents.progress.held().index, edits: edits.collect() };
        rogue.env.effects.raise(DocEvent::Change(rogue.replica.documents.catalog.find("log").unwrap(), change));
        rogue.spread_events();
    }

    fn run_until(&mut self, mut is_so: impl FnMut(&mut Site) -> bool) {
        let has_come = (0..200).any(|_| {
            self.run_for(Duration::from_secs(5));
            is_so(self)
        });
        assert!(has_come);
    }
}

fn splice(position: usize, deleted: usize, inserted: &str) -> Vec<Splice> {
    vec![Splice { position, deleted, inserted: inserted.into() }]
}

#[test]
fn an_absurd_clock_is_refused() {
    let mut site = Site::new(0);
    site.forge(&[((1 << 56) - 1, "!")]);
    site.run_for(Duration::from_secs(5));
    site.edit(0, splice(3, 0, " floe")).unwrap();
    site.run_until(|site| site.text(1) == "ice floe");
}

#[test]
fn no_clock_that_is_taken_stops_typing_or_keeps_it_from_a_neighbour() {
    for (beyond, text) in [(0, "??!ice"), (1, "??ice"), (1 << 24, "??ice")] {
        let mut site = Site::new(0);
        let read = site.peers[0].replica.documents.progress.read();
        site.forge(&[(highest_clock(read) + beyond, "!")]);
        for peer in [0, 1] {
            site.run_for(Duration::from_secs(1));
            site.edit(peer, splice(0, 0, "?")).unwrap();
        }
        site.run_for(Duration::from_secs(1));
        assert_eq!([site.text(0), site.text(1)], [text; 2]);
        assert_eq!(site.peers[0].replica.documents.progress.read(), read, "the council has not helped");
        site.absent = vec![ROGUE];
        site.run_for(Duration::from_secs(120));
        site.edit(0, splice(0, 2, "")).unwrap();
        site.run_until(|site| site.text(1) == text[2..]);
    }
}

#[test]
fn known_issue_a_member_with_a_changed_program_writes_in_anothers_name() {
    let mut site = Site::new(0);
    site.forge_as(1, &[(1 << 20, "!")]);
    site.run_until(|site| site.text(0) == "!ice");
    assert_eq!(site.peers[0].inspect().unwrap().authors("log").unwrap().1[0].0, PeerId(1));
}

#[test]
fn a_change_larger_than_any_client_may_make_is_read_back_by_all_who_took_it() {
    let (mut site, text) = (Site::new(0), "x".repeat((8 << 20) + 64));
    site.forge(&[(1 << 30, &text), (1 << 31, &text)]);
    site.run_until(|site| (0..ROGUE).all(|peer| site.text(peer).len() == 2 * text.len() + 3));
}

#[test]
fn a_delete_that_comes_to_name_over_a_million_scraps_is_issued_again() {
    const SCRAPS: usize = 1_400_000;
    const SHIP: usize = 2;
    let mut site = Site::new(0);
    site.peers[0].submit(site.now, RequestId(0), Motion::SetVoters(vec![PeerId(0)]));
    site.edit(0, splice(0, 3, &"7,".repeat(SCRAPS))).unwrap();
    site.run_for(Duration::from_secs(60));
    site.absent = vec![1, SHIP];
    for peer in [1, SHIP] {
        site.peers[0].submit(site.now, RequestId(peer as u64), remove(peer as u16));
    }
    site.edit(SHIP, splice(0, 2 * SCRAPS, "New season")).unwrap();
    for first in (0..SCRAPS).step_by(10_000) {
        site.edit(0, (first..first + 10_000).flat_map(|scrap| splice(scrap + 1, 1, "")).collect()).unwrap();
    }
    site.run_for(Duration::from_secs(120));
    site.run_until(|site| site.peers[0].inspect().unwrap().health().markers == 0);
    site.absent = vec![1];
    site.run_until(|site| site.text(0) == "New season");
    assert_eq!(site.text(SHIP), "New season");
}
