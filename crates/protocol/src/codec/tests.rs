//! Whatever is written comes back the same, and no damage to the bytes panics a decoder or yields a broken change.

use super::Coding::{Entropy, Plain};
use super::*;
use crate::change::{Change, DocId, Index};
use driftline_text::{Document, Edit, Id, Span, Splice, StreamId, Version};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::Arc;

/// Any magnitude below 2^62, with small ones the likeliest.
fn number(rng: &mut SmallRng) -> u64 {
    let bits = if rng.random_bool(0.8) { rng.random_range(1..8) } else { rng.random_range(1..62) };
    rng.random_range(0..1 << bits)
}

/// Changes that mostly go on from one another, as typing does, and now and then do anything at all.
struct Authors {
    rng: SmallRng,
    next: Vec<(Id, DocId, u64)>,
}

impl Authors {
    fn new(seed: u64, count: usize) -> Authors {
        let mut rng = SmallRng::seed_from_u64(seed);
        let next = (0..count).map(|_| (Id { stream: StreamId(rng.random()), counter: 0 }, DocId(0), 0)).collect();
        Authors { rng, next }
    }

    fn place(&mut self, own: Id) -> Id {
        let other = self.next[self.rng.random_range(0..self.next.len())].0;
        match self.rng.random_range(0..12) {
            0 => Id { stream: StreamId(self.rng.random()), counter: number(&mut self.rng) },
            1 => own.plus(number(&mut self.rng)),
            2..5 => Id { counter: other.counter.saturating_sub(number(&mut self.rng)), ..other },
            _ => Id { counter: own.counter.saturating_sub(self.rng.random_range(1..3)), ..own },
        }
    }

    fn edit(&mut self, id: Id, clock: u64) -> Edit {
        let count = if self.rng.random_bool(0.8) { 1 } else { self.rng.random_range(0..40) };
        if self.rng.random_bool(0.3) {
            let targets = (0..count).map(|_| Span { start: self.place(id), len: number(&mut self.rng).max(1) });
            return Edit::Delete { id, targets: targets.collect() };
        }
        let count = if self.rng.random_ratio(1, 5000) { 33_000 } else { count.max(1) };
        let letter = |_| if self.rng.random_bool(0.1) { self.rng.random() } else { self.rng.random_range('\0'..'~') };
        let text = (0..count).map(letter).collect();
        let text = if count > 1 && self.rng.random_bool(0.2) { self.seals().into() } else { text };
        Edit::Insert { id, anchor: self.rng.random_bool(0.95).then(|| self.place(id)), clock, text }
    }

    /// Lines of a companion, some with a digit changed.
    fn seals(&mut self) -> String {
        const LINES: [&str; 5] = [
            r"@0QcfW\TQZPPPP8haD81710\cT^1371072Y\afmj]TPPPP8jU8g13j[bmUjTXPPPP8f^117301f:1g31H30  xphpahudxvf ",
            r"M0]oU`T`lTPPPP8`b=8171f^SjWWYXPPPP8hX;4N10n>0UMP100h;0PD07f70gm7T=1cMR81\C60Ta760@60d1X8100  ",
            r"L0]TVajd`RPPPP8Zk;8171R`URmYYSPPPP8\W?6710h;0]R1>00T90XD\100bA0L000 \né",
            ":214240123000000 5548",
            "                                        ",
        ];
        let mut text = String::new();
        while text.is_empty() || self.rng.random_bool(0.3) {
            let mut line = String::from(LINES[self.rng.random_range(0..LINES.len())]);
            if self.rng.random_bool(0.3) {
                let at = self.rng.random_range(0..line.len() - 2);
                line.replace_range(at..=at, &self.rng.random_range(' '..='~').to_string());
            }
            text.extend([&line, "\n"]);
        }
        text
    }

    fn change(&mut self) -> (DocId, Change) {
        let author = self.rng.random_range(0..self.next.len());
        let (mut id, mut doc, mut clock) = self.next[author];
        if self.rng.random_bool(0.1) {
            doc = DocId(self.rng.random_range(0..self.next.len() as u32 * 3));
            (id.counter, clock) = (number(&mut self.rng), number(&mut self.rng));
        }
        let basis = Index(if self.rng.random_bool(0.9) { 7 } else { number(&mut self.rng) });
        let mut change = Change { basis, edits: Default::default() };
        while change.edits.is_empty() || self.rng.random_bool(0.1) {
            let edit = self.edit(id, clock);
            (id, clock) = (edit.span().end(), clock + edit.span().len);
            change.edits.push(edit);
        }
        self.next[author] = (id, doc, clock);
        (doc, change)
    }

