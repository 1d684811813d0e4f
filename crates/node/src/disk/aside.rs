//! Files that a start has given up, in folders beside `data`. They may hold the only copy of an edit, so they are never
//! deleted.

use crate::platform::{create_private_folder, sync_path};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const SET_ASIDE: &str = "damaged-";

/// Gives a new folder those of these files that exist. It links them if it can, which reads nothing and takes no room.
/// So the caller must replace them, and not write to them.
pub fn keep(data: &Path, files: &[PathBuf]) -> io::Result<PathBuf> {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let mut names = (seconds..).map(|number| data.with_extension(format!("{SET_ASIDE}{number}")));
    let folder = names.find(|name| !name.exists()).expect("there are always more numbers");
    create_private_folder(&folder)?;
    let keep = |file: &PathBuf| {
        let kept = folder.join(file.file_name().unwrap_or_default());
        fs::hard_link(file, &kept).or_else(|_| copy_what_is_readable(file, &kept))
    };
    let kept = files.iter().filter(|file| file.exists()).try_for_each(keep);
    let kept = kept.and_then(|()| sync_path(&folder)).and_then(|()| sync_path(folder.parent().unwrap_or(&folder)));
    kept.inspect_err(|_| drop(fs::remove_dir_all(&folder))).map(|()| folder)
}

fn copy_what_is_readable(from: &Path, to: &Path) -> io::Result<()> {
    if fs::copy(from, to).is_err() {
        let file = File::open(from)?;
        fs::write(to, super::sectors::read_all(&file, file.metadata()?.len()).0)?;
    }
    sync_path(to)
}

/// The folders in which damaged files were kept, oldest first.
pub fn set_aside_beside(data: &Path) -> Vec<PathBuf> {
    let siblings = fs::read_dir(data.parent().unwrap_or(data)).into_iter().flatten().flatten().map(|it| it.path());
    let start = data.with_extension(SET_ASIDE).to_string_lossy().into_owned();
    let mut folders: Vec<_> = siblings.filter(|path| path.to_string_lossy().starts_with(&start)).collect();
    folders.sort();
    folders
}
