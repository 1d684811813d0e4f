//! A disk in memory that fills up, fails, and loses what was not synced.

use driftline_attachments::store::{Disk, ReadAt, WriteAt};
use rand::{Rng, rngs::SmallRng};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::rc::Rc;

const PAGE_BYTES: usize = 4096;

#[derive(Default)]
pub struct Inode {
    pub now: Vec<u8>,
    pub synced: Vec<u8>,
}

type Names = BTreeMap<String, Rc<RefCell<Inode>>>;

#[derive(Default)]
pub struct Volume {
    pub names: Names,
    /// What the folder has been since it was last synced, oldest first. A power cut leaves any of these.
    earlier: Vec<Names>,
    /// It says that it has no room, and takes no more bytes.
    pub is_full: bool,
    /// What its files may take together.
    pub capacity: Option<u64>,
    /// It takes no more bytes, though it says that it has room.
    pub fills_unseen: bool,
    /// As for want of a descriptor.
    pub opens_fail: bool,
    pub reads_fail: bool,
    /// The process dies after so many more writes, and nothing that it does later has any effect.
    pub dies_after: Option<u32>,
}

#[derive(Clone, Default)]
pub struct MemoryDisk(pub Rc<RefCell<Volume>>);

pub struct File(MemoryDisk, Rc<RefCell<Inode>>);

impl Volume {
    fn write(&mut self) -> io::Result<()> {
        let Some(left) = &mut self.dies_after else { return Ok(()) };
        left.checked_sub(1).map(|fewer| *left = fewer).ok_or(ErrorKind::Other.into())
    }

    fn change_names(&mut self) -> io::Result<&mut Names> {
        self.write()?;
        self.earlier.push(self.names.clone());
        Ok(&mut self.names)
    }

    pub fn used(&self) -> u64 {
        self.names.values().map(|it| it.borrow().now.len() as u64).sum()
    }

    fn has_room(&self, bytes: u64) -> bool {
        !self.is_full && self.capacity.is_none_or(|it| self.used() + bytes <= it)
    }

    pub fn is_dead(&self) -> bool {
        self.dies_after == Some(0)
    }

    /// Each page that was not synced is kept or lost by itself.
    pub fn cut_the_power(&mut self, rng: &mut SmallRng) {
        if let Some(names) = self.earlier.get(rng.random_range(0..=self.earlier.len())) {
            self.names = names.clone();
        }
        self.earlier.clear();
        for inode in self.names.values() {
            let Inode { now, synced } = &mut *inode.borrow_mut();
            if now != synced {
                synced.resize(rng.random_range(synced.len()..=now.len().max(synced.len())), 0);
                for (old, new) in synced.chunks_mut(PAGE_BYTES).zip(now.chunks(PAGE_BYTES)) {
                    if rng.random_bool(0.8) {
                        old.iter_mut().zip(new).for_each(|(old, new)| *old = *new);
                    }
                }
                now.clone_from(synced);
            }
        }
    }
}

impl MemoryDisk {
    fn inode(&self, name: &str) -> io::Result<Rc<RefCell<Inode>>> {
        self.0.borrow().names.get(name).cloned().ok_or(ErrorKind::NotFound.into())
    }
}

impl Disk for MemoryDisk {
    type File = File;

    fn open(&self, name: &str, to_write: bool) -> io::Result<File> {
        if self.0.borrow().opens_fail {
            return Err(ErrorKind::Other.into());
        } else if to_write && self.inode(name).is_err() {
            self.0.borrow_mut().change_names()?.insert(name.into(), Rc::default());
        }
        Ok(File(self.clone(), self.inode(name)?))
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.0.borrow_mut().write()?;
        let inode = self.inode(name)?;
        let Inode { now, synced } = &mut *inode.borrow_mut();
        synced.clone_from(now);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut volume = self.0.borrow_mut();
        volume.write().map(|()| volume.earlier.clear())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (inode, mut volume) = (self.inode(from)?, self.0.borrow_mut());
        let names = volume.change_names()?;
        names.remove(from);
        names.insert(to.into(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if self.inode(name).is_ok() {
            self.0.borrow_mut().change_names()?.remove(name);
        }
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().names.keys().cloned().collect())
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        Ok(self.inode(name)?.borrow().now.len() as u64)
    }

    fn has_room(&self, bytes: u64) -> bool {
        self.0.borrow().has_room(bytes)
    }
}

impl ReadAt for File {
    fn read_at(&self, at: u64, buffer: &mut [u8]) -> io::Result<usize> {
        if self.0.0.borrow().reads_fail {
            return Err(ErrorKind::Other.into());
        }
        self.1.borrow().now.as_slice().read_at(at, buffer)
    }
}

impl WriteAt for File {
    fn write_at(&mut self, at: u64, bytes: &[u8]) -> io::Result<usize> {
        let (mut volume, end) = (self.0.0.borrow_mut(), at as usize + bytes.len());
        volume.write()?;
        let growth = end.saturating_sub(self.1.borrow().now.len()) as u64;
        if growth > 0 && (volume.fills_unseen || !volume.has_room(growth)) {
            return Err(ErrorKind::StorageFull.into());
        }
        let now = &mut self.1.borrow_mut().now;
        now.resize(now.len().max(end), 0);
        now[at as usize..end].copy_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
