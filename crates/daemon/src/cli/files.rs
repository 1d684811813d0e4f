//! `import`, `export`, `edit` and `mirror`. The work is done by [`crate::files`].

use super::documents::note_unless;
use super::say;
use super::words::{count, harmless, progress, while_busy};
use crate::client::Client;
use crate::files::decoding::Decoding;
use crate::files::{
    Destination, Exporter, FILES_AT_ONCE, Importer, Options, Outcome, Purpose, Report, Save, Source, Watch, tell, warn,
};
use crate::http::documents::Listed;
use crate::http::status::Status;
use crate::platform::stop_signal;
use anyhow::{Context, Result, ensure};
use clap::Args;
use driftline_node::Folder;
use futures_util::{StreamExt, stream};
use std::path::PathBuf;

#[derive(Args)]
pub struct Import {
    /// A file or a folder. What has changed in each file since it was exported, or last imported, goes into its document
    path: PathBuf,
    #[command(flatten)]
    options: Options,
}

impl Import {
    pub async fn run(&self, folder: &Folder, peer: &Client) -> Result<()> {
        let destination = &Destination::take_turn(folder, peer).await?;
        let source = Source::find(&self.path).with_context(|| format!("cannot read {}", self.path.display()))?;
        source.walk.notes().for_each(|note| tell(&note));
        let imports = source.walk.files.iter().map(async |file| {
            let import = async {
                let name = &self.options.name_for(source.document_of(file)?);
                let importer =
                    Importer { options: &self.options, destination, bases: source.bases.as_ref(), file, name };
                destination.through_restarts(async || importer.import(&Save::read(&source.root, file)?).await).await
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

#[derive(Args)]
pub struct Export {
    path: PathBuf,
    /// Also overwrite files that have changes which were not imported or edits which this peer lacks, or whose documents
    /// are damaged
    #[arg(long)]
    // Off, since such a file may be the only copy of its text. Use it once you have kept what you need of those that
    // were refused. There is no gain to measure. See journal/bugs/export-from-an-old-disk.md.
    replace: bool,
}

impl Export {
    pub async fn run(&self, peer: &Client) -> Result<()> {
        let all: Vec<Listed> = while_busy("Listing", peer.get("/v1/docs")).await?;
        note_unless(peer.get::<Status>("/v1/status?members=false").await?.confirmed);
        let purpose = if self.replace { Purpose::Replace } else { Purpose::Update };
        let exporter = Exporter { purpose, ..Exporter::open(peer, &self.path).await? };
        let mut layout =
            exporter.lay_out(&all).await.with_context(|| format!("cannot read {}", self.path.display()))?;
        layout.troubles.iter().for_each(|trouble| warn(trouble));
        let files = Vec::from_iter(all.iter().map(|document| (document, layout.file_of(&document.identity))));
        let exports = files.into_iter().map(async |(Listed { name, identity, .. }, file)| {
            let export = async { exporter.export(name, identity, &file?).await };
            export.await.with_context(|| format!("cannot export {name}"))
        });
        let exported = finish_all("Exporting", "Exported", exports).await;
        exported.and(crate::cli::conflicts::warn(peer, None).await)
    }
}

#[derive(Args)]
pub struct Mirror {
    path: PathBuf,
    #[command(flatten)]
    decoding: Decoding,
    /// List the lines that saves have replaced, where it could not be seen whether their editors had them, and end
    #[arg(long)]
    replaced: bool,
    /// Put such lines back into their document, and end
    #[arg(long, value_name = "ID", conflicts_with = "replaced")]
    put_back: Option<String>,
}

impl Mirror {
    pub async fn run(&self, folder: &Folder, peer: Client) -> Result<()> {
        if self.replaced {
            let line = |it: Report| harmless(&format!("{}  {}  {:?}", it.id, it.file.display(), it.replaced.lines));
            return Report::all_in(&self.path)?.into_iter().map(line).try_for_each(say);
        } else if let Some(id) = &self.put_back {
            let report = Report::all_in(&self.path)?.into_iter().find(|it| it.id == *id);
            let report = report.with_context(|| format!("no report has the id {id}; --replaced lists them"))?;
            report.put_back(&self.path, &peer).await?;
            let lines = count(report.replaced.lines.len(), "line");
            return say(harmless(&format!("Put {lines} back into {}.", report.file.display())));
        }
        let (mut watch, stop) = (Watch::open(folder, &self.path, self.decoding)?, stop_signal()?);
        let documents = count(peer.get::<Vec<Listed>>("/v1/docs").await?.len(), "document");
        say(format!("Keeping {} in step with {documents}, until stopped.", self.path.display()))?;
        watch.run(peer, stop).await;
        Ok(())
    }
}

pub async fn edit(folder: &Folder, peer: &Client, doc: &str) -> Result<()> {
    let (summary, status) = crate::files::edit(folder, peer, doc).await?;
    say(harmless(&summary))?;
    ensure!(status.success(), "the editor ended with {status}; choose another with $EDITOR");
    Ok(())
}

async fn finish_all(
    doing: &'static str,
    done: &str,
    work: impl ExactSizeIterator<Item = impl Future<Output = Result<Outcome>>>,
) -> Result<()> {
    let (total, mut unchanged, mut failed) = (work.len(), 0, 0);
    let bar = progress(doing, total);
    let mut results = stream::iter(work).buffer_unordered(FILES_AT_ONCE);
    while let Some(result) = results.next().await {
        bar.inc(1);
        match result {
            Ok(Outcome::Unchanged) => unchanged += 1,
            Ok(Outcome::Changed) => {}
            Ok(Outcome::Warning(warning)) => bar.suspend(|| warn(&warning)),
            Err(error) => {
                bar.suspend(|| tell(&format!("{error:#}")));
                failed += 1;
            }
        }
    }
    bar.finish_and_clear();
    let unchanged = if unchanged > 0 {
        format!(", of which {} had no changes", indicatif::HumanCount(unchanged))
    } else {
        String::new()
    };
    say(format!("{done} {}{unchanged}.", count(total - failed, "document")))?;
    ensure!(failed == 0, "{} failed", count(failed, "document"));
    Ok(())
}
