//! `edit`: an export of one document to a private folder, and an import of each save. The file is never rewritten, so
//! its base is always what the editor has.

use super::bases::Bases;
use super::export::Exporter;
use super::import::{Destination, Importer, Options};
use super::names::Paths;
use super::stamp::{PAUSE, Stamp};
use super::{Outcome, warn};
use crate::cli::say;
use crate::cli::words::harmless;
use crate::client::{Client, document_path};
use crate::http::documents::Created;
use anyhow::{Context, Result, bail, ensure};
use cap_std::fs::Dir;
use driftline_node::Folder;
use driftline_node::problem::{Code, Problem};
use serde::de::IgnoredAny;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use tokio::signal::unix::{SignalKind, signal};

struct Session<'a> {
    folder: &'a Folder,
    name: &'a str,
    root: Dir,
    bases: Bases,
    file: PathBuf,
    has_changed: bool,
    /// They wait until the editor has left the terminal.
    warnings: Vec<String>,
}

pub async fn edit(folder: &Folder, peer: &Client, doc: &str) -> Result<()> {
    let found = peer.get::<IgnoredAny>(&document_path(doc)).await;
    let is_new = found.is_err_and(|error| error.downcast::<Problem>().is_ok_and(|it| it.code == Code::NoSuchDocument));
    let Created { name, identity, .. } =
        peer.put(&document_path(doc), &()).await.with_context(|| format!("cannot open {doc}"))?;
    let private = tempfile::Builder::new().prefix("driftline-").permissions(Permissions::from_mode(0o700)).tempdir()?;
    let exporter = Exporter::open(peer, private.path()).await?;
    let file = Paths::new(&exporter.root).of(&name)?;
    if let Outcome::Warning(warning) = exporter.export(&name, &identity, &file).await? {
        bail!("{warning}");
    }
    let (root, bases) = (exporter.root, exporter.bases);
    let mut session = Session { folder, name: &name, root, bases, file, has_changed: false, warnings: Vec::new() };
    let ending = session.follow_editor(private.path()).await?;
    let saved = session.import().await;
    session.warnings.iter().for_each(|warning| warn(warning));
    let status = match saved.and(ending.context("it was stopped while the editor was open")) {
        Ok(status) => status,
        Err(error) => {
            let kept = private.keep().join(&session.file);
            bail!("{error:#}\nYour text is kept in {}, from where `driftline import` brings it in.", kept.display())
        }
    };
    say(harmless(&match (session.has_changed, is_new) {
        (true, _) => format!("Saved {name}."),
        (false, false) => format!("{name} is unchanged."),
        (false, true) => format!("Created {name}, which is empty. If that was a slip, use `driftline rm`."),
    }))?;
    ensure!(status.success(), "the editor ended with {status}; choose another with $EDITOR");
    Ok(())
}

fn start_editor(file: &Path) -> Result<Child> {
    let chosen = ["VISUAL", "EDITOR"].into_iter().filter_map(|name| std::env::var(name).ok()).find(|it| !it.is_empty());
    // The variable may have options too, as in "code --wait".
    let line = format!("{} \"$1\"", chosen.as_deref().unwrap_or("vi"));
    Command::new("sh").args(["-c", &line, "sh"]).arg(file).spawn().context("cannot start the editor")
}

impl Session<'_> {
    /// Imports each save until the editor ends. None if this command is told to end first.
    async fn follow_editor(&mut self, root: &Path) -> Result<Option<ExitStatus>> {
        let _ctrl_c_is_for_the_editor = signal(SignalKind::interrupt())?;
        let (mut terminate, mut hang_up) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
        let first = Stamp::of(&self.root, &self.file);
        let (mut editor, mut last, mut imported) = (start_editor(&root.join(&self.file))?, first, first);
        let (sender, mut ended) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || sender.send(editor.wait()));
        loop {
            tokio::select! {
                status = &mut ended => return Ok(Some(status??)),
                _ = terminate.recv() => return Ok(None),
                _ = hang_up.recv() => return Ok(None),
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
        let bytes = self.root.read(&self.file).context("cannot read the file")?;
        if self.bases.is_in_step(&self.file, &bytes) {
            return Ok(());
        }
        // A peer may come back with another port or token.
        let peer = Client::of(self.folder)?;
        let destination = &Destination::take_turn(self.folder, &peer).await?;
        let (options, bases) = (&Options::default(), Some(&self.bases));
        match (Importer { options, destination, bases, file: &self.file, name: self.name }).import(&bytes).await? {
            Outcome::Unchanged => return Ok(()),
            Outcome::Changed => {}
            Outcome::Warning(warning) => self.warnings.push(warning),
        }
        self.has_changed = true;
        Ok(())
    }
}
