//! Promises 2 and 4 for one document: every text that was seen is the right one, and each edit is accounted for once.

use super::cleanup::Cleanup;
use super::history::{History, Origin, Original};
use super::replica::Replica;
use super::survival::Fates;
use super::write_off::{self, lost_its_markers, void_in};
use super::{Ask, Digest, Evidence, Findings, LastLook, damage, reports, seconds, show};
use driftline_protocol::api::State;
use driftline_protocol::change::Index;
use driftline_protocol::naming::{is_hidden, is_successor};
use driftline_text::{Edit, Id, Span, Version};
use std::borrow::Cow;
use std::collections::BTreeMap;

const MAX_FAILURES: usize = 3;

pub fn judge(doc: &str, evidence: &Evidence, fates: &Fates, cleanup: &Cleanup) -> Findings {
    let mut findings = Findings::default();
    let history = History::gather(doc, evidence, &mut findings.failures);

    let case = Case { doc, evidence, history: &history, held: &fates.held };

    case.check_texts(cleanup, &mut findings.failures);
    // Peers write hidden documents unasked, and tell nobody what became of that.
    findings.failures.extend(case.uninvited().filter(|_| !is_hidden(doc)));
    findings.failures.extend(reports::check(doc, evidence, &history, fates).err().filter(|_| !is_hidden(doc)));
    findings.failures.extend(damage::check(doc, evidence, &history, fates).err());
    findings.failures.extend(write_off::check(doc, evidence, &history).err());
    findings.failures.truncate(MAX_FAILURES);
    for original in history.originals.iter().filter(|original| matches!(original.entry.origin, Origin::Saved { .. })) {
        let troubled = |author: usize| fates.was_removed[author] || evidence.records[author].lost_a_disk;
        let reanchored = history.was_reissued(original);
        findings.reanchored += u64::from(reanchored);
        findings.reanchored_in_good_standing += u64::from(reanchored && !original.author.is_some_and(troubled));
        findings.refused += u64::from(fates.refused.covers(original.ids));
        findings.destroyed += u64::from(fates.destroyed.covers(original.ids));
    }
    findings.cleanup_lags = cleanup.lags(doc, &history, &fates.held, evidence);
    findings
}

struct Case<'a> {
    doc: &'a str,
    evidence: &'a Evidence<'a>,
    history: &'a History,
    /// What any member holds at the end.
    held: &'a Version,
}

