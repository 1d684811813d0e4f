//! How the ledger spreads: as state, so that a peer that was away for weeks reads one update.
//!
//! An update is checked before any of it is taken. One from a ledger with another history is refused as a fork.

use super::certificate::Certificate;
use super::checkpoint::Checkpoint;
use super::claim::Claimed;
use super::epoch::{Epoch, EpochKind};
use super::marks::{MOST_KEPT, Mark, extended, last_marks, mark_at};
use super::motion::Decision;
use super::position::Position;
use super::roster::{Member, Standing};
use super::signing::{Unproven, check_proof};
use super::state::{Dated, Head, Ledger, Settings, is_council, may_honour, warrants_of};
use super::succession::{Passage, Succession};
use super::table::AckTable;
use super::trail::{ends_from, rules_out};
use crate::change::Index;
use crate::identity::{Key, PeerId};
use crate::store::encode;
use driftline_rules::Rule;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The two checkpoints stand apart, so that a link can code their cuts against those that it has already carried.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// See [`Ledger::newest`].
    pub newest: Checkpoint,
    /// See [`Ledger::stable`].
    pub stable: Checkpoint,
    /// All else that has changed, encoded, and then the certificate. If there is none, a digest of what has not changed may follow.
    pub rest: Vec<u8>,
}

/// Why an update changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadUpdate {
    /// It cannot be decoded, or contradicts itself.
    #[error("the ledger update is malformed")]
    Malformed,
    /// It leaves out something that this ledger lacks.
    #[error("the ledger update starts beyond what this peer has read")]
    Gap,
    /// It was founded separately.
    #[error("the ledger belongs to another fleet")]
    OtherFleet,
    /// Neither ledger is a past state of the other.
    #[error("the two ledgers have forked: one of them went on under a council that the other has given up")]
    Fork,
    /// Its roster does not follow from its epochs, or those from each other, or one lacks its warrant. Or a signature is false.
    #[error("no council could have made the ledger update")]
    Forged,
    /// Whoever has that key now may have made up all that follows its expulsion.
    #[error("the ledger update retires or revokes the peer that sent it")]
    SenderExpelled,
}

#[derive(Serialize, Deserialize)]
struct Rest {
    #[serde(with = "postcard::fixint::le")]
    fleet: u64,
    since: Index,
    head: Head,
    /// The number and seal of the newest epoch that `epochs` leaves out.
    epoch: usize,
    #[serde(with = "postcard::fixint::le")]
    seal: u64,
    epochs: Vec<Epoch>,
    peers: Vec<Member>,
    table: Option<AckTable>,
    claims: Vec<Claimed>,
    /// Those from `since` on.
    term_ends: Vec<Position>,
    /// The same, as far as they are kept, and how many are.
    marks: Vec<Mark>,
    marks_kept: u64,
    voters: Option<Dated<Vec<PeerId>>>,
    settings: Option<Dated<Settings>>,
    decisions: Vec<(PeerId, Decision)>,
}

impl Ledger {
    /// All that a peer lacks which has read as far as `since`. Zero gives the whole ledger.
    pub fn update_since(&self, since: Index) -> Update {
        update_with(self, &rest_since(self, since))
    }

    /// The same for a neighbour, unless it is revoked and knows. A retired one goes on hearing what becomes of its edits.
    /// Neither is given any name, site, address or reason from after its expulsion, however little it claims to have read.
    pub(crate) fn update_for(&self, reader: &Key, since: Index) -> Option<Update> {
        let Some(reader) = self.roster.by_key(reader).filter(|reader| reader.standing.is_final()) else {
            return Some(with_digest(self, since));
        };
        if reader.standing == Standing::Revoked && since >= self.epoch_of(reader.id)?.index {
            return None;
        }
        let (expulsion, mut rest) =
            (self.history.iter().find(|epoch| epoch.expels(reader.id))?, rest_since(self, since));
        let lines = rest.peers.iter_mut().filter(|line| line.changed > expulsion.index && line.id != reader.id);
        lines.for_each(Member::withhold);
        let epochs = rest.epochs.iter_mut().filter(|epoch| epoch.number > expulsion.number && !epoch.expels(reader.id));
        epochs.for_each(|epoch| (epoch.reason, epoch.warrant) = Default::default());
        Some(update_with(self, &rest))
    }

