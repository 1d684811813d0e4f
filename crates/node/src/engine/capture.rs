//! Brings a peer back that has followed a revoked operator's council.
//!
//! Its documents have held the thief's checkpoints, so they cannot be synced again. The data is set aside, and the peer fetches
//! the fleet's as if it had lost its disk. Then it makes its own edits anew from the old data, which is never deleted.
//! A crash may come anywhere: before the move the peer hears the news again, and after it a marker file says what is left to do.

use super::Handle;
use crate::disk::{self, BadPages, ScratchDisk};
use crate::folder::{CAPTURED, Folder};
use crate::platform;
use crate::problem::{Code, Problem};
use anyhow::{Result, ensure};
use driftline_protocol::api::{AbandonedCopy, Reply, Request};
use driftline_protocol::identity::Key;
use driftline_protocol::ledger::Standing;
use driftline_protocol::selection::Selection;
use driftline_protocol::{Examination, Folders};
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::runtime;

/// The marker's name until all has been tried.
const PENDING: &str = "pending";
/// Its name from then on, if some edits could not be made.
const INCOMPLETE: &str = "incomplete";
const PAUSE: Duration = Duration::from_millis(250);

/// The peer must be closed.
pub fn set_data_aside(folder: &Folder) -> Result<()> {
    ensure!(!folder.data().is_symlink(), "{} is a link", folder.data().display());
    let mut places = (1..=u32::MAX).map(|number| folder.path().join(format!("{CAPTURED}{number}")));
    let place = places.find(|place| !place.join("data").exists()).expect("some number is free");
    if !place.exists() {
        platform::create_private_folder(&place)?;
    }
    fs::write(place.join(PENDING), "")?;
    [&place, folder.path()].into_iter().try_for_each(disk::sync_folder)?;
    disk::rename(&folder.data(), &place.join("data"))?;
    Ok(disk::sync_folder(folder.path())?)
}

/// Whether any edits of the data that was set aside are yet to be tried.
pub fn is_pending(folder: &Folder) -> bool {
    folder.captured().any(|place| place.join(PENDING).exists())
}

/// What the user should know, for as long as any old data is kept.
pub fn sentence(folder: &Folder) -> Option<String> {
    let place =
        folder.captured().max_by_key(|place| [PENDING, INCOMPLETE].map(|marker| place.join(marker).exists()))?;
    let edits = match [PENDING, INCOMPLETE].map(|marker| place.join(marker).exists()) {
        [true, _] => {
            "it is fetching the fleet's text, and will then make its own edits again; those that followed a shipmate's edit \
             to their document wait until that laptop has brought it, or is removed"
        }
        [_, true] => {
            "some of its own edits could not be made again, so run `driftline bring-home --no-deletes` on its old data"
        }
        _ => "it is back in the fleet with its own saved edits; each shipmate brings its own",
    };
    let place = place.display();
    Some(format!(
        "this peer had followed a revoked operator; {edits}; its old data is in {place}, to delete once all aboard have checked their text"
    ))
}

/// Makes this peer's own edits anew, from all the data that was set aside.
pub struct Homecoming {
    pub engine: Handle,
    pub folder: Folder,
    pub key: Key,
    pub thieves: Vec<Key>,
    pub runtime: runtime::Handle,
}

impl Homecoming {
    /// Blocks until it is done, or the engine stops.
    pub fn run(self) {
        for place in self.folder.captured().filter(|place| place.join(PENDING).exists()) {
            if let Err(error) = self.bring_home(&place) {
                tracing::warn!("the edits in {} wait for the next start: {error:#}", place.display());
            }
        }
        if !is_pending(&self.folder) {
            let _or_the_next_start_finds_that = self.runtime.block_on(self.engine.request(Request::EndBringingHome));
        }
    }

    fn bring_home(&self, place: &Path) -> Result<()> {
        while !self.has_the_fleets_ledger()? {
            std::thread::sleep(PAUSE);
        }
        let disk = ScratchDisk::open_without(&place.join("data"), &BadPages::default())?;
        let (mut examination, mut is_complete) = (Examination::of(Box::new(disk))?, true);
        is_complete &= examination.has_a_ledger();
        let (mut waiting, mut borrowed) = (Vec::new(), BTreeSet::new());
        for copy in examination.own_copies(self.key, &self.thieves) {
            is_complete &= copy.map(|copy| waiting.push(copy)).is_ok();
        }
        // Every document gets its try in each round, since a shipmate may be waiting for any of them.
        while !waiting.is_empty() {
            let began = Instant::now();
            for copy in std::mem::take(&mut waiting) {
                match self.send(&copy, &mut borrowed)? {
                    Some(has_all_come) => is_complete &= has_all_come,
                    None => waiting.push(copy),
                }
            }
            // The wait for a shipmate can last for days.
            std::thread::sleep(PAUSE.max(began.elapsed() * 4));
        }
        if !borrowed.is_empty() {
            self.choose_folders(|chosen| chosen - &borrowed)?;
        }
        tracing::info!(is_complete, "this peer has made its edits again");
        match is_complete {
            true => fs::remove_file(place.join(PENDING))?,
            false => disk::rename(&place.join(PENDING), &place.join(INCOMPLETE))?,
        }
        Ok(())
    }

    fn has_the_fleets_ledger(&self) -> Result<bool, Problem> {
        let thieves = self.thieves.clone();
        let answer = self.runtime.block_on(self.engine.glance(move |node| {
            let roster = node.ledger()?.roster();
            Ok(thieves.iter().all(|key| roster.by_key(key).is_some_and(|it| it.standing == Standing::Revoked)))
        }));
        answer.or_else(|problem| if problem.code == Code::Stopping { Err(problem) } else { Ok(false) })
    }

    /// Says whether all its edits were made, or None if it must be sent again. A folder that this peer had dropped is `borrowed`.
    fn send(&self, copy: &AbandonedCopy, borrowed: &mut BTreeSet<String>) -> Result<Option<bool>, Problem> {
        match self.runtime.block_on(self.engine.request(Request::BringHome(copy.clone().into()))) {
            Ok(Reply::BroughtHome(_, edits)) => Ok(Some(edits.iter().all(|edit| !edit.is_held_back))),
            Ok(other) => unreachable!("a copy was answered with {other:?}"),
            Err(problem) => match problem.code {
                Code::Stopping => Err(problem),
                Code::Joining | Code::Busy | Code::DiskFull | Code::DiskFailed => Ok(None),
                Code::NotHeld if self.choose_folders(|chosen| chosen | &[copy.folder()].into())? => {
                    borrowed.insert(copy.folder());
                    Ok(None)
                }
                _ => Ok(Some(false)),
            },
        }
    }

    /// Until the next start, which reads the settings again. Returns whether that changed the choice.
    fn choose_folders(&self, change: impl Fn(&BTreeSet<String>) -> BTreeSet<String>) -> Result<bool, Problem> {
        let old = self.runtime.block_on(self.engine.glance(|node| Ok(Folders(&node.peer).chosen().clone())))?;
        let new = old.folders().map(|it| Selection::of_folders(change(it))).filter(|new| *new != old);
        new.map_or(Ok(false), |new| {
            self.runtime.block_on(self.engine.request(Request::ChooseFolders(new))).map(|_| true)
        })
    }
}
