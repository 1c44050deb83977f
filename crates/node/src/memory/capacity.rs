//! Decides whether the stored data of this node and of its peers leaves room for a write.
//!
//! Every write stores a request record, so the deletes, resolves and counter updates that a full node accepts also take
//! memory and disk space. They get a reserve. Once that is exhausted, only a delete that frees more than it stores is accepted.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{LogPosition, NodeId, RangeId};
use epochkv_kv::MemoryUse;

use crate::Settings;
use crate::format::PeerMessage;
use crate::network::Links;

/// How long a peer's report of an exhausted reserve counts. The peer repeats it at each tick.
const REPORT_DURATION_US: u64 = 1_000_000;

/// The share of `max_data_bytes`, in percent, at which a node has room for all of its records.
const EXEMPTION_END_PERCENT: u64 = 80;
/// The free disk space that no large image may take: the log's next segment, and one for the batches of other ranges.
const LOG_RESERVE_BYTES: u64 = 32 << 20;
/// The most that one replica takes of that reserve. All replicas together may take this much however little is free.
const MAX_RESERVE_SHARE_BYTES: u64 = 64 << 10;
/// The share of a replica whose range has waiting requests. It covers a delta without records.
const URGENT_SHARE_BYTES: u64 = 1 << 10;
/// The disk space that such a catch-up takes until the next checkpoint, with the switch that names the node again.
pub(crate) const CATCH_UP_COST_BYTES: u64 = 4 << 10;
/// On a full disk, the records may grow by the free space divided by this. Each is in the log, in a snapshot file, and in
/// the file that replaces that.
const FREE_BYTES_PER_RECORD_BYTE: u64 = 4;
/// Below this free space they may not grow at all, because the log needs it at its lowest limit.
const MIN_FREE_BYTES_FOR_RECORDS: u64 = FREE_BYTES_PER_LOG_BYTE * MIN_LOG_LIMIT_BYTES;

/// On a full disk, the log's limit is the space that it can use divided by this. The log reaches three times its limit
/// before writes are refused, and its files can take twice its size.
const FREE_BYTES_PER_LOG_BYTE: u64 = 8;
/// A lower limit would start a checkpoint for every segment.
const MIN_LOG_LIMIT_BYTES: u64 = 1 << 20;

/// From this share of the process's memory limit, in percent, its resident memory makes a node full.
const FULL_RESIDENT_PERCENT: u64 = 90;
/// Below this share it has room again. The gap keeps one transfer or snapshot from changing the state twice.
const AVAILABLE_RESIDENT_PERCENT: u64 = 85;
/// From this share a node fetches only the replicas that their ranges need.
const MAX_RESIDENT_PERCENT: u64 = 95;
/// No image may take it beyond this share. The kernel would end the process, and again at each start that replays the image.
const EXHAUSTED_RESIDENT_PERCENT: u64 = 98;

/// Which writes a node accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fullness {
    /// All.
    #[default]
    Available,
    /// Those that add nothing but a request record.
    Full,
    /// Those that free memory.
    Exhausted,
}

