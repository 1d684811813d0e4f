//! What the commands need that differs between Unix and Windows. The node has [its own](driftline_node::platform).

#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;
#[cfg_attr(not(target_os = "linux"), path = "unknown_writers.rs")]
mod writers;

#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;
pub use writers::{Tripwire, has_writer};

/// The editor that the user has chosen. It may have options too, as in "code --wait".
fn chosen_editor() -> Option<String> {
    ["VISUAL", "EDITOR"].into_iter().filter_map(|name| std::env::var(name).ok()).find(|it| !it.is_empty())
}

/// For a file system that cannot look and rename in one step.
fn rename_if_free(root: &cap_std::fs::Dir, from: &std::path::Path, to: &std::path::Path) -> std::io::Result<()> {
    match root.symlink_metadata(to) {
        Ok(_) => Err(std::io::ErrorKind::AlreadyExists.into()),
        Err(_) => root.rename(from, root, to),
    }
}
