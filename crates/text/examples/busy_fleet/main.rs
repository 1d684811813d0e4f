//! What catching up and folding cost, on 2,000 documents that share 1,000 edits a second.
//!
//!     cargo run --release -p driftline-text --example busy_fleet

mod load;

use driftline_text::{Document, Edit, Version};
use load::{Load, Words};
use std::time::{Duration, Instant};

const DOCUMENTS: u64 = 2000;
const WARM_UP_S: usize = 300;
const CHECKPOINT_S: usize = 30;
const OUTAGES_S: [usize; 3] = [60, 300, 1200];

#[derive(Default)]
struct CatchUp {
    edits: usize,
    bytes: usize,
    /// Weighted by each document's share of the edits, which is how likely it is to be open.
    open_bytes: f64,
    writing: Duration,
    reading: Duration,
}

impl CatchUp {
    fn measure(&mut self, old: &Document, new: &Document, [stable, since, cut]: [&Version; 3], share: f64) {
        let bytes = timed(&mut self.writing, || new.delta(since, cut, stable));
        let caught_up = timed(&mut self.reading, || old.clone().with_delta(since, cut, stable, &bytes).unwrap());
        assert_eq!((caught_up.text(), caught_up.markers()), (new.text(), new.markers()));
        self.bytes += bytes.len();
        self.open_bytes += bytes.len() as f64 * share;
    }

    fn print(&self, name: &str) {
        let CatchUp { edits, bytes, open_bytes, writing, reading } = self;
        let per_edit = *bytes as f64 / *edits as f64;
        println!(
            "{name}: {bytes} B, {per_edit:.2} B an edit, {open_bytes:.0} B an open document; \
             {writing:.2?} to write, {reading:.2?} to read"
        );
    }
}

#[derive(Default)]
struct Folding {
    folds: u32,
    edits: usize,
    bytes: usize,
    /// Loading, applying, purging and saving.
    times: [Duration; 4],
}

impl Folding {
    fn fold(&mut self, base: &mut Vec<u8>, batch: &[(usize, Edit)], stable: &Version) {
        let [loading, applying, purging, saving] = &mut self.times;
        let mut document = timed(loading, || Document::from_own_snapshot(&*base).unwrap());
        timed(applying, || batch.iter().for_each(|(_, edit)| document.apply(edit).unwrap()));
        timed(purging, || document.purge(stable));
        *base = timed(saving, move || document.snapshot_fast());
        (self.folds, self.edits, self.bytes) = (self.folds + 1, self.edits + batch.len(), self.bytes + base.len());
    }

    fn print(&self, name: &str) {
        let [loading, applying, purging, saving] = self.times.map(|time| time / self.folds);
        let (edits, bytes) = (self.edits / self.folds as usize, self.bytes / self.folds as usize);
        println!(
            "{name}: {edits} edits into {bytes} B; load {loading:.1?}, apply {applying:.1?}, \
             purge {purging:.1?}, save {saving:.1?}"
        );
    }
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    *total += start.elapsed();
    result
}

fn main() {
    let words = Words::new();
    let mut catch_ups: [[CatchUp; 2]; 3] = Default::default();
    let [mut cleaning, mut waiting]: [Folding; 2] = Default::default();
    for rank in 1..=DOCUMENTS {
        // The four busiest reach the cap of 40 a second.
        let edits_per_s = (138.0 / rank as f64).min(40.0);
        let mut load = Load::new(&words, rank, edits_per_s);
        let settled = load.run_until(WARM_UP_S - CHECKPOINT_S);
        let since = load.run_until(WARM_UP_S);
        let mut old = Document::new();
        load.log.iter().for_each(|(_, edit)| old.apply(edit).unwrap());
        old.purge(&settled);

        let (first, mut stable, mut previous) = (load.log.len(), settled.clone(), since.clone());
        let [mut clean_base, mut waiting_base] = [(); 2].map(|()| old.snapshot_fast());
        for elapsed in (CHECKPOINT_S..=OUTAGES_S[2]).step_by(CHECKPOINT_S) {
            let folded = load.log.len();
            let cut = load.run_until(WARM_UP_S + elapsed);
            if load.log.len() > folded {
                waiting.fold(&mut waiting_base, &load.log[folded..], &settled);
                cleaning.fold(&mut clean_base, &load.log[folded..], &stable);
            }
            let outage = OUTAGES_S.iter().position(|&outage| outage == elapsed);
            if let Some([whole, thin]) = outage.filter(|_| load.log.len() > first).map(|at| &mut catch_ups[at]) {
                let new = Document::from_snapshot(&waiting_base).unwrap();
                for (catch_up, new) in [
                    (thin, new.clone().thinned(&since, |delete| previous.contains(delete)).forgetting_deletes(&since)),
                    (whole, new),
                ] {
                    catch_up.edits += load.log.len() - first;
                    catch_up.measure(&old, &new, [&settled, &since, &cut], edits_per_s / 1000.0);
                }
            }
            stable = std::mem::replace(&mut previous, cut);
        }
    }
    for (outage, [whole, thin]) in OUTAGES_S.iter().zip(&catch_ups) {
        whole.print(&format!("{outage} s away"));
        thin.print(&format!("{outage} s away, thin"));
    }
    cleaning.print("a fold while cleanup keeps up");
    waiting.print("a fold while cleanup waits");
}
