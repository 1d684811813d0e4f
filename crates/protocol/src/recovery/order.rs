//! Putting changes in order that damage, or a second withdrawal, has left in several lists.
//!
//! They are issued again in the order of the stranded list. A delete that came before the insert of its target would find
//! nothing to delete, and an insert that came before its anchor would lose its place.

use crate::change::Change;
use driftline_text::{Edit, Id, Span};
use std::collections::{BTreeMap, BTreeSet};

/// Keeps the first version of each change. Each comes after those that it names, and after the earlier ones of its stream.
/// Changes that are in order already stay as they are.
pub fn in_causal_order(mut changes: Vec<Change>) -> Vec<Change> {
    let mut seen = BTreeSet::new();
    changes.retain(|change| seen.insert(change.span().start));
    let order = depth_first(&changes);
    // Versions from different re-issues can name each other in a circle. Even then no stream may be out of order, so each
    // stream's changes are sorted among the places that they have got.
    let mut by_id: BTreeMap<_, _> = changes.into_iter().map(|change| (change.span().start, change)).collect();
    let next = |Id { stream, .. }| {
        let (&first, _) = by_id.range(Id { stream, counter: 0 }..).next()?;
        by_id.remove(&first)
    };
    order.into_iter().filter_map(next).collect()
}

/// The first id of each change, after those of the changes that it depends on.
fn depth_first(changes: &[Change]) -> Vec<Id> {
    enum Step<'a> {
        Enter(&'a Change),
        Leave(Id),
    }
    let by_id: BTreeMap<_, _> = changes.iter().map(|change| (change.span().start, change)).collect();
    // Whoever needs the last of these needs the rest, since each depends on the one before it in its stream.
    let last_before = |end: Id| by_id.range(Id { counter: 0, ..end }..end).next_back().map(|(_, &change)| change);
    let (mut order, mut entered) = (Vec::new(), BTreeSet::new());
    let mut steps = Vec::from_iter(changes.iter().rev().map(Step::Enter));
    while let Some(step) = steps.pop() {
        match step {
            Step::Enter(change) if entered.insert(change.span().start) => {
                let (first, named) = (change.span().start, change.edits.iter().flat_map(Edit::names));
                steps.push(Step::Leave(first));
                steps.extend(named.map(Span::end).chain([first]).filter_map(last_before).map(Step::Enter));
            }
            Step::Enter(_) => {}
            Step::Leave(first) => order.push(first),
        }
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change::Index;
    use driftline_text::StreamId;

    fn id(stream: u64, counter: u64) -> Id {
        Id { stream: StreamId(stream), counter }
    }

    fn insert(id: Id, anchor: Option<Id>) -> Change {
        Change { basis: Index(1), edits: [Edit::Insert { id, anchor, clock: 1, text: "x".into() }].into() }
    }

    fn order_of(changes: impl Into<Vec<Change>>) -> Vec<Id> {
        in_causal_order(changes.into()).iter().map(|change| change.span().start).collect()
    }

    #[test]
    fn a_delete_stays_after_its_target_when_an_earlier_change_of_that_stream_turns_up() {
        let delete = Edit::Delete { id: id(2, 0), targets: [id(1, 1).into()].into() };
        let delete = Change { basis: Index(1), edits: [delete].into() };
        let order = order_of([insert(id(1, 1), None), delete, insert(id(1, 0), None)]);
        assert_eq!(order, [id(1, 0), id(1, 1), id(2, 0)]);
    }

    #[test]
    fn an_insert_comes_after_its_anchor_and_the_rest_stay_as_they_are() {
        let order = order_of([insert(id(3, 0), None), insert(id(1, 0), Some(id(2, 0))), insert(id(2, 0), None)]);
        assert_eq!(order, [id(3, 0), id(2, 0), id(1, 0)]);
    }

    #[test]
    fn a_stream_stays_in_order_among_changes_that_name_each_other() {
        let circle = [insert(id(1, 0), Some(id(2, 0))), insert(id(1, 1), None), insert(id(2, 0), Some(id(1, 1)))];
        assert_eq!(order_of(circle), [id(1, 0), id(2, 0), id(1, 1)]);
    }
}
