//! When a page that cannot be read counts as lost.
//!
//! Read errors often pass. So a start goes on without a page only if parity or a copy stands in for it, or if the same
//! pages have failed for minutes while the disk gave most others.

use super::pages::{PAGE_BYTES, ZEROS};
use super::sectors::{forget_cached, read_pages};
use driftline_protocol::time::Time;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(5 * 60);
const PAGES_PER_READ: usize = 64;

/// Pages of a data folder's files that cannot be read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BadPages(BTreeSet<(PathBuf, usize)>);

impl BadPages {
    /// Reads every file from the disk itself.
    pub fn find(data: &Path) -> BadPages {
        scan(data).0
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn cover(&self, file: &Path, pages: &[usize]) -> bool {
        pages.iter().all(|&number| self.0.contains(&(file.into(), number)))
    }
}

/// Also counts the pages that the disk did give. Zeros prove nothing, since a hole is not read from it.
fn scan(data: &Path) -> (BadPages, usize) {
    let (mut bad, mut good, mut buffer) = (BadPages::default(), 0, vec![ZEROS; PAGES_PER_READ]);
    for path in fs::read_dir(data).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let Ok(file) = File::open(&path) else { continue };
        let len = file.metadata().ok().filter(|metadata| metadata.is_file()).map_or(0, |it| it.len() as usize);
        forget_cached(&file, 0, len.next_multiple_of(PAGE_BYTES));
        for first in (0..len.div_ceil(PAGE_BYTES)).step_by(PAGES_PER_READ) {
            let unreadable = read_pages(&file, first, buffer.as_flattened_mut());
            bad.0.extend(unreadable.into_iter().map(|number| (path.clone(), number)));
            good += buffer.iter().filter(|&page| *page != ZEROS).count();
        }
    }
    (bad, good)
}

/// Watches a disk that cannot be opened for its read errors.
#[derive(Default)]
pub(crate) struct Patience {
    /// What has failed at every look since that time.
    failing: Option<(BadPages, Time)>,
}

impl Patience {
    /// Looks again, and returns the pages to give up.
    pub fn lost_pages(&mut self, data: &Path, now: Time) -> BadPages {
        self.judge(scan(data), now)
    }

    fn judge(&mut self, (bad, good): (BadPages, usize), now: Time) -> BadPages {
        let since = self.failing.take().filter(|(before, _)| *before == bad).map_or(now, |(_, since)| since);
        self.failing = (bad.count() < good).then_some((bad, since));
        self.failing.clone().filter(|_| now >= since + PATIENCE).map(|(bad, _)| bad).unwrap_or_default()
    }
}

#[test]
fn pages_are_given_up_only_if_the_same_fail_for_minutes_while_most_are_read() {
    let pages = |numbers: &[usize]| BadPages(numbers.iter().map(|&number| ("log".into(), number)).collect());
    let given_up = |looks: [(&[usize], usize); 3]| {
        let (mut patience, times) = (Patience::default(), (0..).map(|look| Time::default() + PATIENCE / 2 * look));
        Vec::from_iter(times.zip(looks).map(|(now, (bad, good))| patience.judge((pages(bad), good), now).count()))
    };
    assert_eq!(given_up([(&[1, 2], 100); 3]), [0, 0, 2]);
    assert_eq!(given_up([(&[1, 2], 100), (&[1], 101), (&[1, 2], 100)]), [0; 3]);
    assert_eq!(given_up([(&[1, 2], 0); 3]), [0; 3]);
}
