//! Why a request changed nothing, as an RFC 9457 problem document.

use driftline_protocol::api::Rejection;
use driftline_protocol::store::DiskError;
use http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What kind of problem it is. It decides the HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Code {
    /// The request makes no sense.
    Malformed,
    /// A document's name has 1 to 255 bytes and no control characters. No part of a new one is empty, `.` or `..`.
    BadName,
    /// An edit's id has 1 to 255 bytes.
    BadId,
    /// The token is missing or wrong.
    Unauthorized,
    /// The `Host` header is not allowed.
    BadHost,
    /// The `Origin` header is not allowed.
    BadOrigin,
    /// This peer's key is retired or revoked.
    Revoked,
    /// This peer was invited only to read, or the person may only read.
    ReadOnly,
    /// The folder is protected, and this peer is not one of its editors.
    Protected,
    /// Only an operator may ask that.
    NotOperator,
    /// This peer knows no document of that name.
    NoSuchDocument,
    /// The document lies in a folder that this peer does not hold.
    NotHeld,
    /// No edit with that id is remembered.
    NoSuchEdit,
    /// The conflict is settled, or its passage has changed.
    NoSuchConflict,
    /// This peer's history of the document has no such version.
    NoSuchVersion,
    /// No attachment has that path, or that hash.
    NoSuchFile,
    /// The attachment is listed, and its bytes have not come to this peer.
    NotHere,
    /// The roster has no such member or site.
    NoSuchMember,
    /// Nobody of that name, or no such device, may sign in here.
    NoSuchPerson,
    /// The API has no such path.
    NotFound,
    /// The path does not take that method.
    MethodNotAllowed,
    /// The version that the patches refer to is forgotten. Read the document again.
    BaseTooOld,
    /// The run that the edit names is over. Unless it was `maybe_saved_before`, send it again in the present one.
    RunEnded,
    /// An earlier try was saved, and has been lost with a disk. To put its text back takes a new id.
    EditLost,
    /// Another document has that name, or one that looks like it.
    NameTaken,
    /// It would take out text that its user has not been shown. Show that, and ask again.
    Unconfirmed,
    /// The council has refused.
    Denied,
    /// The request or the edit is over a limit.
    TooLarge,
    /// A patch reaches past the end of the text.
    OutOfRange,
    /// The parcel is damaged, or is not for this peer, or its sender may not write to it.
    BadParcel,
    /// This peer has yet to get that from the fleet.
    Joining,
    /// The document is damaged on this disk, and is being fetched again.
    Damaged,
    /// Ask again.
    Busy,
    /// The peer is stopping.
    Stopping,
    /// The disk has failed. An edit may be on it all the same, so retry with the same id.
    DiskFailed,
    /// The council did not answer in time, and may still agree.
    Undecided,
    /// Nothing can be saved until space is freed. Then retry with the same id.
    DiskFull,
}

impl Code {
    fn status(self) -> StatusCode {
        use Code::*;
        match self {
            Malformed | BadName | BadId => StatusCode::BAD_REQUEST,
            Unauthorized => StatusCode::UNAUTHORIZED,
            BadHost | BadOrigin | Revoked | ReadOnly | Protected | NotOperator => StatusCode::FORBIDDEN,
            NoSuchDocument | NoSuchEdit | NoSuchConflict | NoSuchVersion | NoSuchFile | NoSuchMember | NoSuchPerson
            | NotFound => StatusCode::NOT_FOUND,
            MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            BaseTooOld | RunEnded | EditLost | NameTaken | NotHeld | NotHere | Unconfirmed | Denied => {
                StatusCode::CONFLICT
            }
            TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            OutOfRange | BadParcel => StatusCode::UNPROCESSABLE_ENTITY,
            Joining | Damaged | Busy | Stopping | DiskFailed => StatusCode::SERVICE_UNAVAILABLE,
            Undecided => StatusCode::GATEWAY_TIMEOUT,
            DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        }
    }

