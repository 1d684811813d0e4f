//! A file's **base**: the text that it had when the document last had all its changes, and how that is stored.

use super::origins::Origins;
use super::versions::{Unseen, Versions};
use crate::http::documents::{Compared, Edition};
use driftline_node::ids::{Patch, RevisionTag, RunTag};
use driftline_protocol::naming::pinned;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Begins each stored base.
const FORMAT: u8 = 6;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Base {
    /// Another fleet's document of the same name never had this text.
    pub fleet: String,
    /// The key of the peer that had it.
    pub peer: String,
    /// Its document, whatever that is called now. A base of format 3 is of the one that was created with its file's name.
    pub identity: Option<String>,
    pub text: String,
    pub origins: Origins,
    /// Of the file's bytes, which may spell the text in another encoding, or with other line ends.
    pub digest: [u8; blake3::OUT_LEN],
    /// What the document had then. A peer that lacks some of it has not deleted that text, but has yet to get it.
    pub edition: Edition,
    /// What else an editor may have loaded from its path. None if only this text.
    pub versions: Option<Versions>,
    /// `mirror` has had its file since the last export without one, so it may be updated behind an editor's back.
    pub is_mirrored: bool,
    /// Its file has been in UTF-8, whatever `--encoding` says of others.
    pub is_utf8: bool,
    /// A program has added to the end of this very file, or it has begun a log anew. So it may be open still.
    pub is_log: bool,
    /// The path for which it was written. A file that was kept has another.
    pub place: Option<String>,
    /// The edit that brings the document this far, until that is answered.
    pub sent: Option<Sent>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sent {
    pub id: String,
    /// The only run of the peer in which it can take effect. Format 3 does not say.
    pub run: Option<RunTag>,
    /// How many characters it inserts. They get its last ids.
    pub inserted: u64,
    pub unix_seconds: u64,
    /// The edit may bring only the start of a long text. The rest is then appended in parts, which begin at these bytes.
    pub parts: Vec<usize>,
}

impl Sent {
    /// The id of each part's request, and its bytes in a text of this length.
    pub fn parts(&self, len: usize) -> impl Iterator<Item = (String, Range<usize>)> {
        let ends = self.parts.iter().skip(1).copied().chain([len]);
        self.parts.iter().zip(ends).map(|(&start, end)| (format!("{}-{start}", self.id), start..end))
    }
}

#[derive(Deserialize)]
struct Format4 {
    fleet: String,
    peer: String,
    identity: Option<String>,
    text: String,
    origins: Origins,
    digest: [u8; blake3::OUT_LEN],
    edition: Edition,
    unseen: Unseen,
    sent: Option<Sent>,
}

#[derive(Deserialize)]
struct Format3 {
    fleet: String,
    peer: String,
    text: String,
    edition: Edition,
    edit: Option<(String, Option<RevisionTag>, Vec<Patch>, u64)>,
}

pub fn digest(bytes: impl AsRef<[u8]>) -> [u8; blake3::OUT_LEN] {
    blake3::hash(bytes.as_ref()).into()
}

impl Base {
    /// Of a file that says just what a peer has given. It names no fleet and no peer yet.
    pub fn of(held: &Compared) -> Base {
        let (text, edition) = (held.text.clone(), held.edition.clone());
        Base {
            identity: Some(held.identity.clone()),
            origins: Origins::of(&held.runs),
            digest: digest(&text),
            text,
            edition,
            ..Base::default()
        }
    }

    /// What the API knows its document by, given the `name` that its file stands for.
    pub fn document(&self, name: &str) -> String {
        self.identity.clone().unwrap_or_else(|| pinned(name).into())
    }

    pub fn is_like(&self, other: &Base) -> bool {
        let is_versioned = other.versions.is_some();
        let [this, other] =
            [self, other].map(|Base { fleet, peer, identity, digest, origins, edition, is_mirrored, .. }| {
                (is_mirrored, fleet, peer, identity, digest, origins, &edition.ids, edition.held, edition.term)
            });
        this == other && self.versions.is_some() == is_versioned
    }

    /// With its text as the last. None if its file is only ever updated at its user's word.
    pub fn all_versions(&self) -> Option<Versions> {
        match &self.versions {
            Some(versions) => Some(versions.clone().ending_with(&self.text)),
            None => self.is_mirrored.then(|| Versions::beginning_with(&self.text)),
        }
    }

    /// This is what was left of a path's last file. Gives the path's versions, once it has the `new` base.
    pub fn versions_before(self, new: &Base) -> Versions {
        let earlier = self.versions.unwrap_or_default();
        match self.identity == new.identity {
            true => Versions::default().followed_by(earlier.ending_with(&new.text)),
            false => earlier.followed_by_new(&new.text),
        }
    }

    /// Whether its file is as it was then.
    pub fn is_of(&self, file: &[u8]) -> bool {
        self.digest == digest(file)
    }

    /// Whether nothing has happened to its file since then, but for additions at the end.
    pub fn is_start_of(&self, file: &[u8]) -> bool {
        // In another spelling than its own, the text's length is not known, so each line's end is tried.
        let mut start = blake3::Hasher::new();
        let mut pieces = file.split_inclusive(|byte| b"\r\n".contains(byte));
        let mut is_end = |piece| {
            start.update(piece).finalize() == self.digest || start.clone().update(&[0]).finalize() == self.digest
        };
        file.starts_with(self.text.as_bytes()) || !self.is_of(self.text.as_bytes()) && pieces.any(&mut is_end)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_allocvec(&(FORMAT, self, self.versions.as_ref().map(|it| &it.loads)))
            .expect("every length is known")
    }

    /// None if they are damaged, or from a later build.
    pub fn from_bytes(bytes: &[u8]) -> Option<Base> {
        match bytes.split_first()? {
            (&FORMAT, base) => {
                let (mut base, loads): (Base, Option<_>) = postcard::from_bytes(base).ok()?;
                base.versions.iter_mut().zip(loads).for_each(|(versions, loads)| versions.loads = loads);
                Some(base)
            }
            (5, base) => postcard::from_bytes(base).ok(),
            (4, base) => {
                let Format4 { fleet, peer, identity, text, origins, digest, edition, unseen, sent } =
                    postcard::from_bytes(base).ok()?;
                let (versions, is_utf8) = (unseen.into_versions(&text), digest == self::digest(&text));
                let more = Base { is_mirrored: versions.is_some(), versions, is_utf8, ..Base::default() };
                Some(Base { fleet, peer, identity, text, origins, digest, edition, sent, ..more })
            }
            (3, base) => {
                let Format3 { fleet, peer, text, edition, edit } = postcard::from_bytes(base).ok()?;
                let sent = edit.map(|(id, _, _, unix_seconds)| Sent {
                    id,
                    run: None,
                    inserted: 0,
                    unix_seconds,
                    parts: Vec::new(),
                });
                Some(Base { fleet, peer, digest: digest(&text), text, edition, sent, is_utf8: true, ..Base::default() })
            }
            _ => None,
        }
    }
}
