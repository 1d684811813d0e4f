//! The HTTP API and the page. `docs/api.md` is their manual.

pub mod attempts;
mod bequests;
mod cleanup;
pub mod conflict_preview;
pub mod conflicts;
pub mod doc_versions;
pub mod documents;
mod emptying;
pub mod files;
pub mod fleet;
pub mod folders;
pub mod forks;
mod give_up;
mod guard;
pub mod history;
pub mod holdings;
pub mod lan;
mod long_json;
pub mod losses;
mod metrics;
pub mod names;
pub mod operate;
mod orders;
pub mod page;
pub mod parcels;
pub mod people;
mod previews;
pub(crate) mod proof;
pub mod protections;
pub mod reorderings;
pub mod reports;
pub mod restore;
pub mod revoked;
pub mod roles;
pub mod search;
mod server;
pub mod sign_in;
mod socket;
pub mod status;
mod stop;
pub mod usage;
pub mod waits;
pub mod warnings;
mod websocket;
mod whom;

pub use guard::{Guard, admit};
pub use server::{Limits, listen, serve};

use axum::extract::{FromRequest, Request};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, middleware};
use driftline_attachments::driver::Attachments;
use driftline_node::Folder;
use driftline_node::engine::Handle;
use driftline_node::live::FromPeer;
use driftline_node::problem::{Code, Problem};
use futures_util::TryStreamExt;
use roles::Routes;
use serde::de::DeserializeOwned;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa_axum::routes;

pub(crate) const MAX_REQUEST_BYTES: usize = 32 << 20;
/// For news. Proxies cut a request that is silent for longer.
const LONGEST_WAIT: std::time::Duration = std::time::Duration::from_secs(25);

#[derive(Clone)]
struct App {
    engine: Handle,
    attachments: Attachments,
    link_check: Arc<files::links::LinkCheck>,
    /// The site's budget or schedule may have changed.
    link_was_ruled: Arc<tokio::sync::Notify>,
    guard: Arc<Guard>,
    lan: Arc<lan::Service>,
    credits: Arc<people::Credits>,
    /// Of the page, on this machine.
    own_address: String,
    orders: Arc<orders::Orders>,
    shown_trash: Arc<emptying::Shown>,
    previews: previews::Previews,
    /// Held while a listing of conflicts takes more than one step.
    long_listing: Arc<tokio::sync::Mutex<()>>,
}

type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Driftline", description = "One peer's documents, and its view of the fleet. Positions count code points."),
    security(("token" = [])),
    components(schemas(Problem, FromPeer))
)]
struct Description;

/// Also takes up the orders that the last run left undecided, and serves the site if that did. The future is to be awaited
/// before the peer stops.
pub(crate) fn router(
    engine: Handle,
    attachments: Attachments,
    folder: Folder,
    guard: Guard,
    mut address: SocketAddr,
    limits: Limits,
    adjustable_clock: bool,
) -> (Router, impl Future<Output = ()> + use<>) {
    let (orders, undecided) = orders::Orders::load(folder.clone());
    let lan = Arc::new(lan::Service::new(folder.clone(), guard.allowed_hosts.clone(), limits.for_the_site()));
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let app = App {
        lan: lan.clone(),
        credits: Arc::default(),
        own_address: format!("http://{address}"),
        engine,
        attachments,
        link_check: Default::default(),
        link_was_ruled: Arc::default(),
        orders: Arc::new(orders),
        guard: Arc::new(guard),
        shown_trash: Arc::new(emptying::Shown::load(folder.clone())),
        previews: previews::Previews::new(folder),
        long_listing: Arc::default(),
    };
    tokio::spawn(app.guard.clone().follow_the_disk());
    tokio::spawn(bequests::keep(app.clone()));
    tokio::spawn(files::relinking::run(app.clone()));
    for order in undecided {
        tokio::spawn(operate::pursue(app.clone(), order, None));
    }
    let (credits, engine) = (app.credits.clone(), app.engine.clone());
    tokio::spawn(credits.clone().keep_writing(engine.clone()));
    let mut api = api();
    if adjustable_clock {
        api = api.operate(routes!(status::set_clock));
    }
    let router = api
        .finish()
        .0
        .route("/driftline.crt", axum::routing::get(lan::authority))
        .fallback(page::serve)
        .layer(middleware::map_response(as_problem))
        .layer(middleware::from_fn_with_state(app.guard.clone(), guard::admit))
        .with_state(app);
    lan.resume(router.clone());
    (router, async move { drop(credits.write(&engine).await) })
}

