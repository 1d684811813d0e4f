//! `completions` and `man`, which are made from the commands' own descriptions.

use super::print;
use anyhow::Result;
use clap::Command;
use clap_complete::Shell;
use std::path::Path;

pub fn completions(mut line: Command, shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut line, "driftline", &mut script);
    print(str::from_utf8(&script)?)
}

/// One page for the program, and one for each command.
pub fn man(line: Command, folder: &Path) -> Result<()> {
    std::fs::create_dir_all(folder)?;
    Ok(clap_mangen::generate_to(line, folder)?)
}
