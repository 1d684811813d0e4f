//! What a document takes once it is at rest.

use driftline_lab::fleet::Fleet;
use driftline_text::Splice;
use std::time::Duration;

#[test]
fn an_open_document_gives_its_history_back_at_rest() {
    let (mut fleet, [writer, reader]) = Fleet::with_text([0, 1], &"Calm and clear. ".repeat(600));
    fleet.toggle_watch(reader, Fleet::LOG, true);
    for _ in 0..30 {
        let now = fleet.read(writer, Fleet::LOG).unwrap();
        let retype = Splice { position: 0, deleted: 1, inserted: "C".into() };
        assert!(fleet.edit(writer, &now, vec![retype; 100]));
    }
    let is_small = |fleet: &mut Fleet| {
        let (_, heap, text) = fleet.inspect(reader, |inspector| inspector.views()).unwrap().remove(0);
        heap < 3 * text
    };
    fleet.run_for(Duration::from_secs(30));
    assert!(!is_small(&mut fleet), "a patch may still come that is older than those");
    let current = fleet.read(reader, Fleet::LOG).unwrap();
    assert!(fleet.run_until(is_small));
    assert!(fleet.edit_from(reader, &current, Splice { position: 0, deleted: 0, inserted: "Day 2. ".into() }));
    fleet.assert_promises_kept();
}
