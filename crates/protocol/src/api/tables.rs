//! Tables: sets of lines that a feature above the core keeps, and that the fleet replicates like text.

use crate::identity::PeerId;

/// Names a table. One that nobody has written to is empty, and costs nothing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Table {
    /// The feature's own name for it: up to 24 lower-case ASCII letters.
    pub name: &'static str,
    /// Only the peers that hold this [top-level folder](crate::selection::folder_of) have it. With None, all do.
    pub folder: Option<String>,
}

/// A change to one table. Whatever peers do while apart, the lines that stand afterwards are those that were added, and not
/// removed by a peer that had them.
#[derive(Clone, Debug)]
pub struct Rewrite {
    /// Which one.
    pub table: Table,
    /// Every line here that reads like one of these goes.
    pub remove: Vec<String>,
    /// None may have a line end in it.
    pub add: Vec<String>,
    /// Of whatever it changes in folders. It is refused if one is [protected](crate::api::Protection), unless it takes an operator.
    pub names: Vec<String>,
}

/// One line of a table. Damage or a faulty member can leave any text, so skip a line that does not parse.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableLine {
    /// The peer that added it. After a damaged table is given up, that is the operator who did so.
    pub author: PeerId,
    /// Without its line end.
    pub text: String,
}

/// Stands for all the lines that a table had at one reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableEnd {
    pub(crate) characters: usize,
    /// A hash of those of the characters.
    pub(crate) ids: u64,
}

/// How far the checkpoints have got with a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Firmness {
    /// None that this peer knows has it.
    Loose,
    /// The newest has it.
    Cut,
    /// Every member has acknowledged one that has it. Whatever each had written until then is in the newest.
    Stable,
}
