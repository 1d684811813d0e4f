//! What `writers.rs` has for Linux. Other systems tell less.

use cap_std::fs::Dir;
use std::path::Path;

#[cfg(windows)]
pub fn has_writer(root: &Dir, file: &Path) -> Option<bool> {
    use cap_std::fs::{OpenOptions, OpenOptionsExt};
    use windows_sys::Win32::Foundation::ERROR_SHARING_VIOLATION;
    use windows_sys::Win32::Storage::FileSystem::{FILE_SHARE_DELETE, FILE_SHARE_READ};
    match root.open_with(file, OpenOptions::new().read(true).share_mode(FILE_SHARE_READ | FILE_SHARE_DELETE)) {
        Ok(_) => Some(false),
        Err(error) => (error.raw_os_error() == Some(ERROR_SHARING_VIOLATION as i32)).then_some(true),
    }
}

#[cfg(not(windows))]
pub fn has_writer(_: &Dir, _: &Path) -> Option<bool> {
    None
}

pub fn has_writer_of(_: &cap_std::fs::File) -> Option<bool> {
    None
}

pub enum Tripwire {}

impl Tripwire {
    pub fn lay(_: &Dir, _: &Path) -> Option<Tripwire> {
        None
    }

    pub fn file_number(&self) -> u64 {
        match *self {}
    }

    pub fn is_intact(&self, _: &Dir, _: &Path) -> bool {
        match *self {}
    }
}

pub enum Notices {}

impl Notices {
    pub fn open() -> std::io::Result<Notices> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn watch(&mut self, _: &Dir, _: &Path) -> std::io::Result<bool> {
        match *self {}
    }

    pub fn take(&mut self) -> Vec<super::Notice> {
        match *self {}
    }

    pub async fn wait(&self) {
        match *self {}
    }
}

pub enum Contacts {}

impl Contacts {
    pub const MAX_LENGTH: u64 = u64::MAX;

    pub fn open() -> std::io::Result<Contacts> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn watch(&mut self, _: &Dir, _: &Path) -> std::io::Result<()> {
        match *self {}
    }

    pub fn length(&self) -> u64 {
        match *self {}
    }

    pub fn take(&mut self) -> Option<Vec<super::Contact>> {
        match *self {}
    }
}

pub enum Changes {}

impl Changes {
    pub fn open() -> std::io::Result<Changes> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn watch_folder(&mut self, _: &Dir, _: &Path) -> std::io::Result<bool> {
        match *self {}
    }

    pub fn watch_file(&mut self, _: &Dir, _: &Path) {
        match *self {}
    }

    pub fn is_watched(&self, _: &Path) -> bool {
        match *self {}
    }

    pub fn retain(&mut self, _: impl Fn(&Path) -> bool) {
        match *self {}
    }

    pub fn take(&mut self) -> super::Changed {
        match *self {}
    }

    pub async fn wait(&mut self) {
        match *self {}
    }
}

pub fn make_room_for_notices() {}

/// No read is announced here, so none has to be left out.
pub fn unnoticed<T>(_: &Path, call: impl FnOnce() -> T) -> T {
    call()
}
