//! TLS and Basic authentication for the HTTP port.
//!
//! Authorization goes by method, so that a new route cannot be left unprotected: any user may `GET`, and only an admin
//! may `POST`. Only the [probes] answer without a password. All that is under [`COPYING`] shows data, and needs a right of its own.
//! A restricted user gets only the routes that are [listed](is_for_restricted) as showing no other user's keys.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use skein_changes::ACCEPTS_PART;
use skein_commands::{Audited, Deed};
use skein_data::{Acl, Permissions, Rights};
use skein_trust::{Keys, Port};
use tokio::net::{TcpListener, TcpStream};

use super::probes;
use crate::net::preauth::{self, LOGIN_TIMEOUT, OTHER_USER, Rejection};

const COPYING: [&str; 2] = ["/changes", "/backup"];

/// Every request has one as an extension. A route that shows keys must leave out those that it does not allow.
#[derive(Clone)]
pub(super) struct Restriction(pub Option<Arc<Acl>>);

/// Tools repeat these requests all the time, and they change nothing that lasts.
const UNAUDITED: [&str; 2] = ["/turn/", "/slots/bytes"];

const MAX_HEAD_BYTES: usize = 16 << 10;

fn explain(why: Rejection) -> Vec<u8> {
    let (status, text) = match why {
        Rejection::NotTls => {
            (StatusCode::BAD_REQUEST, "this node is locked; use https and a user's credentials")
        }
        Rejection::OtherUser => (StatusCode::FORBIDDEN, OTHER_USER),
    };
    format!("HTTP/1.0 {status}\r\n\r\n{text}\n").into()
}

/// Serves `router`. Every request has to show its password anew, so a connection never leaves the pre-auth queue.
pub(crate) async fn serve(keys: Option<Arc<Keys>>, listener: TcpListener, router: Router) {
    let router = router.layer(from_fn_with_state(keys.clone(), admit));
    let attend = move |tcp: TcpStream, _| {
        let (keys, routed, address) =
            (keys.clone(), TowerToHyperService::new(router.clone()), tcp.peer_addr().ok());
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(address);
            routed.call(request)
        });
        async move {
            let stream = preauth::secure(keys.as_deref(), Port::Users, tcp, explain).await.ok()?;
            let mut server = http1::Builder::new();
            server.timer(TokioTimer::new()).header_read_timeout(LOGIN_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
            let Some(keys) = keys else {
                return server.serve_connection(TokioIo::new(stream), service).await.ok();
            };
            // A response can take long, as a feed's or a backup's does, and must end if its user goes.
            let last_login = Mutex::new(None);
            let service = service_fn(|request: Request<Incoming>| {
                let login = request.headers().get(header::AUTHORIZATION);
                *last_login.lock() = login.cloned().zip(authenticate(&keys, login));
                service.call(request)
            });
            let is_stale = |(login, rights): &(HeaderValue, Permissions)| {
                authenticate(&keys, Some(login)).as_ref() != Some(rights)
            };
            tokio::select! {
                served = server.serve_connection(TokioIo::new(stream), service) => served.ok(),
                () = keys.wait_until(|| last_login.lock().as_ref().is_some_and(is_stale)) => None,
            }
        }
    };
    preauth::serve(listener, None, attend).await;
}

