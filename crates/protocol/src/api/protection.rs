//! Who may change a protected folder.

use super::tables::Table;
use crate::identity::PeerId;
use crate::naming::composed;

/// One line of [`Protection::TABLE`]. If operators have protected a folder while apart, the last line for it counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Protection {
    /// Composed, and with no slash at its end. Its subfolders are protected with it.
    pub folder: String,
    /// All members there are editors.
    pub sites: Vec<String>,
    /// So are these.
    pub members: Vec<PeerId>,
    /// The folders that its author knew to have had its name before. Any other that turns out to have had it was renamed
    /// by a peer that had not heard of the protection, and is protected too.
    pub namesakes: Vec<String>,
    /// The [`FolderMove`]s away from its name that its author knew of. It follows any other. A zero is added, so only a
    /// build before 0.14 leaves this empty.
    pub known_moves: Vec<u32>,
}

/// Stands before each namesake, among the sites. No site's name has it.
const NAMESAKE: char = '\u{1f}';

/// Stands before each known move. An earlier build takes that for a namesake which no folder has.
const KNOWN_MOVE: &str = "\u{1f}\u{1f}";

impl Protection {
    /// Every peer has it.
    pub const TABLE: Table = Table { name: "protections", folder: None };

    /// No name has a tab in it.
    pub fn line(&self) -> String {
        let members = Vec::from_iter(self.members.iter().map(|it| it.0.to_string())).join(",");
        let namesakes = Vec::from_iter(self.namesakes.iter().map(|it| format!("{NAMESAKE}{it}")));
        let known_moves = Vec::from_iter(self.known_moves.iter().map(|id| format!("{KNOWN_MOVE}{id:x}")));
        [&[self.folder.clone(), members], &self.sites[..], &namesakes, &known_moves].concat().join("\t")
    }

    /// The reverse of [`Protection::line`].
    pub fn parse(line: &str) -> Option<Protection> {
        let mut fields = line.split('\t');
        let (folder, members) = (fields.next()?.into(), fields.next()?.split_terminator(','));
        let members = members.map(|it| it.parse().ok().map(PeerId)).collect::<Option<_>>()?;
        let known_moves = fields.clone().filter_map(|it| u32::from_str_radix(it.strip_prefix(KNOWN_MOVE)?, 16).ok());
        let (known_moves, fields) = (known_moves.collect(), fields.filter(|it| !it.starts_with(KNOWN_MOVE)));
        let namesakes = fields.clone().filter_map(|it| it.strip_prefix(NAMESAKE)).map(String::from).collect();
        let sites = fields.filter(|it| !it.starts_with(NAMESAKE)).map(String::from).collect();
        Some(Protection { folder, members, sites, namesakes, known_moves })
    }

    /// Whether it has the document or the folder of that name, or is that folder with a slash at its end.
    pub fn covers(&self, name: &str) -> bool {
        composed(name).strip_prefix(&*self.folder).is_some_and(|rest| rest.starts_with('/'))
    }
}

/// One line of [`FolderMove::TABLE`], which has them in the order in which they were made. It records the rename of a whole
/// folder, whatever is in that, so that a [`Protection`] which has crossed it can follow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FolderMove {
    /// Random.
    pub id: u32,
    /// Composed, and with no slash at its end.
    pub from: String,
    /// So is this.
    pub to: String,
}

impl FolderMove {
    /// Every peer has it.
    pub const TABLE: Table = Table { name: "renames", folder: None };

    /// No name has a tab in it.
    pub fn line(&self) -> String {
        format!("{:x}\t{}\t{}", self.id, self.from, self.to)
    }

    /// The reverse of [`FolderMove::line`].
    pub fn parse(line: &str) -> Option<FolderMove> {
        let mut fields = line.split('\t');
        let id = u32::from_str_radix(fields.next()?, 16).ok()?;
        Some(FolderMove { id, from: fields.next()?.into(), to: fields.next()?.into() })
    }

    /// What it makes of that folder, if it moves that.
    pub fn name_for(&self, folder: &str) -> Option<String> {
        let rest = folder.strip_prefix(&*self.from).filter(|rest| rest.is_empty() || rest.starts_with('/'))?;
        Some(format!("{}{rest}", self.to))
    }
}
