//! `doctor`. It reads a stopped peer's folder and changes nothing in it, so it needs no key and no free space there.

use super::Format;
use super::salvage::Out;
use super::words::{count, harmless};
use anyhow::{Result, ensure};
use clap::Args;
use driftline_attachments::driver::OldFiles;
use driftline_node::Folder;
use driftline_node::disk::{self, BadPages, Finding, ScratchDisk};
use driftline_protocol::Examination;
use driftline_protocol::store::{Kind, StoreLoss};
use serde::Serialize;
use std::path::{Path, PathBuf};

#[derive(Args)]
pub struct Doctor {
    /// Write all the text and attachments that can be read to this folder. No file there is overwritten
    #[arg(long, value_name = "FOLDER")]
    salvage: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Default, Serialize)]
struct Diagnosis {
    documents: usize,
    damage: Vec<Damage>,
    /// Files in `history`. No start mends them, and no document needs them.
    damaged_history: Vec<String>,
    /// Damaged tables and logs that earlier starts have kept.
    set_aside: Vec<PathBuf>,
    salvaged_files: Option<usize>,
    /// Those of them that are attachments which no other site is known to have.
    unsent_attachments: Vec<String>,
}

#[derive(Serialize)]
struct Damage {
    what: String,
    /// The next start makes it good from this disk alone.
    is_mendable: bool,
}

impl Doctor {
    pub fn run(&self, folder: &Folder) -> Result<()> {
        let _lock = folder.lock_for_reading()?;
        folder.require_finished()?;
        let is_peers_folder = folder.data().is_dir() || !disk::is_data_folder(folder.path());
        let data = if is_peers_folder { folder.data() } else { folder.path().into() };
        let set_aside = disk::set_aside_beside(&folder.data());
        let mut diagnosis = Diagnosis { set_aside, ..Diagnosis::default() };
        let has_data = disk::is_data_folder(&data);
        if !has_data && diagnosis.set_aside.is_empty() {
            let has_files = self.salvage.is_some() && OldFiles::read(None, folder).is_ok_and(|it| !it.all().is_empty());
            ensure!(has_files, "there is no peer's data in {}", folder.path().display());
            diagnosis.damage.push(Damage { what: "The folder `data` is missing.".into(), is_mendable: false });
        }

        let mut out = self.salvage.as_deref().map(Out::open).transpose()?;
        if is_peers_folder {
            let damaged = folder.damaged_files().into_iter();
            diagnosis.damage.extend(damaged.map(|file| Damage {
                what: format!("The file `{}` is damaged or missing.", file.name),
                is_mendable: file.spare.is_some(),
            }));
            let mistakes = [("config.toml", folder.settings().err()), ("api-token", folder.token().err())];
            for (name, error) in mistakes.into_iter().filter_map(|(name, error)| Some((name, error?))) {
                // A start makes a token that is missing.
                let stops_a_start = name != "api-token" || folder.path().join(name).exists();
                if stops_a_start && !diagnosis.damage.iter().any(|damage| damage.what.contains(name)) {
                    diagnosis.damage.push(Damage { what: format!("{error:#}"), is_mendable: false });
                }
            }
        }
        let busy = super::words::busy("Reading all of the folder");
        diagnosis.damaged_history = driftline_node::chronicle::damaged_files(folder);
        let mut attachments = None;
        if has_data {
            let unreadable = BadPages::find(&data);
            diagnosis.damage.extend(disk::findings(&data, &unreadable)?.into_iter().map(Damage::from));
            let mut examination = examine(&data, &unreadable)?;
            diagnosis.documents = examination.documents();
            diagnosis.damage.extend(lost(&examination).map(|what| Damage { what, is_mendable: false }));
            out.as_mut().map_or(Ok(()), |out| out.salvage(&data, &mut examination, ""))?;
            attachments = out.is_some().then(|| OldFiles::read(Some(&mut examination), folder));
        }
        for path in driftline_attachments::driver::Files::of(folder).missing()? {
            let what = format!("The attachment `{path}` was added here or by a shipmate, and is damaged or missing.");
            diagnosis.damage.push(Damage { what, is_mendable: false });
        }
        for file in driftline_attachments::driver::Files::of(folder).damaged()? {
            let what = format!("The attachment `{}` is damaged.", file.display());
            diagnosis.damage.push(Damage { what, is_mendable: false });
        }
        if let Some(out) = &mut out {
            for old in &diagnosis.set_aside {
                let prefix = format!("{}/", old.file_name().unwrap_or_default().display());
                match examine(old, &BadPages::find(old)) {
                    Ok(mut examination) => out.salvage(old, &mut examination, &prefix)?,
                    Err(_of_another_format) => out.write_fragments_of(old, &prefix)?,
                }
            }
            let attachments = attachments.unwrap_or_else(|| OldFiles::read(None, folder))?;
            diagnosis.unsent_attachments = out.write_attachments(&attachments)?;
            diagnosis.salvaged_files = Some(out.finish()?);
        }
        drop(busy);
        self.format.print(&diagnosis, |diagnosis| self.in_words(diagnosis))?;
        ensure!(diagnosis.damage.is_empty(), "the folder is damaged");
        Ok(())
    }

