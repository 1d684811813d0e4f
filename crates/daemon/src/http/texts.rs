//! The texts that the last search saw, in a nameless file, so that the next fetches only those that have changed.

use driftline_protocol::api::Revision;
use rustc_hash::FxHashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

pub struct Texts {
    file: File,
    places: Mutex<(u64, FxHashMap<Arc<str>, Place>)>,
}

#[derive(Clone, Copy)]
pub struct Place {
    revision: Revision,
    start: u64,
    len: usize,
}

impl Texts {
    /// The one in use, or a new one if that is mostly dead text.
    pub fn current() -> Option<Arc<Texts>> {
        static CURRENT: Mutex<Option<Arc<Texts>>> = Mutex::new(None);
        let mut current = CURRENT.lock().unwrap();
        if current.as_ref().is_none_or(|texts| texts.is_wasteful()) {
            *current = tempfile::tempfile().ok().map(|file| Arc::new(Texts { file, places: Mutex::default() }));
        }
        current.clone()
    }

    pub fn place(&self, name: &str, revision: Revision) -> Option<Place> {
        self.places.lock().unwrap().1.get(name).copied().filter(|place| place.revision == revision)
    }

    pub fn read(&self, place: Place) -> Option<String> {
        let mut bytes = vec![0; place.len];
        self.file.read_exact_at(&mut bytes, place.start).ok()?;
        String::from_utf8(bytes).ok()
    }

    pub fn keep(&self, name: &Arc<str>, revision: Revision, text: &str) {
        let start = {
            let end = &mut self.places.lock().unwrap().0;
            std::mem::replace(end, *end + text.len() as u64)
        };
        if self.file.write_all_at(text.as_bytes(), start).is_ok() {
            self.places.lock().unwrap().1.insert(name.clone(), Place { revision, start, len: text.len() });
        }
    }

    fn is_wasteful(&self) -> bool {
        let (end, places) = &*self.places.lock().unwrap();
        *end > 2 * places.values().map(|place| place.len as u64).sum::<u64>()
    }
}