fn api() -> Routes {
    Routes::new(Description::openapi())
        .read(routes!(openapi))
        .read(routes!(documents::list))
        .read(routes!(doc_versions::doc_versions))
        .read(routes!(documents::read))
        .write(routes!(documents::create))
        .write(routes!(names::discard))
        .read(routes!(documents::compare))
        .write(routes!(documents::edit))
        .read(routes!(documents::recall))
        .write(routes!(documents::append))
        .read(routes!(documents::authors))
        .read(routes!(documents::reach))
        .read(routes!(reports::reports))
        .read(routes!(reorderings::reorderings))
        .read(routes!(history::versions))
        .operate(routes!(history::erase))
        .read(routes!(history::version))
        .read(routes!(history::changes))
        .read(routes!(history::look))
        .write(routes!(restore::restore_one))
        .operate(routes!(restore::restore_all))
        .write(routes!(names::rename))
        .read(routes!(folders::folders))
        .operate(routes!(folders::choose))
        .read(routes!(protections::protections))
        .operate(routes!(protections::protect, protections::unprotect))
        .write(routes!(names::rename_folder))
        .write(routes!(names::discard_folder))
        .read(routes!(names::trash))
        .operate(routes!(emptying::empty))
        .operate(routes!(emptying::empty_one))
        .write(routes!(names::refile_many))
        .write(routes!(names::take_back))
        .read(routes!(files::list_files))
        .read(routes!(files::bytes::get_file))
        .write(routes!(files::bytes::put_file, files::trash::discard_file))
        .write(routes!(files::bytes::upload_part))
        .write(routes!(files::bytes::attach))
        .write(routes!(files::fetch_file, files::stop_fetching))
        .write(routes!(files::rename_file))
        .read(routes!(files::links::broken_links))
        .read(routes!(files::trash::file_trash))
        .write(routes!(files::trash::restore_file))
        .operate(routes!(files::trash::empty_file))
        .read(routes!(names::collisions))
        .read(routes!(conflicts::conflicts))
        .read(routes!(conflicts::preview))
        .write(routes!(conflicts::settle))
        .write(routes!(conflicts::reopen))
        .read(routes!(losses::losses))
        .operate(routes!(losses::dismiss))
        .operate(routes!(give_up::give_up))
        .operate(routes!(forks::bring_home))
        .operate(routes!(forks::bring_home_the_rest))
        .read(routes!(revoked::revoked))
        .operate(routes!(revoked::decide_revoked))
        .read(routes!(search::search))
        .read(routes!(socket::follow_one))
        .read(routes!(socket::follow_any))
        .read(routes!(status::status))
        .read(routes!(status::memory))
        .read(routes!(holdings::holdings))
        .read(routes!(status::history))
        .read(routes!(usage::usage))
        .operate(routes!(usage::set_budget))
        .operate(routes!(usage::set_schedule))
        .operate(routes!(usage::pause))
        .operate(routes!(usage::resume))
        .read(routes!(parcels::parcel_sites))
        .operate(routes!(parcels::pack))
        .operate(routes!(parcels::unpack))
        .read(routes!(metrics::metrics))
        .read(routes!(fleet::fleet))
        .operate(routes!(operate::invite))
        .operate(routes!(operate::remove))
        .operate(routes!(operate::retire))
        .operate(routes!(operate::revoke))
        .operate(routes!(operate::set_voters))
        .read(routes!(operate::policy))
        .operate(routes!(operate::set_policy))
        .operate(routes!(operate::restore))
        .operate(routes!(sign_in::issue_code))
        .operate(routes!(lan::lan, lan::set_lan))
        .operate(routes!(people::people, people::add_person))
        .operate(routes!(people::remove_person))
        .operate(routes!(people::remove_device))
        .read(routes!(people::sign_out))
        .operate(routes!(stop::stop))
}

/// This description
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = OK, body = Object)))]
async fn openapi() -> Json<utoipa::openapi::OpenApi> {
    Json(describe())
}

/// Adds what is true of every request.
fn describe() -> utoipa::openapi::OpenApi {
    let (_, mut description) = api().finish();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", token);
    let problem = ResponseBuilder::new()
        .description("Why the request changed nothing")
        .content("application/problem+json", Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for operation in roles::operations(&mut description.paths) {
        for (status, response) in &mut operation.responses.responses {
            if let RefOr::T(response) = response {
                // OpenAPI 3.1 demands a description, and the operation's summary has said the rest.
                let status = status.parse::<StatusCode>().ok().and_then(|status| status.canonical_reason());
                response.description = status.unwrap_or_default().into();
            }
        }
        operation.responses.responses.insert("default".into(), problem.clone().into());
    }
    description
}

/// axum words its own refusals in plain text.
async fn as_problem(response: Response) -> Response {
    let is_problem =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/problem+json");
    let code = match response.status() {
        status if is_problem || !status.is_client_error() => return response,
        StatusCode::RANGE_NOT_SATISFIABLE => return response,
        StatusCode::METHOD_NOT_ALLOWED => Code::MethodNotAllowed,
        _ => Code::Malformed,
    };
    let text = axum::body::to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    let detail =
        if text.is_empty() { "this path does not take that method".into() } else { String::from_utf8_lossy(&text) };
    code.because(detail).into_response()
}

/// A JSON body, whatever its content type says: `curl -d` says something else. An empty one counts as `{}`.
struct Body<T>(T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = Response;

    async fn from_request(request: Request, _: &S) -> Result<Body<T>, Response> {
        let bytes = read_whole(request.into_body()).await.map_err(IntoResponse::into_response)?;
        let parsed = serde_json::from_slice(if bytes.is_empty() { b"{}" } else { &bytes });
        parsed.map(Body).map_err(|error| Code::Malformed.because(format!("the body is wrong: {error}")).into_response())
    }
}

/// Reads to the end also of one that is too large, since a client that is still sending would miss the refusal.
async fn read_whole(body: axum::body::Body) -> Result<Vec<u8>, Problem> {
    let too_large = || Code::TooLarge.because("the request's body is too large");
    let unread = |error: axum::Error| match error.into_inner() {
        error if error.is::<http_body_util::LengthLimitError>() => too_large(),
        error => Code::Malformed.because(format!("the body cannot be read: {error}")),
    };
    let (mut parts, mut whole) = (body.into_data_stream(), Some(Vec::new()));
    while let Some(part) = parts.try_next().await.map_err(unread)? {
        whole = whole.filter(|whole| whole.len() + part.len() <= MAX_REQUEST_BYTES);
        whole.iter_mut().for_each(|whole| whole.extend_from_slice(&part));
    }
    whole.ok_or_else(too_large)
}
