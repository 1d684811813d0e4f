//! Small stories, each about one promise.

use crate::{id, spliced};
use driftline_rules::Rule;
use driftline_text::{Carrying, Document, Edit, Error, Span, StreamId, Undo, Version};

fn holding(edits: &[&Edit]) -> Document {
    let mut document = Document::new();
    edits.iter().for_each(|edit| document.apply(edit).unwrap());
    document
}

fn version(edits: &[&Edit]) -> Version {
    edits.iter().map(|edit| edit.span()).collect()
}

fn insert(stream: u64, anchor: (u64, u64), clock: u64, text: &str) -> Edit {
    Edit::Insert { id: id(stream, 0), anchor: Some(id(anchor.0, anchor.1)), clock, text: text.into() }
}

/// Types `text` a key at a time, moving the cursor on by `step`.
fn keystrokes(document: &mut Document, stream: u64, position: usize, text: &str, step: usize) -> Vec<Edit> {
    let key = |(n, key): (usize, char)| document.insert(id(stream, n as u64), position + n * step, &key.to_string());
    text.chars().enumerate().map(key).collect::<Result<_, _>>().unwrap()
}

#[test]
fn a_purged_marker_still_stops_a_late_insert() {
    let text = || {
        let mut document = Document::new();
        let (start, delete) = (document.insert(id(1, 0), 0, "AT").unwrap(), document.delete(id(1, 2), 1, 1).unwrap());
        document.apply(&insert(2, (1, 1), 9, "S")).unwrap();
        document.purge(&version(&[&start, &delete]));
        document.apply(&insert(3, (1, 0), 5, "X")).unwrap();
        document.text()
    };
    assert_eq!(text(), "AXS");
    assert_eq!(Rule::Barrier.dropped(text), "ASX");
}

#[test]
fn passages_typed_forward_stay_whole_and_those_typed_backward_do_not() {
    let merged = |left: &str, right: &str, step| {
        let start = Document::new().insert(id(1, 0), 0, "[]").unwrap();
        let [mut a, mut b] = [(); 2].map(|()| holding(&[&start]));
        let (from_a, from_b) = (keystrokes(&mut a, 2, 1, left, step), keystrokes(&mut b, 3, 1, right, step));
        from_b.iter().for_each(|edit| a.apply(edit).unwrap());
        from_a.iter().for_each(|edit| b.apply(edit).unwrap());
        assert_eq!(a.text(), b.text());
        a.text()
    };
    assert_eq!(merged("abc", "123", 1), "[123abc]");
    assert_eq!(merged("cba", "321", 0), "[1a2b3c]");
}

/// A stated limit: see docs/limits.md.
#[test]
fn a_heading_added_above_its_paragraph_can_be_parted_from_it() {
    let start = Document::new().insert(id(1, 0), 0, "[]").unwrap();
    let write = |stream, heading: &str, paragraph: &str| {
        let mut document = holding(&[&start]);
        let first = document.insert(id(stream, 0), 1, paragraph).unwrap();
        [first, document.insert(id(stream, paragraph.len() as u64), 1, heading).unwrap()]
    };
    let ([a, b], [c, d]) = (write(2, "ICE ", "thin "), write(3, "SEA ", "calm "));
    assert_eq!(holding(&[&start, &a, &b, &c, &d]).text(), "[SEA ICE calm thin ]");
}

#[test]
fn typing_keeps_consecutive_keys_while_others_type_elsewhere() {
    let mut document = Document::new();
    document.insert(id(1, 0), 0, "[]").unwrap();
    document.insert(id(2, 0), 1, "a").unwrap();
    document.apply(&insert(3, (1, 1), 50, "elsewhere")).unwrap();
    assert!(matches!(document.insert(id(2, 1), 2, "b"), Ok(Edit::Insert { clock: 4, .. })));
    // Someone else's text right after the cursor must still be overtaken.
    document.apply(&insert(4, (2, 1), 70, "!")).unwrap();
    assert!(matches!(document.insert(id(2, 2), 3, "c"), Ok(Edit::Insert { clock: 71, .. })));
}

