//! The file that has a table's parity twice: one **side** is written before the table's pages are, and one after.
//!
//! So whenever the power fails, one side is whole and true of the table. Only whole pages are written, because to write
//! part of one the kernel must be able to read the rest.

use super::pages::{PAGE_BYTES, Page, Pages, Writes, ZEROS};
use super::parity::{PAGES_BEFORE_SUMS, Parity};
use super::rename;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    /// It leaves out the pages that are about to be written, and has the first page as it is about to be.
    Before,
    After,
}

pub struct ParityFile {
    pub path: PathBuf,
    pages: Pages,
    /// The parts of each side that are out of date.
    unwritten: [BTreeSet<usize>; 2],
}

/// What the file has.
pub struct Stored {
    /// The newer of the sides that are whole.
    pub newest: Option<(Side, Parity)>,
    pub are_both_whole: bool,
    pub unreadable: Vec<usize>,
}

pub fn parity_of(table: &Path) -> PathBuf {
    table.with_extension("parity")
}

impl ParityFile {
    pub fn open(table: &Path, writes: Writes) -> io::Result<ParityFile> {
        let path = parity_of(table);
        Ok(ParityFile { pages: Pages::open(&path, writes)?, path, unwritten: Default::default() })
    }

    pub fn read(&self) -> Stored {
        let mut pages = vec![ZEROS; self.pages.count()];
        let unreadable = self.pages.read(0, &mut pages);
        let sides = [Side::Before, Side::After]
            .map(|side| Some((side, Parity::read(|part| pages.get(place(side, part)).copied())?)));
        let are_both_whole = sides.iter().all(Option::is_some);
        let newest = sides.into_iter().flatten().max_by_key(|(_, parity)| parity.label.round);
        Stored { newest, are_both_whole, unreadable }
    }

    /// Has the next writes put right whatever differs on the disk itself. Returns the sides in the order in which to
    /// write them, which spares the one that a start would go by. A file that cannot be read is made anew.
    pub fn compare_with(&mut self, parity: &mut Parity) -> io::Result<[Side; 2]> {
        self.pages.forget_cached(0, self.pages.count());
        let (stored, (parts, _)) = (self.read(), parity.seal());
        if !stored.unreadable.is_empty() && self.pages.written_file().is_some() {
            tracing::warn!("the parity cannot be read, and is made anew; the disk may be wearing out");
            self.make_anew(parts)?;
        }
        self.unwritten = [Side::Before, Side::After].map(|side| {
            let is_there = |number, part: &Page| number < self.pages.count() && self.pages.page(number) == Some(*part);
            (0..parts.len()).filter(|&at| !is_there(place(side, at), &parts[at])).collect()
        });
        let goes_by_before = matches!(stored.newest, Some((Side::Before, _)));
        Ok(if goes_by_before { [Side::After, Side::Before] } else { [Side::Before, Side::After] })
    }

    /// Returns the file if it now needs a sync.
    pub fn write(&mut self, side: Side, parity: &mut Parity) -> io::Result<Option<Arc<File>>> {
        let (parts, changed) = parity.seal();
        self.unwritten.iter_mut().for_each(|unwritten| unwritten.extend(&changed));
        let unwritten = &mut self.unwritten[side as usize];
        for &at in unwritten.range(..parts.len()) {
            self.pages.write(place(side, at), &parts[at])?;
        }
        let len = ((place(Side::After, parts.len() - 1) + 1) * PAGE_BYTES) as u64;
        if side == Side::After && self.pages.len() > len {
            self.pages.set_len(len)?;
        }
        let has_written = !std::mem::take(unwritten).is_empty();
        Ok(self.pages.written_file().filter(|_| has_written).cloned())
    }

    fn make_anew(&mut self, parts: &[Page]) -> io::Result<()> {
        let draft = self.path.with_extension("parity-draft");
        let _unless_there_is_none = fs::remove_file(&draft);
        let mut pages = Pages::open(&draft, Writes::InPlace)?;
        for side in [Side::Before, Side::After] {
            (0..).zip(parts).try_for_each(|(at, part)| pages.write(place(side, at), part))?;
        }
        pages.written_file().map_or(Ok(()), |file| file.sync_all())?;
        rename(&draft, &self.path).map(|()| self.pages = pages)
    }
}

/// The checksums of the two sides take turns, since they grow with the table.
fn place(side: Side, part: usize) -> usize {
    if part < PAGES_BEFORE_SUMS { side as usize * PAGES_BEFORE_SUMS + part } else { 2 * part + side as usize }
}
