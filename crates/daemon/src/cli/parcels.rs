//! `pack` and `unpack`: syncing by a stick or by mail.

use super::usage::parse_size;
use super::words::{count, harmless, while_busy};
use super::{Format, say};
use crate::client::Client;
use crate::http::parcels::{self, PackOrder, ParcelFile, SUFFIXES, Unpacked};
use crate::{mail, platform};
use anyhow::{Context, Result, anyhow, ensure};
use cap_std::{ambient_authority, fs::Dir};
use clap::Args;
use data_encoding::BASE64;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::BadParcel;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{BufReader, Write};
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
    let folder = std::path::absolute(folder)?;
    let created = folder.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    for ParcelFile { name, base64 } in &pack.files {
        let path = folder.join(name);
        write(&path, &BASE64.decode(base64.as_bytes())?).with_context(|| format!("cannot write {}", path.display()))?;
    }
    // The names must be on the stick too.
    for folder in folder.ancestors().take(created + 1) {
        Dir::open_ambient_dir(folder, ambient_authority())
            .and_then(|it| platform::sync_folder(&it, Path::new(".")))
            .with_context(|| format!("cannot write {}", folder.display()))?;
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
    for (path, expected) in files_in(&paths)? {
        let tell = |what: &dyn Display| eprintln!("{}", harmless(&format!("{}: {what}", path.display())));
        let (mut has_any, mut has_failed) = (false, false);
        for parcel in parcels_at(&path) {
            has_any = true;
            match unpack_one(peer, parcel).await? {
                Ok(unpacked) => {
                    for it in unpacked.iter().filter(|_| !format.json) {
                        say(harmless(&it.summary))?;
                    }
                    all.extend(unpacked);
                }
                Err(why) => {
                    tell(&why);
                    has_failed = true;
                }
            }
        }
        match expected {
            Expected::Parcel if !has_any => tell(&BadParcel::NotAParcel),
            Expected::Anything if !has_any => tell(&"passed over, since it has no parcel"),
            _ => {}
        }
        refused += usize::from(has_failed || (expected == Expected::Parcel && !has_any));
    }
    if format.json {
        format.print(&all, |_| String::new())?;
    }
    ensure!(refused == 0, "{} could not be unpacked", count(refused, "file"));
    ensure!(!all.is_empty(), "found no parcel there");
    Ok(())
}

/// Each parcel of a file, or the reason why one cannot be had.
fn parcels_at(path: &Path) -> Box<dyn Iterator<Item = Result<Vec<u8>, String>> + Send> {
    let unreadable = |why| format!("cannot be read: {why}");
    match File::open(path) {
        Ok(file) => Box::new(
            mail::parcels_in(BufReader::new(file))
                .map(move |it| it.map_err(unreadable)?.map_err(|why| why.to_string())),
        ),
        Err(why) => Box::new(std::iter::once(Err(unreadable(why)))),
    }
}

/// The outer error ends the command. The inner one is about this parcel alone.
async fn unpack_one(peer: &Client, parcel: Result<Vec<u8>, String>) -> Result<Result<Vec<Unpacked>, String>> {
    let parcel = match parcel {
        Ok(parcel) => parcel,
        Err(why) => return Ok(Err(why)),
    };
    match while_busy("Unpacking", peer.call(axum::http::Method::POST, "/v1/parcels/unpack", parcel.into())).await {
        Err(error) if matches!(Problem::code_of(&error), Some(Code::Malformed | Code::BadParcel)) => {
            Ok(Err(format!("{error:#}")))
        }
        outcome => outcome.map(Ok),
    }
}

/// What a file's name and place say of it.
#[derive(Clone, Copy, PartialEq)]
enum Expected {
    Parcel,
    Anything,
    /// Hidden, as the files that macOS and Android leave on a stick are.
    Litter,
}

/// A folder may have other things too, and its parcels' names are in their order.
fn files_in(paths: &[PathBuf]) -> Result<Vec<(PathBuf, Expected)>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push((path.clone(), Expected::Parcel));
            continue;
        }
        let entries = fs::read_dir(path).and_then(|all| all.map(|it| Ok(it?.path())).collect::<Result<Vec<_>, _>>());
        let mut entries = entries.with_context(|| format!("cannot read {}", path.display()))?;
        entries.sort();
        for file in entries.into_iter().filter(|it| it.is_file()) {
            let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
            let expected = match name {
                _ if name.starts_with('.') => Expected::Litter,
                _ if SUFFIXES.iter().any(|suffix| name.ends_with(suffix)) => Expected::Parcel,
                _ => Expected::Anything,
            };
            files.push((file, expected));
        }
    }
    Ok(files)
}
