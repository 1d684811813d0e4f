//! `import`. A file's changes are one edit, unless they are more than an edit can hold. Then they are several, and the
//! base moves on with each. So an import that is stopped, or run twice at once, loses and doubles nothing.

mod backups;
mod destination;
mod importer;
mod kinship;
mod litter;
mod sending;
mod source;
mod walk;
mod warnings;

pub use destination::Destination;
pub use importer::Importer;
pub use source::Source;
pub use walk::Walk;
pub use warnings::WAIT_OR_REPLACE_ONE;

use crate::files::Manner;
use crate::files::decoding::Decoding;
use clap::Args;

#[derive(Args, Default)]
pub struct Options {
    /// Put files that have no document yet in this folder of documents
    #[arg(long, value_name = "FOLDER")]
    pub into: Option<String>,
    /// Make each document equal its file, whatever others have changed in it
    #[arg(long)]
    // Off, since it drops colleagues' work. Use it to restore a backup. There is no gain to measure. See
    // journal/import-and-export.md.
    replace: bool,
    /// Go on though this peer may lack edits that a file has, which would then stand twice, or a file looks cut short
    #[arg(long)]
    // Off for that reason. Use it for an edit that is lost for good, or a new file at sea. There is no gain to measure.
    // See journal/bugs/import-on-an-old-disk.md.
    force: bool,
    #[command(flatten)]
    pub decoding: Decoding,
    #[arg(skip)]
    is_mirror: bool,
    /// The mirrored folder, as its user has named it.
    #[arg(skip)]
    folder: Option<std::path::PathBuf>,
    /// The file is `edit`'s own copy, which belongs to its document whatever it comes to say.
    #[arg(skip)]
    is_edit: bool,
}

impl Options {
    pub fn of_an_edit() -> Options {
        Options { is_edit: true, ..Options::default() }
    }

    pub fn of_a_mirror(folder: &std::path::Path, decoding: Decoding) -> Options {
        Options { decoding, is_mirror: true, folder: Some(folder.into()), ..Options::default() }
    }

    /// Whether a file that has not changed can change its document.
    pub fn ignores_bases(&self) -> bool {
        self.replace
    }

    pub fn manner(&self) -> Manner {
        if self.replace { Manner::Replace } else { Manner::Careful }
    }

    /// For the new document of a file whose path stands for `name`.
    pub fn name_for(&self, name: String) -> String {
        self.into.iter().fold(name, |name, into| format!("{}/{name}", into.trim_end_matches('/')))
    }
}
