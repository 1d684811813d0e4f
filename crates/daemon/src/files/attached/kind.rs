//! Whether a file is a document or an attachment. What it has been, it stays. A new one goes by its ending, so that a text
//! which is damaged or in another encoding is still refused, and does not turn into a file that nobody can edit.

use super::records::Records;
use crate::files::Bases;
use crate::files::decoding::Decoding;
use crate::platform::unnoticed;
use cap_std::fs::Dir;
use std::collections::HashSet;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

/// Some of these can be valid text, as an SVG is and a PDF may be, but two edits of one cannot be merged.
const OF_ATTACHMENTS: &str = "png jpg jpeg gif webp avif heic bmp tif tiff ico svg psd ai eps pdf ps epub rtf \
    doc docx xls xlsx ppt pptx odt ods odp dwg dxf stl step stp mp3 wav ogg flac m4a mp4 mov webm mkv avi \
    zip gz tgz xz bz2 zst 7z rar tar iso bin exe ttf otf woff woff2";
const OF_TEXT: &str = "md markdown txt text log csv tsv rst adoc org tex json yaml yml toml ini xml html htm";
/// A file with another ending is read up to its first NUL, which may follow a header of text, and this much further.
const SAMPLE_BYTES: u64 = 8192;
const LONGEST_HEADER_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Kind {
    Document,
    Attachment,
}

/// Knows the names that the fleet has.
#[derive(Default)]
pub struct Sorter {
    pub documents: HashSet<String>,
    pub attachments: HashSet<String>,
    pub decoding: Decoding,
}

impl Sorter {
    /// `name` is what the path of `file` stands for.
    pub fn kind_of(&self, root: &Dir, bases: Option<&Bases>, file: &Path, name: &str) -> Kind {
        let is_attachment = if bases.is_some_and(|bases| bases.knows(file) || bases.salvaged_from(file).is_some()) {
            false
        } else if Records::exists(root, file) || self.attachments.contains(name) {
            true
        } else {
            !self.documents.contains(name) && by_ending(file).unwrap_or_else(|| is_binary(root, file, self.decoding))
        };
        if is_attachment { Kind::Attachment } else { Kind::Document }
    }
}

/// Either sign alone is that of a text: one that a crash has zeroed, or one in another encoding.
pub fn is_binary(root: &Dir, file: &Path, decoding: Decoding) -> bool {
    let mut sample = Vec::new();
    let _or_its_import_says_why = unnoticed(file, || {
        let mut file = BufReader::new(root.open(file)?);
        (&mut file).take(LONGEST_HEADER_BYTES).read_until(0, &mut sample)?;
        file.take(SAMPLE_BYTES).read_to_end(&mut sample)
    });
    sample.contains(&0) && !decoding.may_begin_a_text(&sample)
}

pub fn goes_by_its_bytes(file: &Path) -> bool {
    by_ending(file).is_none()
}

fn by_ending(file: &Path) -> Option<bool> {
    let ending = file.extension()?.to_str()?.to_lowercase();
    let is_among = |endings: &str| endings.split(' ').any(|it| it == ending);
    [(OF_ATTACHMENTS, true), (OF_TEXT, false)].into_iter().find(|it| is_among(it.0)).map(|it| it.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_text_is_no_attachment_and_a_picture_in_text_is_one() {
        let folder = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        let names = |name: &str| HashSet::from([name.to_owned()]);
        let sorter = Sorter { documents: names("old.svg"), attachments: names("cast.csv"), ..Sorter::default() };
        for (name, bytes, kind) in [
            ("plan.SVG", &b"<svg/>"[..], Kind::Attachment),
            ("hull.f3d", b"PK\0\xff", Kind::Attachment),
            ("firmware", b"\x7fELF\0\xff", Kind::Attachment),
            ("sky.fits", &[&[b' '; 86_400][..], b"\0\xff\0"].concat(), Kind::Attachment),
            ("cast.csv", b"1,2", Kind::Attachment),
            ("old.svg", b"<svg/>", Kind::Document),
            ("plan.md", b"\0\xff", Kind::Document),
            ("zeroed", b"Calm\0\0", Kind::Document),
            ("latin.dat", b"-18\xb0C", Kind::Document),
            ("wide.dat", b"\xff\xfe\xb0\0", Kind::Document),
        ] {
            root.write(name, bytes).unwrap();
            assert_eq!(sorter.kind_of(&root, None, name.as_ref(), name), kind, "{name}");
        }
    }
}
