//! Small blocks, kept side by side with others of their size.
//!
//! A peer that wakes for a batch finds little of its memory in the processor's cache. glibc then misses it for each block, and
//! again for the neighbours that it joins or splits. Here a **slab** has blocks of one size, and a bitmap of them lies apart
//! with those of the other slabs, so to allocate or free a block touches no block. See journal/small-blocks.md.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The smallest block, and the alignment of all.
const GRAIN: usize = 16;
const LARGEST_BYTES: usize = 2048;
/// Sizes rise by a grain at first, and then by so many steps to each doubling.
const STEPS: usize = 8;
const CLASSES: usize = class_of(LARGEST_BYTES) + 1;
const SLAB_BYTES: usize = 16 << 10;
/// Slabs come from the system in **chunks**, which begin with the headers of them all. A chunk is aligned to its size.
const CHUNK_BYTES: usize = 4 << 20;
const SLABS_PER_CHUNK: usize = CHUNK_BYTES / SLAB_BYTES;
const SLABS_FOR_HEADERS: usize = (SLABS_PER_CHUNK * size_of::<Header>()).div_ceil(SLAB_BYTES);
/// Threads are dealt out among so many sets of slabs, so that they seldom wait for each other.
const ARENAS: usize = 8;
/// The pages of further empty slabs go back to the system at once.
const MOST_SPARE_SLABS: usize = (4 << 20) / SLAB_BYTES;

/// For each arena and class, the slabs that are neither full nor empty.
static BINS: [Mutex<List>; ARENAS * CLASSES] = [const { Mutex::new(List(null_mut())) }; _];
/// It may be locked while a bin is, and not the other way round.
static POOL: Mutex<Pool> = Mutex::new(Pool { spare: List(null_mut()), spares: 0, blank: List(null_mut()) });

/// Only the holder of its bin's lock may touch that of a slab in use, or of the pool's lock that of an empty one.
#[repr(C)]
struct Header {
    previous: *mut Header,
    next: *mut Header,
    /// It stays the same while any block is in use, so whoever has one may read it without a lock.
    bin: u16,
    used: u16,
    /// A bit for each block in use.
    bitmap: [u64; SLAB_BYTES / GRAIN / 64],
}

/// Slabs, by their headers. It points to the first, or is null.
struct List(*mut Header);

// SAFETY: a list is the only way to its headers' links, and they belong to no thread.
unsafe impl Send for List {}

impl List {
    /// The slab must be in no list.
    unsafe fn push(&mut self, slab: *mut Header) {
        unsafe {
            ((*slab).previous, (*slab).next) = (null_mut(), self.0);
            if !self.0.is_null() {
                (*self.0).previous = slab;
            }
        }
        self.0 = slab;
    }

    /// The slab must be in this list.
    unsafe fn remove(&mut self, slab: *mut Header) {
        unsafe {
            let (previous, next) = ((*slab).previous, (*slab).next);
            *(if previous.is_null() { &mut self.0 } else { &mut (*previous).next }) = next;
            if !next.is_null() {
                (*next).previous = previous;
            }
        }
    }

    fn pop(&mut self) -> Option<*mut Header> {
        // SAFETY: it is the first of this list.
        Some(self.0).filter(|it| !it.is_null()).inspect(|&slab| unsafe { self.remove(slab) })
    }
}

/// The empty slabs.
struct Pool {
    /// Those whose pages are resident, and their number.
    spare: List,
    spares: usize,
    blank: List,
}

impl Pool {
    fn take(&mut self) -> Option<*mut Header> {
        self.take_spare().or_else(|| self.blank.pop()).or_else(|| self.grow().and_then(|()| self.blank.pop()))
    }

    fn take_spare(&mut self) -> Option<*mut Header> {
        self.spare.pop().inspect(|_| self.spares -= 1)
    }

