//! Reads tables in order.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use skein_data::Section;

use super::Table;
use super::blocks::BlockList;
use crate::Error;
use crate::compression::Buffer;
use crate::store::encoding::{self, SortPrefix};

const CHUNK_BYTES: usize = if cfg!(test) { 2 << 10 } else { 256 << 10 };

/// An iterator over a sequence of tables. It releases each table once it is past it.
pub(in crate::store) struct Cursor {
    tables: VecDeque<Arc<Table>>,
    section: Section,
    /// The first table's list of blocks, and its next block.
    list: Arc<BlockList>,
    next_block: usize,
    /// Whole blocks, and where they lie in the file.
    chunk: Vec<u8>,
    chunk_span: Range<usize>,
    /// The current block's rows, and among them the current row and the rest.
    rows: Vec<u8>,
    name: Range<usize>,
    value: Range<usize>,
    rest: Range<usize>,
    pub prefix: SortPrefix,
}

impl Table {
    /// The size of all its blocks.
    pub(in crate::store) fn blocks_bytes(&self) -> u64 {
        self.blocks_end.into()
    }

    /// The name of the row that lies about `offset` bytes into its blocks, and by what factor that block is compressed.
    pub(in crate::store) fn row_near(&self, offset: usize) -> Result<(Vec<u8>, f64), Error> {
        let block = self.block_at(offset)?;
        let (span, mut buffer) = (self.span_after_waiting(block)?, Buffer::new());
        let mut packed = vec![0; span.len()];
        self.read_at(&mut packed, span.start as u64)?;
        let mut rest = self.unpack(self.checked(block, &packed)?, &mut buffer)?;
        let (factor, after) = (
            rest.len() as f64 / span.len() as f64,
            rest.len() * (span.end - 1).saturating_sub(offset) / span.len(),
        );
        loop {
            let (name, _) = encoding::take_row(&mut rest)
                .ok_or_else(|| Error::corrupt(&self.file.path, "a row cannot be decoded"))?;
            if rest.len() <= after {
                return Ok((name.to_vec(), factor));
            }
        }
    }
}

impl Cursor {
    /// A cursor at the first row that is not before `from`, if there is one.
    pub fn at(
        mut tables: Vec<Arc<Table>>,
        section: Section,
        from: SortPrefix,
    ) -> Result<Option<Self>, Error> {
        tables.retain(|table| table.metadata.last.prefix >= from);
        let Some(first) = tables.first() else { return Ok(None) };
        first.demand.count_hit();
        let list = first.list()?;
        let blocks = first.seek(section, &list, from)?;
        let first_span = list.span(blocks.clone());
        let mut cursor = Self {
            list,
            next_block: blocks.start,
            tables: tables.into(),
            section,
            chunk: Vec::new(),
            chunk_span: 0..0,
            rows: Vec::new(),
            name: 0..0,
            value: 0..0,
            rest: 0..0,
            prefix: SortPrefix::default(),
        };
        cursor.read_chunk(first_span)?;
        while cursor.advance()? {
            if cursor.prefix >= from {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    pub fn name(&self) -> &[u8] {
        &self.rows[self.name.clone()]
    }

    pub fn value(&self) -> &[u8] {
        &self.rows[self.value.clone()]
    }

    /// Moves to the next row. Returns false if there is none.
    pub fn advance(&mut self) -> Result<bool, Error> {
        if self.rest.is_empty() && !self.enter_next_block()? {
            return Ok(false);
        }
        let mut rest = &self.rows[self.rest.clone()];
        let (name, value) = encoding::take_row(&mut rest)
            .ok_or_else(|| Error::corrupt(&self.tables[0].file.path, "a row cannot be decoded"))?;
        self.prefix = SortPrefix::of(self.section, name);
        // A row ends with its name and then its value.
        self.rest.start = self.rest.end - rest.len();
        self.value = self.rest.start - value.len()..self.rest.start;
        self.name = self.value.start - name.len()..self.value.start;
        Ok(true)
    }

    fn read_chunk(&mut self, span: Range<usize>) -> Result<(), Error> {
        self.chunk.resize(span.len(), 0);
        self.tables[0].read_at(&mut self.chunk, span.start as u64).map(|()| self.chunk_span = span)
    }

    fn enter_next_block(&mut self) -> Result<bool, Error> {
        if self.next_block == self.list.ends.len() {
            self.tables.pop_front();
            let Some(table) = self.tables.front() else { return Ok(false) };
            (self.list, self.next_block, self.chunk_span) = (table.list()?, 0, 0..0);
        }
        let span = self.list.span(self.next_block..self.next_block + 1);
        if span.end > self.chunk_span.end {
            // A short scan takes only a few rows from each run, so chunks begin small.
            let ahead_bytes = CHUNK_BYTES.min(2 * self.chunk.len());
            let past = self.list.ends.partition_point(|&end| end as usize <= span.end + ahead_bytes);
            self.read_chunk(self.list.span(self.next_block..past))?;
        }
        let table = &self.tables[0];
        let start = span.start - self.chunk_span.start;
        let packed = table.checked(self.next_block, &self.chunk[start..start + span.len()])?;
        self.rows.clear();
        self.rows.extend_from_slice(table.unpack(packed, &mut Buffer::new())?);
        self.rest = 0..self.rows.len();
        self.next_block += 1;
        Ok(true)
    }
}
