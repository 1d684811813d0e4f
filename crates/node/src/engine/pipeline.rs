//! One socket's requests on their way to the engine, in the order sent.
//!
//! A watch counts from its reply, and an unwatch from that of the last edit before it. So both take a commit or two, and a
//! later request about the same document must wait for them. One about another document need not.

use super::handle::{Command, Handle};
use super::subscribers::SubscriberId;
use crate::live::LiveRequest;
use std::sync::Arc;
use tokio::sync::oneshot;

/// Each watch keeps a whole text in memory until its reply.
const MOST_UNSETTLED: usize = 4;

/// Passes on one subscriber's requests.
pub struct Pipeline<'a> {
    engine: &'a Handle,
    subscriber: SubscriberId,
    /// The watches and unwatches that may not have taken effect, oldest first. No document is there twice.
    unsettled: Vec<(Arc<str>, oneshot::Receiver<()>)>,
}

impl Pipeline<'_> {
    /// A subscriber must have only one.
    pub fn new(engine: &Handle, subscriber: SubscriberId) -> Pipeline<'_> {
        Pipeline { engine, subscriber, unsettled: Vec::new() }
    }

    /// Whatever comes of it goes to the subscriber's outbox.
    pub async fn send(&mut self, doc: Arc<str>, request: LiveRequest) {
        self.settle(&doc).await;
        let mut done = None;
        if matches!(request, LiveRequest::Watch { .. } | LiveRequest::Unwatch) {
            if self.unsettled.len() == MOST_UNSETTLED {
                let _ = self.unsettled.remove(0).1.await;
            }
            let (sender, receiver) = oneshot::channel();
            self.unsettled.push((doc.clone(), receiver));
            done = Some(sender);
        }
        let _ = self.engine.0.send(Command::Live(self.subscriber, doc, request, done)).await;
    }

    /// Returns once every watch and unwatch of this document has taken effect.
    pub(super) async fn settle(&mut self, doc: &str) {
        if let Some(at) = self.unsettled.iter().position(|(of, _)| **of == *doc) {
            let _ = self.unsettled.remove(at).1.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::outbox::Outbox;
    use super::super::subscribers::Subscribers;
    use super::*;
    use std::task::{Context, Waker};
    use tokio::sync::mpsc;

    #[test]
    fn an_edit_waits_for_an_unwatch_of_its_own_document_and_of_no_other() {
        let (sender, mut commands) = mpsc::channel(8);
        let (engine, subscriber) = (Handle(sender), Subscribers::default().add(Outbox::new().0));
        let append = || LiveRequest::Append { id: "1".into(), run: None, text: "!".into() };
        let mut socket = std::pin::pin!(async {
            let mut pipeline = Pipeline::new(&engine, subscriber);
            pipeline.send("log".into(), LiveRequest::Unwatch).await;
            pipeline.send("menu".into(), append()).await;
            pipeline.send("log".into(), append()).await;
        });
        let mut passed_on = || {
            let _ = socket.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            Vec::from_iter(std::iter::from_fn(|| commands.try_recv().ok()))
        };
        let first = passed_on();
        assert_eq!([first.len(), passed_on().len()], [2, 0]);
        drop(first);
        assert_eq!(passed_on().len(), 1);
    }
}
