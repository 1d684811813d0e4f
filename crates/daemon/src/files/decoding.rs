//! How the bytes of a file or a pipe become text. Nothing is guessed: a byte order mark decides, or else `--encoding`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use encoding_rs::{Decoder, Encoding, ISO_2022_JP, UTF_8, UTF_16LE};
use std::collections::HashSet;

/// In bytes. A few characters of UTF-16 can pass for a shorter line of UTF-8.
const SHORTEST_PLAIN_LINE: usize = 7;

#[derive(Args, Clone, Copy)]
pub struct Decoding {
    /// The encoding of input that has no byte order mark, such as windows-1252 or utf-16le
    #[arg(long, default_value = "utf-8", value_parser = by_name)]
    encoding: &'static Encoding,
}

fn by_name(name: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .context("no encoding has that name; try utf-8, utf-16le, latin1, windows-1252, koi8-r or shift_jis")
}

impl Default for Decoding {
    fn default() -> Decoding {
        Decoding { encoding: UTF_8 }
    }
}

impl Decoding {
    /// The text of a whole file, without its byte order mark.
    pub fn of_file(self, bytes: &[u8], allowed_nuls: usize) -> Result<String> {
        let (text, encoding, is_malformed) = self.encoding.decode(bytes);
        let line_of = |c: char| text.lines().position(|line| line.contains(c)).unwrap_or(0) + 1;
        ensure!(
            text.matches('\0').count() <= allowed_nuls,
            "it has NUL bytes, from line {}: a crash has zeroed it, or it is no text, \
             or it is UTF-16 with no byte order mark and needs --encoding utf-16le",
            line_of('\0')
        );
        ensure!(
            !is_malformed,
            "line {} is not {}; if the file was saved in another encoding, name that, as in --encoding windows-1252",
            line_of(char::REPLACEMENT_CHARACTER),
            encoding.name()
        );
        Ok(text.into_owned())
    }

    /// The same for a file that had the text `was`, in UTF-8. This encoding is then only for what is UTF-8 no longer: all
    /// of it, if a program has converted it, or else the lines that one has added.
    pub fn of_file_that_was_utf8(self, bytes: &[u8], was: &str) -> Result<String> {
        let nuls = was.matches('\0').count();
        let is_escaped = self.encoding == ISO_2022_JP && bytes.contains(&0x1b);
        let as_utf8 = Decoding::default().of_file(bytes, nuls);
        if as_utf8.is_ok() && !is_escaped || self.encoding == UTF_8 {
            return as_utf8;
        } else if !self.encoding.is_ascii_compatible() {
            return self.of_lines_behind_utf8(bytes, was);
        }
        let old = HashSet::<_>::from_iter(was.chars());
        let decode = |line: &[u8]| match str::from_utf8(line) {
            Ok(text) if self.encoding.is_single_byte() || text.chars().all(|c| c.is_ascii() || old.contains(&c)) => {
                Decoding::default().of_file(line, nuls)
            }
            _ => self.of_file(line, nuls),
        };
        let text = bytes.split_inclusive(|byte| b"\r\n".contains(byte)).map(decode).collect::<Result<String>>();
        // Only the whole file tells the number of a bad line.
        text.or_else(|error| self.of_file(bytes, nuls).and(Err(error)))
    }

    /// Such an encoding cannot be told line by line. So it begins after the lines that still stand as they `were`.
    fn of_lines_behind_utf8(self, bytes: &[u8], were: &str) -> Result<String> {
        let same = bytes.iter().zip(were.as_bytes()).take_while(|(a, b)| a == b).count();
        let is_an_end = |&end: &usize| end == were.len() || b"\r\n".contains(&bytes[end - 1]);
        // One byte alone may be half a character.
        let (old, added) = bytes.split_at(
            (2..=same)
                .filter(|end| self.encoding == ISO_2022_JP || (bytes.len() - end).is_multiple_of(2))
                .rfind(is_an_end)
                .unwrap_or(0),
        );
        let known = HashSet::<_>::from_iter(were.lines());
        let pieces = added.split(|&byte| byte == b'\n');
        let is_utf8 = |(piece, next): (&[u8], &[u8])| {
            let line = str::from_utf8(piece).unwrap_or_default().trim_start_matches('\0').trim_end_matches('\r');
            let is_plain = line.len() >= SHORTEST_PLAIN_LINE && !line.contains(|c: char| c.is_control() && c != '\t');
            !(self.encoding == UTF_16LE && next.starts_with(&[0]))
                && (is_plain || line.len() > 1 && known.contains(line))
        };
        ensure!(
            self.encoding == ISO_2022_JP || !pieces.clone().zip(pieces.skip(1)).any(is_utf8),
            "it has changes in UTF-8 and others in {}; save all of it in one encoding",
            self.encoding.name()
        );
        Ok(Decoding::default().of_file(old, usize::MAX)? + &self.of_file(added, were.matches('\0').count())?)
    }

