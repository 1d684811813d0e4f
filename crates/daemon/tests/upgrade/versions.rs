//! A peer whose voter has gone over to another wire format. `make upgrade` does the same with the real first release.

use crate::station::{Station, fleet, until};
use driftline::http::fleet::Fleet;
use driftline_node::transport::{FIRST_WIRE_FORMAT, Transport, WIRE_FORMAT};
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

/// Answers handshakes in a stopped peer's place, until the returned function is called.
fn stand_in_for(station: &Station, wire_format: u8) -> impl FnOnce() + use<> {
    let socket = UdpSocket::bind(station.settings.listen).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    let mut transport =
        Transport::new(&station.folder.secret().unwrap(), &station.settings.site, wire_format, 1.0).unwrap();
    let ((stop, stopped), mut buffer) = (mpsc::channel::<()>(), [0; 2048]);
    let thread = thread::spawn(move || {
        while stopped.try_recv() == Err(TryRecvError::Empty) {
            if let Ok((len, from)) = socket.recv_from(&mut buffer) {
                transport.handle_datagram(Instant::now(), from.into(), &buffer[..len]);
            }
            transport.advance(Instant::now());
            while let Some((to, bytes)) = transport.next_datagram() {
                socket.send_to(&bytes, to.remote).unwrap();
            }
        }
    });
    || {
        drop(stop);
        thread.join().unwrap()
    }
}

/// A process that another test is just starting has a copy of every socket, until it runs its program.
fn is_refused(address: SocketAddr) -> bool {
    let probe = UdpSocket::bind((address.ip(), 0)).unwrap();
    probe.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let answer = probe.connect(address).and_then(|()| probe.send(&[0])).and_then(|_| probe.recv(&mut [0]));
    answer.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

async fn apart_and_together_again(theirs: u8, sentence: &str, behind: &str) {
    let [ada, mut bo] = fleet(["ada", "bo"], "one").await;
    until("bo votes", async || {
        let fleet: Fleet = ada.client().get("/v1/fleet").await.ok()?;
        fleet.council.voters.contains(&"bo".into()).then_some(())
    })
    .await;
    bo.stop();
    let end_stand_in = stand_in_for(&bo, theirs);
    ada.reaches("it says who must upgrade", |it| it.problem.as_ref().is_some_and(|it| it.contains(sentence))).await;
    ada.refuses("restore-council --reason impatience --yes", sentence);
    let members = ada.says("members");
    let told = Vec::from_iter(members.lines().filter(|line| line.contains("must upgrade")));
    assert!(matches!(told[..], [line] if line.starts_with(behind)), "{members}");
    ada.append("second", " two").await.unwrap();

    end_stand_in();
    until("the port is free", async || is_refused(bo.settings.listen).then_some(())).await;
    bo.start().await;
    bo.shows("one two").await;
    ada.reaches("all is well", |status| status.problem.is_none() && status.in_contact == 2).await;
    assert!(!ada.says("members").contains("must upgrade"));
}

#[tokio::test]
async fn a_voter_that_is_behind_is_named_and_its_council_is_not_restored() {
    let sentence = "an older version of Driftline runs on bo, so it must be upgraded there";
    apart_and_together_again(FIRST_WIRE_FORMAT, sentence, "bo").await;
}

#[tokio::test]
async fn a_peer_that_is_behind_says_so_and_restores_no_council() {
    let sentence = "a newer version of Driftline runs on bo, so this peer must be upgraded";
    apart_and_together_again(WIRE_FORMAT + 1, sentence, "ada").await;
}
