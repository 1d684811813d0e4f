//! Copies of the bases, in memory, for when `git clean -x` removes them under a running mirror. Without its base, an editor
//! may have any older text of a file, so the next correction to each of its lines would be a conflict.

use crate::files::Bases;
use crate::files::base::Base;
use crate::files::stamp::Stamp;
use crate::files::writes::peek;
use cap_std::fs::Dir;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

/// Of one base, and of all, as they are packed. A file whose base finds no room is taken up without it.
const MAX_BYTES_OF_ONE: usize = 256 << 10;
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct SpareBases {
    all: HashMap<PathBuf, Spare>,
    bytes: usize,
}

struct Spare {
    /// Of the file, and of its base. None for what is left of the base of a path that has been vacated.
    stamps: Option<(Stamp, Stamp)>,
    packed: Vec<u8>,
}

impl SpareBases {
    /// For the `files` that a look has examined.
    pub fn renew<'a>(&mut self, root: &Dir, files: impl Iterator<Item = (&'a PathBuf, Option<Stamp>)>) {
        let Ok(bases) = Bases::open_to_read(root) else { return };
        for (file, stamp) in files {
            let stamps = stamp.zip(bases.stamp_of(file));
            if stamps.is_none() || self.all.get(file).and_then(|it| it.stamps) != stamps {
                self.bytes -= self.all.remove(file).map_or(0, |it| it.packed.len());
                let room = MAX_BYTES_OF_ONE.min(MAX_BYTES - self.bytes);
                if let Some(packed) = bases.packed(file, stamps.is_none(), room) {
                    self.bytes += packed.len();
                    self.all.insert(file.clone(), Spare { stamps, packed });
                }
            }
        }
    }

    /// Only to the very files that had them, untouched: the folder may be another one by now.
    pub fn give_back(self, root: &Dir) -> std::io::Result<()> {
        let bases = Bases::open(root)?;
        for (file, Spare { stamps, packed }) in self.all.iter().filter(|(file, _)| !bases.knows(file)) {
            let Some(base) = Bases::unpacked(packed) else { continue };
            match stamps {
                None => bases.set_vacated(file, &base)?,
                Some((stamp, _)) if Stamp::of(root, file) == Some(*stamp) && is_of(root, file, &base) => {
                    bases.accept(file, &base)?
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}

fn is_of(root: &Dir, file: &Path, base: &Base) -> bool {
    peek(root, file).is_ok_and(|bytes| base.is_of(&bytes))
}
