//! `edit`: an export of one document to a private folder, and an import of each save. The file is never rewritten, so
//! its base is always what the editor has.

use super::bases::Bases;
use super::export::Exporter;
use super::import::{Destination, Importer, Options, Walk};
use super::names::Paths;
use super::saved::Save;
use super::stamp::{PAUSE, Stamp};
use super::{Outcome, warn};
use crate::client::{Client, document_path};
use crate::http::documents::Created;
use crate::platform;
use anyhow::{Context, Result, bail};
use cap_std::fs::Dir;
use driftline_node::Folder;
use driftline_node::platform::make_private;
use driftline_node::problem::{Code, Problem};
use serde::de::IgnoredAny;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;

struct Session<'a> {
    folder: &'a Folder,
    name: &'a str,
    root: Arc<Dir>,
    bases: Arc<Bases>,
    file: PathBuf,
    has_changed: bool,
    /// They wait until the editor has left the terminal.
    warnings: Vec<String>,
}

/// Returns what to tell the user, and how the editor ended.
pub async fn edit(folder: &Folder, peer: &Client, doc: &str) -> Result<(String, ExitStatus)> {
    let found = peer.get::<IgnoredAny>(&document_path(doc)).await;
    let is_new = found.is_err_and(|error| error.downcast::<Problem>().is_ok_and(|it| it.code == Code::NoSuchDocument));
    let Created { name, identity, .. } =
        peer.put(&document_path(doc), &()).await.with_context(|| format!("cannot open {doc}"))?;
    let mut private = tempfile::Builder::new().prefix("driftline-").tempdir()?;
    make_private(private.path())?;
    let exporter = Exporter::open(peer, private.path()).await?;
    let file = Paths::new(&exporter.root).of(&name)?;
    if let Outcome::Warning(warning) = exporter.export(&name, &identity, &file).await? {
        bail!("{warning}");
    }
    let (root, bases) = (exporter.root, exporter.bases);
    let mut session = Session { folder, name: &name, root, bases, file, has_changed: false, warnings: Vec::new() };
    // From here on it may have the only copy of a save, however this command ends.
    private.disable_cleanup(true);
    let ending = session.follow_editor(private.path()).await.inspect_err(|_| private.disable_cleanup(false))?;
    let saved = session.import().await;
    session.warnings.iter().for_each(|warning| warn(warning));
    let status = match saved.and(ending.context("it was stopped while the editor was open")) {
        Ok(status) => status,
        Err(error) => {
            let kept = private.keep().join(&session.file);
            bail!("{error:#}\nYour text is kept in {}, from where `driftline import` brings it in.", kept.display())
        }
    };
    let others = saved_beside(&session.root, &session.file);
    for other in &others {
        warn(&format!("{} is no part of {name}, so it is kept", private.path().join(other).display()));
    }
    private.disable_cleanup(!others.is_empty());
    let summary = match (session.has_changed, is_new) {
        (true, _) => format!("Saved {name}."),
        (false, false) => format!("{name} is unchanged."),
        (false, true) => format!("Created {name}, which is empty. If that was a slip, use `driftline rm`."),
    };
    Ok((summary, status))
}

/// What the editor has saved besides its `file`, as by "Save as". Not so its hidden files, backups and autosaves.
fn saved_beside(root: &Dir, file: &Path) -> Vec<PathBuf> {
    let Walk { files, left_out, .. } = Walk::of(root, Path::new(""), None).unwrap_or_default();
    let all = files.into_iter().chain(left_out.into_iter().map(|it| it.0));
    all.filter(|it| it != file && !it.to_string_lossy().ends_with(['~', '#'])).collect()
}

impl Session<'_> {
    /// Imports each save until the editor ends. None if this command is told to end first.
    async fn follow_editor(&mut self, root: &Path) -> Result<Option<ExitStatus>> {
        let mut stop = Box::pin(platform::stop_signal_beside_an_editor()?);
        let first = Stamp::of(&self.root, &self.file);
        let mut editor = platform::editor(&root.join(&self.file)).spawn().context("cannot start the editor")?;
        let (mut last, mut imported) = (first, first);
        let (sender, mut ended) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || sender.send(editor.wait()));
        loop {
            tokio::select! {
                status = &mut ended => return Ok(Some(status??)),
                () = &mut stop => return Ok(None),
                () = tokio::time::sleep(PAUSE) => {}
            }
            let stamp = Stamp::of(&self.root, &self.file);
            // A save that fails is tried again, and only the last failure is told.
            if std::mem::replace(&mut last, stamp) == stamp && stamp != imported && self.import().await.is_ok() {
                imported = stamp;
            }
        }
    }

    async fn import(&mut self) -> Result<()> {
        let save = Save::read(&self.root, &self.file).context("cannot read the file")?;
        if self.bases.is_in_step(&self.file, &save.bytes) {
            return Ok(());
        }
        // A peer may come back with another port or token.
        let peer = Client::of(self.folder)?;
        let destination = &Destination::take_turn(self.folder, &peer).await?;
        let (options, bases) = (&Options::of_an_edit(), Some(&*self.bases));
        match (Importer { options, destination, bases, file: &self.file, name: self.name }).import(&save).await? {
            Outcome::Unchanged => return Ok(()),
            Outcome::Changed => {}
            Outcome::Warning(warning) => self.warnings.push(warning),
        }
        self.has_changed = true;
        Ok(())
    }
}
