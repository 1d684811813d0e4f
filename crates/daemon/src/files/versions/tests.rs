use super::*;
use crate::files::merge::merge;
use driftline_node::ids::Patch;

/// A document and its file, which are in step between any two calls.
struct Mirrored {
    text: String,
    versions: Versions,
}

impl Mirrored {
    /// One editor has loaded it.
    fn of(text: &str) -> Mirrored {
        Mirrored { text: text.into(), versions: Versions::beginning_with(text) }.load()
    }

    fn load(mut self) -> Mirrored {
        self.versions.note(Reads { count: 1, some_are_unseen: false });
        self
    }

    fn update(self, text: &str) -> Mirrored {
        Mirrored { text: text.into(), versions: self.versions.ending_with(text) }
    }

    fn append(self, line: &str) -> Mirrored {
        let text = self.text + line;
        Mirrored { versions: self.versions.after_append(&text), text }
    }

    #[track_caller]
    fn plain_save(self, file: &str) -> Mirrored {
        self.save(file, file, false)
    }

    #[track_caller]
    fn save(mut self, file: &str, expected: &str, is_conflict: bool) -> Mirrored {
        self.versions.note(Reads::default());
        let (mut text, origins) = (self.text, Origins::default());
        let known = if text.is_empty() { Known::MayBeAppended } else { Known::Nothing };
        let it = self.versions.read((&text, &origins), file, known, false, None);
        let merged = merge((&it.text, &it.origins), (&text, &origins), file, &it.doubts);
        merged.patches.iter().for_each(|Patch(at, deleted, inserted)| text.replace_range(*at..at + deleted, inserted));
        assert_eq!((&*text, merged.passages.iter().any(|it| it.rival.is_some())), (expected, is_conflict));
        Mirrored { versions: it.versions.ending_with(&text), text }
    }
}

#[test]
fn no_line_of_a_colleagues_shows_that_an_editor_had_their_others() {
    let same = "Generator checked, all well.\n";
    let text = format!("Log\nLEAK\nEnd\n{same}");
    Mirrored::of("Log\nEnd\n").update(&text).save(&format!("Log\nEnd\n{same}"), &text, true);
    let cut_and_pasted = Mirrored::of(&format!("Log\nEnd\n{same}")).update("Log\nLEAK\nEnd\n").update(&text);
    cut_and_pasted.save(&format!("Title\nLog\nEnd\n{same}"), &format!("Title\n{text}"), true);
}

#[test]
fn a_line_from_the_shell_stays_and_shows_nothing() {
    let mirrored = Mirrored::of("Log\nFuel\n").update("Log\nFuel\nLEAK\n").append("Shell\n");
    mirrored.save("Title\nLog\nFuel\n", "Title\nLog\nFuel\nLEAK\nShell\n", true);
}

#[test]
fn a_colleagues_line_that_one_has_saved_can_be_corrected() {
    let mirrored = || Mirrored::of("Log\nOld\n").update("Log\nOld\nWind 10 kn\n");
    mirrored().plain_save("Log\nOld\nWind 10 kn\nMine\n").plain_save("Log\nOld\nWind 12 kn\nMine\n");
    mirrored().plain_save("Log\nOld\nWind 10 kn\nMine\n").save(
        "Log\nOld\nMine\n",
        "Log\nOld\nWind 10 kn\nMine\n",
        true,
    );
    mirrored().plain_save("Log\nWind 10 kn\n").plain_save("Log\nWind 12 kn\n");
}

#[test]
fn a_change_that_is_repeated_on_an_older_text_undoes_nothing_of_a_colleagues() {
    let fixed = |theirs: &str| {
        Mirrored::of("Seal\nEnd\nWind 10 kn\n").update(theirs).plain_save(&theirs.replace("Seal", "Gasket"))
    };
    let stale = "Gasket\nEnd\nWind 10 kn\n";
    fixed("Seal\nLEAK\nEnd\nWind 10 kn\n").save(stale, "Gasket\nLEAK\nEnd\nWind 10 kn\n", true);
    fixed("Seal\nEnd\nWind 40 kn\n").save(stale, "Gasket\nEnd\nWind 40 kn\nWind 10 kn\n", true);
    fixed("Seal\nEnd\n").save(stale, stale, true);
    let both = "Gasket\nEnd\nWind 11 kn\nWind 40 kn\n";
    fixed("Seal\nEnd\nWind 10 kn\nWind 40 kn\n").save("Gasket\nEnd\nWind 11 kn\n", both, true);
    // The commit that is picked has a later line of theirs too.
    let mirrored = Mirrored::of("Seal\nEnd\n").update("Seal\nEnd\nLEAK\n").update("Calm\nSeal\nEnd\nLEAK\n");
    mirrored.plain_save("Calm\nGasket\nEnd\nLEAK\n").save("Calm\nGasket\nEnd\n", "Calm\nGasket\nEnd\nLEAK\n", true);
}