    fn in_words(&self, diagnosis: &Diagnosis) -> String {
        let mut lines: Vec<_> = diagnosis.damage.iter().map(|damage| harmless(&damage.what)).collect();
        let documents = count(diagnosis.documents, "document");
        lines.push(if lines.is_empty() && !diagnosis.damaged_history.is_empty() {
            format!("Nothing is lost of the present text: {documents}.")
        } else if lines.is_empty() {
            format!("All is sound: {documents}.")
        } else if diagnosis.damage.iter().all(|damage| damage.is_mendable) {
            format!("Nothing is lost of the {documents}. The next start mends this. The disk may be wearing out.")
        } else {
            "If it has its key, a start keeps all that is sound, fetches the rest from other peers, and reports what nobody has. \
             --salvage FOLDER writes out all the text that can be read."
                .into()
        });
        let gap = |name| format!("`history/{name}` is damaged, so some earlier versions may be missing here.");
        lines.extend(diagnosis.damaged_history.iter().map(gap));
        lines.extend(diagnosis.set_aside.iter().map(|old| format!("An earlier start set {} aside.", old.display())));
        if let Some((files, folder)) = diagnosis.salvaged_files.zip(self.salvage.as_ref()) {
            lines.push(format!("Wrote {} to {}.", count(files, "file"), folder.display()));
        }
        if !diagnosis.unsent_attachments.is_empty() {
            let names = harmless(&crate::http::revoked::some_of(diagnosis.unsent_attachments.iter().cloned()));
            lines.push(format!("Among them are attachments that no other site is known to have: {names}."));
        }
        lines.join("\n")
    }
}

pub(super) fn examine(data: &Path, unreadable: &BadPages) -> Result<Examination> {
    Ok(Examination::of(Box::new(ScratchDisk::open_without(data, unreadable)?))?)
}

impl From<Finding> for Damage {
    fn from(finding: Finding) -> Damage {
        let what = match &finding {
            Finding::UnreadablePages(pages) => {
                format!(
                    "The disk cannot read {}. If that passes, there may be less damage than it seems.",
                    count(*pages, "page")
                )
            }
            Finding::Format => "The file `format` is damaged or missing.".into(),
            Finding::LogDiffersFromCopy(name) => format!("`{name}` or its copy is damaged."),
            Finding::MendablePages(pages) => format!("`blobs.redb` is damaged in {}.", count(*pages, "page")),
            Finding::Parity => "`blobs.parity` is damaged or missing, or does not belong with the table.".into(),
            Finding::Table => "`blobs.redb` is damaged beyond what its parity can mend.".into(),
        };
        Damage { what, is_mendable: finding != Finding::Table }
    }
}

/// A sentence for each thing that this disk no longer has.
fn lost(examination: &Examination) -> impl Iterator<Item = String> {
    let loss = examination.loss.map(|loss| match loss {
        StoreLoss::Commit => {
            "A commit is lost: it is damaged both in the log and in its copy, or the table is an old one.".into()
        }
        StoreLoss::Blobs | StoreLoss::Names => "Part of the table is gone, and nothing says which.".into(),
    });
    let incomplete = examination.incomplete().map(|name| {
        format!("\"{name}\" may lack text since earlier damage, and has had no good copy from another peer yet.")
    });
    loss.into_iter().chain(incomplete).chain(examination.damaged.iter().map(|(slot, name)| {
        let doc = name.as_ref().map_or(format!("document number {}", slot.number), |name| format!("\"{name}\""));
        match slot.kind {
            Kind::Segment => "The older text of a document may be damaged.".into(),
            Kind::Base | Kind::Segments | Kind::Preview | Kind::OldCopy => {
                format!("The older text of {doc} is damaged.")
            }
            Kind::Journal | Kind::Spent | Kind::Stranded => format!("Some recent edits to {doc} are damaged."),
            Kind::Metadata => format!("The name of {doc} is damaged."),
            kind => format!("Part of this peer's own records is damaged ({}).", format!("{kind:?}").to_lowercase()),
        }
    }))
}
