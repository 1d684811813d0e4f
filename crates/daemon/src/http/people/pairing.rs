//! The codes by which a device becomes a person's. Each works once, for ten minutes, and not beyond a restart.
//!
//! Eight digits could be guessed, so five wrong tries void all that are out. The long code of a link stays good, and so
//! a stranger who keeps guessing cannot keep people out.

use driftline_node::problem::{Code, Problem};
use driftline_node::{hex, random};
use std::sync::Arc;
use std::time::Duration;
use subtle::ConstantTimeEq;
use tokio::time::Instant;

pub(super) const LIFETIME: Duration = Duration::from_secs(600);
const DIGITS: usize = 8;
const TRIES: u8 = 5;

#[derive(Clone)]
pub(super) struct Codes {
    pub long: String,
    pub digits: String,
}

struct Pairing {
    person: Arc<str>,
    codes: Codes,
    began: Instant,
    tries_left: u8,
}

/// At most one for each person.
#[derive(Default)]
pub(super) struct Pairings(Vec<Pairing>);

impl Pairings {
    pub fn begin(&mut self, person: Arc<str>) -> Codes {
        self.end(&person);
        let mut drawn = std::iter::repeat_with(|| u64::from_le_bytes(random()) % 10u64.pow(DIGITS as u32))
            .map(|number| format!("{number:0DIGITS$}"));
        let digits = drawn.find(|digits| self.0.iter().all(|it| it.codes.digits != *digits)).expect("it never ends");
        let codes = Codes { long: hex(&random::<16>()), digits };
        self.0.push(Pairing { person, codes: codes.clone(), began: Instant::now(), tries_left: TRIES });
        codes
    }

    pub fn whose(&mut self, code: &str) -> Result<Arc<str>, Problem> {
        self.0.retain(|it| it.began.elapsed() < LIFETIME);
        let code = code.replace([' ', '-'], "");
        let is = |good: &str| bool::from(good.as_bytes().ct_eq(code.as_bytes()));
        if let Some(found) = self.0.iter().find(|it| is(&it.codes.long) || it.tries_left > 0 && is(&it.codes.digits)) {
            return Ok(found.person.clone());
        }
        if code.len() > DIGITS {
            let advice = "run `driftline open` again, or for a person `driftline people add NAME`";
            return Err(Code::Unauthorized.because(format!("that link is used up or too old; {advice}")));
        }
        self.0.iter_mut().for_each(|it| it.tries_left = it.tries_left.saturating_sub(1));
        Err(Code::Unauthorized.because(match self.0.iter().any(|it| it.tries_left > 0) {
            true => "those digits are wrong",
            false => "those digits are wrong, used up or too old, or there were too many tries; ask for new ones",
        }))
    }

    pub fn has_digits(&self, person: &str) -> bool {
        self.0.iter().any(|it| *it.person == *person && it.tries_left > 0 && it.began.elapsed() < LIFETIME)
    }

    pub fn end(&mut self, person: &str) {
        self.0.retain(|it| *it.person != *person);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn codes_end_with_time_and_digits_also_with_wrong_tries() {
        let mut pairings = Pairings::default();
        let Codes { long, digits } = pairings.begin("mate".into());
        let wrong = if digits == "00000000" { "11111111" } else { "00000000" };
        for _ in 0..TRIES {
            assert_eq!(&*pairings.whose(&format!("{} {}", &digits[..4], &digits[4..])).unwrap(), "mate");
            pairings.whose(wrong).unwrap_err();
        }
        pairings.whose(&digits).unwrap_err();
        assert_eq!(&*pairings.whose(&long).unwrap(), "mate");
        tokio::time::advance(LIFETIME).await;
        pairings.whose(&long).unwrap_err();
    }
}
