//! What an editor or a crash does to a file, as against what its user meant.

use super::common::{Stretch, common};
use super::diff::hunks;
use super::lines::{Line, Lines};
use super::stamp::Stamp;
use super::versions::{Reads, Saver};
use super::writes::{Stage, peek};
use crate::platform::has_writer;
use anyhow::{Result, bail};
use cap_std::fs::Dir;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

const BYTE_ORDER_MARK: char = '\u{feff}';
/// A write to a full disk stops at the end of one.
const BLOCK_BYTES: usize = 4096;
/// No disk and no limit on a file's size has smaller steps.
const SECTOR_BYTES: usize = 512;
/// A save that stops in a new line, and lacks more than this many after it, is taken to be cut short wherever it stops.
const LINES_OF_AN_ENDING: usize = 3;

/// A file's bytes, and what is known of how they got there.
#[derive(Default)]
pub struct Save {
    pub(super) bytes: Vec<u8>,
    /// When it was written, since 1970.
    pub(super) time: Option<Duration>,
    /// The file was changed after that, as by a tool that copies it with its time.
    pub(super) is_backdated: bool,
    /// Its writer may have more to write.
    pub(super) is_unfinished: bool,
    /// It has not been written anew since its base, as an editor would have done.
    pub(super) is_appended: bool,
    /// Nothing tells whether it has.
    pub(super) may_be_appended: bool,
    /// Of the writes since its last import.
    pub(super) stage: Option<Stage>,
    /// Of the text that its base has.
    pub(super) reads: Reads,
    /// Asks the system who has made it. That is for a save in doubt, since it leaves less to tell of the next.
    pub(super) saver: Option<Box<dyn Fn() -> Option<Saver>>>,
    /// Another program may have changed it after the save, so that no editor has had all of it.
    pub(super) may_be_several: bool,
    /// It was saved in a mirrored folder, and so is no copy of a document that this peer has yet to get.
    pub(super) is_new_work: bool,
    /// Its path has been empty since its base, so its writer may have begun with nothing.
    pub(super) was_gone: bool,
    /// Of its path when that got its base.
    pub(super) former_stamp: Option<Stamp>,
    /// The number of the file that its path had at its base.
    pub(super) former_file: Option<u64>,
}

impl Save {
    pub fn read(root: &Dir, file: &Path) -> std::io::Result<Save> {
        let (had_writer, bytes) = (has_writer(root, file), peek(root, file)?);
        let is_unfinished = [had_writer, has_writer(root, file)].contains(&Some(true));
        let time = root.metadata(file)?.modified().ok().and_then(|it| it.into_std().duration_since(UNIX_EPOCH).ok());
        let is_backdated = time.is_some() && time < Stamp::of(root, file).map(Stamp::changed);
        Ok(Save { bytes, time, is_backdated, is_unfinished, reads: Reads::UNSEEN, ..Save::default() })
    }
}

/// None if these bytes have no line end.
pub fn end_of_whole_lines(bytes: &[u8]) -> Option<usize> {
    let last = memchr::memrchr2(b'\n', b'\r', bytes)?;
    // In UTF-16, a line's end may be followed by its zero.
    Some(last + 1 + usize::from(last % 2 == 0 && bytes.get(last + 1) == Some(&0)))
}

/// `file` with the byte order mark of the text that it was `made_from`, which decoding has taken off.
pub fn with_mark_of(made_from: &str, mut file: String) -> String {
    if made_from.starts_with(BYTE_ORDER_MARK) && !file.starts_with(BYTE_ORDER_MARK) {
        file.insert(0, BYTE_ORDER_MARK);
    }
    file
}

/// `file` with the line ends of the text that it was `made_from`, if an editor has given all its lines one of its own.
pub fn with_line_ends_of(made_from: &str, file: &str) -> Option<String> {
    (made_from.contains('\r') || file.contains('\r')).then_some(())?;
    // A logger may have paused between a CR and its LF.
    (!file.starts_with(made_from)).then_some(())?;
    let [old, new] = Lines::of([made_from, file]);
    let (usual_end, editors_end) = (old.usual_end()?, new.usual_end()?);
    let is_uniform = |lines: &Lines| lines.closed().iter().all(|line| ["", editors_end].contains(&line.end));
    // Another program may have added lines since, with its own ends.
    let is_converted = old.closed().first().zip(new.closed().first()).is_some_and(|(old, new)| old.end != new.end);
    ((is_uniform(&new) || is_converted && editors_end != usual_end) && !is_uniform(&old)).then_some(())?;
    let [old_words, new_words] = [&old, &new].map(|lines| Vec::from_iter(lines.closed().iter().map(|line| line.words)));
    let mut text = String::with_capacity(file.len());
    for (hunk, same) in Stretch::whole(old_words.len(), new_words.len()).split(common(&old_words, &new_words)) {
        let ends = hunk.new.map(|line| (line, usual_end)).chain(same.map(|(was, line)| (line, old.all[was].end)));
        for (line, end) in ends.map(|(line, end)| (new.all[line], end)) {
            text.extend([line.words, if line.end.is_empty() || end.is_empty() { line.end } else { end }]);
        }
    }
    Some(text + new.slice(new_words.len()..new.count())).filter(|text| text != file)
}

