//! What is owed to and by peers that are cut off.

use super::Story;
use crate::layout::FOUNDERS;
use serde_json::json;

/// Peer 1 is cut off and makes that edit, while peer 0 deletes "b" and checkpoints go on.
fn at_sea(insert: &str, deletes: &str, patch: (usize, usize, &str)) -> Story {
    let got = json!({"text": "abc", "version": "v", "confirmed": true, "markers": 0});
    let story = Story::new().shows(0, "abc");
    let story = story.then(json!({"is": "read", "peer": 1, "doc": 0, "asked": 2, "is_live": true, "got": got}));
    let since = story.now();
    story
        .saves(1, "e1", insert, deletes)
        .then(json!({"is": "changed", "peer": 1, "doc": 0, "version": "w", "patches": [patch], "id": "e1"}))
        .saves(0, "e2", "", "b")
        .shows(0, "ac")
        .has_read(0, 2)
        .has_read(0, 3)
        .then(json!({"is": "are-owed-reports", "peers": [1], "since": since}))
}

#[test]
fn an_edit_is_not_exact_if_its_neighbour_or_its_target_had_gone() {
    let behind_b = || at_sea("ab[x]c", "", (2, 0, "x"));
    behind_b().reports(1, "e1", "moved", "x").breaks(&[]);
    behind_b().reports(1, "e1", "exact", "x").breaks(&["reports-true"]);
    at_sea("a[x]bc", "", (1, 0, "x")).reports(1, "e1", "exact", "x").breaks(&[]);

    at_sea("", "b", (1, 1, "")).reports(1, "e1", "already-gone", "").breaks(&[]);
    at_sea("", "b", (1, 1, "")).reports(1, "e1", "exact", "").breaks(&["reports-true"]);
    at_sea("", "bc", (1, 2, "")).reports(1, "e1", "exact", "").breaks(&[]);
}

#[test]
fn an_edit_is_not_unchecked_unless_its_own_side_deleted_its_neighbour() {
    at_sea("ab[x]c", "", (2, 0, "x")).reports(1, "e1", "unchecked", "x").breaks(&["reports-true"]);
    at_sea("a[x]bc", "", (1, 0, "x")).reports(1, "e1", "unchecked", "x").breaks(&["reports-true"]);
}

#[test]
fn a_provisional_exact_must_be_corrected_by_the_end() {
    let report =
        json!({"id": "e1", "doc": "log.md", "outcome": "exact", "provisional": true, "text": "", "stretches": []});
    let story = || at_sea("", "b", (1, 1, "")).then(json!({"is": "reports", "peer": 1, "reports": [report]}));
    let ends = |story: Story| FOUNDERS.fold(story.settles(), |story, peer| story.shows(peer, "ac"));
    ends(story().reports(1, "e1", "already-gone", "")).breaks(&[]);
    ends(story().reports(1, "e1", "exact", "")).breaks(&["reports-true"]);
    ends(story()).breaks(&["reports-true"]);
}

#[test]
fn neither_delivery_nor_a_report_waits_for_a_silent_member() {
    let rests = |story: Story, ashore| {
        let since = story.now();
        story
            .shows(0, ashore)
            .shows(1, "axc")
            .shows(2, "")
            .then(json!({"is": "rested-without", "peer": 2, "since": since}))
    };
    let back = || at_sea("ab[x]c", "", (2, 0, "x"));
    rests(back().reports(1, "e1", "moved", "x"), "axc").breaks(&[]);
    rests(back().reports(1, "e1", "moved", "x"), "ac").breaks(&["waits-for-nobody"]);
    rests(back(), "axc").reports(1, "e1", "moved", "x").breaks(&["waits-for-nobody"]);
}

#[test]
fn a_revoked_peer_writes_through_no_shipmate_and_that_one_keeps_the_text() {
    let revoked = json!({"epoch": 9, "event": "revoked", "names": ["south2"], "by": "north0", "reason": "stolen"});
    let story = |insert, deletes| {
        Story::new()
            .then(json!({"is": "removal-asked", "by": 0, "peers": [2], "reason": "stolen", "exit": "revoke"}))
            .then(json!({"is": "removal-agreed", "reason": "stolen"}))
            .then(json!({"is": "history", "peer": 0, "epochs": [revoked]}))
            .saves(2, "e1", insert, deletes)
    };
    let kept = |text: &str| {
        let report = json!({"doc": "log.md", "outcome": "refused", "author": "south2", "text": text, "stretches": []});
        json!({"is": "reports", "peer": 1, "reports": [report]})
    };
    let dropped = || story("c[x]", "").shows(1, "abcx").reports(2, "e1", "refused", "x");
    dropped().then(kept("x")).settles().shows(1, "abc").breaks(&[]);
    dropped().settles().shows(1, "abc").breaks(&["reported"]);
    dropped().then(kept("xa")).settles().shows(1, "abc").breaks(&["reports-true"]);
    let mut twice = kept("x");
    twice["reports"] = json!([twice["reports"][0], twice["reports"][0]]);
    dropped().then(twice).settles().shows(1, "abc").breaks(&["reports-true"]);
    story("c[x]", "").settles().shows(1, "abcx").breaks(&["strangers-out"]);
    story("", "b").reports(2, "e1", "refused", "").settles().shows(1, "ac").breaks(&["reports-true"]);
}
