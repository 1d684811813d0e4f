//! Moving the files of documents that have been renamed, with their bases and any changes that are not imported yet.

use super::base::{Base, digest};
use super::bases::Bases;
use super::import::Walk;
use super::names::{Paths, composed, document_of};
use super::unseen::after_update;
use super::{note, warn};
use crate::http::documents::Listed;
use cap_std::fs::Dir;
use driftline_node::hex;
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

/// Every such file first steps aside, since two documents may have swapped names. If this is stopped there, the file's base
/// still says where it belongs. If it `is_unasked`, as in a mirror, an editor may have the file open.
pub fn follow(root: &Dir, bases: &Bases, fleet: &str, documents: &[Listed], is_unasked: bool) -> io::Result<()> {
    let names = HashMap::<_, _>::from_iter(documents.iter().map(|it| (&it.identity, &it.name)));
    let mut moving = Vec::new();
    for file in Walk::of(root, Path::new(""), Some(bases))?.files {
        let Some((mut base, was)) = bases.get(&file).ok().flatten().zip(document_of(&bases.spelling(&file))) else {
            continue;
        };
        let identity = base.document(&was);
        if let Some(name) = names.get(&identity).filter(|name| base.fleet == fleet && composed(name) != composed(&was))
        {
            let aside = PathBuf::from(format!("renamed-{}", hex(&digest(file.as_os_str().as_encoded_bytes())[..8])));
            base.identity = Some(identity);
            if is_unasked {
                bases.vacate(&file, &base)?;
            }
            bases.move_file(&file, &aside, &base)?;
            moving.push((file, aside, name));
        }
    }
    let mut paths = Paths::new(root);
    for (was, aside, name) in moving {
        let (file, base) = (paths.of(name)?, bases.get(&aside)?.ok_or(io::ErrorKind::NotFound)?);
        // With two names swapped, an editor may have the other document under this one.
        let unseen = bases.vacated(&file).map(|last| after_update(&last, &base.text));
        let base = Base { unseen: unseen.unwrap_or(base.unseen), ..base };
        let free = [&file, &was].into_iter().find(|place| !root.exists(place));
        free.map_or(Ok(()), |place| bases.move_file(&aside, place, &base))?;
        match free.unwrap_or(&aside) {
            place if *place == file => note(&format!("{} is now {}", was.display(), file.display())),
            place => warn(&format!("{} is now called {name}, but another file has that name", place.display())),
        }
    }
    Ok(())
}
