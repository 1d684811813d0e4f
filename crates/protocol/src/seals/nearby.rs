//! The sides of many conflicts at once. Each is worked out from the seals around it, and not from all of its document's.

use super::choices::Choices;
use super::conflicts::Clash;
use super::seal::Seal;
use super::text::{Text, widened};

/// For so few, to sort the seals out would take longer than it saves.
const FEW_CONFLICTS: usize = 4;

/// What [`Clash::choices`] gives for each of these `clashes`, which are from left to right.
pub fn choices_of_each<'a>(text: Text<'a>, seals: &'a [&Seal], clashes: &'a [Clash]) -> impl Iterator<Item = Choices> {
    let mut around = (clashes.len() > FEW_CONFLICTS).then(|| seals_around(text, seals, clashes).into_iter());
    clashes.iter().map(move |clash| match around.as_mut().and_then(Iterator::next) {
        Some(near) => {
            let parties = clash.seals.iter().map(|at| near.partition_point(|it| it < at)).collect();
            let near = Vec::from_iter(near.into_iter().map(|at| seals[at]));
            Clash { extent: clash.extent.clone(), seals: parties }.choices(text, &near)
        }
        None => clash.choices(text, seals),
    })
}

/// For each clash, the places of its own seals and of those that name a character in or beside it, in order.
fn seals_around(text: Text, seals: &[&Seal], clashes: &[Clash]) -> Vec<Vec<usize>> {
    let mut around = Vec::from_iter(clashes.iter().map(|clash| clash.seals.clone()));
    text.for_judging(seals.len(), |text| {
        for (at, seal) in seals.iter().enumerate() {
            for place in seal.all_runs().flat_map(|run| text.stretches(run.ids)).map(|it| widened(&it, 1)) {
                let first = clashes.partition_point(|it| it.extent.end < place.start);
                let count = clashes[first..].partition_point(|it| it.extent.start <= place.end);
                around[first..first + count].iter_mut().for_each(|near| near.push(at));
            }
        }
    });
    // A mark that has been deleted has no place, and still says that no rival deleted its text.
    let is_a_lost_mark = |&at: &usize| seals[at].only_marks() && seals[at].disputed(text).is_none();
    let lost = Vec::from_iter((0..seals.len()).filter(is_a_lost_mark));
    for near in &mut around {
        near.extend(&lost);
        near.sort_unstable();
        near.dedup();
    }
    around
}
