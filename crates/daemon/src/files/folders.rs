//! Making and removing the folders of files that follow a rename, so that a private one stays private.

use super::bases::folder_of;
use super::probe::change;
use crate::platform::permission_bits;
use cap_std::fs::Dir;
use std::io;
use std::path::Path;

/// Makes the folders above `to`. Each new one gets the mode of the one that is as far above `from`.
pub fn create_like(root: &Dir, to: &Path, from: &Path) -> io::Result<()> {
    let new = Vec::from_iter(to.ancestors().skip(1).take_while(|it| !root.exists(Path::new(".").join(it))));
    if !new.is_empty() {
        change(|| root.create_dir_all(folder_of(to)))?;
    }
    for (new, old) in new.into_iter().zip(from.ancestors().skip(1)) {
        let _as_far_as_it_can = root.set_permissions(new, root.metadata(Path::new(".").join(old))?.permissions());
    }
    Ok(())
}

/// Those above a `file` that is gone. One that was made private stays, since it would come back open to all.
pub fn remove_empty(root: &Dir, file: &Path, is_needed: impl Fn(&Path) -> bool) {
    let bits = |folder: &Path| root.metadata(Path::new(".").join(folder)).map_or(0, |it| permission_bits(&it));
    for (folder, outer) in file.ancestors().skip(1).zip(file.ancestors().skip(2)) {
        let is_private = bits(outer) & !bits(folder) & 0o055 != 0;
        if is_needed(folder) || is_private || root.remove_dir(folder).is_err() {
            break;
        }
    }
}
