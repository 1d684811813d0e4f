//! `open`: the page in a browser, signed in.

use super::say;
use crate::http::sign_in::SignInCode;
use crate::{Client, platform};
use anyhow::Result;
use driftline_node::Folder;
use std::process::{Command, Stdio};

pub async fn open(folder: &Folder, peer: &Client, only_print: bool) -> Result<()> {
    let SignInCode { code } = peer.post("/v1/sign-in-codes", &()).await?;
    let link = format!("http://{}/#code={code}", peer.address);
    if !only_print {
        // Other users can read a program's arguments, so the browser is given a private file that leads to the link.
        let file = folder_of_a_snap_browser().as_ref().unwrap_or(folder).save_link(&link)?;
        let _ = platform::browser(&file).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        eprintln!("If no browser opens, use this link. It works once, within two minutes.");
    }
    say(link)
}

/// Ubuntu's browsers are snaps, which may read no hidden folder, such as the peer's usual one. Each has a folder of its
/// own, and a launcher called `SNAP_PROGRAM.desktop`.
fn folder_of_a_snap_browser() -> Option<Folder> {
    let launcher = Command::new("xdg-mime").args(["query", "default", "text/html"]).output().ok()?.stdout;
    let (snap, _) = str::from_utf8(&launcher).ok()?.split_once('_')?;
    let path = dirs::home_dir()?.join("snap").join(snap).join("common");
    path.is_dir().then(|| Folder::new(&path))
}
