//! A **segment** is the net change of some edits: the characters that they inserted, in order, and what they deleted.
//!
//! It needs no document. What the edits name of older text is *outside* it, and is there only as placeholders: markers
//! with the lowest key, which no inserted character has. Each stops every scan, so whatever follows one is just what
//! was inserted at that character. A segment is thus itself a small document, and is made and stored as one.
//!
//! Segments compose, and can be thinned at any time. So a long history can lie on disk as a row of them, and its text
//! can be had without ever holding all its markers.

use crate::bytes::{Reader, put_varint};
use crate::delta::Typists;
use crate::document::{FORGOTTEN, GAP};
use crate::dropped::Dropped;
use crate::outline::Outline;
use crate::pieces::{Piece, Pieces};
use crate::sequence::run::{COUNTER_LIMIT, LOWEST};
use crate::wire::{put_id, read_id};
use crate::{Document, Edit, Error, Id, Span, StreamId, Version, merge, snapshot, utf8};
use smallvec::smallvec;
use std::collections::BTreeMap;
use std::ops::Range;

/// With fewer, it is not worth trying whether a segment is shorter when coded for [`Typists::Several`].
const PIECES_TO_LEARN_FROM: usize = 100;

/// The net change of some edits to one document. It is *whole* until it has been [thinned](Segment::thinned).
#[derive(Clone, Default)]
pub struct Segment {
    /// Its frontier is not kept up.
    outline: Outline,
    /// One range for each stream, from its first edit here to its last.
    ids: Version,
    dropped: Dropped,
}

