//! Taking erased text out of seals. A conflict stays, and its sides have "…" for what the document no longer has.

use super::seal::{Demand, Seal};
use super::text::Text;

/// Returns whether it had anything but white space that `text` has not.
pub fn unquote(seal: &mut Seal, text: Text) -> bool {
    let before = seal.clone();
    let Seal { passage, context, demand, .. } = seal;
    let runs = passage.left.iter_mut().chain(&mut passage.runs).chain(&mut passage.right);
    for run in runs.chain(context.iter_mut().flatten()) {
        let live: usize = text.stretches(run.ids).iter().map(|stretch| stretch.len()).sum();
        run.text.take_if(|copy| (live as u64) < run.ids.len && !copy.trim().is_empty());
    }
    if let Demand::Disputed(sides) = demand {
        // These have no ids.
        let all = text.slice(0..text.len());
        for side in sides {
            let unquoted =
                |it: &str| if all.contains(it.trim_end()) { it.into() } else { it.replace(it.trim_end(), "…") };
            let kept = String::from_iter(side.text.split_inclusive(char::is_whitespace).map(unquoted));
            side.is_partial |= kept != side.text;
            side.text = kept;
        }
    }
    *seal != before
}
