//! A count of the work that this thread has done, which stands in for processor time and is the same in every replay.
//!
//! Each [`Step`] is charged in the one place that all its callers pass through, so a new caller needs to do nothing. Only the
//! difference between two readings means anything, and only if the thread has worked for one peer in between.

use std::cell::Cell;
use std::time::Duration;

/// A kind of work. Those from [`Step::Turn`] on are charged by the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// An edit is applied to a document, or one more stretch of it is found.
    Edit,
    /// A pass through a document comes to a run.
    RunVisited,
    /// A run goes into a new document.
    RunBuilt,
    /// A run goes into an outline.
    Piece,
    /// A leaf is read from a fast snapshot, or written to one.
    Leaf,
    /// The range coder writes or reads a byte.
    CodedByte,
    /// One poll, with the driver's waking.
    Turn,
    /// A packet comes or goes, with the driver's transport.
    Packet,
    /// A link is asked what it has to say, or looks at one document that it owes.
    Link,
    /// A client asks for something, with the driver's socket.
    Request,
    /// A change is predicted, to be coded or decoded.
    ChangePredicted,
    /// A change is put into a link's batch.
    ChangeSent,
    /// A journal's reader comes to a change.
    ChangeScanned,
    /// A change's edits are read from a record.
    ChangeRead,
    /// A write to the store.
    Write,
    /// A byte is read from the disk, or flushed to it.
    DiskByte,
    /// A pass through the catalog comes to a document.
    Document,
    /// The line of a seal is parsed.
    SealRead,
    /// Seals ask the text for a run.
    SealStep,
    /// A signature is made or checked.
    Signature,
}

impl Step {
    /// Each with what it takes, in nanoseconds of one core. `journal/a-processor-for-the-simulator.md` says how those were found.
    const COSTS: [(Step, u64); 20] = [
        (Step::Edit, 400),
        (Step::RunVisited, 40),
        (Step::RunBuilt, 140),
        (Step::Piece, 120),
        (Step::Leaf, 4_000),
        (Step::CodedByte, 230),
        (Step::Turn, 25_000),
        (Step::Packet, 10_000),
        (Step::Link, 1_500),
        (Step::Request, 100_000),
        (Step::ChangePredicted, 500),
        (Step::ChangeSent, 600),
        (Step::ChangeScanned, 40),
        (Step::ChangeRead, 100),
        (Step::Write, 2_000),
        (Step::DiskByte, 2),
        (Step::Document, 50),
        (Step::SealRead, 5_000),
        (Step::SealStep, 60),
        (Step::Signature, 100_000),
    ];

    /// Counts it so many times.
    #[inline]
    pub fn charge(self, times: usize) {
        DONE.with(|done| done[self as usize].update(|before| before.wrapping_add(times as u64)));
    }
}

const KINDS: usize = Step::COSTS.len();

thread_local!(static DONE: [Cell<u64>; KINDS] = const { [const { Cell::new(0) }; KINDS] });

/// So many steps of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work([u64; KINDS]);

impl Work {
    /// All that this thread has done.
    pub fn so_far() -> Work {
        DONE.with(|done| Work(done.each_ref().map(Cell::get)))
    }

    /// What this thread has done since this reading of [`Work::so_far`].
    pub fn since(before: &Work) -> Work {
        let now = Work::so_far();
        Work(std::array::from_fn(|kind| now.0[kind].wrapping_sub(before.0[kind])))
    }

    /// About how long one core takes for it.
    pub fn time(&self) -> Duration {
        Duration::from_nanos(Step::COSTS.iter().map(|&(step, nanos)| self.0[step as usize] * nanos).sum())
    }

    /// The same for each kind.
    pub fn times(&self) -> impl Iterator<Item = (Step, Duration)> {
        Step::COSTS.iter().map(|&(step, nanos)| (step, Duration::from_nanos(self.0[step as usize] * nanos)))
    }
}

impl std::ops::AddAssign for Work {
    fn add_assign(&mut self, more: Work) {
        self.0.iter_mut().zip(more.0).for_each(|(count, more)| *count += more);
    }
}

#[test]
fn each_kind_has_one_cost() {
    assert!(Step::COSTS.iter().map(|&(step, _)| step as usize).eq(0..=Step::Signature as usize));
}
