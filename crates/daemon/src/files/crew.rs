//! Threads that share the files of one `import` or `export`. Each file takes the same steps in the same order as it would
//! alone, but the disk gets many files' syncs at once, and the peer commits their edits in groups.
//!
//! `mirror` has no crew, since only its own thread can [tell its reads from an editor's](crate::platform::unnoticed).

use crate::client::Client;
use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::thread;

/// They mostly wait for the disk or the peer.
const THREADS: usize = 32;
/// Each has a runtime, a connection and a few files open.
const OPEN_FILES_OF_A_THREAD: usize = 16;
/// Fewer are not worth another thread.
const ITEMS_OF_A_THREAD: usize = 4;
/// As much as a main thread has.
const STACK_BYTES: usize = 8 << 20;

thread_local! {
    static NUMBER: Cell<usize> = const { Cell::new(0) };
}

/// No two threads of one crew have the same. Outside a crew it is zero.
pub(super) fn own_number() -> usize {
    NUMBER.get()
}

/// Hands each result to `take` as it comes. The caller's own runtime stands still meanwhile.
pub fn share<T: Sync, R: Send>(
    peer: &Client,
    items: &[T],
    work: impl AsyncFn(&Client, &T) -> R + Sync,
    take: impl FnMut(R),
) -> io::Result<()> {
    let most = (crate::platform::allow_open_files(THREADS * OPEN_FILES_OF_A_THREAD) / OPEN_FILES_OF_A_THREAD).max(1);
    let (next, (sender, results)) = (AtomicUsize::new(0), mpsc::channel());
    let work_on = |(number, sender): (usize, mpsc::Sender<R>)| {
        NUMBER.set(number);
        let peer = peer.for_another_runtime();
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            while let Some(item) = items.get(next.fetch_add(1, Ordering::Relaxed)) {
                let _unless_the_caller_has_panicked = sender.send(work(&peer, item).await);
            }
            io::Result::Ok(())
        })
    };
    let work_on = &work_on;
    thread::scope(|scope| {
        let start = |share| thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || work_on(share));
        let senders = std::iter::repeat_n(sender, items.len().div_ceil(ITEMS_OF_A_THREAD).min(most));
        let threads = Vec::from_iter(senders.enumerate().map(start));
        results.into_iter().for_each(take);
        let ends = threads.into_iter().map(|it| it?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        // One that could start has left nothing over.
        ends.reduce(Result::or).unwrap_or(Ok(()))
    })
}

/// For `work` that only reads, and so is bound by the processor. The results are in order.
pub fn map<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let threads = thread::available_parallelism().map_or(1, |it| it.get().min(8));
    let shares = items.chunks(items.len().div_ceil(threads).max(256));
    thread::scope(|scope| {
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| Vec::from_iter(share.iter().map(&work)))));
        threads.into_iter().flat_map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    })
}
