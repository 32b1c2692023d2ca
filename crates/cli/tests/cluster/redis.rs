//! A real Redis that lives for one test.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use skein_cluster::resp::Connection;
use skein_cluster::{Address, Ports};
use tempfile::TempDir;

use crate::harness::{TIMEOUT, eventually, ok};

pub struct Redis {
    process: Child,
    pub address: Address,
    _ports: Ports,
    folder: TempDir,
}

impl Redis {
    /// `None` if it is not installed. In a cluster, its bus has the next port.
    pub fn start_with(options: &[&str]) -> Option<Self> {
        Self::start_program("redis-server", options)
    }

    /// The same for Valkey 9, which has commands that Debian's Redis lacks.
    pub fn start_valkey(options: &[&str]) -> Option<Self> {
        Self::start_program("valkey-server", options)
    }

    fn start_program(program: &str, options: &[&str]) -> Option<Self> {
        let (ports, folder) = (Ports::reserve(1).unwrap(), TempDir::new().unwrap());
        let mut command = Command::new(program);
        command.args(["--bind", "127.0.0.1", "--save", "", "--port", &ports.first().to_string()]);
        command.args(["--repl-diskless-sync-delay", "0", "--cluster-port", &(ports.first() + 1).to_string()]);
        let Ok(process) = command.args(options).current_dir(&folder).stdout(Stdio::null()).spawn() else {
            assert!(std::env::var_os("CI").is_none(), "{program} is not installed");
            return None;
        };
        let address = format!("127.0.0.1:{}", ports.first()).parse().unwrap();
        let redis = Self { process, address, _ports: ports, folder };
        eventually("Redis to listen", || Connection::open(&redis.address, TIMEOUT).is_ok());
        Some(redis)
    }

    pub fn connect(&self) -> Connection {
        Connection::open(&self.address, TIMEOUT).unwrap()
    }

    /// Has it write an RDB file.
    pub fn save(&self) -> PathBuf {
        assert_eq!(self.connect().call("SAVE").unwrap(), ok());
        self.folder.path().join("dump.rdb")
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}
