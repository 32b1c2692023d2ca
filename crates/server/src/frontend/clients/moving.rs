//! Handing a connection to another frontend, while it has requests under way.
//!
//! The connection goes at once, with its socket, its session and whatever the injected delay holds for it. The replica
//! still answers its earlier requests to the old frontend, which forwards the replies. They follow the connection through
//! the same mailbox, so they cannot arrive before it. It does not move again until it has them all.

use std::collections::HashMap;

use super::{ClientId, Clients, Destination, QUIET_BYTES};
use crate::frontend::balance;
use crate::frontend::connection::Client;
use crate::frontend::mail::{Closing, Forwarded, Mover};
use crate::worker::Token;

impl Clients {
    fn free_to_go(&self) -> impl Iterator<Item = (usize, &Client)> {
        self.clients.iter().filter(|(_, client)| client.owed_replies == 0 && !client.session.awaits_login())
    }

    /// The busy connections that are free to go.
    pub fn pick_busy(&self) -> Vec<usize> {
        self.free_to_go().filter(|(_, client)| client.is_busy).map(|(key, _)| key).collect()
    }

    /// Those that have lately asked for little, one request at a time.
    pub fn pick_sparse(&self) -> Vec<usize> {
        let is_sparse = |client: &Client| {
            !client.is_busy && client.session.requests() <= 1 && client.recent_work < QUIET_BYTES as u64
        };
        self.free_to_go().filter(|(_, client)| is_sparse(client)).map(|(key, _)| key).collect()
    }

    /// The connections that have taken about `percent` of the recent work, among those that are free to go.
    pub fn pick(&self, percent: u64) -> Vec<usize> {
        let all = self.clients.iter().map(|(_, client)| client.recent_work).sum();
        balance::pick(
            self.free_to_go().map(|(key, client)| (key, client.recent_work)).collect(),
            all,
            percent,
        )
    }

    pub fn forget_recent_work(&mut self) {
        self.clients.iter_mut().for_each(|(_, client)| client.recent_work = 0);
    }

    /// Lets go of connections, which frontend `to` must then [`take_in`](Self::take_in).
    pub fn hand_over(&mut self, keys: &[usize], to: usize) -> Vec<Mover> {
        let mut movers = HashMap::<ClientId, Mover>::new();
        for &key in keys {
            let mut client = self.clients.remove(key);
            if client.socket.leave(&self.registry).is_ok() {
                let id = (key, client.socket.serial);
                movers.insert(
                    id,
                    Mover { client, delayed_input: vec![], delayed_output: vec![], map_requests: vec![] },
                );
            }
        }
        self.delayed_input.retain(|(id, bytes)| {
            movers.get_mut(id).map(|mover| mover.delayed_input.push(std::mem::take(bytes))).is_none()
        });
        self.delayed_output.retain(|(id, bytes)| {
            movers.get_mut(id).map(|mover| mover.delayed_output.push(std::mem::take(bytes))).is_none()
        });
        self.ready_maps -=
            self.map_requests.iter().take(self.ready_maps).filter(|(id, _)| movers.contains_key(id)).count();
        self.map_requests.retain(|(id, request_id)| {
            movers.get_mut(id).map(|mover| mover.map_requests.push(*request_id)).is_none()
        });
        for (_, pending) in &mut self.tickets {
            if let Destination::Here(id) = pending.destination
                && let Some(mover) = movers.get_mut(&id)
            {
                pending.destination = Destination::Moved { frontend: to, serial: id.1 };
                mover.client.owed_replies += 1;
            }
        }
        self.traffic.moved += movers.len() as u64;
        movers.into_values().collect()
    }

    pub fn take_in(
        &mut self,
        Mover { mut client, delayed_input, delayed_output, map_requests }: Mover,
        now_us: u64,
    ) {
        let (key, serial) = (self.clients.vacant_key(), client.socket.serial);
        if client.socket.join(&self.registry, Token::Client(key)).is_err() {
            return;
        }
        if client.owed_replies > 0 {
            self.newcomers.insert(serial, (key, client.owed_replies));
        }
        for (line, items) in
            [(&mut self.delayed_input, delayed_input), (&mut self.delayed_output, delayed_output)]
        {
            items.into_iter().for_each(|bytes| line.push(((key, serial), bytes), now_us));
        }
        map_requests.into_iter().for_each(|request_id| self.request_map((key, serial), request_id));
        if self.closing == Some(Closing::WhenAnswered) {
            client.end_input();
        }
        self.clients.insert(Client { polling: false, flushing: false, ..client });
        self.poll_soon(key);
    }

    /// The replies that have come for connections that have moved, by frontend.
    pub fn take_forwarded(&mut self) -> impl Iterator<Item = (usize, Vec<Forwarded>)> {
        self.forwarded.drain()
    }

    pub fn on_forwarded(&mut self, Forwarded { serial, request_id, completion }: Forwarded) {
        let Some((key, owed)) = self.newcomers.get_mut(&serial) else { return };
        *owed -= 1;
        let id = (*key, serial);
        if *owed == 0 {
            self.newcomers.remove(&serial);
        }
        if let Some(client) = self.find(id) {
            client.owed_replies -= 1;
        }
        self.complete(id, request_id, completion);
    }
}
