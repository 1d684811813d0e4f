//! How the leader makes a checkpoint.
//!
//! It **polls** the voters, and each **votes** with the ids of the edits that it holds. Those that a majority holds are
//! the next cut. The leader also enters in the table each member's row, once the cut covers what that row owes.
//!
//! While edits flow there is a checkpoint every 30 s. When they stop there are only those that bring the table up to
//! date, and those end, because a row can rise only so often before it reaches the last checkpoint whose cut grew.

use super::message::{Message, Poll, Vote};
use super::turn::Turn;
use super::waiting::Waiting;
use crate::change::Index;
use crate::codec::{decode_version, encode_version};
use crate::identity::PeerId;
use crate::ledger::{Evidence, Ledger, Record, SignedRow};
use crate::time::Time;
use driftline_rules::Rule;
use driftline_text::{Id, Span, Version};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(30);

/// While a returning vessel's edits come in, document by document, a cut can have a gap for each one still missing.
/// Every link must carry those gaps, and every peer keep them. That vessel holds up cleanup anyway, so checkpoints and
/// repeated polls are spaced out by this much for each gap.
const TIME_PER_HOLE: Duration = Duration::from_millis(5);
const LONGEST_INTERVAL: Duration = Duration::from_secs(600);

/// A voter whose link is too thin for the load holds the open documents' edits and not the rest, which makes a gap for each
/// keystroke. Were those in a cut, every link would have to carry them too. So with more new gaps than this it votes for
/// nothing new, until it has caught up or [`LONGEST_INTERVAL`] has passed. The gaps that lost edits leave never close.
const MOST_NEW_HOLES: usize = 500;
/// Fewer are too many if they would hold the thinnest voter's link for longer than this.
const LONGEST_TIME_FOR_HOLES: Duration = Duration::from_secs(1);
const BYTES_PER_HOLE: usize = 3;

/// The first edits after a pause wait this long, so that others can share their checkpoint.
const GATHER: Duration = Duration::from_secs(10);

/// Between checkpoints that only bring the table up to date.
const TABLE_INTERVAL: Duration = Duration::from_secs(15);

/// Between any two, so that a wave of joiners shares them.
const LEAST_INTERVAL: Duration = Duration::from_secs(2);

/// A rush has so many ids in two checkpoints. It is over once edits pause, and then cleanup need not wait out the interval:
/// a further checkpoint costs little beside those.
const RUSH_IDS: u64 = 20_000;
/// One paste is no rush, however long. It may still be on its way over a thin link, which a checkpoint would have to share.
const MOST_IDS_IN_A_ROW: u64 = RUSH_IDS / 3 + 1;
const RUSH_LULL: Duration = Duration::from_secs(2);

/// Seals that have paused for so long are taken to have ended.
const SEALS_LULL: Duration = Duration::from_secs(4);

/// How long a majority of votes waits for the rest, and how long a poll waits before it is repeated.
const STRAGGLERS: Duration = Duration::from_secs(2);
const REPEAT: Duration = Duration::from_secs(8);

impl Poll {
    fn of(ledger: &Ledger) -> Poll {
        Poll { after: ledger.newest().index, fresh_from: ledger.fresh_from() }
    }

    /// Rule `fresh-votes`: what a voter holds may include dead edits until it has read the record that killed them.
    fn admits(self, read: Index) -> bool {
        read >= self.fresh_from || !Rule::FreshVotes.holds()
    }

    /// Votes, if this voter has read enough. Returns whether the poll is answered or out of date.
    pub fn answer(self, turn: &mut Turn, leader: PeerId) -> bool {
        let newest = turn.ledger.newest();
        if newest.index != self.after || !self.admits(turn.cx.read) {
            return newest.index > self.after;
        }
        let (cut, have) = (newest.cut.clone(), ids_to_vote_for(turn));
        let vote = Vote { poll: self, read: turn.cx.read, have: encode_version(&have, &cut) };
        turn.send(leader, Message::Vote(vote));
        true
    }
}

