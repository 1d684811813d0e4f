//! What others have done to the lines of a base. Ids say which line is which, so a twin is never taken for another.

use crate::files::common::{Pair, Stretch, rising};
use crate::files::diff::hunks;
use crate::files::lines::Lines;
use crate::files::origins::Origins;
use driftline_text::Id;
use std::collections::HashMap;

/// The hunks that make the document of the base. Each is as small as ids allow, so two may touch.
pub fn changes(base: (&Lines, &Origins), document: (&Lines, &Origins)) -> Vec<Stretch> {
    let (old, new) = (&base.0.all, &document.0.all);
    if old == new {
        return Vec::new();
    } else if has_only_grown(base, document) {
        return vec![Stretch { old: old.len()..old.len(), new: old.len()..new.len() }];
    }
    let (mut changes, mut from) = (Vec::new(), (0, 0));
    for to in boundaries(base, document).chain([(old.len(), new.len())]) {
        let (was, is) = (&old[from.0..to.0], &new[from.1..to.1]);
        // A line that was typed anew as it had been, by an undo or another import, is as good as untouched.
        for hunk in if was == is { Vec::new() } else { hunks(was, is) } {
            let [old, new] = [(hunk.old, from.0), (hunk.new, from.1)].map(|(it, from)| from + it.start..from + it.end);
            changes.push(Stretch { old, new });
        }
        from = to;
    }
    changes
}

/// As a log does. Each line of the base then has its boundaries, so they need not be looked up.
fn has_only_grown(base: (&Lines, &Origins), document: (&Lines, &Origins)) -> bool {
    let count = 2 * base.0.count();
    document.0.all.starts_with(&base.0.all)
        && edges(base).zip(edges(document)).take_while(|(old, new)| old == new).count() == count
}

/// Places between two lines that both texts have: the same character begins a line in both, or ends one.
fn boundaries(base: (&Lines, &Origins), document: (&Lines, &Origins)) -> impl Iterator<Item = Pair> {
    let places = HashMap::<_, _>::from_iter(edges(document).map(|(edge, id)| ((id, edge % 2), edge)));
    let pairs = Vec::from_iter(edges(base).filter_map(|(edge, id)| Some((edge, *places.get(&(id, edge % 2))?))));
    rising(&pairs).into_iter().map(|(old, new)| (old.div_ceil(2), new.div_ceil(2)))
}

/// The first character of line `n` is edge `2n`, and its line end is edge `2n + 1`.
fn edges((lines, origins): (&Lines, &Origins)) -> impl Iterator<Item = (usize, Id)> {
    let positions = (0..lines.count() + lines.closed().len()).map(|it| (it, lines.position(it.div_ceil(2)) - it % 2));
    positions.filter_map(|(edge, position)| Some((edge, origins.id_at(position)?)))
}
