//! A connection that speaks RESP2 or RESP3, and keeps every reply's type as it was on the wire.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use skein_cluster::Address;

use crate::harness::TIMEOUT;

pub type Words = Vec<String>;

pub fn words(line: &str) -> Words {
    line.split(' ').map(str::to_owned).collect()
}

/// A reply, with the character that begins it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Frame {
    Simple(char, String),
    Aggregate(char, Vec<Frame>),
    /// RESP2's string or array of length -1.
    Null(char),
}

impl Frame {
    pub fn error(&self) -> Option<&str> {
        if let Self::Simple('-', text) = self { Some(text) } else { None }
    }

    pub fn is_error(&self, code: &str) -> bool {
        self.error().is_some_and(|text| text.starts_with(code))
    }
}

pub struct Wire(BufReader<TcpStream>);

impl Wire {
    pub fn open(address: &Address, protocol: u8) -> Self {
        let stream = TcpStream::connect(address.to_string()).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut wire = Self(BufReader::new(stream));
        assert_eq!(wire.call(&words(&format!("HELLO {protocol}"))).error(), None);
        wire
    }

    pub fn call(&mut self, command: &Words) -> Frame {
        self.pipeline(std::slice::from_ref(command)).remove(0)
    }

    pub fn pipeline(&mut self, commands: &[Words]) -> Vec<Frame> {
        let mut bytes = Vec::new();
        for command in commands {
            write!(bytes, "*{}\r\n", command.len()).unwrap();
            command.iter().for_each(|word| write!(bytes, "${}\r\n{word}\r\n", word.len()).unwrap());
        }
        self.0.get_mut().write_all(&bytes).unwrap();
        commands.iter().map(|_| self.receive()).collect()
    }

    pub fn receive(&mut self) -> Frame {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        let kind = line.chars().next().expect("the connection is open");
        let rest = line[1..].strip_suffix("\r\n").unwrap();
        match (kind, rest.parse::<usize>()) {
            ('$' | '*', Err(_)) => Frame::Null(kind),
            ('$' | '=', Ok(length)) => {
                let mut bytes = vec![0; length + 2];
                self.0.read_exact(&mut bytes).unwrap();
                let text = str::from_utf8(&bytes[..length]).map(str::to_owned);
                Frame::Simple(kind, text.unwrap_or_else(|_| bytes[..length].escape_ascii().to_string()))
            }
            ('*' | '~' | '>', Ok(length)) => {
                Frame::Aggregate(kind, (0..length).map(|_| self.receive()).collect())
            }
            ('%', Ok(length)) => Frame::Aggregate(kind, (0..2 * length).map(|_| self.receive()).collect()),
            // Only Skein names the unknown command that a script has called.
            ('-', _) => Frame::Simple(kind, rest.replace("from script: 'NONSENSE'", "from script")),
            _ => Frame::Simple(kind, rest.to_owned()),
        }
    }
}
