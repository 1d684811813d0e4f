//! `driftline demo`: a small [`fleet`] of real processes behind emulated satellite links, worked from the [`terminal`]
//! or from the guided page, through the [`control`] API.

mod control;
mod fleet;
mod samples;
mod terminal;

use crate::http::{Limits, serve};
use anyhow::{Context, Result};
use fleet::Fleet;
use std::net::Ipv4Addr;
use std::sync::Arc;
use tokio::net::TcpListener;

const USUAL_PORT: u16 = 7600;

#[derive(clap::Args)]
pub struct Demo {
    /// The guided page's port, or 0 for any [default: 7600 if it is free]
    #[arg(long)]
    port: Option<u16>,
    /// How many times faster than life the clocks and links run, so that cleanup takes seconds
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=100))]
    clock_scale: u32,
    /// Prints only `{url, token}`, once the fleet is up, and reads no commands
    #[arg(long)]
    json: bool,
}

impl Demo {
    /// Runs until `stop`, or until the user quits.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        tokio::select! {
            result = self.show() => result,
            () = stop => Ok(()),
        }
    }

    async fn show(self) -> Result<()> {
        let listen = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let listener = match (listen(self.port.unwrap_or(USUAL_PORT)).await, self.port) {
            (Err(_), None) => listen(0).await?,
            (bound, _) => bound.context("cannot serve the guided page; choose another --port")?,
        };
        let (url, token) =
            (format!("http://{}", listener.local_addr()?), driftline_node::hex(&driftline_node::random::<16>()));
        let (fleet, _processes) = Fleet::start(self.clock_scale.into(), &url).await?;
        let fleet = Arc::new(fleet);
        let serve = serve(listener, control::router(fleet.clone(), &token)?, Limits::USUAL);
        let talk = async {
            if self.json {
                println!("{}", serde_json::json!({"url": url, "token": token}));
                std::future::pending().await
            }
            terminal::talk(&fleet, &format!("{url}/#token={token}")).await
        };
        samples::discard_a_draft(fleet.weather_mast()).await;
        samples::refile(fleet.weather_mast()).await;
        samples::make_a_mistake(fleet.weather_mast()).await;
        tokio::select! {
            () = serve => Ok(()),
            () = samples::report_weather(fleet.weather_mast()) => Ok(()),
            () = talk => Ok(()),
        }
    }
}
