//! Builds the shim as a shared library, which the crate then carries inside it.

use std::env::var;
use std::process::Command;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=src/shim.rs");
    let library = format!("{}/shim.so", var("OUT_DIR")?);
    if var("CARGO_CFG_TARGET_OS")? != "linux" {
        return Ok(std::fs::write(library, [])?);
    }
    let status = Command::new(var("RUSTC")?)
        .args(["--edition=2024", "--crate-type=cdylib", "-O", "-Cpanic=abort", "-Cstrip=symbols", "src/shim.rs"])
        .args(["--target", &var("TARGET")?, "-o", &library])
        .status()?;
    if status.success() { Ok(()) } else { Err("the shim did not build".into()) }
}
