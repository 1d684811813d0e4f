//! The `driftline` program: a peer from [`driftline_node`], with an HTTP API, a page and a command line.
//!
//! `http` serves the API and the page from a running node. A [`Client`] calls that API, and the [`cli`] is one such client.
//!
//! To embed a peer, use [`driftline_node`]. This library is for talking to a `driftline` process, or starting one.

#![deny(missing_docs)]

pub mod attachments;
pub mod cli;
pub mod client;
mod demo;
/// Public only so that the tests can take a mirror through its looks.
#[doc(hidden)]
pub mod files;
/// Public only so that the tests and the lab can read its JSON.
#[doc(hidden)]
pub mod http;
pub mod local;
mod mail;
mod platform;

pub use client::Client;
