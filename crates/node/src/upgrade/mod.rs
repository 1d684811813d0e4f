//! Converts a folder that an earlier build wrote, in place, at a start.
//!
//! One write decides: the first flush of `Peer::open`, which converts every slot of the table at once (`upgrade` in the
//! protocol). Before it, files are only added, so the earlier build can still open the folder. After it, the file `format`
//! is raised, and only then are old files deleted. A start that finds the old number there does it all again, so a crash or
//! a full disk may come at any point.

mod from_7;
mod progress;

use crate::disk::{self, BadPages};
use crate::folder::{Contacts, Folder, HexKey};
use crate::transport::FIRST_WIRE_FORMAT;
use driftline_protocol::store::DiskError;
use std::path::Path;
use std::time::Instant;

/// It is given the data folder, and the pages that cannot be read and are given up.
type Step = fn(&Path, &BadPages) -> Result<(), DiskError>;

/// What takes the files from one format to the next.
struct Conversion {
    from: u32,
    /// These add files, before the peer is opened. After a crash they run again, also if the slots are converted by then.
    prepare: &'static [Step],
    /// These delete files. They run at every start, since the one that converted the folder may have ended before them.
    tidy: &'static [Step],
}

/// Oldest first.
const CONVERSIONS: &[Conversion] = &[from_7::CONVERSION];

/// Calls `open`, which must open the peer on the folder's data, and converts the folder around that if it is an old one.
pub fn around<T>(
    folder: &Folder,
    lost: &BadPages,
    open: impl FnOnce() -> Result<T, DiskError>,
) -> Result<T, DiskError> {
    let (data, began) = (folder.data(), Instant::now());
    let from = disk::format_of(&data, lost)?;
    let opened = if from == disk::FORMAT {
        open()?
    } else {
        let _progress = progress::show();
        tracing::info!(from, to = disk::FORMAT, "converting an earlier version's data; it is safe to interrupt this");
        let due = CONVERSIONS.iter().filter(|conversion| conversion.from >= from);
        due.flat_map(|conversion| conversion.prepare).try_for_each(|step| step(&data, lost))?;
        let opened = open()?;
        disk::write_format(&data, disk::FORMAT)?;
        tracing::info!(took = ?began.elapsed(), "the data is converted");
        opened
    };
    CONVERSIONS.iter().flat_map(|conversion| conversion.tidy).try_for_each(|step| step(&data, lost))?;
    Ok(opened)
}

/// The folder's contacts. The first release did not note what they run, since it could talk only to its like.
pub fn contacts(folder: &Folder) -> anyhow::Result<Contacts> {
    let mut contacts = folder.contacts()?;
    if contacts.wire_formats.is_empty()
        && disk::format_of(&folder.data(), &BadPages::default()) == Ok(from_7::CONVERSION.from)
    {
        contacts.wire_formats.extend(contacts.peers.iter().map(|peer| (HexKey(peer.key), FIRST_WIRE_FORMAT)));
        let _or_the_next_save_has_them = folder.save_contacts(&contacts);
    }
    Ok(contacts)
}
