//! Small records, each with one thing wrong. `planted/catch` does the same with real bugs.

mod absences;

use super::judge;
use crate::layout::FOUNDERS;
use crate::record::Entry;
use serde_json::{Value, json};

/// All in the first document.
#[derive(Default)]
struct Story(Vec<Value>);

impl Story {
    /// Peer 0 has saved "abc".
    fn new() -> Story {
        Story::default().saves(0, "e0", "[abc]", "")
    }

    fn then(mut self, event: Value) -> Story {
        self.0.push(event);
        self
    }

    /// The new text is in brackets, between its neighbours.
    fn saves(self, peer: usize, id: &str, insert: &str, deletes: &str) -> Story {
        let parts: Vec<_> = insert.split(['[', ']']).collect();
        let inserts =
            Vec::from_iter(parts.get(2).map(|right| json!({"left": parts[0], "text": parts[1], "right": right})));
        self.then(json!({
            "is": "sent", "id": id, "peer": peer, "doc": 0, "base": "v", "patches": [],
            "inserts": inserts, "deletes": deletes, "is_invalid": false,
        }))
        .then(json!({"is": "saved", "id": id, "ids": "1:1:1"}))
    }

    fn shows(self, peer: usize, text: &str) -> Story {
        let asked = self.0.len();
        let got = json!({"text": text, "version": asked.to_string(), "confirmed": true, "markers": 0, "fresh": true});
        self.then(json!({"is": "read", "peer": peer, "doc": 0, "asked": asked, "is_live": false, "got": got}))
    }

    /// `hit` is the position, with what stands before and after.
    fn finds(self, peer: usize, query: &str, hit: Option<(usize, &str, &str)>) -> Story {
        let found = Vec::from_iter(hit.map(|(position, before, after)| {
            let hits = [json!({"position": position, "before": before, "text": query, "after": after})];
            json!({"name": "log.md", "matches": 1, "hits": hits})
        }));
        let asked = self.0.len();
        self.then(
            json!({"is": "searched", "peer": peer, "query": query, "asked": asked, "found": found, "damaged": []}),
        )
    }

    fn tells(self, peer: usize, id: &str, shown: bool, reach: &str) -> Story {
        let asked = self.0.len();
        self.then(
            json!({"is": "reached", "peer": peer, "id": id, "asked": asked, "got": {"shown": shown, "reach": reach}}),
        )
    }

    fn has_read(self, peer: usize, checkpoint: u64) -> Story {
        let got = json!({
            "state": "member", "confirmed": true, "epoch": 1, "checkpoint": checkpoint, "stable": checkpoint,
            "stranded": 0, "reports": 0, "problem": null,
        });
        self.then(json!({"is": "status", "peer": peer, "got": got}))
    }

    fn loses_disk(self, peer: usize) -> Story {
        self.then(json!({"is": "disk-lost", "peer": peer, "back_to": 0})).starts(peer)
    }

    fn starts(self, peer: usize) -> Story {
        self.then(json!({"is": "started", "peer": peer}))
    }

    fn reports(self, peer: usize, id: &str, outcome: &str, text: &str) -> Story {
        let report = json!({"id": id, "doc": "log.md", "outcome": outcome, "text": text, "stretches": []});
        self.then(json!({"is": "reports", "peer": peer, "reports": [report]}))
    }

    fn now(&self) -> usize {
        self.0.len()
    }

    fn settles(self) -> Story {
        self.then(json!({"is": "settled"}))
    }

    #[track_caller]
    fn breaks(self, promises: &[&str]) {
        let entry = |event| Entry { millis: 0, event: serde_json::from_value(event).expect("it is an event") };
        let verdict = judge(&self.0.into_iter().map(entry).collect::<Vec<_>>());
        assert_eq!(Vec::from_iter(verdict.breaches.keys()), promises, "{verdict}");
    }
}

#[test]
fn a_peer_may_lag() {
    Story::new().shows(1, "").shows(1, "abc").saves(1, "e1", "a[x]c", "b").shows(0, "abc").shows(0, "axc").breaks(&[]);
}

