//! Holds the protocol and the text engine to the shape that ARCHITECTURE.md draws.

mod sources;

use sources::{ModulePath, Sources};
use std::collections::BTreeSet;

/// The protocol's modules, from the top down. Each may use only those on later lines.
const LAYERS: &[&[&str]] = &[
    &["peer"],
    &["upgrade"],
    &["replication"],
    &["repair"],
    &["abandoned", "clients", "erasures"],
    &["reports"],
    &["catch_up", "names", "seals"],
    &["retyped"],
    &["hidden"],
    &["cleanup", "recovery"],
    &["stub"],
    &["documents"],
    &["env", "council", "network"],
    &["api", "chronicle", "wait"],
    &["ledger", "disk_age", "base_protocol"],
    &["archive"],
    &["store", "codec"],
    &["common", "config", "lulls"],
    &["selection"],
    &["allowance", "naming"],
    &["change", "counts", "first", "identity", "job", "time"],
];

/// A type with more than this is sure to hold several ideas.
const MAX_METHODS: usize = 60;

fn upward_uses(sources: &Sources, layers: &[&[&str]]) -> Vec<String> {
    let layer = |module: &str| {
        let layer = layers.iter().position(|layer| layer.contains(&module));
        layer.unwrap_or_else(|| panic!("`{module}` needs a place among the layers"))
    };
    let uses = sources.uses().into_iter().flat_map(|(user, used)| used.into_iter().map(move |used| (user, used)));
    let goes_up = |(user, used): &(&ModulePath, &ModulePath)| match (user.first(), used.first()) {
        (Some(user), Some(used)) => user != used && layer(used) <= layer(user),
        (user, _) => user.is_some(),
    };
    uses.filter(goes_up).map(|(user, used)| format!("{} uses {}", user.join("::"), used.join("::"))).collect()
}

/// Each use that is part of a circle.
fn circular_uses(sources: &Sources) -> Vec<String> {
    let uses = sources.uses();
    let leads_to = |start, goal| {
        let (mut seen, mut open) = (BTreeSet::new(), vec![start]);
        while let Some(file) = open.pop() {
            open.extend(uses[file].iter().copied().filter(|&next| seen.insert(next)));
        }
        seen.contains(goal)
    };
    let all = uses.iter().flat_map(|(&user, used)| used.iter().map(move |&used| (user, used)));
    let circular = all.filter(|&(user, used)| leads_to(used, user));
    circular.map(|(user, used)| format!("{} uses {}", user.join("::"), used.join("::"))).collect()
}

#[track_caller]
fn assert_none(faults: Vec<String>) {
    assert!(faults.is_empty(), "\n{}\n", faults.join("\n"));
}

#[test]
fn the_protocols_modules_use_only_the_layers_below_them() {
    assert_none(upward_uses(&Sources::of_crate("protocol"), LAYERS));
}

#[test]
fn no_files_use_each_other_in_a_circle() {
    let circles = ["protocol", "text"].into_iter().flat_map(|name| circular_uses(&Sources::of_crate(name)));
    assert_none(circles.collect());
}

#[test]
fn no_type_has_too_many_methods() {
    for sources in ["protocol", "text"].map(Sources::of_crate) {
        let large = sources.method_counts().into_iter().filter(|&(_, count)| count > MAX_METHODS);
        assert_none(large.map(|((file, name), count)| format!("{}::{name} has {count}", file.join("::"))).collect());
    }
}

#[test]
fn the_checks_see_through_re_exports_and_follow_calls() {
    let sources = Sources::read(&|path| {
        let text = match path.join("/").as_str() {
            "" => "mod high; mod low; pub use high::Tower;",
            "high" => "mod stairs; pub struct Tower; impl Tower { fn climb(&self) { self.step() } }",
            "high/stairs" => "use super::Tower; impl Tower { fn step(&self) {} }",
            _ => "use crate::Tower; #[cfg(test)] mod tests { use crate::high::stairs; }",
        };
        text.into()
    });
    assert_eq!(upward_uses(&sources, &[&["high"], &["low"]]), ["low uses high"]);
    assert_eq!(circular_uses(&sources), ["high uses high::stairs", "high::stairs uses high"]);
    assert_eq!(Vec::from_iter(sources.method_counts().into_values()), [2]);
}