/// All that this voter holds, or only the newest cut while the rest is [ragged](MOST_NEW_HOLES).
fn ids_to_vote_for(turn: &mut Turn) -> Version {
    let (cut, mut have) = (&turn.ledger.newest().cut, turn.cx.have.clone());
    have.merge(cut);
    let new_holes = have.holes().saturating_sub(cut.holes());
    let is_ragged =
        new_holes > MOST_NEW_HOLES || turn.time_to_spread(new_holes * BYTES_PER_HOLE) > LONGEST_TIME_FOR_HOLES;
    if is_ragged && turn.cx.awaits_backlog && turn.age.since(turn.ledger.age()) < LONGEST_INTERVAL {
        turn.counts.bump("ragged vote held back");
        return Version::clone(cut);
    }
    have
}

struct PollRound {
    poll: Poll,
    /// How far each voter had read, and what it holds beyond the cut.
    votes: BTreeMap<PeerId, (Index, Version)>,
    repeat_at: Time,
    close_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Checkpoints {
    /// For each member, the oldest and the newest row that the table lacks. With only the newest, a member whose edits
    /// always lag behind its rows would never be counted.
    rows: BTreeMap<PeerId, [SignedRow; 2]>,
    last: Option<Time>,
    /// Since when someone has held edits that no cut covers.
    uncut_since: Option<Time>,
    round: Option<PollRound>,
    /// When the last poll ended.
    polled: Option<Time>,
    /// How many ids it added to the cut.
    last_growth: u64,
    /// It was the first poll since the last change to anything but seals.
    has_new_edits: bool,
}

impl Checkpoints {
    pub fn take_row(&mut self, ledger: &Ledger, signed: SignedRow) {
        let held = self.rows.entry(signed.row.member).or_insert_with(|| [signed.clone(), signed.clone()]);
        let released = held.iter_mut().filter(|held| signed.row.releases(&held.row, &ledger.newest().cut));
        released.for_each(|held| held.clone_from(&signed));
        if signed.row.acknowledged > held[1].row.acknowledged {
            held[1] = signed;
        }
    }

    /// Someone holds edits that no cut covers.
    pub fn expect_news(&mut self, now: Time) {
        self.uncut_since.get_or_insert(now);
    }

    pub fn is_polling(&self) -> bool {
        self.round.is_some()
    }

    /// Whether a poll is due, and none has ended since then.
    pub fn awaits_first_poll(&self, since: Time) -> bool {
        self.uncut_since.is_some() && self.polled < Some(since)
    }

    pub fn count(&mut self, turn: &Turn, from: PeerId, vote: Vote) {
        let cut = &turn.ledger.newest().cut;
        if let Some(round) = &mut self.round
            && [round.poll, Poll::of(turn.ledger)] == [vote.poll; 2]
            && vote.poll.admits(vote.read)
            && let Ok(have) = decode_version(&vote.have, cut)
        {
            round.votes.insert(from, (vote.read, have.without(cut)));
        }
    }

    /// The next checkpoint, if it is time for one.
    pub fn advance(&mut self, turn: &mut Turn, waiting: &Waiting) -> Option<(Record, Evidence)> {
        self.forget_counted(turn.ledger);
        let cut = turn.ledger.newest().cut.clone();
        if self.uncut_since.is_none() {
            let is_owed = self.rows.values().any(|[_, newest]| !newest.row.is_paid_by(&cut, turn.ledger.roster()));
            if is_owed || turn.holds_uncut() {
                self.expect_news(turn.now);
            }
        }
        let Some(uncut_since) = self.uncut_since else {
            let ledger = &turn.ledger;
            let all_are_in = ledger.silence().stable_limit(&self.table(ledger, &cut)) >= ledger.news();
            let interval = if all_are_in || ledger.epoch_is_new() { LEAST_INTERVAL } else { TABLE_INTERVAL };
            let record = turn.is_due(self.after_last(interval)).then(|| self.record(turn, waiting, &cut, None))??;
            self.last = Some(turn.now);
            return Some(record);
        };

        if self.round.is_none() {
            let due = self.next_poll(turn, uncut_since);
            if !turn.is_due(due) {
                // The holes may close sooner.
                turn.wake(turn.now + INTERVAL);
                return None;
            }
            self.has_new_edits = self.last.is_none_or(|last| last < turn.cx.only_seals.start);
            self.last = Some(turn.now);
        }
        let (cut, read) = self.poll(turn)?;
        (self.round, self.uncut_since, self.polled) = (None, None, Some(turn.now));
        self.last_growth = uncut_ids(&cut, turn.ledger);
        self.record(turn, waiting, &cut, Some(read))
    }

