//! What a settlement would do to its passage, word by word, for the page and the command to show.

use imara_diff::{Algorithm, Diff, InternedInput};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Text that stays, and then text that goes, and what comes in its place. Any of them may be empty.
#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rewording {
    pub kept: String,
    pub deleted: String,
    pub inserted: String,
}

/// From left to right, through all of both texts.
pub fn rewordings(old: &str, new: &str) -> Vec<Rewording> {
    let [old, new] = [old, new].map(|text| {
        let words = text.split_inclusive(char::is_whitespace).map(|it| it.split_at(it.trim_end().len()));
        Vec::from_iter(words.flat_map(<[&str; 2]>::from).filter(|it| !it.is_empty()))
    });
    let mut input = InternedInput::default();
    input.update_before(old.iter().copied());
    input.update_after(new.iter().copied());
    let (mut all, mut done) = (Vec::<Rewording>::new(), 0);
    for hunk in Diff::compute(Algorithm::Myers, &input).hunks() {
        let [before, after] = [hunk.before, hunk.after].map(|it| it.start as usize..it.end as usize);
        let kept = old[std::mem::replace(&mut done, before.end)..before.start].concat();
        let (deleted, inserted) = (old[before].concat(), new[after].concat());
        match all.last_mut().filter(|_| kept == " ") {
            Some(last) => {
                last.deleted.extend([kept.as_str(), &deleted]);
                last.inserted.extend([kept, inserted]);
            }
            None => all.push(Rewording { kept, deleted, inserted }),
        }
    }
    let rest = Rewording { kept: old[done..].concat(), deleted: String::new(), inserted: String::new() };
    all.extend((done < old.len()).then_some(rest));
    all
}
