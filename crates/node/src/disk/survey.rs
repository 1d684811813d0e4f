//! Comparing a whole file with its parity, as a start does unless the file is just as it was left.

use super::bad_pages::BadPages;
use super::pages::{PAGE_BYTES, Page, Pages, Writes, ZEROS};
use super::parity::{Label, Parity, STRIPES, xor};
use super::parity_file::{ParityFile, Side, parity_of};
use super::protected::{ProtectedFile, nanos_of};
use super::{BLOBS, failure};
use driftline_protocol::store::DiskError;
use std::io;
use std::path::Path;

/// With more pages of one stripe wrong than a page has sectors, it is not worth trying to tell their errors apart.
const MOST_ERRORS_IN_A_STRIPE: usize = 8;
const PAGES_PER_READ: usize = 64;

/// A file that has been compared with its parity, and not yet changed.
pub struct Survey {
    pages: Pages,
    parity_file: ParityFile,
    /// Of the file as it is.
    parity: Parity,
    mends: Vec<Mend>,
    unmended_pages: usize,
    /// None if neither is whole.
    side: Option<Side>,
    /// No crash accounts for a side that is not whole.
    pub is_parity_damaged: bool,
    /// Its read errors may pass, and it may then mend more.
    pub may_parity_come_back: bool,
}

struct Mend {
    number: usize,
    found: Page,
    mended: Page,
}

/// Opens a file that was closed, and has not been written since, without reading it. Each page is still checked when it is
/// read, and by the scrub. One that cannot be mended then leaves the file unclosed, for the next start to survey.
pub fn open_if_untouched(path: &Path) -> io::Result<Option<ProtectedFile>> {
    let (pages, parity_file) = (Pages::open(path, Writes::InPlace)?, ParityFile::open(path, Writes::InPlace)?);
    let stored = parity_file.read();
    let is_untouched = |parity: &Parity| {
        let Label { is_closed, modified, .. } = parity.label;
        is_closed
            && pages.modified().map(nanos_of).is_some_and(|it| it == modified && it > 0)
            && pages.count() == parity.pages()
            && pages.page(0).as_ref() == Some(parity.first_page())
    };
    let is_whole = stored.are_both_whole && stored.unreadable.is_empty();
    let parity = stored.newest.map(|(_, parity)| parity).filter(|parity| is_whole && is_untouched(parity));
    parity.map(|parity| ProtectedFile::new(pages, parity, parity_file)).transpose()
}

impl Survey {
    /// Fails if nothing can stand in for a page that cannot be read, unless that is among the `lost`.
    pub fn of(path: &Path, writes: Writes, lost: &BadPages) -> Result<Survey, DiskError> {
        let pages = Pages::open(path, writes).map_err(failure)?;
        let parity_file = ParityFile::open(path, writes).map_err(failure)?;
        let in_file = parity_file.read();
        let may_parity_come_back = !lost.cover(&parity_of(path), &in_file.unreadable);
        let (side, stored) = in_file.newest.unzip();
        let stored = stored.unwrap_or_else(|| Parity::of_zeros(Label::default(), 0));
        let is_parity_damaged = side.is_none() || stored.label.is_closed && !in_file.are_both_whole;

        let Found { parity, unsettled, mut unreadable } = Found::in_file(&pages, &stored);
        let is_wrong = |&number: &usize| stored.sum(number).is_some_and(|sum| parity.sum(number) != Some(sum));
        let (wrong, mut errors) = (Vec::from_iter((0..parity.pages()).filter(is_wrong)), [0; STRIPES]);
        wrong.iter().for_each(|number| errors[number % STRIPES] += 1);
        let mend = |&number: &usize| {
            let found = if unreadable.binary_search(&number).is_ok() { ZEROS } else { pages.page(number)? };
            let mut stripe = parity.stripe(number);
            xor(&mut stripe, &unsettled[number % STRIPES]);
            let is_crowded = errors[number % STRIPES] > MOST_ERRORS_IN_A_STRIPE;
            Some(Mend { number, found, mended: stored.mend(number, &found, || (!is_crowded).then_some(stripe))? })
        };
        let mends = Vec::from_iter(wrong.iter().filter_map(mend));

        // A page that was being written when the power failed is not in use, and may well be left unreadable.
        let is_spare = |number| stored.sum(number).map_or(side.is_some() && !may_parity_come_back, |sum| sum == 0);
        unreadable.retain(|&number| !is_spare(number) && mends.binary_search_by_key(&number, |it| it.number).is_err());
        if !lost.cover(path, &unreadable) {
            return Err(DiskError::Unreadable(BLOBS.into()));
        }
        let unmended_pages = wrong.len() - mends.len();
        Ok(Survey { pages, parity_file, parity, mends, unmended_pages, side, is_parity_damaged, may_parity_come_back })
    }

