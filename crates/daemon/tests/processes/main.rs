//! The real binary, on real sockets and files, used only as a person or a script would.

mod api;
mod chores;
mod conflicts;
mod costs;
mod council;
mod crashes;
mod damage;
mod demo;
mod disks;
mod doctor;
mod editors;
mod files;
mod fleet;
mod guide;
mod hostile;
mod import_conflicts;
mod losses;
mod mistakes;
mod names;
mod paths;
mod privacy;
mod retries;
mod saved_files;
mod search;
mod service;
mod station;
