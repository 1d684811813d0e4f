//! The tree of a version. A [`Row`] is a sorted list of parts, and an operation on two rows skips the parts that they share.

use super::pager::Pager;
use crate::StreamId;
use smallvec::SmallVec;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

/// How much a part has.
#[derive(Clone, Copy, Default)]
pub struct Census {
    pub streams: usize,
    pub holes: usize,
}

/// A set of ids, whose operations mean what [`Version`](crate::Version)'s do.
pub trait Part: Clone + Default + PartialEq {
    fn is_empty(&self) -> bool;
    fn census(&self) -> Census;
    /// Its first and last stream. It must not be empty.
    fn bounds(&self) -> RangeInclusive<StreamId>;
    fn includes(&self, other: &Self) -> bool;
    fn overlaps(&self, other: &Self) -> bool;
    fn merge(&mut self, other: &Self);
    fn without(&self, other: &Self) -> Self;
    fn within(&self, streams: &RangeInclusive<StreamId>) -> Self;
    fn share(&mut self, other: &Self);
    fn page_out(&mut self, pager: &Arc<Pager>);
    fn copy_like(&self, like: Option<&Self>) -> Self;
}

#[derive(Default)]
pub struct Row<T> {
    /// Sorted by key. None is empty.
    parts: SmallVec<[(u16, Arc<T>); 1]>,
    /// The running total through each part. It is made when first asked for, and dropped at the next change.
    totals: OnceLock<Box<[Census]>>,
}

impl<T: Part> Row<T> {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u16, &T)> {
        self.parts.iter().map(|(key, part)| (*key, &**part))
    }

    #[inline]
    pub fn get(&self, key: u16) -> Option<&T> {
        self.shared(key).map(|part| &**part)
    }

    /// The caller must not leave it empty.
    #[inline]
    pub fn make(&mut self, key: u16) -> &mut T {
        self.totals.take();
        let at = self.search(key).unwrap_or_else(|at| {
            self.parts.insert(at, (key, Arc::default()));
            at
        });
        Arc::make_mut(&mut self.parts[at].1)
    }

    /// Replaces a part, or removes it if the new one is empty.
    pub fn set(&mut self, key: u16, part: T) {
        self.totals.take();
        match (self.search(key), part.is_empty()) {
            (Ok(at), true) => drop(self.parts.remove(at)),
            (Ok(at), false) => self.parts[at].1 = Arc::new(part),
            (Err(at), false) => self.parts.insert(at, (key, Arc::new(part))),
            (Err(_), true) => {}
        }
    }

    /// Pages out all but the last `kept` parts. One that another version shares would stay in memory anyway, and is skipped.
    pub fn page_out_all_but(&mut self, kept: usize, pager: &Arc<Pager>) {
        let old = self.parts.iter_mut().rev().skip(kept).rev();
        old.filter_map(|(_, part)| Arc::get_mut(part)).for_each(|part| part.page_out(pager));
    }

    /// How many streams lie in the parts before this key.
    pub fn streams_before(&self, key: u16) -> usize {
        let (Ok(at) | Err(at)) = self.search(key);
        self.total_before(at).streams
    }

    /// The part that has the stream of this rank, and its rank within that.
    pub fn locate(&self, rank: usize) -> Option<(&T, usize)> {
        let at = self.totals().partition_point(|total| total.streams <= rank);
        self.parts.get(at).map(|(_, part)| (&**part, rank - self.total_before(at).streams))
    }

    /// Its parts that are not the very same as `other`'s, each with `other`'s for that key.
    pub fn unshared<'a>(&'a self, other: &'a Row<T>) -> impl Iterator<Item = (u16, &'a Arc<T>, Option<&'a Arc<T>>)> {
        self.parts.iter().enumerate().filter_map(|(at, (key, ours))| {
            let theirs = other.parts.get(at).filter(|it| it.0 == *key).map(|it| &it.1).or_else(|| other.shared(*key));
            (!theirs.is_some_and(|theirs| Arc::ptr_eq(ours, theirs))).then_some((*key, ours, theirs))
        })
    }

    #[inline]
    fn shared(&self, key: u16) -> Option<&Arc<T>> {
        self.search(key).ok().map(|at| &self.parts[at].1)
    }

    /// New streams are in the last part.
    #[inline]
    fn search(&self, key: u16) -> Result<usize, usize> {
        match self.parts.last() {
            Some(last) if last.0 == key => Ok(self.parts.len() - 1),
            _ => self.parts.binary_search_by_key(&key, |part| part.0),
        }
    }

    fn totals(&self) -> &[Census] {
        self.totals.get_or_init(|| {
            let mut total = Census::default();
            let add = |Census { streams, holes }| {
                total = Census { streams: total.streams + streams, holes: total.holes + holes };
                total
            };
            self.parts.iter().map(|(_, part)| part.census()).map(add).collect()
        })
    }

    fn total_before(&self, at: usize) -> Census {
        at.checked_sub(1).map_or_else(Census::default, |before| self.totals()[before])
    }

    fn of(parts: impl Iterator<Item = (u16, Arc<T>)>) -> Row<T> {
        Row { parts: parts.filter(|(_, part)| !part.is_empty()).collect(), totals: OnceLock::new() }
    }
}