impl Case<'_> {
    /// Holds each audit, and each member's last text, against the replica.
    fn check_texts(&self, cleanup: &Cleanup, failures: &mut Vec<String>) {
        let Case { doc, evidence, history, .. } = *self;
        let mut seen = Vec::new();
        for (peer, record) in evidence.records.iter().enumerate() {
            let audits = record.audits.iter().filter(|audit| *audit.doc == *doc);
            seen.extend(
                audits.map(|audit| (audit.at, peer, &audit.holds, audit.read, Some(&audit.shown), audit.is_preview)),
            );
        }
        seen.sort_by_key(|&(at, ..)| at);
        let is_settled = |look: &LastLook| look.island.is_some() && look.state == State::Member && look.stranded == 0;
        for (peer, look) in
            evidence.looks().filter(|(_, look)| is_settled(look) && look.can_see(doc) && look.folders.covers(doc))
        {
            let shown = look.documents.get(doc);
            let previewed = shown.and_then(|shown| shown.previewed.as_ref());
            let holds = previewed.or(shown.and_then(|shown| shown.beside_a_preview.as_ref()));
            seen.push((evidence.ends, peer, holds.unwrap_or(&look.have), look.read, shown, previewed.is_some()));
        }

        let strays = evidence.looks().filter(|(_, look)| !look.folders.covers(doc) && look.documents.contains_key(doc));
        failures.extend(strays.map(|(peer, _)| format!("{} has {doc}, outside its folders", evidence.name(peer))));

        // A peer that has lost a delete's target finishes the delete once that has come back, if it is there to do so.
        let postponed = |at| {
            let targets = evidence.records.iter().zip(evidence.looks.iter()).map(|(record, look)| {
                let is_due = at == evidence.ends && look.as_ref().is_some_and(|look| look.island.is_some());
                if is_due { &record.forgotten_targets } else { &record.ever_spoilt }
            });
            Version::from_iter(targets.flat_map(Version::spans))
        };
        let (mut case, mut due) = (None, Err(String::new()));
        for (at, peer, holds, read, shown, is_preview) in seen {
            let void = void_in(doc, read, &evidence.fleet_record.agreed());
            let is_preview = is_preview || lost_its_markers(doc, read, &evidence.fleet_record.agreed().write_offs);
            let holds = if void.is_empty() { Cow::Borrowed(holds) } else { Cow::Owned(holds.without(&void)) };
            // Peers that agree share one replica.
            let discardable = cleanup.discardable_at(at);
            let this = Some((holds.clone(), history.newest_claim(read), discardable, at == evidence.ends));
            if case != this {
                let mut postponed = postponed(at);
                if at != evidence.ends && !void.is_empty() {
                    // A write-off has brought these back, and whoever had deleted them too may not have read of it yet.
                    postponed.merge(&self.targets_of(|original| void.covers(original.ids)));
                }
                let replica = Replica::new(history, &holds, read, discardable, &postponed, &void);
                (case, due) = (this, replica.map(|replica| (Digest::of(&replica.text()), replica.markers())));
            }
            // A document that is given up stays, though it may have no edit.
            let needs_an_edit = at == evidence.ends && !evidence.fleet_record.is_given_up(doc);
            let what = match (&due, shown) {
                (Err(impossible), _) => impossible.clone(),
                (Ok(_), None) if history.originals.iter().any(|o| holds.covers(o.ids)) => "lacks the document".into(),
                (Ok(_), Some(_)) if needs_an_edit && !history.originals.iter().any(|o| holds.covers(o.ids)) => {
                    "has the document, and none of its edits".into()
                }
                (Ok((text, _)), Some(shown)) if shown.text != *text => format!("shows {} for {text}", shown.text),
                (Ok((_, markers)), Some(shown)) if shown.markers < *markers && !is_preview => {
                    format!("has {} markers, where {markers} are not acknowledged by all", shown.markers)
                }
                _ => continue,
            };
            failures.push(format!("at {}, in {doc}, {} {what}", seconds(at), evidence.name(peer)));
        }
    }

    fn targets_of(&self, is_wanted: impl Fn(&Original) -> bool) -> Version {
        let edits = self.history.originals.iter().filter(|it| is_wanted(it)).flat_map(|it| &it.entry.edits);
        edits.filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names).collect()
    }

    /// Whether a change only deletes what some other change was meant to. That takes damage to its author's disk, or to
    /// the targets on that of a peer that has handed them over. Or else it takes a write-off, and the other change is that author's own.
    fn finishes_a_delete(&self, author: usize, ids: Span, edits: &[Edit]) -> bool {
        let handed_over = Version::from_iter(self.evidence.records.iter().flat_map(|it| it.ever_spoilt.spans()));
        let is_spoilt = !self.evidence.records[author].ever_spoilt.is_empty()
            || edits.iter().flat_map(Edit::names).all(|target| handed_over.covers(target));
        if !is_spoilt && self.evidence.fleet_record.agreed().write_offs.is_empty() {
            return false;
        }
        // A change that a power cut took before anyone had heard of it leaves nothing to finish.
        let is_own = |other: &Original| {
            other.author == Some(author) && (other.entry.origin != Origin::Unanswered || self.held.touches(other.ids))
        };
        let meant = self.targets_of(|other| other.ids != ids && (is_spoilt || is_own(other)));
        edits.iter().all(|edit| matches!(edit, Edit::Delete { .. }) && edit.names().all(|target| meant.covers(target)))
    }

    /// How many of each character a write-off or an emptying has taken, and the ids that a write-off has brought back.
    fn taken(&self) -> Taken {
        let void = void_in(self.doc, Index(u64::MAX), &self.evidence.fleet_record.agreed());
        let is_emptied = self.evidence.fleet_record.is_emptied(self.doc);
        let emptied = self.targets_of(|it| is_emptied && it.entry.origin == Origin::Unanswered);
        let mut characters = BTreeMap::new();
        for edit in self.history.originals.iter().flat_map(|it| &it.entry.edits) {
            let Edit::Insert { id, text, .. } = edit else { continue };
            if void.touches(edit.span()) || emptied.touches(edit.span()) {
                let all = (0..).map(|at| id.plus(at)).zip(text.chars());
                for (_, character) in all.filter(|&(id, _)| void.contains(id) || emptied.contains(id)) {
                    *characters.entry(character).or_default() += 1;
                }
            }
        }
        let is_a_persons = |it: &Original| it.entry.origin != Origin::Unanswered;
        let (unwanted, mut deletable, mut typed) = (self.targets_of(is_a_persons), BTreeMap::new(), BTreeMap::new());
        for original in self.history.originals.iter().filter(|_| !characters.is_empty()) {
            for edit in &original.entry.edits {
                let Edit::Insert { id, text, .. } = edit else { continue };
                for (id, character) in (0..).map(|at| id.plus(at)).zip(text.chars()) {
                    if !is_a_persons(original) || self.history.claims_of(original).next().is_some() {
                        typed.insert(id, (character, is_a_persons(original)));
                    }
                    if unwanted.contains(id) && (void.contains(id) || emptied.contains(id)) {
                        *deletable.entry(character).or_default() += 1;
                    }
                }
            }
        }
        let undeleted = self.targets_of(|it| void.touches(it.ids));
        Taken { characters, undeleted, deletable, typed, moving: BTreeMap::new() }
    }

    /// A change that took effect with no "saved" must be one whose client never heard anything.
    fn uninvited(&self) -> Option<String> {
        let mut waiting: BTreeMap<usize, Vec<&Ask>> = BTreeMap::new();
        let mut taken = None;
        let unanswered = self.history.originals.iter().filter(|original| original.entry.origin == Origin::Unanswered);
        for Original { author, ids, entry } in unanswered.filter(|original| self.held.touches(original.ids)) {
            let (author, record) = ((*author)?, &self.evidence.records[(*author)?]);
            let asks = waiting
                .entry(author)
                .or_insert_with(|| record.asked.values().filter(|ask| *ask.doc == *self.doc).collect());
            let only_deletes = entry.edits.iter().all(|edit| matches!(edit, Edit::Delete { .. }));
            let does_nothing =
                entry.edits.iter().all(|edit| matches!(edit, Edit::Delete { targets, .. } if targets.is_empty()));
            // An edit with a base fits more changes than one without, so it is used last.
            match (0..asks.len())
                .filter(|&ask| asks[ask].is_met_by(&entry.edits))
                .min_by_key(|&ask| (asks[ask].has_base, asks[ask].deleted))
            {
                // An operator's peer begins a successor with the text that it could read.
                _ if is_successor(self.doc) && record.was_asked_to_begin_anew => {}
                _ if self.evidence.fleet_record.is_emptied(self.doc) && only_deletes => {}
                _ if does_nothing || self.finishes_a_delete(author, *ids, &entry.edits) => {}
                Some(ask) => _ = asks.swap_remove(ask),
                None if taken.get_or_insert_with(|| self.taken()).is_put_back_by(&entry.edits) => {}
                None => return Some(format!("doubled or invented: {} by {} in {}", show(*ids), record.name, self.doc)),
            }
        }
        let lost = taken?.moving.into_iter().find(|&(_, count)| count > 0);
        lost.map(|(character, _)| format!("deleted unasked, and not typed again: {character:?} in {}", self.doc))
    }
}

