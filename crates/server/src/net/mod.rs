//! The node's sockets.

pub(crate) mod delay;
mod frame;
pub(crate) mod handshake;
pub(crate) mod lobby;
mod peers;
pub(crate) mod socket;

pub(crate) use peers::{PeerTraffic, Peers};

/// What an event of a poller is about.
#[derive(Clone, Copy)]
pub(crate) enum Token {
    Mailbox,
    Socket(usize),
}

impl From<Token> for mio::Token {
    fn from(token: Token) -> Self {
        Self(match token {
            Token::Mailbox => 0,
            Token::Socket(key) => key + 1,
        })
    }
}

impl From<mio::Token> for Token {
    fn from(mio::Token(number): mio::Token) -> Self {
        number.checked_sub(1).map_or(Self::Mailbox, Self::Socket)
    }
}
