//! Bringing back, at an operator's word, the edits that a revocation took out.
//!
//! Only a ship may have had them. So each holder lists what it dropped in the [notes](crate::retyped), without the text, and an
//! operator answers there. [`Homecoming`] then types the text, once however many peers hold it.
//!
//! ```text
//! dropped KEY HOLDER AUTHOR INSERTED DELETED IDENTITY
//! bring-back KEY
//! leave-out KEY
//! ```

use super::homecoming::{Homecoming, is_ready};
use crate::api::{Rejection, Revision, RevokedEdits};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::hidden;
use crate::identity::PeerId;
use crate::naming::{BROUGHT_BACK, Identity, attachments_of, hash_of, is_hidden};
use crate::recovery::Recovery;
use crate::reports::{DroppedEdits, DroppedList};
use crate::retyped::{Retyped, Typist};
use crate::seals::{Editor, Original, mark_crossings};
use crate::selection::Selection;
use crate::store;
use crate::time::Time;
use driftline_text::Version;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The lines above, by their keys.
#[derive(Default)]
struct Lines {
    listed: BTreeMap<u64, RevokedEdits>,
    wanted: BTreeSet<u64>,
    unwanted: BTreeSet<u64>,
}

/// A line's first word, its key and the rest.
fn split(line: &str) -> Option<(&str, u64, &str)> {
    let mut fields = line.splitn(3, ' ');
    let word = fields.next().filter(|it| ["dropped", "bring-back", "leave-out"].contains(it))?;
    Some((word, fields.next()?.parse().ok()?, fields.next().unwrap_or_default()))
}

fn parse_listing(key: u64, rest: &str) -> Option<RevokedEdits> {
    let [holder, author, inserted, deleted, doc] = Vec::from_iter(rest.splitn(5, ' '))[..] else { return None };
    Some(RevokedEdits {
        key,
        doc: Identity::parse(doc).filter(|it| !is_hidden(it) || attachments_of(it).is_some())?.text(),
        holder: PeerId(holder.parse().ok()?),
        author: PeerId(author.parse().ok()?),
        inserted: inserted.parse().ok()?,
        deleted: deleted.parse().ok()?,
        is_asked_for: false,
    })
}

fn key_of(edits: &DroppedEdits, holder: PeerId) -> u64 {
    hash_of(&store::encode(&(holder, &edits.ids)))
}

fn listing(edits: &DroppedEdits, holder: PeerId) -> String {
    let inserted: u64 = edits.inserted.iter().map(|(ids, _)| ids.len).sum();
    let deleted: u64 = edits.deleted.iter().map(|ids| ids.len).sum();
    format!("dropped {} {} {} {inserted} {deleted} {}", key_of(edits, holder), holder.0, edits.author.0, edits.doc)
}

/// This peer's part, as a holder and as an operator's laptop.
#[derive(Default)]
pub struct Revoked {
    lines: Lines,
    read: Option<(DocId, Revision)>,
    /// When to look at the [`DroppedList`] again, unless the notes change first.
    next_look: Time,
    /// The documents in which it has yet to make edits again. It holds them meanwhile, whichever folders its user has chosen.
    pub needs: Option<Selection>,
}

impl Revoked {
    fn read(&mut self, env: &mut Env, documents: &mut Documents, notes: DocId) {
        let state = (notes, documents.catalog[notes].revision);
        if self.read.replace(state) == Some(state) {
            return;
        }
        (self.lines, self.next_look) = Default::default();
        for line in hidden::lines(env, documents, notes).unwrap_or_default() {
            match split(&line.text) {
                Some(("bring-back", key, _)) => _ = self.lines.wanted.insert(key),
                Some(("leave-out", key, _)) => _ = self.lines.unwanted.insert(key),
                Some((_, key, rest)) => self.lines.listed.extend(parse_listing(key, rest).map(|it| (key, it))),
                None => {}
            }
        }
        // If two operators disagree, the text is kept.
        self.lines.unwanted.retain(|key| !self.lines.wanted.contains(key));
    }

