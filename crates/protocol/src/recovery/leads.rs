//! Giving up a [lead](crate::documents::lead), because something in it has died or its originals do not come.
//!
//! It becomes the document's old copy, and the changes that waited on it are stranded. Usually a neighbour has the
//! originals and those changes too, and they are let go. Otherwise they are issued again without the lead's text, which
//! may yet come from a peer that is away. So they are loose, as after damage, and every insert is reported as moved.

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
const LOOKS_IN_A_WAIT: u32 = 8;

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

/// What a peer can see of the fleet that says whether the originals of a lead may yet come.
pub struct Outlook<A, W> {
    /// Some neighbour is still sending a backlog.
    pub is_catching_up: bool,
    /// Whether a peer is a member that is out of contact.
    pub is_away: A,
    /// Whether changes wait on a document's lead that some neighbour cannot take.
    pub is_in_the_way: W,
}

/// Gives up the leads that have long had no reason to stay. Returns when to look again.
///
/// One reason is that originals are coming, of any lead. The other is that their authors are away, as on a ship whose link
/// has dropped. That holds only while the lead keeps no edit from a neighbour. Neither holds while it hides one here.
pub fn give_up_stalled_leads(
    env: &mut Env,
    documents: &mut Documents,
    outlook: Outlook<impl Fn(PeerId) -> bool, impl Fn(&Documents, DocId) -> bool>,
) -> Time {
    let [short, long] = env.thresholds.lead_patience;
    let Some(progress_at) = documents.leads.iter().map(|(_, lead)| lead.progress_at).max() else { return Time::NEVER };
    for doc in documents.leads.docs() {
        let lead = documents.leads.get(doc).expect("it was listed");
        let keeps_up = leading::keeps_up(documents, doc);
        let does_no_harm = lead.changes <= MOST_WAITING && !(outlook.is_in_the_way)(documents, doc);
        let is_awaited = lead.missing.iter().any(|tip| (outlook.is_away)(PeerId::author_of(tip.stream)));
        let has_reason = outlook.is_catching_up || (does_no_harm && (is_awaited || lead.is_backed()));
        let lead = documents.leads.get_mut(doc).expect("it was listed");
        if keeps_up {
            lead.justified_at = if has_reason { env.now } else { lead.justified_at.max(progress_at) };
        }
        if env.now - lead.justified_at >= short || env.now - progress_at >= long {
            env.counts.bump("lead stalled");
            let ids = lead.net.ids.clone();
            documents.leads.stalled.entry(doc).or_default().merge(&ids);
            give_up_lead(env, documents, doc);
        }
    }
    env.now + short / LOOKS_IN_A_WAIT
}

/// Does nothing unless the document has one.
pub(super) fn give_up_lead(env: &mut Env, documents: &mut Documents, doc: DocId) {
    if documents.leads.get(doc).is_none() {
        return;
    }
    env.counts.bump("lead given up");
    let (copy, mut provenance) = (documents.leads.copy(&mut env.store, doc), leading::as_old_copy(documents, doc));
    if documents.previews.get(doc).is_some() {
        // That finds out which changes the preview hides. The old copy must go on showing those.
        documents.fleet_copy(env, doc);
    }
    let mut changes = stranded::changes(&mut env.store, doc);
    let is_safe = |ids| documents.holds(doc, ids) && !documents.previews.hides(doc, ids);
    // One that the lead hid was never shown, so nothing here rests on it, and its author still has it.
    changes.retain(|change| !is_safe(change.span()) && !provenance.left_out.touches(change.span()));
    // The lead's authors have their own changes, and what those delete. So they count as part of it.
    let authors = Vec::from_iter(provenance.lead.streams().iter().map(|&stream| PeerId::author_of(stream)));
    let is_theirs = |ids: Span| authors.contains(&PeerId::author_of(ids.start.stream)) && !documents.is_ours(ids);
    let theirs = changes.extract_if(.., |change| is_theirs(change.span()) && !documents.holds(doc, change.span()));
    provenance.lead.extend(theirs.map(|change| change.span()));

    provenance.seen = changes.iter().map(Change::span).collect();
    let ids: Version = changes.iter().map(Change::span).filter(|&ids| !documents.holds(doc, ids)).collect();
    documents.leads.remove(&mut env.store, doc);
    documents.stranded.save(env, doc, &copy, &changes, provenance);
    documents.streams.abandon(&ids);
    env.effects.observe(|| Observation::Withdrawn { doc: documents.name(doc).clone(), ids });
    env.effects.raise(DocEvent::Lead(doc));
    env.effects.raise(DocEvent::Retracted);
}