#[test]
fn an_insert_passes_a_long_rival_passage() {
    let start = Document::new().insert(id(1, 0), 0, "[]").unwrap();
    let mut document = holding(&[&start]);
    keystrokes(&mut document, 3, 1, &"x".repeat(50_000), 0);
    document.apply(&insert(2, (1, 0), 3, "!")).unwrap();
    assert!(document.text().ends_with("x!]"));
    document.check_invariants();
}

#[test]
fn duplicates_change_nothing_even_once_their_stream_is_forgotten() {
    let mut document = Document::new();
    let edits = [&document.insert(id(1, 0), 0, "gone").unwrap(), &document.delete(id(1, 4), 0, 4).unwrap()];
    assert_eq!(edits.map(|edit| document.apply(edit)), [Ok(()), Ok(())]);
    document.purge(&version(&edits));
    let mut document = Document::from_snapshot(document.snapshot()).unwrap();
    assert_eq!(edits.map(|edit| document.apply(edit)), [Err(Error::Stale(id(1, 0))), Ok(())]);
    assert!(document.is_empty());
}

#[test]
fn withdrawing_ignores_ids_that_went_to_other_documents() {
    let mut document = Document::new();
    document.insert(id(1, 10), 0, "kept").unwrap();
    let edit = document.insert(id(1, 20), 4, " dead").unwrap();
    document
        .withdraw(&[Span { start: id(1, 0), len: 5 }, edit.span()].into_iter().collect(), &Undo::default())
        .unwrap();
    assert_eq!(document.text(), "kept");
    document.apply(&edit).unwrap();
    assert_eq!(document.text(), "kept dead");
}

#[test]
fn positions_convert_to_utf16_and_back() {
    let (mut document, text) = (Document::new(), "a🐧é氷🧊".repeat(1000));
    document.insert(id(1, 0), 0, &text).unwrap();
    document.delete(id(1, 5000), 1001, 1500).unwrap();
    let (chars, mut offset): (Vec<char>, _) = (document.text().chars().collect(), 0);
    for (position, character) in chars.iter().enumerate() {
        assert_eq!(document.position_to_utf16(position), Ok(offset));
        assert_eq!(document.position_from_utf16(offset), Ok(position));
        if character.len_utf16() == 2 {
            assert_eq!(document.position_from_utf16(offset + 1), Err(Error::InsideCharacter(offset + 1)));
        }
        offset += character.len_utf16();
    }
    assert_eq!((document.len_utf16(), document.position_from_utf16(offset)), (offset, Ok(chars.len())));
    assert_eq!(document.slice(500..3000), Ok(chars[500..3000].iter().collect()));
    assert_eq!(document.slice(3500..3500), Ok(String::new()));
}

#[test]
fn a_stranded_passage_reads_the_same_after_its_anchor_has_gone() {
    let start = Document::new().insert(id(1, 0), 0, "wind 40 kn, rising").unwrap();
    let (mut old, mut new) = (holding(&[&start]), holding(&[&start]));
    let stranded = [
        old.insert(id(2, 0), 10, " gustinf"),
        old.delete(id(2, 8), 17, 1),
        old.insert(id(2, 9), 17, "g"),
        old.delete(id(2, 10), 5, 2),
    ];
    let delete = new.delete(id(1, 18), 4, 6).unwrap();
    let settled = version(&[&start, &delete]);
    new.purge(&settled);

    let before = new.clone();
    new.reanchor(&old, &stranded.map(Result::unwrap), &Carrying { settled, ..Carrying::default() }).unwrap();
    assert_eq!(new.text(), "wind gusting, rising");
    assert_eq!(before.splices_to(&new).len(), 1);
}

#[test]
fn splices_give_the_right_text_when_ids_have_changed_places() {
    let start = Document::new().insert(id(1, 0), 0, "0123").unwrap();
    let old = holding(&[&start, &insert(2, (1, 0), 9, "abc"), &insert(3, (1, 2), 9, "xyz")]);
    let new = holding(&[&start, &insert(2, (1, 3), 9, "abc"), &insert(3, (1, 0), 9, "xyz")]);
    assert_eq!(spliced(&old.text(), &old.splices_to(&new)), new.text());
}

