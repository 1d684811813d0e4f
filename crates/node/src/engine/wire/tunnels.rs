//! The TCP side of tunnels. Each is a task, which moves datagrams with a length in front through TLS.
//!
//! The transport decides when one opens and closes, and how many strangers may have.

use super::proxy::Proxy;
use super::socket::{bind, in_words};
use crate::folder::Settings;
use crate::transport::{HTTPS_PORT, Outcome, Secret, Tls, TunnelId, TunnelOrder, WIRE_FORMAT};
use anyhow::{Context, Result};
use driftline_protocol::identity::Key;
use rustls::pki_types::ServerName;
use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// Long enough for a full modem. Any longer, and the kernel's SYNs would be too far apart to notice a link's return.
const CONNECT_PATIENCE: Duration = Duration::from_secs(34);
/// Fits a path of 576 bytes that sends no ICMP, where no QUIC handshake would. What the listener asks for binds both ends.
#[cfg(unix)]
const SEGMENT_BYTES: u32 = 536;
/// At port 443, which is for proxies: through one, such small segments make a paste three times as slow. Fits 1,280 bytes.
#[cfg(unix)]
const HTTPS_SEGMENT_BYTES: u32 = 1200;
const MAX_DATAGRAM_BYTES: usize = 2048;
const MAX_WAITING_REPORTS: usize = 256;
/// What waits here or in the kernel can no longer be overtaken by something newer, so little may.
const MAX_WAITING_DATAGRAMS: usize = 128;
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 << 10;
/// After `accept` has failed, as when the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);

pub enum Report {
    Incoming(TcpStream, IpAddr),
    Open(TunnelId),
    Datagram(TunnelId, Vec<u8>),
    Ended(TunnelId, Outcome),
}

pub struct Tunnels {
    tls: Tls,
    acceptor: TlsAcceptor,
    proxy: Arc<Proxy>,
    /// A task that is dropped, and not aborted, still sends what it was given.
    open: HashMap<TunnelId, (mpsc::Sender<Vec<u8>>, AbortHandle)>,
    reporter: mpsc::Sender<Report>,
    reports: mpsc::Receiver<Report>,
    /// The one that ended a wait.
    first_report: Option<Report>,
    _listeners: JoinSet<()>,
}

impl Tunnels {
    /// Listens at the UDP socket's address, if that is free for TCP, and at port 443 if the settings say so.
    pub fn open(secret: &Secret, settings: &Settings, address: SocketAddr) -> Result<Tunnels> {
        let (tls, (reporter, reports)) = (Tls::new(secret, WIRE_FORMAT)?, mpsc::channel(MAX_WAITING_REPORTS));
        let mut listeners = JoinSet::new();
        match listen(address) {
            Ok(listener) => _ = listeners.spawn(accept(listener, reporter.clone())),
            Err(error) => tracing::info!(%address, %error, "cannot listen on TCP, so others need UDP to get here"),
        }
        if settings.listen_on_443 && address.port() != HTTPS_PORT {
            let listener = listen((address.ip(), HTTPS_PORT).into())
                .context("cannot listen on TCP port 443; allow that, or turn `listen_on_443` off in config.toml")?;
            listeners.spawn(accept(listener, reporter.clone()));
        }
        Ok(Tunnels {
            acceptor: Arc::new(tls.tunnel_server()?).into(),
            tls,
            proxy: Arc::new(Proxy::new(settings)),
            open: HashMap::new(),
            reporter,
            reports,
            first_report: None,
            _listeners: listeners,
        })
    }

    pub async fn readable(&mut self) {
        if self.first_report.is_none() {
            self.first_report = self.reports.recv().await;
        }
    }

    pub fn next_report(&mut self) -> Option<Report> {
        self.first_report.take().or_else(|| self.reports.try_recv().ok())
    }

