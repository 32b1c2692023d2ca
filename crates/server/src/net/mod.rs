//! The node's sockets.

mod clients;
mod delay;
mod frame;
pub(crate) mod handshake;
mod peers;
mod socket;

pub(crate) use clients::{ClientTraffic, Clients};
pub(crate) use peers::{PeerTraffic, Peers};

/// What an event of the poller is about.
#[derive(Clone, Copy)]
pub(crate) enum Token {
    Mailbox,
    Client(usize),
    Peer(usize),
}

impl From<Token> for mio::Token {
    fn from(token: Token) -> Self {
        Self(match token {
            Token::Mailbox => 0,
            Token::Client(key) => key << 2 | 1,
            Token::Peer(key) => key << 2 | 2,
        })
    }
}

impl From<mio::Token> for Token {
    fn from(mio::Token(number): mio::Token) -> Self {
        match number & 3 {
            1 => Self::Client(number >> 2),
            2 => Self::Peer(number >> 2),
            _ => Self::Mailbox,
        }
    }
}
