//! What is wrong with the files of a data folder, found without changing them.

use super::bad_pages::BadPages;
use super::pages::Writes;
use super::sectors::read_all;
use super::survey::Survey;
use super::table::Verdict;
use super::{BLOBS, FORMAT_FILE, LOGS, format, format_7, logs, table};
use driftline_protocol::store::DiskError;
use std::fs::File;
use std::path::Path;

/// One thing that is wrong with a data folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The file `format` is damaged.
    Format,
    /// So many pages answer with an error. The other findings take them for lost.
    UnreadablePages(usize),
    /// The store says whether a commit is sound in neither.
    LogDiffersFromCopy(&'static str),
    /// So many pages of the table are damaged, and its parity can mend them.
    MendablePages(usize),
    /// The table is sound. The parity is damaged, missing, or of another day.
    Parity,
    /// redb finds damage that the parity cannot mend.
    Table,
}

/// Whether any of a data folder's files is there.
pub fn is_data_folder(path: &Path) -> bool {
    LOGS.into_iter().chain(format_7::LOGS).chain([BLOBS, FORMAT_FILE]).any(|file| path.join(file).is_file())
}

/// Empty if every file is sound. What a crash leaves half written is no damage.
pub fn findings(data: &Path, lost: &BadPages) -> Result<Vec<Finding>, DiskError> {
    let mut findings = Vec::from_iter((lost.count() > 0).then(|| Finding::UnreadablePages(lost.count())));
    findings.extend((!format::is_sound(data)?).then_some(Finding::Format));
    for (log, name) in LOGS.into_iter().enumerate() {
        let (name, is_damaged) = match format_7::are_in_use(data, format::read(data)?) {
            true => (format_7::LOGS[log], format_7::read(data, log, lost)?.1),
            false => (name, logs::read(data, log, lost)?.is_damaged(logs::may_have_lost_power(data))),
        };
        findings.extend(is_damaged.then_some(Finding::LogDiffersFromCopy(name)));
    }
    let path = data.join(BLOBS);
    let survey = Survey::of(&path, Writes::InMemory, lost)?;
    findings.extend(match survey.damaged_pages() {
        _ if table::open_if_sound(&path, Writes::InMemory, lost)?.is_none() => Some(Finding::Table),
        _ if table::is_being_replaced(data) => None,
        _ if table::judge(&path, &survey, lost)? == Verdict::Accept => Some(Finding::Parity),
        0 => (survey.is_parity_damaged || survey.has_unmended_pages()).then_some(Finding::Parity),
        pages => Some(Finding::MendablePages(pages)),
    });
    Ok(findings)
}

/// Whatever can be read of each file that holds text, for when its structure is lost.
pub fn raw_contents(data: &Path) -> impl Iterator<Item = (&'static str, Vec<u8>)> {
    LOGS.into_iter().chain(format_7::LOGS).chain([BLOBS]).filter_map(|name| {
        let file = File::open(data.join(name)).ok()?;
        Some((name, read_all(&file, file.metadata().ok()?.len()).0))
    })
}
