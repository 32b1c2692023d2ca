//! The two calls of etcd's gRPC API that the comparison makes, with just the fields that it uses.
//!
//! They are declared here because the ready-made clients need `protoc` to build.

use bytes::Bytes;
use h2::client::SendRequest;
use prost::Message;
use skein_kestrel::PeerError;
use tokio::net::TcpStream;

/// Large enough that flow control never holds up a reply.
const WINDOW_BYTES: u32 = 16 << 20;
/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;

/// One connection, with any number of calls in flight.
pub struct Channel(SendRequest<Bytes>);

impl Channel {
    pub async fn open(port: u16) -> Result<Self, PeerError> {
        let stream = TcpStream::connect(("127.0.0.1", port)).await?;
        stream.set_nodelay(true)?;
        let mut settings = h2::client::Builder::new();
        settings.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
        let (sender, connection) = settings.handshake(stream).await?;
        tokio::spawn(connection);
        Ok(Self(sender))
    }

    /// One that only reads is linearizable, and does not go through the log.
    pub async fn txn(&self, txn: Txn) -> Result<Outcome, PeerError> {
        self.call("http://etcd/etcdserverpb.KV/Txn", txn).await
    }

    pub async fn leads(&self) -> Result<bool, PeerError> {
        let status: Status = self.call("http://etcd/etcdserverpb.Maintenance/Status", ()).await?;
        Ok(status.header.is_some_and(|header| header.member_id == status.leader))
    }

    async fn call<T: Message + Default>(&self, method: &str, message: impl Message) -> Result<T, PeerError> {
        let mut body = vec![0];
        body.extend(u32::try_from(message.encoded_len())?.to_be_bytes());
        message.encode(&mut body)?;
        let request =
            http::Request::post(method).header("content-type", "application/grpc").header("te", "trailers");
        let (response, mut sending) = self.0.clone().ready().await?.send_request(request.body(())?, false)?;
        sending.send_data(body.into(), true)?;

        let (head, mut receiving) = response.await?.into_parts();
        let mut reply = Vec::new();
        while let Some(chunk) = receiving.data().await.transpose()? {
            receiving.flow_control().release_capacity(chunk.len())?;
            reply.extend_from_slice(&chunk);
        }
        let status = receiving.trailers().await?.unwrap_or(head.headers);
        if status.get("grpc-status").is_none_or(|code| code != "0") || reply.len() < PREFIX_BYTES {
            return Err(format!("etcd answered {status:?}").into());
        }
        Ok(T::decode(Bytes::from(reply).slice(PREFIX_BYTES..))?)
    }
}

#[derive(Message)]
pub struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<Op>,
    #[prost(message, repeated, tag = "3")]
    pub failure: Vec<Op>,
}

impl Txn {
    pub fn of(ops: impl IntoIterator<Item = Op>) -> Self {
        Self { success: ops.into_iter().collect(), ..Self::default() }
    }
}

#[derive(Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "vec", tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
}

impl Compare {
    pub fn unchanged(key: &[u8], revision: i64) -> Self {
        const MOD_REVISION: i32 = 2;
        Self { target: MOD_REVISION, key: key.to_vec(), mod_revision: Some(revision) }
    }
}

#[derive(Message)]
pub struct Op {
    #[prost(message, optional, tag = "1")]
    range: Option<Operands>,
    #[prost(message, optional, tag = "2")]
    put: Option<Operands>,
}

#[derive(Message)]
struct Operands {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    /// The end of a range, or the value of a put.
    #[prost(bytes = "vec", tag = "2")]
    second: Vec<u8>,
}

impl Op {
    pub fn get(key: Vec<u8>) -> Self {
        Self { range: Some(Operands { key, second: Vec::new() }), put: None }
    }

    pub fn get_all() -> Self {
        Self { range: Some(Operands { key: vec![0], second: vec![0] }), put: None }
    }

    pub fn put(key: Vec<u8>, value: impl Into<Vec<u8>>) -> Self {
        Self { range: None, put: Some(Operands { key, second: value.into() }) }
    }
}

#[derive(Message)]
pub struct Outcome {
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    responses: Vec<Response>,
}

impl Outcome {
    /// What each of the reads found.
    pub fn into_ranges(self) -> Vec<Vec<KeyValue>> {
        self.responses.into_iter().filter_map(|response| Some(response.range?.found)).collect()
    }
}

#[derive(Message)]
struct Response {
    #[prost(message, optional, tag = "1")]
    range: Option<Range>,
}

#[derive(Message)]
struct Range {
    #[prost(message, repeated, tag = "2")]
    found: Vec<KeyValue>,
}

#[derive(Message)]
pub struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

#[derive(Message)]
struct Status {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}
