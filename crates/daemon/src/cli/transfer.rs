//! `import` and `export`. Both carry on past a file that fails, and say so at the end.

use super::documents::{PIECE_BYTES, append_once};
use super::say;
use super::words::{count, progress};
use crate::client::{Client, document_path};
use crate::http::documents::{Created, Document, Edit, Listed, Saved};
use crate::ids::Patch;
use crate::{hex, random};
use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt, stream};
use serde::de::IgnoredAny;
use std::fs;
use std::path::{Path, PathBuf};

/// Enough for the peer to commit them in groups.
const FILES_AT_ONCE: usize = 16;

#[derive(Args)]
pub struct Import {
    /// A document is named by its file's path below this. If a file has grown since its import, the rest is added
    path: PathBuf,
    /// Also overwrite documents whose text differs from their file's
    #[arg(long)]
    replace: bool,
}

pub async fn import(peer: &Client, Import { path, replace }: Import) -> Result<()> {
    peer.get::<IgnoredAny>("/v1/docs").await?;
    let mut files = Vec::new();
    find_files(&path, &mut files).with_context(|| format!("cannot read {}", path.display()))?;
    let root = if path.is_dir() { &path } else { path.parent().unwrap_or(&path) };
    let imports = files.iter().map(async |file| {
        let import = async {
            let name = file.strip_prefix(root)?.to_str().context("its name is not UTF-8")?;
            import_text(peer, name, &fs::read_to_string(file)?, replace).await
        };
        import.await.with_context(|| format!("cannot import {}", file.display()))
    });
    finish_all("Importing", "Imported", imports).await
}

/// Hidden files are left out, and links to folders are not followed.
fn find_files(path: &Path, files: &mut Vec<PathBuf>) -> std::io::Result<()> {
    if !path.metadata()?.is_dir() {
        files.push(path.into());
        return Ok(());
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(b".")
            && (entry.file_type()?.is_dir() || entry.path().is_file())
        {
            find_files(&entry.path(), files)?;
        }
    }
    Ok(())
}

async fn import_text(peer: &Client, name: &str, text: &str, replace: bool) -> Result<()> {
    let path = document_path(name);
    peer.put::<Created>(&path, &()).await?;
    let held: Document = peer.get(&path).await?;
    let kept: usize = text.chars().zip(held.text.chars()).take_while(|(a, b)| a == b).map(|(c, _)| c.len_utf8()).sum();
    if kept < held.text.len() {
        ensure!(replace, "the document {name} has other text; --replace overwrites it");
        let patch = Patch(text[..kept].chars().count(), held.text[kept..].chars().count(), String::new());
        let edit = Edit { id: hex(&random::<12>()), base: Some(held.version), patches: vec![patch] };
        peer.post::<Saved>(&format!("{path}/edits"), &edit).await?;
    }
    let mut rest = &text[kept..];
    while !rest.is_empty() {
        let piece;
        (piece, rest) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
        append_once(peer, name, piece.into()).await?;
    }
    Ok(())
}

pub async fn export(peer: &Client, folder: &Path) -> Result<()> {
    let all: Vec<Listed> = peer.get("/v1/docs").await?;
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let exports = all.iter().map(async |Listed { name, .. }| {
        let export = async {
            let document: Document = peer.get(&document_path(name)).await?;
            let file = folder.join(file_name(name));
            fs::create_dir_all(file.parent().unwrap_or(folder))?;
            anyhow::Ok(fs::write(file, document.text)?)
        };
        export.await.with_context(|| format!("cannot export {name}"))
    });
    finish_all("Exporting", "Exported", exports).await
}

/// Any member can name a document, so no name may lead out of the folder, or to a hidden file such as `.profile`.
fn file_name(document: &str) -> PathBuf {
    let parts = document.split('/').map(|part| match part.strip_prefix('.') {
        Some(rest) => format!("%2E{rest}"),
        None if part.is_empty() => "%".into(),
        None if part == "%" || part.starts_with("%2") => format!("%25{}", &part[1..]),
        None => part.into(),
    });
    parts.collect()
}

async fn finish_all(
    doing: &'static str,
    done: &str,
    work: impl ExactSizeIterator<Item = impl Future<Output = Result<()>>>,
) -> Result<()> {
    let (total, mut failed) = (work.len(), 0);
    let bar = progress(doing, total);
    let mut results = stream::iter(work).buffer_unordered(FILES_AT_ONCE);
    while let Some(result) = results.next().await {
        bar.inc(1);
        if let Err(error) = result {
            bar.suspend(|| eprintln!("{error:#}"));
            failed += 1;
        }
    }
    bar.finish_and_clear();
    say(format!("{done} {}.", count(total - failed, "document")))?;
    ensure!(failed == 0, "{} failed", count(failed, "document"));
    Ok(())
}

#[test]
fn no_name_leads_out_of_the_folder_or_to_another_name() {
    let names = ["logs/ice.md", "../up", "/etc/passwd", "%/etc/passwd", ".profile", "%2Eprofile", "a/"];
    let files = ["logs/ice.md", "%2E./up", "%/etc/passwd", "%25/etc/passwd", "%2Eprofile", "%252Eprofile", "a/%"];
    assert_eq!(names.map(file_name), files.map(PathBuf::from));
}