async fn admit(State(keys): State<Option<Arc<Keys>>>, mut request: Request, next: Next) -> Response {
    let (headers, changes) = (request.headers(), !request.method().is_safe());
    let copies = COPYING.iter().any(|prefix| request.uri().path().starts_with(prefix));
    let login = headers.get(header::AUTHORIZATION);
    let rights = keys.as_ref().map_or(Some(Rights::Admin.into()), |keys| authenticate(keys, login));
    let is_audited = changes && !copies && !UNAUDITED.iter().any(|it| request.uri().path().starts_with(it));
    let deed = match &rights {
        // A browser asks without a login first.
        None if login.is_some() => Some(Deed::FailedLogin),
        Some(it) if it.role == Rights::Admin && it.acl.is_none() && !is_from_another_site(headers) => {
            is_audited.then_some(Deed::Command)
        }
        _ => is_audited.then_some(Deed::Denied),
    };
    deed.inspect(|&deed| audit(deed, keys.as_deref(), &request));
    match rights {
        // The body is left out, because it names nodes.
        None if probes::is_probe(&request) => next.run(request).await.status().into_response(),
        None => {
            let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Skein\"")];
            (StatusCode::UNAUTHORIZED, challenge, "give the name and password of a user\n").into_response()
        }
        Some(rights) if copies && !rights.role.may_copy() => {
            (StatusCode::FORBIDDEN, "this needs a user with the backup or admin role\n").into_response()
        }
        Some(rights) if changes && !copies && rights.role < Rights::Admin => {
            (StatusCode::FORBIDDEN, "this needs a user with the admin role\n").into_response()
        }
        Some(_) if changes && is_from_another_site(headers) => {
            (StatusCode::FORBIDDEN, "cross-site requests are not allowed\n").into_response()
        }
        Some(rights) if rights.acl.is_some() && !is_for_restricted(&request) => {
            (StatusCode::FORBIDDEN, "this needs a user without restrictions\n").into_response()
        }
        Some(rights) => {
            request.extensions_mut().insert(Restriction(rights.acl));
            next.run(request).await
        }
    }
}

fn is_for_restricted(request: &Request) -> bool {
    match Vec::from_iter(request.uri().path().split('/').skip(1))[..] {
        ["status" | "config" | "metrics"] => true,
        ["changes"]
        | ["changes", _, _, "tick" | "mark" | "read", ..]
        | ["backup", _, "piece" | "time", ..] => request.headers().contains_key(ACCEPTS_PART),
        _ => probes::is_probe(request),
    }
}

/// For a node that trusts its own user on its machine. A browser there also runs the pages of other sites, and such a site
/// can have its name resolved to loopback (DNS rebinding). The browser then names that site in `Host`, which it never omits.
pub(crate) async fn refuse_other_names(request: Request, next: Next) -> Response {
    if request.headers().get_all(header::HOST).iter().all(is_localhost_or_ip) {
        return next.run(request).await;
    }
    (StatusCode::FORBIDDEN, "this node is not locked, so address it as localhost or by its IP address\n")
        .into_response()
}

fn is_localhost_or_ip(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let host = authority.host();
        host.eq_ignore_ascii_case("localhost") || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

fn authenticate(keys: &Keys, login: Option<&HeaderValue>) -> Option<Permissions> {
    let (user, password) = decode(login)?;
    keys.authenticate(user.as_bytes(), password.as_bytes())
}

fn audit(deed: Deed, keys: Option<&Keys>, request: &Request) {
    let name = decode(request.headers().get(header::AUTHORIZATION)).map(|(user, _)| user);
    let user = match keys {
        Some(keys) => name.as_deref().filter(|name| keys.permissions_of(name.as_bytes()).is_some()),
        None => Some("default"),
    };
    let address = request.extensions().get::<Option<SocketAddr>>().copied().flatten();
    let request = &format!("{} {:.200}", request.method(), request.uri().path());
    crate::audit::log(Audited { deed, user, address, request });
}

/// The user and the password.
fn decode(login: Option<&HeaderValue>) -> Option<(String, String)> {
    let (scheme, encoded) = login?.to_str().ok()?.split_once(' ')?;
    let pair = BASE64_STANDARD.decode(encoded).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    let (user, password) = str::from_utf8(&pair).ok()?.split_once(':')?;
    Some((user.to_owned(), password.to_owned()))
}

/// Detects cross-site request forgery: a browser adds its stored password to a form that any page posts.
fn is_from_another_site(headers: &HeaderMap) -> bool {
    headers.get(header::ORIGIN).is_some_and(|origin| {
        let host = origin.to_str().ok().and_then(|origin| Some(origin.split_once("://")?.1));
        host.zip(headers.get(header::HOST)).is_none_or(|(host, own)| own != host)
    })
}
