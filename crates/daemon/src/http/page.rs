//! The page's files, which `build.rs` finds or makes, and which are built into the binary.

use axum::http::{Method, Uri, header};
use axum::response::{Html, IntoResponse, Response};
use driftline_node::problem::Code;

#[derive(rust_embed::Embed)]
#[folder = "$DRIFTLINE_PAGE"]
#[allow_missing = true]
struct Files;

const NOT_BUILT: &str = "<!doctype html><title>Driftline</title><h1>Driftline</h1>\
    <p>This peer is running, but was built without its page. Run <code>make</code> in the source folder, which needs \
    Node.js, and start the peer again. The command line and the API work as they are.";

pub async fn serve(method: Method, uri: Uri) -> Response {
    let name = Some(uri.path().trim_start_matches('/')).filter(|name| !name.is_empty()).unwrap_or("index.html");
    let found = file(name).filter(|_| [Method::GET, Method::HEAD].contains(&method));
    let missing = "there is nothing at this path; a slash in a document's name is written %2F, and a proxy must pass that on and take its own prefix off";
    found.unwrap_or_else(|| Code::NotFound.because(missing).into_response())
}

pub fn file(name: &str) -> Option<Response> {
    let Some(file) = Files::get(name) else {
        return (name.ends_with(".html") && Files::iter().next().is_none()).then(|| Html(NOT_BUILT).into_response());
    };
    // An asset's name changes with its content.
    let caching = if name.starts_with("assets/") { "max-age=31536000, immutable" } else { "no-cache" };
    Some(
        ([(header::CONTENT_TYPE, file.metadata.mimetype()), (header::CACHE_CONTROL, caching)], file.data)
            .into_response(),
    )
}