    /// A ledger from an update since zero.
    pub fn from_update(update: &Update) -> Result<Ledger, BadUpdate> {
        let mut ledger = Ledger::default();
        if ledger.learn(update)? { Ok(ledger) } else { Err(BadUpdate::Malformed) }
    }

    /// Whether the update had anything new. One that fails leaves the ledger as it was.
    pub fn learn(&mut self, update: &Update) -> Result<bool, BadUpdate> {
        self.hear(update, None)
    }

    /// The same for one that has a `passage` behind it, and so may be made up.
    pub(crate) fn hear(&mut self, update: &Update, passage: Option<Passage>) -> Result<bool, BadUpdate> {
        let (mut rest, end) = postcard::take_from_bytes::<Rest>(&update.rest).map_err(|_| BadUpdate::Malformed)?;
        let (certificate, digest): (Option<Arc<Certificate>>, _) = match end {
            // As it was saved before folder format 11.
            [] => (None, end),
            _ => postcard::take_from_bytes(end).map_err(|_| BadUpdate::Malformed)?,
        };
        if rest.fleet != self.fleet && !self.history.is_empty() {
            return Err(BadUpdate::OtherFleet);
        }
        if rest.since > self.index() {
            return Err(BadUpdate::Gap);
        }
        if have_forked(self, update, &rest) {
            return Err(BadUpdate::Fork);
        }
        if rest.head.position.index <= self.index() {
            return Ok(false);
        }
        if !digest.is_empty() && digest != digest_of_omitted(self, &rest) {
            return Err(BadUpdate::Fork);
        }
        keep_only_news(self, update, &mut rest);
        if !is_sound(self, update, &rest) {
            return Err(BadUpdate::Malformed);
        }
        let sender = match passage.map(|passage| (passage, succession(self, &rest))) {
            Some((Passage { to, .. }, succession)) if !succession.is_lawful(&to) => return Err(BadUpdate::Forged),
            Some((Passage { from, .. }, succession)) if succession.expels(&from) => {
                return Err(BadUpdate::SenderExpelled);
            }
            // Or an expelled key could show its ledger under another, made with the ticket that it once joined with.
            Some((Passage { from, is_contact: false, .. }, succession)) if !succession.lists(&from) => {
                return Err(BadUpdate::Forged);
            }
            // The sender may be honest: a liar can have brought its council to the brink.
            Some((_, succession)) if !succession.is_within_reach() => return Err(BadUpdate::Malformed),
            // Or taken a ticket out of this ledger.
            Some((_, succession)) if revives_an_order(&succession, &rest) => return Err(BadUpdate::Fork),
            // An expelled reader is not given all that was signed. But then it passes nothing on.
            Some((Passage { from, to, .. }, succession)) if !succession.expels(&to) && Rule::TwoSignatures.holds() => {
                from
            }
            _ => {
                absorb(self, update, rest);
                self.certificate = certificate;
                return Ok(true);
            }
        };
        // The history is lent to the clone, since a new epoch would have all the old ones copied if both shared it.
        let (epochs, history) = (self.history.len(), std::mem::take(&mut self.history));
        let mut state = Ledger { history, ..self.clone() };
        absorb(&mut state, update, rest);
        let Err(why) = check_proof(self, &state, certificate.as_deref()) else {
            *self = Ledger { certificate, ..state };
            return Ok(true);
        };
        self.history = state.history;
        Arc::make_mut(&mut self.history).truncate(epochs);
        Err(match why {
            Unproven::Forged => BadUpdate::Forged,
            Unproven::Unbacked(by) if self.roster.by_key(&sender).is_some_and(|it| it.id == by) => BadUpdate::Forged,
            Unproven::Unbacked(_) | Unproven::Unsigned => BadUpdate::Fork,
        })
    }
}

