//! People take turns to edit and delete a text that has conflicts, until some or all of it is gone. Then one restores the text as it
//! stood between two turns, while the others' laptops are shut. Every passage that was marked then must be marked again at once.
//!
//! The text must be ASCII.

use super::settlements::require;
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

/// All peers must be awake and in contact.
pub fn edit_and_restore(fleet: &mut Fleet, seed: u64, counts: &mut BTreeMap<&'static str, u64>) -> Result<(), String> {
    let (mut rng, mut versions, mut story) = (generator(seed, "versions", 0), Vec::new(), String::new());
    for turns_left in (0..rng.random_range(1..6)).rev() {
        let (text, conflicts) = (fleet.text(0), fleet.conflicts(0).unwrap_or_default());
        let Some(conflict) = conflicts.choose(&mut rng) else { break };
        let old = if turns_left == 0 && rng.random() { 0..text.len() } else { beside(&mut rng, conflict, text.len()) };
        let (peer, is_typed) = (rng.random_range(fleet.peers()), old.len() < 40 && rng.random());
        let new = *["", "", "Q", "NEW ONE"].choose(&mut rng).expect("there are some");
        story += &format!(", {peer} makes {old:?} of {text:?} {new:?}{}", if is_typed { " by keys" } else { "" });
        if is_typed {
            let backspaces = old.clone().rev().map(|at| (at..at + 1, ""));
            for (range, key) in backspaces.chain((0..new.len()).map(|n| (old.start + n..old.start + n, &new[n..=n]))) {
                fleet.splice(peer, range, key);
                fleet.run_for(KEY);
            }
        } else if !old.is_empty() || !new.is_empty() {
            fleet.splice(peer, old, new);
        }
        fleet.settle();
        fleet.run_for(Duration::from_secs(*[5, 70, 400].choose(&mut rng).expect("there are some")));
        versions.push((text, conflicts));
    }
    let (Some((text, conflicts)), restorer) = (versions.choose(&mut rng), rng.random_range(fleet.peers())) else {
        return Ok(());
    };
    fleet.peers().filter(|&peer| peer != restorer).for_each(|peer| fleet.stop(peer));
    let now = fleet.text(restorer);
    if now == *text {
        return Ok(());
    }
    let head = std::iter::zip(now.bytes(), text.bytes()).take_while(|(a, b)| a == b).count();
    let tail =
        std::iter::zip(now[head..].bytes().rev(), text[head..].bytes().rev()).take_while(|(a, b)| a == b).count();
    let new = head..text.len() - tail;
    fleet.restore_text(restorer, head..now.len() - tail, &text[new.clone()]);
    let shown = fleet.conflicts(restorer).unwrap_or_default();
    for conflict in conflicts {
        let mut letters = place(conflict).filter(|&at| !text.as_bytes()[at].is_ascii_whitespace());
        let is_back = letters.all(|at| shown.iter().any(|it| place(it).contains(&at)));
        let marked = Vec::from_iter(shown.iter().map(place));
        let failure = format!("to restore {new:?} of {text:?} marks {marked:?}, and not {:?}{story}", place(conflict));
        require(is_back, &failure)?;
        *counts.entry("versions: conflicts that were restored").or_default() += 1;
    }
    Ok(())
}

fn place(conflict: &Conflict) -> Range<usize> {
    conflict.position..conflict.position + conflict.text.len()
}

/// A stretch that begins in the `conflict` or near it, in a text of this length.
fn beside(rng: &mut SmallRng, conflict: &Conflict, len: usize) -> Range<usize> {
    let Range { start, end } = place(conflict);
    let (at, most) =
        (rng.random_range(start.saturating_sub(20)..=len.min(end + 10)), if rng.random() { 4 } else { 40 });
    at..len.min(at + rng.random_range(0..most))
}
