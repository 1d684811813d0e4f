//! Whole fleets of real peers, on virtual time.

mod administration;
mod catching_up;
mod checker;
mod council;
mod crews;
mod damage;
mod dates;
mod elections;
mod evidence;
mod figures;
mod forks;
mod fuzzer;
mod giving_up;
mod limits;
mod lost_council;
mod lost_cut;
mod mending;
mod priority;
mod promises;
mod reach;
mod reports;
mod retiring;
mod rules;
mod scenarios;
mod shipmates;
mod waits;