    fn after_last(&self, interval: Duration) -> Time {
        self.last.map_or(Time::default(), |last| last + interval)
    }

    /// When the voters are to be asked about the edits that have been uncut since then.
    fn next_poll(&self, turn: &mut Turn, uncut_since: Time) -> Time {
        if turn.ledger.epoch_is_new() {
            return self.after_last(LEAST_INTERVAL);
        }
        let usual = self.after_last(spaced(INTERVAL, turn)).max(uncut_since + GATHER);
        let soonest = self.after_last(spaced(LEAST_INTERVAL, turn));
        let Range { start: last_edit, end: last_seal } = turn.cx.only_seals;
        if turn.cx.awaits_backlog {
            usual
        } else if self.last.is_some_and(|last| turn.cx.only_seals.contains(&last)) {
            // Seals trail the last edits, and their markers stay until a checkpoint has them too. They can trickle in for
            // a minute, and one checkpoint at their end does as much as a dozen along the way.
            // But the edits' own markers do not wait for that, and the rows that free them may owe seals.
            let frees_edits = self.has_new_edits && self.have_all_acknowledged(turn.ledger);
            usual.min(if frees_edits { soonest } else { soonest.max(uncut_since.max(last_seal) + SEALS_LULL) })
        } else if turn.is_due(last_edit + RUSH_LULL)
            && self.last_growth.saturating_add(uncut_ids(turn.cx.have, turn.ledger)) >= RUSH_IDS
        {
            usual.min(soonest)
        } else {
            usual
        }
    }

    /// Whether the newest cut will be stable once the rows that have come are counted.
    fn have_all_acknowledged(&self, ledger: &Ledger) -> bool {
        let mut table = ledger.rows();
        self.rows.iter().for_each(|(member, [_, newest])| table[usize::from(member.0)] = newest.row.acknowledged);
        ledger.silence().stable_limit(&table) >= ledger.news()
    }

    /// Once enough votes are in: the next cut, and the least that any of their voters had read of the ledger.
    fn poll(&mut self, turn: &mut Turn) -> Option<(Version, Index)> {
        let poll = Poll::of(turn.ledger);
        if self.round.take_if(|round| round.poll != poll).is_some() {
            turn.counts.bump("poll-overtaken");
        }
        let round =
            self.round.get_or_insert(PollRound { poll, votes: BTreeMap::new(), repeat_at: turn.now, close_at: None });
        round.votes.retain(|voter, _| turn.ledger.voters().contains(voter));
        let mut missing = turn.other_voters();
        missing.retain(|voter| turn.reaches(*voter) && !round.votes.contains_key(voter));
        if turn.is_due(round.repeat_at) {
            let crossing = turn.time_to_spread(turn.uncut_bytes());
            round.repeat_at = turn.now + REPEAT.max(crossing).max(spaced(Duration::ZERO, turn) / 4);
            turn.wake(round.repeat_at);
            missing.iter().for_each(|&voter| turn.send(voter, Message::Poll(poll)));
        }

        let leader_votes = poll.admits(turn.cx.read);
        let has_majority = round.votes.len() + usize::from(leader_votes) >= turn.majority();
        let is_complete = missing.is_empty() && leader_votes;
        if !has_majority || !(is_complete || turn.is_due(*round.close_at.get_or_insert(turn.now + STRAGGLERS))) {
            return None;
        }
        let mut cut = Version::clone(&turn.ledger.newest().cut);
        if leader_votes {
            round.votes.insert(turn.me, (turn.cx.read, ids_to_vote_for(turn).without(&cut)));
        }
        assert!(round.votes.len() >= turn.majority(), "a cut needs the votes of a majority");
        cut.extend(held_by(turn.majority(), round.votes.values().map(|vote| &vote.1)));
        Some((cut, round.votes.values().map(|vote| vote.0).min()?))
    }

