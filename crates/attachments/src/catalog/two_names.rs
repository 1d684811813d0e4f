//! A folder that two people rename while apart. Its documents take one of the new names, so its files must end there too.

use super::moves::Move;
use super::{Catalog, Changes};

impl Catalog {
    /// Each such pair of renames in both orders, until they are stable. By then the documents' names have long been settled.
    pub(super) fn crossed_renames(&self) -> impl Iterator<Item = [&Move; 2]> {
        let of_folders = self.moves.values().flat_map(|all| all.by_source()).filter(|it| it[0].family.is_none());
        let pairs =
            of_folders.flat_map(|all| all.iter().flat_map(move |one| all.iter().map(move |other| [one, other])));
        let have_crossed = |[one, other]: &[&Move; 2]| !one.seen.has(other) && !other.seen.has(one);
        let are_apart = |[one, other]: &[&Move; 2]| !one.to.starts_with(&other.to) && !other.to.starts_with(&one.to);
        pairs.filter(|it| !(it[0].is_stable && it[1].is_stable)).filter(have_crossed).filter(are_apart)
    }

    /// Whether [`Changes::join_crossed_renames`] needs the documents' names.
    pub fn has_crossed_renames(&self) -> bool {
        self.crossed_renames().next().is_some()
    }
}

impl Changes<'_> {
    /// Notes a rename from the name that none of the `documents` has taken to the one that they have. The files then
    /// [follow](Changes::follow_moves) as strays. One peer is enough.
    pub fn join_crossed_renames(&mut self, documents: &[impl AsRef<str>]) {
        let has_documents = |it: &Move| documents.iter().any(|name| name.as_ref().starts_with(&it.to));
        for [lost, won] in self.catalog.crossed_renames() {
            let joins = |it: &&Move| (&it.from, &it.to) == (&lost.to, &won.to) && it.seen.has(lost) && it.seen.has(won);
            if has_documents(won) && !has_documents(lost) && !self.catalog.moves_around(&lost.to).iter().any(joins) {
                self.note_move([lost.to.clone(), won.to.clone()], None);
            }
        }
    }
}
