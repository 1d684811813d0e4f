//! Seeded randomness. Each purpose has a generator of its own, so that one more draw here changes nothing there.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The generator for the `number`th thing of one kind.
pub fn generator(seed: u64, purpose: &str, number: usize) -> SmallRng {
    let stir = |state: u64, word: u64| SmallRng::seed_from_u64(state ^ word).random::<u64>();
    SmallRng::seed_from_u64(purpose.bytes().map(u64::from).chain([number as u64]).fold(stir(seed, 0), stir))
}

pub fn exponential(rng: &mut SmallRng, mean: f64) -> f64 {
    -mean * (1.0 - rng.random::<f64>()).ln()
}

pub fn standard_normal(rng: &mut SmallRng) -> f64 {
    exponential(rng, 2.0).sqrt() * (std::f64::consts::TAU * rng.random::<f64>()).cos()
}

/// Draws numbers in proportion to their weights.
#[derive(Clone, Debug)]
pub struct Weights {
    running_totals: Vec<f64>,
}

impl Weights {
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Weights {
        let add = |total: &mut f64, weight| {
            *total += weight;
            Some(*total)
        };
        Weights { running_totals: weights.into_iter().scan(0.0, add).collect() }
    }

    pub fn total(&self) -> f64 {
        self.running_totals.last().copied().unwrap_or(0.0)
    }

    /// The total must be above zero.
    pub fn draw(&self, rng: &mut SmallRng) -> usize {
        let point = rng.random::<f64>() * self.total();
        self.running_totals.partition_point(|&total| total <= point).min(self.running_totals.len() - 1)
    }
}
