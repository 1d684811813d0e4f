//! A change to the next line is no conflict, and hides none.

use super::{HOUR, MATE, READER, SHIP, SHORE, fleet, meet, shown};

/// One author replaces a line. The other deletes `part` of it key by key, and replaces the line `beside` it.
fn is_marked(text: &str, [retyper, deleter]: [usize; 2], part: &str, beside: &str, deletes_first: bool) -> bool {
    let mut fleet = fleet(text);
    fleet.isolate(&[SHIP, MATE]);
    let at = text.find("Mast is up\n").unwrap();
    fleet.splice(retyper, at..at + 11, "Mast was up\n");
    for deletes in [deletes_first, !deletes_first] {
        let at = fleet.text(deleter).find(if deletes { part } else { beside }).unwrap();
        match deletes {
            true => part.chars().for_each(|_| fleet.splice(deleter, at..at + 1, "")),
            false => fleet.splice(deleter, at..at + beside.len(), "Fuel low\n"),
        }
    }
    fleet.run_for(HOUR);
    meet(&mut fleet);
    fleet.run_for(HOUR);
    !shown(&mut fleet, READER).is_empty()
}

#[test]
fn a_delete_that_is_undone_is_marked_though_its_author_has_also_replaced_a_line_beside_it() {
    let mut unmarked = Vec::new();
    for text in [
        "Mast is up\nBoat out\nHut shut\n",
        "Hut shut\nMast is up\nBoat out\nEnd\n",
        "Hut shut\nBoat out\nMast is up\nEnd\n",
        "Hut shut\nBoat out\nMast is up\n",
        "Mast is up\nBoat out\n",
        "Boat out\nMast is up\n",
    ] {
        for part in ["Mast is up\n", "Mast ", " is", " up"] {
            for (authors, first) in [[SHIP, SHORE], [SHORE, SHIP]].into_iter().flat_map(|it| [(it, true), (it, false)])
            {
                if !is_marked(text, authors, part, "Boat out\n", first) {
                    unmarked.push(format!("{text:?} {part:?} {authors:?} {first}"));
                }
            }
        }
    }
    assert!(unmarked.is_empty(), "{}", unmarked.join("\n"));
}