    /// A problem of this kind.
    pub fn because(self, detail: impl ToString) -> Problem {
        let status = self.status();
        let name = serde_json::to_value(self).expect("a code is a string");
        Problem {
            kind: format!("urn:driftline:{}", name.as_str().unwrap_or_default()),
            code: self,
            title: status.canonical_reason().unwrap_or_default().into(),
            status: status.as_u16(),
            detail: detail.to_string(),
            maybe_saved_before: false,
            instead: None,
        }
    }
}

/// Why a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail}")]
pub struct Problem {
    /// The code, as a URN.
    #[serde(rename = "type")]
    pub kind: String,
    /// For programs.
    pub code: Code,
    /// The name of the status.
    pub title: String,
    /// As in HTTP.
    pub status: u16,
    /// For people.
    pub detail: String,
    /// If this was a retry, an earlier try may have been saved, so sending the edit anew could double it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub maybe_saved_before: bool,
    /// With `unconfirmed`: the text that stands where a deletion would be put back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub instead: Option<String>,
}

impl Problem {
    /// For an error from an HTTP client. None if the peer gave no answer.
    pub fn code_of(error: &anyhow::Error) -> Option<Code> {
        error.downcast_ref::<Problem>().map(|problem| problem.code)
    }

    /// Whether the same request may succeed later, or may even have taken effect.
    pub fn may_pass(error: &anyhow::Error) -> bool {
        Problem::code_of(error).is_none_or(|code| code.status().is_server_error())
    }
}

impl From<Rejection> for Problem {
    fn from(rejection: Rejection) -> Problem {
        let code = match rejection {
            Rejection::Joining => Code::Joining,
            Rejection::NoSuchDocument | Rejection::NoSuchFolder | Rejection::NotInTrash | Rejection::Emptied => {
                Code::NoSuchDocument
            }
            Rejection::NotHeld => Code::NotHeld,
            Rejection::EditedUnseen => Code::Denied,
            Rejection::NoSuchEdit => Code::NoSuchEdit,
            Rejection::BadName | Rejection::OddName => Code::BadName,
            Rejection::NameTaken(_) | Rejection::LooksLike(_) => Code::NameTaken,
            Rejection::NotOperator => Code::NotOperator,
            Rejection::NoSuchConflict | Rejection::NoSuchSettlement => Code::NoSuchConflict,
            Rejection::BadId => Code::BadId,
            Rejection::OutOfRange => Code::OutOfRange,
            Rejection::TooLarge | Rejection::TooScattered => Code::TooLarge,
            Rejection::BaseTooOld | Rejection::MaybeWrittenOff => Code::BaseTooOld,
            Rejection::RunEnded => Code::RunEnded,
            Rejection::EditLost => Code::EditLost,
            Rejection::InDoubt(ref otherwise) => Problem::from(Rejection::clone(otherwise)).code,
            Rejection::Revoked => Code::Revoked,
            Rejection::Protected(_) | Rejection::StaysProtected(_) => Code::Protected,
            Rejection::ReadOnly => Code::ReadOnly,
            Rejection::Damaged | Rejection::NamesDamaged => Code::Damaged,
        };
        let maybe_saved_before =
            matches!(rejection, Rejection::InDoubt(_) | Rejection::EditLost | Rejection::MaybeWrittenOff);
        let detail = match &rejection {
            // The words for these three would deny that anything was saved.
            Rejection::InDoubt(why) if !matches!(code, Code::NoSuchEdit | Code::RunEnded | Code::BaseTooOld) => {
                format!("{why}; {rejection}")
            }
            _ => rejection.to_string(),
        };
        Problem { maybe_saved_before, ..code.because(detail) }
    }
}

impl From<&DiskError> for Problem {
    fn from(error: &DiskError) -> Problem {
        match error {
            DiskError::Full => Code::DiskFull.because("the disk is full, so nothing can be saved until space is freed"),
            _ => Code::DiskFailed.because(format!("{error}, so nothing can be saved for now")),
        }
    }
}

#[cfg(feature = "axum")]
impl axum::response::IntoResponse for Problem {
    fn into_response(self) -> axum::response::Response {
        use http::header;
        let challenge = (self.code == Code::Unauthorized).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let kind = [(header::CONTENT_TYPE, "application/problem+json")];
        (self.code.status(), challenge, kind, axum::Json(self)).into_response()
    }
}