/// What may be put back into a document unasked, and what that may replace.
struct Taken {
    characters: BTreeMap<char, usize>,
    undeleted: Version,
    /// How many of each of those characters a person had deleted. So many may go again once they have been put back.
    deletable: BTreeMap<char, usize>,
    /// The characters that may go, each once: those that no client asked for, and with `true` those that were stranded.
    typed: BTreeMap<Id, (char, bool)>,
    /// A client's characters that have been deleted in order to be typed in their place.
    moving: BTreeMap<char, usize>,
}

fn spend(counts: &mut BTreeMap<char, usize>, character: char) -> bool {
    counts.get_mut(&character).filter(|left| **left > 0).map(|left| *left -= 1).is_some()
}

impl Taken {
    /// Whether a change does only that. It uses those characters up, so that none goes back twice.
    fn is_put_back_by(&mut self, edits: &[Edit]) -> bool {
        edits.iter().all(|edit| match edit {
            Edit::Insert { text, .. } => {
                text.chars().all(|it| spend(&mut self.moving, it) || spend(&mut self.characters, it))
            }
            Edit::Delete { targets, .. } if targets.iter().all(|&it| self.undeleted.covers(it)) => true,
            Edit::Delete { targets, .. } => {
                targets.iter().all(|it| (0..it.len).all(|at| self.may_go(it.start.plus(at))))
            }
        })
    }

    fn may_go(&mut self, id: Id) -> bool {
        self.typed.remove(&id).is_some_and(|(character, was_asked_for)| {
            *self.moving.entry(character).or_default() += usize::from(was_asked_for);
            was_asked_for || spend(&mut self.deletable, character)
        })
    }
}
