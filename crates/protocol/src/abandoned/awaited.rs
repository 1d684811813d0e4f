//! Ending a wait for a shipmate that has nothing more to bring.
//!
//! Its disk may be lost, damaged or older than what the others saw. So one who waits names the stream in the
//! [notes](crate::retyped), and that stream's author answers there as soon as it is in the fleet with no edits left to make.

use super::twice::mark_own_copies;
use crate::api::Revision;
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::identity::PeerId;
use crate::recovery::Recovery;
use crate::retyped::Retyped;
use crate::seals::Editor;

pub struct Awaited {
    /// The driver has edits of this peer that it is yet to bring home.
    pub is_bringing_home: bool,
    answered: Option<(DocId, Revision)>,
}

impl Awaited {
    pub fn new(is_bringing_home: bool) -> Awaited {
        Awaited { is_bringing_home, answered: None }
    }

    /// For a member that may write, which also marks what it has [brought twice](super::twice).
    /// It costs nothing unless the `notes` have changed.
    pub fn answer(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        recovery: &mut Recovery,
        notes: DocId,
        me: PeerId,
    ) {
        let state = (notes, documents.catalog[notes].revision);
        if self.is_bringing_home || self.answered == Some(state) || !documents.is_current(notes) {
            return;
        }
        let _or_the_next_note_has_it_tried_again = Retyped::read(env, documents, notes, "").and_then(|mut retyped| {
            retyped.end_awaited(me);
            let marked = mark_own_copies(&mut Editor { env, documents, recovery }, &mut retyped, me);
            retyped.save(env, documents, recovery).and(marked)
        });
        self.answered = Some((notes, documents.catalog[notes].revision));
    }
}
