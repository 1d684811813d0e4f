//! Sections and long lines that both sides have added, in different places or each with more. The merge has them twice.

use super::Texts;
use super::regions::Region;
use driftline_protocol::are_one_section;
use std::collections::HashSet;

/// In bytes, as between two peers' edits. A shorter line, such as a tick or a name, may well be meant in both places.
const SHORTEST_TWIN: usize = 30;

impl Texts<'_> {
    /// For each region, whether the file adds a section there that others have added to the document.
    pub(super) fn repeated_sections(&self, regions: &[Region]) -> Vec<bool> {
        let theirs = regions.iter().filter(|it| it.is_theirs).flat_map(|it| &self.document.all[it.document.clone()]);
        let mut new = HashSet::<_>::from_iter(theirs.map(|line| line.words));
        if !new.is_empty() {
            self.base.all.iter().for_each(|line| _ = new.remove(line.words));
        }
        Vec::from_iter(regions.iter().map(|region| {
            let lines = self.file.all[region.file.clone()].iter().map(|line| line.words);
            let shared = HashSet::<_>::from_iter(lines.filter(|it| region.is_ours && new.contains(it)));
            let ours = self.file.slice(region.file.clone());
            let repeats = |other: &Region| {
                let (lines, theirs) =
                    (&self.document.all[other.document.clone()], self.document.slice(other.document.clone()));
                let mut both = lines.iter().map(|line| line.words).filter(|it| shared.contains(it)).peekable();
                let is_twin = |line: &str| {
                    line.trim().len() >= SHORTEST_TWIN.max(ours.len().min(theirs.len()) / 3)
                        && [&self.document, &self.file]
                            .iter()
                            .all(|text| text.all.iter().filter(|it| it.words == line).count() == 1)
                };
                both.peek().is_some()
                    && (other.base != region.base && both.any(is_twin)
                        || are_one_section([ours, theirs], || [self.document.text, ours].join("\n")))
            };
            // Rows with no blank line among them may be a log's.
            let may_be_entries = region.base.end == self.base.count() && !ours.lines().any(str::is_empty);
            !shared.is_empty() && !may_be_entries && regions.iter().filter(|it| it.is_theirs).any(repeats)
        }))
    }
}
