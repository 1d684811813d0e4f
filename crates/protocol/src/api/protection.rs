//! Who may change a protected folder.

use super::tables::Table;
use crate::identity::PeerId;
use crate::naming::composed;

/// One line of [`Protection::TABLE`]. If operators have protected a folder while apart, the last line for it counts.
#[derive(Clone, Debug, PartialEq, Eq)]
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
}

/// Stands before each namesake, among the sites. No site's name has it.
const NAMESAKE: char = '\u{1f}';

impl Protection {
    /// Every peer has it.
    pub const TABLE: Table = Table { name: "protections", folder: None };

    /// No name has a tab in it.
    pub fn line(&self) -> String {
        let members = Vec::from_iter(self.members.iter().map(|it| it.0.to_string())).join(",");
        let namesakes = Vec::from_iter(self.namesakes.iter().map(|it| format!("{NAMESAKE}{it}")));
        [&[self.folder.clone(), members], &self.sites[..], &namesakes].concat().join("\t")
    }

    /// The reverse of [`Protection::line`].
    pub fn parse(line: &str) -> Option<Protection> {
        let mut fields = line.split('\t');
        let (folder, members) = (fields.next()?.into(), fields.next()?.split_terminator(','));
        let members = members.map(|it| it.parse().ok().map(PeerId)).collect::<Option<_>>()?;
        let namesakes = fields.clone().filter_map(|it| it.strip_prefix(NAMESAKE)).map(String::from).collect();
        let sites = fields.filter(|it| !it.starts_with(NAMESAKE)).map(String::from).collect();
        Some(Protection { folder, members, sites, namesakes })
    }

    /// Whether it has the document or the folder of that name, or is that folder with a slash at its end.
    pub fn covers(&self, name: &str) -> bool {
        composed(name).strip_prefix(&*self.folder).is_some_and(|rest| rest.starts_with('/'))
    }
}
