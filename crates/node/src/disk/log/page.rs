//! The pages of a log's file: two tail slots, and then the full pages in order. Each has a header and a checksum.

use crate::disk::pages::{PAGE_BYTES, Page, ZEROS};

pub const SLOTS: usize = 2;
pub const HEADER_BYTES: usize = 40;
pub const BODY_BYTES: usize = PAGE_BYTES - HEADER_BYTES;

/// What a commit writes at the top of each of its pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// The store's, as it gave it when it emptied the log. Zero in a log that it has not used yet.
    pub generation: u32,
    /// Counts the commits to both logs. No number is used twice, not even that of a torn commit.
    pub commit: u64,
    /// How many bytes of frames the log has after this commit.
    pub len: u64,
    pub storage_id: u64,
    /// When the file's inode last changed, in seconds on the file system's clock.
    pub changed: i64,
}

impl Header {
    /// Where the full pages end, counting the slots.
    pub fn pages(&self) -> usize {
        SLOTS + self.len as usize / BODY_BYTES
    }

    /// The page that is to be written as number `at` of the file.
    pub fn page(&self, at: usize, body: &[u8]) -> Page {
        let numbers = [self.commit, self.len, self.storage_id, self.changed as u64].map(u64::to_le_bytes);
        let mut page = ZEROS;
        page[4..8].copy_from_slice(&self.generation.to_le_bytes());
        page[8..HEADER_BYTES].copy_from_slice(numbers.as_flattened());
        page[HEADER_BYTES..][..body.len()].copy_from_slice(body);
        let checksum = checksum(at, &page);
        page[..4].copy_from_slice(&checksum);
        page
    }

    /// None if the page is damaged, blank, or was meant for another place.
    pub fn of(at: usize, page: &Page) -> Option<Header> {
        (page[..4] == checksum(at, page)).then(|| Header::unchecked(page))
    }

    pub fn unchecked(page: &Page) -> Header {
        let (words, _) = page.as_chunks();
        let [first, commit, len, storage_id, changed] = std::array::from_fn(|at| u64::from_le_bytes(words[at]));
        Header { generation: (first >> u32::BITS) as u32, commit, len, storage_id, changed: changed as i64 }
    }
}

fn checksum(at: usize, page: &Page) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(at as u32);
    hasher.update(&page[4..]);
    hasher.finalize().to_le_bytes()
}
