//! What a change costs on a link, in bytes and in time, without the rest of the protocol around it.

mod traffic;

use crate::heap::Account;
use crate::load::Naming;
use crate::scenario::Scenario;
use crate::trace::Trace;
use anyhow::{Result, ensure};
use driftline_protocol::change::DocId;
use driftline_protocol::codec::{ChangeDecoder, ChangeEncoder, Coding};
use serde::Serialize;
use std::path::Path;
use std::time::{Duration, Instant};
use traffic::Batch;

#[derive(Debug, Serialize)]
pub struct Cost {
    pub traffic: &'static str,
    pub form: &'static str,
    pub changes: usize,
    pub bytes_per_change: f64,
    pub encode_ns: u64,
    pub decode_ns: u64,
    /// What the sending end keeps between batches.
    pub state_bytes: usize,
}

/// `file` is a scenario, if its name ends in `.toml`, or else a trace. Fails unless every change comes back the same.
pub fn measure(file: &Path) -> Result<Vec<Cost>> {
    let is_scenario = file.extension().is_some_and(|extension| extension == "toml");
    let live =
        if is_scenario { traffic::live(&Scenario::read(file)?)? } else { traffic::keystrokes(&Trace::read(file)?)? };
    ensure!(!live.is_empty(), "it has no edits");
    let mut costs = Vec::new();
    for (traffic, batches) in [("live", &live), ("backlog", &traffic::backlog(&live))] {
        costs.extend([cost(traffic, batches, Coding::Plain)?, cost(traffic, batches, Coding::Entropy)?]);
    }
    Ok(costs)
}

fn cost(traffic: &'static str, batches: &[Batch], coding: Coding) -> Result<Cost> {
    let docs = batches.iter().flatten().map(|(doc, _)| doc.0 as usize + 1).max().unwrap_or(0);
    let names: Vec<String> = (0..docs).map(|doc| Naming::default().name(doc)).collect();
    let doc_of = |name: &str| DocId(names.iter().position(|known| known == name).unwrap_or(docs) as u32);
    let (mut state, mut decoded) = (Account::default(), Vec::new());
    let (mut encoder, mut decoder) = (state.charge(|| ChangeEncoder::new(coding)), ChangeDecoder::new(u64::MAX));
    let (mut bytes, mut changes, mut encoding, mut decoding) = (0, 0, Duration::ZERO, Duration::ZERO);
    for batch in batches {
        let start = Instant::now();
        let encoded = state.charge(|| {
            batch.iter().for_each(|(doc, change)| encoder.push(*doc, &names[doc.0 as usize], change));
            encoder.finish()
        });
        let middle = Instant::now();
        decoder.decode(&encoded, doc_of, &mut decoded)?;
        (encoding, decoding) = (encoding + (middle - start), decoding + middle.elapsed());
        ensure!(decoded.drain(..).eq(batch.iter().cloned()), "a batch came back changed");
        (bytes, changes) = (bytes + encoded.len(), changes + batch.len());
        state.hand_over(encoded.capacity());
    }
    Ok(Cost {
        traffic,
        form: if coding == Coding::Entropy { "coded" } else { "plain" },
        changes,
        bytes_per_change: bytes as f64 / changes as f64,
        encode_ns: encoding.as_nanos() as u64 / changes as u64,
        decode_ns: decoding.as_nanos() as u64 / changes as u64,
        state_bytes: state.bytes(),
    })
}