#[test]
fn a_text_that_all_agree_on_can_be_wrong() {
    let all_show = |text| Story::new().settles().shows(0, text).shows(1, text);
    all_show("abc").breaks(&[]);
    all_show("ac").breaks(&["nothing-lost"]);
    all_show("abcz").breaks(&["nothing-invented"]);
    all_show("abcc").breaks(&["nothing-doubled", "one-order"]);
    all_show("acb").breaks(&["between-neighbours", "one-order"]);
}

#[test]
fn an_edit_must_reach_everyone() {
    Story::new().settles().shows(0, "abc").shows(1, "").breaks(&["same-text"]);
}

#[test]
fn concurrent_inserts_have_one_order() {
    let story = Story::new().saves(0, "e1", "a[x]b", "").saves(1, "e2", "a[y]b", "");
    story.shows(0, "axybc").shows(1, "ayxbc").breaks(&["one-order"]);
}

#[test]
fn a_reported_edit_may_be_out_for_a_while_only_on_a_peer_that_is_out_for_good() {
    let report =
        json!({"id": "e0", "doc": "log.md", "outcome": "exact", "text": "abc", "position": 0, "stretches": [[0, 3]]});
    let story = || Story::new().then(json!({"is": "reports", "peer": 0, "reports": [report]})).shows(1, "abc");
    let retires = json!({"is": "removal-asked", "by": 0, "peers": [1], "reason": "sold", "exit": "retire"});
    story().then(retires).shows(1, "").shows(1, "abc").breaks(&[]);
    story().shows(1, "").shows(1, "abc").breaks(&["nothing-lost"]);
    story().shows(0, "").breaks(&["nothing-lost"]);
    story().settles().shows(1, "").breaks(&["nothing-lost"]);
    Story::new().shows(1, "abc").shows(1, "").shows(1, "abc").breaks(&["nothing-lost"]);
}

#[test]
fn deleted_text_stays_away() {
    Story::new().saves(0, "e1", "", "b").shows(1, "ac").shows(1, "abc").breaks(&["deleted-stays"]);
}

#[test]
fn a_lost_disk_excuses_only_what_nobody_else_had() {
    Story::new().starts(1).loses_disk(0).shows(0, "").breaks(&[]);
    Story::new().starts(1).shows(1, "abc").loses_disk(0).shows(0, "").breaks(&["catches-up-first"]);
}

#[test]
fn damage_excuses_only_the_edits_that_it_hit_and_only_if_a_loss_is_reported() {
    let damaged = |hit: &str, text| {
        let story = Story::new().saves(0, "e1", "c[x]", "");
        story.then(json!({"is": "disk-damaged", "peer": 0, "hit": hit})).shows(0, text)
    };
    let owns_up = || json!({"is": "owned-up", "peer": 0});
    damaged("x", "abc").then(owns_up()).breaks(&[]);
    damaged("x", "abc").breaks(&["nothing-lost"]);
    damaged("", "abc").then(owns_up()).breaks(&["nothing-lost"]);
    damaged("x", "").then(owns_up()).breaks(&["nothing-lost"]);
    Story::new().then(owns_up()).breaks(&["crash-is-no-damage"]);
}

#[test]
fn a_marker_waits_for_an_absent_member() {
    let story = Story::new().shows(0, "abc").saves(0, "e1", "", "b").shows(0, "ac");
    story.then(json!({"is": "were-apart", "peers": [1], "since": 2})).breaks(&["no-early-discard"]);
}

#[test]
fn a_removed_peer_is_owed_reports() {
    let owed = || Story::new().has_read(1, 4).then(json!({"is": "are-owed-reports", "peers": [0], "since": 0}));
    owed().settles().breaks(&["reported"]);
    owed().has_read(0, 4).loses_disk(0).settles().breaks(&[]);
    owed().has_read(0, 5).loses_disk(0).settles().breaks(&["reported"]);
}

