//! Log rotation. A file that is begun anew loses its old lines only once another document has all of them, or a packed
//! archive under the log's name has. The oldest archive loses its lines when the whole series has moved up by one.

use super::base::Base;
use super::bases::{Bases, has_a_kept_name};
use super::import::Walk;
use super::saved::Save;
use super::stamp::Stamp;
use super::versions::Versions;
use super::writes::{Stage, peek};
use crate::platform::file_number;
use std::collections::HashSet;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// Where the old lines are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rotation {
    /// In a packed file, or nowhere. Colleagues could no longer read their own lines, so those stay.
    OutOfSight,
    /// In a file that is mirrored too.
    Archived,
}

/// The file that shows a rotation: the archive that has the old lines, or the newer one that has taken the oldest's place.
pub struct Proof {
    pub rotation: Rotation,
    pub other: PathBuf,
    /// Unless it is, the old lines are in no other document, and its import may yet be refused.
    pub is_imported: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("it has been begun anew, and waits until {0:?} is imported, which has its old lines")]
pub struct AwaitsItsArchive(pub PathBuf);

/// None unless `file` has been begun anew with this `text`.
pub fn of(bases: &Bases, file: &Path, base: &Base, text: &str, save: &Save) -> Option<Proof> {
    if base.text.ends_with('\n') && text.starts_with(&base.text) {
        // It has every old line, and a long log need not have them counted.
        return None;
    }
    let old = HashSet::<_>::from_iter(rows(&base.text));
    // A logger may stop anywhere, and a copy of its file ends there too.
    let is_begun_anew = text.is_empty()
        || (text.ends_with(['\r', '\n']) || is_a_log(base) || is_an_archive(file))
            && !text.starts_with(&base.text)
            && 2 * rows(text).filter(|line| old.contains(line)).count() <= rows(&base.text).count()
            && !(save.is_unfinished && base.text.starts_with(text));
    if !is_begun_anew || base.text.is_empty() || !bases.knows(file) || has_a_kept_name(file) {
        return None;
    }
    let is_moved_to = |other: &Path| save.former_file.is_some() && save.former_file == file_number(&bases.root, other);
    // An editor's save beside a copy has the same bytes. But it moves no file, and closes the one that it writes.
    let is_held_open = save.is_unfinished && save.stage != Some(Stage::Saved) && !text.is_empty();
    let is_a_log = is_a_log(base);
    let is_its_archive = |other: &Path| {
        (is_an_archive_of(file, other) || is_a_log && !is_packed(other) && (is_held_open || is_moved_to(other)))
            && is_recent(bases, other, file, save.former_stamp)
            && has(bases, other, base)
    };
    // Dated files that begin with one form pass for a series, so the log itself must have been begun anew too.
    // Each newer file waits for the import of the next older, so its base is still that of before the rotation.
    let base_of = |other: &Path| bases.get(other).ok().flatten();
    let has_left = |other: &Path, its: &Base| !peek(&bases.root, other).is_ok_and(|bytes| its.is_start_of(&bytes));
    let walk = Walk::of(&bases.root, Path::new(""), Some(bases)).unwrap_or_default();
    let others = Vec::from_iter(others(bases, &walk, file));
    let is_the_log_begun_anew = || {
        let mut logs = others.iter().filter(|it| it.file_name().and_then(|it| it.to_str()) == log_of(file));
        // An empty one may have been moved, and not have come back yet.
        log_of(file).and_then(|log| base_of(&file.with_file_name(log))).is_some_and(|its| its.text.is_empty())
            || logs.any(|log| base_of(log).is_some_and(|its| its.text.is_empty() || has_left(log, &its)))
    };
    // The archive of a quiet day has no lines to know it by, and the next newer one does not wait for it.
    let is_replaced = save.former_file.is_some() && !is_moved_to(file);
    let was_its_file = |other: &Path, its: Base| match text.is_empty() {
        true => (its.text.is_empty() || is_replaced) && is_recent(bases, other, file, save.former_stamp),
        false => text.starts_with(&its.text) && has_left(other, &its),
    };
    let has_taken_its_place = |other: &Path| {
        is_an_archive_of(other, file)
            && base_of(other).is_some_and(|its| was_its_file(other, its))
            && is_the_log_begun_anew()
    };
    let has_the_old_lines = |its: Base| its.text.starts_with(&base.text) || old.is_subset(&rows(&its.text).collect());
    let is_at_rest = |other: &Path| bases.proposed(other).is_ok_and(|it| it.is_none());
    let proof = |other: &PathBuf| {
        let (rotation, is_imported) = match is_its_archive(other) {
            true if is_packed(other) => (Rotation::OutOfSight, true),
            true => (Rotation::Archived, base_of(other).is_some_and(has_the_old_lines) && is_at_rest(other)),
            false => has_taken_its_place(other).then_some((Rotation::OutOfSight, true))?,
        };
        Some(Proof { rotation, other: other.clone(), is_imported })
    };
    others.iter().copied().filter_map(proof).max_by_key(|it| (it.rotation, it.is_imported))
}

fn rows(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split_terminator('\r').chain(line.is_empty().then_some("")))
}

