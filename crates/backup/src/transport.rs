//! The HTTP client for a bucket. A request may take any time, as long as it advances.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect};
use hyper_util::rt::TokioExecutor;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use tokio::sync::Notify;
use tokio::time::sleep;

/// How long a request may stand still.
const PATIENCE: Duration = Duration::from_secs(60);

/// A proxy can take in a whole upload, and pass it on unseen. So each time that a large one seems to stand still, the patience with those doubles.
const MAX_DOUBLINGS: u32 = 3;

/// An upload is sent in pieces of this size, and is large if it has several.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
#[error("the store has cut a listing short, and gives no way to go on; it must support ListObjectsV2")]
struct CutListing;

/// The library's own transport would bring in a second HTTP client.
#[derive(Clone, Debug)]
pub(crate) struct Transport {
    client: Client<HttpsConnector<connect::HttpConnector>, Upload>,
    /// Until then a failure is not retried, so that a wrong address shows at once.
    has_answered: Arc<AtomicBool>,
    patience: Duration,
    doublings: Arc<AtomicU32>,
}

/// A request's body, which tells when the connection has taken more of it.
struct Upload {
    chunks: VecDeque<Bytes>,
    advanced: Arc<Notify>,
}

impl Body for Upload {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.advanced.notify_one();
        Poll::Ready(self.chunks.pop_front().map(|chunk| Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.chunks.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.chunks.iter().map(|chunk| chunk.len() as u64).sum())
    }
}

impl Transport {
    pub fn new() -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let tls = rustls::ClientConfig::builder_with_provider(skein_trust::provider());
        let tls =
            tls.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        let mut tcp = connect::HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls)
            .https_or_http()
            .enable_http1()
            .wrap_connector(tcp);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Ok(Self { client, has_answered: Arc::default(), patience: PATIENCE, doublings: Arc::default() })
    }

    async fn exchange_unless_stalled(&self, request: HttpRequest) -> Result<HttpResponse> {
        let ((head, mut body), advanced) = (request.into_parts(), Arc::new(Notify::new()));
        let mut chunks = VecDeque::new();
        while let Some(frame) = body.frame().await {
            let bytes = frame?.into_data().unwrap_or_default();
            chunks.extend(bytes.chunks(CHUNK_BYTES).map(|chunk| bytes.slice_ref(chunk)));
        }
        let doublings = (chunks.iter().map(Bytes::len).sum::<usize>() > CHUNK_BYTES)
            .then(|| self.doublings.load(Relaxed));
        let patience = self.patience * (1 << doublings.unwrap_or(0));
        let request = hyper::Request::from_parts(head, Upload { chunks, advanced: advanced.clone() });
        let mut exchange = pin!(self.exchange(request, &advanced));
        loop {
            tokio::select! {
                biased;
                response = &mut exchange => return response,
                () = advanced.notified() => {}
                () = sleep(patience) => break,
            }
        }
        self.doublings.fetch_max(doublings.map_or(0, |it| MAX_DOUBLINGS.min(it + 1)), Relaxed);
        bail!("nothing was sent or received for {} s", patience.as_secs())
    }

    async fn exchange(&self, request: hyper::Request<Upload>, advanced: &Notify) -> Result<HttpResponse> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let (head, body) = self.client.request(request).await?.into_parts();
        self.has_answered.store(true, Relaxed);
        advanced.notify_one();
        let body = body.inspect_frame(|_| advanced.notify_one()).collect().await?.to_bytes();
        let says = |text| String::from_utf8_lossy(&body).contains(text);
        // S3 answers an upload that stalls with a 400, which the library would take to be final.
        ensure!(
            head.status != 400 || !says("<Code>RequestTimeout</Code>"),
            "the store has waited too long for the request"
        );
        // The library would take it for whole, and backups of earlier releases have no index to make up for that.
        ensure!(!is_listing || !says("<IsTruncated>true<") || says("<NextContinuationToken>"), CutListing);
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.exchange_unless_stalled(request).await.map_err(|error| {
            // Every request of a backup is safe to repeat, even if the first copy arrives last: see `archive`.
            let may_pass = self.has_answered.load(Relaxed) && !error.is::<CutListing>();
            let kind = if may_pass { HttpErrorKind::Request } else { HttpErrorKind::Unknown };
            HttpError::new_boxed(kind, format!("{error:#}").into())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread;

    use super::*;

    const SHORT_PATIENCE: Duration = Duration::from_secs(2);

    /// Sends so many bytes to a server, which `serves` once it has read the head.
    async fn send(transport: &Transport, bytes: usize, serve: fn(BufReader<TcpStream>)) -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let request =
            hyper::Request::put(format!("http://{}/", listener.local_addr()?)).body(vec![0; bytes].into())?;
        thread::spawn(move || {
            let mut client = BufReader::new(listener.accept().unwrap().0);
            client.by_ref().lines().find(|line| line.as_ref().unwrap().is_empty());
            serve(client);
        });
        transport.exchange_unless_stalled(request).await.map(drop)
    }

    #[tokio::test]
    async fn a_request_may_take_any_time_while_it_advances() -> Result<()> {
        let transport = Transport { patience: SHORT_PATIENCE, ..Transport::new()? };
        // Each way takes longer than the patience. The end of the upload, which the sockets' buffers hide, is read at once.
        let slowly = |mut client: BufReader<TcpStream>| {
            for count in 0..64 {
                client.read_exact(&mut vec![0; 1 << 20]).unwrap();
                thread::sleep(SHORT_PATIENCE / 20 * u32::from(count < 30));
            }
            client.get_mut().write_all(b"HTTP/1.1 200 -\r\nContent-Length: 30\r\n\r\n").unwrap();
            for _ in 0..30 {
                thread::sleep(SHORT_PATIENCE / 20);
                client.get_mut().write_all(b".").unwrap();
            }
        };
        send(&transport, 64 << 20, slowly).await
    }

    #[tokio::test]
    async fn a_request_that_stands_still_ends_and_later_large_ones_get_longer() -> Result<()> {
        let transport = Transport { patience: Duration::from_secs(1), ..Transport::new()? };
        for (bytes, said) in [(1, "for 1 s"), (1 << 20, "for 1 s"), (1 << 20, "for 2 s"), (1, "for 1 s")] {
            let error = send(&transport, bytes, |mut client| _ = client.read_to_end(&mut Vec::new()))
                .await
                .unwrap_err();
            assert!(error.to_string().contains(said), "{error}");
        }
        Ok(())
    }
}
