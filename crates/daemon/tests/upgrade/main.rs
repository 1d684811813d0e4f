//! Folders that earlier builds made, opened by this one. They are in `rigs/upgrade/kept`: see docs/upgrading.md.

mod conflicts;
mod given_up;
mod history;
mod interruptions;
mod kept;
mod mishaps;
mod office;
mod opening;
mod retries;
#[allow(dead_code, reason = "the other process tests use the rest")]
#[path = "../processes/station.rs"]
mod station;
mod stolen;
mod versions;
