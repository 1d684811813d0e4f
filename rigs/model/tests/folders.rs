//! The rules of folders are enough, and each is needed.

use driftline_model::folders::{Rule, World};

const WORLD: World = World { edits: 2, choices: 3, dropped: None };

#[test]
fn the_rules_keep_the_promises() {
    let verdict = WORLD.check(2);
    assert_eq!((verdict.broken, verdict.unreached), (None, vec![]));
    println!("{} states", verdict.states);
}

#[test]
fn each_rule_is_needed() {
    for rule in Rule::ALL {
        assert!(World { dropped: Some(rule), ..WORLD }.check(2).broken.is_some(), "{rule:?} is not needed");
    }
}
