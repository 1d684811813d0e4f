//! What is wrong with the files of a data folder, found without changing them.

use super::pages::Writes;
use super::protected::Surveyed;
use super::sectors::read_what_is_readable;
use super::{BLOBS, FORMAT_FILE, LOGS, failure, format, log, table};
use driftline_protocol::store::DiskError;
use std::fs::File;
use std::path::Path;

/// One thing that is wrong with a data folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The file `format` is damaged.
    Format,
    /// The store says whether a commit is sound in neither.
    LogDiffersFromCopy(&'static str),
    /// So many pages of the table are damaged, and its parity can mend them.
    MendablePages(usize),
    /// The table is sound. The parity is damaged, or a crash came between the two.
    Parity,
    /// redb finds damage that the parity cannot mend.
    Table,
}

/// Whether any of a data folder's files is there.
pub fn is_data_folder(path: &Path) -> bool {
    LOGS.into_iter().chain([BLOBS, FORMAT_FILE]).any(|file| path.join(file).is_file())
}

/// Empty if every file is sound.
pub fn findings(data: &Path) -> Result<Vec<Finding>, DiskError> {
    let mut findings = Vec::from_iter((!format::is_sound(data)?).then_some(Finding::Format));
    for name in LOGS {
        let [log, copy] = log::read_with_copy(&data.join(name))?;
        // The copy may be behind, and the log may have a torn tail.
        findings.extend((!log.starts_with(&copy)).then_some(Finding::LogDiffersFromCopy(name)));
    }
    let path = data.join(BLOBS);
    let surveyed = Surveyed::open(&path, Writes::InMemory).map_err(failure)?;
    findings.extend(match surveyed.survey.mended_pages() {
        _ if table::open_if_sound(&path, Writes::InMemory)?.is_none() => Some(Finding::Table),
        _ if table::is_better_as_it_is(&path, &surveyed)? => Some(Finding::Parity),
        0 => (!surveyed.is_parity_as_it_should_be()).then_some(Finding::Parity),
        pages => Some(Finding::MendablePages(pages)),
    });
    Ok(findings)
}

/// Whatever can be read of each file that holds text, for when its structure is lost.
pub fn raw_contents(data: &Path) -> impl Iterator<Item = (&'static str, Vec<u8>)> {
    LOGS.into_iter().chain([BLOBS]).filter_map(|name| {
        let file = File::open(data.join(name)).ok()?;
        Some((name, read_what_is_readable(&file, file.metadata().ok()?.len())))
    })
}
