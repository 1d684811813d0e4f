//! No request does more than its caller's role allows.
//!
//! [`Routes`] is the only way to add a route, and it takes the role with it. A socket's requests get theirs from
//! [`Role::for_live`], which does not compile if one is left out.

use super::App;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::middleware::{self, Next};
use driftline_node::live::LiveRequest;
use driftline_node::problem::{Code, Problem};
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;
use utoipa::openapi::path::{Operation, Paths};
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};

/// Each may do all that those before it may. None may do more than the peer itself may in its fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Sees the documents, their history, and the state of the fleet.
    Read,
    /// Changes documents, in ways that history or the trash can undo.
    Write,
    /// Decides for this peer, its site or the fleet, or destroys something for good.
    Operate,
}

impl Role {
    pub(super) fn for_live(request: &LiveRequest) -> Role {
        use LiveRequest::*;
        match request {
            Watch { .. } | Unwatch | Ping | Recall { .. } | Await { .. } => Role::Read,
            Edit { .. } | Append { .. } => Role::Write,
        }
    }
}

/// Whose token a request has shown. A handler gets it as an `Extension`.
#[derive(Clone)]
pub(super) struct Caller {
    pub role: Role,
    /// None for the peer's own tokens.
    pub person: Option<SignedIn>,
    /// Cancelled when the token is revoked, or gets another role.
    pub ended: CancellationToken,
}

#[derive(Clone)]
pub(super) struct SignedIn {
    pub name: Arc<str>,
    /// The id of the device.
    pub device: String,
}

impl Caller {
    pub fn may(&self, needed: Role) -> Result<(), Problem> {
        match needed {
            _ if self.role >= needed => Ok(()),
            Role::Operate => Err(Code::NotOperator.because("that can be done only on the laptop itself")),
            Role::Read | Role::Write => Err(Code::ReadOnly.because("you are signed in only to read")),
        }
    }
}

/// The API's routes. All the handlers of one `routes!` get the same role, which OpenAPI shows as `x-role`.
pub(super) struct Routes(OpenApiRouter<App>);

impl Routes {
    pub fn new(description: utoipa::openapi::OpenApi) -> Routes {
        Routes(OpenApiRouter::with_openapi(description))
    }

    pub fn read(self, routes: UtoipaMethodRouter<App>) -> Routes {
        self.add(Role::Read, routes)
    }

    pub fn write(self, routes: UtoipaMethodRouter<App>) -> Routes {
        self.add(Role::Write, routes)
    }

    pub fn operate(self, routes: UtoipaMethodRouter<App>) -> Routes {
        self.add(Role::Operate, routes)
    }

    fn add(self, role: Role, (schemas, mut paths, handlers): UtoipaMethodRouter<App>) -> Routes {
        for operation in operations(&mut paths) {
            operation.extensions.get_or_insert_default().insert("x-role".into(), serde_json::json!(role));
        }
        let check = middleware::from_fn(move |request: Request, next: Next| async move {
            let caller = request.extensions().get::<Caller>().cloned();
            let caller = caller.ok_or_else(|| Code::Unauthorized.because("this path takes a token"))?;
            caller.may(role)?;
            // A body can take any time to come, and must not take effect after a revocation.
            tokio::select! {
                biased;
                () = caller.ended.cancelled() => Err(Code::Busy.because("your rights have changed meanwhile; ask again")),
                response = next.run(request) => Ok(response.map(|body| cut_short_by(caller.ended.clone(), body))),
            }
        });
        Routes(self.0.routes((schemas, paths, handlers.route_layer(check))))
    }

    /// Adds signing in, the one request that has no caller yet.
    pub fn finish(self) -> (axum::Router<App>, utoipa::openapi::OpenApi) {
        self.0.routes(utoipa_axum::routes!(super::sign_in::sign_in)).split_for_parts()
    }
}

/// A download can last for hours, and must end with its caller's rights. A body that is ready goes as it is.
fn cut_short_by(ended: CancellationToken, body: Body) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let unless_ended = move |piece| match ended.is_cancelled() {
        true => Err(axum::Error::new("the caller's rights have ended")),
        false => piece,
    };
    Body::from_stream(body.into_data_stream().map(unless_ended))
}

pub(super) fn operations(paths: &mut Paths) -> impl Iterator<Item = &mut Operation> {
    let methods =
        paths.paths.values_mut().map(|it| [&mut it.get, &mut it.put, &mut it.post, &mut it.delete, &mut it.patch]);
    methods.flatten().flatten()
}
