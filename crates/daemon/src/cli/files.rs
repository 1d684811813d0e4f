//! `import`, `export`, `edit` and `mirror`. The work is done by [`crate::files`].

use super::documents::note_unless;
use super::say;
use super::words::{count, harmless, progress, while_busy};
use crate::client::Client;
use crate::files::decoding::Decoding;
use crate::files::{
    Attached, Destination, Exporter, FILES_AT_ONCE, Importer, Kind, Manner, Options, Outcome, Purpose, Report, Save,
    Sorter, Source, Watch, all_documents, tell, warn,
};
use crate::http::doc_versions::DocVersion;
use crate::http::files::FileState;
use crate::http::status::Status;
use crate::platform::stop_signal;
use anyhow::{Context, Result, ensure};
use clap::Args;
use driftline_node::Folder;
use futures_util::{StreamExt, stream};
use std::cell::RefCell;
use std::collections::HashSet;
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
        let destination = Destination::take_turn(folder, peer).await?;
        let mut source = Source::find(&self.path).with_context(|| format!("cannot read {}", self.path.display()))?;
        source.walk.notes().for_each(|note| tell(&note));
        let documents = all_documents(peer).await?.into_iter().map(|it| it.name).collect();
        let attachments = crate::attachments::list(peer, None).await?.files.into_iter().map(|it| it.path).collect();
        let sorter = Sorter { documents, attachments, decoding: self.options.decoding };
        let name_of = |file| anyhow::Ok(self.options.name_for(source.document_of(file)?));
        let kind = |file| sorter.kind_of(&source.root, source.bases.as_ref(), file, &name_of(file).unwrap_or_default());
        let (texts, others): (Vec<_>, Vec<_>) = source.walk.files.iter().partition(|it| kind(it) == Kind::Document);
        let imports = texts.iter().map(async |file| {
            let import = async {
                let (destination, name) = (&destination, &name_of(file)?);
                let importer =
                    Importer { options: &self.options, destination, bases: source.bases.as_ref(), file, name };
                destination.through_restarts(async || importer.import(&Save::read(&source.root, file)?).await).await
            };
            import.await.with_context(|| format!("cannot import {}", file.display()))
        });
        let mut imported = finish_all("Importing", "Imported", "document", imports).await;
        if !others.is_empty() {
            let others = Vec::from_iter(others.into_iter().map(|file| (file.clone(), name_of(file))));
            // Other imports, and a mirror's documents, need not wait for these.
            let (destination, has_bases) = (destination.without_its_turn(), source.bases.take().is_some());
            let attached = Attached::open(peer, &source.root, has_bases, self.options.manner()).await?;
            let imports = others.into_iter().map(async |(file, name)| {
                let import = async {
                    let name = name?;
                    destination.through_restarts(async || attached.import(&file, &name).await).await
                };
                import.await.with_context(|| format!("cannot import {}", file.display()))
            });
            imported = imported.and(finish_all("Importing", "Imported", "attachment", imports).await);
        }
        imported?;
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
        let all = while_busy("Listing", all_documents(peer)).await?;
        note_unless(peer.get::<Status>("/v1/status?members=false").await?.confirmed);
        let purpose = if self.replace { Purpose::Replace } else { Purpose::Update };
        let exporter = Exporter { purpose, ..Exporter::open(peer, &self.path).await? };
        let mut layout =
            exporter.lay_out(&all).await.with_context(|| format!("cannot read {}", self.path.display()))?;
        layout.troubles.iter().for_each(|trouble| warn(trouble));
        let files = Vec::from_iter(all.iter().map(|document| (document, layout.file_of(&document.identity))));
        let exports = files.into_iter().map(async |(DocVersion { name, identity, .. }, file)| {
            let export = async { exporter.export(name, identity, &file?).await };
            export.await.with_context(|| format!("cannot export {name}"))
        });
        let exported = finish_all("Exporting", "Exported", "document", exports).await;
        let Exporter { root, bases, .. } = exporter;
        // A mirror's documents need not wait for the attachments.
        drop(bases);
        let manner = if self.replace { Manner::Replace } else { Manner::Careful };
        let attached = export_attachments(&Attached::open(peer, &root, true, manner).await?).await;
        exported.and(attached).and(crate::cli::conflicts::warn(peer, None).await)
    }
}

/// Those that a metered site has not asked for are left out, with a warning. Any other that has not come is a failure.
async fn export_attachments(attached: &Attached<'_>) -> Result<()> {
    let (unasked, due): (Vec<_>, Vec<_>) =
        attached.lay_out().into_iter().partition(|(it, _)| it.state == FileState::OnRequest);
    let written = RefCell::new(HashSet::new());
    let exports = due.into_iter().map(async |(attachment, file)| {
        let export = async {
            let file = file?;
            let outcome = attached.export(attachment, &file).await?;
            let outcome = outcome.context("it has not reached this peer yet; `driftline files` shows how far it is")?;
            written.borrow_mut().insert(file);
            anyhow::Ok(outcome)
        };
        export.await.with_context(|| format!("cannot export {}", attachment.path))
    });
    let mut exported = Ok(());
    if exports.len() > 0 {
        exported = finish_all("Exporting", "Exported", "attachment", exports).await;
    }
    for tidied in attached.tidy(&written.take()).await {
        match tidied {
            Ok(Outcome::Warning(warning)) => warn(&warning),
            Ok(_) => {}
            Err(error) => warn(&format!("{error:#}")),
        }
    }
    if !attached.is_complete {
        warn("this peer has not got all of the list of attachments, so the export may lack some");
    }
    if !unasked.is_empty() {
        let left_out = count(unasked.len(), "attachment");
        warn(&format!("the export lacks {left_out} that this metered site has not fetched; see `driftline files`"));
    }
    exported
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
        let documents = count(all_documents(&peer).await?.len(), "document");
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
    noun: &str,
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
    say(format!("{done} {}{unchanged}.", count(total - failed, noun)))?;
    ensure!(failed == 0, "{} failed", count(failed, noun));
    Ok(())
}
