//! The table's pages that were last read by themselves, which are its branches and its small values.
//!
//! Once redb's own small cache is full, it mostly evicts the page that it has just read. It then asks for the same
//! branches again with every blob, and each would cost a system call and a checksum.

use super::pages::Page;

const MOST_PAGES: usize = 32;

/// The most recently used is last.
#[derive(Default)]
pub struct RecentPages(Vec<(usize, Box<Page>)>);

impl RecentPages {
    pub fn get(&mut self, number: usize) -> Option<&Page> {
        let at = self.0.iter().rposition(|(kept, _)| *kept == number)?;
        self.0[at..].rotate_left(1);
        self.0.last().map(|(_, page)| &**page)
    }

    /// For a page that it lacks.
    pub fn keep(&mut self, number: usize, page: &Page) {
        if self.0.len() == MOST_PAGES {
            self.0.remove(0);
        }
        self.0.push((number, Box::new(*page)));
    }

    pub fn forget(&mut self, number: usize) {
        self.0.retain(|(kept, _)| *kept != number);
    }
}
