//! The model holds with every rule, and fails without any one of them.

use driftline_model::{Bounds, Rule, World};

const SMALL: Bounds = Bounds { peers: 2, edits: 2, records: 3, epochs: 3, old_disks: 0, revocations: 0, parcels: 0 };

/// Long enough for rival claims.
const LONG: Bounds = Bounds { records: 4, epochs: 0, ..SMALL };

/// With a single edit there is room for a claim to race the cut of a re-issue.
const LONGEST: Bounds = Bounds { edits: 1, records: 5, epochs: 2, ..SMALL };

const THEFT: Bounds = Bounds { epochs: 0, revocations: 1, ..SMALL };
/// A parcel that outlives two claims, and one whose edits depend on each other.
const POST: [Bounds; 2] =
    [Bounds { edits: 1, parcels: 1, ..LONG }, Bounds { records: 2, epochs: 1, parcels: 1, ..SMALL }];

#[test]
fn the_rules_keep_the_promises() {
    let more = [Bounds { records: 2, old_disks: 1, ..SMALL }, Bounds { records: 2, peers: 3, ..SMALL }];
    let mut unreached = None::<Vec<_>>;
    for bounds in [SMALL, LONG, LONGEST, THEFT].into_iter().chain(more).chain(POST) {
        let verdict = World { bounds, dropped: None }.check(4);
        println!("{bounds:?}: {} states", verdict.states);
        assert_eq!(verdict.broken, None, "{bounds:?}");
        unreached.get_or_insert(verdict.unreached.clone()).retain(|example| verdict.unreached.contains(example));
    }
    assert_eq!(unreached, Some(Vec::new()));
}

fn assert_needed(rule: Rule) {
    let all = if rule == Rule::MissedClaims { &POST[..] } else { &[LONGEST, SMALL, THEFT, LONG] };
    let mut verdicts = all.iter().copied().map(|bounds| World { bounds, dropped: Some(rule) }.check(1));
    let (promise, history) = verdicts.find_map(|verdict| verdict.broken).unwrap_or_else(|| panic!("{rule:?} is idle"));
    println!("without {rule:?}, it is false that {promise}:\n  {}", history.join("\n  "));
}

#[test]
fn dropping_any_rule_breaks_a_promise() {
    std::thread::scope(|scope| Rule::ALL.into_iter().for_each(|rule| _ = scope.spawn(move || assert_needed(rule))));
}
