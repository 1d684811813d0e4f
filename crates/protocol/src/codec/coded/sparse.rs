//! A large table that takes little memory while few of its entries are in use.
//!
//! A hub has a coder for what each of a hundred children sends, and most children type little.

use rustc_hash::FxHashMap;

/// At most 65,536 values, which all begin as the default.
#[derive(Clone)]
pub enum Sparse<T> {
    /// With the table's length.
    Few(FxHashMap<u16, T>, usize),
    All(Box<[T]>),
}

impl<T: Copy + Default> Sparse<T> {
    pub fn new(len: usize) -> Sparse<T> {
        Sparse::Few(FxHashMap::default(), len)
    }

    #[inline(always)]
    pub fn get(&self, at: usize) -> T {
        match self {
            Sparse::Few(few, _) => few.get(&(at as u16)).copied().unwrap_or_default(),
            Sparse::All(all) => all[at],
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, at: usize) -> &mut T {
        match self {
            Sparse::All(all) => &mut all[at],
            Sparse::Few(..) => self.among_few(at),
        }
    }

    #[inline(never)]
    fn among_few(&mut self, at: usize) -> &mut T {
        // So many just fill a map that has a place for every fourth value.
        if let Sparse::Few(few, len) = self
            && few.len() >= *len / 4 * 7 / 8
        {
            let mut all = vec![T::default(); *len];
            few.iter().for_each(|(&at, &value)| all[usize::from(at)] = value);
            *self = Sparse::All(all.into());
        }
        match self {
            Sparse::Few(few, _) => few.entry(at as u16).or_default(),
            Sparse::All(all) => &mut all[at],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_as_an_array_does_before_and_after_it_fills() {
        let (mut sparse, mut plain) = (Sparse::<u32>::new(256), [0; 256]);
        for step in 1..500 {
            let at = step * step % 251;
            *sparse.get_mut(at) += step as u32;
            plain[at] += step as u32;
            assert_eq!(std::array::from_fn(|at| sparse.get(at)), plain);
            assert!(step > 50 || matches!(sparse, Sparse::Few(..)));
        }
        assert!(matches!(sparse, Sparse::All(_)));
    }
}