#[derive(Debug, Default)]
pub(crate) struct Capacity {
    fullness: Fullness,
    stored_bytes: u64,
    /// The size of the data when it passed the limit.
    base_stored_bytes: Option<u64>,
    /// The resident memory of the process, in percent of its limit.
    resident_percent: u64,
    is_memory_short: bool,
    /// The stored size at which the resident memory would make the node full, if that was measured.
    resident_limit_bytes: Option<u64>,
    /// The same for [`EXHAUSTED_RESIDENT_PERCENT`].
    exhaustion_bytes: Option<u64>,
    /// The size of the records when the data passed the limit. The reserve counts from there, so that a node whose limit
    /// was lowered far below its data still accepts deletes.
    base_record_bytes: Option<u64>,
    /// The size of the records that do not count, because they come from cluster version 1, which counted none.
    exempt_record_bytes: u64,
    /// Whether the node is rebuilding replicas from a donor that has an exemption, and so exempts the records that arrive.
    is_receiving_exempt_records: bool,
    is_disk_full: bool,
    /// The size of the replicas when the disk became full.
    disk_base: Option<MemoryUse>,
    /// The ranges that have got [`URGENT_SHARE_BYTES`] since the last checkpoint.
    urgent_ranges: BTreeSet<RangeId>,
    /// Whether the node has rebuilt its replicas, and must vote in them before it can remove its set-aside files.
    is_finishing_rebuild: bool,
    /// The stored size up to which moves leave the disk above its minimum of free space, if that was measured.
    disk_limit_bytes: Option<u64>,
    /// The free space of the disk, less the images that were logged since its measurement.
    free_disk_bytes: Option<u64>,
    /// The size of the images that were logged on a full disk and have no snapshot file yet, which needs as much again.
    image_bytes: u64,
    /// The installed ones among them: the log position of a range's last installation, and the size of its images.
    installed_images: BTreeMap<RangeId, (LogPosition, u64)>,
    /// The next position and the size of the log when the disk became full, which a start also counts as. The snapshot
    /// files may grow by that size, until a checkpoint has reached that position.
    earlier_log: Option<(LogPosition, u64)>,
    /// The reachable peers that say they are at their limit.
    full_peers: Vec<NodeId>,
    exhausted_until_us: BTreeMap<NodeId, u64>,
}

impl Capacity {
    pub fn get_fullness(&self) -> Fullness {
        self.fullness
    }

    /// Returns whether this node or any peer has exhausted its reserve.
    pub fn is_any_exhausted(&self) -> bool {
        self.fullness == Fullness::Exhausted || !self.exhausted_until_us.is_empty()
    }

    /// Returns whether the peers should treat this node as full. A disk that the end of a rebuild may free does not count,
    /// because no epoch would name the node.
    pub fn is_reported_full(&self) -> bool {
        let has_memory = self.base_stored_bytes.is_none() && !self.is_memory_short;
        self.fullness != Fullness::Available && !(self.is_finishing_rebuild && has_memory)
    }

    pub fn set_finishing_rebuild(&mut self, is_finishing: bool) {
        self.is_finishing_rebuild = is_finishing;
    }