#[test]
fn nobody_is_removed_unasked() {
    let epoch = json!({"epoch": 9, "event": "removed", "names": ["ship6"], "by": null, "reason": "silent"});
    let history = || json!({"is": "history", "peer": 0, "epochs": [epoch]});
    let policy = |peer: usize| json!({"is": "left-to-policy", "peers": [peer]});
    Story::new().then(history()).then(policy(6)).breaks(&["removal-explicit"]);
    Story::new().then(policy(7)).then(history()).breaks(&["removal-explicit"]);
    Story::new().then(policy(6)).then(history()).breaks(&[]);
}

#[test]
fn shown_is_what_a_read_shows() {
    Story::new().tells(1, "e0", false, "this-peer").shows(1, "").breaks(&[]);
    Story::new().tells(1, "e0", true, "this-peer").shows(1, "").breaks(&["nothing-lost"]);
    Story::new().shows(1, "abc").tells(1, "e0", false, "this-peer").breaks(&["reach-true"]);
}

#[test]
fn a_damaged_document_shows_nothing_until_it_is_read_again() {
    let flipped = || Story::new().then(json!({"is": "disk-damaged", "peer": 0}));
    let listed = json!({"is": "searched", "peer": 0, "query": "?", "asked": 3, "found": [], "damaged": ["log.md"]});
    let damaged = || flipped().then(listed.clone());
    damaged().tells(0, "e0", false, "this-peer").breaks(&[]);
    flipped().tells(0, "e0", false, "this-peer").breaks(&["reach-true"]);
    damaged().tells(0, "e0", true, "this-peer").tells(0, "e0", false, "this-peer").breaks(&["reach-true"]);
    damaged().shows(0, "abc").tells(0, "e0", false, "this-peer").breaks(&["reach-true"]);
    damaged().finds(0, "?", None).tells(0, "e0", false, "this-peer").breaks(&["reach-true"]);
    let flips_again = flipped().tells(0, "e0", false, "this-peer").then(json!({"is": "disk-damaged", "peer": 0}));
    flips_again.then(listed.clone()).breaks(&["reach-true"]);
}

#[test]
fn reach_crosses_no_partition() {
    let apart = |peers: &[usize], reach| {
        Story::new().tells(0, "e0", true, reach).then(json!({"is": "were-apart", "peers": peers, "since": 0}))
    };
    apart(&[0, 1], "this-peer").breaks(&[]);
    apart(&[0, 1], "another-site").breaks(&["reach-true"]);
    apart(&[0, 2], "another-site").breaks(&[]);
    apart(&[6], "everyone").breaks(&["reach-true"]);
}

#[test]
fn an_edit_at_another_site_outlives_its_disk() {
    let lost_after = |reach| Story::new().tells(0, "e0", true, reach).loses_disk(0).settles().shows(0, "");
    lost_after("this-peer").breaks(&[]);
    lost_after("another-site").breaks(&["reach-true"]);
}

#[test]
fn each_character_has_its_author() {
    let lists = |runs: Value| {
        let story = Story::new().saves(1, "e1", "a[x]b", "").shows(0, "axbc");
        story.then(json!({"is": "authors", "peer": 0, "doc": 0, "got": {"version": "4", "runs": runs}}))
    };
    lists(json!([["north0", 1], ["north1", 1], ["north0", 2]])).breaks(&[]);
    lists(json!([["north0", 4]])).breaks(&["authors-true"]);
}

#[test]
fn a_search_sees_what_a_read_would() {
    Story::new().finds(0, "b", Some((1, "a", "c"))).finds(1, "b", None).breaks(&[]);
    Story::new().finds(0, "b", None).breaks(&["search-as-read"]);
    Story::new().saves(0, "e1", "", "c").finds(0, "b", Some((1, "a", "c"))).breaks(&["search-as-read"]);
}

#[test]
fn a_search_at_rest_is_exact() {
    let at_rest = || Story::new().settles().shows(0, "abc");
    at_rest().finds(0, "bc", Some((1, "a", ""))).finds(0, "cb", None).breaks(&[]);
    at_rest().finds(0, "bc", Some((0, "a", ""))).breaks(&["search-as-read"]);
    at_rest().finds(0, "bc", None).breaks(&["search-as-read"]);
    at_rest().finds(0, "cb", Some((1, "a", ""))).breaks(&["search-as-read"]);
}

