//! A document that had been given up went on under its name, and noted where in the ledger its text began. That text is now
//! another document's: the successor that [`Closings`](crate::ledger::Closings) works out from the same entry.

use crate::change::Index;
use crate::naming::successor_at;
use crate::reports::Stubs;
use crate::store::{Kind, OldStore};
use crate::time::Wall;
use std::collections::BTreeSet;

type Base = (Index, Option<Index>, Index, Index, u64, u64, u64);
type Rest = (bool, bool, Wall);

pub fn convert(old: &mut OldStore) {
    let mut successors = BTreeSet::new();
    old.rewrite(Kind::Metadata, |_, (name, base, given_up, rest): (String, Base, Index, Rest)| {
        successors.extend((given_up > Index(0)).then(|| (name.clone(), given_up)));
        [(if given_up == Index(0) { name } else { successor_at(&name, given_up) }, base, rest)]
    });
    successors.iter().for_each(|(name, at)| Stubs::pass_on(&mut old.store, name, &successor_at(name, *at)));
}
