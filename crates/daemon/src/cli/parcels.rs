//! `pack` and `unpack`: syncing by a stick or by mail.

use super::usage::parse_size;
use super::words::{count, harmless, while_busy};
use super::{Format, say};
use crate::client::Client;
use crate::http::MAX_REQUEST_BYTES;
use crate::http::parcels::{self, PackOrder, ParcelFile, SUFFIXES, Unpacked};
use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use data_encoding::BASE64;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::BadParcel;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

#[derive(Args)]
pub struct Pack {
    /// The site that is to read them
    #[arg(long = "for", value_name = "SITE")]
    site: String,
    /// The most for each file, such as 30kB
    #[arg(long, value_name = "SIZE")]
    max: Option<String>,
    /// Write text, for the body of a mail
    #[arg(long)]
    text: bool,
    /// Where to write them; it is created if need be
    folder: PathBuf,
}

#[derive(Args)]
pub struct Unpack {
    /// Parcels, saved mails, or folders of those
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    format: Format,
}

pub async fn pack(peer: &Client, Pack { site, max, text, folder }: Pack) -> Result<()> {
    let size = |max: String| {
        max.parse().or_else(|_| parse_size(&max).map_err(|_| anyhow!("{max:?} is not a size; write it as 30kB")))
    };
    let order = PackOrder { site, max_bytes: max.map(size).transpose()?, text };
    let pack: parcels::Pack = while_busy("Packing", peer.post("/v1/parcels/pack", &order)).await?;
    fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    for ParcelFile { name, base64 } in &pack.files {
        let path = folder.join(name);
        write(&path, &BASE64.decode(base64.as_bytes())?).with_context(|| format!("cannot write {}", path.display()))?;
    }
    say(harmless(&pack.summary))
}

/// A stick may be pulled as soon as the command ends, and a full one keeps no half of a parcel.
fn write(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes).and_then(|()| file.sync_all()).inspect_err(|_| _ = fs::remove_file(path))
}

/// Goes on after a parcel that is refused, since each stands alone.
pub async fn unpack(peer: &Client, Unpack { paths, format }: Unpack) -> Result<()> {
    let (mut all, mut refused) = (Vec::<Unpacked>::new(), 0);
    for (path, must_be_one) in files_in(&paths)? {
        match while_busy("Unpacking", unpack_one(peer, &path)).await {
            Ok(unpacked) => {
                for it in unpacked.iter().filter(|_| !format.json) {
                    say(harmless(&it.summary))?;
                }
                all.extend(unpacked);
            }
            Err(error) => match Problem::code_of(&error) {
                Some(Code::Malformed) if !must_be_one => {}
                code if matches!(code, Some(Code::Malformed | Code::BadParcel)) || error.is::<Unreadable>() => {
                    eprintln!("{}", harmless(&format!("{}: {error:#}", path.display())));
                    refused += 1;
                }
                _ => return Err(error),
            },
        }
    }
    if format.json {
        format.print(&all, |_| String::new())?;
    }
    ensure!(refused == 0, "{} could not be unpacked", count(refused, "file"));
    ensure!(!all.is_empty(), "found no parcel there");
    Ok(())
}

#[derive(Debug, thiserror::Error)]
#[error("cannot be read: {0}")]
struct Unreadable(#[from] std::io::Error);

async fn unpack_one(peer: &Client, path: &Path) -> Result<Vec<Unpacked>> {
    let (mut bytes, file) = (Vec::new(), File::open(path).map_err(Unreadable)?);
    file.take(MAX_REQUEST_BYTES as u64 + 1).read_to_end(&mut bytes).map_err(Unreadable)?;
    ensure!(bytes.len() <= MAX_REQUEST_BYTES, Code::Malformed.because(BadParcel::NotAParcel));
    peer.call(axum::http::Method::POST, "/v1/parcels/unpack", bytes.into()).await
}

/// Each with whether it must be a parcel. A folder may have other things too, and its parcels' names are in their order.
fn files_in(paths: &[PathBuf]) -> Result<Vec<(PathBuf, bool)>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push((path.clone(), true));
            continue;
        }
        let entries = fs::read_dir(path).and_then(|all| all.map(|it| Ok(it?.path())).collect::<Result<Vec<_>, _>>());
        let mut entries = entries.with_context(|| format!("cannot read {}", path.display()))?;
        entries.sort();
        for file in entries.into_iter().filter(|it| it.is_file()) {
            let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
            // macOS puts a `._` file beside each that it copies to a stick.
            files.push((file, !name.starts_with('.') && SUFFIXES.iter().any(|suffix| name.ends_with(suffix))));
        }
    }
    Ok(files)
}
