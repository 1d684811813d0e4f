//! One line of a folder's table: a file at a path, in the trash, or emptied from it.

use crate::Blob;
use driftline_protocol::identity::PeerId;
use std::iter;

/// Where an entry stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It is listed.
    Live,
    /// Somebody has put it in the trash.
    Trashed,
    /// It went to the trash when another file took its path.
    Replaced,
    /// An operator has said that its bytes may go. The line stays, for the peers that have yet to hear.
    Emptied,
}

const STATES: [(State, &str); 4] =
    [(State::Live, "L"), (State::Trashed, "T"), (State::Replaced, "R"), (State::Emptied, "E")];

/// What a file consists of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contents {
    /// The file itself.
    pub file: Blob,
    /// A small picture of it, which every peer fetches first.
    pub preview: Option<Blob>,
    /// What it was before it was shrunk.
    pub original: Option<Blob>,
    /// The width and the height of a picture.
    pub pixels: Option<(u32, u32)>,
}

impl Contents {
    /// The file, and whichever of the others it has.
    pub fn blobs(self) -> impl Iterator<Item = Blob> {
        iter::once(self.file).chain(self.preview).chain(self.original)
    }
}

/// Who did something, and when by that peer's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Which peer.
    pub by: PeerId,
    /// In seconds since 1970.
    pub at: u64,
}

/// What one line says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Drawn when the file is added, and kept through renames and the trash.
    pub id: u64,
    /// Where it stands.
    pub state: State,
    /// Its first part names the table that has the line.
    pub path: String,
    /// Its bytes.
    pub contents: Contents,
    /// Of its coming into that state.
    pub stamp: Stamp,
}

impl Entry {
    /// The fields have tabs between them. A later build may add more at the end.
    pub fn line(&self) -> String {
        let Entry { id, path, contents: Contents { file, preview, original, pixels }, stamp: Stamp { by, at }, .. } =
            self;
        let state = STATES.iter().find(|(state, _)| *state == self.state).expect("all are listed").1;
        let [preview, original] = [preview, original].map(|it| it.map(|it| it.to_string()).unwrap_or_default());
        let pixels = pixels.map(|(width, height)| format!("{width}x{height}")).unwrap_or_default();
        format!("{state}\t{id:x}\t{}\t{at}\t{path}\t{file}\t{preview}\t{original}\t{pixels}", by.0)
    }

    /// The reverse of [`Entry::line`].
    pub fn parse(line: &str) -> Option<Entry> {
        let [state, id, by, at, path, file, preview, original, pixels, ..] = Vec::from_iter(line.split('\t'))[..]
        else {
            return None;
        };
        let optional = |text: &str| if text.is_empty() { Some(None) } else { Blob::parse(text).map(Some) };
        let pixels = pixels.split_once('x').and_then(|(width, height)| width.parse().ok().zip(height.parse().ok()));
        // Other programs make files at these paths, so a faulty member's must not lead out of a folder.
        let is_path = !path.contains(char::is_control) && path.split('/').all(|part| !["", ".", ".."].contains(&part));
        Some(Entry {
            id: u64::from_str_radix(id, 16).ok()?,
            state: STATES.iter().find(|(_, letter)| *letter == state)?.0,
            path: is_path.then(|| path.into())?,
            contents: Contents {
                file: Blob::parse(file)?,
                preview: optional(preview)?,
                original: optional(original)?,
                pixels,
            },
            stamp: Stamp { by: PeerId(by.parse().ok()?), at: at.parse().ok()? },
        })
    }
}