    pub fn is_open(&self, id: TunnelId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn send(&self, id: TunnelId, datagram: Vec<u8>) -> io::Result<()> {
        let sent = self.open.get(&id).and_then(|(datagrams, _)| datagrams.try_send(datagram).ok());
        sent.ok_or(io::ErrorKind::WouldBlock.into())
    }

    pub fn obey(&mut self, order: TunnelOrder) {
        match order {
            TunnelOrder::Open(id, key, address) => {
                self.spawn(id, dial(self.tls.clone(), self.proxy.clone(), key, address))
            }
            TunnelOrder::Close(id) => self.open.remove(&id).into_iter().for_each(|(_, task)| task.abort()),
        }
    }

    /// Takes up one that another host has opened.
    pub fn serve(&mut self, id: TunnelId, stream: TcpStream) {
        let handshake = self.acceptor.accept(tuned(stream));
        self.spawn(id, async { handshake.await.map(TlsStream::from).map_err(|error| failure(&error)) });
    }

    fn spawn(
        &mut self,
        id: TunnelId,
        opening: impl Future<Output = Result<TlsStream<TcpStream>, Outcome>> + Send + 'static,
    ) {
        let (reporter, (sender, datagrams)) = (self.reporter.clone(), mpsc::channel(MAX_WAITING_DATAGRAMS));
        let task = tokio::spawn(async move {
            let outcome = match opening.await {
                Ok(stream) => {
                    carry(id, stream, datagrams, &reporter).await.map_or_else(|it| failure(&it), |()| Outcome::NoAnswer)
                }
                Err(outcome) => outcome,
            };
            let _ = reporter.send(Report::Ended(id, outcome)).await;
        });
        self.open.insert(id, (sender, task.abort_handle()));
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bind(address, socket2::Type::STREAM)?;
    #[cfg(unix)]
    socket.set_tcp_mss(if address.port() == HTTPS_PORT { HTTPS_SEGMENT_BYTES } else { SEGMENT_BYTES })?;
    socket.listen(128)?;
    TcpListener::from_std(socket.into())
}

async fn accept(listener: TcpListener, reporter: mpsc::Sender<Report>) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) => _ = reporter.send(Report::Incoming(stream, from.ip())).await,
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn dial(tls: Tls, proxy: Arc<Proxy>, key: Key, address: String) -> Result<TlsStream<TcpStream>, Outcome> {
    let connected = tokio::time::timeout(CONNECT_PATIENCE, proxy.connect(&address)).await;
    let stream = tuned(connected.map_err(|_| Outcome::NoAnswer)??);
    let config = tls.tunnel_client(key).map_err(|error| Outcome::Failed(error.to_string()))?;
    // TLS names hosts, and never addresses.
    let host = address.rsplit_once(':').and_then(|(host, _)| ServerName::try_from(host.to_owned()).ok());
    let host = host.unwrap_or(IpAddr::from(Ipv4Addr::UNSPECIFIED).into());
    let handshake = TlsConnector::from(Arc::new(config)).connect(host, stream);
    handshake.await.map(TlsStream::from).map_err(|error| failure(&error))
}

fn tuned(stream: TcpStream) -> TcpStream {
    let _ = stream.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    stream
}

/// Until either end closes it.
async fn carry(
    id: TunnelId,
    stream: TlsStream<TcpStream>,
    mut datagrams: mpsc::Receiver<Vec<u8>>,
    reporter: &mpsc::Sender<Report>,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let read = async {
        let mut report = Report::Open(id);
        while reporter.send(report).await.is_ok() {
            let len = Some(reader.read_u16().await?.into()).filter(|len| *len <= MAX_DATAGRAM_BYTES);
            let mut datagram = vec![0; len.ok_or(io::ErrorKind::InvalidData)?];
            reader.read_exact(&mut datagram).await?;
            report = Report::Datagram(id, datagram);
        }
        Ok(())
    };
    let write = async {
        let mut batch = Vec::new();
        while datagrams.recv_many(&mut batch, 8).await > 0 {
            let frames =
                batch.drain(..).flat_map(|datagram| [(datagram.len() as u16).to_be_bytes().to_vec(), datagram]);
            writer.write_all(&frames.collect::<Vec<_>>().concat()).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = write => ended,
        ended = read => ended,
    }
}

fn failure(error: &io::Error) -> Outcome {
    use rustls::CertificateError::ApplicationVerificationFailure as WrongKey;
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(WrongKey)) => Outcome::AnotherPeer,
        Some(_) => {
            Outcome::Failed("something else answers there, such as a web server or a proxy that opens TLS".into())
        }
        None if error.kind() == io::ErrorKind::UnexpectedEof => Outcome::Failed("the other end hung up".into()),
        None => Outcome::Failed(in_words(error)),
    }
}
