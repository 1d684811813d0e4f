//! Making a peer takes several files. Until the last is written, one more says so, and the folder counts as empty.

use super::{CONTACTS, Folder, KEY, Lock, SETTINGS, Settings, TOKEN, spares};
use crate::disk::{self, sync_folder};
use crate::hex;
use crate::platform::create_private_folder;
use crate::transport::Secret;
use anyhow::{Context, Result, ensure};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

const UNFINISHED: &str = "unfinished";

/// A folder that no peer can run in yet. If this is dropped, it can be made again.
#[must_use]
pub(crate) struct Unfinished<'a> {
    folder: &'a Folder,
    _lock: Lock,
}

impl Folder {
    /// Writes the key, the token and the settings.
    pub(crate) fn begin(&self, settings: &Settings, secret: &Secret) -> Result<Unfinished<'_>> {
        settings.check()?;
        let shown = self.path.display();
        create_durably(&self.path).with_context(|| format!("cannot create {shown}"))?;
        let lock = self.lock_for_reading();
        let has_data = self.data().is_dir() && !disk::is_empty(&self.data());
        let is_free = self.is_unfinished() || !self.holds_a_peer() && !has_data;
        ensure!(is_free, "{shown} already holds a peer; run it, or choose another --dir");
        let _lock = lock?.with_context(|| format!("cannot open {shown}"))?;
        if self.is_unfinished() {
            self.clear().with_context(|| format!("cannot write in {shown}"))?;
        }
        self.write(UNFINISHED, "`driftline init` or `driftline join` has not finished here. Run it again.\n")?;
        self.write_with_spare(KEY, &format!("{}\n", hex(&secret.0)))?;
        self.ensure_token()?;
        self.save_settings(settings)?;
        Ok(Unfinished { folder: self, _lock })
    }

    /// Fails if the making of a peer here was cut short.
    pub fn require_finished(&self) -> Result<()> {
        let shown = self.path.display();
        ensure!(!self.is_unfinished(), "`driftline init` or `driftline join` did not finish in {shown}; run it again");
        Ok(())
    }

    pub(super) fn is_unfinished(&self) -> bool {
        self.path.join(UNFINISHED).exists()
    }

    /// No peer has ever run on these files.
    fn clear(&self) -> io::Result<()> {
        let small = [KEY, SETTINGS, TOKEN, CONTACTS].map(String::from).into_iter().chain(spares::spares());
        let data = fs::read_dir(self.data()).into_iter().flatten().flatten().map(|file| file.path());
        let data = data.filter(|path| !path.is_dir());
        small.map(|file| self.path.join(file)).chain(data).try_for_each(|file| match fs::remove_file(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        })
    }
}

impl Unfinished<'_> {
    pub fn finish(self) -> Result<()> {
        let path = self.folder.path();
        let finished = fs::remove_file(path.join(UNFINISHED)).and_then(|()| sync_folder(path));
        finished.with_context(|| format!("cannot write in {}", path.display()))
    }
}

/// With any parents that are missing. A folder's name is durable only once its parent has been synced.
pub(super) fn create_durably(folder: &Path) -> io::Result<()> {
    let missing = Vec::from_iter(folder.ancestors().take_while(|it| !it.exists()));
    for new in missing.iter().rev() {
        // Another process may be making it too.
        create_private_folder(new).or_else(|error| if new.is_dir() { Ok(()) } else { Err(error) })?;
    }
    fs::create_dir_all(folder)?;
    missing.into_iter().filter_map(Path::parent).try_for_each(sync_folder)
}

#[test]
fn a_peer_that_was_left_unfinished_cannot_run_and_can_be_made_again() {
    let home = tempfile::tempdir().unwrap();
    let (folder, settings) = (Folder::new(&home.path().join("peer")), Settings::new("ada", "base"));
    drop(folder.begin(&settings, &Secret([1; 32])).unwrap());
    drop(crate::disk::FileDisk::open(&folder.data()).unwrap());
    assert!(folder.prepare_to_run().err().unwrap().to_string().contains("did not finish"));
    let found = || super::found_fleet(&[(folder.path.clone(), settings.clone(), true)], Vec::new(), Default::default());
    found().unwrap();
    drop(folder.prepare_to_run().unwrap());
    assert!(found().is_err());
}

#[test]
fn a_restore_of_every_file_does_not_let_a_second_process_in() {
    let home = tempfile::tempdir().unwrap();
    let folder = Folder::new(home.path());
    folder.create(&Settings::new("ada", "base")).unwrap();
    let _running = folder.lock().unwrap();
    for file in Vec::from_iter(fs::read_dir(home.path()).unwrap().map(|file| file.unwrap().path())) {
        let bytes = fs::read(&file).unwrap();
        fs::remove_file(&file).and_then(|()| fs::write(&file, bytes)).unwrap();
    }
    assert!(folder.lock().is_err());
}

#[test]
fn two_folders_that_share_their_data_do_not_run_together() {
    let home = tempfile::tempdir().unwrap();
    fs::create_dir(home.path().join("disk")).unwrap();
    let [hut, twin] = ["hut", "twin"].map(|name| {
        let folder = Folder::new(&home.path().join(name));
        folder.create(&Settings::new("hut", "base")).unwrap();
        std::os::unix::fs::symlink(home.path().join("disk"), folder.data()).unwrap();
        folder
    });
    let is_refused = || twin.lock().is_err_and(|error| error.to_string().contains("another peer is using"));
    let running = hut.lock().unwrap();
    assert!(is_refused());
    // From another machine, only the lock on the file shows.
    let open = disk::FileDisk::open(&hut.data()).unwrap();
    drop(running);
    assert!(is_refused() && disk::FileDisk::open(&twin.data()).is_err());
    drop(open);
    twin.lock().unwrap();
}