    /// Not counting a first page that a crash has kept from following its copy.
    pub fn damaged_pages(&self) -> usize {
        self.mends.iter().filter(|mend| mend.number > 0 || self.side == Some(Side::After)).count()
    }

    /// Every page is as redb wrote it, and no round was under way.
    pub fn is_spotless(&self) -> bool {
        let is_settled = self.side == Some(Side::After) && !self.is_parity_damaged;
        is_settled && !self.is_in_doubt() && !self.would_change()
    }

    /// Only redb can say whether the file is sound, or would be. The parity may even be of another day than the file. To
    /// mend some pages would then spoil a sound file, and to mend all would take it back to that day.
    pub fn is_in_doubt(&self) -> bool {
        self.side.is_none()
            || self.may_parity_come_back
            || self.unmended_pages > 0
            || self.mends.first().is_some_and(|mend| mend.number == 0)
    }

    /// If not, read errors come and go, and what one survey shows says nothing of the other.
    pub fn has_read_the_same_as(&self, other: &Survey) -> bool {
        let summary = |it: &Survey| (it.side, it.unmended_pages, it.may_parity_come_back);
        summary(self) == summary(other)
    }

    pub fn has_parity(&self) -> bool {
        self.side.is_some()
    }

    pub fn would_change(&self) -> bool {
        !self.mends.is_empty() || self.parity.pages() > self.pages.count()
    }

    pub fn has_unmended_pages(&self) -> bool {
        self.unmended_pages > 0
    }

    pub fn mend(mut self) -> io::Result<ProtectedFile> {
        if self.parity.pages() > self.pages.count() {
            self.pages.set_len((self.parity.pages() * PAGE_BYTES) as u64)?;
        }
        for Mend { number, found, mended } in &self.mends {
            self.parity.take_out(*number, found);
            self.parity.put_in(*number, mended);
            self.pages.write(*number, mended)?;
        }
        ProtectedFile::new(self.pages, self.parity, self.parity_file)
    }

    pub fn accept(mut self) -> io::Result<ProtectedFile> {
        self.parity.resize(self.pages.count());
        ProtectedFile::new(self.pages, self.parity, self.parity_file)
    }
}

/// What one pass over a file shows.
struct Found {
    parity: Parity,
    /// For each stripe, the XOR of the pages that the stored parity leaves out.
    unsettled: Vec<Page>,
    /// In order. They count as zeros.
    unreadable: Vec<usize>,
}

impl Found {
    fn in_file(pages: &Pages, stored: &Parity) -> Found {
        let mut parity = Parity::of_zeros(stored.label, pages.count().max(stored.pages()));
        let (mut unsettled, mut unreadable) = (vec![ZEROS; STRIPES], Vec::new());
        let mut buffer = vec![ZEROS; PAGES_PER_READ];
        for first in (0..pages.count()).step_by(PAGES_PER_READ) {
            unreadable.extend(pages.read(first, &mut buffer));
            for (number, page) in (first..).zip(&buffer).filter(|(_, page)| **page != ZEROS) {
                parity.put_in(number, page);
                if stored.sum(number).is_none() {
                    xor(&mut unsettled[number % STRIPES], page);
                }
            }
        }
        Found { parity, unsettled, unreadable }
    }
}