/// Whether these whole lines of `file`, which a logger has open, follow a rotation.
pub fn has_begun_anew(bases: &Bases, file: &Path, lines: &[u8], save: &Save) -> bool {
    let text = String::from_utf8_lossy(past_the_hole(lines));
    let is_rotated = |base: Base| base.is_log && base.text.is_empty() || of(bases, file, &base, &text, save).is_some();
    bases.get(file).is_ok_and(|base| base.is_some_and(is_rotated))
}

/// Lets the archive know which of its lines are colleagues', before they leave the file with these `versions`. Otherwise a later
/// rotation would take them out of sight.
pub fn hand_over(bases: &Bases, proof: &Proof, versions: &Versions) -> io::Result<()> {
    let Some(base) = bases.get(&proof.other)? else { return Ok(()) };
    let Some(versions) = base.all_versions().and_then(|its| its.inheriting_from(versions)) else { return Ok(()) };
    bases.accept(&proof.other, &Base { versions: Some(versions), ..base })
}

/// Gives a log that has been moved to a name of its archives an empty file, or `mirror` would put the old one back. Returns whether
/// it has.
pub fn begin_anew_if_moved(bases: &Bases, walk: &Walk, file: &Path, former: Option<Stamp>) -> io::Result<bool> {
    let Some(base) = bases.get(file)?.filter(|it| !it.text.is_empty() && !has_a_kept_name(file)) else {
        return Ok(false);
    };
    let is_its_archive = |other: &&PathBuf| {
        is_an_archive_of(file, other) && is_recent(bases, other, file, former) && has(bases, other, &base)
    };
    match others(bases, walk, file).find(is_its_archive) {
        Some(archive) => bases.create_like(file, archive).map(|_| true),
        None => Ok(false),
    }
}

/// A logger that does not append goes on at its old place after `copytruncate`, and all before that reads as NULs.
pub fn past_the_hole(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|&&byte| byte == 0).count()..]
}

/// Whether `other` was made or moved after `file` had its `former` stamp. A short log may begin as an earlier one did.
fn is_recent(bases: &Bases, other: &Path, file: &Path, former: Option<Stamp>) -> bool {
    // The base is only second best, since it may have been written just after the rotation.
    Stamp::of(&bases.root, other).map(Stamp::changed) >= former.or_else(|| bases.stamp_of(file)).map(Stamp::changed)
}

fn is_a_log(base: &Base) -> bool {
    base.versions.as_ref().is_some_and(|it| it.is_of_a_log())
}

fn others<'a>(bases: &'a Bases, walk: &'a Walk, file: &'a Path) -> impl Iterator<Item = &'a PathBuf> {
    let is_a_file = |it: &Path| bases.root.symlink_metadata(it).is_ok_and(|it| it.is_file());
    let packed = walk.left_out.iter().map(|it| &it.0).filter(move |it| is_packed(it) && is_a_file(it));
    walk.files.iter().chain(packed).filter(move |it| *it != file && !has_a_kept_name(it))
}

pub fn is_packed(file: &Path) -> bool {
    file.extension().is_some_and(|it| ["gz", "zst", "xz", "bz2", "lz4", "zip"].iter().any(|kind| it == *kind))
}

/// The name of the log that it may be from: `wind.log` for `wind.log.2.gz` and for `wind.log-20260301`.
fn log_of(file: &Path) -> Option<&str> {
    let name = if is_packed(file) { file.file_stem() } else { file.file_name() }?.to_str()?;
    let start = name.trim_end_matches(|c: char| c.is_ascii_digit() || ".-_".contains(c)).len();
    let end = start + name[start..].find(['.', '-', '_'])?;
    name.ends_with(|c: char| c.is_ascii_digit()).then(|| &name[..end])
}

pub fn is_an_archive(file: &Path) -> bool {
    log_of(file).is_some()
}

/// Not so `firmware-1.2.zip`: a log has an ending of its own, or stands beside its archives.
pub fn is_a_packed_log(root: &cap_std::fs::Dir, file: &Path) -> bool {
    is_packed(file) && log_of(file).is_some_and(|log| log.contains('.') || root.is_file(file.with_file_name(log)))
}

/// Or of the same log.
fn is_an_archive_of(file: &Path, other: &Path) -> bool {
    log_of(other).is_some_and(|log| file.file_name().is_some_and(|it| it == log) || log_of(file) == Some(log))
}

/// Whether `other` begins with all of `base`, and is not the file of that document.
fn has(bases: &Bases, other: &Path, base: &Base) -> bool {
    /// Of an archive. The rest cannot matter, unless the log began with a larger hole.
    const MAX_BYTES: u64 = 256 << 20;
    let unpack = |bytes: Vec<u8>| {
        let mut unpacked = Vec::new();
        match other.extension().and_then(|it| it.to_str()) {
            Some("gz") => flate2::read::MultiGzDecoder::new(&bytes[..]).take(MAX_BYTES).read_to_end(&mut unpacked)?,
            Some("zst") => zstd::Decoder::new(&bytes[..])?.take(MAX_BYTES).read_to_end(&mut unpacked)?,
            _ => return Ok(bytes),
        };
        Ok(unpacked)
    };
    peek(&bases.root, other).and_then(unpack).is_ok_and(|bytes| base.is_start_of(&bytes))
        && bases.get(other).is_ok_and(|other| other.is_none_or(|it| it.identity != base.identity))
}
