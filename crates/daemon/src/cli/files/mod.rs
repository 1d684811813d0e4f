//! Documents as a folder of plain files: `import` and `export`, and `edit` and `mirror`, which repeat them.
//!
//! The folder remembers each file's [base], the text that it had when it was last exported or imported. `import`
//! [merges](merge) what has changed since then into the document, so it never undoes a colleague's work. Both commands
//! stay inside the folder, carry on past a file that fails, and say so at the end.

mod base;
mod bases;
mod common;
mod diff;
mod edit;
mod export;
mod import;
mod lines;
mod merge;
mod mirror;
mod names;
mod origins;
mod renames;
mod saved;
mod stamp;
mod unseen;

pub use bases::Bases;
pub use edit::edit;
pub use export::Export;
pub use import::Import;
pub use mirror::Mirror;
pub use names::{ODDMENTS, Paths};

use super::say;
use super::words::{count, harmless, progress};
use crate::client::{Client, document_path};
use crate::http::documents::{Compare, Compared};
use anyhow::{Result, ensure};
use base::Base;
use futures_util::{StreamExt, stream};

/// Enough for the peer to commit them in groups.
const FILES_AT_ONCE: usize = 16;

/// What became of one file.
enum Outcome {
    Unchanged,
    Changed,
    /// Changed, and its user should look at the result.
    Warning(String),
}

/// The document's text, and what it misses of the one that `base` came from.
async fn compare(peer: &Client, name: &str, base: Option<&Base>) -> Result<Compared> {
    let earlier = base.map(|base| base.edition.clone());
    peer.post(&format!("{}/compare", document_path(name)), &Compare { earlier, runs: true }).await
}

fn note(note: &str) {
    eprintln!("note: {}", harmless(note));
}

fn warn(warning: &str) {
    eprintln!("warning: {}", harmless(warning));
}

async fn finish_all(
    doing: &'static str,
    done: &str,
    work: impl ExactSizeIterator<Item = impl Future<Output = Result<Outcome>>>,
) -> Result<()> {
    let (total, mut unchanged, mut failed) = (work.len(), 0, 0);
    let bar = progress(doing, total);
    let mut results = stream::iter(work).buffer_unordered(FILES_AT_ONCE);
    while let Some(result) = results.next().await {
        bar.inc(1);
        match result {
            Ok(Outcome::Unchanged) => unchanged += 1,
            Ok(Outcome::Changed) => {}
            Ok(Outcome::Warning(warning)) => bar.suspend(|| warn(&warning)),
            Err(error) => {
                bar.suspend(|| eprintln!("{}", harmless(&format!("{error:#}"))));
                failed += 1;
            }
        }
    }
    bar.finish_and_clear();
    let unchanged = if unchanged > 0 {
        format!(", of which {} had no changes", indicatif::HumanCount(unchanged))
    } else {
        String::new()
    };
    say(format!("{done} {}{unchanged}.", count(total - failed, "document")))?;
    ensure!(failed == 0, "{} failed", count(failed, "document"));
    Ok(())
}
