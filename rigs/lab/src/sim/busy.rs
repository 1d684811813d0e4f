//! Reports how busy the processors were, of the sites that have a `speed`.

use super::World;
use super::site::{Machine, Site};
use crate::report::Report;
use crate::scenario::START;
use driftline_text::work::Work;
use serde_json::{Map, Value, json};
use std::collections::BTreeMap;

pub fn measure(world: &World, sites: &[Site], report: &mut Report) {
    let timed = || sites.iter().flat_map(|site| &site.machines).filter(|it| it.host.processor.takes_time());
    let (ends, rest) = (world.scenario.ends(), (world.scenario.ends() - world.scenario.rest_begins()).as_secs_f64());
    let computed = |machine: &Machine| machine.host.processor.time_until(ends);
    let at_rest =
        |machine: &Machine| computed(machine).saturating_sub(machine.computed_before_rest).as_secs_f64() / rest;
    report.figures.longest_turn = timed().map(|it| it.host.processor.longest_turn.0.as_secs_f64()).reduce(f64::max);
    report.figures.busy_at_rest = timed().map(at_rest).reduce(f64::max).filter(|_| rest > 0.0);

    let mut groups = BTreeMap::<&str, Vec<&Machine>>::new();
    timed().for_each(|it| groups.entry(&world.timeline.layout.group_of(it.host.number).name).or_default().push(it));
    let describe = |machines: Vec<&Machine>| {
        let busiest = machines.iter().max_by_key(|it| computed(it)).expect("a group has peers");
        let slowest = machines.iter().max_by_key(|it| it.host.processor.longest_turn.0).expect("a group has peers");
        let (time, ended, work) = slowest.host.processor.longest_turn;
        json!({
            "busiest": busiest.host.config.profile.name,
            "its_seconds": computed(busiest).as_secs_f64(),
            "its_share_at_rest": at_rest(busiest),
            "its_core_seconds": by_kind(&busiest.host.processor.work),
            "longest_turn": {
                "of": slowest.host.config.profile.name,
                "seconds": time.as_secs_f64(),
                "ended": (ended - START).as_secs_f64(),
                "core_seconds": by_kind(&work),
            },
        })
    };
    if !groups.is_empty() {
        report.note("processors", BTreeMap::from_iter(groups.into_iter().map(|(name, all)| (name, describe(all)))));
    }
}

/// Leaves out what is under a hundredth of it.
fn by_kind(work: &Work) -> Map<String, Value> {
    let large = work.times().filter(|&(_, time)| 100 * time > work.time());
    large.map(|(step, time)| (format!("{step:?}"), time.as_secs_f64().into())).collect()
}
