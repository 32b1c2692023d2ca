//! A healer's output. It runs for months, so it prints a line only when something has changed.

use std::collections::HashMap;
use std::time::SystemTime;

pub struct Notes {
    last: HashMap<String, String>,
    is_log: bool,
}

impl Notes {
    /// A log has times, and goes to standard error.
    pub fn new(is_log: bool) -> Self {
        Self { last: HashMap::new(), is_log }
    }

    pub fn event(&self, text: &str) {
        if self.is_log {
            say_err!("{} {text}\n", humantime::format_rfc3339_seconds(SystemTime::now()));
        } else {
            say!("{text}");
        }
    }

    /// Says how things stand with `subject`. `None` means that all is well.
    pub fn set(&mut self, subject: &str, state: Option<String>) {
        if self.last.get(subject) != state.as_ref() {
            self.event(&format!("{subject}: {}", state.as_deref().unwrap_or("all is well")));
        }
        match state {
            Some(state) => self.last.insert(subject.to_owned(), state),
            None => self.last.remove(subject),
        };
    }
}