#[test]
fn a_gap_in_a_thin_copy_stops_scans_but_is_no_anchor() {
    let mut whole = Document::new();
    let edits = [&whole.insert(id(1, 0), 0, "a123b").unwrap(), &whole.delete(id(1, 5), 1, 3).unwrap()];
    let mut thin = whole.thinned(&Version::default(), &version(&edits));
    assert_eq!(thin.apply(&insert(2, (1, 1), 3, "?")), Err(Error::UnknownAnchor(id(1, 1))));
    thin.apply(&insert(2, (1, 0), 3, "!")).unwrap();
    assert_eq!(thin.text(), "a!b");
    thin.apply(&Edit::Delete { id: id(3, 0), targets: [Span { start: id(1, 0), len: 4 }].into() }).unwrap();
    assert_eq!(thin.text(), "!b");
}

#[test]
fn a_delta_is_refused_by_a_base_that_lacks_only_a_marker() {
    let mut sender = Document::new();
    let edits = [sender.insert(id(1, 0), 0, "ice"), sender.insert(id(1, 3), 3, "!"), sender.delete(id(1, 4), 3, 1)];
    let [start, typo, backspace] = &edits.map(Result::unwrap);
    let since = version(&[start, typo, backspace]);
    let cut = version(&[start, typo, backspace, &sender.insert(id(1, 5), 0, "thin ").unwrap()]);
    let delta = sender.delta(&since, &cut, &since);

    let mut purged = holding(&[start, typo, backspace]);
    purged.purge(&since);
    assert_eq!(purged.with_delta(&since, &cut, &since, &delta).unwrap().text(), "thin ice");
    assert_eq!(holding(&[start]).with_delta(&since, &cut, &since, &delta).err(), Some(Error::Mismatch));
}

#[test]
fn long_and_repetitive_texts_survive_a_snapshot() {
    let words = (0..40_000u64).map(|n| format!("{} ", n * n % 9973)).collect();
    for text in [words, "é".repeat(3_000_000), (1..5000).filter_map(char::from_u32).collect()] {
        let mut document = Document::new();
        document.insert(id(1, 0), 0, &text).unwrap();
        assert!(Document::from_snapshot(document.snapshot()).unwrap().text() == text);
    }
}

#[test]
fn an_insert_does_not_follow_a_passage_that_another_carrier_has_moved() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind 40 kn").unwrap();
    let mut old = new.clone();
    let heading = old.insert(id(2, 0), 0, "# ").unwrap();
    let passage = old.insert(id(3, 0), 0, "calm").unwrap();
    let sequel = old.insert(id(4, 0), 4, " sea").unwrap();
    assert_eq!(old.text(), "calm sea# wind 40 kn");

    new.insert(passage.id(), 5, "calm").unwrap();
    let carried = Version::from_iter([passage.span()]);
    assert!(new.reordered(&old).includes(&carried));
    new.reanchor(&old, &[heading, sequel], &Carrying { carried, ..Carrying::default() }).unwrap();
    assert_eq!(new.text(), "# wind calm sea40 kn");
}

#[test]
fn an_insert_stays_inside_the_passage_that_it_was_typed_into() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind ").unwrap();
    let mut old = new.clone();
    let passage = old.insert(id(2, 0), 5, "NW ").unwrap();
    let stranded = [old.insert(id(3, 0), 8, "4 kn ").unwrap(), old.insert(id(3, 5), 9, "0").unwrap()];

    new.insert(passage.id(), 0, "NW ").unwrap();
    new.reanchor(&old, &stranded, &Carrying { carried: version(&[&passage]), ..Carrying::default() }).unwrap();
    assert_eq!(new.text(), "NW 40 kn wind ");
    assert!(new.reordered(&old).includes(&version(&[&stranded[0], &stranded[1]])));
}

#[test]
fn an_insert_whose_anchor_is_gone_stays_with_the_passage_before_that() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind ").unwrap();
    let mut old = new.clone();
    let passage = old.insert(id(2, 0), 5, "NW?").unwrap();
    let stranded = [old.insert(id(3, 0), 8, " kn ").unwrap(), old.insert(id(4, 0), 7, " 40").unwrap()];

    new.insert(passage.id(), 0, "NW?").unwrap();
    new.delete(id(2, 3), 2, 1).unwrap();
    let carrying = Carrying { carried: version(&[&passage]), ..Carrying::default() };
    new.reanchor(&old, &stranded, &carrying).unwrap();
    assert_eq!(new.text(), "NW 40 kn wind ");
}