/// The epochs of the `reader`'s own ledger from which [`Ledger::update_for`] can have withheld nothing.
pub fn history_known_to<'a>(ledger: &'a Ledger, reader: &Key) -> impl Iterator<Item = &'a Epoch> + use<'a> {
    let reader = ledger.roster.by_key(reader).map(|reader| reader.id);
    let expels_it = move |epoch: &Epoch| reader.is_some_and(|reader| epoch.expels(reader));
    let expulsion = ledger.history.iter().find(|epoch| expels_it(epoch)).map_or(u64::MAX, |epoch| epoch.number);
    ledger.history.iter().filter(move |epoch| {
        let mut lines = epoch.peers.iter().chain(&epoch.by).filter_map(|&peer| ledger.roster.get(peer));
        let has_its_reason = epoch.number < expulsion || expels_it(epoch) || epoch.event == EpochKind::Returned;
        has_its_reason && !lines.any(Member::is_withheld)
    })
}

/// Whether all that has been recorded after `since` is checkpoints, which nobody is waiting for.
pub(crate) fn has_only_checkpoints_since(ledger: &Ledger, since: Index) -> bool {
    let epoch = ledger.history.last().map_or(Index(0), |epoch| epoch.index);
    let changes = [ledger.decisions.changed, ledger.voters.changed, ledger.settings.changed];
    [epoch, ledger.roster_index(), ledger.newest_claim()].into_iter().chain(changes).all(|index| index <= since)
}

fn update_with(ledger: &Ledger, rest: &Rest) -> Update {
    Update { newest: ledger.newest.clone(), stable: ledger.stable.clone(), rest: encode(&(rest, &ledger.certificate)) }
}

/// If the marks no longer reach back to `since`, a digest shows whether the reader's ledger is a past state of this one.
/// A certificate shows that too.
///
/// News of an expulsion has none. It must also reach a ship for which that key has made things up.
fn with_digest(ledger: &Ledger, since: Index) -> Update {
    let rest = rest_since(ledger, since);
    let mut update = update_with(ledger, &rest);
    let expels = rest.epochs.iter().any(|epoch| epoch.event.standing().is_some_and(Standing::is_final));
    if ledger.certificate.is_none()
        && since > Index(0)
        && mark_at(&ledger.marks, ledger.index(), since).is_none()
        && !expels
    {
        update.rest.extend(digest_of_omitted(ledger, &rest));
    }
    update
}

/// Of the parts that an update leaves out, and that no seal or cut covers. It is made from the state alone and never
/// saved, so it is the same however and whenever a peer came by that state.
fn digest_of_omitted(ledger: &Ledger, rest: &Rest) -> [u8; 8] {
    let lines = ledger.roster.iter().filter(|line| rest.peers.binary_search_by_key(&line.id, |it| it.id).is_err());
    let decisions = ledger.decisions.value.iter();
    let claims = ledger.claims.iter().take_while(|claimed| claimed.index <= rest.since);
    let omitted = (
        Vec::from_iter(lines.map(|line| (line.changed, &line.profile))),
        Vec::from_iter(decisions.filter(|(peer, _)| rest.decisions.binary_search_by_key(*peer, |it| it.0).is_err())),
        Vec::from_iter(claims.map(|claimed| (claimed.index, claimed.age, claimed.packed_ids()))),
        rest.voters.is_none().then_some(&ledger.voters),
        rest.settings.is_none().then_some(&ledger.settings),
    );
    *blake3::hash(&encode(&omitted)).as_bytes().first_chunk().expect("a hash is longer")
}

