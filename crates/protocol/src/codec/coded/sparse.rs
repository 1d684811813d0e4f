//! A large table that takes little memory while few of its entries are in use.
//!
//! A hub has a coder for what each of a hundred children sends, and most children type little.

use rustc_hash::FxHashMap;

/// `N` values, at most 65,536, which all begin as the default.
#[derive(Clone)]
pub enum Sparse<T, const N: usize> {
    Few(FxHashMap<u16, T>),
    All(Box<[T; N]>),
}

impl<T, const N: usize> Default for Sparse<T, N> {
    fn default() -> Sparse<T, N> {
        Sparse::Few(FxHashMap::default())
    }
}

impl<T: Copy + Default, const N: usize> Sparse<T, N> {
    /// They just fill a map that has a place for every fourth value.
    const MOST_FEW: usize = N / 4 * 7 / 8;

    #[inline(always)]
    pub fn get(&self, at: usize) -> T {
        match self {
            Sparse::Few(few) => few.get(&(at as u16)).copied().unwrap_or_default(),
            Sparse::All(all) => all[at],
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, at: usize) -> &mut T {
        match self {
            Sparse::All(all) => &mut all[at],
            Sparse::Few(_) => self.among_few(at),
        }
    }

    #[inline(never)]
    fn among_few(&mut self, at: usize) -> &mut T {
        if let Sparse::Few(few) = self
            && few.len() >= Self::MOST_FEW
        {
            let mut all = Box::new([T::default(); N]);
            few.iter().for_each(|(&at, &value)| all[usize::from(at)] = value);
            *self = Sparse::All(all);
        }
        match self {
            Sparse::Few(few) => few.entry(at as u16).or_default(),
            Sparse::All(all) => &mut all[at],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_as_an_array_does_before_and_after_it_fills() {
        let (mut sparse, mut plain) = (Sparse::<u32, 256>::default(), [0; 256]);
        for step in 1..500 {
            let at = step * step % 251;
            *sparse.get_mut(at) += step as u32;
            plain[at] += step as u32;
            assert_eq!(std::array::from_fn(|at| sparse.get(at)), plain);
            assert!(step > 50 || matches!(sparse, Sparse::Few(_)));
        }
        assert!(matches!(sparse, Sparse::All(_)));
    }
}
