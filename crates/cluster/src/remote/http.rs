//! Requests to nodes' HTTP ports, many at once under one deadline.

use std::time::Duration;

use bytes::Bytes;
use hyper::{Method, StatusCode};
use skein_client::HttpConnection;
use skein_config::Address;
use skein_trust::Credentials;
use tokio::time::{Instant, timeout_at};

use crate::Error;

/// Room for the config of the largest cluster.
const MAX_BODY_BYTES: usize = 32 << 20;

/// Sends one request, and returns the body of its successful response.
pub(super) fn call(
    address: &Address,
    credentials: Option<&Credentials>,
    method: Method,
    path: &str,
    timeout: Duration,
) -> Result<Bytes, Error> {
    call_all(vec![address.clone()], credentials, method, path, timeout)?.swap_remove(0)
}

/// Sends the same request to every address, and returns their responses in order, within `timeout`.
pub(super) fn call_all(
    addresses: Vec<Address>,
    credentials: Option<&Credentials>,
    method: Method,
    path: &str,
    timeout: Duration,
) -> Result<Vec<Result<Bytes, Error>>, Error> {
    send_all(addresses, credentials, (method, Bytes::new()), path, timeout)
}

/// As [`call_all`], with a body of JSON, unless that is empty.
pub(super) fn send_all(
    addresses: Vec<Address>,
    credentials: Option<&Credentials>,
    content: (Method, Bytes),
    path: &str,
    timeout: Duration,
) -> Result<Vec<Result<Bytes, Error>>, Error> {
    send_each(addresses.into_iter().map(|address| (address, path)).collect(), credentials, content, timeout)
}

/// As [`send_all`], with a path for each address.
pub(super) fn send_each(
    requests: Vec<(Address, &str)>,
    credentials: Option<&Credentials>,
    content: (Method, Bytes),
    timeout: Duration,
) -> Result<Vec<Result<Bytes, Error>>, Error> {
    let deadline = Instant::now() + timeout;
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let call = |(address, path): (_, &str)| {
            call_until(deadline, address, credentials.cloned(), content.clone(), path.to_owned())
        };
        let calls: Vec<_> = requests.into_iter().map(|request| runtime.spawn(call(request))).collect();
        let responses: std::io::Result<Vec<_>> =
            calls.into_iter().map(|call| runtime.block_on(call).map_err(Into::into)).collect();
        // Dropping the runtime would wait for name lookups, which have no timeout.
        runtime.shutdown_background();
        responses
    };
    // A thread of its own, as the caller may be inside a runtime, and those do not nest.
    std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        .map_err(Error::Runtime)
}

async fn call_until(
    deadline: Instant,
    address: Address,
    credentials: Option<Credentials>,
    content: (Method, Bytes),
    path: String,
) -> Result<Bytes, Error> {
    match timeout_at(deadline, exchange(&address, credentials, content, &path)).await {
        Ok(Ok((status, body))) if status.is_success() => Ok(body),
        Ok(Ok((StatusCode::SERVICE_UNAVAILABLE, body))) => {
            Err(Error::Unavailable { address, reason: String::from_utf8_lossy(&body).trim().to_owned() })
        }
        Ok(Ok((status, body))) => {
            let reason = format!("{} ({status})", String::from_utf8_lossy(&body).trim());
            Err(Error::Refused { address, reason })
        }
        Ok(Err(cause)) => Err(Error::Unreachable { address, cause: cause.to_string() }),
        Err(_) => Err(Error::Unreachable { address, cause: "timed out".to_owned() }),
    }
}

async fn exchange(
    address: &Address,
    credentials: Option<Credentials>,
    (method, json): (Method, Bytes),
    path: &str,
) -> std::io::Result<(StatusCode, Bytes)> {
    let connection = HttpConnection::open(&address.to_string(), credentials.as_ref()).await?;
    connection.with_content_type("application/json").call(method, path, json, MAX_BODY_BYTES).await
}
