//! Accepts connections, and bounds how many there are and how long a stranger may keep one.
//!
//! A connection is a stranger's until a request on it has shown the token. However slowly a stranger sends or reads, it
//! has a short while in all, and it gives up its permit to any newcomer. So strangers cannot lock the owner out.

use super::proof::Ends;
use axum::Router;
use axum::http::header;
use axum::response::{IntoResponse, Redirect, Response};
use driftline_node::engine::bind;
use driftline_node::problem::Code;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::sleep;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_http::timeout::TimeoutBody;

/// Accepting fails when the process is out of files, and that takes a moment to pass.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// However fast a flood comes, a newcomer has about so many turns to show its token, unless there are fewer strangers.
const TURNS_FOR_A_NEWCOMER: usize = 8;
/// Connections that wait to be accepted.
const BACKLOG: i32 = 1024;
/// The first byte that a client of TLS sends.
const TLS_HANDSHAKE: u8 = 22;

#[derive(Clone, Copy)]
pub struct Limits {
    /// WebSockets count too.
    connections: usize,
    stranger: Duration,
    /// From one answer to the end of the next request's headers. A client may stall as long in a body, or in reading.
    headers: Duration,
}

impl Limits {
    /// Half of the usual limit on open files. Clients drop an idle connection first, so no request meets it closing.
    pub const USUAL: Limits =
        Limits { connections: 512, stranger: Duration::from_secs(30), headers: Duration::from_secs(600) };

    /// Leaves half of the open files to the disk and the links. `allow` is asked for so many, and says what it grants.
    pub fn within(self, allow: impl FnOnce(usize) -> usize) -> Limits {
        Limits { connections: allow(2 * self.connections) / 2, ..self }
    }

    /// The site's devices have places of their own, so they cannot lock the owner out.
    pub(super) fn for_the_site(self) -> Limits {
        Limits { connections: self.connections / 2, ..self }
    }
}

/// A connection's place among the limited number. Each request carries it, and it is free once nobody holds it.
#[derive(Clone, Default)]
pub struct Permit(Arc<AtomicBool>, CancellationToken);

impl Permit {
    /// A request has shown the token.
    pub fn vouch(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Ends when the connection's [`Door`] is closed.
    pub async fn withdrawal(&self) {
        self.1.cancelled().await
    }
}

/// How one listener's connections begin and end.
#[derive(Clone, Default)]
pub(super) struct Door {
    pub tls: Option<TlsAcceptor>,
    /// Stops the listener, and ends all its connections.
    pub closed: CancellationToken,
}

/// Clients dial `[::]` at 127.0.0.1, which Windows serves only if it is told to.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bind(address, socket2::Type::STREAM)?;
    socket.listen(BACKLOG)?;
    TcpListener::from_std(socket.into())
}

pub async fn serve(listener: TcpListener, router: Router, limits: Limits) {
    serve_through(Door::default(), listener, router, limits).await
}

