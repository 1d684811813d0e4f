//! Counts the heap, and gives what is free back to the system.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

static BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_SINCE_TRIM_BYTES: AtomicUsize = AtomicUsize::new(0);

const WORTH_TRIMMING_BYTES: usize = 2 << 20;

/// The system's allocator, counted.
pub struct Counting;

/// In use now. Zero unless [`Counting`] is the global allocator.
pub fn bytes() -> usize {
    BYTES.load(Relaxed)
}

/// The most that was ever in use.
pub fn peak_bytes() -> usize {
    PEAK_BYTES.load(Relaxed).max(PEAK_SINCE_TRIM_BYTES.load(Relaxed))
}

/// Has all threads share one heap, and keeps large blocks out of it. Call it before any thread is started.
///
/// By default glibc gives each thread a heap of its own, so the resident size is the sum of their peaks. A large block's
/// pages are faulted in each time, so the buffers of one batch of changes must not count as large.
pub fn keep_compact() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (option, value) in
        [(libc::M_ARENA_MAX, 1), (libc::M_MMAP_THRESHOLD, 512 << 10), (libc::M_TRIM_THRESHOLD, 1 << 20)]
    {
        // SAFETY: no other thread is allocating yet.
        let _only_a_hint = unsafe { libc::mallopt(option, value) };
    }
}

/// glibc keeps freed pages for itself unless asked, so without this one catch-up would set the resident size for good.
pub fn trim() {
    if PEAK_SINCE_TRIM_BYTES.load(Relaxed) > bytes() + WORTH_TRIMMING_BYTES {
        PEAK_BYTES.fetch_max(PEAK_SINCE_TRIM_BYTES.swap(0, Relaxed), Relaxed);
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        // SAFETY: it has no preconditions.
        let _ = unsafe { libc::malloc_trim(0) };
    }
}

/// Whether the system would give so many more bytes just now. They are neither touched nor counted.
pub fn can_have(bytes: u64) -> bool {
    let Some(layout) = usize::try_from(bytes.max(1)).ok().and_then(|it| Layout::array::<u8>(it).ok()) else {
        return false;
    };
    // SAFETY: the layout is not empty, and the block is freed with the same one.
    unsafe {
        let block = std::hint::black_box(System.alloc(layout));
        (!block.is_null()).then(|| System.dealloc(block, layout)).is_some()
    }
}

fn count(block: *mut u8, old_size: usize, new_size: usize) -> *mut u8 {
    if !block.is_null() {
        let growth = new_size.wrapping_sub(old_size);
        let bytes = BYTES.fetch_add(growth, Relaxed).wrapping_add(growth);
        if bytes > PEAK_SINCE_TRIM_BYTES.load(Relaxed) {
            PEAK_SINCE_TRIM_BYTES.fetch_max(bytes, Relaxed);
        }
    }
    block
}

// SAFETY: every call goes to the system's allocator unchanged, and so does its result.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(unsafe { System.alloc(layout) }, 0, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(unsafe { System.alloc_zeroed(layout) }, 0, layout.size())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(unsafe { System.realloc(block, layout, new_size) }, layout.size(), new_size)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        BYTES.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(block, layout) }
    }
}