    fn batch(&mut self, encoder: &mut ChangeEncoder) -> (Vec<(DocId, Change)>, Vec<u8>) {
        let changes: Vec<_> = (0..self.rng.random_range(0..40)).map(|_| self.change()).collect();
        changes.iter().for_each(|(doc, change)| encoder.push(*doc, &format!("é{}", doc.0), change));
        assert_eq!(encoder.is_empty(), changes.is_empty());
        (changes, encoder.finish())
    }
}

fn doc_of(name: &str) -> DocId {
    DocId(name.trim_start_matches('é').parse().unwrap_or(0))
}

fn damage(rng: &mut SmallRng, bytes: &mut Vec<u8>) {
    let at = rng.random_range(0..=bytes.len());
    match rng.random_range(0..4) {
        0 => bytes.truncate(at),
        1 => drop(bytes.splice(at..at, [0xff; 9])),
        2 => drop(bytes.splice(at.., (0..50).map(|_| rng.random::<u8>()))),
        _ => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
}

fn skim(bytes: &mut &[u8]) -> Result<(Index, Span), Malformed> {
    EncodedChange::skim(bytes).map(|record| (record.basis, record.span))
}

fn assert_sound(change: &Change) {
    assert!(change.edits.windows(2).all(|pair| pair[0].span().end() == pair[1].id()));
    assert!(change.edits.iter().all(|edit| !edit.span().counters().is_empty()));
    let mut bytes = Vec::new();
    write_change(&mut bytes, change);
    assert_eq!(skim(&mut &bytes[..]), Ok((change.basis, change.span())));
    assert_eq!(read_change(&mut &bytes[..]).as_ref(), Ok(change));
}

#[test]
fn links_that_share_predictions_each_carry_just_their_own_changes() {
    let (mut authors, mut shared) = (Authors::new(9, 20), 0);
    let mut encoders = vec![ChangeEncoder::new(Entropy); 4];
    let mut ends = vec![(ChangeDecoder::new(u64::MAX), Vec::new(), Vec::new()); 4];
    for _ in 0..1500 {
        let changes = Vec::from_iter((0..authors.rng.random_range(1..6)).map(|_| authors.change()));
        let names = Vec::from_iter(changes.iter().map(|(doc, _)| format!("é{}", doc.0)));
        let named = || changes.iter().zip(&names).map(|((doc, change), name)| (*doc, name.as_str(), change));
        let rng = &mut authors.rng;
        if rng.random_bool(0.05) {
            ChangeEncoder::restart_together(encoders.iter_mut().filter(|_| rng.random_bool(0.8)).collect());
        }
        let first = &encoders[rng.random_range(0..4)];
        let in_step = Vec::from_iter(encoders.iter().map(|it| it.is_in_step_with(first) && rng.random_bool(0.98)));
        let group = encoders.iter_mut().zip(&in_step).filter_map(|(encoder, is_in)| is_in.then_some(encoder));
        let predictions = ChangeEncoder::predict_together(group.collect(), named());
        for ((encoder, (decoder, sent, read)), is_in_step) in encoders.iter_mut().zip(&mut ends).zip(in_step) {
            for ((doc, name, change), prediction) in named().zip(predictions.iter()) {
                let is_due = rng.random_bool(0.8);
                sent.extend(is_due.then(|| (doc, change.clone())));
                if is_in_step {
                    encoder.push_predicted(prediction, !is_due);
                    shared += 1;
                } else if is_due {
                    encoder.push(doc, name, change);
                }
                if rng.random_bool(0.2) {
                    decoder.decode(&encoder.finish(), doc_of, read).unwrap();
                    assert_eq!(std::mem::take(read), std::mem::take(sent));
                }
            }
        }
    }
    assert!(shared > 4000, "{shared}");
}

#[test]
fn changes_that_are_gathered_take_the_same_bytes_as_those_coded_at_once() {
    for seed in 0..20 {
        let (mut authors, mut encoders) = (Authors::new(seed, 5), [Entropy; 2].map(ChangeEncoder::new));
        for _ in 0..500 {
            let ((doc, change), [prompt, late]) = (authors.change(), &mut encoders);
            let uncoded = Arc::new(Uncoded { doc, name: format!("é{}", doc.0).into(), change });
            prompt.push(doc, &uncoded.name, &uncoded.change);
            match authors.rng.random_range(0..10) {
                0 => late.push(doc, &uncoded.name, &uncoded.change),
                _ => late.gather(&uncoded, 3, 40),
            }
            assert_eq!(late.unpacked_bytes(), prompt.unpacked_bytes());
            match authors.rng.random_range(0..60) {
                0 => ChangeEncoder::restart_together(vec![prompt, late]),
                1..4 => assert_eq!(late.finish(), prompt.finish()),
                _ => {}
            }
        }
    }
}

#[test]
fn an_encoder_may_become_lean_and_full_again_at_any_change() {
    // More streams, authors and letters than a lean context keeps.
    let (mut authors, mut encoder) = (Authors::new(3, 1500), ChangeEncoder::new(Entropy));
    let (mut decoder, mut sent, mut read) = (ChangeDecoder::new(u64::MAX), Vec::new(), Vec::new());
    for count in 0..30_000 {
        match count % 10_000 {
            0 | 8_001 => encoder.make_lean(),
            8_000 | 9_000 => ChangeEncoder::restart_together(vec![&mut encoder]),
            _ => {}
        }
        let (doc, change) = authors.change();
        encoder.push(doc, &format!("é{}", doc.0), &change);
        sent.push((doc, change));
        if authors.rng.random_bool(0.1) {
            decoder.decode(&encoder.finish(), doc_of, &mut read).unwrap();
            assert_eq!(std::mem::take(&mut read), std::mem::take(&mut sent));
        }
    }
}

#[test]
fn records_are_read_and_skimmed_in_sequence() {
    let mut authors = Authors::new(1, 5);
    let changes: Vec<Change> = (0..20_000).map(|_| authors.change().1).collect();
    let mut bytes = Vec::new();
    changes.iter().for_each(|change| write_change(&mut bytes, change));
    let (mut read, mut skimmed) = (&bytes[..], &bytes[..]);
    for change in changes {
        assert_eq!(skim(&mut skimmed), Ok((change.basis, change.span())));
        assert_eq!(read_change(&mut read), Ok(change));
    }
    assert!(read.is_empty() && skimmed.is_empty());
}

/// Each change as its own entry. Every tenth stands alone, and now and then the writer forgets its seats.
fn journal_entries(changes: &[Change]) -> Vec<Vec<u8>> {
    let (mut writer, mut room) = (JournalWriter::default(), Vec::new());
    let entry = |(at, change)| {
        let (mut entry, record) = (Vec::new(), EncodedChange::of(change, &mut room));
        if at % 1000 == 0 {
            writer = JournalWriter::default();
        }
        if at % 10 == 9 {
            JournalWriter::write_alone(&mut entry, &record)
        } else {
            writer.write(&mut entry, &record)
        }
        entry
    };
    changes.iter().enumerate().map(entry).collect()
}

fn read_journal(entries: &[Vec<u8>]) -> Vec<Option<Change>> {
    let (mut reader, bytes) = (JournalReader::default(), entries.concat());
    let mut rest = &bytes[..];
    entries.iter().map(|_| reader.take(&mut rest).unwrap().and_then(|record| record.read().ok())).collect()
}

#[test]
fn a_journal_is_read_back_from_wherever_its_writer_began_afresh() {
    for count in [5, 300] {
        let mut authors = Authors::new(3, count);
        let changes: Vec<Change> = (0..20_000).map(|_| authors.change().1).collect();
        let entries = journal_entries(&changes);
        assert!(entries.iter().filter(|entry| entry[0] >= 0x80).count() > 1000);
        for from in [0, 1000, 19_000] {
            assert!(read_journal(&entries[from..]).into_iter().eq(changes[from..].iter().cloned().map(Some)));
        }
    }
}

#[test]
fn a_change_that_stands_alone_outlives_the_loss_of_any_other() {
    let mut authors = Authors::new(4, 5);
    let changes: Vec<Change> = (0..200).map(|_| authors.change().1).collect();
    for lost in 0..changes.len() {
        let mut entries = journal_entries(&changes);
        entries.remove(lost);
        let read = read_journal(&entries);
        let mut alone = (9..changes.len()).step_by(10).filter(|&at| at != lost);
        assert!(alone.all(|at| read[at - usize::from(at > lost)].as_ref() == Some(&changes[at])));
    }
}

#[test]
fn a_damaged_record_is_refused_or_sound() {
    let mut authors = Authors::new(2, 5);
    for _ in 0..100_000 {
        let mut bytes = Vec::new();
        write_change(&mut bytes, &authors.change().1);
        damage(&mut authors.rng, &mut bytes);
        let skimmed = skim(&mut &bytes[..]);
        if let Ok(change) = read_change(&mut &bytes[..]) {
            assert_eq!(skimmed, Ok((change.basis, change.span())));
            assert_sound(&change);
        }
    }
}

#[test]
fn batches_come_back_the_same() {
    // The largest crowd is more than a link's context can remember.
    for (coding, crowd) in [(Plain, 9), (Entropy, 1), (Entropy, 9), (Entropy, 300), (Entropy, 6000)] {
        let (mut authors, mut encoder, mut decoder) =
            (Authors::new(3, crowd), ChangeEncoder::new(coding), ChangeDecoder::new(u64::MAX));
        for _ in 0..2000 {
            let (changes, bytes) = authors.batch(&mut encoder);
            let mut decoded = Vec::new();
            decoder.decode(&bytes, doc_of, &mut decoded).unwrap();
            assert_eq!(decoded, changes);
        }
    }
}

#[test]
fn a_damaged_batch_is_refused_or_sound() {
    for seed in 0..3000 {
        let (mut authors, mut encoder, mut decoder) = (
            Authors::new(seed, 4),
            ChangeEncoder::new(if seed % 3 == 0 { Plain } else { Entropy }),
            ChangeDecoder::new(u64::MAX),
        );
        for round in 0..4 {
            let (_, mut bytes) = authors.batch(&mut encoder);
            if round >= seed % 4 {
                damage(&mut authors.rng, &mut bytes);
            }
            let mut decoded = Vec::new();
            let _ = decoder.decode(&bytes, doc_of, &mut decoded);
            decoded.iter().for_each(|(_, change)| assert_sound(change));
        }
    }
}

/// `authors` take turns to type `text`, each in a document of their own.
fn typing(authors: u32, text: impl Iterator<Item = char>) -> Vec<(DocId, Change)> {
    let key = |(counter, key): (u64, char), author: u32| {
        let stream = StreamId(author.into());
        let anchor = counter.checked_sub(1).map(|counter| Id { stream, counter });
        let edit =
            Edit::Insert { id: Id { stream, counter }, anchor, clock: counter + 1, text: [key].iter().collect() };
        (DocId(author), Change { basis: Index(1), edits: [edit].into() })
    };
    (0..).zip(text).flat_map(|typed| (0..authors).map(move |author| key(typed, author))).collect()
}

fn coded(changes: &[(DocId, Change)]) -> Vec<u8> {
    let (mut encoder, mut decoded) = (ChangeEncoder::new(Entropy), Vec::new());
    changes.iter().for_each(|(doc, change)| encoder.push(*doc, &doc.0.to_string(), change));
    let bytes = encoder.finish();
    ChangeDecoder::new(u64::MAX).decode(&bytes, doc_of, &mut decoded).unwrap();
    assert!(decoded == changes);
    bytes
}

#[test]
fn interleaved_typing_costs_little_more_than_its_letters() {
    let mut rng = SmallRng::seed_from_u64(6);
    let mut changes = typing(200, std::iter::repeat_n('a', 200));
    for (_, change) in &mut changes {
        let Edit::Insert { text, .. } = &mut change.edits[0] else { unreachable!() };
        *text = [rng.random_range('a'..='p')].iter().collect();
    }
    assert!(coded(&changes).len() * 8 < changes.len() * 5, "four bits a letter, and less than one for the rest");
}

#[test]
fn a_range_of_text_that_was_typed_with_corrections_costs_little_more_than_its_ends() {
    let (mut rng, mut document, mut changes) = (SmallRng::seed_from_u64(7), Document::new(), Vec::new());
    let mut next = [1, 2].map(|stream| Id { stream: StreamId(stream), counter: 0 });
    let mut write = |document: &mut Document, author: usize, splice: Splice| {
        let edit = match splice.deleted {
            0 => document.insert(next[author], splice.position, &splice.inserted),
            len => document.delete(next[author], splice.position, len),
        };
        let change = Change { basis: Index(1), edits: [edit.unwrap()].into() };
        next[author] = change.span().end();
        (DocId(0), change)
    };
    for _ in 0..100 {
        let mut position = rng.random_range(0..=document.len());
        for _ in 0..20 {
            let deleted = usize::from(position > 0 && rng.random_bool(0.25));
            let splice = Splice { position: position - deleted, deleted, inserted: "a".repeat(1 - deleted).into() };
            changes.push(write(&mut document, 0, splice));
            position = position + 1 - 2 * deleted;
        }
    }
    let typing_bytes = coded(&changes).len();
    for _ in 0..20 {
        let splice = Splice { position: rng.random_range(0..document.len() - 40), deleted: 40, inserted: "".into() };
        changes.push(write(&mut document, 1, splice));
    }
    let bytes_each = (coded(&changes).len() - typing_bytes) / 20;
    assert!(bytes_each < 16, "{bytes_each} bytes each, where it takes 24 with no guesses");
}

#[test]
fn a_few_bytes_cannot_unpack_to_much_memory() {
    let changes = typing(1, std::iter::repeat_n('a', 200_000));
    let bytes = coded(&changes);
    let unpadded = &bytes[..=bytes.iter().rposition(|&byte| byte != 0).unwrap()];
    assert!(unpadded.len() < 100);
    assert_eq!(ChangeDecoder::new(u64::MAX).decode(unpadded, doc_of, &mut Vec::new()), Err(Malformed));
}

#[test]
fn both_forms_take_a_batch_up_to_the_same_limit() {
    for seed in 0..200 {
        for coding in [Plain, Entropy] {
            let (changes, bytes) = Authors::new(seed, 4).batch(&mut ChangeEncoder::new(coding));
            let unpacked: u64 = changes.iter().map(|(_, change)| change.unpacked_bytes()).sum();
            let takes = |limit| ChangeDecoder::new(limit).decode(&bytes, doc_of, &mut Vec::new()).is_ok();
            assert!(takes(unpacked) && (changes.is_empty() || !takes(unpacked - 1)));
        }
    }
}

fn version_near(rng: &mut SmallRng, old: &Version) -> Version {
    let mut some_ids = || -> Version {
        let span = |_| {
            let start = if rng.random() { 0 } else { number(rng) };
            let end = if rng.random_ratio(1, 50) { u64::MAX } else { start + number(rng) };
            Span::new(StreamId(rng.random_range(0..12)), start..end)
        };
        (0..4).map(span).collect()
    };
    let mut version = old.without(&some_ids());
    version.merge(&some_ids());
    version
}

#[test]
fn versions_come_back_the_same_and_damage_panics_nothing() {
    let rng = &mut SmallRng::seed_from_u64(4);
    let (mut encoder, mut decoder, mut damaged) = (VersionEncoder::new(), VersionDecoder::new(), VersionDecoder::new());
    let mut sent = vec![Arc::new(Version::default())];
    for _ in 0..20_000 {
        let old = sent[sent.len().saturating_sub(rng.random_range(1..9))].clone();
        let version = if rng.random_bool(0.3) { old.clone() } else { Arc::new(version_near(rng, &old)) };
        assert_eq!(decode_version(&encode_version(&version, &old), &old).as_ref(), Ok(&*version));
        let mut bytes = encoder.encode(&version);
        assert_eq!(decoder.decode(&bytes, &old).as_ref(), Ok(&version));
        damage(rng, &mut bytes);
        let _ = damaged.decode(&bytes, &old);
        sent.push(version);
    }
}

#[test]
fn a_cut_costs_under_two_bytes_for_each_stream_that_moved() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let mut ends: Vec<(StreamId, u64)> = (0..600).map(|_| (StreamId(rng.random()), 100_000)).collect();
    let cut =
        |ends: &[(StreamId, u64)]| Arc::new(ends.iter().map(|&(stream, end)| Span::new(stream, 0..end)).collect());
    let (stable, mut encoder) = (cut(&ends), VersionEncoder::new());
    encoder.encode(&stable);
    for _ in 0..20 {
        ends.iter_mut().for_each(|(_, end)| *end += rng.random_range(1..400));
        assert_eq!(encoder.encode(&stable).len(), 1);
        assert!(encoder.encode(&cut(&ends)).len() < 600 * 3 / 2);
    }
}

#[test]
fn a_hole_that_closes_among_thousands_costs_a_few_bytes() {
    let burst = |number: u64| Span::new(StreamId(7), number * 50..number * 50 + 20);
    let old: Version = (0..20_000).map(burst).collect();
    let mut new = old.clone();
    new.extend([Span::new(StreamId(7), 120..150), Span::new(StreamId(7), 500_025..500_030)]);
    let bytes = encode_version(&new, &old);
    assert!(bytes.len() < 16, "{}", bytes.len());
    assert_eq!(decode_version(&bytes, &old), Ok(new));
}
