//! Attachments through a peer's HTTP API. Neither way is a file ever held in memory.

use crate::client::{Client, document_path, segment};
use crate::http::files::{File, Files, Stored};
use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::http::Method;
use driftline_attachments::MAX_BYTES;
use driftline_node::problem::Code;
use futures_util::stream;
use http_body_util::BodyExt;
use std::fs;
use std::io::{self, Read, Write};

const PIECE_BYTES: u64 = 256 << 10;

/// What to do if other bytes are at the path.
#[derive(Clone, Copy, Debug)]
pub enum IfTaken<'a> {
    /// Fail with `name-taken`.
    Refuse,
    /// Send them to the trash if they have this hash, and otherwise fail.
    Replace(&'a str),
    /// Take a free path nearby.
    GoBeside,
}

/// `/v1/files/{path}`.
pub fn file_path(path: &str) -> String {
    format!("/v1/files/{}", segment(path))
}

/// With the `version` of an earlier list, it waits until there is news, for 25 seconds at most.
pub async fn list(peer: &Client, after: Option<&str>) -> Result<Files> {
    peer.get(&after.map_or("/v1/files".into(), |version| format!("/v1/files?after={}", segment(version)))).await
}

/// Adds what is left to read of `file`.
pub async fn upload(peer: &Client, path: &str, file: fs::File, if_taken: IfTaken<'_>) -> Result<File> {
    upload_shrunk(peer, path, file, None, if_taken).await
}

/// The same for a photograph that may have an `original`.
pub async fn upload_shrunk(
    peer: &Client,
    path: &str,
    file: fs::File,
    original: Option<fs::File>,
    if_taken: IfTaken<'_>,
) -> Result<File> {
    let mut query = match if_taken {
        IfTaken::Refuse => Vec::new(),
        IfTaken::Replace(hash) => vec![format!("replaces={}", segment(hash))],
        IfTaken::GoBeside => vec!["beside=true".into()],
    };
    if let Some(original) = original {
        let Stored { hash, .. } = hold(peer, original).await?;
        query.push(format!("original={hash}"));
    }
    peer.call(Method::PUT, &format!("{}?{}", file_path(path), query.join("&")), body_of(file)?).await
}

/// Has the peer keep these bytes for an hour, so that another request can name them.
pub async fn hold(peer: &Client, file: fs::File) -> Result<Stored> {
    peer.call(Method::POST, "/v1/uploads", body_of(file)?).await
}

/// Adds `file` beside a document, and a link to it at the document's end.
pub async fn attach(peer: &Client, doc: &str, name: &str, file: fs::File) -> Result<File> {
    peer.call(Method::POST, &format!("{}/files?name={}", document_path(doc), segment(name)), body_of(file)?).await
}

/// Fails for a file that no peer would take.
pub fn require_size(bytes: u64) -> Result<()> {
    ensure!(bytes <= MAX_BYTES, Code::TooLarge.because(format!("an attachment has {} GiB at most", MAX_BYTES >> 30)));
    Ok(())
}

fn body_of(file: fs::File) -> Result<Body> {
    let metadata = file.metadata()?;
    ensure!(!metadata.is_dir(), "it is a folder; `driftline import` takes those");
    require_size(metadata.len())?;
    Ok(Body::from_stream(stream::try_unfold(file, |file| async {
        let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
        io::Result::Ok(((&file).take(PIECE_BYTES).read_to_end(&mut piece)? > 0).then_some((piece, file)))
    })))
}

/// Writes the file as it was listed, even if it has since been replaced. After an error, what was written is not all of it.
pub async fn download(peer: &Client, file: &File, out: &mut impl Write) -> Result<()> {
    download_part(peer, file, "", &file.hash, out).await
}

/// The same for what it was before it was shrunk.
pub async fn download_original(peer: &Client, file: &File, out: &mut impl Write) -> Result<()> {
    let original = file.original.as_ref().context("it has no original")?;
    download_part(peer, file, "&part=original", &original.hash, out).await
}

async fn download_part(peer: &Client, file: &File, query: &str, hash: &str, out: &mut impl Write) -> Result<()> {
    let address = format!("{}?hash={}{query}", file_path(&file.path), file.hash);
    let mut body = peer.send(Method::GET, &address, Body::empty()).await?;
    let mut hasher = blake3::Hasher::new();
    while let Some(frame) = body.frame().await {
        let bytes = frame
            .context("the peer did not finish the file, which may be damaged on its disk")?
            .into_data()
            .unwrap_or_default();
        hasher.update(&bytes);
        out.write_all(&bytes)?;
    }
    ensure!(*hasher.finalize().to_hex() == *hash, "the bytes that came are not those of {}", file.path);
    Ok(())
}
