//! Has the binary built again when the page is, or when the page first appears.

fn main() {
    // Cargo would take a missing folder for a changed one at every build.
    let _ = std::fs::create_dir_all("../../web/dist");
    println!("cargo::rerun-if-changed=../../web/dist");
}
