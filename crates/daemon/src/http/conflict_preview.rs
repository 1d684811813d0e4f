//! What a settlement would do to its passage, word by word, for the page and the command to show.

use driftline_protocol::common::{Stretch, block_bytes, blocks_and_spaces, common_within};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Text that stays, and then text that goes, and what comes in its place. Any of them may be empty.
#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rewording {
    pub kept: String,
    pub deleted: String,
    pub inserted: String,
}

/// Of Myers' algorithm, which takes about a second for them. What is left then is shown as replaced whole.
const MOST_STEPS: u64 = 500_000_000;

/// From left to right, through all of both texts.
pub fn rewordings(old: &str, new: &str) -> Vec<Rewording> {
    let mut comparison = Comparison { all: Vec::new(), kept: String::new(), steps: MOST_STEPS };
    comparison.compare(old, new, block_bytes(old.len() + new.len()));
    let Comparison { mut all, kept, .. } = comparison;
    all.extend((!kept.is_empty()).then_some(Rewording { kept, deleted: String::new(), inserted: String::new() }));
    all
}

struct Comparison {
    all: Vec<Rewording>,
    /// Since the last of those.
    kept: String,
    steps: u64,
}

impl Comparison {
    /// Long texts are compared in blocks first, and then word by word where those differ.
    fn compare(&mut self, old: &str, new: &str, least_bytes: usize) {
        let [old, new] = [old, new].map(|text| blocks_and_spaces(text, char::is_whitespace, least_bytes));
        let pairs = common_within(&old, &new, &mut self.steps);
        for (differing, same) in Stretch::whole(old.len(), new.len()).split(pairs) {
            let (deleted, inserted) = (old[differing.old].concat(), new[differing.new].concat());
            let has_both = !deleted.is_empty() && !inserted.is_empty();
            if least_bytes > 0 && has_both && self.steps > 0 && block_bytes(deleted.len() + inserted.len()) == 0 {
                self.compare(&deleted, &inserted, 0);
            } else if !deleted.is_empty() || !inserted.is_empty() {
                self.replace(deleted, inserted);
            }
            self.kept.extend(same.map(|(at, _)| old[at]));
        }
    }

    fn replace(&mut self, deleted: String, inserted: String) {
        let kept = std::mem::take(&mut self.kept);
        match self.all.last_mut().filter(|_| kept == " ") {
            Some(last) => {
                last.deleted.extend([kept.as_str(), &deleted]);
                last.inserted.extend([kept, inserted]);
            }
            None => self.all.push(Rewording { kept, deleted, inserted }),
        }
    }
}

#[test]
fn a_passage_of_megabytes_still_shows_the_one_word_that_changes() {
    let old = String::from_iter((0..300_000u64).map(|n| format!("{} kn\n", n * n % 9973)));
    let new = [&old[..1_000_000], &old[1_000_000..].replacen("kn", "m/s", 1)].concat();
    let all = rewordings(&old, &new);
    assert_eq!(Vec::from_iter(all.iter().map(|it| [&it.deleted, &it.inserted])), [["kn", "m/s"], ["", ""]]);
    assert!(all.iter().flat_map(|it| [&*it.kept, &it.inserted]).collect::<String>() == new);
}
