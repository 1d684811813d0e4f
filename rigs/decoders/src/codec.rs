//! Changes and versions, as links and journals carry them. Each decoder keeps a context, so an input is a series.

use crate::{Target, history, parts};
use driftline_protocol::change::{Change, DocId, Index};
use driftline_protocol::fuzzing::codec::*;
use driftline_text::{Edit, Id, StreamId};
use std::sync::Arc;

/// The batches of one link, plain or entropy-coded.
pub const BATCHES: Target = Target { name: "batches", run: read_batches, seeds: batches };

/// The blocks of one journal.
pub const JOURNALS: Target = Target { name: "journals", run: read_journal, seeds: journals };

/// The versions of one link.
pub const VERSIONS: Target = Target { name: "versions", run: read_versions, seeds: versions };

fn changes(count: usize) -> Vec<Change> {
    let edits = history::edits(count);
    let change = |(number, edits): (u64, &[Edit])| Change { basis: Index(number / 20), edits: edits.into() };
    (0..).zip(edits.chunk_by(|a, b| a.span().end() == b.id() && a.span().len > 1)).map(change).collect()
}

/// What came by a link is journalled, and must read back.
fn assert_sound(change: &Change) {
    assert!(change.edits.windows(2).all(|pair| pair[0].span().end() == pair[1].id()));
    let mut bytes = Vec::new();
    write_change(&mut bytes, change);
    assert_eq!(read_change(&mut &bytes[..]).as_ref(), Ok(change));
}

fn read_batches(input: &[u8]) -> bool {
    let (mut decoder, mut changes) = (ChangeDecoder::new(u64::MAX), Vec::new());
    let doc_of = |name: &str| DocId(name.len() as u32);
    parts::split(input).all(|batch| {
        let is_accepted = decoder.decode(batch, doc_of, &mut changes).is_ok();
        // It may go on by any other link.
        let mut encoder = ChangeEncoder::new(Coding::Entropy);
        changes.iter().for_each(|(doc, change)| encoder.push(*doc, &"n".repeat(doc.0 as usize), change));
        let mut again = Vec::new();
        assert_eq!(ChangeDecoder::new(u64::MAX).decode(&encoder.finish(), doc_of, &mut again), Ok(()));
        assert!(again == changes);
        changes.drain(..).for_each(|(_, change)| assert_sound(&change));
        is_accepted
    })
}

fn batches() -> Vec<Vec<u8>> {
    let id = Id { stream: StreamId(9), counter: 0 };
    let paste = Edit::Insert { id, anchor: None, clock: 1, text: "ice ".repeat(10_000).into() };
    let series = [changes(3), changes(40), changes(200), vec![Change { basis: Index(1), edits: [paste].into() }]];
    let link = |changes: &Vec<Change>, mut encoder: ChangeEncoder| {
        parts::join(changes.chunks(15).map(|batch| {
            for (number, change) in batch.iter().enumerate() {
                encoder.push(DocId(number as u32 / 6), &format!("log {}", number / 6), change);
            }
            encoder.finish()
        }))
    };
    let plain = series[..3].iter().map(|changes| link(changes, ChangeEncoder::new(Coding::Plain)));
    plain.chain(series.iter().map(|changes| link(changes, ChangeEncoder::new(Coding::Entropy)))).collect()
}

fn read_journal(input: &[u8]) -> bool {
    let (mut reader, mut is_whole) = (JournalReader::default(), true);
    for mut block in parts::split(input) {
        while !block.is_empty() {
            let Ok(record) = reader.take(&mut block) else {
                is_whole = false;
                break;
            };
            let Some((record, Ok(change))) = record.map(|record| (record.span, record.read())) else { continue };
            assert_eq!(record, change.span());
            assert_sound(&change);
        }
    }
    is_whole
}

fn journals() -> Vec<Vec<u8>> {
    let journal = |count| {
        let (mut writer, mut room) = (JournalWriter::default(), Vec::new());
        parts::join(changes(count).chunks(10).map(|changes| {
            let mut block = Vec::new();
            JournalWriter::write_alone(&mut block, &EncodedChange::of(&changes[0], &mut room));
            changes[1..].iter().for_each(|change| writer.write(&mut block, &EncodedChange::of(change, &mut room)));
            block
        }))
    };
    [3, 20, 100].map(journal).into()
}

fn read_versions(input: &[u8]) -> bool {
    let (mut decoder, mut last) = (VersionDecoder::new(), Arc::default());
    parts::split(input).all(|bytes| {
        let _ = decode_version(bytes, &last);
        let Ok(version) = decoder.decode(bytes, &last) else { return false };
        assert_eq!(decode_version(&encode_version(&version, &last), &last).as_ref(), Ok(&*version));
        let mut both = version.without(&last);
        both.merge(&last);
        assert!(version.spans().all(|span| both.covers(span)));
        last = version;
        true
    })
}

fn versions() -> Vec<Vec<u8>> {
    let edits = history::edits(60);
    let link = |stride| {
        let mut encoder = VersionEncoder::new();
        let version = |count| Arc::new(edits[..count].iter().step_by(stride).map(Edit::span).collect());
        parts::join([0, 5, 30, 5, 60, 45].map(|count| encoder.encode(&version(count))))
    };
    [1, 2, 7].map(link).into()
}
