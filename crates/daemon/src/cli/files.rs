//! `import`, `export`, `edit` and `mirror`. The work is done by [`crate::files`].

use super::documents::note_unless;
use super::say;
use super::words::{count, harmless, progress, while_busy};
use crate::client::Client;
use crate::files::decoding::Decoding;
use crate::files::{
    Attached, Destination, Exporter, FILES_AT_ONCE, Idle, Importer, Kind, Manner, ORIGINALS, Options, Outcome, Purpose,
    Report, Save, Sorter, Source, Watch, all_documents, crew, tell, warn,
};
use crate::http::doc_versions::DocVersion;
use crate::http::files::FileState;
use crate::http::status::Status;
use crate::platform::stop_signal;
use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use driftline_node::Folder;
use futures_util::{StreamExt, stream};
use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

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
        let all = all_documents(peer).await?;
        let documents = all.iter().map(|it| it.name.clone()).collect();
        let attachments = crate::attachments::list(peer, None).await?.files.into_iter().map(|it| it.path).collect();
        let sorter = Sorter { documents, attachments, decoding: self.options.decoding };
        let name_of = |file: &Path| anyhow::Ok(self.options.name_for(source.document_of(file)?));
        let (bases, sound) = (source.bases.as_ref(), sound_by_name(&all, &destination.damaged));
        bases.iter().filter(|_| !self.options.ignores_bases()).for_each(|bases| bases.recall_what_is_in_step());
        let kinds = crew::map(&source.walk.files, |file| {
            let name = name_of(file).unwrap_or_default();
            let is_in_step =
                bases.zip(sound.get(&*name)).is_some_and(|(bases, it)| bases.is_still_in_step(file, it, Idle::Import));
            (!is_in_step).then(|| sorter.kind_of(&source.root, bases, file, &name))
        });
        let of_kind =
            |kind| Vec::from_iter(source.walk.files.iter().zip(&kinds).filter(|it| *it.1 == Some(kind)).map(|it| it.0));
        let (texts, others) = (of_kind(Kind::Document), of_kind(Kind::Attachment));
        let import = async |peer: &Client, &file: &&PathBuf| {
            let import = async {
                let (destination, name) = (&destination.by_way_of(peer), &name_of(file)?);
                let importer = Importer { options: &self.options, destination, bases, file, name };
                destination.through_restarts(async || importer.import(&Save::read(&source.root, file)?).await).await
            };
            import.await.with_context(|| format!("cannot import {}", file.display()))
        };
        let mut tally = Tally::new("Importing", texts.len(), kinds.len() - texts.len() - others.len());
        crew::share(peer, &texts, import, |result| tally.add(result))?;
        bases.inspect(|bases| bases.keep_what_is_in_step());
        let mut imported = tally.finish("Imported", "document");
        if !others.is_empty() {
            let others = Vec::from_iter(others.into_iter().map(|file| (file.clone(), name_of(file))));
            // Other imports, and a mirror's documents, need not wait for these.
            let (destination, has_bases) = (destination.without_its_turn(), source.bases.take().is_some());
            let attached = Attached::open(peer, &source.root, has_bases, self.options.manner()).await?;
            let imports = others.into_iter().map(async |(file, name)| {
                let import = async {
                    let name = name?;
                    destination
                        .through_restarts(async || attached.import(&file, &name, self.options.into.is_some()).await)
                        .await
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

/// One that is `damaged` is never passed over, so that its user hears of it.
fn sound_by_name<'a>(all: &'a [DocVersion], damaged: &[String]) -> HashMap<&'a str, &'a DocVersion> {
    let mut sound = HashMap::from_iter(all.iter().map(|it| (&*it.name, it)));
    damaged.iter().for_each(|name| _ = sound.remove(&**name));
    sound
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
        let Status { confirmed, damaged, .. } = peer.get("/v1/status?members=false").await?;
        note_unless(confirmed);
        let purpose = if self.replace { Purpose::Replace } else { Purpose::Update };
        let exporter = Exporter { purpose, ..Exporter::open(peer, &self.path).await? };
        let cannot_read = || format!("cannot read {}", self.path.display());
        let walk = exporter.walk().with_context(cannot_read)?;
        let in_step = exporter.still_in_step(&walk.files, &sound_by_name(&all, &damaged));
        let mut layout =
            exporter.lay_out(&all, walk, |file| in_step.get(file).copied()).await.with_context(cannot_read)?;
        layout.troubles.iter().chain(&layout.strays).for_each(|trouble| warn(trouble));
        let mut due = Vec::from_iter(all.iter().map(|document| (document, layout.file_of(&document.identity))));
        due.retain(|(it, file)| !file.as_ref().is_ok_and(|file| in_step.get(file) == Some(&&*it.identity)));
        let export =
            async |peer: &Client, (DocVersion { name, identity, .. }, file): &(&DocVersion, io::Result<PathBuf>)| {
                let exporter = Exporter { peer, ..exporter.clone() };
                let export =
                    async { exporter.export(name, identity, file.as_ref().map_err(|it| anyhow!("{it}"))?).await };
                export.await.with_context(|| format!("cannot export {name}"))
            };
        let mut tally = Tally::new("Exporting", due.len(), all.len() - due.len());
        crew::share(peer, &due, export, |result| tally.add(result))?;
        exporter.bases.keep_what_is_in_step();
        let exported = tally.finish("Exported", "document");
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
    attached.follow_renames().await;
    attached.warn_of_spellings();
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
    exported = exported.and(export_originals(attached).await);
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

/// An original waits for an unmetered link, perhaps for months, so one that has not come is no failure.
async fn export_originals(attached: &Attached<'_>) -> Result<()> {
    let mut pictures = HashSet::new();
    let shrunk = attached.lay_out().into_iter().filter(|(it, _)| it.original.is_some() && pictures.insert(&it.hash));
    let (due, lacking): (Vec<_>, Vec<_>) = shrunk.partition(|(it, _)| attached.can_export_original(it));
    if !lacking.is_empty() {
        let lacking = count(lacking.len(), "shrunk photograph");
        warn(&format!("this peer lacks the original of {lacking}; `driftline files fetch PATH --original` gets one"));
    }
    if due.is_empty() {
        return Ok(());
    }
    let exports = due.into_iter().map(async |(attachment, file)| {
        let export = async { attached.export_original(attachment, &file?).await };
        export.await.with_context(|| format!("cannot export the original of {}", attachment.path))
    });
    finish_all("Exporting", "Exported", "original", exports).await?;
    say(format!("The originals of shrunk photographs are in the hidden folder {ORIGINALS}."))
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
    let mut tally = Tally::new(doing, work.len(), 0);
    let mut results = stream::iter(work).buffer_unordered(FILES_AT_ONCE);
    while let Some(result) = results.next().await {
        tally.add(result);
    }
    tally.finish(done, noun)
}

/// Shows progress, and tells what has become of each file.
struct Tally {
    bar: indicatif::ProgressBar,
    total: usize,
    unchanged: usize,
    failed: usize,
}

impl Tally {
    fn new(doing: &'static str, due: usize, unchanged: usize) -> Tally {
        Tally { bar: progress(doing, due), total: due + unchanged, unchanged, failed: 0 }
    }

    fn add(&mut self, result: Result<Outcome>) {
        self.bar.inc(1);
        match result {
            Ok(Outcome::Unchanged) => self.unchanged += 1,
            Ok(Outcome::Changed) => {}
            Ok(Outcome::Warning(warning)) => self.bar.suspend(|| warn(&warning)),
            Err(error) => {
                self.bar.suspend(|| tell(&format!("{error:#}")));
                self.failed += 1;
            }
        }
    }

    fn finish(self, done: &str, noun: &str) -> Result<()> {
        let Tally { bar, total, unchanged, failed } = self;
        bar.finish_and_clear();
        let unchanged = if unchanged > 0 {
            format!(", of which {} had no changes", indicatif::HumanCount(unchanged as u64))
        } else {
            String::new()
        };
        say(format!("{done} {}{unchanged}.", count(total - failed, noun)))?;
        ensure!(failed == 0, "{} failed", count(failed, noun));
        Ok(())
    }
}