    /// The first line of a file that this encoding would read otherwise than UTF-8 does, if it is valid as that.
    pub fn first_line_in_utf8(self, bytes: &[u8]) -> Option<&str> {
        (self.encoding != UTF_8).then_some(())?;
        let differs = |line: &&[u8]| !line.is_ascii() || !self.encoding.is_ascii_compatible() && !line.is_empty();
        let line = bytes.split(|byte| b"\r\n".contains(byte)).find(differs)?;
        str::from_utf8(line).ok().filter(|it| !it.contains('\0'))
    }

    /// Its last character may be cut off.
    pub fn may_begin_a_text(self, bytes: &[u8]) -> bool {
        // In an encoding of single bytes, anything is well formed.
        let encoding = if self.encoding.is_single_byte() { UTF_8 } else { self.encoding };
        !encoding.new_decoder().decode_to_string(bytes, &mut String::with_capacity(4 * bytes.len() + 4), false).2
    }

    pub fn of_stream(self) -> StreamDecoder {
        StreamDecoder(self.encoding.new_decoder())
    }
}

/// For input that comes in pieces, and cannot be asked for again.
pub struct StreamDecoder(Decoder);

impl StreamDecoder {
    /// The text so far, with `�` for each bad byte and `␀` for each NUL, and a complaint if there are any.
    /// No `bytes` mean the end of the input.
    pub fn decode(&mut self, bytes: &[u8]) -> (String, Option<String>) {
        let room = self.0.max_utf8_buffer_length(bytes.len()).expect("a read is far smaller than memory");
        let mut text = String::with_capacity(room);
        let (_, _, is_malformed) = self.0.decode_to_string(bytes, &mut text, bytes.is_empty());
        let encoding = self.0.encoding().name();
        let complaint = if is_malformed {
            Some(format!(
                "the input has bytes that are not {encoding}, which are saved as \u{fffd}; \
                 if it has another encoding, name that, as in --encoding windows-1252"
            ))
        } else {
            text.contains('\0').then(|| {
                format!(
                    "the input has NUL bytes, which are saved as \u{2400}; \
                     if it is UTF-16 and not {encoding}, say so with --encoding utf-16le"
                )
            })
        };
        (text.replace('\0', "\u{2400}"), complaint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "-18.5°C 🐧\r\n";

    fn marked_spellings() -> [Vec<u8>; 3] {
        let marked = format!("\u{feff}{TEXT}");
        let [little, big] = [u16::to_le_bytes, u16::to_be_bytes].map(|it| marked.encode_utf16().flat_map(it).collect());
        [marked.into_bytes(), little, big]
    }

    #[test]
    fn a_byte_order_mark_decides_and_is_no_part_of_the_text() {
        for decoding in ["utf-8", "latin1"].map(|name| Decoding { encoding: by_name(name).unwrap() }) {
            for bytes in marked_spellings() {
                assert_eq!(decoding.of_file(&bytes, 0).unwrap(), TEXT);
                let mut stream = decoding.of_stream();
                let pieces = Vec::from_iter(bytes.chunks(1).chain([&[][..]]).map(|byte| stream.decode(byte)));
                assert!(pieces.iter().all(|(_, complaint)| complaint.is_none()));
                assert_eq!(String::from_iter(pieces.into_iter().map(|(text, _)| text)), TEXT);
            }
        }
    }

    #[test]
    fn lines_in_utf_16_garble_none_that_are_in_utf_8() {
        for (name, spell) in [("utf-16le", u16::to_le_bytes as fn(_) -> _), ("utf-16be", u16::to_be_bytes)] {
            let decode = |plain: &str, wide: &str, was: &str| {
                let bytes = Vec::from_iter(plain.bytes().chain(wide.encode_utf16().flat_map(spell)));
                Decoding { encoding: by_name(name).unwrap() }.of_file_that_was_utf8(&bytes, was).ok()
            };
            assert_eq!(decode("-21.5\n", "-22\n", "-21.5\n").unwrap(), "-21.5\n-22\n");
            assert_eq!(decode("-21.5\n", "-22\n上\n", "-21.5\n-22\n").unwrap(), "-21.5\n-22\n上\n");
            assert_eq!(decode("-21.5\n", "\n-22\n-23\n", "-21.5\n\n-22\n").unwrap(), "-21.5\n\n-22\n-23\n");
            assert_eq!(decode("", "-21.5\n-22\n", "-21.5\n").unwrap(), "-21.5\n-22\n");
            assert_eq!(decode("Log\n-21.5\n", "-22\n", "-21.5\n"), None);
        }
    }

    #[test]
    fn a_file_that_is_no_text_is_refused_with_its_line_and_the_likely_cause() {
        for (bytes, cause) in [
            (&b"Calm.\n-18\xb0C\n"[..], "line 2 is not UTF-8"),
            (b"Calm.\n\xc3", "line 2 is not UTF-8"),
            (b"\xff\xfeC\0a", "line 1 is not UTF-16LE"),
            (b"C\0a\0", "--encoding utf-16le"),
            (b"Calm.\n\0\0\0", "NUL bytes, from line 2"),
        ] {
            let refusal = Decoding::default().of_file(bytes, 0).unwrap_err().to_string();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
