//! Length-prefixed byte strings, for the handshake and for status queries between nodes.

use std::io::{self, ErrorKind};

use skein_trust::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Room for the successors of the largest cluster.
const MAX_FRAME_BYTES: u32 = 16 << 20;

pub(crate) async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// A length of one byte, and then that many bytes.
pub(super) fn line(bytes: &[u8]) -> Vec<u8> {
    [&[bytes.len() as u8], bytes].concat()
}

pub(super) async fn read_line(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut line = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut line).await?;
    Ok(line)
}

/// A length of four bytes, and then that many bytes.
pub(crate) fn frame(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

pub(crate) async fn read_frame(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let (length, mut bytes) = (stream.read_u32_le().await?, Vec::new());
    stream.take(length.min(MAX_FRAME_BYTES).into()).read_to_end(&mut bytes).await?;
    if bytes.len() == length as usize { Ok(bytes) } else { Err(ErrorKind::UnexpectedEof.into()) }
}
