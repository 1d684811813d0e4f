//! What the commands need that differs between Unix and Windows. The node has [its own](driftline_node::platform).

#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;

/// The editor that the user has chosen. It may have options too, as in "code --wait".
fn chosen_editor() -> Option<String> {
    ["VISUAL", "EDITOR"].into_iter().filter_map(|name| std::env::var(name).ok()).find(|it| !it.is_empty())
}
