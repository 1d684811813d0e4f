//! A temporary folder that is deleted even if this process is killed.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// Waits for the pipe to close. Peers that are still stopping may write meanwhile, so it tries more than once.
const JANITOR: &str = r#"read -r _; for _ in 1 2 3 4 5 6 7 8 9 10; do rm -rf "$0" && break; sleep 1; done"#;

/// The folder goes when this is dropped.
pub struct Scratch {
    path: PathBuf,
    janitor: Child,
}

impl Scratch {
    /// Makes a new private folder inside `parent`.
    pub fn new(parent: &Path, prefix: &str) -> io::Result<Scratch> {
        let path = tempfile::Builder::new().prefix(prefix).tempdir_in(parent)?.keep();
        let mut janitor = Command::new("sh");
        // In a group of its own, where Ctrl-C does not reach it.
        janitor.args(["-c", JANITOR]).arg(&path).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Scratch { path, janitor })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.janitor.wait();
    }
}