#[test]
fn a_colleagues_line_can_be_deleted_from_among_their_others() {
    let mirrored = || {
        let theirs = Mirrored::of("Jobs\n").update("Jobs\nDig\n").update("Jobs\nDig\nCook\nWash\n");
        theirs.plain_save("Today\nDig\nCook\nWash\n")
    };
    mirrored().plain_save("Today\nCook\nWash\n");
    mirrored().plain_save("Today\nDig\nCook\n");
}

#[test]
fn values_go_in_as_they_are_saved_and_one_that_may_be_unseen_is_a_side_of_a_conflict() {
    let [off, pump, heater] = [("off", "off"), ("on", "off"), ("off", "on")].map(|(a, b)| format!("a: {a}\nb: {b}\n"));
    let mirrored = Mirrored::of(&off);
    mirrored.plain_save(&pump).plain_save(&heater).plain_save("a: on\nb: on\n").plain_save(&off);
    Mirrored::of(&off).load().plain_save(&pump).save(&heater, &heater, true);
    Mirrored::of(&off).update(&pump).save(&heater, "a: on\nb: on\n", true);
}

#[test]
fn an_entry_that_recurs_in_an_emptied_log_stays() {
    Mirrored::of("ALARM\n").update("").save("ALARM\n", "ALARM\n", true);
    Mirrored::of("Old\nplan\n").update("").save("Old\nplan\nMine\n", "Mine\n", true);
}

#[test]
fn two_entries_of_one_form_stay_whole() {
    let [theirs, ours] = [(1, "FAILED"), (2, "good")].map(|(n, it)| format!("Skidoo {n}\nFuel: full\nBrakes: {it}\n"));
    let mirrored = Mirrored::of("Log\n").update(&format!("Log\n{theirs}"));
    mirrored.save(&format!("Log\n{ours}"), &format!("Log\n{theirs}{ours}"), true);
}

#[test]
fn a_long_delete_is_not_undone() {
    let readings = String::from_iter((0..12_000).map(|n| format!("{n}\n")));
    let mirrored = Mirrored::of(&format!("Log\n{readings}End\n")).update("Log\nEnd\n");
    mirrored.save(&format!("Log\n{readings}End\nMine\n"), "Log\nEnd\nMine\n", true);
}

#[test]
fn a_second_editor_does_not_delete_what_the_first_has_added() {
    let mirrored = || Mirrored::of("Log\nFuel\n").load().plain_save("Log\nFuel\nLeak at tank 2\n");
    mirrored().save("Log\nFuel\nMast is up\n", "Log\nFuel\nLeak at tank 2\nMast is up\n", true);
    mirrored().save("Log\n", "Log\nLeak at tank 2\n", true);
}

#[test]
fn a_lone_writer_rewords_undoes_and_replaces_with_no_conflict() {
    for saves in [["Log\nWi\n", "Log\nWind 10\n", "Log\n"], ["One\n", "Two\n", "Three\n"]] {
        saves.iter().fold(Mirrored::of("Log\n"), |it, save| it.plain_save(save));
    }
    Mirrored::of("Sky\nclear\n").plain_save("Sky\nfog\nsnow\n").plain_save("Sky\ndark\n");
}

#[test]
fn to_untick_a_box_doubles_no_later_entry() {
    let (file, both) = ("[ ] Fuel\nEnd\nCalm\n", "[x] Fuel\n[ ] Fuel\nEnd\nCalm\n");
    let ticked = || Mirrored::of("[ ] Fuel\nEnd\n").plain_save("[x] Fuel\nEnd\n");
    ticked().update("[x] Fuel\nEnd\nCalm\n").save(file, both, true);
    ticked().append("Calm\n").save(file, both, true);
}

#[test]
fn to_tick_the_box_that_a_colleague_has_ticked_undoes_no_other_editors_correction() {
    let mirrored = Mirrored::of("Took 40 l\nEnd\n[ ] Dig\n")
        .load()
        .plain_save("Took 12 l\nEnd\n[ ] Dig\n")
        .update("Took 12 l\nEnd\n[x] Dig\n");
    mirrored.save("Took 40 l\nEnd\n[x] Dig\n", "Took 12 l\nTook 40 l\nEnd\n[x] Dig\n", true);
}

#[test]
fn a_line_that_was_moved_can_be_moved_again_or_deleted() {
    Mirrored::of("a\nb\nc\nd\ne\n").plain_save("b\nc\na\nd\ne\n").plain_save("New\nb\nc\nd\ne\n");
    Mirrored::of("a\nb\nc\nd\ne\n").plain_save("b\nc\na\nd\ne\n").plain_save("New\nb\nc\nd\ne\na\n");
}

