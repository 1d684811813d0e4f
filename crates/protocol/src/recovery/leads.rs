//! Giving up a [lead](crate::documents::lead), because something in it has died or its originals do not come.
//!
//! It becomes the document's old copy, and the changes that waited on it are stranded. Usually a neighbour has the
//! originals and those changes too, and they are let go. Otherwise they are issued again without the lead's text, which
//! may yet come from a peer that is away. So they are loose, as after damage.

use crate::api::Observation;
use crate::change::{Change, DocId, Index};
use crate::documents::lead::{Lead, tips};
use crate::documents::leading;
use crate::documents::{Documents, stranded};
use crate::env::{DocEvent, Env};
use crate::identity::PeerId;
use crate::ledger::{Ledger, Standing};
use crate::time::Time;
use driftline_text::{Span, Version};

/// More changes than this take too long to put on a lead whenever its view is made.
const MOST_WAITING: usize = 200_000;

/// Comes first in a reading of the ledger. A lead also goes if a change dies in the journal beneath it.
pub fn give_up_doomed_leads(env: &mut Env, documents: &mut Documents, ledger: &Ledger) {
    for doc in documents.leads.docs() {
        documents.leads.get_mut(doc).expect("it was listed").waiting.note_cut(&ledger.newest().cut);
        if documents.leads.get(doc).is_some_and(|lead| is_doomed(documents, ledger, doc, lead)) {
            give_up_lead(env, documents, doc);
        }
    }
}

fn is_doomed(documents: &Documents, ledger: &Ledger, doc: DocId, lead: &Lead) -> bool {
    let (progress, stable, newest) = (&documents.progress, documents.stability.stable(), ledger.newest());
    let me = documents.me().and_then(|me| ledger.roster().get(me));
    let was_removed = me.is_none_or(|me| !me.is_member() || me.admitted > progress.admitted());
    let dies =
        |basis: Index, ids: Span| basis < stable || ledger.standing_of(ids.start.stream) == Some(Standing::Revoked);
    let is_claimed = ledger.claims_after(progress.read()).any(|(_, claim)| {
        claim.given_up.as_deref() == Some(&**documents.name(doc))
            || claim.ids.overlaps(&lead.net.ids)
            || claim.ids.overlaps(lead.waiting.have())
    });
    was_removed
        || is_claimed
        || leading::level(documents, lead).index < stable
        || !progress.write_offs(progress.read(), newest.index).is_empty()
        || tips(&lead.net.ids).any(|tip| !newest.cut.contains(tip) && dies(lead.net.basis, tip.into()))
        || lead.waiting.uncut().any(|(basis, ids)| ids.spans().any(|ids| dies(basis, ids)))
}

/// Gives up the leads whose originals have stopped coming. Returns when to look again.
///
/// One waits long for a member that `is_away`, as on a ship whose link has dropped, unless it keeps edits from showing
/// here or `is_in_the_way` of a neighbour.
pub fn give_up_stalled_leads(
    env: &mut Env,
    documents: &mut Documents,
    is_away: impl Fn(PeerId) -> bool,
    is_in_the_way: impl Fn(&Documents, DocId) -> bool,
) -> Time {
    let ([short, long], mut next) = (env.thresholds.lead_patience, Time::NEVER);
    for doc in documents.leads.docs() {
        let lead = documents.leads.get(doc).expect("it was listed");
        let (quiet, does_no_harm) = (env.now - lead.progress_at, || {
            lead.hidden.is_empty()
                && lead.changes <= MOST_WAITING
                && !leading::is_overtaken(documents, doc)
                && !is_in_the_way(documents, doc)
        });
        let is_awaited = || lead.is_backed() || lead.missing.iter().any(|tip| is_away(PeerId::author_of(tip.stream)));
        if quiet < short {
            next = next.min(lead.progress_at + short);
        } else if quiet < long && is_awaited() && does_no_harm() {
            next = next.min(env.now + short);
        } else {
            env.counts.bump("lead stalled");
            give_up_lead(env, documents, doc);
        }
    }
    next
}

/// Does nothing unless the document has one.
pub(super) fn give_up_lead(env: &mut Env, documents: &mut Documents, doc: DocId) {
    if documents.leads.get(doc).is_none() {
        return;
    }
    env.counts.bump("lead given up");
    let (copy, provenance) = (documents.leads.copy(&mut env.store, doc), leading::as_old_copy(documents, doc));
    let mut changes = stranded::changes(&mut env.store, doc);
    changes.retain(|change| !documents.holds(doc, change.span()));
    let ids: Version = changes.iter().map(Change::span).collect();
    documents.leads.remove(&mut env.store, doc);
    documents.stranded.save(env, doc, &copy, &changes, provenance);
    documents.streams.abandon(&ids);
    env.effects.observe(|| Observation::Withdrawn { doc: documents.name(doc).clone(), ids });
    env.effects.raise(DocEvent::Lead(doc));
    env.effects.raise(DocEvent::Retracted);
}
