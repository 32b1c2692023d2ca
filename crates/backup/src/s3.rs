//! Reaching a bucket of S3, or of any store with its API. No address is ever contacted but the endpoint that the user names.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect};
use hyper_util::rt::TokioExecutor;
use object_store::aws::AmazonS3Builder;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpService,
};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// For how long a request is repeated.
const RETRY_FOR: Duration = Duration::from_secs(180);

/// The library would otherwise assume Amazon's address, and ask the network for credentials. So both must be given.
pub(crate) fn bucket(
    location: &str,
    variable: impl Fn(&str) -> Option<String>,
) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_name = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    ensure!(!bucket.is_empty() && bucket.chars().all(is_name), "write it as s3://BUCKET/PREFIX");
    let variable =
        |name| variable(name).map(|value| value.trim().to_owned()).filter(|value| !value.is_empty());
    let needed = |name| variable(name).with_context(|| format!("set {name}"));
    let endpoint = variable("AWS_ENDPOINT_URL_S3").or(variable("AWS_ENDPOINT_URL"));
    let is_url = |text: &String| {
        text.parse().is_ok_and(|it: hyper::Uri| matches!(it.scheme_str(), Some("http" | "https")))
    };
    let endpoint = endpoint
        .filter(is_url)
        .context("set AWS_ENDPOINT_URL to the store's address, such as https://s3.eu-west-1.amazonaws.com")?;
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_http_connector(Transport::new()?)
        .with_retry(RetryConfig { max_retries: 100, retry_timeout: RETRY_FOR, ..RetryConfig::default() })
        .with_endpoint(endpoint)
        .with_access_key_id(needed("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(needed("AWS_SECRET_ACCESS_KEY")?);
    if let Some(region) = variable("AWS_REGION").or(variable("AWS_DEFAULT_REGION")) {
        builder = builder.with_region(region);
    }
    if let Some(token) = variable("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}

/// The library's own transport would bring in a second HTTP client.
#[derive(Clone, Debug)]
struct Transport {
    client: Client<HttpsConnector<connect::HttpConnector>, HttpRequestBody>,
    /// Until then a failure is not retried, so that a wrong address shows at once.
    has_answered: Arc<AtomicBool>,
}

impl Transport {
    fn new() -> Result<Self> {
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
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).build(connector),
            has_answered: Arc::default(),
        })
    }

    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse> {
        let (head, body) = self.client.request(request).await?.into_parts();
        self.has_answered.store(true, Relaxed);
        let body = body.collect().await?.to_bytes();
        // S3 answers an upload that stalls with a 400, which the library would take to be final.
        let has_stalled =
            head.status == 400 && String::from_utf8_lossy(&body).contains("<Code>RequestTimeout</Code>");
        ensure!(!has_stalled, "the store has waited too long for the request");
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
        let response = async { tokio::time::timeout(REQUEST_TIMEOUT, self.exchange(request)).await? }.await;
        // Every request of a backup is safe to repeat, even if the first copy arrives last: see `archive`.
        let kind =
            if self.has_answered.load(Relaxed) { HttpErrorKind::Request } else { HttpErrorKind::Unknown };
        response.map_err(|error| HttpError::new_boxed(kind, format!("{error:#}").into()))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use object_store::{ObjectStoreExt, PutPayload};

    use super::*;

    #[tokio::test]
    async fn an_upload_for_which_the_store_has_waited_too_long_is_repeated() -> Result<()> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let endpoint = format!("http://{}", listener.local_addr()?);
        std::thread::spawn(move || {
            for (status, body) in [(400, "<Error><Code>RequestTimeout</Code></Error>"), (200, "")] {
                let (mut client, length) = (listener.accept().unwrap().0, body.len());
                BufReader::new(&client).lines().find(|line| line.as_ref().unwrap().is_empty());
                let headers = format!("ETag: 1\r\nConnection: close\r\nContent-Length: {length}");
                write!(client, "HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}").unwrap();
            }
        });
        let store =
            bucket("bucket", |name| Some(if name.contains("ENDPOINT") { &endpoint } else { "a" }.into()))?;
        store.put(&"name".into(), PutPayload::new()).await?;
        Ok(())
    }

    #[test]
    fn a_bucket_is_not_opened_without_an_endpoint_and_credentials() {
        let all = [
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
            ("AWS_ACCESS_KEY_ID", "a"),
            ("AWS_SECRET_ACCESS_KEY", "b"),
        ];
        let without = |lacking: &str| {
            bucket("bucket/a", |name| {
                all.iter().find(|it| it.0 == name && name != lacking).map(|it| it.1.to_owned())
            })
        };
        assert!(without("").is_ok());
        for (name, _) in all {
            assert!(without(name).unwrap_err().to_string().contains(name));
        }
    }
}