#[test]
fn an_insert_stays_at_an_anchor_that_has_passed_only_text_that_is_deleted() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind 40").unwrap();
    let mut old = new.clone();
    let passage = old.insert(id(2, 0), 7, "calm").unwrap();
    let stranded = [old.delete(id(3, 0), 5, 2).unwrap(), old.insert(id(3, 1), 9, " sea").unwrap()];

    new.insert(passage.id(), 5, "calm").unwrap();
    let carrying = Carrying { carried: version(&[&passage]), ..Carrying::default() };
    new.reanchor(&old, &stranded, &carrying).unwrap();
    assert_eq!(new.text(), "wind calm sea");
}

#[test]
fn an_insert_that_others_have_seen_passes_what_they_typed_before_it() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind kn").unwrap();
    let mut old = new.clone();
    let stranded = [old.insert(id(2, 0), 5, "40 ").unwrap()];
    new.insert(id(3, 0), 5, "NW ").unwrap();

    for (seen, text) in [(Version::default(), "wind 40 NW kn"), (version(&[&stranded[0]]), "wind NW 40 kn")] {
        let mut new = new.clone();
        new.reanchor(&old, &stranded, &Carrying { seen, ..Carrying::default() }).unwrap();
        assert_eq!(new.text(), text);
    }
}

#[test]
fn an_insert_stays_behind_one_that_others_have_seen_whichever_is_issued_first() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind ?").unwrap();
    let mut old = new.clone();
    let (unseen, seen) = (old.insert(id(2, 0), 6, "kn").unwrap(), old.insert(id(3, 0), 5, "40 ").unwrap());
    new.delete(id(4, 0), 5, 1).unwrap();
    new.insert(id(4, 1), 5, "NW ").unwrap();

    for stranded in [[unseen.clone(), seen.clone()], [seen.clone(), unseen]] {
        let mut new = new.clone();
        new.reanchor(&old, &stranded, &Carrying { seen: version(&[&seen]), ..Carrying::default() }).unwrap();
        assert_eq!(new.text(), "wind NW 40 kn");
    }
}

#[test]
fn an_insert_does_not_split_a_word_of_which_the_old_copy_has_only_the_start() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind ").unwrap();
    let stranded = new.clone().insert(id(2, 0), 5, "40 kn").unwrap();
    new.insert(id(3, 0), 5, "nor").unwrap();
    let mut old = new.clone();
    old.apply(&stranded).unwrap();
    assert_eq!(old.text(), "wind nor40 kn");

    new.insert(id(3, 3), 8, "th ").unwrap();
    new.reanchor(&old, &[stranded], &Carrying::default()).unwrap();
    assert_eq!(new.text(), "wind north 40 kn");
}

/// As when the delete's author is revoked.
#[test]
fn a_refreshed_copy_keeps_an_insert_behind_text_whose_delete_is_never_issued() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind 40").unwrap();
    let mut old = new.clone();
    let insert = old.insert(id(2, 0), 7, " kn").unwrap();
    let delete = old.delete(id(3, 0), 4, 3).unwrap();

    let (mut refreshed, carrying) = (new.clone(), Carrying::default());
    refreshed.reanchor(&old, &[delete, insert.clone()], &carrying).unwrap();
    assert_eq!(refreshed.text(), "wind kn");
    new.reanchor(&refreshed, &[insert], &carrying).unwrap();
    assert_eq!(new.text(), "wind 40 kn");
}

#[test]
fn a_refresh_does_not_follow_a_marker_past_text_that_another_carrier_has_put_before_it() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "wind ?").unwrap();
    let mut old = new.clone();
    let unit = old.insert(id(2, 0), 6, " kn").unwrap();
    let speed = old.insert(id(3, 0), 6, "40").unwrap();
    let delete = old.delete(id(4, 0), 5, 1).unwrap();

    let carrying = Carrying { carried: version(&[&unit, &speed, &delete]), ..Carrying::default() };
    new.reanchor(&old, &[delete, unit], &carrying).unwrap();
    new.reanchor(&old, &[speed], &carrying).unwrap();
    assert_eq!(new.text(), "wind 40 kn");
}

