//! Text that is put back, after a write-off or an emptying, has new ids. Each author moves its seals over to those.

use super::passage::Run;
use super::published::{self, Editor, Published};
use super::seal::Seal;
use crate::change::DocId;
use crate::documents::shows;
use crate::first::First;
use crate::retyped::Retyped;
use std::collections::BTreeSet;

/// `notes` is the document that [`Retyped`] reads. Returns whether a seal still waits for its new characters.
pub fn follow(editor: &mut Editor, doc: DocId, published: &Published, notes: DocId) -> bool {
    let Editor { env, documents, .. } = editor;
    let own = Vec::from_iter(published.seals.iter().filter(|(_, seal)| Some(seal.author()) == documents.me()));
    let identity = documents.identity(doc).clone();
    let Some(Ok(retyped)) = (!own.is_empty()).then(|| Retyped::read(env, documents, notes, &identity)) else {
        return false;
    };
    let (mut old, mut new, mut waits) = (BTreeSet::new(), Vec::new(), false);
    for (line, seal) in own {
        let moved = translated(seal, &retyped);
        if moved != *seal && moved.all_runs().all(|run| shows(documents, doc, First(run.ids))) {
            old.insert(*line);
            new.push(moved);
        } else {
            waits |= moved != *seal;
        }
    }
    published::rewrite(editor, doc, old, &new).is_err() || waits
}

fn translated(seal: &Seal, retyped: &Retyped) -> Seal {
    let parts = |run: &Run| {
        retyped.translate([run.ids]).into_iter().scan(run.clone(), |rest, ids| {
            let [part, more] = rest.split(ids.len);
            *rest = more;
            Some(Run { ids, ..part })
        })
    };
    let mut seal = seal.clone();
    for runs in seal.context.iter_mut().chain([&mut seal.passage.runs]) {
        *runs = runs.iter().flat_map(parts).collect();
    }
    for neighbour in [&mut seal.passage.left, &mut seal.passage.right] {
        *neighbour = neighbour.iter().flat_map(parts).next();
    }
    seal
}
