//! `cjson.encode`.

use super::settings::settings;
use crate::json_settings::{MAX_DEPTH, Settings, Switch};
use crate::library::support::{Output, array_shape, return_bytes};
use crate::vm::{Raise, Result, Slot, Stack, Value};

pub fn encode(stack: &mut Stack) -> Result<usize> {
    let mut encoder = Encoder { settings: settings(stack)?, output: Output::default() };
    encoder.value(stack, 1, 0)?;
    return_bytes(stack, &encoder.output.0)
}

#[cold]
fn cannot_serialise(value: Value, reason: &str) -> Raise {
    Raise::Message(format!("Cannot serialise {}: {reason}", value.type_name()))
}

struct Encoder {
    settings: Settings,
    output: Output,
}

impl Encoder {
    fn value(&mut self, stack: &mut Stack, slot: Slot, depth: i32) -> Result<()> {
        match stack.get(slot) {
            Value::Nil | Value::Null => self.output.append(stack, b"null"),
            Value::Boolean(value) => self.output.append(stack, if value { b"true" } else { b"false" }),
            Value::Number(number) => self.number(stack, number),
            Value::String(text) => self.string(stack, text),
            Value::Table => self.table(stack, slot, depth + 1),
            Value::Function => Err(cannot_serialise(Value::Function, "type not supported")),
        }
    }

    fn number(&mut self, stack: &Stack, number: f64) -> Result<()> {
        match self.settings.encode_invalid_numbers {
            Switch::Off if !number.is_finite() => {
                Err(cannot_serialise(Value::Number(number), "must not be NaN or Inf"))
            }
            Switch::Null if !number.is_finite() => self.output.append(stack, b"null"),
            _ if number.is_nan() => self.output.append(stack, b"nan"),
            _ => self.output.append_number(stack, number, self.settings.precision as usize),
        }
    }

    fn string(&mut self, stack: &Stack, mut text: &[u8]) -> Result<()> {
        stack.charge(text.len() as u64 / 4)?;
        self.output.0.push(b'"');
        while let Some(plain) =
            text.iter().position(|byte| matches!(byte, ..0x20 | b'"' | b'\\' | b'/' | 0x7f))
        {
            self.output.append(stack, &text[..plain])?;
            let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
            let escape: &[u8] = match text[plain] {
                8 => b"\\b",
                b'\t' => b"\\t",
                b'\n' => b"\\n",
                12 => b"\\f",
                b'\r' => b"\\r",
                byte @ (b'"' | b'\\' | b'/') => &[b'\\', byte],
                byte => &[b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)],
            };
            self.output.append(stack, escape)?;
            text = &text[plain + 1..];
        }
        self.output.append(stack, text)?;
        self.output.0.push(b'"');
        Ok(())
    }

    fn table(&mut self, stack: &mut Stack, table: Slot, depth: i32) -> Result<()> {
        if depth > self.settings.encode_max_depth.min(MAX_DEPTH) {
            return Err(Raise::Message(format!("Cannot serialise, excessive nesting ({depth})")));
        }
        let Some((count @ 1.., highest)) = array_shape(stack, table)? else {
            return self.object(stack, table, depth);
        };
        let Settings { sparse_ratio, sparse_safe, sparse_as_object, .. } = self.settings;
        if sparse_ratio > 0 && highest > count.saturating_mul(sparse_ratio).max(sparse_safe) {
            return match sparse_as_object {
                Switch::Off => Err(cannot_serialise(Value::Table, "excessively sparse array")),
                _ => self.object(stack, table, depth),
            };
        }
        for position in 1..=highest {
            self.output.append(stack, if position == 1 { b"[" } else { b"," })?;
            self.value(stack, stack.push_item(table, position), depth)?;
            stack.pop();
        }
        self.output.append(stack, b"]")
    }

    fn object(&mut self, stack: &mut Stack, table: Slot, depth: i32) -> Result<()> {
        self.output.append(stack, b"{")?;
        let mut separator: &[u8] = b"";
        stack.for_each(table, |stack, key, value| {
            self.output.append(stack, std::mem::replace(&mut separator, b","))?;
            match stack.get(key) {
                Value::String(text) => self.string(stack, text)?,
                Value::Number(number) => {
                    self.output.0.push(b'"');
                    self.number(stack, number)?;
                    self.output.0.push(b'"');
                }
                key => return Err(cannot_serialise(key, "table key must be a number or string")),
            }
            self.output.0.push(b':');
            self.value(stack, value, depth).map(|()| true)
        })?;
        self.output.append(stack, b"}")
    }
}
