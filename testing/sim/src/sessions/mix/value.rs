//! Replies, and how closely one must match the model's.
//!
//! A string here has one character for each byte, so that binary values survive.

/// A reply in RESP2.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Value {
    Nil,
    Integer(i64),
    Status(String),
    Error(String),
    Bulk(String),
    Array(Vec<Value>),
}

/// What may differ between a reply and the model's, whose clock stands still and whose dice are its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Leeway {
    None,
    /// The order of an array.
    Order,
    /// Numbers that are not negative, by up to this much.
    Near(i64),
    /// The contents of strings, and numbers.
    Contents,
    /// Everything, as long as it is no error.
    All,
}

#[derive(Clone, Debug)]
pub(super) enum Expected {
    One(Value, Leeway),
    Array(Vec<Expected>),
}

/// A command as a client sends it.
pub(super) fn encode(words: &[impl AsRef<str>]) -> Vec<u8> {
    let bulk = |word: &str| format!("${}\r\n{word}\r\n", word.chars().count());
    let text = format!("*{}\r\n{}", words.len(), String::from_iter(words.iter().map(|it| bulk(it.as_ref()))));
    text.chars().map(|byte| byte as u8).collect()
}

fn text(bytes: &[u8]) -> String {
    bytes.iter().map(|&byte| char::from(byte)).collect()
}

impl Value {
    /// Takes a whole reply off the front of `input`.
    pub fn take(input: &mut &[u8]) -> Self {
        let end = input.windows(2).position(|pair| pair == b"\r\n").expect("the reply is whole");
        let (kind, line) = (input[0], text(&input[1..end]));
        *input = &input[end + 2..];
        match (kind, line.parse::<i64>()) {
            (b'+', _) => Self::Status(line),
            (b':', Ok(number)) => Self::Integer(number),
            (b'$' | b'*', Ok(..0)) => Self::Nil,
            (b'*', Ok(items)) => Self::Array((0..items).map(|_| Self::take(input)).collect()),
            (b'$', Ok(bytes)) => {
                let (value, rest) = input.split_at(bytes as usize);
                *input = &rest[2..];
                Self::Bulk(text(value))
            }
            _ => Self::Error(line),
        }
    }

    pub fn items(&self) -> &[Self] {
        if let Self::Array(items) = self { items } else { &[] }
    }

    pub fn text(&self) -> &str {
        match self {
            Self::Status(text) | Self::Error(text) | Self::Bulk(text) => text,
            Self::Nil | Self::Integer(_) | Self::Array(_) => "",
        }
    }

    /// A missing key counts as 0.
    pub fn number(&self) -> i64 {
        if let Self::Integer(number) = self { *number } else { self.text().parse().unwrap_or(0) }
    }

    pub fn is_error(&self) -> bool {
        matches!(self, Self::Error(_))
    }

    pub fn is_refusal(&self) -> bool {
        self.is_error() && self.text().starts_with("REFUSED")
    }

    fn sorted(&self) -> Self {
        let Self::Array(items) = self else { return self.clone() };
        let mut items = Vec::from_iter(items.iter().map(Self::sorted));
        items.sort();
        Self::Array(items)
    }

    fn is_like(&self, other: &Self, leeway: Leeway) -> bool {
        match (self, other, leeway) {
            // An error is worded by where it happens.
            (Self::Error(_), ..) | (_, Self::Error(_), _) => self.is_error() == other.is_error(),
            (.., Leeway::All) => true,
            (.., Leeway::Order) => self.sorted() == other.sorted(),
            (Self::Array(own), Self::Array(others), _) => {
                own.len() == others.len() && own.iter().zip(others).all(|(own, it)| own.is_like(it, leeway))
            }
            (Self::Integer(own @ 0..), Self::Integer(other @ 0..), Leeway::Near(most)) => {
                (own - other).abs() <= most
            }
            (Self::Integer(_), Self::Integer(_), Leeway::Contents) => true,
            (Self::Bulk(_), Self::Bulk(_), Leeway::Contents) => true,
            _ => self == other,
        }
    }
}

impl Expected {
    pub fn allows(&self, told: &Value) -> bool {
        match (self, told) {
            (Self::One(value, leeway), _) => value.is_like(told, *leeway),
            (Self::Array(own), Value::Array(items)) => {
                own.len() == items.len() && own.iter().zip(items).all(|(own, item)| own.allows(item))
            }
            (Self::Array(_), _) => false,
        }
    }
}
