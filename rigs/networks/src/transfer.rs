//! Somebody else's mail or download: a TCP connection that sends as fast as CUBIC lets it.

use crate::host::Host;
use crate::world::SHORE;
use anyhow::Result;
use socket2::SockRef;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;

/// It lasts until this is dropped.
pub struct Transfer([TcpStream; 2]);

impl Transfer {
    pub fn download(ship: &Host, shore: &Host) -> Result<Transfer> {
        let [aboard, ashore] = connect(ship, shore)?;
        Transfer::start(ashore, aboard)
    }

    pub fn upload(ship: &Host, shore: &Host) -> Result<Transfer> {
        let [aboard, ashore] = connect(ship, shore)?;
        Transfer::start(aboard, ashore)
    }

    fn start(mut sender: TcpStream, mut receiver: TcpStream) -> Result<Transfer> {
        SockRef::from(&sender).set_tcp_congestion(b"cubic")?;
        let transfer = Transfer([sender.try_clone()?, receiver.try_clone()?]);
        std::thread::spawn(move || io::copy(&mut io::repeat(0), &mut sender));
        std::thread::spawn(move || io::copy(&mut receiver, &mut io::sink()));
        Ok(transfer)
    }
}

fn connect(ship: &Host, shore: &Host) -> Result<[TcpStream; 2]> {
    let listener = shore.inside(|| Ok(TcpListener::bind((SHORE, 0))?))?;
    let aboard = ship.inside(|| Ok(TcpStream::connect_timeout(&listener.local_addr()?, Duration::from_secs(60))?))?;
    Ok([aboard, listener.accept()?.0])
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.0.iter().for_each(|end| _ = end.shutdown(Shutdown::Both));
    }
}
