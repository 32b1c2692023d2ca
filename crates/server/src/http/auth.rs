//! What stands before every route of the HTTP port: TLS, and a user's password as Basic authentication.
//!
//! The rule goes by method, so that a new route cannot be left unguarded: any user may look, and only an admin may
//! change anything.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use skein_data::Rights;
use skein_trust::{Keys, Port};
use tokio::net::TcpListener;

use crate::net::preauth::{self, LOGIN_TIMEOUT};

const MAX_HEAD_BYTES: usize = 16 << 10;

const NOT_TLS: &[u8] =
    b"HTTP/1.0 400 Bad Request\r\n\r\nthis node is locked; use https and a user's credentials\n";

/// Serves `router`. Every request has to show its password anew, so a connection never leaves the pre-auth queue.
pub(super) async fn serve(keys: Option<Arc<Keys>>, listener: TcpListener, router: Router) {
    let service = TowerToHyperService::new(router.layer(from_fn_with_state(keys.clone(), admit)));
    let attend = move |tcp| {
        let (keys, service) = (keys.clone(), service.clone());
        async move {
            let stream = preauth::secure(keys.as_deref(), Port::Users, tcp, NOT_TLS).await.ok()?;
            let mut server = http1::Builder::new();
            server.timer(TokioTimer::new()).header_read_timeout(LOGIN_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
            server.serve_connection(TokioIo::new(stream), service).await.ok()
        }
    };
    preauth::serve(listener, attend).await;
}

async fn admit(State(keys): State<Option<Arc<Keys>>>, request: Request, next: Next) -> Response {
    let (headers, changes) = (request.headers(), !request.method().is_safe());
    match keys.as_ref().map_or(Some(Rights::Admin), |keys| authenticate(keys, headers)) {
        None => {
            let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Skein\"")];
            (StatusCode::UNAUTHORIZED, challenge, "give the name and password of a user\n").into_response()
        }
        Some(rights) if changes && rights < Rights::Admin => {
            (StatusCode::FORBIDDEN, "that takes a user with the admin role\n").into_response()
        }
        Some(_) if changes && is_from_another_site(headers) => {
            (StatusCode::FORBIDDEN, "another site's page may not do that\n").into_response()
        }
        Some(_) => next.run(request).await,
    }
}

fn authenticate(keys: &Keys, headers: &HeaderMap) -> Option<Rights> {
    let (scheme, encoded) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let pair = BASE64_STANDARD.decode(encoded).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    let (user, password) = str::from_utf8(&pair).ok()?.split_once(':')?;
    keys.authenticate(user.as_bytes(), password.as_bytes())
}

/// A browser adds the password that it remembers to a form that any page makes it post.
fn is_from_another_site(headers: &HeaderMap) -> bool {
    headers.get(header::ORIGIN).is_some_and(|origin| {
        let host = origin.to_str().ok().and_then(|origin| Some(origin.split_once("://")?.1));
        host.zip(headers.get(header::HOST)).is_none_or(|(host, own)| own != host)
    })
}