impl Segment {
    /// Compacts edits that are in causal order. Of each stream they must leave out none between the first and the last,
    /// or else only its [`ids`](Segment::ids) are to be believed.
    ///
    /// Those that a document would refuse are skipped, except that a delete takes whichever of its targets exist.
    pub fn of<'a>(edits: impl Iterator<Item = &'a Edit> + Clone) -> Segment {
        let own = hull(edits.clone().map(Edit::span).filter(|span| span.end().counter < COUNTER_LIMIT));
        let is_outside = |named: Span| {
            let first = own.ranges(named.start.stream).first().map_or(COUNTER_LIMIT - 1, |range| range.start);
            let counters = named.start.counter..named.end().counter.min(first);
            (!counters.is_empty() && named.start.stream != FORGOTTEN.stream)
                .then(|| Span::new(named.start.stream, counters))
        };
        let mut pieces = Pieces::default();
        for span in Version::from(Vec::from_iter(edits.clone().flat_map(Edit::names).filter_map(is_outside))).spans() {
            pieces.push(Piece { span, key: LOWEST, deletes: smallvec![FORGOTTEN] });
        }
        let placeholders = Outline { pieces, thin: true, ..Outline::default() };
        let mut document = placeholders.with_least_frontier().into_document().expect("placeholders are sound");
        edits.for_each(|edit| drop(document.apply(edit)));
        let all = Segment { outline: Outline { thin: false, ..document.into_outline() }, ..Segment::default() };
        // An edit that was skipped still counts among its ids, or a reader could take it to have nothing new.
        Segment { ids: own, ..all.without(&Version::default()) }
    }

    /// For each stream, the ids from its first edit here to its last. Those between may belong to other documents.
    pub fn ids(&self) -> &Version {
        &self.ids
    }

    /// The highest key that any of its edits had.
    pub fn clock(&self) -> u64 {
        self.outline.clock
    }

    /// Whether it lacks any of its markers.
    pub fn is_thin(&self) -> bool {
        self.outline.thin
    }

    /// How many markers it lacks.
    pub fn dropped_markers(&self) -> u64 {
        self.dropped.count
    }

    /// The outside characters at which it inserts. Whatever it is applied to must have them.
    pub fn anchors(&self) -> Version {
        let (mut anchors, mut last) = (Vec::new(), None);
        for piece in self.outline.pieces.iter() {
            let placeholder = is_outside(&piece).then(|| Span::from(piece.last()));
            anchors.extend(std::mem::replace(&mut last, placeholder).filter(|_| placeholder.is_none()));
        }
        anchors.into()
    }

    /// Whether it has a place for each of these characters that it inserted.
    pub fn has_all(&self, characters: &Version) -> bool {
        let wanted = if self.is_thin() { characters.intersection(&self.ids) } else { return true };
        let present = self.outline.pieces.iter().filter(|piece| !piece.is_gap() && wanted.touches(piece.span));
        wanted.is_empty() || Version::from(Vec::from_iter(present.map(|piece| piece.span))).includes(&wanted)
    }

    /// The characters that it inserted and did not delete.
    pub fn live(&self) -> Version {
        Vec::from_iter(self.outline.pieces.iter().filter(Piece::is_live).map(|piece| piece.span)).into()
    }

    /// What these segments inserted and none of them deleted, once, in the order of its ids, but for what is `left_out`. It needs no document.
    pub fn text_of_all(segments: impl Iterator<Item = Segment>, left_out: Version) -> String {
        let (mut characters, mut deleted) = (BTreeMap::new(), Vec::from(left_out));
        for Segment { outline, .. } in segments {
            let mut text = outline.text.chars();
            for piece in outline.pieces.iter() {
                if piece.is_live() {
                    characters.extend((0..piece.span.len).map(|at| piece.span.start.plus(at)).zip(&mut text));
                } else if is_outside(&piece) && piece.deletes.iter().any(|delete| delete.stream != FORGOTTEN.stream) {
                    deleted.push(piece.span);
                }
            }
        }
        let deleted = Version::from(deleted);
        characters.into_iter().filter(|&(id, _)| !deleted.contains(id)).map(|(_, character)| character).collect()
    }

    /// The markers that it has kept.
    pub fn markers(&self) -> Version {
        let is_marker = |piece: &Piece| !piece.is_live() && !piece.is_gap() && !is_outside(piece);
        Vec::from_iter(self.outline.pieces.iter().filter(is_marker).map(|piece| piece.span)).into()
    }

    /// The net change of its edits and of `newer`'s, which came after them.
    ///
    /// It must [have](Segment::has_all) `newer`'s anchors. Text at any that it has dropped is left out.
    pub fn then(self, newer: Segment) -> Segment {
        let ids = hull(self.ids.spans().chain(newer.ids.spans()));
        let dropped = self.dropped.and(newer.dropped);
        Segment { outline: merge::apply(self.outline, newer.outline, Some(&self.ids)), ids, dropped }
    }

    /// Without its markers, except those in `keep`.
    pub fn thinned(mut self, keep: &Version) -> Segment {
        let dropped = self.outline.drop_markers(keep, is_outside).and(self.dropped);
        Segment { outline: without_idle_placeholders(self.outline), dropped, ..self }
    }

    /// What is left of a whole one for a document that holds `since`.
    pub fn without(self, since: &Version) -> Segment {
        let Outline { pieces: all, text: all_text, .. } = &self.outline;
        let (mut pieces, mut text, mut rest_of_text) = (Pieces::default(), String::new(), all_text.as_str());
        let mut new_ids = Hull::default();
        for mut rest in all.iter() {
            while rest.span.len > 0 {
                let (mut piece, is_old) = rest.take_alike(since);
                let characters = utf8::take(&mut rest_of_text, piece.live());
                if is_old || is_outside(&piece) {
                    piece.deletes.retain(|delete| delete.stream != FORGOTTEN.stream && !since.contains(*delete));
                    piece.deletes.extend(piece.deletes.is_empty().then_some(FORGOTTEN));
                    piece.key = LOWEST;
                } else {
                    text.push_str(characters);
                    new_ids.add(piece.span);
                }
                piece.deletes.iter().for_each(|&delete| new_ids.add(delete.into()));
                pieces.push(piece);
            }
        }
        let outline = without_idle_placeholders(Outline { pieces, text, ..self.outline });
        Segment { outline, ids: new_ids.into_version(), ..self }
    }

    /// In as few bytes as it can manage: about two for each keystroke of a whole one.
    pub fn to_bytes(&self) -> Vec<u8> {
        let is_long = self.outline.pieces.iter().nth(PIECES_TO_LEARN_FROM).is_some();
        self.encode(|document| {
            let write = |typists| snapshot::write_beyond(document, &before(&self.ids), typists);
            let for_one = write(Typists::One);
            is_long.then(|| write(Typists::Several)).filter(|it| it.len() < for_one.len()).unwrap_or(for_one)
        })
    }

    /// In several times as many bytes, and a tenth of the time.
    pub fn to_bytes_fast(&self) -> Vec<u8> {
        self.encode(Document::snapshot_fast)
    }

    /// Reads either form, and checks all of it. Whether it fits a document shows only when it is applied.
    pub fn from_bytes(bytes: &[u8]) -> Result<Segment, Error> {
        let mut reader = Reader(bytes);
        let (ids, dropped) = read_head(&mut reader)?;
        let outline = snapshot::read_beyond(reader.0.into(), &before(&ids))?.into_outline();
        Ok(Segment { outline, ids, dropped })
    }

    /// The same for bytes that this program wrote. See [`Document::from_own_snapshot`].
    pub fn from_own_bytes(bytes: &[u8]) -> Result<Segment, Error> {
        let mut reader = Reader(bytes);
        let (ids, dropped) = read_head(&mut reader)?;
        let outline = snapshot::read_unchecked(reader.0.into(), &before(&ids))?.into_outline();
        Ok(Segment { outline, ids, dropped })
    }

    /// Its [`ids`](Segment::ids), without decoding the rest.
    pub fn ids_of(bytes: &[u8]) -> Result<Version, Error> {
        read_head(&mut Reader(bytes)).map(|(ids, _)| ids)
    }

    /// See [`Document::unpacked_snapshot_bytes`].
    pub fn unpacked_bytes(bytes: &[u8]) -> Result<u64, Error> {
        let mut reader = Reader(bytes);
        read_head(&mut reader)?;
        Document::unpacked_snapshot_bytes(reader.0)
    }

    fn encode(&self, write: impl FnOnce(&Document) -> Vec<u8>) -> Vec<u8> {
        let mut bytes = Vec::new();
        put_varint(&mut bytes, self.ids.spans().count() as u64);
        for span in self.ids.spans() {
            put_id(&mut bytes, span.start);
            put_varint(&mut bytes, span.len);
        }
        self.dropped.write(&mut bytes);
        // Only segments that contradict each other can be composed into one that is no document. It then reads as damaged.
        if let Ok(document) = self.outline.clone().with_least_frontier().into_document() {
            bytes.extend(write(&document));
        }
        bytes
    }
}

