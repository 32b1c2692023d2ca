//! `cjson.decode`.

use super::settings::settings;
use crate::json_settings::{MAX_DEPTH, Settings, Switch};
use crate::vm::{Raise, Result, Stack, Value};

pub fn decode(stack: &mut Stack) -> Result<usize> {
    let (settings, text) = (settings(stack)?, stack.string_argument(1)?);
    if let [0, _, ..] | [_, 0, ..] = text {
        return Err("JSON parser does not support UTF-16 or UTF-32".into());
    }
    stack.charge(text.len() as u64 / 2)?;
    let mut decoder = Decoder { settings, text, at: 0, token_start: 0, string: Vec::new() };
    let token = decoder.token(stack)?;
    decoder.value(stack, token, 0)?;
    decoder.expect(stack, Token::End, "the end")?;
    Ok(1)
}

#[derive(Clone, Copy, PartialEq)]
enum Token {
    Punctuation(u8),
    /// Its text is in the decoder.
    String,
    Scalar(Value<'static>),
    End,
    Invalid(&'static str),
}

impl Token {
    /// What cjson's errors call it.
    fn name(self) -> &'static str {
        match self {
            Self::Punctuation(b'{') => "T_OBJ_BEGIN",
            Self::Punctuation(b'}') => "T_OBJ_END",
            Self::Punctuation(b'[') => "T_ARR_BEGIN",
            Self::Punctuation(b']') => "T_ARR_END",
            Self::Punctuation(b':') => "T_COLON",
            Self::Punctuation(_) => "T_COMMA",
            Self::String => "T_STRING",
            Self::Scalar(Value::Number(_)) => "T_NUMBER",
            Self::Scalar(Value::Boolean(_)) => "T_BOOLEAN",
            Self::Scalar(_) => "T_NULL",
            Self::End => "T_END",
            Self::Invalid(problem) => problem,
        }
    }
}

struct Decoder<'a> {
    settings: Settings,
    text: &'a [u8],
    at: usize,
    /// Where the last token starts, or where its fault is.
    token_start: usize,
    string: Vec<u8>,
}

impl Decoder<'_> {
    #[cold]
    fn unexpected(&self, found: Token, expected: &str) -> Raise {
        Raise::Message(format!(
            "Expected {expected} but found {} at character {}",
            found.name(),
            self.token_start + 1
        ))
    }

    fn expect(&mut self, stack: &Stack, expected: Token, name: &str) -> Result<()> {
        let token = self.token(stack)?;
        if token == expected { Ok(()) } else { Err(self.unexpected(token, name)) }
    }

    /// Pushes the value that starts with `token`.
    fn value(&mut self, stack: &mut Stack, token: Token, depth: i32) -> Result<()> {
        match token {
            Token::String => stack.push_bytes(&self.string),
            Token::Scalar(value) => stack.push_value(value),
            Token::Punctuation(b'{') => self.table(stack, b'}', depth + 1),
            Token::Punctuation(b'[') => self.table(stack, b']', depth + 1),
            _ => Err(self.unexpected(token, "value")),
        }
    }

    fn table(&mut self, stack: &mut Stack, close: u8, depth: i32) -> Result<()> {
        if depth > self.settings.decode_max_depth.min(MAX_DEPTH) {
            let at = self.at;
            return Err(Raise::Message(format!(
                "Found too many nested data structures ({depth}) at character {at}"
            )));
        }
        stack.reserve(3)?;
        let (table, is_object) = (stack.push_table(0, 0)?, close == b'}');
        let mut token = self.token(stack)?;
        if token == Token::Punctuation(close) {
            return Ok(());
        }
        for position in 1.. {
            if !is_object {
                stack.push_number(f64::from(position));
            } else if token == Token::String {
                stack.push_bytes(&self.string)?;
                self.expect(stack, Token::Punctuation(b':'), "colon")?;
                token = self.token(stack)?;
            } else {
                return Err(self.unexpected(token, "object key string"));
            }
            self.value(stack, token, depth)?;
            stack.set(table)?;
            match self.token(stack)? {
                Token::Punctuation(b',') => token = self.token(stack)?,
                Token::Punctuation(byte) if byte == close => break,
                other if is_object => return Err(self.unexpected(other, "comma or object end")),
                other => return Err(self.unexpected(other, "comma or array end")),
            }
        }
        Ok(())
    }

    /// The byte at the current position. As in C, the end reads as zero and a zero is the end.
    fn peek(&self) -> u8 {
        self.text.get(self.at).copied().unwrap_or(0)
    }

    fn token(&mut self, stack: &Stack) -> Result<Token> {
        stack.charge(3)?;
        while matches!(self.peek(), b' ' | b'\t' | b'\n' | b'\r') {
            self.at += 1;
        }
        self.token_start = self.at;
        let is_lenient = self.settings.decode_invalid_numbers != Switch::Off;
        let rest = &self.text[self.at..];
        let (token, length) = match rest {
            [] | [0, ..] => (Token::End, 0),
            [byte @ (b'{' | b'}' | b'[' | b']' | b':' | b','), ..] => (Token::Punctuation(*byte), 1),
            [b'"', ..] => (
                self.string()
                    .inspect_err(|_| self.token_start = self.at)
                    .map_or_else(Token::Invalid, |()| Token::String),
                0,
            ),
            _ if rest.starts_with(b"true") => (Token::Scalar(Value::Boolean(true)), 4),
            _ if rest.starts_with(b"false") => (Token::Scalar(Value::Boolean(false)), 5),
            _ if rest.starts_with(b"null") => (Token::Scalar(Value::Null), 4),
            [b'-' | b'0'..=b'9', ..] if !is_lenient && is_outside_json(rest) => {
                (Token::Invalid("invalid number"), 0)
            }
            [first, ..] if matches!(first, b'-' | b'0'..=b'9') || (is_lenient && is_outside_json(rest)) => {
                stack.charge(5)?;
                let number =
                    parse_number(rest).map(|(number, length)| (Token::Scalar(Value::Number(number)), length));
                number.unwrap_or((Token::Invalid("invalid number"), 0))
            }
            _ => (Token::Invalid("invalid token"), 0),
        };
        self.at += length;
        Ok(token)
    }

    fn string(&mut self) -> Result<(), &'static str> {
        self.string.clear();
        self.at += 1;
        loop {
            let rest = &self.text[self.at..];
            let plain = memchr::memchr3(b'"', b'\\', 0, rest).unwrap_or(rest.len());
            self.string.extend_from_slice(&rest[..plain]);
            self.at += plain;
            let byte = match rest[plain..] {
                [b'"', ..] => break,
                [b'\\', b'u', ..] => {
                    let (character, length) =
                        unicode_escape(&rest[plain..]).ok_or("invalid unicode escape code")?;
                    self.string.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
                    self.at += length;
                    continue;
                }
                [b'\\', byte @ (b'"' | b'\\' | b'/'), ..] => byte,
                [b'\\', b'b', ..] => 8,
                [b'\\', b't', ..] => b'\t',
                [b'\\', b'n', ..] => b'\n',
                [b'\\', b'f', ..] => 12,
                [b'\\', b'r', ..] => b'\r',
                [b'\\', ..] => return Err("invalid escape code"),
                _ => return Err("unexpected end of string"),
            };
            self.string.push(byte);
            self.at += 2;
        }
        self.at += 1;
        Ok(())
    }
}