pub(super) async fn serve_through(door: Door, listener: TcpListener, router: Router, limits: Limits) {
    // Oldest first.
    let mut permits: Vec<(Weak<AtomicBool>, AbortHandle)> = Vec::new();
    let mut evicted = 0;
    loop {
        let Some(accepted) = door.closed.run_until_cancelled(listener.accept()).await else { return };
        let Ok((stream, _)) = accepted else {
            sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        permits.retain(|(permit, _)| permit.strong_count() > 0);
        if permits.len() >= limits.connections {
            let Some(stranger) = permits.iter().position(|(permit, _)| is_a_strangers(permit)) else {
                turn_away(stream);
                continue;
            };
            permits.remove(stranger).1.abort();
            evicted += 1;
            // Lets those sockets close, and newcomers show their tokens. The engine has a turn too, and that can take a
            // commit, so the queue would crawl with one for each stranger.
            if evicted * TURNS_FOR_A_NEWCOMER >= permits.iter().filter(|(permit, _)| is_a_strangers(permit)).count() {
                evicted = 0;
                tokio::task::yield_now().await;
            }
        }
        let permit = Permit(Arc::default(), door.closed.clone());
        permits.push((
            Arc::downgrade(&permit.0),
            tokio::spawn(converse(stream, door.clone(), router.clone(), permit, limits)).abort_handle(),
        ));
    }
}

fn is_a_strangers(permit: &Weak<AtomicBool>) -> bool {
    permit.upgrade().is_none_or(|is_vouched| !is_vouched.load(Ordering::Relaxed))
}

async fn converse(stream: TcpStream, door: Door, router: Router, permit: Permit, limits: Limits) {
    // The keepalive frees the permit of a WebSocket whose other end has vanished.
    let _ = (stream.set_nodelay(true), socket2::SockRef::from(&stream).set_keepalive(true));
    let (router, watched) = (TowerToHyperService::new(router), Arc::downgrade(&permit.0));
    let (Ok(client), Ok(server)) = (stream.peer_addr(), stream.local_addr()) else { return };
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(Ends { client, server });
        request.extensions_mut().insert(permit.clone());
        router.call(request.map(|body| TimeoutBody::new(limits.headers, body)))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(limits.headers);
    let overstays = async {
        sleep(limits.stranger).await;
        if !is_a_strangers(&watched) {
            std::future::pending().await
        }
    };
    let impatient = |stream| {
        let mut stream = TimeoutStream::new(stream);
        stream.set_write_timeout(Some(limits.headers));
        Box::pin(stream)
    };
    let conversation = async {
        let Some(tls) = &door.tls else {
            return drop(http.serve_connection(TokioIo::new(impatient(stream)), service).with_upgrades().await);
        };
        let mut first = [0];
        if stream.peek(&mut first).await.is_ok() && first != [TLS_HANDSHAKE] {
            drop(http.keep_alive(false).serve_connection(TokioIo::new(stream), service_fn(to_https)).await)
        } else if let Ok(stream) = Box::pin(tls.accept(impatient(stream))).await {
            drop(Box::pin(http.serve_connection(TokioIo::new(stream), service).with_upgrades()).await)
        }
    };
    tokio::select! {
        biased;
        () = door.closed.cancelled() => {}
        () = conversation => {}
        () = overstays => {}
    }
}

/// For someone who has typed the address without `https://`.
async fn to_https(request: hyper::Request<hyper::body::Incoming>) -> Result<Response, Infallible> {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or_default();
    let path = request.uri().path_and_query().map(|it| it.as_str()).filter(|it| it.starts_with('/')).unwrap_or("/");
    Ok(Redirect::temporary(&format!("https://{host}{path}")).into_response())
}

/// The answer fits any socket's empty buffer, so this never waits.
fn turn_away(stream: TcpStream) {
    let problem = Code::Busy.because("this peer has too many connections; close some, and ask again");
    let body = serde_json::to_string(&problem).expect("a problem is plain data");
    let head = "HTTP/1.1 503 Service Unavailable\r\ncontent-type: application/problem+json\r\nconnection: close";
    let answer = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let _ = stream.into_std().and_then(|mut stream| stream.write_all(answer.as_bytes()));
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{Extension, routing::get};
    use std::io::Read;
    use std::net::TcpStream;

    const NEVER: Duration = Duration::from_secs(3600);
    const SOON: Duration = Duration::from_millis(200);
    const OWNER: &[u8] = b"GET /owner HTTP/1.1\r\n\r\n";

    fn start(limits: Limits) -> SocketAddr {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        let router = Router::new().route("/owner", get(async |Extension(permit): Extension<Permit>| permit.vouch()));
        let echo = async |Extension(permit): Extension<Permit>, body: axum::body::Body| {
            permit.vouch();
            axum::body::to_bytes(body, 100).await.map(|it| it.repeat(32 << 20)).unwrap_or_default()
        };
        let router = router.route("/echo", get(echo));
        std::thread::spawn(move || runtime.block_on(serve(listener, router, limits)));
        address
    }

    fn send(address: SocketAddr, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        stream.write_all(bytes).unwrap();
        stream
    }

    fn status(stream: &mut TcpStream) -> String {
        let mut answer = [0; 1024];
        let len = stream.read(&mut answer).unwrap();
        String::from_utf8_lossy(&answer[..len]).split(' ').nth(1).unwrap_or("closed").into()
    }

    fn is_closed(mut stream: TcpStream) -> bool {
        stream.read_to_end(&mut Vec::new()).map_or_else(|it| it.kind() == std::io::ErrorKind::ConnectionReset, |_| true)
    }

    #[test]
    fn a_stranger_has_a_short_while_and_the_owner_stays() {
        let address = start(Limits { connections: 8, stranger: 10 * SOON, headers: NEVER });
        let mut owner = send(address, OWNER);
        assert_eq!(status(&mut owner), "200");
        let strangers = [&b""[..], b"GET / HTTP/1.1\r\nhost: ", b"GET / HTTP/1.1\r\n\r\n"].map(|it| send(address, it));
        assert_eq!(strangers.map(is_closed), [true; 3]);
        owner.write_all(OWNER).unwrap();
        assert_eq!(status(&mut owner), "200");
    }

    #[test]
    fn headers_that_never_end_close_the_connection() {
        let address = start(Limits { connections: 8, stranger: NEVER, headers: SOON });
        assert!(is_closed(send(address, &[OWNER, b"GET /owner HTTP/1.1\r\nhost: "].concat())));
    }

    #[test]
    fn a_client_that_stalls_in_a_body_or_stops_reading_loses_its_place() {
        let address = start(Limits { connections: 1, stranger: NEVER, headers: SOON });
        assert!(is_closed(send(address, b"GET /echo HTTP/1.1\r\ncontent-length: 9\r\n\r\nx")));

        let address = start(Limits { connections: 1, stranger: NEVER, headers: SOON });
        let mut stalled = send(address, b"GET /echo HTTP/1.1\r\ncontent-length: 1\r\n\r\nx");
        assert_eq!(status(&mut stalled), "200");
        let is_free = |_| {
            std::thread::sleep(SOON);
            status(&mut send(address, b"")) != "503"
        };
        assert!((0..600).any(is_free));
    }

    #[tokio::test]
    async fn the_owner_does_not_wait_a_turn_for_each_stranger_in_the_queue() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let _strangers = [(); 120].map(|()| send(address, b""));
        let mut owner = send(address, OWNER);
        let limits = Limits { connections: 64, stranger: NEVER, headers: NEVER };
        let (mut server, mut turns) = (Box::pin(serve(listener, Router::new(), limits)), 0);
        let counted = std::future::poll_fn(|context| {
            turns += 1;
            server.as_mut().poll(context)
        });
        tokio::select! {
            () = counted => {}
            answer = tokio::task::spawn_blocking(move || status(&mut owner)) => assert_eq!(answer.unwrap(), "404"),
        }
        assert!(turns < 40, "{turns} turns for 57 evictions");
    }

    #[test]
    fn at_the_limit_strangers_give_way_and_then_newcomers_are_told() {
        let address = start(Limits { connections: 2, stranger: NEVER, headers: NEVER });
        let strangers = [(); 5].map(|()| send(address, b"GET"));
        let [first, _second] = [(); 2].map(|()| {
            let mut owner = send(address, OWNER);
            assert_eq!(status(&mut owner), "200");
            owner
        });
        assert_eq!(strangers.map(is_closed), [true; 5]);
        assert_eq!(status(&mut send(address, b"")), "503");

        first.shutdown(std::net::Shutdown::Write).unwrap();
        assert!(is_closed(first));
        assert_eq!(status(&mut send(address, OWNER)), "200");
    }
}
