//! The HTTP API and the page. `docs/api.md` is their manual.

pub mod attempts;
mod cleanup;
pub mod conflict_preview;
pub mod conflicts;
pub mod documents;
pub mod fleet;
pub mod folders;
pub mod forks;
mod give_up;
mod guard;
pub mod history;
pub mod holdings;
pub mod losses;
mod metrics;
pub mod names;
pub mod operate;
mod orders;
pub mod page;
mod previews;
pub(crate) mod proof;
pub mod reorderings;
pub mod reports;
pub mod restore;
pub mod revoked;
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
pub use server::{Limits, serve};

use axum::extract::{FromRequest, Request};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, middleware, routing::get};
use driftline_node::Folder;
use driftline_node::engine::Handle;
use driftline_node::live::FromPeer;
use driftline_node::problem::{Code, Problem};
use futures_util::TryStreamExt;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa_axum::{router::OpenApiRouter, routes};

pub(crate) const MAX_REQUEST_BYTES: usize = 32 << 20;

#[derive(Clone)]
struct App {
    engine: Handle,
    guard: Arc<Guard>,
    orders: Arc<orders::Orders>,
    shown_trash: names::Shown,
    previews: previews::Previews,
}

type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Driftline", description = "One peer's documents, and its view of the fleet. Positions count code points."),
    security(("token" = [])),
    components(schemas(Problem, FromPeer))
)]
struct Description;

/// Also takes up the orders that the last run left undecided.
pub(crate) fn router(engine: Handle, folder: Folder, guard: Guard, adjustable_clock: bool) -> Router {
    let (orders, undecided) = orders::Orders::load(folder.clone());
    let app = App {
        engine,
        orders: Arc::new(orders),
        guard: Arc::new(guard),
        shown_trash: Default::default(),
        previews: previews::Previews::new(folder),
    };
    for order in undecided {
        tokio::spawn(operate::pursue(app.clone(), order, None));
    }
    let mut api = api();
    if adjustable_clock {
        api = api.routes(routes!(status::set_clock));
    }
    api.split_for_parts()
        .0
        .route("/v1/openapi.json", get(async || Json(describe())))
        .fallback(page::serve)
        .layer(middleware::map_response(as_problem))
        .layer(middleware::from_fn_with_state(app.guard.clone(), guard::admit))
        .with_state(app)
}

fn api() -> OpenApiRouter<App> {
    OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(documents::list))
        .routes(routes!(documents::read, documents::create, names::discard))
        .routes(routes!(documents::compare))
        .routes(routes!(documents::edit, documents::recall))
        .routes(routes!(documents::append))
        .routes(routes!(documents::authors))
        .routes(routes!(documents::reach))
        .routes(routes!(reports::reports))
        .routes(routes!(reorderings::reorderings))
        .routes(routes!(history::versions, history::erase))
        .routes(routes!(history::version))
        .routes(routes!(history::changes))
        .routes(routes!(history::look))
        .routes(routes!(restore::restore_one))
        .routes(routes!(restore::restore_all))
        .routes(routes!(names::rename))
        .routes(routes!(folders::folders, folders::choose))
        .routes(routes!(names::rename_folder))
        .routes(routes!(names::discard_folder))
        .routes(routes!(names::trash, names::empty))
        .routes(routes!(names::empty_one))
        .routes(routes!(names::take_back))
        .routes(routes!(names::collisions))
        .routes(routes!(conflicts::conflicts))
        .routes(routes!(conflicts::preview))
        .routes(routes!(conflicts::settle))
        .routes(routes!(conflicts::reopen))
        .routes(routes!(losses::losses))
        .routes(routes!(losses::dismiss))
        .routes(routes!(give_up::give_up))
        .routes(routes!(forks::bring_home))
        .routes(routes!(revoked::revoked, revoked::decide_revoked))
        .routes(routes!(search::search))
        .routes(routes!(socket::follow_one))
        .routes(routes!(socket::follow_any))
        .routes(routes!(status::status))
        .routes(routes!(status::memory))
        .routes(routes!(holdings::holdings))
        .routes(routes!(status::history))
        .routes(routes!(usage::usage))
        .routes(routes!(usage::set_budget))
        .routes(routes!(usage::set_schedule))
        .routes(routes!(usage::pause))
        .routes(routes!(usage::resume))
        .routes(routes!(metrics::metrics))
        .routes(routes!(fleet::fleet))
        .routes(routes!(operate::invite))
        .routes(routes!(operate::remove))
        .routes(routes!(operate::retire))
        .routes(routes!(operate::revoke))
        .routes(routes!(operate::set_voters))
        .routes(routes!(operate::policy, operate::set_policy))
        .routes(routes!(operate::restore))
        .routes(routes!(sign_in::issue_code))
        .routes(routes!(sign_in::sign_in))
        .routes(routes!(stop::stop))
}

/// Adds what is true of every request.
fn describe() -> utoipa::openapi::OpenApi {
    let mut description = api().into_openapi();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", token);
    let problem = ResponseBuilder::new()
        .description("Why the request changed nothing")
        .content("application/problem+json", Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for path in description.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.put, &mut path.post, &mut path.delete].into_iter().flatten() {
            for (status, response) in &mut operation.responses.responses {
                if let RefOr::T(response) = response {
                    // OpenAPI 3.1 demands a description, and the operation's summary has said the rest.
                    let status = status.parse::<StatusCode>().ok().and_then(|status| status.canonical_reason());
                    response.description = status.unwrap_or_default().into();
                }
            }
            operation.responses.responses.insert("default".into(), problem.clone().into());
        }
    }
    description
}

/// axum words its own refusals in plain text.
async fn as_problem(response: Response) -> Response {
    let is_problem =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/problem+json");
    let code = match response.status() {
        status if is_problem || !status.is_client_error() => return response,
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