#[test]
fn text_that_was_deleted_in_the_old_copy_changes_sides_with_nothing() {
    let mut new = Document::new();
    new.insert(id(1, 0), 0, "ice").unwrap();
    let mut old = new.clone();
    old.insert(id(2, 0), 0, "pack ").unwrap();
    old.delete(id(3, 0), 0, 5).unwrap();
    old.insert(id(4, 0), 3, "!").unwrap();

    new.insert(id(4, 0), 3, "!").unwrap();
    new.insert(id(2, 0), 4, "pack ").unwrap();
    assert_eq!(new.reordered(&old), Version::default());
}

#[test]
fn a_late_insert_among_old_markers_does_not_bring_them_all_again() {
    let mut old = Document::new();
    for n in 0..1000 {
        old.insert(id(1, n * 7), (n * n % (n + 1)) as usize / 2, "x").unwrap();
    }
    let late = old.clone().insert(id(2, 0), 500, "ice").unwrap();
    old.delete(id(1, 7000), 0, 1000).unwrap();
    let since = Version::from_iter([Span::new(StreamId(1), 0..7001)]);
    let (mut new, mut cut, stable) = (old.clone(), since.clone(), Version::default());
    new.apply(&late).unwrap();
    cut.insert(late.span());

    let delta = new.delta(&since, &cut, &stable);
    assert!(delta.len() < 40 && new.delta(&since, &cut, &since).len() > 400);
    let caught_up = old.with_delta(&since, &cut, &stable, &delta).unwrap();
    assert!(caught_up.snapshot() == new.snapshot());
}

#[test]
fn looking_for_text_that_has_gone_does_not_take_a_step_for_each_character() {
    let (mut document, far) = (Document::new(), 1 << 36);
    document.insert(id(1, 0), 0, "ice").unwrap();
    document.insert(id(1, far), 3, "berg").unwrap();
    assert_eq!(document.stretches_of(Span::new(StreamId(1), 1..2 * far)), [1..3, 3..7]);
    assert_eq!(document.stretches_of(Span::new(StreamId(2), 0..far)), []);
}

#[test]
fn a_repeated_delete_lets_no_repeated_insert_of_a_forgotten_stream_in() {
    use driftline_text::{Document, Edit, Id, Span, StreamId, Version};
    let id = |counter| Id { stream: StreamId(1), counter };
    let insert = |at, clock| Edit::Insert { id: id(at), anchor: None, clock, text: "x".into() };
    let delete = |at| Edit::Delete { id: id(at), targets: [Span::from(id(at - 1))].into() };
    let (edits, mut document) = ([insert(0, 1), delete(1), insert(2, 2), delete(3)], Document::default());
    edits.iter().for_each(|edit| document.apply(edit).unwrap());
    document.purge(&Version::from_iter([Span { start: id(0), len: 4 }]));
    edits[1..3].iter().for_each(|edit| _ = document.apply(edit));
    assert_eq!(document.text(), "", "a duplicate changed the text");
}

/// The shore types " Sun." just before a camp's text reaches it, or just after. A third peer that also has a ship's " Ice."
/// shows the two in another order each time. Yet the ship finds the same bytes ashore, so no re-issue can keep both orders.
#[test]
fn after_cleanup_no_carrier_can_know_in_which_order_a_third_peer_has_shown_two_inserts() {
    let day = Document::new().insert(id(1, 0), 0, "Day 1.").unwrap();
    let (ice, camp) = (insert(2, (1, 5), 5, " Ice."), insert(3, (1, 2), 10, "break"));
    let histories = [2, 11].map(|key| {
        let (sun, later) = (insert(4, (1, 5), key, " Sun."), insert(5, (1, 3), 12, "no. "));
        let (mut shore, settled) = (holding(&[&day, &camp, &sun, &later]), version(&[&day, &camp, &sun, &later]));
        shore.purge(&settled);
        (holding(&[&day, &camp, &sun, &ice]).text(), shore.snapshot(), settled)
    });
    let [(one_order, one_shore, one_cut), (other_order, other_shore, other_cut)] = histories;
    assert_eq!([one_order, other_order], ["Daybreak 1. Ice. Sun.", "Daybreak 1. Sun. Ice."]);
    assert_eq!((one_shore, one_cut), (other_shore, other_cut));
}