#[test]
fn a_damaged_peer_may_lack_others_edits_until_it_is_confirmed_and_never_misplaces_them() {
    let reads = |text: &str, confirmed: bool| {
        let story = Story::new().saves(1, "e1", "c[x]", "").shows(1, "abcx");
        let story = story.then(json!({"is": "disk-damaged", "peer": 1})).then(json!({"is": "owned-up", "peer": 1}));
        let (asked, got) = (story.now(), json!({"text": text, "version": "v", "confirmed": confirmed, "markers": 0}));
        story.then(json!({"is": "read", "peer": 1, "doc": 0, "asked": asked, "is_live": false, "got": got}))
    };
    reads("x", false).breaks(&[]);
    reads("xabc", false).breaks(&[]);
    reads("x", true).breaks(&["nothing-lost"]);
    reads("abc", false).breaks(&["nothing-lost"]);
    reads("bacx", false).breaks(&["between-neighbours", "one-order"]);
}

#[test]
fn a_socket_that_was_opened_during_a_recovery_is_not_excused_after_it() {
    let changes = |version: &str, patch: Value| json!({"is": "changed", "peer": 1, "doc": 0, "version": version, "patches": [patch], "id": null});
    let opened = || {
        let story =
            Story::new().then(json!({"is": "disk-damaged", "peer": 1})).then(json!({"is": "owned-up", "peer": 1}));
        let (asked, got) = (story.now(), json!({"text": "abc", "version": "v", "confirmed": false, "markers": 0}));
        story
            .then(json!({"is": "read", "peer": 1, "doc": 0, "asked": asked, "is_live": true, "got": got}))
            .has_read(1, 4)
    };
    let loses_abc = || changes("x", json!([0, 3, ""]));
    opened().then(loses_abc()).breaks(&[]);
    opened()
        .saves(0, "e1", "c[x]", "")
        .then(changes("w", json!([3, 0, "x"])))
        .then(loses_abc())
        .breaks(&["nothing-lost"]);
}

#[test]
fn a_lone_voter_on_a_copy_records_no_checkpoint() {
    let reads = |checkpoint| {
        Story::new().has_read(0, 4).has_read(0, checkpoint).then(json!({"is": "was-lone-copy", "peer": 0, "since": 0}))
    };
    reads(4).breaks(&[]);
    reads(5).breaks(&["copy-decides-nothing"]);
}

#[test]
fn an_edit_that_is_issued_twice_is_not_moved_by_losing_the_neighbour_that_it_had_in_between() {
    let report = |outcome| {
        let mut report = json!({"id": "e1", "doc": "log.md", "outcome": outcome, "text": "x", "stretches": []});
        report["provisional"] = (outcome == "exact").into();
        json!({"is": "reports", "peer": 1, "reports": [report]})
    };
    let got = json!({"text": "abc", "version": "v", "confirmed": true, "markers": 0});
    let story = || {
        let story =
            Story::new().then(json!({"is": "read", "peer": 1, "doc": 0, "asked": 2, "is_live": true, "got": got}));
        let made = json!({"is": "changed", "peer": 1, "doc": 0, "version": "w", "patches": [[0, 0, "x"]], "id": "e1"});
        story.saves(1, "e1", "[x]a", "").then(made).saves(0, "e2", "[y]a", "").shows(0, "yxabc")
    };
    story().then(report("exact")).saves(0, "e3", "", "y").then(report("moved")).breaks(&["reports-true"]);
    story().then(report("exact")).then(report("moved")).breaks(&["reports-true"]);
    story().saves(0, "e3", "", "y").then(report("moved")).breaks(&["reports-true"]);
    story().reports(1, "e1", "exact", "x").saves(0, "e3", "", "y").then(report("moved")).breaks(&["reports-true"]);
}

