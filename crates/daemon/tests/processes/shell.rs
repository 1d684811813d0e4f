//! A process of its own that stands for an editor, since `mirror` tells processes apart.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// It uses only built-in commands, so each read and write is its own.
pub struct Shell(Child);

impl Shell {
    pub fn start() -> Shell {
        Shell(Command::new("sh").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn read(&mut self, file: &Path) -> &mut Shell {
        self.run(&format!("read -r line <'{}'", file.display()))
    }

    /// The `text` has no quotation mark.
    pub fn write(&mut self, file: &Path, text: &str) -> &mut Shell {
        self.run(&format!("printf %s '{text}' >'{}'", file.display()))
    }

    fn run(&mut self, command: &str) -> &mut Shell {
        writeln!(self.0.stdin.as_ref().unwrap(), "{command}; echo").unwrap();
        BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        self
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
