//! From folder format 7 to 8: whatever changes in the files themselves, as opposed to the slots in them.

#[cfg(unix)]
mod birthmark;

use super::Conversion;
use crate::disk::{self, BadPages, failure, format_7};
use driftline_protocol::store::DiskError;
use std::fs;
use std::path::{Path, PathBuf};

pub const CONVERSION: Conversion = Conversion { from: 7, prepare: &[write_logs_and_tally], tidy: &[delete_old_files] };

/// The data keeps its storage id, unless the birthmarks show it to be a copy.
fn write_logs_and_tally(data: &Path, lost: &BadPages) -> Result<(), DiskError> {
    if !format_7::are_in_use(data, Some(7)) {
        return Ok(());
    }
    let logs = [format_7::read(data, 0, lost)?.0, format_7::read(data, 1, lost)?.0];
    // Format 7 ran only on Unix, so what is found elsewhere is a copy.
    let storage_id = cfg_select! { unix => birthmark::storage_id(data), _ => None };
    disk::create_logs(data, logs, storage_id).map_err(failure)
}

/// In the order in which they were written.
fn birthmarks(data: &Path) -> [PathBuf; 3] {
    [data.join("birthmark"), data.with_file_name("birthmark"), data.join("birthmark.latest")]
}

fn delete_old_files(data: &Path, _: &BadPages) -> Result<(), DiskError> {
    let notes = birthmarks(data).into_iter().flat_map(|note| [note.with_extension("new"), note]);
    notes.chain(format_7::files(data)).filter(|file| file.is_file()).try_for_each(fs::remove_file).map_err(failure)
}
