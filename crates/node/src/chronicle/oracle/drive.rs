//! A folder in memory, whose calls fail on request, and which a power cut takes back to what was synced.

use crate::chronicle::frames;
use crate::chronicle::intake;
use crate::chronicle::record::{DocKey, Record};
use crate::files::{File, Folder};
use driftline_protocol::codec::unpack;
use rand::{Rng, rngs::SmallRng};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    synced: Vec<u8>,
    /// No read that covers this byte succeeds, until it is written again.
    bad: Option<usize>,
}

#[derive(Clone, Default)]
pub struct State {
    files: Vec<Contents>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// After so many more calls, all but reads fail.
    pub calls_left: Option<u32>,
    pub free_bytes: Option<u64>,
    /// A call, the power or a byte has.
    pub has_failed: bool,
    /// A write over older bytes has failed on a full disk, where an erasure must move frames in place.
    pub has_torn_a_frame: bool,
    pub most_shelved_bytes: u64,
    /// The most that one write has added to those.
    pub largest_shelving_bytes: u64,
}

impl State {
    /// Of the files whose names begin so.
    pub fn bytes(&self, prefix: &str) -> Vec<u8> {
        let files = self.names.iter().filter(|(name, _)| name.starts_with(prefix));
        files.flat_map(|(_, &file)| self.files[file].bytes.iter().copied()).collect()
    }

    pub fn shelved_bytes(&self) -> u64 {
        let shelves = self.names.iter().filter(|(name, _)| name.starts_with("shelf-"));
        shelves.map(|(_, &file)| self.files[file].bytes.len() as u64).sum()
    }

    /// Some of what was appended since the last sync may have reached the disk.
    pub fn cut_the_power(&mut self, rng: &mut SmallRng) {
        self.has_failed = true;
        if rng.random() {
            self.names.clone_from(&self.synced_names);
        }
        self.synced_names.clone_from(&self.names);
        for Contents { bytes, synced, .. } in &mut self.files {
            match bytes.starts_with(synced) {
                true => bytes.truncate(rng.random_range(synced.len()..=bytes.len())),
                false => bytes.clone_from(synced),
            }
            synced.clone_from(bytes);
        }
    }

    pub fn damage(&mut self, rng: &mut SmallRng) {
        self.has_failed = true;
        for &file in self.names.values() {
            let file = &mut self.files[file];
            let at = rng.random_range(0..=file.bytes.len());
            match rng.random_range(0..4) {
                0 => file.bytes.truncate(at),
                1 => file.bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 0x80),
                2 if at < file.bytes.len() => file.bad = Some(at),
                _ => continue,
            }
            file.synced.clone_from(&file.bytes);
        }
    }
}

#[derive(Clone, Default)]
pub struct Drive(Arc<Mutex<State>>);

impl Drive {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// What all the files say. Compressed bytes would hide some characters, and spell others by chance.
    pub fn unpacked(&self) -> Vec<u8> {
        let shelved = self.frames("shelf").into_iter().flat_map(|(_, it)| zstd::decode_all(&it[8..]).unwrap());
        let records = self.frames("intake").into_iter().filter(|(key, _)| *key != 0);
        let packed = Vec::from_iter(records.flat_map(|(_, it)| unpack(it.into()).unwrap().into_owned()));
        shelved.chain(packed).chain(self.state().bytes("intake")).collect()
    }

    /// The sound ones of the files whose names begin so.
    pub fn frames(&self, prefix: &str) -> Vec<(DocKey, Vec<u8>)> {
        let (mut all, names) = (Vec::new(), self.state().names.clone());
        for (_, &file) in names.iter().filter(|(name, _)| name.starts_with(prefix) && *name != "intake.new") {
            let file = Opened(self.clone(), file);
            frames::scan(&file, file.bytes().unwrap(), |key, _, contents| all.push((key, contents.to_vec()))).unwrap();
        }
        all
    }

    /// Those of one document in such frames, oldest first.
    pub fn records(&self, prefix: &str, key: DocKey) -> Vec<Record> {
        let decode = |(_, contents): (_, Vec<u8>)| match prefix {
            "intake" => intake::decode(&contents).unwrap().parts().to_vec(),
            _ => postcard::from_bytes(&zstd::decode_all(&contents[8..]).unwrap()).unwrap(),
        };
        // A shelving that has failed can leave the batch that is still in the intake.
        let head = self.frames("intake").into_iter().find(|(of, _)| *of == 0);
        let batch = head.map(|(_, it)| postcard::from_bytes::<u64>(&it).unwrap().to_le_bytes());
        self.frames(prefix)
            .into_iter()
            .filter(|(of, it)| *of == key && batch.is_none_or(|batch| !it.starts_with(&batch)))
            .flat_map(decode)
            .collect()
    }

    fn call(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        state.has_failed |= state.calls_left == Some(0);
        if let Some(left) = &mut state.calls_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Other)?;
        }
        Ok(state)
    }
}

impl Folder for Drive {
    fn open(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        Ok(self.call()?.names.get(name).map(|&file| Box::new(Opened(self.clone(), file)) as _))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let state = &mut *self.call()?;
        state.names.insert(name.into(), state.files.len());
        state.files.push(Contents::default());
        Ok(Box::new(Opened(self.clone(), state.files.len() - 1)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let names = &mut self.call()?.names;
        let file = names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        names.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.call()?.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.call().map(|mut state| state.synced_names = state.names.clone())
    }

    fn free_bytes(&self) -> Option<u64> {
        self.state().free_bytes
    }
}

struct Opened(Drive, usize);

impl File for Opened {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.0.state().files[self.1].bytes.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let (file, range) = (&self.0.state().files[self.1], offset as usize..offset as usize + out.len());
        let bytes = file.bytes.get(range.clone()).filter(|_| file.bad.is_none_or(|bad| !range.contains(&bad)));
        bytes.map(|bytes| out.copy_from_slice(bytes)).ok_or(io::ErrorKind::Other.into())
    }

    /// One that fails is torn.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let done = self.0.call().map(drop);
        let state = &mut *self.0.state();
        let before = state.shelved_bytes();
        let (file, len) = (&mut state.files[self.1], bytes.len() >> usize::from(done.is_err()));
        let range = offset as usize..offset as usize + len;
        state.has_torn_a_frame |= done.is_err() && range.start < file.bytes.len() && state.free_bytes.is_some();
        file.bytes.resize(file.bytes.len().max(range.end), 0);
        file.bad.take_if(|bad| range.contains(bad));
        file.bytes[range].copy_from_slice(&bytes[..len]);
        state.most_shelved_bytes = state.most_shelved_bytes.max(state.shelved_bytes());
        state.largest_shelving_bytes = state.largest_shelving_bytes.max(state.shelved_bytes() - before);
        done
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.0.call().map(|mut state| state.files[self.1].bytes.resize(bytes as usize, 0))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.call().map(|mut state| state.files[self.1].synced = state.files[self.1].bytes.clone())
    }
}