impl Document {
    /// Applies the edits that `segment` stands for, of which it must hold none. It is thin afterwards if either was.
    ///
    /// Text at an anchor that it lacks is left out, and a delete skips the targets that are missing. Costs a pass
    /// through both.
    pub fn with_segment(self, segment: Segment) -> Result<Document, Error> {
        let mut outline = merged(self, segment);
        if outline.thin {
            outline.rewrite_gaps(|_| GAP);
            outline.frontier.push(GAP.plus(1));
        }
        outline.into_document()
    }

    /// The same for a whole document and a segment whose edits are all stable. It drops their markers for good, except
    /// those in `keep` and a few that stand for the rest.
    ///
    /// Unlike a purge it lowers no key. So a segment of edits that were made before those were stable still applies,
    /// if `keep` has its anchors. The result is not thin, and a purge takes the markers that are left.
    pub fn settled(self, segment: Segment, keep: &Version) -> Result<Document, Error> {
        let mut outline = merged(self, segment);
        outline.purged = outline.drop_markers(keep, |_| false).fingerprint + outline.purged;
        outline.rewrite_gaps(|delete| delete);
        // It forgets the streams that have nothing left, as a purge does.
        let named = outline.named();
        outline.frontier.retain(|next| named.0.contains_key(&next.stream));
        Outline { floor: outline.clock, thin: false, ..outline }.into_document()
    }

    /// Of its text, the ids of that, and every character that it has ever had. Replicas that hold the same edits agree in
    /// it, however far each has purged, and whatever their segments have dropped.
    pub fn checksum(&self) -> u32 {
        let (mut hasher, mut history) = (crc32fast::Hasher::new(), self.purged);
        self.sequence.for_each_run(|run| {
            history = history + Span { start: self.sequence.streams.id(run.name), len: run.len }.into();
        });
        for Span { start, len } in self.runs(0..self.len()) {
            hasher.update([start.stream.0, start.counter, len].map(u64::to_le_bytes).as_flattened());
        }
        hasher.update(self.text().as_bytes());
        hasher.update(&history.0.to_le_bytes());
        hasher.finalize()
    }
}

