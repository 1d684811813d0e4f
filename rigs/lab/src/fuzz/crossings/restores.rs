//! One peer deletes or settles a marked passage and is shut down. Another brings the text back, and must show its mark at once.

use super::{Crossing, require};
use driftline_protocol::api::Conflict;
use rand::Rng;
use rand::seq::IndexedRandom;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Removal {
    Wipe,
    /// Of the lines that the first conflict is in.
    Cut,
    /// The same, key by key.
    Backspaces,
    Settlement,
}

#[derive(Clone, Copy, Debug)]
enum Return {
    Restore,
    Undo,
    Paste,
}

impl Crossing {
    pub(super) fn remove_and_bring_back(&mut self, text: &str, conflicts: &[Conflict]) -> Result<(), String> {
        let Some(first) = conflicts.first() else { return Ok(()) };
        let [remover, restorer] = [(); 2].map(|()| self.rng.random_range(0..3));
        let removals = [Removal::Wipe, Removal::Cut, Removal::Backspaces, Removal::Settlement];
        let removal = *removals.choose(&mut self.rng).expect("there are some");
        let end = first.position + first.text.len();
        let lines = text[..first.position].rfind('\n').map_or(0, |at| at + 1)
            ..text[end..].find('\n').map_or(text.len(), |at| end + at + 1);
        match removal {
            Removal::Wipe => self.fleet.splice(remover, 0..text.len(), ""),
            Removal::Cut => self.fleet.splice(remover, lines, ""),
            Removal::Backspaces => lines.rev().for_each(|at| self.fleet.splice(remover, at..at + 1, "")),
            Removal::Settlement => {
                require(self.fleet.settle_conflict(remover, first, Some("5")).is_ok(), "a settlement is refused")?
            }
        }
        self.stay_apart();
        let (now, _) = self.meet()?;
        if remover != restorer {
            self.fleet.stop(remover);
        }
        let head = std::iter::zip(now.bytes(), text.bytes()).take_while(|(a, b)| a == b).count();
        let tail = std::iter::zip(now[head..].bytes().rev(), text[head..].bytes().rev()).take_while(|(a, b)| a == b);
        let tail = tail.count();
        let (old, new) = (head..now.len() - tail, &text[head..text.len() - tail]);
        // A paste must bring a whole sentence that was deleted at once. One character is a key.
        let ways = if matches!(removal, Removal::Wipe | Removal::Cut) && new.len() > 1 { 3 } else { 2 };
        let way = [Return::Restore, Return::Undo, Return::Paste][self.rng.random_range(0..ways)];
        match way {
            Return::Restore => self.fleet.restore_text(restorer, old, new),
            Return::Undo => self.fleet.undo_to(restorer, old, new),
            Return::Paste => self.fleet.paste(restorer, 0..now.len(), text),
        }
        let at_once = self.fleet.conflicts(restorer).unwrap_or_default();
        self.fleet.start(remover);
        self.count("crossings: marked passages brought back", true);
        for shown in [at_once, self.meet()?.1] {
            let is_marked =
                |at: usize| shown.iter().any(|it| (it.position..=it.position + it.text.len()).contains(&at));
            let is_written = |word: &str| self.had.iter().any(|had| had.split_whitespace().any(|it| it == word));
            let is_back = |it: &Conflict| {
                let mut places = it.position..=it.position + it.text.len();
                let mut garbled = text[it.position..][..it.text.len()].split_whitespace().filter(|it| !is_written(it));
                let start = |word: &str| word.as_ptr().addr() - text.as_ptr().addr();
                match removal {
                    // Keys shorten a long passage before they reach what is in dispute.
                    Removal::Backspaces => {
                        places.any(is_marked) && garbled.all(|it| (start(it)..start(it) + it.len()).all(is_marked))
                    }
                    _ => places.all(is_marked),
                }
            };
            let failure = format!("{removal:?} by {remover} and {way:?} by {restorer} lose a mark of {conflicts:?}");
            require(conflicts.iter().all(is_back), &failure)?;
        }
        Ok(())
    }
}
