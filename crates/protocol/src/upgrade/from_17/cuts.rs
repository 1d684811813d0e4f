//! A stored cut is now coded against the archive. A converted one spells out every stream, and is short once it is next saved.

use crate::archive::StoredCut;
use crate::change::Index;
use crate::codec::decode_version;
use crate::store::{Kind, OldStore, encode};
use driftline_text::Version;

type Checkpoint = (Index, Version);

/// The council's slots from here up have the cuts of waiting checkpoints.
const FIRST_WAITING_CUT: u32 = 1 << 31;

pub fn convert(old: &mut OldStore) {
    let stored = |(index, cut): Checkpoint| (index, StoredCut::alone(&cut));
    for held_or_purged in [0, 1] {
        old.rewrite_slot(Kind::Progress.slot(held_or_purged), |checkpoint| [stored(checkpoint)]);
    }
    old.rewrite(Kind::Cut, |_, checkpoint| [stored(checkpoint)]);
    old.rewrite(Kind::Preview, |_, (at, since, text): (Checkpoint, Index, Vec<u8>)| [(stored(at), since, text)]);

    let store = &mut old.store;
    for number in store.numbers(Kind::Council).into_iter().filter(|&number| number >= FIRST_WAITING_CUT) {
        let slot = Kind::Council.slot(number);
        // One that is damaged stays so, for the start to find.
        if let Ok(Some(Ok(cut))) = store.try_read(slot).map(|it| it.map(|it| decode_version(&it, &Version::default())))
        {
            store.rearrange(slot, encode(&StoredCut::alone(&cut)));
        }
    }
    // These only let a transfer go on, and its bytes are no longer the same.
    for kind in [Kind::CutLog, Kind::Kept] {
        store.numbers(kind).into_iter().for_each(|number| store.delete(kind.slot(number)));
    }
}
