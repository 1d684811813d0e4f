//! A peer refuses no edit to a document that was created in a folder which it has chosen.
//!
//! Dropping a folder excuses nothing else: what a peer shows of it afterwards is judged as if it had never let it go.

use super::Verdict;
use super::facts::Facts;
use crate::layout::{DOCS, folder_of};
use crate::record::Event;

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let choices = Vec::from_iter(facts.events.iter().enumerate().filter_map(|(agreed, event)| match event {
        Event::Chose { peer, asked, folders } => Some((*peer, *asked..agreed, folders)),
        _ => None,
    }));
    for (at, &event) in facts.events.iter().enumerate() {
        let Event::Rejected { id, code } = event else { continue };
        if code != "not-held" {
            continue;
        }
        let (fate, mut may_lack) = (&facts.edits[facts.edit_by_id[id.as_str()]], false);
        let folder = folder_of(DOCS[fate.edit.doc].0);
        for (_, making, folders) in
            choices.iter().filter(|(peer, making, _)| *peer == fate.edit.peer && making.start < at)
        {
            let lacks = folders.as_ref().is_some_and(|folders| folders.iter().all(|it| it != folder));
            may_lack = lacks || may_lack && fate.sent < making.end;
        }
        verdict.tally("edits to a folder that was not held", 1);
        if !may_lack {
            verdict.breach("held-as-chosen", format!("@{at}: {fate} is in a chosen folder, and got {code}"));
        }
    }
}