    /// This peer has just dropped more.
    pub fn look_soon(&mut self) {
        self.next_look = Time::default();
    }

    /// What has been listed, and is neither back nor left out.
    pub fn list(&mut self, env: &mut Env, documents: &mut Documents, notes: DocId) -> Vec<RevokedEdits> {
        self.read(env, documents, notes);
        let Lines { listed, wanted, unwanted } = &self.lines;
        let open = listed.values().filter(|it| !unwanted.contains(&it.key));
        open.map(|it| RevokedEdits { is_asked_for: wanted.contains(&it.key), ..it.clone() }).collect()
    }

    /// What this peer holds and has not listed, as one that is out for good never will.
    pub fn unlisted(&self, env: &mut Env, me: PeerId) -> Vec<RevokedEdits> {
        let held = DroppedList::load(&mut env.store);
        let lines = Vec::from_iter(held.iter().map(|edits| listing(edits, me)));
        let all = lines.iter().filter_map(|line| split(line).and_then(|(_, key, rest)| parse_listing(key, rest)));
        all.filter(|it| !self.lines.listed.contains_key(&it.key)).collect()
    }

    /// The lines by which an operator answers the listings with these `keys`.
    pub fn answers(keys: &[u64], bring_back: bool) -> Vec<String> {
        keys.iter().map(|key| format!("{} {key}", if bring_back { "bring-back" } else { "leave-out" })).collect()
    }

    /// Lists what this peer holds, and does what operators have asked. It must be a member that may write.
    pub fn advance(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        recovery: &mut Recovery,
        homecoming: &mut Homecoming,
        notes: &str,
        me: PeerId,
    ) {
        if let Some(notes) = documents.catalog.find(notes) {
            self.read(env, documents, notes);
        }
        if env.now < self.next_look || !is_ready(documents, notes) {
            return;
        }
        self.next_look = Time::NEVER;
        let held = DroppedList::load(&mut env.store);
        // After a lost disk, this peer is listed for text that it no longer has.
        let mut ended = BTreeSet::from_iter(self.lines.listed.values().filter(|it| it.holder == me).map(|it| it.key));
        if held.is_empty() && ended.is_empty() {
            return;
        }
        let (notes, mut unlisted) = (documents.intern(env, &Identity::recorded(notes)), BTreeSet::new());
        let (mut needed, last) = (Vec::new(), &mut None);
        for edits in &held {
            let key = key_of(edits, me);
            let is_over = if self.lines.wanted.contains(&key) {
                self.next_look = env.now + LOOK_AGAIN_AFTER;
                let is_back = bring_back(env, documents, recovery, homecoming, notes, last, edits) == Ok(true);
                needed.extend((!is_back).then_some(&*edits.doc));
                is_back
            } else {
                self.lines.unwanted.contains(&key) || are_back(env, documents, notes, last, edits)
            };
            if is_over {
                ended.insert(key);
            } else {
                ended.remove(&key);
                unlisted.extend((!self.lines.listed.contains_key(&key)).then(|| listing(edits, me)));
            }
        }
        self.needs = Some(Selection::of_documents(needed));
        let has_ended = |line: &hidden::Line| split(&line.text).is_some_and(|(_, key, _)| ended.contains(&key));
        match hidden::rewrite(env, documents, recovery, notes, has_ended, &Vec::from_iter(unlisted)) {
            Ok(_) => _ = DroppedList::retain(&mut env.store, |it| !ended.contains(&key_of(it, me))),
            Err(_) => self.next_look = env.now + LOOK_AGAIN_AFTER,
        }
    }
}

