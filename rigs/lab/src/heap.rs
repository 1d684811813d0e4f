//! An allocator that counts, so that the heap can be charged to whoever asked for it.
//!
//! Each thread keeps one running total of the bytes that it has allocated and freed. An [`Account`] takes the
//! difference around a call. That is exact as long as what is allocated under an account is also freed under it.

#![allow(unsafe_code)]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

/// Bytes held, the most that were ever held at once, and how often more were asked for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    bytes: isize,
    peak_bytes: isize,
    allocations: u64,
}

thread_local!(static CURRENT: Cell<Account> = const { Cell::new(Account { bytes: 0, peak_bytes: 0, allocations: 0 }) });

impl Account {
    /// Runs `work`, with all that this thread allocates and frees meanwhile going to this account alone.
    #[inline]
    pub fn charge<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(*self);
        let result = work();
        *self = CURRENT.replace(outer);
        result
    }

    /// Notes that someone else will free these bytes.
    pub fn hand_over(&mut self, bytes: usize) {
        self.bytes -= bytes as isize;
    }

    pub fn bytes(&self) -> usize {
        self.bytes.max(0) as usize
    }

    pub fn peak_bytes(&self) -> usize {
        self.peak_bytes as usize
    }

    pub fn allocations(&self) -> u64 {
        self.allocations
    }
}

/// Runs `work` at nobody's expense.
#[inline]
pub fn uncharged<T>(work: impl FnOnce() -> T) -> T {
    Account::default().charge(work)
}

/// Makes the allocator keep freed pages so long. Hundreds of peers free and ask again all the time, and the kernel would spend
/// a tenth of a run on clearing those pages.
pub fn keep_freed_pages(seconds: u16) {
    const PURGE_DELAY_MILLIS: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: it stores one number, which may be changed at any time.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MILLIS, 1000 * std::ffi::c_long::from(seconds)) }
}

#[inline]
fn count(change: isize) {
    let Account { bytes, peak_bytes, allocations } = CURRENT.get();
    let (bytes, allocations) = (bytes + change, allocations + u64::from(change > 0));
    CURRENT.set(Account { bytes, peak_bytes: peak_bytes.max(bytes), allocations });
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on unchanged, and counting neither allocates nor unwinds.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(new_size as isize - layout.size() as isize);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::hint::black_box;

    #[test]
    fn an_account_pays_only_for_its_own() {
        let mut account = Account::default();
        let (kept, _others) = account.charge(|| {
            drop(black_box(vec![0u8; 5000]));
            (black_box(vec![0u8; 1000]), uncharged(|| black_box(vec![0u8; 9000])))
        });
        assert_eq!((account.bytes(), account.peak_bytes(), account.allocations()), (1000, 5000, 2));
        account.charge(|| drop(kept));
        assert_eq!(account.bytes(), 0);
    }
}
