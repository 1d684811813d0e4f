//! What a settlement would do to its passage, word by word, for the page and the command to show.

use driftline_protocol::common::{Stretch, common};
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
    let (mut all, mut kept) = (Vec::<Rewording>::new(), String::new());
    for (differing, same) in Stretch::whole(old.len(), new.len()).split(common(&old, &new)) {
        let (deleted, inserted) = (old[differing.old].concat(), new[differing.new].concat());
        if !deleted.is_empty() || !inserted.is_empty() {
            let kept = std::mem::take(&mut kept);
            match all.last_mut().filter(|_| kept == " ") {
                Some(last) => {
                    last.deleted.extend([kept.as_str(), &deleted]);
                    last.inserted.extend([kept, inserted]);
                }
                None => all.push(Rewording { kept, deleted, inserted }),
            }
        }
        kept.extend(same.map(|(at, _)| old[at]));
    }
    all.extend((!kept.is_empty()).then_some(Rewording { kept, deleted: String::new(), inserted: String::new() }));
    all
}
