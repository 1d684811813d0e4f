//! How often rare paths ran, so that a fuzzer can show that it reached them.

use std::collections::BTreeMap;

/// A count for each name.
#[derive(Clone, Debug, Default)]
pub struct Counts(BTreeMap<&'static str, u64>);

impl Counts {
    /// Counts one more.
    pub fn bump(&mut self, name: &'static str) {
        self.add(name, 1);
    }

    /// Counts several more.
    pub fn add(&mut self, name: &'static str, times: u64) {
        *self.0.entry(name).or_default() += times;
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> + '_ {
        self.0.iter().map(|(&name, &times)| (name, times))
    }
}
