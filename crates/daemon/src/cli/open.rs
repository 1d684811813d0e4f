//! `open`: the page in a browser, signed in.

use super::{connect, say, service};
use crate::http::sign_in::SignInCode;
use crate::platform;
use anyhow::Result;
use clap::Args;
use driftline_node::Folder;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

#[derive(Args)]
pub struct Open {
    /// Only print the link
    #[arg(long)]
    print: bool,
    /// Show any error in the browser, since there is no terminal
    #[arg(long, hide = true, conflicts_with = "print")]
    from_launcher: bool,
}

impl Open {
    pub async fn run(self, folder: &Folder) -> Result<()> {
        if self.print {
            return say(link(folder).await?);
        }
        match open(folder).await {
            // A launcher's output goes to the session's log.
            Ok(_) if self.from_launcher => Ok(()),
            Ok(link) => {
                eprintln!("If no browser opens, use this link. It works once, within two minutes.");
                say(link)
            }
            Err(error) if self.from_launcher => show_error(&error).and(Err(error)),
            Err(error) => Err(error),
        }
    }
}

async fn link(folder: &Folder) -> Result<String> {
    let peer = connect(folder).await?;
    let SignInCode { code } = peer.post("/v1/sign-in-codes", &()).await?;
    Ok(format!("http://{}/#code={code}", peer.address))
}

async fn open(folder: &Folder) -> Result<String> {
    service::ensure_running(folder).await?;
    let link = link(folder).await?;
    // Other users can read a program's arguments, so the browser is given a private file that leads to the link.
    browse(&folder_of_a_snap_browser().as_ref().unwrap_or(folder).save_link(&link)?);
    Ok(link)
}

fn show_error(error: &anyhow::Error) -> Result<()> {
    let words = format!("{error:#}").replace('&', "&amp;").replace('<', "&lt;");
    let place = folder_of_a_snap_browser().map_or_else(std::env::temp_dir, |folder| folder.path().into());
    let (mut file, path) = tempfile::Builder::new().prefix("driftline-").suffix(".html").tempfile_in(place)?.keep()?;
    write!(
        file,
        "<!doctype html><meta charset=utf-8><title>Driftline</title><h1>Driftline cannot open</h1><p>{words}"
    )?;
    browse(&path);
    Ok(())
}

fn browse(file: &Path) {
    let _ = platform::browser(file).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
}

/// Ubuntu's browsers are snaps, which may read no hidden folder, such as the peer's usual one. Each has a folder of its
/// own, and a launcher called `SNAP_PROGRAM.desktop`.
fn folder_of_a_snap_browser() -> Option<Folder> {
    let launcher = Command::new("xdg-mime").args(["query", "default", "text/html"]).output().ok()?.stdout;
    let (snap, _) = str::from_utf8(&launcher).ok()?.split_once('_')?;
    let path = dirs::home_dir()?.join("snap").join(snap).join("common");
    path.is_dir().then(|| Folder::new(&path))
}
