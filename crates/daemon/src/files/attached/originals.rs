//! The originals of shrunk photographs, in a hidden folder at the top of an export.
//!
//! Beside its picture, an original would be imported as an attachment of its own, and cross metered links. Each is named after
//! the hash of its picture, so it is found again however that is renamed, and is not taken for the original of a later version.
//! None is ever removed, since it may be the last copy.

use super::{Attached, Attachment, Manner};
use crate::attachments::download_original;
use crate::files::Outcome;
use crate::files::bases::draft_of;
use crate::platform::{creating, rename_to_new, sync_folder};
use anyhow::{Result, ensure};
use cap_std::fs::Dir;
use std::collections::HashMap;
use std::io::Read;
use std::path::{Path, PathBuf};

pub const ORIGINALS: &str = ".originals";
/// So many digits of the picture's hash.
const TAG_BYTES: usize = 16;
const LONGEST_STEM_BYTES: usize = 200;

/// The files in that folder, by tag.
pub struct Originals(HashMap<String, PathBuf>);

impl Originals {
    pub fn find(root: &Dir) -> Originals {
        let names =
            root.read_dir(ORIGINALS).into_iter().flatten().flatten().filter_map(|it| it.file_name().into_string().ok());
        let tagged = |name: String| {
            let tag = name.rsplit_once(" (")?.1.split_once(')')?.0;
            (!name.starts_with('.')).then(|| (tag.to_owned(), Path::new(ORIGINALS).join(&name)))
        };
        Originals(names.filter_map(tagged).collect())
    }

    /// For the picture with this hash.
    pub fn of(&self, hash: &str) -> Option<&Path> {
        self.0.get(hash.get(..TAG_BYTES)?).map(PathBuf::as_path)
    }
}

/// Like `.originals/ice core (1f3a9c2e5b7d0a64).png`. The page shrinks a PNG or a HEIC to a JPEG, so the ending goes by the `first_bytes`.
fn place_for(picture: &Path, hash: &str, first_bytes: &[u8]) -> PathBuf {
    let stem = picture.file_stem().unwrap_or_default().to_string_lossy();
    let ending = match first_bytes {
        [0x89, b'P', b'N', b'G', ..] => Some("png".as_ref()),
        [_, _, _, _, b'f', b't', b'y', b'p'] => Some("heic".as_ref()),
        _ => picture.extension(),
    };
    let name = format!("{} ({hash:.TAG_BYTES$})", &stem[..stem.floor_char_boundary(LONGEST_STEM_BYTES)]);
    Path::new(ORIGINALS).join(name).with_added_extension(ending.unwrap_or_default())
}

impl Attached<'_> {
    /// Whether the export has the original of this attachment, or this peer can give it.
    pub fn can_export_original(&self, attachment: &Attachment) -> bool {
        attachment.original.as_ref().is_some_and(|it| it.here || self.originals.of(&attachment.hash).is_some())
    }

    /// `picture` is the attachment's own file.
    pub async fn export_original(&self, attachment: &Attachment, picture: &Path) -> Result<Outcome> {
        let there = self.originals.of(&attachment.hash);
        if let Some(file) = there {
            if self.hash_of(file).await?.as_ref() == attachment.original.as_ref().map(|it| &it.hash) {
                return Ok(Outcome::Unchanged);
            }
            ensure!(
                self.manner == Manner::Replace,
                "{} has other bytes; move it away, or use --replace",
                file.display()
            );
        }
        self.root.create_dir_all(ORIGINALS)?;
        let draft = draft_of(&place_for(picture, &attachment.hash, &[]));
        let written = async {
            let _or_it_is_not_there = self.root.remove_file(&draft);
            let (mut file, mut first_bytes) = (self.root.open_with(&draft, &creating(false))?, Vec::new());
            download_original(self.peer, attachment, &mut file).await?;
            tokio::task::spawn_blocking(move || file.sync_all()).await??;
            self.root.open(&draft)?.take(8).read_to_end(&mut first_bytes)?;
            match there {
                Some(file) => self.root.rename(&draft, self.root, file)?,
                None => rename_to_new(self.root, &draft, &place_for(picture, &attachment.hash, &first_bytes))?,
            }
            sync_folder(self.root, ORIGINALS.as_ref())?;
            anyhow::Ok(Outcome::Changed)
        };
        written.await.inspect_err(|_| drop(self.root.remove_file(&draft)))
    }
}

#[test]
fn an_original_is_named_for_its_own_kind() {
    let firsts: [&[u8]; 3] = [b"\x89PNG\r\n\x1a\n", b"\0\0\0\x18ftyp", b"\xff\xd8\xff\xe1\0\0Ex"];
    let endings = firsts.map(|first| place_for("mast.jpg".as_ref(), "1f3a", first).extension().unwrap().to_owned());
    assert_eq!(endings, ["png", "heic", "jpg"]);
}
