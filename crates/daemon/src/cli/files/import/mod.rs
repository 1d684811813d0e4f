//! `import`. A file's changes are one edit, unless they are more than an edit can hold. Then they are several, and the
//! base moves on with each. So an import that is stopped, or run twice at once, loses and doubles nothing.

mod destination;
mod importer;
mod litter;
mod sending;
mod source;
mod walk;
mod warnings;

pub(super) use destination::Destination;
pub(super) use importer::Importer;
pub(super) use source::Source;
pub(super) use walk::Walk;

use super::finish_all;
use crate::cli::decoding::Decoding;
use crate::cli::words::count;
use crate::client::Client;
use anyhow::{Context, Result, ensure};
use clap::Args;
use driftline_node::Folder;
use std::path::PathBuf;

#[derive(Args)]
pub struct Import {
    /// A file or a folder. What has changed in each file since it was exported, or last imported, goes into its document
    path: PathBuf,
    /// Put files that have no document yet in this folder of documents
    #[arg(long, value_name = "FOLDER")]
    into: Option<String>,
    #[command(flatten)]
    options: Options,
}

#[derive(Args, Default)]
pub struct Options {
    /// Make each document equal its file, whatever others have changed in it
    #[arg(long)]
    // Off, since it drops colleagues' work. Use it to restore a backup. There is no gain to measure. See
    // journal/import-and-export.md.
    replace: bool,
    /// Go on though this peer may lack edits that a file has, which would then stand twice, or a file looks cut short
    #[arg(long)]
    // Off for that reason. Use it for an edit that is lost for good, or a new file at sea. There is no gain to measure.
    // See journal/bugs/import-on-an-old-disk.md.
    force: bool,
    #[command(flatten)]
    decoding: Decoding,
}

impl Options {
    pub fn decoding(decoding: Decoding) -> Options {
        Options { decoding, ..Options::default() }
    }
}

impl Import {
    pub async fn run(&self, folder: &Folder, peer: &Client) -> Result<()> {
        let destination = &Destination::take_turn(folder, peer).await?;
        let source = Source::find(&self.path).with_context(|| format!("cannot read {}", self.path.display()))?;
        source.walk.notes().for_each(|note| eprintln!("{note}"));
        let imports = source.walk.files.iter().map(async |file| {
            let import = async {
                let name = source.document_of(file)?;
                let name = &self.into.iter().fold(name, |name, into| format!("{}/{name}", into.trim_end_matches('/')));
                let importer =
                    Importer { options: &self.options, destination, bases: source.bases.as_ref(), file, name };
                importer.import(&source.root.read(file)?).await
            };
            import.await.with_context(|| format!("cannot import {}", file.display()))
        });
        finish_all("Importing", "Imported", imports).await?;
        ensure!(
            source.walk.unreadable.is_empty(),
            "{} could not be read",
            count(source.walk.unreadable.len(), "folder")
        );
        Ok(())
    }
}
