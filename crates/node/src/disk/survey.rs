//! Comparing a whole file with its parity, as each start does.
//!
//! Parity is written after each sync of the file. So a crash leaves pages that differ from it too, and they cannot be told
//! from damaged ones. That does no harm: to mend one undoes a write that was not synced, as a power cut might have.

use super::pages::{PAGE_BYTES, Page, Pages, ZEROS};
use super::parity::{Parity, STRIPES, xor};
use std::io;

/// With more pages of one stripe wrong than a page has sectors, it is not worth trying to tell their errors apart.
const MOST_ERRORS_IN_A_STRIPE: usize = 8;
const PAGES_PER_READ: usize = 64;

pub struct Survey {
    /// Of the file as it is.
    pub parity: Parity,
    /// What the damaged pages should be, and how many pages there should be at least.
    mended: Vec<(usize, Page)>,
    pages: usize,
    pub unmended_pages: usize,
    /// Most of the file answers with errors, so the trouble is not with a few sectors, and may pass.
    pub is_disk_failing: bool,
}

impl Survey {
    pub fn of(pages: &Pages, stored: &Parity) -> Survey {
        let count = pages.count().max(stored.pages());
        let (mut parity, mut buffer, mut failed_reads) = (Parity::of_zeros(count), vec![ZEROS; PAGES_PER_READ], 0);
        for first in (0..pages.count()).step_by(PAGES_PER_READ) {
            if !pages.read(first, &mut buffer) {
                failed_reads += (first..count).take(PAGES_PER_READ).filter(|&it| !pages.read(it, &mut [ZEROS])).count();
            }
            let used = (first..count).zip(&buffer).filter(|(_, page)| **page != ZEROS);
            used.for_each(|(number, page)| parity.replace(number, &ZEROS, page));
        }
        let wrong: Vec<_> = (0..count).filter(|&number| parity.sum(number) != stored.sum(number)).collect();
        let mut errors = [0; STRIPES];
        wrong.iter().for_each(|number| errors[number % STRIPES] += 1);
        let mend = |&number: &usize| {
            let (page, is_crowded) = (pages.page(number), errors[number % STRIPES] > MOST_ERRORS_IN_A_STRIPE);
            let from_stripe = || stored.mend(number, &page, &parity.stripe(number));
            Some((number, stored.mend_one_bit(number, &page).or_else(|| (!is_crowded).then(from_stripe)?)?))
        };
        // The first page is never zeros. Parity that says so is lost, and would "mend" a small file to nothing.
        let mended: Vec<_> = if stored.sum(0) == 0 { Vec::new() } else { wrong.iter().filter_map(mend).collect() };
        let unmended_pages = wrong.len() - mended.len();
        let is_disk_failing = unmended_pages > 0 && failed_reads > pages.count() / 2;
        Survey { parity, mended, pages: count, unmended_pages, is_disk_failing }
    }

    pub fn mended_pages(&self) -> usize {
        self.mended.len()
    }

    /// As after any commit, the header differs and so does another page.
    pub fn looks_like_a_commit(&self) -> bool {
        matches!(self.mended[..], [(0, _), _, ..])
    }

    pub fn would_change(&self, pages: &Pages) -> bool {
        !self.mended.is_empty() || self.pages > pages.count()
    }

    /// Returns the parity of the file as it then is.
    pub fn mend(mut self, pages: &mut Pages) -> io::Result<Parity> {
        if self.pages > pages.count() {
            pages.set_len((self.pages * PAGE_BYTES) as u64)?;
        }
        for (number, page) in self.mended {
            self.parity.replace(number, &pages.page(number), &page);
            pages.write(number, &page)?;
        }
        Ok(self.parity)
    }
}

/// What one damaged page should be.
pub fn mend_page(pages: &Pages, parity: &Parity, number: usize, damaged: &Page) -> Option<Page> {
    parity.mend_one_bit(number, damaged).or_else(|| {
        let (mut found, others) = (*damaged, (number % STRIPES..pages.count()).step_by(STRIPES));
        others.filter(|&other| other != number).for_each(|other| xor(&mut found, &pages.page(other)));
        parity.mend(number, damaged, &found)
    })
}
