//! Conversions between RESP and Lua values, by Redis's rules.

use crate::meter::steps_for_bytes;
use crate::number::{truncate, write_general};
use crate::vm::{Raise, Result, Slot, Stack, Value};

const MAX_REPLY_BYTES: usize = 8 << 20;
/// The limit on nesting, in a script's reply and in the host's.
const MAX_DEPTH: usize = 128;
const MAX_ERROR_BYTES: usize = 4096;

/// `text` as one bounded line.
pub fn error_text(text: &[u8]) -> Vec<u8> {
    one_line(&text[..text.len().min(MAX_ERROR_BYTES)]).collect()
}

/// Replaces line breaks by spaces, and stops at a zero byte as Redis does.
fn one_line(text: &[u8]) -> impl Iterator<Item = u8> {
    text.iter()
        .take_while(|&&byte| byte != 0)
        .map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte })
}

/// Pushes `{[name] = text}`.
#[inline]
pub fn push_tagged(stack: &mut Stack, name: &str, text: &[u8]) -> Result<()> {
    let table = stack.push_table(0, 1)?;
    stack.push_bytes(name.as_bytes())?;
    stack.push_bytes(text)?;
    stack.set(table)
}

/// Pushes the host's `reply` as a Lua value.
pub fn push_reply(stack: &mut Stack, reply: &[u8], resp3: bool) -> Result<()> {
    Reader { rest: reply, resp3 }.push_value(stack, 0)
}

struct Reader<'r> {
    rest: &'r [u8],
    resp3: bool,
}

fn malformed() -> Raise {
    "a command's reply is malformed".into()
}

fn parse<T: std::str::FromStr>(line: &[u8]) -> Result<T> {
    str::from_utf8(line).ok().and_then(|line| line.parse().ok()).ok_or_else(malformed)
}

impl<'r> Reader<'r> {
    /// Takes `length` bytes and the CRLF after them.
    fn take(&mut self, length: usize) -> Result<&'r [u8]> {
        let bytes = self.rest.split_off(..length).ok_or_else(malformed)?;
        self.rest = self.rest.strip_prefix(b"\r\n").ok_or_else(malformed)?;
        Ok(bytes)
    }

    fn push_value(&mut self, stack: &mut Stack, depth: usize) -> Result<()> {
        let end = self.rest.iter().position(|&byte| byte == b'\r').ok_or_else(malformed)?;
        let (&kind, line) = self.take(end)?.split_first().ok_or_else(malformed)?;
        stack.charge(4)?;
        match kind {
            b'+' => push_tagged(stack, "ok", line)?,
            b'-' => push_tagged(stack, "err", line)?,
            b'(' => push_tagged(stack, "big_number", line)?,
            b':' => stack.push_number(parse::<i64>(line)? as f64),
            b'#' => stack.push_boolean(line == b"t"),
            b'_' if self.resp3 => stack.push_nil(),
            b'_' => stack.push_boolean(false),
            b'$' | b'*' if line == b"-1" => stack.push_boolean(false),
            b'$' => stack.push_bytes(self.take(parse(line)?)?)?,
            b'*' => self.push_items(stack, kind, parse(line)?, depth)?,
            _ => self.push_wrapped(stack, kind, line, depth)?,
        }
        Ok(())
    }

    /// Pushes a RESP3 value that becomes a table with one field, which names its type.
    fn push_wrapped(&mut self, stack: &mut Stack, kind: u8, line: &[u8], depth: usize) -> Result<()> {
        let wrapper = stack.push_table(0, 1)?;
        match kind {
            b',' => {
                stack.push_bytes(b"double")?;
                stack.push_number(parse(line)?);
            }
            b'%' | b'~' => {
                stack.push_bytes(if kind == b'%' { b"map" } else { b"set" })?;
                self.push_items(stack, kind, parse(line)?, depth)?;
            }
            b'=' => {
                let (format, text) = self.take(parse(line)?)?.split_at_checked(4).ok_or_else(malformed)?;
                stack.push_bytes(b"verbatim_string")?;
                push_tagged(stack, "string", text)?;
                stack.push_bytes(b"format")?;
                stack.push_bytes(&format[..3])?;
                stack.set(wrapper + 2)?;
            }
            _ => return Err(malformed()),
        }
        stack.set(wrapper)
    }

    fn push_items(&mut self, stack: &mut Stack, kind: u8, count: usize, depth: usize) -> Result<()> {
        if depth == MAX_DEPTH || count > self.rest.len() {
            return Err(malformed());
        }
        stack.reserve(0)?;
        let table = stack.push_table(if kind == b'*' { count } else { 0 }, 0)?;
        for position in 1..=count {
            self.push_value(stack, depth + 1)?;
            match kind {
                b'*' => {
                    stack.set_item(table, position as i32);
                    continue;
                }
                b'%' => self.push_value(stack, depth + 1)?,
                _ => stack.push_boolean(true),
            }
            stack.set(table)?;
        }
        Ok(())
    }
}

/// Appends the value in `slot` to `out` as RESP3.
pub fn write_value(stack: &mut Stack, slot: Slot, out: &mut Vec<u8>) -> Result<()> {
    let resp3 = stack.run_state().resp3;
    let mut writer = Writer { limit: out.len() + MAX_REPLY_BYTES, out, resp3 };
    writer.value(stack, slot, 0)?;
    writer.make_room(stack, 0)
}

