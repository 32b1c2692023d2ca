//! The tokens under which sockets are registered with a poller.

/// What an event of a poller is about.
#[derive(Clone, Copy)]
pub(crate) enum Token {
    Mailbox,
    Peer(usize),
    Client(usize),
}

impl From<Token> for mio::Token {
    fn from(token: Token) -> Self {
        Self(match token {
            Token::Mailbox => 0,
            Token::Peer(key) => 2 * key + 1,
            Token::Client(key) => 2 * key + 2,
        })
    }
}

impl From<mio::Token> for Token {
    fn from(mio::Token(number): mio::Token) -> Self {
        match number {
            0 => Self::Mailbox,
            _ if number % 2 == 1 => Self::Peer(number / 2),
            _ => Self::Client(number / 2 - 1),
        }
    }
}
