//! Builds the library that makes a peer's disk misbehave, and gathers the judge's files. The program carries both inside.

use std::{env, fs, process::Command};

const SOURCE: &str = "src/fleet/bad_disk.rs";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let setting = |name| env::var(name).expect("cargo sets it");
    let mut rustc = Command::new(setting("RUSTC"));
    rustc.args([SOURCE, "--edition=2024", "--crate-type=cdylib", "-O", "-Cpanic=abort", "-Cstrip=symbols"]);
    rustc.arg("--target").arg(setting("TARGET")).arg("-o").arg(setting("OUT_DIR") + "/bad_disk.so");
    assert!(rustc.status().is_ok_and(|status| status.success()), "{SOURCE} did not build");

    println!("cargo::rerun-if-changed=../judge");
    let entries = ["../judge", "../judge/rules"].into_iter().flat_map(|it| fs::read_dir(it).expect("it is there"));
    let paths = entries.flatten().map(|it| it.path()).filter(|it| it.extension().is_some_and(|it| it == "py"));
    let files = paths.map(|it| (it.to_string_lossy().replace("../", ""), fs::read_to_string(it).expect("it is text")));
    fs::write(setting("OUT_DIR") + "/judge.rs", format!("{:?}", Vec::from_iter(files))).expect("cargo made the folder");
}
