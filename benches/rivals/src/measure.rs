//! The measurements, the same for every engine. Each checks the text that it ends with.

use crate::engines::Engine;
use crate::workload::{Crowd, Patch, Solo};
use driftline_lab::heap::Account;
use driftline_lab::trace::Step;
use driftline_text::Splice;
use std::time::{Duration, Instant};

/// One figure. `partial` if the engine ran out of time, so that it covers only the start of the workload.
#[derive(Clone, Copy)]
pub struct Figure {
    pub value: f64,
    pub partial: bool,
}

/// Edits a second, over as many runs as fill this time. A caller takes several such samples.
pub type Sampler<'a> = Box<dyn Fn() -> Figure + 'a>;
const SAMPLE: Duration = Duration::from_millis(300);

/// Works through `items` until the time is up, and says how many it did.
fn feed<T>(items: &[T], limit: Duration, mut work: impl FnMut(&T)) -> usize {
    let (start, mut done) = (Instant::now(), 0);
    while done < items.len() && start.elapsed() < limit {
        // The clock is read rarely enough for the fastest engine, and soon enough for the slowest.
        done += items[done..].iter().take(done.clamp(1, 1024)).map(&mut work).count();
    }
    done
}

fn rate<E: Engine, T>(
    (scene, items): (&[T], &[T]),
    limit: Duration,
    work: impl Fn(&mut E, &T),
    check: impl FnOnce(usize, String) -> bool,
) -> Figure {
    let (began, mut time, mut total) = (Instant::now(), Duration::ZERO, 0);
    loop {
        let mut engine = E::new(100);
        scene.iter().for_each(|item| work(&mut engine, item));
        let start = Instant::now();
        let done = feed(items, limit, |item| work(&mut engine, item));
        (time, total) = (time + start.elapsed(), total + done);
        if began.elapsed() >= SAMPLE {
            let is_whole = check(scene.len() + done, engine.text());
            return Figure { value: total as f64 / time.as_secs_f64(), partial: !is_whole };
        }
    }
}

fn check_solo(solo: &Solo, done: usize, text: String) -> bool {
    assert!(text == solo.text_after(done), "wrong text on {}", solo.name);
    done == solo.patches.len()
}

pub fn local<E: Engine>(solo: &Solo, limit: Duration) -> Sampler<'_> {
    Box::new(move || {
        rate(solo.patches.split_at(solo.untimed), limit, E::edit, |done, text| check_solo(solo, done, text))
    })
}

/// Each update is decoded and applied on its own.
pub fn remote<E: Engine>(solo: &Solo, limit: Duration) -> Sampler<'_> {
    let (mut author, (scene, patches)) = (E::new(0), solo.patches.split_at(solo.untimed));
    let mut updates: Vec<Vec<u8>> = scene.iter().map(|patch| author.edit_update(patch)).collect();
    feed(patches, 3 * limit, |patch| updates.push(author.edit_update(patch)));
    let apply = |engine: &mut E, update: &Vec<u8>| engine.apply(update);
    Box::new(move || rate(updates.split_at(solo.untimed), limit, apply, |done, text| check_solo(solo, done, text)))
}

/// A reader takes in everyone's updates, each on its own, in the order written.
pub fn crowd<E: Engine>(crowd: &Crowd, limit: Duration) -> Sampler<'_> {
    let (mut authors, mut updates): (Vec<E>, Vec<Vec<u8>>) =
        ((0..crowd.authors as u8).map(E::new).collect(), Vec::new());
    feed(&crowd.steps, 10 * limit, |step| match step {
        Step::Write { author, patch } => updates.push(authors[*author].edit_update(&Patch::in_ascii(patch.clone()))),
        Step::Receive { author, patch } => authors[*author].apply(&updates[*patch]),
    });
    let rounds = (updates.len() - 1) / crowd.authors;
    updates.truncate(1 + rounds * crowd.authors);
    let check = move |_, text| {
        assert!(text == crowd.texts[rounds], "wrong text with {} authors", crowd.authors);
        rounds + 1 == crowd.texts.len()
    };
    Box::new(move || rate(updates.split_at(1), Duration::MAX, |engine: &mut E, update| engine.apply(update), check))
}

/// The heap and the snapshot as multiples of the live text. The engine cleans up every 100,000 edits and at the end;
/// the heap is taken after one more keystroke, since some engines unpack a document only when it is edited.
pub fn size<E: Engine>(solo: &Solo, limit: Duration) -> [Figure; 2] {
    let (began, mut heap, mut done) = (Instant::now(), Account::default(), 0);
    let mut engine = heap.charge(|| E::new(0));
    for stretch in solo.patches.chunks(100_000).take_while(|_| began.elapsed() < 10 * limit) {
        done += heap.charge(|| feed(stretch, 10 * limit, |patch| engine.edit(patch)));
        heap.charge(|| engine.clean_up());
    }
    let (text, key) =
        (solo.text_after(done), Patch::in_ascii(Splice { position: 0, deleted: 0, inserted: "x".into() }));
    heap.charge(|| engine.edit(&key));
    heap.charge(|| assert!(engine.text()[1..] == text, "wrong text on {}", solo.name));
    let heap_bytes = heap.bytes();
    engine.clean_up();
    let snapshot = engine.snapshot();
    assert!(E::load(&snapshot).text()[1..] == text, "wrong text from the snapshot of {}", solo.name);
    [heap_bytes, snapshot.len()]
        .map(|bytes| Figure { value: bytes as f64 / text.len() as f64, partial: done < solo.patches.len() })
}
