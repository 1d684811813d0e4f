//! Which certificate is served. A new one makes every device ask again, and the devices have clocks of their own. So what a
//! wrong clock has done here is undone when the clock is put right.

use super::certificate::Certificate;
use anyhow::Result;
use serde::{Deserialize, Serialize};

const MOST_EARLIER: usize = 8;
/// A clock that has gone on for so long is believed. Devices have by then taken the certificate that fits it.
const DOUBTED_SECONDS: u64 = 7 * 86_400;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Certificates {
    pub certificate: Certificate,
    /// The clock or the address that ended one of these may have been wrong, and devices still trust it. Last served first.
    #[serde(default)]
    earlier: Vec<Certificate>,
}

impl Certificates {
    pub fn of(certificate: Certificate) -> Certificates {
        Certificates { certificate, earlier: Vec::new() }
    }

    /// What the clock alone changes, if anything. Neither a change of address nor a clock that has gone back brings a new one.
    /// `names` gives those that devices use now.
    pub fn reviewed(
        &self,
        now: u64,
        names: impl FnOnce() -> Vec<String>,
        make: impl FnOnce() -> Result<Certificate>,
    ) -> Result<Option<Certificates>> {
        let mut next = self.clone();
        if let Some(at) = self.earlier.iter().position(|it| it.is_due_back(now) && it.acceptor().is_ok()) {
            let due = next.earlier.remove(at);
            next.serve(due);
        } else if self.certificate.serves(&[], now) {
            let is_believed = |it: &&mut Certificate| it.put_aside.is_some_and(|at| now >= at + DOUBTED_SECONDS);
            let Some(given_up) = next.earlier.iter_mut().find(is_believed) else { return Ok(None) };
            given_up.put_aside = None;
        } else if self.certificate.is_early(now) {
            let names = names();
            if !self.earlier.iter().any(|it| it.serves(&names, now)) {
                return Ok(None);
            }
            next = next.replaced(&names, now, make)?;
        } else {
            next = next.replaced(&[], now, make)?;
        }
        Ok(Some(next))
    }

    /// With one that is good now, and for the `needed` names. One that devices know comes first.
    pub fn good_for(
        mut self,
        needed: &[String],
        now: u64,
        make: impl FnOnce() -> Result<Certificate>,
    ) -> Result<Certificates> {
        if self.certificate.acceptor().is_ok() && self.certificate.serves(needed, now) {
            return Ok(self);
        }
        self = self.replaced(needed, now, make)?;
        self.earlier.iter_mut().filter(|it| !it.is_for(needed)).for_each(|it| it.put_aside = None);
        Ok(self)
    }

    /// Of several that make way in a row, the first is the one that devices know.
    fn replaced(mut self, needed: &[String], now: u64, make: impl FnOnce() -> Result<Certificate>) -> Result<Self> {
        self.earlier.retain(|it| it.acceptor().is_ok());
        let first = self.earlier.iter_mut().find(|it| it.put_aside.is_some());
        first.unwrap_or(&mut self.certificate).put_aside = Some(now);
        let known = self.earlier.iter().position(|it| it.serves(needed, now));
        let next = known.map_or_else(make, |at| Ok(self.earlier.remove(at)))?;
        self.serve(next);
        Ok(self)
    }

    fn serve(&mut self, mut next: Certificate) {
        next.put_aside = None;
        self.earlier.insert(0, std::mem::replace(&mut self.certificate, next));
        self.earlier.truncate(MOST_EARLIER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "10.0.0.1";
    const SECOND: &str = "10.0.0.2";

    enum Step {
        /// The peer runs on that day, at that address.
        Look(u64, &'static str),
        LanOn(u64, &'static str),
    }
    use Step::{LanOn, Look};

    /// The first certificate is made on day 1,000. Returns which is served after each step, in the order of their making.
    fn served(steps: &[Step]) -> Vec<usize> {
        let make = |day, address: &str| Certificate::new(vec![address.into()], day * 86_400);
        let mut all = Certificates::of(make(1000, FIRST).unwrap());
        let mut made = vec![all.certificate.fingerprint()];
        let take = |step: &Step| {
            let (Look(day, address) | LanOn(day, address)) = *step;
            let (now, names, make) = (day * 86_400, vec![address.to_string()], || make(day, address));
            if matches!(step, LanOn(..)) {
                all = all.clone().good_for(&names, now, make).unwrap();
            }
            all = all.reviewed(now, || names.clone(), make).unwrap().unwrap_or(all.clone());
            assert!(all.reviewed(now, || names, make).unwrap().is_none(), "it comes to rest");
            let fingerprint = all.certificate.fingerprint();
            if !made.contains(&fingerprint) {
                made.push(fingerprint.clone());
            }
            made.iter().position(|it| *it == fingerprint).unwrap()
        };
        steps.iter().map(take).collect()
    }

    #[test]
    fn a_slow_clock_brings_no_old_address_back() {
        assert_eq!(served(&[LanOn(1100, SECOND), Look(1040, SECOND), Look(1100, SECOND)]), [1, 1, 1]);
        // The laptop may have the old address, or none, while its clock is wrong.
        assert_eq!(served(&[LanOn(1100, SECOND), Look(1040, FIRST), Look(1100, SECOND)]), [1, 0, 1]);
    }

    #[test]
    fn one_that_a_wrong_clock_has_made_goes_with_the_right_time() {
        assert_eq!(served(&[LanOn(635, FIRST), Look(636, FIRST), Look(1001, FIRST)]), [1, 1, 0]);
        assert_eq!(served(&[LanOn(635, FIRST), Look(4000, FIRST), Look(1001, FIRST)]), [1, 2, 0]);
        assert_eq!(served(&[Look(1790, FIRST), Look(1805, FIRST), Look(1791, FIRST)]), [0, 1, 0]);
        assert_eq!(served(&[Look(4000, FIRST), Look(4030, FIRST), Look(1030, FIRST)]), [1, 1, 0]);
    }

    #[test]
    fn a_first_one_from_the_future_does_not_take_over_when_its_day_comes() {
        assert_eq!(served(&[LanOn(635, FIRST), Look(650, FIRST), Look(1001, FIRST)]), [1, 1, 1]);
        assert_eq!(served(&[LanOn(977, FIRST), Look(981, FIRST), Look(990, FIRST), Look(1001, FIRST)]), [1; 4]);
    }
}
