//! A connection to a node's HTTP port.

use std::io;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;

use crate::Credentials;
use crate::connection::connect;

/// One connection to one node's HTTP port, with one exchange at a time. After an error, throw it away.
#[derive(Debug)]
pub struct HttpConnection {
    address: String,
    authorization: Option<String>,
    accepts_part: bool,
    content_type: &'static str,
    sender: SendRequest<Full<Bytes>>,
}

impl HttpConnection {
    /// Connects to `address`, as `host:port`. With `credentials` it uses TLS, and shows them with every request.
    pub async fn open(address: &str, credentials: Option<&Credentials>) -> io::Result<Self> {
        let stream = TokioIo::new(connect(address, credentials).await?);
        let (sender, connection) = http1::handshake(stream).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        let basic = |it: &Credentials| {
            format!("Basic {}", BASE64_STANDARD.encode(format!("{}:{}", it.user(), it.password())))
        };
        Ok(Self {
            address: address.to_owned(),
            authorization: credentials.map(basic),
            accepts_part: credentials.is_some_and(|it| !it.needs_all_keys),
            content_type: "application/octet-stream",
            sender,
        })
    }

    /// Says what the bodies of its requests are.
    #[must_use]
    pub fn with_content_type(self, content_type: &'static str) -> Self {
        Self { content_type, ..self }
    }

    /// Sends a request, and returns the status and the body of its response. A body over `most_bytes` is an error.
    pub async fn call(
        &mut self,
        method: Method,
        path: &str,
        body: Bytes,
        most_bytes: usize,
    ) -> io::Result<(StatusCode, Bytes)> {
        let (head, body) = self.send(method, path, body).await?.into_parts();
        let body = Limited::new(body, most_bytes).collect().await.map_err(io::Error::other)?;
        Ok((head.status, body.to_bytes()))
    }

    /// Sends a request, and returns its response as soon as that begins.
    pub async fn send(&mut self, method: Method, path: &str, body: Bytes) -> io::Result<Response<Incoming>> {
        let mut request = Request::builder()
            .method(method)
            .uri(path)
            .header(header::HOST, &self.address)
            .header(header::CONTENT_TYPE, self.content_type);
        if let Some(authorization) = &self.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        if self.accepts_part {
            request = request.header(skein_changes::ACCEPTS_PART, "yes");
        }
        let request = request.body(Full::new(body)).map_err(io::Error::other)?;
        self.sender.ready().await.map_err(io::Error::other)?;
        self.sender.send_request(request).await.map_err(io::Error::other)
    }
}