#[test]
fn an_edit_goes_along_with_the_text_of_a_lost_disk_only_if_that_had_reason_to_move() {
    let follows = |story: Story, peer: usize, text: &str| {
        let got = json!({"text": text, "version": "v", "confirmed": true, "markers": 0});
        story.then(json!({"is": "read", "peer": peer, "doc": 0, "asked": 0, "is_live": true, "got": got}))
    };
    let made = |peer: usize, id: &str, at: usize, text: &str| json!({"is": "changed", "peer": peer, "doc": 0, "version": "w", "patches": [[at, 0, text]], "id": id});
    let story = || {
        let story = follows(Story::new(), 2, "abc").saves(2, "e1", "a[x]b", "").then(made(2, "e1", 1, "x"));
        follows(story, 1, "axbc").saves(1, "e2", "ax[y]b", "").then(made(1, "e2", 2, "y")).loses_disk(2)
    };
    story().saves(0, "e3", "", "a").reports(1, "e2", "moved", "y").breaks(&[]);
    story().reports(1, "e2", "moved", "y").breaks(&["reports-true"]);
}

#[test]
fn what_is_typed_on_from_a_moved_insert_may_pass_a_character_whose_delete_was_refused() {
    let report = |peer: usize, id: &str, outcome: &str, text: &str| {
        let report = json!({"id": id, "doc": "log.md", "outcome": outcome, "text": text, "stretches": []});
        json!({"is": "reports", "peer": peer, "reports": [report]})
    };
    let revoked = json!({"epoch": 9, "event": "revoked", "names": ["south2"], "by": "north0", "reason": "lost"});
    let story = || {
        let story = FOUNDERS.fold(Story::new(), |story, peer| story.shows(peer, "abc"));
        story
            .then(json!({"is": "removal-asked", "by": 0, "peers": [2], "reason": "lost", "exit": "revoke"}))
            .then(json!({"is": "history", "peer": 0, "epochs": [revoked]}))
            .saves(1, "e1", "a[x]b", "")
    };
    let got = json!({"text": "axbc", "version": "v", "confirmed": true, "markers": 0});
    let follows = json!({"is": "read", "peer": 1, "doc": 0, "asked": 0, "is_live": true, "got": got});
    let made = json!({"is": "changed", "peer": 1, "doc": 0, "version": "w", "patches": [[2, 0, "y"]], "id": "e2"});
    let types_on = |story: Story| {
        story.then(follows.clone()).saves(1, "e2", "ax[y]b", "").then(made.clone()).saves(2, "e3", "", "a")
    };
    let moves = |story: Story| story.then(report(1, "e1", "moved", "x"));
    let ends = |story: Story, text| {
        story.then(report(1, "e2", "exact", "y")).then(report(2, "e3", "refused", "")).shows(0, text)
    };
    ends(moves(types_on(story())), "xyabc").breaks(&[]);
    ends(types_on(moves(story())), "xyabc").breaks(&["between-neighbours"]);
    for without_it in ["yaxbc", "yxabc", "ayxbc"] {
        ends(moves(types_on(story())), without_it).breaks(&["between-neighbours"]);
    }
}

#[test]
fn a_moved_insert_passes_a_kept_character_only_behind_its_anchor() {
    let report = |id: &str, outcome: &str, text: &str| json!({"id": id, "doc": "log.md", "outcome": outcome, "text": text, "stretches": []});
    let ends = |outcome: &str, text: &str| {
        let story = FOUNDERS.fold(Story::new(), |story, peer| story.shows(peer, "abc"));
        let story = story.saves(1, "e1", "[xz]", "").saves(1, "e2", "abx[y]zc", "");
        let reports = [report("e1", "exact", "xz"), report("e2", outcome, "y")];
        story.then(json!({"is": "reports", "peer": 1, "reports": reports})).shows(0, text)
    };
    for along in ["abxyzc", "xyzabc", "abcxyz"] {
        ends("moved", along).breaks(&[]);
    }
    ends("exact", "xyzabc").breaks(&["between-neighbours"]);
    for torn_out in ["xzabyc", "abycxz", "yabxzc", "yxzabc", "xzyabc", "abxzcy"] {
        ends("moved", torn_out).breaks(&["between-neighbours"]);
    }
}

