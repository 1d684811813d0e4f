//! People who are in contact go on editing in and beside a document's conflicts, and then settle one.
//!
//! 1. A choice deletes nothing that was written since, and brings back no word that was deleted since.
//! 2. A settlement of a passage that has changed since it was shown is refused, and changes nothing.
//! 3. Any other gives exactly the text that was shown, on every peer.
//! 4. Undoing it brings back the text and its conflict, of which the first rule still holds.
//!
//! Only what must stay has capital letters. The text must be ASCII.

use crate::chance::generator;
use crate::fleet::Fleet;
use driftline_protocol::api::Conflict;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const KEY: Duration = Duration::from_millis(100);
/// A shorter word may stand in another wording by chance.
const SHORTEST_TRACED: usize = 5;

struct Sitting<'a> {
    rng: SmallRng,
    fleet: &'a mut Fleet,
    counts: &'a mut BTreeMap<&'static str, u64>,
    deleted: Vec<String>,
    /// What has happened, for a failure to tell.
    story: String,
}

/// All peers must be awake and in contact.
pub fn edit_and_settle(fleet: &mut Fleet, seed: u64, counts: &mut BTreeMap<&'static str, u64>) -> Result<(), String> {
    let (rng, story) = (generator(seed, "settlements", 0), format!("{:?}", fleet.text(0)));
    let mut sitting = Sitting { rng, fleet, counts, deleted: Vec::new(), story };
    sitting.play().map_err(|failure| format!("{failure}, after {}", sitting.story))
}

/// All of `text`, with this `wording` in the place of the conflict.
pub fn settled(text: &str, conflict: &Conflict, wording: &str) -> String {
    [&text[..conflict.position], wording, &text[place(conflict).end..]].concat()
}

pub fn require(is_so: bool, failure: &str) -> Result<(), String> {
    if is_so { Ok(()) } else { Err(failure.into()) }
}

fn place(conflict: &Conflict) -> Range<usize> {
    conflict.position..conflict.position + conflict.text.len()
}

impl Sitting<'_> {
    fn play(&mut self) -> Result<(), String> {
        for number in 0..self.rng.random_range(0..4) {
            let (text, conflicts) = self.shown();
            let Some(conflict) = conflicts.choose(&mut self.rng) else { return Ok(()) };
            let changed = self.edit(&text, conflict, number);
            self.spread();
            let (now, peer) = (self.judge_choices()?.0, self.anyone());
            if now != text && conflict.position < changed.start && changed.end < place(conflict).end {
                require(self.fleet.settle_conflict(peer, conflict, Some("5")).is_err(), "unseen text is replaced")?;
                require(self.fleet.text(peer) == now, "a refused settlement changes the text")?;
            }
        }
        let (text, conflicts) = self.shown();
        let Some(conflict) = conflicts.choose(&mut self.rng) else { return Ok(()) };
        let choices = Vec::from_iter(conflict.choices.iter().flatten().map(|it| Some(&**it)).chain([None, Some("5")]));
        let (choice, peer) = (*choices.choose(&mut self.rng).expect("there are some"), self.anyone());
        self.story += &format!(", {peer} settles {:?} as {choice:?}", conflict.text);
        require(self.fleet.settle_conflict(peer, conflict, choice).is_ok(), "a settlement is refused")?;
        self.spread();
        let due = settled(&text, conflict, choice.unwrap_or(&conflict.text));
        require(self.fleet.peers().all(|peer| self.fleet.text(peer) == due), "a settlement gives another text")?;
        require(self.fleet.reopen_conflict(peer, conflict).is_ok(), "a settlement cannot be undone")?;
        self.spread();
        let (now, conflicts) = self.judge_choices()?;
        require(now == text, "an undo gives another text")?;
        let is_back = |it: &Conflict| it.position <= conflict.position && place(conflict).end <= place(it).end;
        require(conflicts.iter().any(is_back), "an undo leaves the passage unmarked")
    }

    fn anyone(&mut self) -> usize {
        self.rng.random_range(self.fleet.peers())
    }

    fn shown(&mut self) -> (String, Vec<Conflict>) {
        (self.fleet.text(0), self.fleet.conflicts(0).unwrap_or_default())
    }

    /// Sometimes for so long that the edit's own seal has served.
    fn spread(&mut self) {
        self.fleet.settle();
        self.fleet.run_for(Duration::from_secs(*[5, 40, 400].choose(&mut self.rng).expect("there are some")));
    }

    /// One edit in or right beside the `conflict`. Returns what it replaced.
    fn edit(&mut self, text: &str, conflict: &Conflict, number: u8) -> Range<usize> {
        let Range { start, end } = place(conflict);
        let at = self.rng.random_range(start..=end);
        let word = text[..at].trim_end_matches(|c: char| !c.is_whitespace()).len()
            ..text.len() - text[at..].trim_start_matches(|c: char| !c.is_whitespace()).len();
        let line_end = text[at..].find('\n').map_or(text.len(), |it| at + it);
        let line_start = text[..at].rfind('\n').map_or(0, |it| it + 1);
        let new = format!("NEW{}", char::from(b'A' + number));
        let (old, new) = match self.rng.random_range(0..7) {
            0 => (word.end..word.end, format!(" {new}")),
            1 => (line_end..line_end, format!(". {new} AND MORE.")),
            2 => (line_start..line_start, format!("{new} LINE\n")),
            3 => (line_end..line_end, format!("\n{new} LINE")),
            4 => (at..word.end.min(at + 1), "Q".into()),
            5 if !word.is_empty() => (word.clone(), String::new()),
            _ => (word.clone(), new),
        };
        if old.len() >= SHORTEST_TRACED {
            self.deleted.push(text[old.clone()].into());
        }
        let (peer, is_typed) = (self.anyone(), self.rng.random());
        self.story += &format!(", {peer} makes {old:?} {new:?}{}", if is_typed { " by keys" } else { "" });
        if is_typed {
            let backspaces = old.clone().rev().map(|at| (at..at + 1, ""));
            for (range, key) in backspaces.chain((0..new.len()).map(|n| (old.start + n..old.start + n, &new[n..=n]))) {
                self.fleet.splice(peer, range, key);
                self.fleet.run_for(KEY);
            }
        } else {
            self.fleet.splice(peer, old.clone(), &new);
        }
        old
    }

    fn judge_choices(&mut self) -> Result<(String, Vec<Conflict>), String> {
        let (text, conflicts) = self.shown();
        let later = |text: &str| Vec::from_iter(('A'..='Z').map(|capital| text.matches(capital).count()));
        for conflict in &conflicts {
            for choice in conflict.choices.iter().flatten() {
                let after = settled(&text, conflict, choice);
                let is_back = |word: &String| after.matches(word).count() > text.matches(word).count();
                let case = format!("{:?} would be {choice:?}, of {:?}", conflict.text, conflict.sides);
                require(later(&after) == later(&text), &format!("a choice changes later text: {case}"))?;
                require(!self.deleted.iter().any(is_back), &format!("a choice undoes a later delete: {case}"))?;
            }
            let is_offered = conflict.choices.iter().any(Option::is_some);
            *self.counts.entry("settlements: conflicts that were edited").or_default() += 1;
            *self.counts.entry("settlements: those with a choice").or_default() += u64::from(is_offered);
        }
        Ok((text, conflicts))
    }
}
