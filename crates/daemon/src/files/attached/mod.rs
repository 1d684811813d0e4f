//! Attachments in a folder of files: pictures, PDFs and whatever else is no text. They are replaced whole.
//!
//! A file is overwritten or removed only if this peer holds its very bytes, listed or in the trash. So the
//! [records](records) only tell who has changed what, and one that is lost costs a refusal or a second copy.

mod damage;
mod exporting;
mod importing;
mod kind;
mod mirror;
mod originals;
mod records;
mod renames;

pub use kind::{Kind, Sorter, goes_by_its_bytes, is_binary};
pub use mirror::Mirror;
pub use originals::ORIGINALS;
pub use records::mark_as_attachment;
pub(super) use records::{FOLDER as RECORDS, Records};

use crate::client::Client;
use crate::http::files::{File as Attachment, FileTrash, Files};
use crate::http::fleet::Fleet;
use anyhow::Result;
use cap_std::fs::Dir;
use originals::Originals;
use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::Path;

/// What becomes of a file that disagrees with the fleet.
#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    /// Its user is told, and decides.
    Careful,
    /// `--replace`.
    Replace,
    /// Nobody is there to decide, so both are kept.
    Mirror,
}

/// One folder, and the attachments of one peer as they stood when this began.
pub struct Attached<'a> {
    peer: &'a Client,
    root: &'a Dir,
    manner: Manner,
    records: Records,
    originals: Originals,
    /// By path.
    pub listed: BTreeMap<String, Attachment>,
    pub is_complete: bool,
    protected: Vec<String>,
    /// The hashes of those, and of the files in the trash.
    known: HashSet<String>,
    /// Those of them whose bytes are on this peer. Of any other, a file in the folder may be the last copy.
    held: HashSet<String>,
    /// The path and the hash of each file in the trash.
    trashed: HashSet<(String, String)>,
}

impl Attached<'_> {
    /// Waits for any other command that is at this folder's attachments. Without `has_bases`, nothing is remembered.
    pub async fn open<'a>(peer: &'a Client, root: &'a Dir, has_bases: bool, manner: Manner) -> Result<Attached<'a>> {
        let Fleet { id, .. } = peer.get("/v1/fleet").await?;
        let records = Records::take_turn(root, has_bases, id).await?;
        let Files { files, complete: is_complete, .. } = crate::attachments::list(peer, None).await?;
        let FileTrash { files: trash } = peer.get("/v1/file-trash?viewer=nobody").await?;
        let all = files.iter().map(|it| (&it.hash, it.here)).chain(trash.iter().map(|it| (&it.hash, it.here)));
        let known = all.clone().map(|(hash, _)| hash.clone()).collect();
        let held = all.filter(|&(_, is_here)| is_here).map(|(hash, _)| hash.clone()).collect();
        let listed = files.into_iter().map(|it| (it.path.clone(), it)).collect();
        let (trashed, originals) = (trash.into_iter().map(|it| (it.path, it.hash)).collect(), Originals::find(root));
        let protected = super::protected_folders(peer).await?;
        Ok(Attached { protected, peer, root, manner, records, originals, listed, is_complete, known, held, trashed })
    }

    /// None if there is no such file. On another thread, so that a mirror's documents do not wait for it.
    async fn hash_of(&self, file: &Path) -> Result<Option<String>> {
        let opened = match self.root.open(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?.into_std(),
        };
        let hash = move || blake3::Hasher::new().update_reader(opened).map(|it| it.finalize().to_hex().to_string());
        Ok(Some(tokio::task::spawn_blocking(hash).await??))
    }
}