/// Its frontier leaves out the stream of the deletes that are made up.
fn merged(document: Document, segment: Segment) -> Outline {
    let mut outline = merge::apply(document.into_outline(), segment.outline, None);
    let ends = outline.frontier.iter().map(|next| Span::new(next.stream, 0..next.counter));
    outline.frontier = hull(ends.chain(segment.ids.spans())).spans().map(Span::end).collect();
    Outline { purged: outline.purged + segment.dropped.fingerprint, ..outline }
}

fn read_head(reader: &mut Reader) -> Result<(Version, Dropped), Error> {
    let mut ids = Hull::default();
    for _ in 0..reader.count(usize::MAX)? {
        let span = Span { start: read_id(reader)?, len: reader.varint()? };
        if span.len == 0 || span.start.counter.saturating_add(span.len) >= COUNTER_LIMIT {
            return Err(Error::Corrupt("a segment's ids are out of bounds"));
        }
        ids.add(span);
    }
    Ok((ids.into_version(), Dropped::read(reader)?))
}

/// The earlier ids of the same streams. Only placeholders have those.
fn before(ids: &Version) -> Version {
    let earlier = ids.spans().map(|span| Span::new(span.start.stream, 0..span.start.counter));
    Vec::from_iter(earlier.filter(|span| span.len > 0)).into()
}

fn is_outside(piece: &Piece) -> bool {
    piece.key == LOWEST
}

/// Leaves out the placeholders that are neither deleted nor followed by anything.
fn without_idle_placeholders(mut outline: Outline) -> Outline {
    let mut anchor = None;
    for piece in std::mem::take(&mut outline.pieces).drain() {
        if is_outside(&piece) && piece.deletes[..] == [FORGOTTEN] {
            anchor = Some(Piece { span: piece.last().into(), ..piece });
        } else {
            let anchor = anchor.take().filter(|_| !is_outside(&piece));
            anchor.into_iter().chain([piece]).for_each(|piece| outline.pieces.push(piece));
        }
    }
    outline
}

/// For each stream, the one range that includes all that was added of it.
#[derive(Default)]
struct Hull(BTreeMap<StreamId, Range<u64>>);

impl Hull {
    fn add(&mut self, span: Span) {
        let new = span.counters();
        let range = self.0.entry(span.start.stream).or_insert(new.clone());
        *range = range.start.min(new.start)..range.end.max(new.end);
    }

    /// Without the stream of the deletes that are made up.
    fn into_version(mut self) -> Version {
        self.0.remove(&FORGOTTEN.stream);
        self.0.into_iter().map(|(stream, counters)| Span::new(stream, counters)).collect()
    }
}

fn hull(spans: impl Iterator<Item = Span>) -> Version {
    let mut hull = Hull::default();
    spans.for_each(|span| hull.add(span));
    hull.into_version()
}

impl Outline {
    /// The ids of its pieces and of their deletes.
    fn named(&self) -> Hull {
        let mut named = Hull::default();
        for piece in self.pieces.iter() {
            piece.deletes.iter().map(|&delete| delete.into()).chain([piece.span]).for_each(|span| named.add(span));
        }
        named
    }

    /// With a frontier of just the streams that it names, each as far as it does.
    fn with_least_frontier(self) -> Outline {
        let frontier: Vec<Id> = self.named().into_version().spans().map(Span::end).chain([GAP.plus(1)]).collect();
        Outline { frontier, ..self }
    }

    /// Leaves each marker that stands for a gap with one delete, which is made from its true one.
    fn rewrite_gaps(&mut self, delete_for: impl Fn(Id) -> Id) {
        for mut piece in std::mem::take(&mut self.pieces).drain() {
            if piece.is_gap() {
                piece.deletes = smallvec![delete_for(piece.deletes[0])];
            }
            self.pieces.push(piece);
        }
    }
}