#[test]
fn the_anchor_of_a_moved_insert_may_be_beyond_the_recorded_characters_if_those_are_deleted() {
    let report = |id: &str, outcome: &str, text: &str| json!({"id": id, "doc": "log.md", "outcome": outcome, "text": text, "stretches": []});
    let got = json!({"text": "xabc", "version": "v", "confirmed": true, "markers": 0});
    let follows = json!({"is": "read", "peer": 1, "doc": 0, "asked": 0, "is_live": true, "got": got});
    let made = json!({"is": "changed", "peer": 1, "doc": 0, "version": "w", "patches": [[2, 0, "y"]], "id": "e2"});
    let ends = |deleted: &str, text: &str| {
        let story = FOUNDERS.fold(Story::new(), |story, peer| story.shows(peer, "abc"));
        let story = story.saves(1, "e1", "[x]", "").then(follows.clone());
        let story = story.saves(1, "e2", "a[y]bc", "").then(made.clone()).saves(2, "e3", "", deleted);
        let reports = [report("e1", "moved", "x"), report("e2", "moved", "y")];
        story.then(json!({"is": "reports", "peer": 1, "reports": reports})).shows(0, text)
    };
    for along in ["xybc", "bxyc", "bcxy"] {
        ends("a", along).breaks(&[]);
    }
    for torn_out in ["xbyc", "byxc", "bxcy"] {
        ends("a", torn_out).breaks(&["between-neighbours"]);
    }
    ends("c", "abxy").breaks(&["between-neighbours"]);
}

#[test]
fn a_moved_insert_that_passes_goes_all_the_way_to_its_anchor() {
    let report = |id: &str, outcome: &str, text: &str| json!({"id": id, "doc": "log.md", "outcome": outcome, "text": text, "stretches": []});
    let ends = |text: &str| {
        let story = FOUNDERS.fold(Story::new(), |story, peer| story.shows(peer, "abc"));
        // Its author saw no "a" nearby.
        let story = story.saves(1, "e1", "[x]", "").saves(1, "e2", "bx[y]c", "").saves(1, "e3", "x[z]", "");
        let reports = [report("e1", "exact", "x"), report("e2", "moved", "y")];
        story.then(json!({"is": "reports", "peer": 1, "reports": reports})).shows(0, text)
    };
    for along in ["axybc", "xyabc", "xzyabc", "abcxy"] {
        ends(along).breaks(&[]);
    }
    ends("xaybc").breaks(&["between-neighbours"]);
}

#[test]
fn a_change_of_order_needs_a_true_notice_from_that_peer() {
    let got = json!({"text": "axybc", "version": "v", "confirmed": true, "markers": 0});
    let story = || {
        let story = Story::new().saves(0, "e1", "a[x]b", "").saves(1, "e2", "a[y]b", "").reports(1, "e2", "exact", "y");
        let patches = json!([[1, 2, "yx"]]);
        story
            .then(json!({"is": "read", "peer": 2, "doc": 0, "asked": 0, "is_live": true, "got": got}))
            .then(json!({"is": "changed", "peer": 2, "doc": 0, "version": "w", "patches": patches, "id": null}))
    };
    let notice = |peer: usize, after: [&str; 2]| json!({"is": "reorderings", "peer": peer, "notices": [{"before": ["x", "y"], "after": after}]});
    story().then(notice(2, ["y", "x"])).settles().breaks(&[]);
    story().then(notice(1, ["y", "x"])).settles().breaks(&["order-told"]);
    story().then(notice(2, ["x", "y"])).settles().breaks(&["order-told"]);
}

#[test]
fn only_a_dropped_folder_is_not_held_and_it_comes_back_whole() {
    let chooses = |story: Story, folder: &str| {
        let asked = story.now();
        story.then(json!({"is": "chose", "peer": 0, "asked": asked, "folders": [folder]}))
    };
    let is_refused = |story: Story| {
        let mut story = story.saves(0, "e1", "", "a");
        story.0.pop();
        story.then(json!({"is": "rejected", "id": "e1", "code": "not-held"}))
    };
    let back = || chooses(chooses(Story::new(), "plans"), "/");
    is_refused(Story::new()).breaks(&["held-as-chosen"]);
    is_refused(chooses(Story::new(), "plans")).breaks(&[]);
    is_refused(back()).breaks(&["held-as-chosen"]);
    back().shows(0, "").breaks(&["nothing-lost"]);
}
