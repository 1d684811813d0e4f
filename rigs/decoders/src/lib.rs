//! Every decoder as a target for a coverage-guided fuzzer. `make fuzz-decoders` runs them.
//!
//! No input may make a target panic, hang or fill the memory. What a decoder accepts is then used, since a value that
//! breaks its first user is the decoder's fault too. Seeds are written by the real encoders at each run, so they follow
//! the formats. Checksums hide nothing: a target puts them right after the fuzzer has changed the bytes, and in a
//! fuzzer's build the text engine skips the one that only it can compute.

mod codec;
mod disk;
mod fleet;
mod folder;
mod history;
mod ledger;
mod network;
mod parcels;
mod parts;
mod text;

/// A group of decoders.
pub struct Target {
    pub name: &'static str,
    /// Says whether the input was accepted, as every seed must be.
    pub run: fn(&[u8]) -> bool,
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 12] = [
    network::PACKETS,
    network::MESSAGES,
    codec::BATCHES,
    codec::JOURNALS,
    codec::VERSIONS,
    text::SNAPSHOTS,
    text::NET_CHANGES,
    ledger::UPDATES,
    parcels::PARCELS,
    disk::STORE,
    disk::DATA_FILES,
    folder::SMALL_FILES,
];

#[test]
fn every_target_accepts_its_seeds() {
    for Target { name, run, seeds } in TARGETS {
        let seeds = seeds();
        assert!(!seeds.is_empty(), "{name} has no seeds");
        for (number, seed) in seeds.iter().enumerate() {
            assert!(run(seed), "{name} refuses seed {number}");
        }
    }
}
