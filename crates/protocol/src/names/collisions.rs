//! What people who were apart have done to names, and someone should look at. Any new line for the document settles it.

use super::entry::State;
use super::state::Names;
use super::trash;
use crate::api::{Collided, Collision, Deed};
use crate::documents::{Documents, Presence};
use crate::env::Env;

/// The same on every peer that has the same edits.
pub fn list(env: &mut Env, documents: &mut Documents, names: &mut Names) -> Vec<Collision> {
    let edited = trash::edited(env, documents, names).into_iter();
    let mut all = Vec::from_iter(edited.map(|doc| (documents.identity(doc), Collided::EditedInTrash)));
    let is_known = |identity: &str| match documents.presence_of(identity) {
        Presence::NotHeld => true,
        Presence::Arriving | Presence::Damaged | Presence::Here => documents.catalog.has(identity),
    };
    let live = names.table.places.iter().filter(|(_, place)| place.state() == State::Live);
    for (identity, place) in live.filter(|(identity, _)| is_known(identity)) {
        if place.entries.iter().any(|(_, entry)| entry.state != State::Live) {
            all.push((identity, Collided::TrashedAndKept));
        } else if place.entries.iter().any(|(_, entry)| entry.name != place.wanted) {
            all.push((identity, Collided::RenamedTwice));
        }
        if place.name != place.wanted {
            all.push((identity, Collided::SameName));
        }
    }
    let collisions = all.into_iter().filter_map(|(identity, what)| {
        let place = names.place(identity)?;
        let deeds = place.entries.iter().map(|(_, entry)| Deed {
            by: entry.by,
            at: entry.at,
            name: (entry.state == State::Live).then(|| entry.name.clone()),
            is_for_good: entry.state == State::Emptying,
        });
        Some(Collision { doc: names.known(identity), what, wanted: place.wanted.clone(), deeds: deeds.collect() })
    });
    collisions.filter_map(|it| it.within(names.chosen())).collect()
}
