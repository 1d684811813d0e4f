//! Asking a peer how far its edits have got, and noting what it holds, so that the checker can compare the two.

use super::{Host, Sighting};
use crate::check::{Assurance, Record};
use driftline_protocol::Inspector;
use driftline_protocol::api::Reach;
use driftline_protocol::time::Time;
use driftline_text::{Span, Version};

/// What the record already has of this peer's answers. A new epoch changes who "everyone" is, so it starts afresh.
#[derive(Default)]
pub struct Assured {
    epoch: u64,
    elsewhere: Version,
    everywhere: Version,
    /// Kept from one poll to the next, until an answer is new or another edit is saved.
    questions: Option<Questions>,
}

/// The saved edits that are not yet said to have got so far.
struct Questions {
    saved_count: u64,
    everywhere: Version,
    elsewhere: Version,
}

impl Assured {
    fn take_questions(&mut self, record: &Record) -> Questions {
        let saved_count = record.saved_count();
        self.questions.take().filter(|last| last.saved_count == saved_count).unwrap_or_else(|| {
            let everywhere = record.saved_ids().without(&self.everywhere);
            Questions { saved_count, elsewhere: everywhere.without(&self.elsewhere), everywhere }
        })
    }
}

impl Questions {
    /// What is now said to be elsewhere, and what everywhere, if anything is.
    fn put_to(&self, inspector: &Inspector) -> Option<(Version, Version)> {
        let everywhere = self.everywhere.spans().flat_map(|ids| have_reached(ids, Reach::Everyone, inspector));
        let everywhere = Version::from_iter(everywhere);
        let rest = (!everywhere.is_empty()).then(|| self.elsewhere.without(&everywhere));
        let near = rest.as_ref().unwrap_or(&self.elsewhere);
        let elsewhere = near.spans().flat_map(|ids| have_reached(ids, Reach::AnotherSite, inspector));
        // "Everyone" says nothing of other sites, since a fleet may have only one.
        let elsewhere: Version = elsewhere.filter(|&ids| inspector.reach(ids) == Reach::AnotherSite).collect();
        (!elsewhere.is_empty() || !everywhere.is_empty()).then_some((elsewhere, everywhere))
    }
}

/// The longest start of `ids` that has got this far, and its last id too, since an edit may overtake another.
fn have_reached(ids: Span, reach: Reach, inspector: &Inspector) -> impl Iterator<Item = Span> + use<> {
    let is_there = |ids: &Span| inspector.reach(*ids) >= reach;
    let (mut sure, mut most) = (0, ids.len);
    while sure < most {
        let len = sure + (most - sure).div_ceil(2);
        (sure, most) = if is_there(&Span { len, ..ids }) { (len, most) } else { (sure, len - 1) };
    }
    let last = Some(Span { start: ids.start.plus(ids.len - 1), len: 1 }).filter(|_| sure < ids.len).filter(is_there);
    (sure > 0).then_some(Span { len: sure, ..ids }).into_iter().chain(last)
}

impl Host {
    /// Records what it holds now, once that is on its disk.
    pub fn note_durable_arrivals(&mut self, now: Time) {
        if let Some(have) = self.have() {
            self.record_once_durable(Sighting::Holds(now, have));
        }
    }

    /// For a checker that looks seldom: records what it holds now. What is new there arrived no earlier than `since`.
    pub fn note_arrivals(&mut self, since: Time) {
        if let Some(have) = self.have() {
            self.record.holds(since, &have);
        }
    }

    /// Records all that `reach` newly says of the edits that were saved here.
    pub fn ask_reach(&mut self, now: Time) {
        self.note_epoch();
        let Some(epoch) = self.epoch else { return };
        if self.assured.epoch != epoch {
            self.assured = Assured { epoch, ..Assured::default() };
        }
        let questions = self.assured.take_questions(&self.record);
        let Some((elsewhere, everywhere)) = self.inspect(|inspector| questions.put_to(inspector)).flatten() else {
            self.assured.questions = Some(questions);
            return;
        };
        for (reach, said) in [(Reach::AnotherSite, &elsewhere), (Reach::Everyone, &everywhere)] {
            said.spans().for_each(|ids| self.record.assure(Assurance { at: now, ids, reach, epoch }));
        }
        self.assured.elsewhere.merge(&elsewhere);
        self.assured.everywhere.merge(&everywhere);
    }
}