/// The character of the `\uXXXX` or the pair of them that `text` starts with, and their length.
fn unicode_escape(text: &[u8]) -> Option<(char, usize)> {
    let units = text.chunks_exact(6).take(2).map_while(|escape| {
        let digits = escape.strip_prefix(b"\\u")?;
        digits.iter().try_fold(0, |unit, &digit| Some(unit << 4 | char::from(digit).to_digit(16)? as u16))
    });
    let character = char::decode_utf16(units).next()?.ok()?;
    Some((character, 6 * character.len_utf16()))
}

fn starts_with_word(text: &[u8], word: &str) -> bool {
    text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word.as_bytes()))
}

/// Whether `text` starts with a kind of number that `strtod` reads and JSON forbids.
fn is_outside_json(text: &[u8]) -> bool {
    let unsigned = text.strip_prefix(b"-").unwrap_or(text);
    text.starts_with(b"+")
        || matches!(unsigned, [b'0', b'x' | b'X' | b'0'..=b'9', ..])
        || starts_with_word(unsigned, "inf")
        || starts_with_word(unsigned, "nan")
}

/// The number that `text` starts with and its length, as `strtod` reads it.
fn parse_number(text: &[u8]) -> Option<(f64, usize)> {
    let is_at = |at: usize, bytes: &[u8]| text.get(at).is_some_and(|byte| bytes.contains(byte));
    let skip_digits = |at: usize, radix| {
        at + text.iter().skip(at).take_while(|&&byte| char::from(byte).is_digit(radix)).count()
    };
    // Where the integer part, the fraction and the exponent end.
    let scan = |start, radix, exponent_marks: &[u8]| {
        let point = skip_digits(start, radix);
        let mark = if is_at(point, b".") { skip_digits(point + 1, radix) } else { point };
        let digits = mark + 1 + usize::from(is_at(mark + 1, b"+-"));
        let has_exponent = is_at(mark, exponent_marks) && is_at(digits, b"0123456789");
        (point, mark, if has_exponent { skip_digits(digits, 10) } else { mark })
    };
    let parse = |part: &[u8]| str::from_utf8(part).ok()?.parse::<f64>().ok();
    let start = usize::from(is_at(0, b"+-"));
    if starts_with_word(&text[start..], "0x") {
        let (point, mark, end) = scan(start + 2, 16, b"pP");
        let digits = text[start + 2..mark].iter().filter_map(|&digit| char::from(digit).to_digit(16));
        if let Some(mantissa) = digits.map(f64::from).reduce(|sum, digit| sum * 16.0 + digit) {
            let exponent = text.get(mark + 1..end).and_then(parse).unwrap_or(0.0);
            let number = mantissa * (exponent - 4.0 * mark.saturating_sub(point + 1) as f64).exp2();
            return Some((if is_at(0, b"-") { -number } else { number }, end));
        }
    }
    let word = ["infinity", "inf", "nan"].into_iter().find(|word| starts_with_word(&text[start..], word));
    let end = word.map_or_else(|| scan(start, 10, b"eE").2, |word| start + word.len());
    let number = parse(&text[..end])?;
    // C allows a payload, as in `nan(1)`.
    let payload = text.iter().skip(end + 1).take_while(|&&byte| byte.is_ascii_alphanumeric() || byte == b'_');
    let close = (number.is_nan() && is_at(end, b"(")).then(|| end + 1 + payload.count());
    Some((number, close.filter(|&close| is_at(close, b")")).map_or(end, |close| close + 1)))
}