    /// A checkpoint with this cut, unless it would tell nobody anything.
    fn record(
        &self,
        turn: &mut Turn,
        waiting: &Waiting,
        cut: &Version,
        read: Option<Index>,
    ) -> Option<(Record, Evidence)> {
        let ledger = &*turn.ledger;
        let rows = self.table(ledger, cut);
        let stable = waiting.newest_within(turn.cx.store, ledger, ledger.silence().stable_limit(&rows));
        let catches_up = rows.iter().zip(ledger.rows()).any(|(&new, old)| old < new.min(ledger.news()));
        let has_news = *cut != *ledger.newest().cut || ledger.epoch_is_new();
        if !(has_news || catches_up || stable.is_some() || ledger.silence().hides_blockers(turn.age)) {
            return None;
        }
        turn.counts.bump("checkpoint");
        let (stable, attestation) = stable.unzip();
        let (read, stable) = (read.unwrap_or(ledger.index()), stable.as_ref().unwrap_or(ledger.stable()));
        let is_counted = |SignedRow { row, .. }: &&SignedRow| {
            row.acknowledged == rows[usize::from(row.member.0)]
                && row.acknowledged > ledger.row(row.member)
                && row.is_paid_by(cut, ledger.roster())
        };
        let counted = self.rows.values().filter_map(|held| held.iter().find(is_counted)).cloned().collect();
        Some((
            Record::Checkpoint(ledger.propose(cut, read, &rows, stable)),
            Evidence::Rows(counted, attestation.flatten()),
        ))
    }

    /// Everyone's row. One counts only once `cut` covers what it owes, so that stability kills none of those edits.
    fn table(&self, ledger: &Ledger, cut: &Version) -> Vec<Index> {
        let mut table = ledger.rows();
        for SignedRow { row, .. } in self.rows.values().flatten() {
            let counted = &mut table[usize::from(row.member.0)];
            if row.acknowledged > *counted
                && row.acknowledged <= ledger.newest().index
                && row.is_paid_by(cut, ledger.roster())
            {
                *counted = row.acknowledged;
            }
        }
        table
    }

    fn forget_counted(&mut self, ledger: &Ledger) {
        self.rows.retain(|_, [oldest, newest]| {
            if !ledger.lacks(&oldest.row) {
                oldest.clone_from(newest);
            }
            ledger.lacks(&newest.row)
        });
    }
}

fn uncut_ids(ids: &Version, ledger: &Ledger) -> u64 {
    ids.spans_not_in(&ledger.newest().cut).map(|span| span.len.min(MOST_IDS_IN_A_ROW)).sum()
}

fn spaced(least: Duration, turn: &Turn) -> Duration {
    (TIME_PER_HOLE * turn.cx.have.holes() as u32).clamp(least, LONGEST_INTERVAL)
}

/// The ids that at least `quorum` of the versions have.
fn held_by<'a>(quorum: usize, versions: impl Iterator<Item = &'a Version>) -> Vec<Span> {
    let edges = versions.flat_map(Version::spans).flat_map(|span| [(span.start, true), (span.end(), false)]);
    let mut edges: Vec<(Id, bool)> = edges.collect();
    edges.sort_unstable();
    let (mut holders, mut held) = (0, Vec::new());
    for pair in edges.windows(2) {
        let ((from, opens), (to, _)) = (pair[0], pair[1]);
        holders = if opens { holders + 1 } else { holders - 1 };
        if holders >= quorum {
            held.push(Span::new(from.stream, from.counter..to.counter));
        }
    }
    held
}