impl<T: Part> Part for Row<T> {
    fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    fn census(&self) -> Census {
        self.total_before(self.parts.len())
    }

    fn bounds(&self) -> RangeInclusive<StreamId> {
        *self.parts[0].1.bounds().start()..=*self.parts[self.parts.len() - 1].1.bounds().end()
    }

    fn includes(&self, other: &Row<T>) -> bool {
        other.unshared(self).all(|(_, theirs, ours)| ours.is_some_and(|ours| ours.includes(theirs)))
    }

    fn overlaps(&self, other: &Row<T>) -> bool {
        other.iter().any(|(key, theirs)| self.get(key).is_some_and(|ours| ours.overlaps(theirs)))
    }

    fn merge(&mut self, other: &Row<T>) {
        self.totals.take();
        for (key, theirs) in &other.parts {
            match self.search(*key).map(|at| &mut self.parts[at].1) {
                Err(at) => self.parts.insert(at, (*key, theirs.clone())),
                Ok(ours) if Arc::ptr_eq(ours, theirs) => {}
                // So what a peer has comes to share each group with the cuts, once they have caught up with it.
                Ok(ours) if theirs.includes(ours) => *ours = theirs.clone(),
                Ok(ours) => Arc::make_mut(ours).merge(theirs),
            }
        }
    }

    fn without(&self, other: &Row<T>) -> Row<T> {
        Row::of(self.unshared(other).map(|(key, ours, theirs)| {
            (key, theirs.map_or_else(|| ours.clone(), |theirs| Arc::new(ours.without(theirs))))
        }))
    }

    fn within(&self, streams: &RangeInclusive<StreamId>) -> Row<T> {
        let first = self.parts.partition_point(|(_, part)| part.bounds().end() < streams.start());
        let met = self.parts[first..].iter().take_while(|(_, part)| part.bounds().start() <= streams.end());
        Row::of(met.map(|(key, part)| {
            let is_inside = streams.contains(part.bounds().start()) && streams.contains(part.bounds().end());
            (*key, if is_inside { part.clone() } else { Arc::new(part.within(streams)) })
        }))
    }

    fn page_out(&mut self, pager: &Arc<Pager>) {
        self.page_out_all_but(0, pager);
    }

    fn copy_like(&self, like: Option<&Row<T>>) -> Row<T> {
        Row::of(self.parts.iter().map(|(key, ours)| match like.and_then(|like| like.shared(*key)) {
            Some(theirs) if theirs == ours => (*key, theirs.clone()),
            theirs => (*key, Arc::new(ours.copy_like(theirs.map(|it| &**it)))),
        }))
    }

    fn share(&mut self, other: &Row<T>) {
        for (key, ours) in &mut self.parts {
            match other.shared(*key) {
                Some(theirs) if Arc::ptr_eq(ours, theirs) || ours == theirs => *ours = theirs.clone(),
                // One that other versions have too was shared when it was made.
                Some(theirs) => Arc::get_mut(ours).into_iter().for_each(|ours| ours.share(theirs)),
                None => {}
            }
        }
    }
}

/// A copy is usually made to be changed, so it has no totals.
impl<T> Clone for Row<T> {
    fn clone(&self) -> Row<T> {
        let mut parts = SmallVec::new();
        parts.reserve_exact(self.parts.len());
        parts.extend(self.parts.iter().cloned());
        Row { parts, totals: OnceLock::new() }
    }
}

impl<T: Part> PartialEq for Row<T> {
    fn eq(&self, other: &Row<T>) -> bool {
        self.parts.len() == other.parts.len() && self.unshared(other).all(|(_, ours, theirs)| theirs == Some(ours))
    }
}

/// Every key of either sorted list, with what each has for it.
pub fn join<K: Ord + Copy, A, B>(
    left: impl Iterator<Item = (K, A)>,
    right: impl Iterator<Item = (K, B)>,
) -> impl Iterator<Item = (K, Option<A>, Option<B>)> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    std::iter::from_fn(move || {
        let key = left.peek().map(|it| it.0).into_iter().chain(right.peek().map(|it| it.0)).min()?;
        Some((key, left.next_if(|it| it.0 == key).map(|it| it.1), right.next_if(|it| it.0 == key).map(|it| it.1)))
    })
}
