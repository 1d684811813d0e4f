//! Networks alone, with no replication above them, on the scenarios' link model and virtual time.
//!
//! `cargo test --release -p driftline-protocol --test network -- --ignored --nocapture` prints the figures that
//! `docs/network.md` quotes.

mod cases;
mod figures;
mod fleet;
mod guests;
mod node;
mod rates;
mod sessions;
mod shape;
mod slow_peers;
mod storms;
mod tree;
