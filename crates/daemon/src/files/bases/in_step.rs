//! Which files `import` and `export` may pass over. When one of them has found a file in step, it notes a hash of the
//! file's bytes, its base's bytes and its document's version. While all three are the same, it would find that again.
//!
//! No time or size of a file is trusted. The notes are only a cache: one that is lost, stale or damaged matches nothing.

use super::{Bases, own_draft};
use crate::files::base::digest;
use crate::files::writes::peek;
use crate::http::doc_versions::DocVersion;
use driftline_node::ids::RevisionTag;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Mutex;

const IN_STEP: &str = "in-step";

/// Who has nothing to do. An export may still have to write a file that has nothing to import.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Idle {
    Import,
    ImportAndExport,
}

type Note = (Idle, [u8; 16]);

/// By the name of each file's base.
pub(super) struct Notes {
    old: HashMap<String, Note>,
    new: Mutex<HashMap<String, Note>>,
}

impl Bases {
    /// From now on it takes notes too. A file that is in the middle of an import or an export has none.
    pub fn recall_what_is_in_step(&self) {
        let mut old: HashMap<String, Note> =
            postcard::from_bytes(&self.dir.read(IN_STEP).unwrap_or_default()).unwrap_or_default();
        let entries = HashSet::<_>::from_iter(self.entries().unwrap_or_default());
        old.retain(|base, _| entries.contains(base));
        for stem in entries.iter().filter_map(|it| it.strip_suffix("next").or_else(|| it.strip_suffix("new"))) {
            old.remove(&format!("{stem}base"));
        }
        self.notes.get_or_init(|| Notes { old, new: Mutex::default() });
    }

    /// Whether `file` and its `document` are just as they were when they were found in step.
    pub fn is_still_in_step(&self, file: &Path, document: &DocVersion, idle: Idle) -> bool {
        let base = self.key(file, "base");
        let is_true = |&(noted, hash): &Note| {
            let now = || self.hash(&base, digest(peek(&self.root, file)?), &document.identity, document.version);
            noted >= idle && now().is_ok_and(|now| now == hash)
        };
        self.notes.get().and_then(|notes| notes.old.get(&base)).is_some_and(is_true)
    }

    /// It holds for the base that `file` has now, and for bytes with the `digest` that this has.
    pub fn note_as_in_step(&self, file: &Path, digest: [u8; 32], identity: &str, version: RevisionTag, idle: Idle) {
        let Some(notes) = self.notes.get() else { return };
        let base = self.key(file, "base");
        if let Ok(hash) = self.hash(&base, digest, identity, version) {
            notes.new.lock().expect("nothing panics with it").insert(base, (idle, hash));
        }
    }

    /// Without a sync, and only if it can.
    pub fn keep_what_is_in_step(&self) {
        let Some(Notes { old, new }) = self.notes.get().filter(|_| self.is_writable()) else { return };
        let new = new.lock().expect("nothing panics with it");
        if !new.is_empty() {
            let all = HashMap::<_, _>::from_iter(old.iter().chain(new.iter()));
            let (bytes, draft) = (postcard::to_allocvec(&all).expect("it is plain data"), own_draft());
            let written = self.create(&draft, false).and_then(|mut it| it.write_all(&bytes));
            let _or_they_are_found_again = written
                .and_then(|()| self.dir.rename(&draft, &self.dir, IN_STEP))
                .or_else(|_| self.dir.remove_file(&draft));
        }
    }

    fn hash(&self, base: &str, file: [u8; 32], identity: &str, version: RevisionTag) -> io::Result<[u8; 16]> {
        let facts = (base, digest(self.dir.read(base)?), file, identity, version.0.0);
        Ok(*digest(postcard::to_allocvec(&facts).expect("it is plain data")).first_chunk().expect("a digest is longer"))
    }
}