    pub fn is_memory_short(&self) -> bool {
        self.is_memory_short
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    pub fn set_disk_full(&mut self, is_full: bool) {
        self.is_disk_full = is_full;
        if !is_full {
            self.image_bytes = 0;
            self.installed_images.clear();
            self.urgent_ranges.clear();
        }
    }

    /// Reserves snapshot space for the `log_bytes` before `position`, unless the disk is full already.
    pub fn reserve_log_space(&mut self, position: LogPosition, log_bytes: u64) {
        if !self.is_disk_full {
            self.earlier_log = Some((position, log_bytes));
        }
    }

    /// Notes that the snapshot files include the batches below `target`.
    pub fn record_checkpoint(&mut self, target: LogPosition) {
        self.earlier_log.take_if(|&mut (position, _)| position <= target);
        self.urgent_ranges.clear();
    }

    pub fn record_free_disk_space(&mut self, free_bytes: u64) {
        self.free_disk_bytes = Some(free_bytes);
    }

    /// Returns what a full disk permits in place of `max_log_bytes`, for a log that has `log_bytes`.
    pub fn find_log_limit_bytes(&self, log_bytes: u64) -> Option<u64> {
        let usable_bytes =
            self.free_disk_bytes.filter(|_| self.is_disk_full)?.saturating_add(log_bytes);
        // Images have a reservation of their own, and a checkpoint waits for them.
        Some((usable_bytes / FREE_BYTES_PER_LOG_BYTE).max(MIN_LOG_LIMIT_BYTES) + self.image_bytes)
    }

    /// Returns the size of the further images for which a full disk has room, in the log and in their snapshots.
    pub fn get_image_limit_bytes(&self) -> u64 {
        self.get_unreserved_disk_bytes().saturating_sub(LOG_RESERVE_BYTES) / 2
    }

    /// Like [`Self::get_image_limit_bytes`], for an image that ends a stall or frees space. It leaves only what the log needs at
    /// its lowest limit.
    pub fn get_essential_image_limit_bytes(&self) -> u64 {
        self.get_unreserved_disk_bytes().saturating_sub(MIN_FREE_BYTES_FOR_RECORDS) / 2
    }

    /// Returns the size of an image that each of `replica_count` replicas may log beyond that limit, so that one which
    /// lacks little, such as deletes, still catches up. All shares together are an eighth of the unreserved space.
    pub fn get_reserve_share_bytes(&self, replica_count: usize) -> u64 {
        let total_bytes = (self.get_unreserved_disk_bytes() / 8).max(MAX_RESERVE_SHARE_BYTES);
        (total_bytes / replica_count.max(1) as u64).min(MAX_RESERVE_SHARE_BYTES)
    }

    /// Returns the share that range `id` has, however many replicas there are.
    pub fn get_urgent_share_bytes(&self, id: RangeId) -> u64 {
        if self.urgent_ranges.contains(&id) { URGENT_SHARE_BYTES } else { 0 }
    }

    /// Gives [`URGENT_SHARE_BYTES`] to range `id`, unless such catch-ups would take over half of the unreserved space.
    pub fn grant_urgent_share(&mut self, id: RangeId) {
        let budget_bytes = (self.get_unreserved_disk_bytes() / 2).max(MAX_RESERVE_SHARE_BYTES);
        if (self.urgent_ranges.len() as u64) < budget_bytes / CATCH_UP_COST_BYTES {
            self.urgent_ranges.insert(id);
        }
    }

    /// Returns whether the request records and tombstones in `memory` have taken their share of a full disk.
    fn has_used_disk_reserve(&self, memory: MemoryUse) -> bool {
        let Some((base, free_bytes)) = self.disk_base.zip(self.free_disk_bytes) else {
            return false;
        };
        let growth_bytes = (memory.record_bytes.saturating_sub(base.record_bytes))
            .min(memory.stored_bytes.saturating_sub(base.stored_bytes));
        free_bytes < MIN_FREE_BYTES_FOR_RECORDS
            || growth_bytes > self.get_unreserved_disk_bytes() / FREE_BYTES_PER_RECORD_BYTE
    }

    /// Returns the free disk space that remains once the logged data has its snapshot files.
    fn get_unreserved_disk_bytes(&self) -> u64 {
        let log_bytes = self.earlier_log.map_or(0, |(_, size)| size);
        self.free_disk_bytes.unwrap_or(u64::MAX).saturating_sub(self.image_bytes + log_bytes)
    }

    /// Counts `size` bytes of an image that are logged on a full disk.
    pub fn reserve_image_space(&mut self, size: u64) {
        self.free_disk_bytes = self.free_disk_bytes.map(|bytes| bytes.saturating_sub(size));
        self.image_bytes += size;
    }

    /// Releases the snapshot space of `size` bytes of an image that is not installed.
    pub fn release_image_space(&mut self, size: u64) {
        self.image_bytes = self.image_bytes.saturating_sub(size);
    }

    /// Keeps the `size` reserved bytes of an image of range `id`, installed at `position`, until it has a snapshot file.
    pub fn record_installed_image(&mut self, id: RangeId, position: LogPosition, size: u64) {
        if size > 0 {
            let earlier_size = self.installed_images.get(&id).map_or(0, |&(_, size)| size);
            self.installed_images.insert(id, (position, earlier_size + size));
        }
    }

    /// Releases the reservation of range `id`, if its new file, which has the state at `position`, includes its images.
    pub fn record_snapshot_file(&mut self, id: RangeId, position: LogPosition) {
        if let Some(&(installed_at, size)) = self.installed_images.get(&id)
            && installed_at <= position
        {
            self.installed_images.remove(&id);
            self.release_image_space(size);
            // The last measurement may precede the file.
            self.free_disk_bytes = self.free_disk_bytes.map(|bytes| bytes.saturating_sub(size));
        }
    }

    /// Takes the free space of the disk beyond its minimum. A replica that arrives takes its size twice: in the log,
    /// and then in its snapshot.
    pub fn record_disk_headroom(&mut self, headroom_bytes: u64) {
        self.disk_limit_bytes = Some(self.stored_bytes.saturating_add(headroom_bytes / 2));
    }

    /// Takes the resident memory of the process, and the limit of its control group or machine.
    pub fn record_resident_memory(&mut self, resident_bytes: u64, limit_bytes: u64) {
        self.resident_percent = resident_bytes.saturating_mul(100) / limit_bytes.max(1);
        let full_percent = match self.is_memory_short {
            true => AVAILABLE_RESIDENT_PERCENT,
            false => FULL_RESIDENT_PERCENT,
        };
        self.is_memory_short = self.resident_percent >= full_percent;
        // A stored byte takes up to 1.5 resident bytes.
        let compute_stored_bytes = |percent| {
            let headroom_bytes = (limit_bytes / 100 * percent) as i64 - resident_bytes as i64;
            Some(self.stored_bytes.saturating_add_signed(headroom_bytes / 3 * 2))
        };
        [self.resident_limit_bytes, self.exhaustion_bytes] =
            [full_percent, EXHAUSTED_RESIDENT_PERCENT].map(compute_stored_bytes);
    }

    /// Returns the stored size at which the node is full, for any cause.
    pub fn get_limit_bytes(&self, settings: &Settings) -> u64 {
        self.get_memory_limit_bytes(settings).min(self.get_disk_limit_bytes())
    }

    /// Returns the stored size at which `max_data_bytes` or the resident memory makes the node full.
    pub fn get_memory_limit_bytes(&self, settings: &Settings) -> u64 {
        let data_limit_bytes = settings.max_data_bytes.saturating_add(self.exempt_record_bytes);
        data_limit_bytes.min(self.resident_limit_bytes.unwrap_or(u64::MAX))
    }

    /// Returns the stored size at which the resident memory would almost reach its limit.
    pub fn get_exhaustion_bytes(&self) -> u64 {
        self.exhaustion_bytes.unwrap_or(u64::MAX)
    }

    /// Returns the stored size up to which the disk and the memory of the machine have room for moving replicas.
    pub fn get_machine_limit_bytes(&self) -> u64 {
        self.get_disk_limit_bytes().min(self.resident_limit_bytes.unwrap_or(u64::MAX))
    }

    /// Returns whether the data has grown beyond what the writes to a full node can add, or memory is almost exhausted.
    pub fn exceeds_memory_bound(&self, settings: &Settings) -> bool {
        let in_flight_bytes = settings.get_buffer_budget_bytes() as u64 * 5 / 2;
        let growth_bytes =
            self.base_stored_bytes.map_or(0, |bytes| self.stored_bytes.saturating_sub(bytes));
        growth_bytes > settings.get_reserve_bytes() + in_flight_bytes
            || self.resident_percent >= MAX_RESIDENT_PERCENT
    }

    fn get_disk_limit_bytes(&self) -> u64 {
        if self.is_disk_full { 0 } else { self.disk_limit_bytes.unwrap_or(u64::MAX) }
    }

    pub fn get_exempt_record_bytes(&self) -> u64 {
        self.exempt_record_bytes
    }

    /// Exempts up to `record_bytes` of the present records from the limit, so that an upgrade refuses no write. The
    /// exemption shrinks with the records, and ends when the node has room for them.
    pub fn exempt_records(&mut self, record_bytes: u64) {
        self.exempt_record_bytes = record_bytes;
    }

    pub fn set_receiving_exempt_records(&mut self, is_receiving: bool) {
        self.is_receiving_exempt_records = is_receiving;
        // The records may have arrived already, so that the state ends before the next count.
        self.exempt_record_bytes = self.get_restart_exemption_bytes();
    }

    /// Returns the exemption that a restart must begin with. It is `u64::MAX` while the exemption still grows.
    pub fn get_restart_exemption_bytes(&self) -> u64 {
        if self.is_receiving_exempt_records { u64::MAX } else { self.exempt_record_bytes }
    }

    /// Takes the total of this node's replicas. Returns whether that has changed the fullness.
    pub fn record_memory_use(&mut self, memory: MemoryUse, settings: &Settings) -> bool {
        let (limit_bytes, reserve_bytes) = (settings.max_data_bytes, settings.get_reserve_bytes());
        self.stored_bytes = memory.stored_bytes;
        self.exempt_record_bytes =
            match memory.stored_bytes > limit_bytes / 100 * EXEMPTION_END_PERCENT {
                true => self.get_restart_exemption_bytes().min(memory.record_bytes),
                false => 0,
            };
        let limit_bytes = limit_bytes.saturating_add(self.exempt_record_bytes);
        self.base_record_bytes = (memory.stored_bytes > limit_bytes)
            .then(|| self.base_record_bytes.unwrap_or(memory.record_bytes));
        self.base_stored_bytes = (memory.stored_bytes > limit_bytes)
            .then(|| self.base_stored_bytes.unwrap_or(memory.stored_bytes));
        self.disk_base = self.is_disk_full.then(|| self.disk_base.unwrap_or(memory));
        let fullness = match self.base_record_bytes {
            _ if self.has_used_disk_reserve(memory) => Fullness::Exhausted,
            Some(base_bytes)
                if memory.stored_bytes - limit_bytes > reserve_bytes
                    && memory.record_bytes > base_bytes + reserve_bytes =>
            {
                Fullness::Exhausted
            }
            None if !self.is_disk_full && !self.is_memory_short => Fullness::Available,
            _ => Fullness::Full,
        };
        std::mem::replace(&mut self.fullness, fullness) != fullness
    }

    /// Reads the peers' conditions, and reports an exhausted reserve to them.
    pub fn exchange_fullness(&mut self, links: &mut Links, now_us: u64) {
        let peers = || links.iter_range_peers().filter(|(_, peer)| peer.is_reachable());
        let full_peers = peers().filter(|(_, peer)| peer.get_condition().is_full);
        self.record_full_peers(full_peers.map(|(node, _)| node).collect(), now_us);
        if self.fullness == Fullness::Exhausted {
            for node in peers().map(|(node, _)| node).collect::<Vec<_>>() {
                links.send_message(node, &PeerMessage::ReserveExhausted);
            }
        }
    }

    /// Takes the reachable peers that are full, and forgets old reports.
    fn record_full_peers(&mut self, nodes: Vec<NodeId>, now_us: u64) {
        self.full_peers = nodes;
        self.exhausted_until_us.retain(|_, until_us| now_us < *until_us);
    }

    pub fn record_exhausted_peer(&mut self, node: NodeId, now_us: u64) {
        self.exhausted_until_us.insert(node, now_us + REPORT_DURATION_US);
    }

    /// Returns the fullest of the nodes for which `is_member` holds, with its fullness, unless all have room.
    pub fn find_fullest(
        &self,
        own_id: NodeId,
        is_member: impl Fn(NodeId) -> bool,
    ) -> Option<(Fullness, NodeId)> {
        let full = self.full_peers.iter().map(|&node| (Fullness::Full, node));
        let exhausted = self.exhausted_until_us.keys().map(|&node| (Fullness::Exhausted, node));
        let own = Some((self.fullness, own_id)).filter(|_| self.fullness != Fullness::Available);
        // Among equals the last one wins, and this node can give its figures.
        let members = full.chain(exhausted).chain(own).filter(|&(_, node)| is_member(node));
        members.max_by_key(|&(fullness, _)| fullness)
    }

    /// Explains a result of [`Self::find_fullest`].
    pub fn format_reason(
        &self,
        (fullness, node): (Fullness, NodeId),
        own_id: NodeId,
        settings: &Settings,
    ) -> String {
        let (stored_bytes, max_data_bytes) = (self.stored_bytes, settings.max_data_bytes);
        let mut reason = if node != own_id {
            format!("node {node} is at its memory or disk limit")
        } else if stored_bytes > max_data_bytes {
            format!("node {node} holds {stored_bytes} bytes, above max_data_bytes {max_data_bytes}")
        } else if self.is_memory_short {
            format!("node {node} uses {}% of its memory limit", self.resident_percent)
        } else {
            format!("the disk of node {node} is almost full")
        };
        if fullness == Fullness::Exhausted {
            reason += ", and request records have exhausted its reserve until they expire";
        }
        reason
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn list_fullness<const COUNT: usize>(sizes_mib: [(u64, u64); COUNT]) -> [Fullness; COUNT] {
        record_sizes(Capacity::default(), sizes_mib)
    }

    fn record_sizes<const COUNT: usize>(
        mut capacity: Capacity,
        sizes_mib: [(u64, u64); COUNT],
    ) -> [Fullness; COUNT] {
        let settings = Settings { max_data_bytes: 80 * MIB, ..Settings::default() };
        sizes_mib.map(|(stored_mib, record_mib)| {
            let memory =
                MemoryUse { stored_bytes: stored_mib * MIB, record_bytes: record_mib * MIB };
            capacity.record_memory_use(memory, &settings);
            capacity.get_fullness()
        })
    }

    #[test]
    fn records_exhaust_the_reserve_until_they_expire() {
        use Fullness::{Available, Exhausted, Full};
        assert_eq!(
            list_fullness([(80, 5), (81, 5), (90, 14), (92, 16), (85, 9), (76, 0)]),
            [Available, Full, Full, Exhausted, Full, Available]
        );
    }

    #[test]
    fn urgent_shares_take_half_of_the_free_space_until_a_checkpoint() {
        let mut capacity = Capacity::default();
        capacity.record_free_disk_space(200 * CATCH_UP_COST_BYTES);
        let count_granted = |capacity: &mut Capacity, ids: std::ops::Range<u64>| {
            ids.clone().for_each(|id| capacity.grant_urgent_share(RangeId(id)));
            ids.filter(|&id| capacity.get_urgent_share_bytes(RangeId(id)) > 0).count()
        };
        assert_eq!(count_granted(&mut capacity, 0..1_000), 100);
        assert_eq!(count_granted(&mut capacity, 1_000..2_000), 0);
        capacity.record_checkpoint(LogPosition(1));
        assert_eq!(count_granted(&mut capacity, 1_000..2_000), 100);
    }

    #[test]
    fn records_on_a_full_disk_take_a_quarter_of_its_free_space_until_they_expire() {
        use Fullness::{Exhausted, Full};
        let create_capacity = |free_mib| {
            let mut capacity = Capacity::default();
            capacity.record_free_disk_space(free_mib * MIB);
            capacity.set_disk_full(true);
            capacity
        };
        // The fourth size has records in place of deleted values.
        let sizes_mib = [(40, 5), (50, 15), (51, 16), (40, 30), (45, 10)];
        assert_eq!(
            record_sizes(create_capacity(40), sizes_mib),
            [Full, Full, Exhausted, Full, Full]
        );
        assert_eq!(record_sizes(create_capacity(8), [(40, 5)]), [Full]);
        assert_eq!(record_sizes(create_capacity(7), [(40, 5)]), [Exhausted]);
    }

    #[test]
    fn node_far_above_a_lowered_limit_has_its_whole_reserve() {
        use Fullness::{Exhausted, Full};
        assert_eq!(list_fullness([(500, 50), (510, 60), (511, 61)]), [Full, Full, Exhausted]);
    }

    #[test]
    fn exemption_shrinks_with_the_records_and_ends_when_they_fit() {
        use Fullness::{Available, Full};
        let mut capacity = Capacity::default();
        capacity.exempt_records(u64::MAX);
        let sizes_mib = [(124, 100), (181, 100), (90, 20), (101, 31), (60, 20), (81, 41)];
        assert_eq!(
            record_sizes(capacity, sizes_mib),
            [Available, Full, Available, Full, Available, Full]
        );
    }

    #[test]
    fn disk_limit_counts_a_moving_replica_twice_and_is_zero_on_a_full_disk() {
        let mut capacity = Capacity::default();
        let memory = MemoryUse { stored_bytes: 100, record_bytes: 0 };
        capacity.record_memory_use(memory, &Settings::default());
        capacity.record_disk_headroom(60);
        // A replica that arrives before the next measurement does not raise the limit.
        capacity.record_memory_use(MemoryUse { stored_bytes: 120, ..memory }, &Settings::default());
        assert_eq!(capacity.get_disk_limit_bytes(), 130);
        capacity.set_disk_full(true);
        assert_eq!(capacity.get_disk_limit_bytes(), 0);
    }

    #[test]
    fn resident_memory_makes_a_node_full_until_it_falls_below_the_margin() {
        use Fullness::{Available, Full};
        let mut capacity = Capacity::default();
        let results = [89, 90, 85, 84, 89].map(|resident_mib| {
            capacity.record_resident_memory(resident_mib * MIB, 100 * MIB);
            capacity.record_memory_use(MemoryUse::default(), &Settings::default());
            capacity.get_fullness()
        });
        assert_eq!(results, [Available, Full, Full, Available, Available]);
    }

    #[test]
    fn image_is_reserved_until_a_snapshot_file_includes_it() {
        let (mut capacity, id) = (Capacity::default(), RangeId(7));
        capacity.record_free_disk_space(LOG_RESERVE_BYTES + 100);
        capacity.reserve_image_space(20);
        capacity.record_installed_image(id, LogPosition(5), 20);
        capacity.record_snapshot_file(id, LogPosition(4));
        capacity.record_snapshot_file(RangeId(8), LogPosition(5));
        capacity.record_free_disk_space(LOG_RESERVE_BYTES + 80);
        assert_eq!(capacity.get_image_limit_bytes(), 30);
        capacity.record_snapshot_file(id, LogPosition(5));
        assert_eq!(capacity.get_image_limit_bytes(), 30);
        // The truncation of the log has freed the image.
        capacity.record_free_disk_space(LOG_RESERVE_BYTES + 80);
        assert_eq!(capacity.get_image_limit_bytes(), 40);
    }

    #[test]
    fn earlier_log_is_reserved_until_a_checkpoint_includes_it() {
        let mut capacity = Capacity::default();
        capacity.record_free_disk_space(LOG_RESERVE_BYTES + 100);
        capacity.reserve_log_space(LogPosition(5), 60);
        capacity.set_disk_full(true);
        capacity.reserve_log_space(LogPosition(9), 80);
        capacity.record_checkpoint(LogPosition(4));
        assert_eq!(capacity.get_image_limit_bytes(), 20);
        capacity.record_checkpoint(LogPosition(5));
        assert_eq!(capacity.get_image_limit_bytes(), 50);
    }

    #[test]
    fn reserve_shares_leave_most_of_the_reserve_at_any_replica_count() {
        for replica_count in [1, 100, 2_000, 100_000] {
            let mut capacity = Capacity::default();
            capacity.record_free_disk_space(LOG_RESERVE_BYTES);
            for _ in 0..replica_count {
                capacity.reserve_image_space(capacity.get_reserve_share_bytes(replica_count));
            }
            assert!(capacity.image_bytes > 0, "replica_count {replica_count}");
            let unreserved_bytes = capacity.get_unreserved_disk_bytes();
            assert!(unreserved_bytes >= 24 * MIB, "replica_count {replica_count}");
        }
    }

    #[test]
    fn peer_limits_only_its_own_ranges_and_only_while_it_repeats_its_report() {
        let (own_id, peer) = (NodeId(1), NodeId(2));
        let mut capacity = Capacity::default();
        capacity.record_exhausted_peer(peer, 0);
        capacity.record_full_peers(vec![peer], 1);
        assert_eq!(capacity.find_fullest(own_id, |node| node == own_id), None);
        assert_eq!(
            capacity.find_fullest(own_id, |node| node == peer),
            Some((Fullness::Exhausted, peer))
        );
        capacity.record_full_peers(vec![peer], REPORT_DURATION_US);
        assert_eq!(
            capacity.find_fullest(own_id, |node| node == peer),
            Some((Fullness::Full, peer))
        );
    }
}
