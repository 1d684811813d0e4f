//! Attachments for a site that has no link. Its parcels enclose the previews of new files, and whatever it has asked for.
//!
//! An enclosure is only bytes, and is stored under their hash. So one that is lost, late or repeated does no harm.

use super::{Attachments, disk_problem};
use crate::Blob;
use crate::catalog::{Catalog, Changes, TABLE};
use crate::keeper::Owed;
use driftline_node::problem::Problem;
use driftline_protocol::api::{Enclosure, Enclosures};
use driftline_protocol::awaited_by;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// For one pack, which is made in memory. The rest goes once that has been answered, and a larger file never does.
const MOST_BYTES: u64 = 64 << 20;
/// A pack waits so long for bytes that a neighbour is just sending.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// What a pack lacks of attachments.
#[derive(Default)]
pub struct LeftBehind {
    /// How many files it brings news of, without their bytes, since the site has not asked for them.
    pub unasked: usize,
    /// How many the site has asked for, and a later pack may have.
    pub for_later: usize,
    /// How many the site has asked for that no pack can hold.
    pub too_large: usize,
    /// How many the site has asked for that this peer does not have.
    pub lacking: usize,
}

impl Attachments {
    /// What a pack for that site is to have besides text.
    pub async fn enclosures_for(&self, site: &str) -> Result<(Enclosures, LeftBehind), Problem> {
        self.refresh().await?;
        let _or_with_the_next_pack = self.tell_of_replacement().await;
        let site = site.to_owned();
        let look = self.0.engine.inspect(move |node| {
            let roster = node.peer.ledger().into_iter().flat_map(|it| it.roster().iter());
            let its_peers = BTreeSet::from_iter(roster.filter(|it| it.was_ever_at(&site)).map(|it| it.id));
            Ok((Arc::new(awaited_by(&mut node.peer, &site, TABLE)), its_peers))
        });
        let (awaited, its_peers) = look.await?;
        let asked = awaited.clone();
        self.tell_of_copies(self.step(move |state| state.keeper.copies_to_tell(&asked, &its_peers)).await).await;
        let until = Instant::now() + LONGEST_WAIT;
        let (Owed { blobs, lacking, unasked, .. }, wishes) = loop {
            let awaited = awaited.clone();
            let choice =
                self.step(move |state| (state.keeper.owed_to(&awaited), state.keeper.wishes(&awaited.wishes))).await;
            if !choice.0.is_more_coming || Instant::now() >= until {
                break choice;
            }
            sleep(LONGEST_WAIT / 25).await;
        };
        let (mut enclosed, mut room) = (Vec::new(), MOST_BYTES);
        let mut left = LeftBehind { unasked, lacking, ..LeftBehind::default() };
        let owed = blobs.iter().map(|blob| blob.enclosure_name()).collect();
        for blob in blobs {
            // One that is damaged here must not hold up the text.
            if let Some(rest) = room.checked_sub(blob.size())
                && let Ok(bytes) = self.read(blob, 0..blob.ranges()).await
            {
                enclosed.push(Enclosure { name: blob.enclosure_name(), bytes: bytes.into() });
                room = rest;
            } else if blob.size() > MOST_BYTES {
                left.too_large += 1;
            } else {
                left.for_later += 1;
            }
        }
        Ok((Enclosures { enclosed, owed, wishes }, left))
    }

    /// Stores what a parcel has enclosed, and returns how much of that was new. Its entries may come in another.
    pub async fn take_enclosures(&self, enclosed: &[Arc<[u8]>]) -> Result<usize, Problem> {
        // The parcel may have brought errands.
        let (_or_at_the_next_look, mut new, mut come) = (self.refresh().await, 0, Vec::new());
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
        self.tell_of_copies(come).await;
        Ok(new)
    }

    async fn tell_of_copies(&self, blobs: Vec<Blob>) {
        if !blobs.is_empty()
            && let Ok(replacements) = self.look(|state, it| Ok(state.keeper.replacements_of(it.stamp.by))).await
        {
            let plan = move |changes: &mut Changes, _: &Catalog| {
                blobs.into_iter().for_each(|blob| changes.note_copy(blob, replacements));
                Ok(())
            };
            let _or_its_sender_goes_on_warning = self.change(false, plan).await;
        }
    }
}
