//! How many bytes a link may spend on being [in step](super::fanout) with others.

use super::batcher::Batcher;
use super::outgoing::Outgoing;

/// In the long run, a thin link carries at least so many bytes of news for each byte of echoes, and a fast one so many.
const NEWS_PER_ECHO: [usize; 2] = [15, 5];
/// Bytes count this many times less on a fast link. It restarts for a smaller saving and more often, and takes longer runs of echoes.
pub const FAST_DISCOUNT: usize = 16;

/// How much news it would take to make up for the echoes that a link has carried, or would have if it were in step.
#[derive(Default)]
pub struct EchoDebt {
    bytes: usize,
}

impl EchoDebt {
    pub fn note(&mut self, change: &Outgoing, is_echo: bool, batcher: &Batcher) {
        self.bytes = match is_echo {
            true => self.bytes.saturating_add(news_per_echo(batcher) * change.coded_bytes()),
            false => self.bytes.saturating_sub(change.coded_bytes()),
        };
    }

    /// Whether it comes to less than so many bytes of echoes on a thin link.
    pub fn is_under(&self, bytes: usize, batcher: &Batcher) -> bool {
        self.bytes < bytes * news_per_echo(batcher) * discount(batcher)
    }
}

fn news_per_echo(batcher: &Batcher) -> usize {
    NEWS_PER_ECHO[usize::from(!batcher.is_thin())]
}

pub fn discount(batcher: &Batcher) -> usize {
    if batcher.is_thin() { 1 } else { FAST_DISCOUNT }
}
