//! A temporary folder that is deleted even if this process is killed.

use crate::platform::in_its_own_group;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// Waits for the pipe to close. Peers that are still stopping may write meanwhile, so it tries more than once.
#[cfg(unix)]
const JANITOR: [&str; 3] =
    ["sh", "-c", r#"read -r _; for _ in 1 2 3 4 5 6 7 8 9 10; do rm -rf "$SCRATCH" && break; sleep 1; done"#];
#[cfg(windows)]
const JANITOR: [&str; 3] = [
    "powershell",
    "-Command",
    "[Console]::In.ReadToEnd(); 1..10 | % { if (Test-Path -LiteralPath $env:SCRATCH) { sleep 1; rm -r -fo -LiteralPath $env:SCRATCH } }",
];

/// The folder goes when this is dropped.
pub struct Scratch {
    path: PathBuf,
    janitor: Child,
}

impl Scratch {
    /// Makes a new private folder inside `parent`.
    pub fn new(parent: &Path, prefix: &str) -> io::Result<Scratch> {
        let path = tempfile::Builder::new().prefix(prefix).tempdir_in(parent)?.keep();
        let mut janitor = Command::new(JANITOR[0]);
        in_its_own_group(janitor.args(&JANITOR[1..]).env("SCRATCH", &path));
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