#[test]
fn a_stale_tick_of_a_ticked_box_deletes_no_job_beside_it() {
    let ticked = "Jobs\n- [x] Fuel the generator\n- [ ] Fuel the tractor\nEnd\n";
    let mirrored = Mirrored::of("Jobs\n- [ ] Fuel the generator\nEnd\n")
        .load()
        .plain_save("Jobs\n- [ ] Fuel the generator\n- [ ] Fuel the tractor\nEnd\n")
        .update(ticked);
    mirrored.save("Jobs\n- [x] Fuel the generator\nEnd\n", ticked, true);
}

#[test]
fn ones_own_wording_can_be_deleted_from_beside_a_colleagues() {
    let both = Mirrored::of("Tank\nFill to 80 l\n")
        .plain_save("Tank\nFill to 71 l\n")
        .update("Tank\nFill to 71 l\nFill to 62 l\n");
    both.load().plain_save("Tank\nFill to 62 l\n");
}

#[test]
fn nor_does_a_rename_make_one() {
    for (text, file) in [("a\nb\nc\nd\ne\n", "A\nb\nc\ne\n"), ("Log\nOld\n", "Log\nNew\n"), ("Fuel 40\n", "Fuel 38\n")]
    {
        let versions = Versions::default().followed_by(Versions::beginning_with(text));
        Mirrored { text: text.into(), versions }.plain_save(file);
    }
}

/// The mirror of format 4 wrote this base after a colleague had deleted "Gone" and added "LEAK".
#[test]
fn a_base_of_format_4_still_knows_what_an_editor_has_not_seen() {
    let bytes = zstd::decode_all(&include_bytes!("format_4.base")[..]).unwrap();
    let base = crate::files::base::Base::from_bytes(&bytes).unwrap();
    let mirrored = Mirrored { versions: base.all_versions().unwrap(), text: base.text };
    mirrored.save("Day 1.\nFuel 38\nGone\nEnd\n", "Day 1.\nFuel 38\nEnd\nLEAK\n", true);
}

#[test]
fn a_second_editors_like_entry_is_not_taken_for_a_rewording() {
    let mirrored = Mirrored::of("Log\n").load().plain_save("Log\nWind 10 kn\n");
    mirrored.save("Log\nWind 12 kn\n", "Log\nWind 12 kn\n", true);
}

#[test]
fn a_line_that_two_editors_type_is_no_proof() {
    Mirrored::of("Log\n").load().plain_save("Log\nLeak\nAll well\n").save(
        "Log\nAll well\n",
        "Log\nLeak\nAll well\n",
        true,
    );
}

#[test]
fn a_list_whose_lines_come_and_go_reads_as_it_was_saved() {
    Mirrored::of("Out\n").plain_save("Out\nAnna\n").plain_save("Out\nBoris\n");
}

#[test]
fn a_stray_read_between_two_editors_saves_hides_no_conflict() {
    for [first, second, merged] in [
        ["Log\nWind 10 kn\n", "Log\nWind 12 kn\n", "Log\nWind 12 kn\n"],
        ["Log\nLeak\nAll well\n", "Log\nAll well\n", "Log\nLeak\nAll well\n"],
        ["Log\nLeak\n", "Log\n", "Log\nLeak\n"],
    ] {
        Mirrored::of("Log\n").load().plain_save(first).load().save(second, merged, true);
    }
}

#[test]
fn a_value_that_is_read_and_rewritten_again_and_again_stands_as_saved_under_a_conflict() {
    (1..20).fold(Mirrored::of("wind: 0\n"), |it, knots| {
        let file = format!("wind: {knots}\n");
        it.save(&file, &file, knots > 2).load()
    });
}

#[test]
fn so_does_one_that_an_open_editor_corrects_after_a_start() {
    let mut mirrored = Mirrored::of("Log\n");
    mirrored.versions.note(Reads::UNSEEN);
    (10..20).fold(mirrored, |it, knots| {
        let file = format!("Log\nWind {knots} kn\n");
        it.save(&file, &file, knots > 10)
    });
}

#[test]
fn a_log_can_be_trimmed_to_its_last_rows() {
    Mirrored::of("").append("1\n").append("2\n3\n4\n").plain_save("3\n4\n").append("5\n").plain_save("4\n5\n");
}

#[test]
fn a_second_editors_entry_that_only_shares_words_with_the_firsts_does_not_replace_it() {
    for [first, second] in [["08:00 Wind 10 kn\n", "09:00 Wind 10 kn\n"], ["Ada took a drum\n", "Bo took a sledge\n"]] {
        let mirrored = Mirrored::of("Log\n").load().plain_save(&format!("Log\n{first}"));
        mirrored.save(&format!("Log\n{second}"), &format!("Log\n{first}{second}"), true);
    }
}
