//! At the leader of the configuration log, many requests share one entry.

use epochkv_consensus::{RangeId, Release};
use epochkv_control::{ConfigCommand, ConfigResult};
use rustc_hash::FxHashMap;

use super::RequestRouter;
use crate::context::NodeContext;
use crate::encoding::get_encoded_size;
use crate::range::RangeTable;
use crate::state_machine::encode_configuration_entry;
use crate::{Request, Response};

/// An entry executes within one cycle of each member.
const ENTRY_TARGET_BYTES: usize = 2 << 20;

/// The requests for the configuration log's current epoch, by request number.
#[derive(Debug, Default)]
pub(super) struct ConfigurationEntries {
    /// Those that wait for the next entry.
    waiting: Vec<u64>,
    /// Those of each proposed entry, by the entry's own request number.
    proposed: FxHashMap<u64, Vec<u64>>,
}

impl ConfigurationEntries {
    pub fn add_request(&mut self, request_number: u64) {
        self.waiting.push(request_number);
    }
}

impl RequestRouter {
    pub fn has_waiting_configuration_commands(&self) -> bool {
        !self.configuration_entries.waiting.is_empty()
    }

    /// Proposes the oldest waiting commands. The node must lead the configuration log.
    pub fn propose_waiting_commands(&mut self, ranges: &mut RangeTable, context: &mut NodeContext) {
        let batch = self.take_waiting_requests();
        let (request_numbers, commands): (Vec<_>, Vec<_>) = batch
            .into_iter()
            .filter_map(|number| Some((number, self.find_configuration_command(number)?)))
            .unzip();
        let payload = encode_configuration_entry(&commands, context.get_wall_ms());
        self.propose_entry(payload, request_numbers, ranges, context);
    }

    /// Proposes an entry with only `command`, which has no request. The node must lead the configuration log.
    pub fn propose_own_command(
        &mut self,
        command: &ConfigCommand,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let payload = encode_configuration_entry(&[command], context.get_wall_ms());
        self.propose_entry(payload, Vec::new(), ranges, context);
    }

    fn propose_entry(
        &mut self,
        payload: bytes::Bytes,
        request_numbers: Vec<u64>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let entry_number = self.pending.take_request_number();
        self.configuration_entries.proposed.insert(entry_number, request_numbers);
        let range = ranges.schedule(RangeId::CONFIGURATION).expect("the leader has a replica");
        range.submit_payload(entry_number, 0, payload, context);
    }

    pub(super) fn finish_configuration_entry(
        &mut self,
        entry_number: u64,
        results: Vec<ConfigResult>,
        context: &mut NodeContext,
    ) {
        let request_numbers =
            self.configuration_entries.proposed.remove(&entry_number).unwrap_or_default();
        let (request_count, result_count) = (request_numbers.len(), results.len());
        assert!(
            request_count <= result_count,
            "{request_count} requests have {result_count} results"
        );
        for (request_number, result) in request_numbers.into_iter().zip(results) {
            self.finish_request(
                request_number,
                Response::Configure(result),
                Release::AfterSync,
                context,
            );
        }
    }

    /// Removes the oldest waiting requests, up to the one that takes them to [`ENTRY_TARGET_BYTES`].
    fn take_waiting_requests(&mut self) -> Vec<u64> {
        let mut size = 0;
        let fitting = self.configuration_entries.waiting.iter().take_while(|&&request_number| {
            let has_room = size < ENTRY_TARGET_BYTES;
            size += self.find_configuration_command(request_number).map_or(0, get_encoded_size);
            has_room
        });
        let count = fitting.count();
        self.configuration_entries.waiting.drain(..count).collect()
    }

    fn find_configuration_command(&self, request_number: u64) -> Option<&ConfigCommand> {
        match self.find_request(request_number)? {
            Request::Configure(command) => Some(command),
            _ => None,
        }
    }
}