/// Takes the next step, and returns whether none is left. The deletes come last, so that no correction is without its new text.
fn bring_back(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    homecoming: &mut Homecoming,
    notes: DocId,
    last: &mut Option<Retyped>,
    edits: &DroppedEdits,
) -> Result<bool, Rejection> {
    if documents.presence_of(&edits.doc).require_come().is_err() {
        return Ok(false);
    } else if is_hidden(&edits.doc) {
        return bring_back_lines(env, documents, recovery, notes, edits);
    }
    if !is_ready(documents, &edits.doc) || !edits.inserted.is_empty() && !homecoming.bring_back(env, edits) {
        return Ok(false);
    }
    let doc = documents.intern(env, &Identity::recorded(&*edits.doc));
    let mut typist = Typist::after(last, env, documents, recovery, [doc, notes])?;
    if !typist.retyped.settled().includes(&edits.inserted.iter().map(|&(ids, _)| ids).collect::<Version>()) {
        *last = Some(typist.retyped);
        return Ok(false);
    }
    let [runs, deleted] = [&edits.runs, &edits.deleted].map(|it| typist.retyped.translate(it.iter().copied()));
    let before = if typist.documents.catalog[doc].exists() { Some(typist.text()?.clone()) } else { None };
    if before.is_some() {
        typist.delete(&deleted.clone().into())?;
    }
    if before.is_some()
        && typist.made.last.is_none()
        && !typist.retyped.settled().includes(&edits.ids.clone().into())
        && edits.inserted.is_empty()
    {
        // Deletes that find nothing may have met text that was typed anew, and a mark needs an edit to name.
        typist.type_in(0..0, "", &[])?;
    }
    typist.retyped.note_done(&edits.ids.clone().into());
    typist.finish()?;
    *last = Some(typist.retyped);
    if let Some((before, edit)) = before.zip(typist.made.last) {
        let original = Original { runs, deleted, author: Some(edits.author) };
        mark_crossings(&mut Editor { env, documents, recovery }, doc, &before, &original, edit)?;
    }
    Ok(true)
}

/// Whether they have been made again: by another holder, or in the life that followed the backup which this disk is.
fn are_back(
    env: &mut Env,
    documents: &mut Documents,
    notes: DocId,
    last: &mut Option<Retyped>,
    edits: &DroppedEdits,
) -> bool {
    documents.catalog[notes].exists()
        && Retyped::read_again(last, env, documents, notes, &edits.doc)
            .is_ok_and(|it| it.settled().includes(&edits.ids.clone().into()))
}

/// The same for a table of attachments. A line that two holders add counts once there, so this needs no claim.
fn bring_back_lines(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    notes: DocId,
    edits: &DroppedEdits,
) -> Result<bool, Rejection> {
    if !is_ready(documents, &edits.doc) {
        return Ok(false);
    }
    let doc = documents.intern(env, &Identity::recorded(&*edits.doc));
    let mut retyped = Retyped::read(env, documents, notes, &edits.doc)?;
    let settled = retyped.settled();
    let characters = edits.inserted.iter().flat_map(|(ids, text)| (0..).map(|at| ids.start.plus(at)).zip(text.chars()));
    let text = String::from_iter(characters.filter(|&(id, _)| !settled.contains(id)).map(|(_, it)| it));
    let mut lines = BTreeSet::from_iter(text.lines().map(|line| format!("{line}{BROUGHT_BACK}")));
    let deleted = Version::from(edits.deleted.clone());
    let mut doomed = hidden::lines(env, documents, doc)?;
    doomed.iter().for_each(|line| _ = lines.remove(&line.text));
    doomed.retain(|line| deleted.contains(line.id));
    for line in lines {
        hidden::replace(env, documents, recovery, doc, &BTreeSet::new(), &[line])?;
    }
    for line in doomed {
        hidden::replace(env, documents, recovery, doc, &[line.id].into(), &[])?;
    }
    retyped.note_done(&edits.ids.clone().into());
    retyped.save(env, documents, recovery).map(|()| true)
}
