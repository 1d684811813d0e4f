//! Finds the page for the binary to embed, and builds it if need be. Its folder goes to the compiler as `DRIFTLINE_PAGE`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

fn main() {
    let variable = |name| env::var(name).expect("Cargo sets it");
    let (here, out) = (PathBuf::from(variable("CARGO_MANIFEST_DIR")), PathBuf::from(variable("OUT_DIR")));
    let (web, has_page) = (here.join("../../web"), |folder: &Path| folder.join("index.html").exists());
    // In the repository `page` is a link to `web/dist`, and in a packaged crate it is a copy.
    let is_packaged = here.join("Cargo.toml.orig").exists();
    let mut page = if is_packaged { here.join("page") } else { web.join("dist") };
    if is_packaged {
        assert!(has_page(&page), "this crate was packaged without its page; run `make page` before `cargo package`");
    } else {
        // Cargo would take a missing folder for a changed one at every build.
        let _ = fs::create_dir_all(&page);
    }
    println!("cargo::rerun-if-changed={}", page.display());
    if !has_page(&page) {
        let built = match &*variable("PROFILE") {
            "release" => build(&web, &out.join("web")),
            _ => Err(io::Error::other("only a release build makes it by itself")),
        };
        // Cargo shows no warnings from a checkout that it has made, as for `cargo install --git`.
        let would_go_unseen = here.join("../../.cargo-ok").exists();
        match built {
            Ok(built) => page = built,
            Err(error) if would_go_unseen => {
                panic!("cannot build the page, which needs Node.js 20.19 or later: {error}")
            }
            Err(error) => println!("cargo::warning=the program will have no page ({error}); run `make page`"),
        }
    }
    println!("cargo::rustc-env=DRIFTLINE_PAGE={}", page.display());
}

/// In a copy, since a build script must leave its sources alone.
fn build(web: &Path, copy: &Path) -> io::Result<PathBuf> {
    copy_sources(web, copy)?;
    for words in [&["ci", "--no-audit", "--no-fund", "--include=dev"][..], &["run", "--silent", "build"]] {
        let npm = Command::new(if cfg!(windows) { "npm.cmd" } else { "npm" }).args(words).current_dir(copy).output();
        let npm = npm.map_err(|error| io::Error::other(format!("npm: {error}")))?;
        if !npm.status.success() {
            let complaint = String::from_utf8_lossy(&npm.stderr).replace('\n', " ");
            return Err(io::Error::other(format!("npm {}: {complaint}", words[0])));
        }
    }
    fs::remove_dir_all(copy.join("node_modules")).map(|()| copy.join("dist"))
}

fn copy_sources(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        match path.is_dir() {
            true if name == "node_modules" || name == "dist" => {}
            true => copy_sources(&path, &to.join(name))?,
            false => drop(fs::copy(&path, to.join(name))?),
        }
    }
    Ok(())
}
