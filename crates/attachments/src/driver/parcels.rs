//! Attachments for a site that has no link. Its parcels enclose the previews of new files, and whatever it has asked for.
//!
//! An enclosure is only bytes, and is stored under their hash. So one that is lost, late or repeated does no harm.

use super::{Attachments, State, disk_problem};
use crate::Blob;
use crate::catalog::{self, Catalog, Changes, Entry, TABLE};
use crate::store::Note;
use driftline_node::problem::Problem;
use driftline_protocol::api::{Enclosure, Enclosures};
use driftline_protocol::awaited_by;
use std::collections::BTreeSet;
use std::sync::Arc;

/// For one pack, which is made in memory. The rest goes once that has been answered, and a larger file never does.
const MOST_BYTES: u64 = 64 << 20;

fn name_of(blob: Blob) -> u64 {
    u64::from_le_bytes(*blob.hash().as_bytes().first_chunk().expect("a hash is longer"))
}

fn wishes(State { keeper, .. }: &State) -> Vec<u64> {
    let contents = || keeper.catalog().live().values().flat_map(|file| file.entries()).map(|entry| entry.contents);
    let requested = contents().flat_map(|it| it.blobs()).filter(|&it| keeper.store().has_note(it, Note::Requested));
    let wanted = requested.chain(contents().filter_map(|it| it.preview));
    wanted.filter(|&blob| !keeper.store().is_whole(blob)).map(name_of).collect()
}

/// What a pack lacks of attachments.
#[derive(Default)]
pub struct LeftBehind {
    /// How many files it brings news of, without their bytes, since the site has not asked for them.
    pub unasked: usize,
    /// How many the site has asked for, and a later pack may have.
    pub for_later: usize,
    /// How many the site has asked for that no pack can hold.
    pub too_large: usize,
}

impl Attachments {
    /// What a pack for that site is to have besides text.
    pub async fn enclosures_for(&self, site: &str) -> Result<(Enclosures, LeftBehind), Problem> {
        self.refresh().await?;
        let site = site.to_owned();
        let awaited = self.0.engine.inspect(move |node| Ok(awaited_by(&mut node.peer, &site, TABLE))).await?;
        let new =
            awaited.lines.iter().filter_map(|line| Entry::parse(line)).filter(|it| it.state == catalog::State::Live);
        let mut names = BTreeSet::from_iter(new.clone().filter_map(|it| it.contents.preview).map(name_of));
        names.extend(awaited.wishes);
        let unasked = new.map(|it| it.contents.file).filter(|&it| it.size() > 0 && !names.contains(&name_of(it)));
        let mut left = LeftBehind { unasked: BTreeSet::from_iter(unasked).len(), ..LeftBehind::default() };
        let choose = move |state: &mut State| {
            let held = state.keeper.store().blobs().iter().copied().filter(|&it| state.keeper.may_be_needed(it));
            (Vec::from_iter(held.filter(|&it| names.contains(&name_of(it)))), wishes(state))
        };
        let ((mut blobs, wishes), mut enclosed, mut room) = (self.step(choose).await, Vec::new(), MOST_BYTES);
        blobs.sort_by_key(|blob| blob.size());
        for blob in blobs {
            // One that is damaged here must not hold up the text.
            if let Some(rest) = room.checked_sub(blob.size())
                && let Ok(bytes) = self.read(blob, 0..blob.ranges()).await
            {
                enclosed.push(Enclosure { name: name_of(blob), bytes: bytes.into() });
                room = rest;
            } else if blob.size() > MOST_BYTES {
                left.too_large += 1;
            } else {
                left.for_later += 1;
            }
        }
        Ok((Enclosures { enclosed, wishes }, left))
    }

    /// Stores what a parcel has enclosed, and returns how much of that was new. Its entries may come in another.
    pub async fn take_enclosures(&self, enclosed: &[Arc<[u8]>]) -> Result<usize, Problem> {
        let (mut new, mut come) = (0, Vec::new());
        for bytes in enclosed {
            let Some(blob) = Blob::new(blake3::hash(bytes), bytes.len() as u64) else { continue };
            if !self.step(move |state| state.keeper.store().is_whole(blob)).await {
                let mut upload = self.upload(blob.size()).await?;
                upload.write(bytes).await?;
                let uploaded = upload.finish().await?;
                let draft = uploaded.draft.clone();
                self.step(move |state| state.keeper.receive(&draft)).await.map_err(disk_problem)?;
                new += 1;
            }
            come.push(blob);
        }
        if !come.is_empty() {
            let plan = move |changes: &mut Changes, _: &Catalog| {
                come.into_iter().for_each(|blob| changes.note_copy(blob));
                Ok(())
            };
            let _or_its_sender_goes_on_warning = self.change(false, plan).await;
        }
        Ok(new)
    }
}
