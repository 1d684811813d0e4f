//! The `driftline` program: a peer from [`driftline_node`], with an HTTP API, a page and a command line.
//!
//! [`http`] serves the API and the page from a running node. A [`Client`] calls that API, and the [`cli`] is one such client.

pub mod cli;
pub mod client;
mod demo;
pub mod http;
pub mod local;

pub use client::Client;
