//! Trials of one harm each, on a ship with thousands of unsent keystrokes. See `rigs/promises/README.md`.

mod ship;
mod tally;
mod typing;

use crate::fleet::{Harm, Program};
use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use ship::{Ending, Ship};
use std::path::PathBuf;
use std::sync::Mutex;
use tally::Tally;

#[derive(clap::Args)]
pub struct Trials {
    /// The `driftline` program to check
    program: PathBuf,
    /// How many trials of each harm
    #[arg(long, default_value_t = 1000)]
    trials: usize,
    /// How many ships they are spread over. Each is typed on once, and put back after each trial
    #[arg(long, default_value_t = 12)]
    ships: usize,
    /// The first ship's seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many unsent keystrokes each ship has
    #[arg(long, default_value_t = 5000)]
    keystrokes: usize,
    /// Delete these files of `data` before each harm, to see what is left without copies or parity
    #[arg(long, value_delimiter = ',')]
    without: Vec<PathBuf>,
    /// How many ships at a time
    #[arg(long, default_value_t = 1)]
    jobs: usize,
    /// Write every trial's result here, as JSON
    #[arg(long)]
    report: Option<PathBuf>,
    /// Where the peers' folders go
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// How much faster the peers' clocks run
    #[arg(long, default_value_t = 20.0)]
    clock_scale: f64,
}

/// Prints each trial that fails, and then the distribution. Returns whether all passed.
pub fn run(plan: &Trials) -> Result<bool> {
    let program = Program::find(&plan.program, plan.clock_scale)?;
    let (numbers, tally) = (Mutex::new(0..plan.ships), Mutex::new(Tally::default()));
    let next_number = || numbers.lock().unwrap().next();
    let work = || -> Result<()> {
        while let Some(number) = next_number() {
            let seed = plan.first + number as u64;
            let (mut rng, ending) = (SmallRng::seed_from_u64(seed), Ending::ALL[seed as usize % Ending::ALL.len()]);
            let ship = Ship::prepare(&program, &plan.scratch, plan.keystrokes, ending, &mut rng)?;
            for harm in (number..plan.trials).step_by(plan.ships).flat_map(|_| Harm::ALL) {
                let trial = ship.try_out(harm, &plan.without, &mut rng)?;
                if let Some(flaw) = trial.flaw() {
                    println!("ship {seed} | {trial} | BROKEN: {flaw}");
                }
                tally.lock().unwrap().trials.push(trial);
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let jobs: Vec<_> = (0..plan.jobs).map(|_| scope.spawn(work)).collect();
        jobs.into_iter().try_for_each(|job| job.join().expect("no trial panics"))
    })?;
    let tally = tally.into_inner()?;
    if let Some(report) = &plan.report {
        std::fs::write(report, serde_json::to_string_pretty(&tally.trials)?)?;
    }
    println!("{tally}");
    Ok(tally.trials.iter().all(|trial| trial.flaw().is_none()))
}