/// Fails for a `file` that looks like what a failed or unfinished save has left of its `base`. Of that, it would delete
/// only what is `at_stake`.
pub fn require_whole([base, at_stake]: [&str; 2], file: &str, save: &Save) -> Result<()> {
    let is_blank = |text: &str| text.trim_start_matches(BYTE_ORDER_MARK).trim().is_empty();
    let [base, at_stake, new] = Lines::of([base, at_stake, file]);
    let (ends_a_block, last) = (save.bytes.len().is_multiple_of(BLOCK_BYTES), new.all.last().map_or("", |it| it.words));
    // The lines at the end that the file lacks, and how many it has in their place.
    let end_of = |old: &'_ Lines| {
        let last = hunks(&old.all, &new.all).pop().filter(|hunk| hunk.new.end == new.count());
        last.map_or((0..0, 0), |hunk| (hunk.old, hunk.new.len()))
    };
    let count = |old: &Lines, lines: std::ops::Range<usize>| old.all[lines].iter().filter(|it| !it.is_blank()).count();
    let ((lacked, added), (deleted, typed)) = (end_of(&base), end_of(&at_stake));
    let is_in_an_old_line =
        new.is_open() && added > 0 && base.all[lacked.clone()].iter().any(|it| it.words.starts_with(last));
    let is_in_a_new_line = new.is_open() && !at_stake.is_open() && (1..new.count()).contains(&typed);
    // Many editors end no last line. A whole sentence that ends no sector, and begins like no old line, is not cut.
    let begins_alike = |it: &Line| it.words.split_whitespace().next() == last.split_whitespace().next();
    let is_in_a_new_line = is_in_a_new_line
        && (save.bytes.len().is_multiple_of(SECTOR_BYTES)
            || deleted.len() > typed + LINES_OF_AN_ENDING
            || !last.ends_with(['.', '!', '?'])
            || at_stake.all[deleted.clone()].iter().any(begins_alike));
    let (lacked, deleted) = (count(&base, lacked), count(&at_stake, deleted));
    let is_shorter = lacked > added || lacked > 0 && new.is_open() && (is_in_an_old_line || !base.is_open());
    // As when a logger begins a file whose document a colleague has begun too.
    let is_begun_anew = deleted == 0 && added == new.count() && !new.closed().is_empty();
    // The piece of a line that is left may equal a later one.
    let rest = base.text.strip_prefix(file).filter(|rest| new.is_open() && !rest.starts_with(['\r', '\n']));
    let is_cut = rest.is_some_and(|rest| rest.lines().filter(|it| !it.trim().is_empty()).count() > 2);
    if is_shorter && save.is_unfinished && !is_begun_anew {
        bail!("it ends at line {}, and a program is still writing to it", new.count());
    } else if is_blank(file) && !is_blank(base.text) {
        bail!("it is empty, as after a save on a full disk");
    } else if is_cut || is_shorter && ends_a_block || is_in_an_old_line && lacked > 1 || is_in_a_new_line && deleted > 1
    {
        bail!("it breaks off at line {}, as after a save on a full disk", new.count());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_editors_own_line_ends_are_no_change() {
        for (base, file, meant) in [
            ("a\nb\n", "a\r\nnew\r\nb", Some("a\nnew\nb")),
            ("a\r\n", "A\n", Some("A\r\n")),
            ("a\nb\r\nc\n", "a\r\nb\r\nc\r\nd\r\n", Some("a\nb\r\nc\nd\n")),
            ("a\nb\n", "a\r\nb\r\nc\n", Some("a\nb\nc\n")),
            ("a\n", "a\nb\r\n", None),
            ("a\r", "a\r\nb\r\n", None),
            ("a\r\nb\r", "a\r\nb\r\n", None),
            ("a", "a\r\nb\r\n", None),
        ] {
            assert_eq!(with_line_ends_of(base, file).as_deref(), meant);
        }
    }

    #[test]
    fn a_file_that_was_cut_short_is_told_from_one_whose_end_was_deleted() {
        let base = "Crate 1: 3 tins\n".repeat(300);
        let is_whole = |bytes| is_accepted(&base, &base[..bytes]);
        assert_eq!([0, 20, 4096].map(is_whole), [false; 3]);
        assert_eq!([15, 16, 4112, base.len() - 6, base.len() - 1, base.len()].map(is_whole), [true; 6]);
        assert!(!is_accepted(&base, "\r\n") && is_accepted("\n", ""));
    }

    fn is_accepted(base: &str, file: &str) -> bool {
        let save = Save { bytes: file.into(), ..Save::default() };
        require_whole([base; 2], file, &save).is_ok()
    }

    #[test]
    fn so_is_one_that_has_its_users_change_above_the_cut_or_across_it() {
        let base = String::from_iter((0..500).map(|n| format!("Step {n}: tighten bolt {n}.\n")));
        let file = base.replace("bolt 3.", "the third bolt, gently.");
        let in_the_change = file.find("gently").unwrap();
        assert_eq!([in_the_change, 1000, 4096].map(|bytes| is_accepted(&base, &file[..bytes])), [false; 3]);
        let line_end = file.find("\nStep 90:").unwrap();
        assert!([line_end, line_end + 1, file.len() - 3].iter().all(|&bytes| is_accepted(&base, &file[..bytes])));
        assert!(is_accepted(&base, "All new") && is_accepted("a\nb\nc", "a\nz"));
    }

    #[test]
    fn so_is_one_whose_last_piece_equals_a_later_line() {
        assert!(!is_accepted("Jobs\nDig snow\nCook\nWash\nDig\n", "Jobs\nDig"));
    }

    #[test]
    fn a_new_ending_needs_no_line_end() {
        let base = "Pump\nReplace the seal\nOpen the valve\n";
        assert!(is_accepted(base, "Pump\nCall the engineer.") && !is_accepted(base, "Pump\nWait ten mi"));
    }
}
