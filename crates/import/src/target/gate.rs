//! The **gate** of a database: a key that exists while an import writes there, and that each of its transactions requires.
//!
//! An import that is killed leaves transactions in doubt. They have tokens, so a stalled node may have them committed at any later time.
//! Every import therefore deletes the gate when it begins and when it ends. A live import then opens it anew, and a dead one cannot.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use skein_client::{Command, Database, Outcome, Transaction};
use skein_data::Databases;

use super::cluster::Cluster;
use crate::staging::GATE;

pub(super) struct Gates {
    databases: Databases,
    /// What each gate held when it was last seen open.
    values: RefCell<BTreeMap<Database, Bytes>>,
}

impl Gates {
    pub fn of(databases: Databases) -> Self {
        Self { databases, values: RefCell::default() }
    }

    /// Afterwards, no transaction that any import has sent so far can commit in these databases.
    pub async fn close(&self, cluster: &Cluster) -> Result<()> {
        let delete = Transaction::new().command(Command::new("DEL").key(GATE));
        for database in self.databases.iter() {
            _ = cluster.in_database(database).commit(&delete).await?;
        }
        Ok(())
    }

    /// Applies once what `write` adds to a transaction. Returns false if one of its requirements does not hold.
    pub async fn commit(
        &self,
        cluster: &Cluster,
        database: Database,
        write: impl Fn(Transaction) -> Transaction,
    ) -> Result<bool> {
        let cluster = cluster.in_database(database);
        loop {
            let known = self.values.borrow().get(&database).cloned();
            if let Some(value) = known {
                match cluster.commit(&write(Transaction::new().require_equal(GATE, value))).await? {
                    Outcome::Declined { step: 0 } => {}
                    outcome => return Ok(matches!(outcome, Outcome::Committed(_))),
                }
            }
            let value = open(&cluster).await?;
            self.values.borrow_mut().insert(database, value);
        }
    }
}

/// Returns the gate's value. Imports that run at once share that.
async fn open(cluster: &Cluster) -> Result<Bytes> {
    let set = Command::new("SET").key(GATE).arg(format!("{:032x}", fastrand::u128(..))).arg("NX");
    let transaction = Transaction::new().command(set).command(Command::new("GET").key(GATE));
    let value = match cluster.commit(&transaction).await? {
        Outcome::Committed(mut replies) => replies.pop().map(|reply| reply.into_value()).transpose()?,
        _ => None,
    };
    value.flatten().with_context(|| format!("cannot write the key {GATE}"))
}
