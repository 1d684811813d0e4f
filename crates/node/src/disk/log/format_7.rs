//! Reads the logs of a folder of format 7, for its conversion and for a doctor that must not convert it.
//!
//! There a file was just the frames, end to end. Each was synced in the log, and then added to the copy. So the log may end
//! in a torn frame. Two things tell that from damage: the length of the copy, and that each frame says how much of the log
//! had been synced before it.

use super::files_of;
use crate::disk::bad_pages::BadPages;
use crate::disk::failure;
use crate::disk::sectors::read_all;
use driftline_protocol::store::{DiskError, LogContents};
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

pub const LOGS: [&str; 2] = ["log", "other-log"];
const HEADER_BYTES: usize = 24;

pub fn files(data: &Path) -> Vec<PathBuf> {
    LOGS.iter().flat_map(|name| files_of(&data.join(name))).collect()
}

/// Whether these are the logs that count. `format` is what the file of that name says, unless it is damaged.
pub fn are_in_use(data: &Path, format: Option<u32>) -> bool {
    let [has_old, has_new] = [files(data), crate::disk::log_files(data)].map(|all| all.iter().any(|it| it.exists()));
    format.map_or(has_old, |format| format == 7 && (has_old || !has_new))
}

/// Also says whether either file lacks a frame for which no crash accounts.
pub fn read(data: &Path, log: usize, lost: &BadPages) -> Result<(LogContents, bool), DiskError> {
    let mut unreadable_file = None;
    let [log, copy] = files_of(&data.join(LOGS[log])).map(|path| {
        let (bytes, unreadable) = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            file => file.and_then(|file| Ok(read_all(&file, file.metadata()?.len()))).map_err(failure)?,
        };
        if !lost.cover(&path, &unreadable) {
            unreadable_file = path.file_name().map(|name| name.display().to_string());
        }
        Ok::<_, DiskError>(bytes)
    });
    let (log, copy) = (log?, copy?);
    let Merged { contents, has_loss, last_frame } = merge(&log, &copy);
    if let Some(file) = unreadable_file.filter(|_| has_loss || copy.is_empty()) {
        return Err(DiskError::Unreadable(file));
    }
    let is_sound = !has_loss && log.starts_with(&contents.frames) && copy.starts_with(&contents.frames[..last_frame]);
    Ok((contents, !is_sound))
}

struct Merged {
    contents: LogContents,
    has_loss: bool,
    /// Where it begins.
    last_frame: usize,
}

fn merge(log: &[u8], copy: &[u8]) -> Merged {
    let generation_of = |file: &[u8]| header(file).map(|header| field(header, 0));
    let (log, copy) = match generation_of(log).zip(generation_of(copy)) {
        Some((of_log, of_copy)) if of_log < of_copy => (&[][..], copy),
        Some((of_log, of_copy)) if of_log > of_copy => (log, &[][..]),
        _ => (log, copy),
    };
    let search = |file: &[u8]| (0..file.len()).find_map(|at| generation_of(&file[at..]));
    let generation = generation_of(log).or_else(|| search(copy)).or_else(|| search(log));
    let found = |at: usize| [log, copy].into_iter().find_map(|file| frame(file.get(at..)?, generation?));
    let (mut frames, mut has_loss, mut last_frame, end) = (Vec::new(), false, 0, log.len().max(copy.len()));
    while let Some((start, frame)) = (frames.len()..end).find_map(|start| Some((start, found(start)?))) {
        if start > frames.len() {
            let vouches = |later| found(later).is_some_and(|frame| field(frame, 8) as usize > frames.len());
            if frames.len() >= copy.len() && !(start..end).any(vouches) {
                break;
            }
            has_loss = true;
        }
        frames.resize(start, LogContents::LOST);
        frames.extend_from_slice(frame);
        last_frame = start;
    }
    if frames.len() < copy.len() {
        frames.push(LogContents::LOST);
        has_loss = true;
    }
    Merged { contents: LogContents { generation, frames }, has_loss, last_frame }
}

/// The frame that `bytes` start with, header and all.
fn frame(bytes: &[u8], generation: u32) -> Option<&[u8]> {
    let header = bytes.starts_with(&generation.to_le_bytes()).then(|| header(bytes))??;
    let frame = bytes.get(..HEADER_BYTES + field(header, 4) as usize)?;
    (field(header, 16) == crc32fast::hash(&frame[HEADER_BYTES..])).then_some(frame)
}

fn header(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..HEADER_BYTES).filter(|header| field(header, 20) == crc32fast::hash(&header[..20]))
}

fn field(header: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|byte| header[at + byte]))
}

#[test]
fn either_file_stands_in_for_the_other_and_only_a_frame_that_the_copy_lacks_can_be_torn() {
    let mut whole = Vec::new();
    for text in ["wind", " 40", " kn"] {
        let numbers = [5, text.len() as u32, whole.len() as u32, 0, 0, 0].map(u32::to_le_bytes);
        whole.extend([numbers.as_flattened(), text.as_bytes()].concat());
    }
    driftline_protocol::fuzzing::reseal_log(&mut whole);
    let last = merge(&whole, &whole).last_frame;
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for merged in [merge(&flipped, &whole), merge(&whole, &flipped), merge(&whole[..at], &whole)] {
            assert_eq!(merged.contents, LogContents { generation: Some(5), frames: whole.clone() }, "byte {at}");
        }
        assert!(merge(&flipped, &flipped).has_loss, "byte {at}");
        assert_eq!(merge(&flipped, &[]).has_loss, at < last, "byte {at}");
        assert_eq!(merge(&whole[..at.max(last)], &whole[..last]).contents.frames, whole[..last]);
    }
}
