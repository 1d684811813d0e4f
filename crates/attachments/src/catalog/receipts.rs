//! The line by which a request about a folder is known when it is retried. It is saved with the changes that it tells of.

use super::Stamp;

/// As long as a retry of the documents' part is known.
const KEPT_SECONDS: u64 = 24 * 3600;

/// `D KEY AT COUNT`, with tabs.
pub(super) struct Receipt {
    pub key: u64,
    pub at: u64,
    /// How many attachments the request took.
    pub count: usize,
}

impl Receipt {
    pub fn key_of(request: &str, stamp: Stamp) -> u64 {
        super::number_of(&format!("{}\n{request}", stamp.by.0))
    }

    pub fn line(&self) -> String {
        format!("D\t{:x}\t{}\t{}", self.key, self.at, self.count)
    }

    pub fn parse(line: &str) -> Option<Receipt> {
        let [key, at, count] = Vec::from_iter(line.strip_prefix("D\t")?.split('\t'))[..] else { return None };
        Some(Receipt { key: u64::from_str_radix(key, 16).ok()?, at: at.parse().ok()?, count: count.parse().ok()? })
    }

    pub fn has_expired(&self, now: Stamp) -> bool {
        now.at.saturating_sub(self.at) > KEPT_SECONDS
    }
}
