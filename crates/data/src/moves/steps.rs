//! Controls as transactions: what they output and write.

use crate::{
    Control, ControlOp, Due, Key, Op, Output, Part, Rows, Space, Step, Timestamp, TokenWindow, Transaction,
    Write,
};

impl Control {
    /// The transaction that consists of it.
    pub fn request(self) -> Transaction {
        let step = Step { position: 0, key: Key::all(), op: Op::Control(Box::new(self)) };
        Transaction { steps: vec![step], token: None }
    }

    /// What it outputs if it fits.
    pub fn outputs(&self, window: TokenWindow, timestamp: Timestamp) -> Vec<(u32, Output)> {
        match self.action {
            ControlOp::Begin | ControlOp::BeginRuns(_) | ControlOp::Mark(_) => {
                vec![(0, Output::Integer(timestamp.counter as i64))]
            }
            ControlOp::Restore { .. } | ControlOp::Fill(..) | ControlOp::Succession(_) => {
                vec![(0, Output::Integer(timestamp.counter as i64))]
            }
            ControlOp::Load { .. } => vec![(0, Output::Integer(window.now_ms as i64))],
            _ => Vec::new(),
        }
    }

    /// What it writes if it commits. The dates of loaded rows become those of this shard.
    pub(crate) fn writes(&self, window: TokenWindow) -> Vec<Write> {
        if let ControlOp::LastFlush(_, timestamp) = self.action {
            return crate::deletion::records(&[(Key::all(), None)], timestamp, window.period);
        }
        let mut writes = self.rows().map(Rows::unpack).unwrap_or_default();
        let shift_ms = match self.action {
            ControlOp::Load { shift_ms, .. } => shift_ms,
            ControlOp::Fill(..) => window.offset_ms,
            _ => return writes,
        };
        let mut entries = Vec::new();
        for (key, record) in &mut writes {
            let Some(date) = record.as_mut().and_then(|record| record.deadline_ms.as_mut()) else { continue };
            match key.space {
                Space::Token => *date = window.token_clock_ms.max(*date),
                Space::Deletion => *date = window.period,
                _ => {
                    *date = crate::shifted_deadline_ms(*date, shift_ms);
                    let entry = Due { deadline_ms: *date, key: key.clone() }.entry();
                    entries.push((entry, Some(Due::entry_record())));
                }
            }
        }
        writes.append(&mut entries);
        writes
    }
}

impl Part {
    /// The control, if the part is one.
    #[inline]
    pub fn control(&self) -> Option<&Control> {
        if let [Step { op: Op::Control(control), .. }] = &self.steps[..] { Some(control) } else { None }
    }
}
