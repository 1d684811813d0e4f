//! A few dozen runs, and the text of the live ones.

use super::packed::{self, PackedRuns};
use super::run::{Name, Run};
use crate::bytes::{Reader, put_text};
use crate::{Error, utf8};
use std::borrow::Cow;

/// A leaf with more runs or more text than this is split.
pub const MAX_RUNS: usize = 80;
pub const MAX_BYTES: usize = 2048;
/// Building and joining fill leaves to here, which leaves room to edit.
pub const FULL_RUNS: usize = 74;
pub const FULL_BYTES: usize = 1536;

#[derive(Clone)]
pub struct Leaf {
    pub text: String,
    runs: LeafRuns,
}

#[derive(Clone)]
enum LeafRuns {
    Open(Vec<Run>),
    Packed(PackedRuns),
}

impl Default for Leaf {
    /// Allocates nothing, since a purge leaves many of these behind.
    fn default() -> Leaf {
        Leaf { text: String::new(), runs: LeafRuns::Packed(PackedRuns::default()) }
    }
}

impl Leaf {
    pub fn new(runs: &[Run], text: &str) -> Leaf {
        Leaf { text: text.into(), runs: LeafRuns::Packed(PackedRuns::new(runs)) }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        put_text(out, &self.text);
        match &self.runs {
            LeafRuns::Open(runs) => packed::pack(runs, out),
            LeafRuns::Packed(packed) => out.extend_from_slice(packed.bytes()),
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Leaf, Error> {
        Ok(Leaf { text: reader.text()?.into(), runs: LeafRuns::Packed(PackedRuns::read(reader)?) })
    }

    pub fn runs(&self) -> Cow<'_, [Run]> {
        match &self.runs {
            LeafRuns::Open(runs) => runs.into(),
            LeafRuns::Packed(packed) => Cow::Owned(packed.runs().collect()),
        }
    }

    /// Visits the name and length of each live run, for as long as `visit` returns true.
    #[inline]
    pub fn visit_live_while(&self, mut visit: impl FnMut(Name, u64) -> bool) {
        match &self.runs {
            LeafRuns::Open(runs) => runs.iter().all(|run| !run.is_live() || visit(run.name, run.len)),
            LeafRuns::Packed(packed) => packed.live_runs().all(|(name, len)| visit(name, len)),
        };
    }

    pub fn first(&self) -> Option<Run> {
        match &self.runs {
            LeafRuns::Open(runs) => runs.first().copied(),
            LeafRuns::Packed(packed) => packed.runs().next(),
        }
    }

    pub fn run_count(&self) -> usize {
        match &self.runs {
            LeafRuns::Open(runs) => runs.len(),
            LeafRuns::Packed(packed) => packed.len(),
        }
    }

    /// Whether some run that has a key or a delete is `wanted`.
    #[inline]
    pub fn any_unsettled(&self, mut wanted: impl FnMut(&Run) -> bool) -> bool {
        match &self.runs {
            LeafRuns::Open(runs) => runs.iter().any(wanted),
            LeafRuns::Packed(packed) => !packed.is_settled() && packed.runs().any(|run| wanted(&run)),
        }
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        matches!(self.runs, LeafRuns::Open(_))
    }

    /// One of its runs, if they are unpacked.
    #[inline]
    pub fn open_run(&self, index: usize) -> Option<&Run> {
        if let LeafRuns::Open(runs) = &self.runs { runs.get(index) } else { None }
    }

    #[inline]
    pub fn open_runs(&mut self) -> &mut Vec<Run> {
        let LeafRuns::Open(runs) = &mut self.runs else { unreachable!("a leaf is opened before it is changed") };
        runs
    }

    /// Unpacks its runs into `buffer`.
    pub fn open(&mut self, mut buffer: Vec<Run>) {
        if let LeafRuns::Packed(packed) = &self.runs {
            buffer.clear();
            buffer.extend(packed.runs());
            self.runs = LeafRuns::Open(buffer);
        }
    }

    /// Gives back the room that editing needs, and returns the buffer that its runs were in.
    pub fn close(&mut self) -> Option<Vec<Run>> {
        let LeafRuns::Open(runs) = &mut self.runs else { return None };
        let buffer = std::mem::take(runs);
        self.runs = LeafRuns::Packed(PackedRuns::new(&buffer));
        self.text.shrink_to_fit();
        Some(buffer)
    }

    pub fn heap_bytes(&self) -> usize {
        let runs = match &self.runs {
            LeafRuns::Open(runs) => runs.capacity() * size_of::<Run>(),
            LeafRuns::Packed(packed) => packed.heap_bytes(),
        };
        runs + self.text.capacity()
    }
}

/// Cuts runs and their text into leaves' worth, of which there is always at least one.
pub fn cut(
    runs: impl IntoIterator<Item = Run>,
    mut text: &str,
    max_runs: usize,
    max_bytes: usize,
    mut emit: impl FnMut(&[Run], &str),
) {
    let (mut part, mut bytes, ascii) = (Vec::with_capacity(max_runs), 0, text.is_ascii());
    for mut run in runs {
        while run.len > 0 {
            let room = &text[bytes..text.floor_char_boundary(max_bytes)];
            let taken = if ascii { run.live().min(room.len()) } else { utf8::offset(room, run.live()) };
            let chars = if ascii { taken } else { utf8::count(&room[..taken]) };
            let len = if run.is_live() { chars as u64 } else { run.len };
            if len == 0 || part.len() == max_runs {
                emit(&part, &text[..bytes]);
                part.clear();
                (text, bytes) = (&text[bytes..], 0);
            } else {
                let rest = run.split_off(len);
                part.push(run);
                (run, bytes) = (rest, bytes + taken);
            }
        }
    }
    emit(&part, text);
}
