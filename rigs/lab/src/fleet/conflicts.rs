//! Listing and settling conflicts, as a peer's user does.

use super::{Fleet, Reading};
use driftline_protocol::Conflicts;
use driftline_protocol::api::{Conflict, Passage, Rejection, Reply, Request};
use driftline_text::Splice;
use std::ops::Range;

impl Fleet {
    /// In all documents. None unless the peer is awake, and has them.
    pub fn conflicts(&mut self, peer: usize) -> Option<Vec<Conflict>> {
        Some(
            self.inspect(peer, |it| Conflicts(&mut it.by_name()).list(None))?
                .ok()?
                .into_iter()
                .map(|(_, conflict)| conflict)
                .collect(),
        )
    }

    /// Puts `lines` in the place of whole `old` ones, and vouches for them and the line above, as `import` does. The text must be
    /// ASCII. The checker is not told.
    pub fn import_lines(&mut self, peer: usize, old: Range<usize>, lines: &str) {
        self.vouch_for_lines(peer, old, lines, false);
    }

    /// The same, or else as an undo that has waited in a page.
    pub fn vouch_for_lines(&mut self, peer: usize, old: Range<usize>, lines: &str, is_undo: bool) {
        let (doc, open) = (|| Fleet::LOG.into(), false);
        let replies = self.call(peer, [&Request::Watch { doc: doc(), open }, &Request::Unwatch { doc: doc(), open }]);
        let Some([Ok(Reply::Text { text, revision, runs, .. }), _]) = replies else { panic!("{replies:?}") };
        let id_at = |at| runs.iter().flat_map(|run| (0..run.len).map(|n| run.start.plus(n))).nth(at);
        let above = text[..old.start.saturating_sub(1)].rfind('\n').map_or(0, |end| end + 1);
        let passage = Passage {
            after: above.checked_sub(1).and_then(id_at),
            before: id_at(old.end),
            was: text[above..old.end].into(),
            text: [&text[above..old.start], lines].concat(),
            rival: None,
            rival_author: None,
        };
        let (id, patches) = (
            format!("import-{}", revision.0),
            vec![Splice { position: old.start, deleted: old.len(), inserted: lines.into() }],
        );
        let (doc, passages) = (doc(), vec![passage]);
        let request = match is_undo {
            true => Request::Undo { doc, id, base: Some(revision), patches, passages },
            false => Request::LateEdit { doc, id, base: revision, patches, passages },
        };
        self.say(format_args!("{peer} is asked {request:?}"));
        let reply = self.call(peer, [&request]);
        assert!(matches!(reply, Some([Ok(_)])), "{reply:?}");
    }

    /// Puts `text` in the place of `old`, as a restore.
    pub fn restore_text(&mut self, peer: usize, old: Range<usize>, text: &str) {
        let now = self.read(peer, Fleet::LOG).expect("the peer has the log");
        assert!(self.restore_version(
            peer,
            &now,
            vec![Splice { position: old.start, deleted: old.len(), inserted: text.into() }]
        ));
    }

    /// Replaces all the text of an earlier reading. The checker is not told.
    pub fn paste_from(&mut self, peer: usize, old: &Reading, text: &str) -> Result<(), Rejection> {
        self.patch_from(peer, old, 0..old.text.chars().count(), text)
    }

    /// The same for a `range` of it.
    pub fn patch_from(&mut self, peer: usize, old: &Reading, range: Range<usize>, text: &str) -> Result<(), Rejection> {
        let patches = vec![Splice { position: range.start, deleted: range.len(), inserted: text.into() }];
        self.say(format_args!("{peer} is asked {patches:?} on {:?}", old.text));
        let id = format!("paste-{}-{}-{}", old.revision.0, self.elapsed().as_micros(), range.start);
        let (doc, base) = (Fleet::LOG.into(), Some(old.revision));
        let [reply] = self.call(peer, [&Request::Edit { doc, id, base, patches }]).expect("the peer is awake");
        reply.map(drop)
    }

    /// Like [`Fleet::restore_text`], as an undo. The checker is not told.
    pub fn undo_to(&mut self, peer: usize, old: Range<usize>, text: &str) {
        let base = self.read(peer, Fleet::LOG).expect("the peer has the log").revision;
        let patches = vec![Splice { position: old.start, deleted: old.len(), inserted: text.into() }];
        let request = Request::Undo {
            doc: Fleet::LOG.into(),
            id: format!("undo-{}", base.0),
            base: Some(base),
            patches,
            passages: Vec::new(),
        };
        self.say(format_args!("{peer} is asked {request:?}"));
        let reply = self.call(peer, [&request]);
        assert!(matches!(reply, Some([Ok(_)])), "{reply:?}");
    }

    /// The checker is not told, so it takes any edit that this makes for one that nobody asked for.
    pub fn settle_conflict(&mut self, peer: usize, conflict: &Conflict, text: Option<&str>) -> Result<(), Rejection> {
        let request = Request::Settle { conflict: conflict.id, text: text.map(String::from) };
        self.say(format_args!("{peer} is asked {request:?}"));
        let [reply] = self.call(peer, [&request]).expect("the peer is awake");
        reply.map(drop)
    }

    /// Undoes this peer's settlement. The checker is not told.
    pub fn reopen_conflict(&mut self, peer: usize, conflict: &Conflict) -> Result<(), Rejection> {
        let [reply] = self.call(peer, [&Request::Reopen { conflict: conflict.id }]).expect("the peer is awake");
        reply.map(drop)
    }
}
