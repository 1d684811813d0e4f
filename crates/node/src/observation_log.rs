//! What `run --witness FILE` writes down, so that a checker can judge a peer from outside.
//!
//! Each entry is its length as a little-endian `u32`, then Unix microseconds and an [`ObservationRecord`] in postcard. The format
//! is only good between programs of one build. An entry is in the file before anything that follows from it leaves the
//! peer. An observation is there even before its commit, because a peer may be killed between the two.

use crate::since_1970;
use driftline_protocol::api::{Observation, State};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::{Ledger, Member};
use driftline_text::StreamId;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

#[derive(Debug, Serialize, Deserialize)]
pub enum ObservationRecord {
    Observation(Observation),
    /// Whenever its state changes, or it reads a newer epoch. Each member comes with when it was last admitted.
    Standing {
        state: State,
        epoch: Option<(u64, Vec<(String, Index)>)>,
    },
    /// Whenever it reads that another checkpoint is stable.
    Stable(Index),
    /// If the reader has begun the file with this, cuts leave out all earlier streams. An old fleet's would take megabytes each.
    CutsFrom(StreamId),
}

impl ObservationRecord {
    pub(crate) fn standing(state: State, ledger: Option<&Ledger>) -> ObservationRecord {
        let admission = |member: &Member| (member.profile.name.clone(), member.admitted);
        let epoch = ledger.map(|ledger| (ledger.epoch(), ledger.roster().members().map(admission).collect()));
        ObservationRecord::Standing { state, epoch }
    }
}

#[derive(Clone)]
pub struct Writer {
    file: Arc<File>,
    cuts_from: StreamId,
}

impl Writer {
    pub fn open(path: &Path) -> io::Result<Writer> {
        let (file, mut start) = (File::options().create(true).read(true).append(true).open(path)?, Vec::new());
        (&file).take(32).read_to_end(&mut start)?;
        let cuts_from = match start.get(4..).map(postcard::from_bytes) {
            Some(Ok((0u64.., ObservationRecord::CutsFrom(stream)))) => stream,
            _ => StreamId(0),
        };
        Ok(Writer { file: file.into(), cuts_from })
    }

    pub fn observe(&self, observation: &Observation) {
        if matches!(observation, Observation::Looked { .. }) {
            return;
        }
        let mut observation = observation.clone();
        if let Observation::Acknowledged { cut, .. } | Observation::MayDiscard { cut, .. } = &mut observation {
            *cut = cut.within(&(self.cuts_from..=StreamId(u64::MAX))).into();
        }
        self.write(&ObservationRecord::Observation(observation));
    }

    /// A gap would mislead the checker, so a peer that cannot write stops.
    pub fn write(&self, record: &ObservationRecord) {
        let entry = postcard::to_allocvec(&(since_1970().as_micros() as u64, record)).expect("it is plain data");
        let framed = [&(entry.len() as u32).to_le_bytes()[..], &entry].concat();
        (&*self.file).write_all(&framed).expect("the observation file can be written");
    }
}

/// Follows an observation file as it grows.
pub struct Reader {
    file: File,
    /// The start of an entry that is not all there yet.
    unread: Vec<u8>,
    /// How many bytes the entries read so far take.
    pub position: u64,
}

impl Reader {
    /// Empties the file. See [`ObservationRecord::CutsFrom`].
    pub fn create(path: &Path, cuts_from: StreamId) -> io::Result<Reader> {
        File::create(path)?;
        Writer::open(path)?.write(&ObservationRecord::CutsFrom(cuts_from));
        Reader::resume(path, 0)
    }

    /// Goes on from the `position` of an earlier reader.
    pub fn resume(path: &Path, position: u64) -> io::Result<Reader> {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(position))?;
        Ok(Reader { file, unread: Vec::new(), position })
    }

    /// The entries since the last call.
    pub fn read(&mut self) -> anyhow::Result<Vec<(u64, ObservationRecord)>> {
        self.file.read_to_end(&mut self.unread)?;
        let (mut entries, mut rest) = (Vec::new(), &self.unread[..]);
        while let Some((len, after)) = rest.split_first_chunk()
            && let Some((entry, after)) = after.split_at_checked(u32::from_le_bytes(*len) as usize)
        {
            entries.push(postcard::from_bytes(entry)?);
            rest = after;
        }
        self.position += (self.unread.len() - rest.len()) as u64;
        self.unread = rest.to_vec();
        Ok(entries)
    }
}
