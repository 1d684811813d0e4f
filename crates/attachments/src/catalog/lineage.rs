//! Where an entry comes from: the last fields of its line.
//!
//! Any peer may have an entry follow a rename that it has crossed, since its author may be away for weeks. So several may do it,
//! and one may be late, after somebody has deleted the file at its new path. To make that harmless, each such *step* has a number
//! that every peer works out alike, and all later lines of the entry list it. A line that only repeats a listed step is void.

use super::Stamp;
use super::moves::Seen;
use driftline_protocol::identity::PeerId;

/// How many of a line's fields are the [`Entry`](super::Entry)'s.
const ENTRY_FIELDS: usize = 9;
/// A line lists no more. The older half then goes into a [mark](super::departures::Mark), which stays behind.
const MOST_STEPS: usize = 16;

/// `SEEN FAMILY STEPS ADDED`, with tabs. The steps end with `!` if the line is the last of them itself.
#[derive(Clone, Debug, Default)]
pub(super) struct Lineage {
    /// The moves that it has not crossed.
    pub seen: Seen,
    /// The id of the file's first version, which each replacement inherits. None if this is that version.
    pub family: Option<u64>,
    /// The steps that its earlier lines have taken, or that somebody has forestalled, and the numbers of those lines,
    /// which may [still stand](super::departures) in another table. The oldest is first.
    pub past_steps: Vec<u64>,
    /// The step that wrote it. None if a person did.
    pub step: Option<u64>,
    /// Who added the file, and when, if it has been in the trash since. The entry's stamp then says who took it in or out.
    pub added: Option<Stamp>,
}

/// The number of the step that takes this line to that path.
pub(super) fn step_of(line: &str, to: &str) -> u64 {
    super::number_of(&format!("{line}\n{to}"))
}

impl Lineage {
    pub fn parse(line: &str) -> Lineage {
        let mut fields = line.split('\t').skip(ENTRY_FIELDS);
        let [seen, family, steps, added] = std::array::from_fn(|_| fields.next().unwrap_or_default());
        let hex = |text: &str| u64::from_str_radix(text, 16).ok();
        let mut past_steps = Vec::from_iter(steps.trim_end_matches('!').split(',').filter_map(hex));
        let step = past_steps.pop_if(|_| steps.ends_with('!'));
        let stamp = |(by, at): (&str, &str)| Some(Stamp { by: PeerId(by.parse().ok()?), at: at.parse().ok()? });
        let added = added.split_once('@').and_then(stamp);
        Lineage { seen: Seen::parse(seen), family: hex(family), past_steps, step, added }
    }

    /// What follows the entry in its line. It is empty for a new file that has met no rename and replaces none.
    pub fn ending(&self) -> String {
        let family = self.family.map(|it| format!("{it:x}")).unwrap_or_default();
        let steps = Vec::from_iter(self.steps().map(|it| format!("{it:x}"))).join(",");
        let mark = if self.step.is_some() { "!" } else { "" };
        let added = self.added.map(|Stamp { by, at }| format!("{}@{at}", by.0)).unwrap_or_default();
        format!("\t{}\t{family}\t{steps}{mark}\t{added}", self.seen).trim_end_matches('\t').into()
    }

    /// Takes out those for which its line has no room.
    pub fn shed_steps(&mut self) -> Vec<u64> {
        let count = Some(self.past_steps.len()).filter(|&it| it > MOST_STEPS).map_or(0, |it| it - MOST_STEPS / 2);
        self.past_steps.drain(..count).collect()
    }

    /// The past ones, and its own.
    pub fn steps(&self) -> impl Iterator<Item = u64> {
        self.past_steps.iter().copied().chain(self.step)
    }
}