fn rest_since(ledger: &Ledger, since: Index) -> Rest {
    let epoch = ledger.history.partition_point(|epoch| epoch.index <= since);
    let peers = ledger.roster.iter().take(if ledger.roster_index() > since { usize::MAX } else { 0 });
    let decisions = ledger.decisions.value.iter().take(if ledger.decisions.changed > since { usize::MAX } else { 0 });
    let decisions = decisions.filter(|(_, decision)| decision.index > since);
    let brings_voters = ledger.history[epoch..].iter().any(brings_the_voters);
    Rest {
        fleet: ledger.fleet,
        since,
        head: ledger.head,
        epoch,
        seal: ledger.history[..epoch].last().map_or(0, |epoch| epoch.seal),
        epochs: ledger.history[epoch..].to_vec(),
        peers: peers.filter(|peer| peer.changed > since).cloned().collect(),
        table: (ledger.newest.index > since).then(|| ledger.table.clone()),
        claims: ledger.claimed_after(since).to_vec(),
        term_ends: ends_from(&ledger.term_ends, since).to_vec(),
        marks: last_marks(&ledger.marks, (ledger.index().0 + 1).saturating_sub(since.0)).to_vec(),
        marks_kept: ledger.marks.len() as u64,
        voters: if brings_voters { Some(ledger.voters.clone()) } else { ledger.voters.after(since) },
        settings: ledger.settings.after(since),
        decisions: decisions.map(|(&peer, decision)| (peer, decision.clone())).collect(),
    }
}

/// The news that a member has left does, over any that a liar has made up for a ship meanwhile.
fn brings_the_voters(epoch: &Epoch) -> bool {
    epoch.event.standing().is_some_and(|standing| standing != Standing::Member)
}

/// Leaves out what is dated within what the ledger has read. If that is true, the ledger has it. If not, it would be neither
/// saved nor passed on, since both go by the dates.
fn keep_only_news(ledger: &Ledger, update: &Update, rest: &mut Rest) {
    let read = ledger.index();
    let brings_voters = rest.epochs.iter().skip(ledger.history.len() - rest.epoch).any(brings_the_voters);
    rest.peers.retain(|line| line.changed > read);
    rest.decisions.retain(|(_, decision)| decision.index > read);
    rest.table.take_if(|_| update.newest.index <= read);
    rest.voters.take_if(|voters| voters.changed <= read && !brings_voters);
    rest.settings.take_if(|settings| settings.changed <= read);
}

/// Two ledgers agree if one is a past state of the other. Their positions and marks decide that, unless those
/// marks are no longer kept, or the sender lies. The other tests are for those cases.
fn have_forked(ledger: &Ledger, update: &Update, rest: &Rest) -> bool {
    let Some((before, since)) = ledger.history.split_at_checked(rest.epoch) else { return true };
    let (ours, theirs) = (ledger.position(), rest.head.position);
    let they_missed = since.get(rest.epochs.len()).is_some_and(|epoch| theirs.index > epoch.follows);
    let we_missed = rest.epochs.get(since.len()).is_some_and(|epoch| ours.index > epoch.follows);
    let goes_back = theirs.term < ours.term
        || (update.newest.index <= ours.index && update.newest != ledger.newest)
        || update.stable.index < ledger.stable.index
        || !update.newest.cut.includes(&ledger.newest.cut);
    let common = ours.index.min(theirs.index);
    let marks = mark_at(&ledger.marks, ours.index, common).zip(mark_at(&rest.marks, theirs.index, common));
    rules_out(&ledger.term_ends, ours, theirs)
        || marks.is_some_and(|(ours, theirs)| ours != theirs)
        || rules_out(&rest.term_ends, theirs, ours)
        || before.last().is_some_and(|epoch| epoch.seal != rest.seal)
        || since.iter().zip(&rest.epochs).any(|(ours, theirs)| ours.seal != theirs.seal)
        || they_missed
        || we_missed
        || (theirs.index > ours.index && goes_back)
        || (theirs.index == ours.index && rest.head != ledger.head)
}

/// Whether a new epoch or a ticket rests on a signature that the ledger knows to be void.
fn revives_an_order(succession: &Succession, rest: &Rest) -> bool {
    let tickets = rest.settings.iter().flat_map(|settings| &settings.value.tickets).map(|ticket| &ticket.invite);
    let mut orders = warrants_of(succession.epochs).map(|warrant| &warrant.order).chain(tickets);
    orders.any(|order| !may_honour(succession.ledger, order))
}

