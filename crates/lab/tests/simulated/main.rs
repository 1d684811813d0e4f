//! Whole fleets of real peers, on virtual time.

mod checker;
mod fuzzer;
mod promises;
mod rules;
mod scenarios;
mod shipmates;
