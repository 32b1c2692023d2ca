//! Collects what the real storage code logs, for a trace.

use std::fmt::Write;
use std::sync::{Arc, Once};

use skein_env::sync::Mutex;
use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::{Interest, set_global_default};
use tracing::{Event, Metadata, Subscriber};

#[derive(Clone, Default)]
pub(super) struct Logs {
    lines: Arc<Mutex<Vec<String>>>,
    is_off: bool,
}

impl Logs {
    /// `tracing` decides once for all threads whether a line is wanted, and may ask only the thread that comes to it first.
    /// A run without a trace would so hide that line from a traced one beside it. This has the question asked each time.
    pub fn share_the_process() {
        static ONCE: Once = Once::new();
        ONCE.call_once(|| drop(set_global_default(Self { is_off: true, ..Self::default() })));
    }

    pub fn take(&self) -> Vec<String> {
        std::mem::take(&mut self.lines.lock())
    }
}

impl Subscriber for Logs {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        !self.is_off && metadata.is_event() && metadata.target() != "skein::stalls"
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = String::from("logs:");
        event.record(&mut |field: &Field, value: &dyn std::fmt::Debug| {
            _ = match field.name() {
                "message" => write!(line, " {value:?}"),
                name => write!(line, " {name}={value:?}"),
            }
        });
        self.lines.lock().push(line);
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        unreachable!("no span is enabled")
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}

#[cfg(test)]
mod tests {
    use super::super::Storage;

    #[test]
    fn a_line_is_collected_although_a_run_without_a_trace_came_to_it_first() {
        let log = || tracing::warn!("a line");
        let mut traced = Storage::new(0);
        traced.collect_logs();
        std::thread::spawn(log).join().unwrap();
        log();
        assert_eq!(traced.logs.as_ref().unwrap().0.take(), ["logs: a line"]);
    }
}
