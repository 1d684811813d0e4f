//! Appending whole lines to a text whose last line may be open.

use driftline_text::Document;

/// What to append so that `text` begins a line. An open line is ended in the way that `text` ends its own.
pub(super) fn on_a_new_line(document: &Document, text: String) -> String {
    let last = document.slice(document.len().saturating_sub(1)..document.len()).expect("it is within the text");
    if matches!(&*last, "" | "\n" | "\r") || text.is_empty() || text.starts_with(['\r', '\n']) {
        return text;
    }
    let end = ["\r\n", "\r"].into_iter().find(|end| text.ends_with(end)).unwrap_or("\n");
    [end, &text].concat()
}