    /// None if the system has no memory. A chunk is kept for good, though its pages are not.
    fn grow(&mut self) -> Option<()> {
        let layout = Layout::from_size_align(CHUNK_BYTES, CHUNK_BYTES).ok()?;
        // SAFETY: the layout is not empty. The chunk has room for the headers, and zeros are the header of an empty slab.
        unsafe {
            let headers = Some(System.alloc(layout).cast::<Header>()).filter(|it| !it.is_null())?;
            headers.write_bytes(0, SLABS_PER_CHUNK);
            (SLABS_FOR_HEADERS..SLABS_PER_CHUNK).rev().for_each(|number| self.blank.push(headers.add(number)));
        }
        Some(())
    }

    /// The slab must be empty, and in no list.
    unsafe fn put_back(&mut self, slab: *mut Header) {
        if self.spares < MOST_SPARE_SLABS {
            self.spares += 1;
            unsafe { self.spare.push(slab) }
        } else {
            unsafe { self.release(slab) }
        }
    }

    /// The same, and its pages go back to the system.
    unsafe fn release(&mut self, slab: *mut Header) {
        // A page that is larger than a slab has other slabs' blocks too.
        #[cfg(target_os = "linux")]
        if rustix::param::page_size() <= SLAB_BYTES {
            let _only_a_hint = unsafe { libc::madvise(blocks_of(slab).cast(), SLAB_BYTES, libc::MADV_DONTNEED) };
        }
        unsafe { self.blank.push(slab) }
    }
}

/// The size of a slab's blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Class(usize);

impl Class {
    /// None for a block that the system is to give. Other systems' locks may allocate, and their allocators have slabs already.
    #[inline]
    pub fn of(layout: Layout) -> Option<Class> {
        let fits = cfg!(target_os = "linux") && layout.size() <= LARGEST_BYTES && layout.align() <= GRAIN;
        fits.then(|| Class(class_of(layout.size())))
    }

    fn bytes(self) -> usize {
        let doublings = (self.0 / STEPS).saturating_sub(1);
        ((self.0 + 1 - doublings * STEPS) * GRAIN) << doublings
    }

    fn is_full(self, used: u16) -> bool {
        (usize::from(used) + 1) * self.bytes() > SLAB_BYTES
    }

    /// Null if the system has no memory.
    pub fn allocate(self) -> *mut u8 {
        let number = arena() * CLASSES + self.0;
        let mut bin = locked(&BINS[number]);
        // SAFETY: the bin is locked. A slab in it is not full, so its first clear bit stands for a block that lies within it.
        unsafe {
            if bin.0.is_null() {
                let Some(slab) = locked(&POOL).take() else { return null_mut() };
                (*slab).bin = number as u16;
                bin.push(slab);
            }
            let (slab, mut at) = (bin.0, 0);
            while (*slab).bitmap[at] == u64::MAX {
                at += 1;
            }
            let bit = (*slab).bitmap[at].trailing_ones() as usize;
            (*slab).bitmap[at] |= 1 << bit;
            (*slab).used += 1;
            if self.is_full((*slab).used) {
                bin.remove(slab);
            }
            blocks_of(slab).add((at * 64 + bit) * self.bytes())
        }
    }

    /// The block must be from [`Class::allocate`] of this class, on any thread, and is not to be used again.
    pub unsafe fn free(self, block: *mut u8) {
        let (slab, index) = (header_of(block), ((block.addr() % SLAB_BYTES) as u32 / self.bytes() as u32) as usize);
        // SAFETY: the block is still in use when its bin is read, and all else is done under that bin's lock.
        unsafe {
            let mut bin = locked(&BINS[usize::from((*slab).bin)]);
            if self.is_full((*slab).used) {
                bin.push(slab);
            }
            (*slab).bitmap[index / 64] &= !(1 << (index % 64));
            (*slab).used -= 1;
            if (*slab).used == 0 {
                bin.remove(slab);
                locked(&POOL).put_back(slab);
            }
        }
    }
}

/// Gives the pages of all empty slabs back to the system.
pub fn trim() {
    let mut pool = locked(&POOL);
    while let Some(slab) = pool.take_spare() {
        // SAFETY: it is empty, and has just left its list.
        unsafe { pool.release(slab) }
    }
}

