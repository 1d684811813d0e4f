//! What an editor or a crash does to a file, as against what its user meant.

use super::common::{Stretch, common};
use super::lines::Lines;
use anyhow::{Result, bail};

const BYTE_ORDER_MARK: char = '\u{feff}';
/// A write to a full disk stops at the end of one.
const BLOCK_BYTES: usize = 4096;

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

/// Fails for a file of this many `bytes` that looks like what a failed save has left of `base`.
pub fn require_whole(base: &str, file: &str, bytes: usize) -> Result<()> {
    let is_blank = |text: &str| text.trim_start_matches(BYTE_ORDER_MARK).trim().is_empty();
    let is_cut_off = |rest: &str| {
        let is_in_mid_line = !file.ends_with(['\r', '\n']) && !rest.starts_with(['\r', '\n']);
        !is_blank(rest)
            && (bytes.is_multiple_of(BLOCK_BYTES) || is_in_mid_line && rest.trim_end().contains(['\r', '\n']))
    };
    if is_blank(file) && !is_blank(base) {
        bail!("it is empty, as after a save on a full disk");
    } else if base.strip_prefix(file).is_some_and(is_cut_off) {
        bail!("it breaks off at line {}, as after a save on a full disk", file.lines().count());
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
            ("a", "a\r\nb\r\n", None),
        ] {
            assert_eq!(with_line_ends_of(base, file).as_deref(), meant);
        }
    }

    #[test]
    fn a_file_that_was_cut_short_is_told_from_one_whose_end_was_deleted() {
        let base = "Crate 1: 3 tins\n".repeat(300);
        let is_whole = |bytes| require_whole(&base, &base[..bytes], bytes).is_ok();
        assert_eq!([0, 20, 4096].map(is_whole), [false; 3]);
        assert_eq!([15, 16, 4112, base.len() - 6, base.len() - 1, base.len()].map(is_whole), [true; 6]);
        assert!(require_whole(&base, "\r\n", 2).is_err() && require_whole("\n", "", 0).is_ok());
    }
}