/// Checks what the rest of the code relies on in order not to panic.
fn is_sound(ledger: &Ledger, update: &Update, rest: &Rest) -> bool {
    let position = rest.head.position;
    let mut peers = ledger.roster.len();
    let numbered = rest.peers.iter().all(|peer| {
        peers += usize::from(usize::from(peer.id.0) == peers);
        usize::from(peer.id.0) < peers
    });
    let voters = rest.voters.as_ref().unwrap_or(&ledger.voters);
    numbered
        && dates(rest).all(|date| date <= position.index)
        && rest.peers.is_sorted_by(|a, b| a.id < b.id)
        && position.is_sane()
        && position.term > 0
        && rest.marks_kept <= MOST_KEPT
        && (Index(1)..=update.newest.index).contains(&update.stable.index)
        && update.newest.index <= position.index
        && rest.epoch + rest.epochs.len() > 0
        && rest.term_ends.iter().chain([&position]).is_sorted_by(|a, b| a.index < b.index)
        && rest.claims.is_sorted_by(|a, b| a.index < b.index)
        && rest.claims.last().is_none_or(|claimed| claimed.index <= position.index)
        && is_council(&voters.value, |voter| usize::from(voter.0) < peers)
}

/// Every index that it speaks of as past. One that lay ahead would outlast any restoration: it would hide true changes, mute
/// an operator, or stand for a member's acknowledgement of all that is to come.
fn dates(rest: &Rest) -> impl Iterator<Item = Index> {
    let Head { stable_advanced, cut_alone, cut_at_one_site, .. } = rest.head;
    [stable_advanced, cut_alone, cut_at_one_site]
        .into_iter()
        .chain(rest.peers.iter().flat_map(|peer| [peer.changed, peer.admitted]))
        .chain(rest.epochs.iter().flat_map(|epoch| [epoch.index, epoch.follows]))
        .chain(rest.decisions.iter().map(|(_, it)| it.index))
        .chain(rest.table.iter().map(AckTable::latest))
        .chain(rest.settings.iter().map(|it| it.changed))
        .chain(rest.voters.iter().map(|it| it.changed))
}

fn succession<'a>(ledger: &'a Ledger, rest: &'a Rest) -> Succession<'a> {
    Succession {
        ledger,
        fleet: rest.fleet,
        position: rest.head.position,
        epochs: rest.epochs.get(ledger.history.len() - rest.epoch..).unwrap_or_default(),
        lines: rest.peers.iter().map(|line| (line.id, line)).collect(),
        voters: &rest.voters.as_ref().unwrap_or(&ledger.voters).value,
    }
}

fn absorb(ledger: &mut Ledger, update: &Update, rest: Rest) {
    let (read, known_epochs) = (ledger.index(), ledger.history.len() - rest.epoch);
    (ledger.fleet, ledger.head) = (rest.fleet, rest.head);
    let unread = ledger.index().0 - read.0;
    if (rest.marks.len() as u64) < unread {
        ledger.marks = Arc::default();
    }
    ledger.marks = extended(&ledger.marks, last_marks(&rest.marks, unread), rest.marks_kept);
    (ledger.newest, ledger.stable) = (update.newest.clone(), update.stable.clone());
    rest.epochs.into_iter().skip(known_epochs).for_each(|epoch| ledger.remember_epoch(epoch));
    rest.peers.into_iter().for_each(|peer| ledger.roster.put(peer));
    for claimed in rest.claims.into_iter().filter(|claimed| claimed.index > read) {
        Arc::make_mut(&mut ledger.claims).push(claimed);
    }
    for &end in ends_from(&rest.term_ends, read) {
        Arc::make_mut(&mut ledger.term_ends).push(end);
    }
    replace(&mut ledger.table, rest.table);
    replace(&mut ledger.voters, rest.voters);
    replace(&mut ledger.settings, rest.settings);
    for (peer, decision) in rest.decisions {
        // An older one would make void signatures good again.
        if ledger.decisions.value.get(&peer).is_none_or(|last| last.index <= decision.index) {
            ledger.decisions.remember(peer, decision);
        }
    }
    ledger.derive();
}

fn replace<T>(part: &mut T, newer: Option<T>) {
    if let Some(newer) = newer {
        *part = newer;
    }
}