const fn class_of(bytes: usize) -> usize {
    let grains = bytes.saturating_sub(1) / GRAIN;
    let doublings = ((grains / STEPS) | 1).ilog2() as usize;
    doublings * STEPS + (grains >> doublings)
}

fn header_of(block: *mut u8) -> *mut Header {
    let offset = block.addr() % CHUNK_BYTES;
    block.wrapping_sub(offset).cast::<Header>().wrapping_add(offset / SLAB_BYTES)
}

fn blocks_of(slab: *mut Header) -> *mut u8 {
    let offset = slab.addr() % CHUNK_BYTES;
    slab.cast::<u8>().wrapping_sub(offset).wrapping_add(offset / size_of::<Header>() * SLAB_BYTES)
}

/// That of this thread.
fn arena() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static ARENA: Cell<Option<usize>> = const { Cell::new(None) });
    ARENA.get().unwrap_or_else(|| {
        let arena = THREADS.fetch_add(1, Relaxed) % ARENAS;
        ARENA.set(Some(arena));
        arena
    })
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::super::Counting;
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeSet;

    #[test]
    fn each_size_has_the_least_class_that_holds_it_and_wastes_an_eighth_at_most() {
        for bytes in 1..=LARGEST_BYTES {
            let class = class_of(bytes);
            assert!((bytes..bytes + GRAIN.max(bytes / STEPS + 1)).contains(&Class(class).bytes()), "{bytes}");
            assert!(
                Class(class).bytes().is_multiple_of(GRAIN) && (class == 0 || Class(class - 1).bytes() < bytes),
                "{bytes}"
            );
        }
    }

    /// Every byte of it is `mark`.
    struct Block {
        start: *mut u8,
        layout: Layout,
        mark: u8,
    }

    // SAFETY: it owns its bytes.
    unsafe impl Send for Block {}

    impl Block {
        fn assert_marked(&self, len: usize) {
            // SAFETY: so many bytes of it have been written.
            assert!(unsafe { std::slice::from_raw_parts(self.start, len) }.iter().all(|&it| it == self.mark));
            assert_eq!(self.start.addr() % self.layout.align(), 0);
        }
    }

    /// Takes over the blocks that another thread has left, and leaves it some.
    fn churn(seed: u64, exchange: &Mutex<Vec<Block>>, slabs: &Mutex<BTreeSet<usize>>) {
        let (rng, mut blocks) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        let size = |rng: &mut SmallRng| 1 + (rng.random_range(0..2 * LARGEST_BYTES) >> rng.random_range(0..8));
        for round in 0..40 {
            // SAFETY: each block is used within its layout, and freed once with that.
            unsafe {
                while blocks.len() < 5_000 {
                    let layout = Layout::from_size_align(size(rng), 1 << rng.random_range(0..6)).unwrap();
                    blocks.push(Block { start: Counting.alloc_zeroed(layout), layout, mark: 0 });
                }
                for block in &mut blocks {
                    let (old, new) = (block.layout, size(rng));
                    block.assert_marked(old.size());
                    block.start = Counting.realloc(block.start, old, new);
                    block.layout = Layout::from_size_align(new, old.align()).unwrap();
                    block.assert_marked(old.size().min(new));
                    block.mark = rng.random();
                    block.start.write_bytes(block.mark, new);
                }
                let small = blocks.iter().filter(|it| Class::of(it.layout).is_some());
                locked(slabs).extend(small.map(|it| header_of(it.start).addr()));
                std::mem::swap(&mut blocks, &mut locked(exchange));
                for block in blocks.extract_if(.., |_| round % 8 == 7 || rng.random()) {
                    block.assert_marked(block.layout.size());
                    Counting.dealloc(block.start, block.layout);
                }
            }
            trim();
        }
    }

    #[test]
    fn blocks_keep_their_bytes_among_threads_and_their_slabs_are_used_again() {
        let (exchange, slabs) = &Default::default();
        std::thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || churn(seed, exchange, slabs)))));
        // The 25,000 blocks that can be in use at once fill about 400 slabs, and all that were allocated 20,000.
        assert!(locked(slabs).len() < 1_500, "{}", locked(slabs).len());
    }
}
