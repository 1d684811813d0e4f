//! A copy of a folder no longer notes where its ledger ended when it was first started.

use crate::identity::Instance;
use crate::store::{Kind, OldStore};

type Position = (u64, u64);

pub fn convert(old: &mut OldStore) {
    old.rewrite_slot(
        Kind::Council.slot(3),
        |(storage_id, instance, _, is_new): (u64, Instance, Option<Position>, bool)| [(storage_id, instance, is_new)],
    );
}
