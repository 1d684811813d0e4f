//! What the voters in contact have, as each has said since this peer started or woke.
//!
//! Half of the voters hold every cut between them, unless their own disks have been put back. Neither contact nor a neighbour
//! that owes nothing shows that this peer has what they have, so each is asked.

use super::message::{Message, Testimony};
use super::roll_call::RollCall;
use super::turn::Turn;
use crate::change::Index;
use crate::codec::{decode_version, encode_version};
use crate::identity::PeerId;
use crate::time::Time;
use driftline_text::{Span, Version};
use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

const FIRST_REPEAT: Duration = Duration::from_secs(2);
const LAST_REPEAT: Duration = Duration::from_secs(60);
/// What a voter has named may have died since, or gone with its disk. So it is asked again after this long, at first.
const RENEWAL: Duration = Duration::from_secs(20);
const LAST_RENEWAL: Duration = Duration::from_secs(600);
/// A voter with more than this beyond its checkpoint names the newest checkpoint. If that leaves more too, it names only the
/// newest edits of so many streams.
const MOST_SPANS: usize = 128;
/// A member that is no voter names all of so many.
const FEW_SPANS: usize = 16;
/// More than so many spans can take.
const MOST_BYTES: usize = 40 * MOST_SPANS;

impl Testimony<Vec<u8>> {
    pub(super) fn give(turn: &Turn, may_vote: bool) -> Self {
        let (checkpoint, spans) = holdings(turn);
        Testimony::of(may_vote || !turn.has_forgotten(), checkpoint, spans)
    }

    /// For a roll call, which a whole fleet answers over the link of one `asker`. In a busy fleet it leaves out the edits of
    /// other members in contact, since those answer too.
    pub(super) fn give_in_brief(turn: &Turn, asker: PeerId) -> Self {
        let (checkpoint, mut spans) = holdings(turn);
        if spans.len() > FEW_SPANS {
            let answers_too = |author| author != turn.me && author != asker && turn.reaches(author);
            spans.retain(|ids| !answers_too(PeerId::author_of(ids.start.stream)));
        }
        Testimony::of(!turn.has_forgotten(), checkpoint, spans)
    }

    fn of(is_sound: bool, checkpoint: Index, spans: Vec<Span>) -> Self {
        let beyond: Version = if spans.len() <= MOST_SPANS {
            spans.into_iter().collect()
        } else {
            let newest = BTreeMap::from_iter(spans.into_iter().map(|ids| (ids.start.stream, ids)));
            newest.into_values().take(MOST_SPANS).collect()
        };
        Testimony { is_sound, checkpoint, beyond: encode_version(&beyond, &Version::default()) }
    }

    fn decode(self) -> Option<Testimony> {
        let bytes = Some(self.beyond).filter(|bytes| bytes.len() <= MOST_BYTES)?;
        let beyond = decode_version(&bytes, &Version::default()).ok()?;
        Some(Testimony { is_sound: self.is_sound, checkpoint: self.checkpoint, beyond })
    }
}

/// A checkpoint, and the edits that this peer has besides.
fn holdings(turn: &Turn) -> (Index, Vec<Span>) {
    let (newest, fits) = (turn.ledger.newest(), turn.cx.have.spans_not_in(turn.cx.held_cut).nth(MOST_SPANS).is_none());
    let (checkpoint, cut) = if fits { (turn.cx.held, turn.cx.held_cut) } else { (newest.index, &*newest.cut) };
    (checkpoint, turn.cx.have.spans_not_in(cut).collect())
}

#[derive(Default)]
pub(super) struct Inquiry {
    /// Drawn anew whenever the peer comes to need proof, so that no earlier answer counts.
    nonce: Option<u32>,
    /// From the other voters that have been in contact ever since.
    answers: BTreeMap<PeerId, Testimony>,
    /// Those that have yet to answer.
    asked: Vec<PeerId>,
    asked_since: Time,
    asked_at: Option<Time>,
    roll_call: Option<RollCall>,
    has_heard_a_sound_member: bool,
}

impl Inquiry {
    pub fn is_open(&self) -> bool {
        self.nonce.is_some()
    }

    pub fn answers(&self) -> impl Iterator<Item = &Testimony> {
        self.answers.values()
    }

    pub fn roll_call(&self) -> Option<&RollCall> {
        self.roll_call.as_ref()
    }

    pub fn has_heard_a_sound_member(&self) -> bool {
        self.has_heard_a_sound_member
    }

    pub fn hear(&mut self, turn: &Turn, member: PeerId, nonce: u32, testimony: Testimony<Vec<u8>>) {
        if self.nonce == Some(nonce)
            && let Some(testimony) = testimony.decode()
        {
            self.has_heard_a_sound_member |= testimony.is_sound;
            self.roll_call.iter_mut().for_each(|roll| roll.hear(member, &testimony, turn.ledger.newest()));
            self.answers.insert(member, testimony);
        }
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        if !turn.cx.needs_proof {
            return *self = Inquiry::default();
        }
        let nonce = *self.nonce.get_or_insert_with(|| turn.rng.random());
        match turn.cx.calls_the_roll {
            Some(shown) => self.roll_call.get_or_insert_default().advance(turn, nonce, shown),
            None => self.roll_call = None,
        }
        let mut voters = turn.other_voters();
        voters.retain(|&voter| turn.reaches(voter) && turn.ledger.roster().is_member(turn.me));
        self.answers.retain(|voter, _| voters.contains(voter));
        let silent = Vec::from_iter(voters.iter().copied().filter(|voter| !self.answers.contains_key(voter)));
        if silent.iter().any(|voter| !self.asked.contains(voter)) {
            (self.asked_since, self.asked_at) = (turn.now, None);
        }
        self.asked = silent;
        let (whom, least, most) = if self.asked.is_empty() {
            (&voters, RENEWAL, LAST_RENEWAL)
        } else {
            (&self.asked, FIRST_REPEAT, LAST_REPEAT)
        };
        // Answers are slow behind a backlog, and of no use until it has come.
        let least = if turn.cx.is_catching_up && turn.cx.awaits_backlog { most } else { least };
        let next_after = |at: Time| at + ((at - self.asked_since) / 8).clamp(least, most);
        if !whom.is_empty() && self.asked_at.is_none_or(|at| turn.is_due(next_after(at))) {
            turn.wake(next_after(turn.now));
            whom.iter().for_each(|&voter| turn.send(voter, Message::AskForTestimony(nonce)));
            self.asked_at = Some(turn.now);
        }
    }
}