struct Writer<'o> {
    out: &'o mut Vec<u8>,
    limit: usize,
    resp3: bool,
}

impl Writer<'_> {
    fn make_room(&self, stack: &Stack, bytes: usize) -> Result<()> {
        if self.out.len() + bytes > self.limit {
            return Err("The script's reply is larger than 8 MiB".into());
        }
        stack.charge(4 + steps_for_bytes(bytes))
    }

    fn header(&mut self, kind: u8, number: impl itoa::Integer) {
        self.out.push(kind);
        self.out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        self.out.extend_from_slice(b"\r\n");
    }

    fn line(&mut self, stack: &Stack, kind: u8, text: &[u8]) -> Result<()> {
        self.make_room(stack, text.len())?;
        stack.charge(steps_for_bytes(text.len()))?;
        self.out.push(kind);
        self.out.extend(one_line(text));
        self.out.extend_from_slice(b"\r\n");
        Ok(())
    }

    fn blob(&mut self, stack: &Stack, kind: u8, prefix: &[u8], bytes: &[u8]) -> Result<()> {
        self.make_room(stack, bytes.len())?;
        self.header(kind, prefix.len() + bytes.len());
        for part in [prefix, bytes, b"\r\n"] {
            self.out.extend_from_slice(part);
        }
        Ok(())
    }

    fn value(&mut self, stack: &mut Stack, slot: Slot, depth: usize) -> Result<()> {
        self.make_room(stack, 0)?;
        match stack.get(slot) {
            Value::String(bytes) => self.blob(stack, b'$', b"", bytes)?,
            Value::Number(number) => self.header(b':', truncate(number)),
            Value::Boolean(value) if self.resp3 => self.line(stack, b'#', if value { b"t" } else { b"f" })?,
            Value::Boolean(true) => self.header(b':', 1),
            Value::Table if depth == MAX_DEPTH => return Err("reached lua stack limit".into()),
            Value::Table => {
                let top = stack.top();
                stack.reserve(4)?;
                if !self.tagged_table(stack, slot, depth)? {
                    self.array(stack, slot, depth)?;
                }
                stack.truncate(top);
            }
            _ => self.out.extend_from_slice(b"_\r\n"),
        }
        Ok(())
    }

    /// Writes a table such as `{ok = 'OK'}`, if it is one.
    fn tagged_table(&mut self, stack: &mut Stack, table: Slot, depth: usize) -> Result<bool> {
        for tag in ["err", "ok", "double", "big_number", "verbatim_string", "map", "set"] {
            stack.push_field(table, tag)?;
            let field = stack.top();
            match (tag, stack.get(field)) {
                ("err", Value::String(text)) => self.line(stack, b'-', &error_text(text))?,
                ("ok", Value::String(text)) => self.line(stack, b'+', text)?,
                ("big_number", Value::String(text)) => self.line(stack, b'(', text)?,
                ("double", Value::Number(number)) => {
                    self.out.push(b',');
                    stack.charge(write_general(
                        self.out,
                        if number.is_nan() { f64::NAN } else { number },
                        17,
                    ))?;
                    self.out.extend_from_slice(b"\r\n");
                }
                ("map" | "set", Value::Table) => self.entries(stack, field, tag == "map", depth)?,
                ("verbatim_string", Value::Table) => {
                    stack.push_field(field, "format")?;
                    stack.push_field(field, "string")?;
                    let (Value::String(format), Value::String(text)) =
                        (stack.get(field + 1), stack.get(field + 2))
                    else {
                        stack.truncate(field - 1);
                        continue;
                    };
                    let prefix: Vec<u8> = one_line(format).chain(*b"   ").take(3).chain([b':']).collect();
                    self.blob(stack, b'=', &prefix, text)?;
                }
                _ => {
                    stack.pop();
                    continue;
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    fn entries(&mut self, stack: &mut Stack, table: Slot, is_map: bool, depth: usize) -> Result<()> {
        let mut count = stack.count_entries(table)?;
        self.header(if is_map { b'%' } else { b'~' }, count);
        stack.for_each(table, |stack, key, value| {
            count -= 1;
            self.value(stack, key, depth + 1)?;
            if is_map {
                self.value(stack, value, depth + 1)?;
            }
            Ok(true)
        })?;
        if count == 0 { Ok(()) } else { Err(changed()) }
    }

    /// Writes the items up to the first nil.
    fn array(&mut self, stack: &mut Stack, table: Slot, depth: usize) -> Result<()> {
        let mut count = 0;
        while stack.get(stack.push_item(table, count + 1)) != Value::Nil {
            stack.pop();
            stack.charge(2)?;
            count += 1;
        }
        stack.pop();
        self.header(b'*', count);
        for position in 1..=count {
            let item = stack.push_item(table, position);
            self.value(stack, item, depth + 1)?;
            stack.pop();
        }
        Ok(())
    }
}

/// The collector can remove entries from a weak table after they were counted.
fn changed() -> Raise {
    "A weak table changed while it was being converted".into()
}
