//! Which versions of a file some program may hold in a buffer.
//!
//! Each read of the file is a **load**, and each save moves one load on to the saved version. Nothing tells `grep` from an
//! editor, or says that an editor has closed. So a load never ends, and too many are counted, but never too few.

use serde::{Deserialize, Serialize};

/// Beyond these, the two oldest become one that covers both.
const MAX_LOADS: usize = 64;

/// Of one file, by other programs, since its base was written.
#[derive(Clone, Copy, Default)]
pub struct Reads {
    pub count: u8,
    pub some_are_unseen: bool,
}

impl Reads {
    pub const UNSEEN: Reads = Reads { count: 0, some_are_unseen: true };

    pub fn and(self, more: Reads) -> Reads {
        Reads {
            count: self.count.saturating_add(more.count),
            some_are_unseen: self.some_are_unseen || more.some_are_unseen,
        }
    }
}

/// The one process that writes a file, and has read it once at most, as the system [tells](crate::files::savers).
#[derive(Clone, Copy)]
pub struct Saver {
    pub has_read: bool,
    /// Nothing is known of what it did before the file's last so many versions.
    pub versions_heard: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Loads {
    all: Vec<Load>,
    /// The first version whose reads have not been noted.
    uncounted: u32,
}

/// So many buffers, each of some version from the `first` to the `last`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Load {
    first: u32,
    last: u32,
    count: u8,
    kind: Kind,
}

/// By how good the evidence for a buffer is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// The path had no file, so an editor may have begun one.
    Absent,
    /// Nobody was watching.
    Unseen,
    /// A save accounts for it. Its editor may be open still, or long closed.
    Spent,
    /// No save does.
    Read,
}

impl Loads {
    /// These are of the versions since the last call, of which the file has the `last`.
    pub fn note(&mut self, reads: Reads, last: u32) {
        let first = std::mem::replace(&mut self.uncounted, last + 1).min(last);
        if reads.some_are_unseen {
            // A read may have come between the last call and the update that followed it.
            self.push(Load { first: first.saturating_sub(1), last, count: u8::MAX, kind: Kind::Unseen });
        }
        self.push(Load { first, last, count: reads.count, kind: Kind::Read });
    }

    pub fn note_absence(&mut self, version: u32) {
        self.uncounted = version + 1;
        self.push(Load { first: version, last: version, count: u8::MAX, kind: Kind::Absent });
    }

    /// A buffer has been saved as `version`. If that was one save, it has a line that came with the version `oldest`.
    pub fn note_save(&mut self, oldest: Option<u32>, version: u32) {
        let Some(oldest) = oldest else {
            return self.push(Load { first: version - 1, last: version, count: u8::MAX, kind: Kind::Unseen });
        };
        let sources = self.all.iter_mut().filter(|it| it.last >= oldest && it.count < u8::MAX);
        if let Some(source) = sources.max_by_key(|it| (it.last, it.kind)) {
            source.count -= 1;
            // If a load of another version could have made the save, this one may still be as it was. That is only as
            // likely as the other.
            let source = *source;
            let others =
                self.all.iter().filter(|it| it.last >= oldest && (it.first, it.last) != (source.first, source.last));
            let kind = others.map(|it| it.kind.min(Kind::Spent)).max();
            kind.into_iter().for_each(|kind| self.push(Load { count: 1, kind, ..source }));
        }
        self.push(Load { first: version, last: version, count: 1, kind: Kind::Spent });
    }

    /// Adds the `later` ones, whose versions now count from `first`.
    pub fn append(&mut self, later: Loads, first: u32) {
        self.uncounted = first + later.uncounted;
        later.all.into_iter().for_each(|it| self.push(Load { first: first + it.first, last: first + it.last, ..it }));
    }

    fn push(&mut self, load: Load) {
        if load.count < u8::MAX || !self.all.contains(&load) {
            self.all.push(load);
        }
        self.all.retain(|it| it.count > 0);
        if self.all.len() > MAX_LOADS {
            let (a, b) = (self.all.remove(0), &mut self.all[0]);
            *b = Load {
                first: a.first.min(b.first),
                last: a.last.max(b.last),
                count: u8::MAX,
                kind: a.kind.max(b.kind),
            };
        }
    }

    /// The best evidence for a buffer of any of these `versions`.
    pub fn among(&self, versions: std::ops::Range<u32>) -> Option<Kind> {
        let is_among = |it: &&Load| it.first.max(versions.start) < versions.end.min(it.last + 1);
        self.all.iter().filter(is_among).map(|it| it.kind).max()
    }

    /// Those that stand for any number of buffers, since nobody has counted them.
    pub fn uncounted(&self) -> Loads {
        Loads { all: self.all.iter().copied().filter(|it| it.count == u8::MAX).collect(), ..*self }
    }

    /// The newest version that was seen to be read.
    pub fn last_read(&self) -> Option<u32> {
        self.all.iter().filter(|it| it.kind == Kind::Read).map(|it| it.last).max()
    }
}
