//! Founding a fleet: one first disk is written, and every founding member starts from a copy of it.

use super::unfinished::create_durably;
use super::{Contacts, Folder, Settings};
use crate::disk::FileDisk;
use crate::engine::system_wall;
use crate::platform::sync_path;
use crate::random;
use crate::transport::Secret;
use anyhow::{Context, Result};
use driftline_protocol::ledger::{Founder, Policy};
use driftline_protocol::selection::Selection;
use driftline_protocol::{Founding, found};
use std::fs;
use std::path::{Path, PathBuf};
use std::thread;

/// A disk takes several copies at once much faster than one after another.
const COPIERS: usize = 16;

/// Makes a founding member in each folder, an operator if its flag says so. All of them hold `documents`.
pub fn found_fleet(
    peers: &[(PathBuf, Settings, bool)],
    documents: Vec<(String, String)>,
    policy: Policy,
) -> Result<()> {
    let folders: Vec<_> = peers.iter().map(|(path, ..)| Folder::new(path)).collect();
    let (mut members, mut unfinished) = (Vec::new(), Vec::new());
    for (folder, (_, settings, operator)) in folders.iter().zip(peers) {
        let secret = Secret(random());
        unfinished.push(folder.begin(settings, &secret)?);
        let profile = settings.profile(secret.key(), settings.listen);
        members.push(Founder { profile, operator: *operator });
    }
    let fleet = u64::from_le_bytes(random());
    found_in(
        &folders,
        Founding {
            fleet,
            members,
            policy,
            documents,
            folders: Selection::ALL,
            wall: system_wall(),
            storage_id: 0,
            past: None,
        },
    )?;
    unfinished.into_iter().try_for_each(|folder| folder.finish())
}

/// Gives some of the founding members, whose folders have been created, their contacts and their first data.
/// The storage id is taken from the first folder, whatever `founding` says.
pub fn found_in(folders: &[Folder], founding: Founding) -> Result<()> {
    let members = || founding.members.iter().map(|member| &member.profile);
    for folder in folders {
        let key = folder.secret()?.key();
        let me = members().find(|member| member.key == key).context("this peer is no founding member")?;
        folder.save_contacts(&Contacts { fleet: Some(founding.fleet), ..Contacts::among(me, members()) })?;
    }
    let (first, others) = folders.split_first().context("a fleet needs a member")?;
    let disk = FileDisk::open(&first.data())?;
    let storage_id = disk.storage_id();
    found(Box::new(disk), Founding { storage_id, ..founding })?;
    FileDisk::open(&first.data())?.compact()?;
    thread::scope(|scope| {
        let copy_all = |some: &[Folder]| some.iter().try_for_each(|other| copy(&first.data(), &other.data()));
        let shares = others.chunks(others.len() / COPIERS + 1);
        let copiers: Vec<_> = shares.map(|some| scope.spawn(move || copy_all(some))).collect();
        copiers.into_iter().try_for_each(|copier| copier.join().expect("copying does not panic"))
    })
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    create_durably(to)?;
    for file in fs::read_dir(from)? {
        let name = file?.file_name();
        fs::copy(from.join(&name), to.join(&name)).with_context(|| format!("cannot write in {}", to.display()))?;
        sync_path(&to.join(name))?;
    }
    Ok(sync_path(to)?)
}
