//! Builds the library that makes a peer's disk misbehave. The program carries it inside, so it can be copied anywhere.

use std::{env, process::Command};

const SOURCE: &str = "src/fleet/bad_disk.rs";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let setting = |name| env::var(name).expect("cargo sets it");
    let mut rustc = Command::new(setting("RUSTC"));
    rustc.args([SOURCE, "--edition=2024", "--crate-type=cdylib", "-O", "-Cpanic=abort", "-Cstrip=symbols"]);
    rustc.arg("--target").arg(setting("TARGET")).arg("-o").arg(setting("OUT_DIR") + "/bad_disk.so");
    assert!(rustc.status().is_ok_and(|status| status.success()), "{SOURCE} did not build");
}
