//! Snapshot files: a header, checksummed chunks and an end record. Increments with the same records may follow.
//!
//! A record is a size, a checksum and the chunk. Each checksum continues the one before it, so a
//! missing, repeated or foreign chunk is detected.

use bytes::{Buf, BufMut};

use crate::StorageError;
use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem, pad_to_sector};
use crate::header::{encode_header, read_header};
use crate::snapshot_sections::{INCREMENT_TRAILER_COUNT, Section, SectionChain, has_trailers};

const MAGIC: &[u8; 8] = b"EPOCHSNP";
const NAME_SUFFIX: &str = ".snapshot";
const SALVAGED_SUFFIX: &str = ".salvaged";
const RECORD_HEADER_SIZE: usize = 12;
/// The size field of the end record.
const END_SIZE: u64 = u64::MAX;

/// The sectors of one write, behind which a sync of the log may queue.
const WRITE_SECTOR_COUNT: usize = 64;
/// The sectors between two syncs, which bounds the dirty data that the log's sync can wait for.
const SYNC_SECTOR_COUNT: usize = 4096;

pub(crate) fn format_name(id: u64) -> String {
    format!("{id}{NAME_SUFFIX}")
}

/// Returns the temporary name of the file at `index` of a group.
fn format_temporary_name(index: usize) -> String {
    if index == 0 { "snapshot.tmp".into() } else { format!("snapshot-{index}.tmp") }
}

fn parse_name(name: &str, suffix: &str) -> Option<u64> {
    let digits = name.strip_suffix(suffix)?;
    digits.parse().ok().filter(|id: &u64| id.to_string() == digits)
}

pub(crate) fn parse_snapshot_id(name: &str) -> Option<u64> {
    parse_name(name, NAME_SUFFIX)
}

pub(crate) fn is_snapshot_file(name: &str) -> bool {
    parse_snapshot_id(name).is_some()
}

pub(crate) fn is_salvaged_file(name: &str) -> bool {
    parse_name(name, SALVAGED_SUFFIX).is_some()
}

fn extend_checksum(checksum: u32, size: u64, chunk: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c_append(checksum, &size.to_le_bytes()), chunk)
}

/// What a snapshot file says about its origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SnapshotHeader {
    /// The file reflects the log up to this position.
    pub position: u64,
    /// The node that wrote the file, if `boot` is not 0.
    pub node: u32,
    /// The boot that wrote the file; 0 if the writer is not recorded.
    pub boot: u64,
    /// The writer's cluster; 0 if it is not recorded.
    pub cluster_id: u64,
    /// The writer's cluster version; 0 if it is not recorded.
    pub cluster_version: u8,
}

/// The end of a snapshot file, at which [`Snapshots::append`] can add an increment.
#[derive(Clone, Copy, Debug)]
pub struct AppendPoint {
    id: u64,
    file_size: u64,
    base_salt: u64,
    last_salt: u64,
}

impl AppendPoint {
    /// Returns the size of the file in bytes.
    pub fn get_file_size(&self) -> u64 {
        self.file_size
    }
}

/// The snapshot files of a data directory, at most one per ID. Only one instance may write.
pub struct Snapshots<F> {
    file_system: F,
    suffix: &'static str,
}

impl<F: FileSystem> Snapshots<F> {
    /// Creates a handle; it does no I/O.
    pub fn new(file_system: F) -> Self {
        Self { file_system, suffix: NAME_SUFFIX }
    }

    /// Creates a handle for a second set of files, which hold the sound parts of damaged snapshots.
    pub fn for_salvaged(file_system: F) -> Self {
        Self { file_system, suffix: SALVAGED_SUFFIX }
    }

    /// Returns the name of the file of `id`.
    pub fn format_name(&self, id: u64) -> String {
        format!("{id}{}", self.suffix)
    }

    /// Durably replaces each snapshot of `files`, which are pairs of an ID and chunks. The files share one
    /// sync of the directory, and the first sync of a file commits the file system's journal for all.
    ///
    /// After an error or a crash, each ID has either its previous snapshot or the complete new one.
    pub fn write<C: IntoIterator<Item = Vec<u8>>>(
        &mut self,
        header: SnapshotHeader,
        files: impl IntoIterator<Item = (u64, C)>,
    ) -> Result<()> {
        let mut names = Vec::new();
        let result = files
            .into_iter()
            .try_for_each(|(id, chunks)| {
                let temporary_name = format_temporary_name(names.len());
                names.push((temporary_name.clone(), self.format_name(id)));
                self.write_temporary_file(&temporary_name, id, header, chunks)
            })
            .and_then(|()| self.publish_files(&names));
        if result.is_err() {
            // Frees the space on a full disk. If this fails too, a later write removes the files.
            names.iter().for_each(|(name, _)| drop(self.file_system.remove_file(name)));
        }
        result
    }

    fn write_temporary_file(
        &self,
        name: &str,
        id: u64,
        header: SnapshotHeader,
        chunks: impl IntoIterator<Item = Vec<u8>>,
    ) -> Result<()> {
        let SnapshotHeader { position, node, boot, cluster_id, cluster_version } = header;
        self.file_system.remove_file(name)?;
        let salt = self.file_system.generate_salt();
        let versioned_node = u64::from(cluster_version) << 32 | u64::from(node);
        let mut writer = SnapshotWriter::<F> {
            file: self.file_system.create_file(name, Caching::Direct)?,
            buffer: encode_header(MAGIC, &[id, position, salt, versioned_node, boot, cluster_id])
                .to_vec(),
            checksum: salt as u32,
            offset: 0,
            synced_offset: 0,
        };
        writer.write_records(chunks)?;
        if has_trailers(header) {
            Section::new_base(header, salt).append_trailer::<F>(salt, &mut writer.buffer);
        }
        writer.flush_buffer().map(drop)
    }

    /// Returns the end of the snapshot `id`, if it has the `expected` header and can take an increment with `header`.
    /// Otherwise, also if it is unreadable, the file must be replaced.
    pub fn find_append_point(
        &self,
        id: u64,
        expected: SnapshotHeader,
        header: SnapshotHeader,
    ) -> Option<AppendPoint> {
        let (actual, SnapshotChunks { chain, file_size, .. }) = self.read(id).ok()?;
        // A trailer stores no other field.
        let continued = SnapshotHeader { position: header.position, boot: header.boot, ..actual };
        let is_appendable = chain.ends_file && file_size % F::SECTOR_SIZE as u64 == 0;
        (is_appendable && actual == expected && header == continued).then_some(AppendPoint {
            id,
            file_size,
            base_salt: chain.base.salt,
            last_salt: chain.last.salt,
        })
    }

    /// Durably appends each of `increments`, which are pairs of a file's end and chunks. The files then have `header`.
    /// Returns their new sizes.
    ///
    /// After an error or a crash, each file has either its previous chunks and header, or also the complete increment.
    pub fn append<C: IntoIterator<Item = Vec<u8>>>(
        &mut self,
        header: SnapshotHeader,
        increments: impl IntoIterator<Item = (AppendPoint, C)>,
    ) -> Result<Vec<u64>> {
        let mut trailers = Vec::new();
        for (AppendPoint { id, file_size, base_salt, last_salt }, chunks) in increments {
            let salt = self.file_system.generate_salt();
            let mut writer = SnapshotWriter::<F> {
                file: self.open_for_writing(id)?,
                buffer: Vec::new(),
                checksum: salt as u32,
                offset: file_size,
                synced_offset: file_size,
            };
            writer.write_records(chunks)?;
            let mut trailer = Vec::new();
            Section { header, start_offset: file_size, salt, previous_salt: last_salt }
                .append_trailer::<F>(base_salt, &mut trailer);
            trailers.push((id, writer.flush_buffer()?, trailer.repeat(INCREMENT_TRAILER_COUNT)));
        }
        let ids: Vec<_> = trailers.iter().map(|&(id, ..)| id).collect();
        // A trailer declares that the records before it are durable.
        self.sync_files(ids.iter().copied())?;
        let mut file_sizes = Vec::new();
        for (id, offset, trailer) in trailers {
            self.open_for_writing(id)?.write_at(offset, &trailer)?;
            file_sizes.push(offset + trailer.len() as u64);
        }
        self.sync_files(ids)?;
        Ok(file_sizes)
    }

    /// Syncs the snapshots `ids`. A process that was killed in [`Self::append`] may have left an unsynced trailer.
    pub fn sync_files(&self, ids: impl IntoIterator<Item = u64>) -> Result<()> {
        ids.into_iter().try_for_each(|id| self.open_for_writing(id)?.sync_data())
    }

    fn open_for_writing(&self, id: u64) -> Result<F::File> {
        self.file_system.open_file(&self.format_name(id), Caching::Direct)
    }

    /// Syncs the temporary files, one open file at a time, and gives them their names.
    fn publish_files(&self, names: &[(String, String)]) -> Result<()> {
        for (temporary_name, _) in names {
            self.file_system.open_file(temporary_name, Caching::Direct)?.sync_data()?;
        }
        for (temporary_name, name) in names {
            self.file_system.rename_file(temporary_name, name)?;
        }
        self.file_system.sync_directory()
    }

    /// Removes the temporary files that a crash has left.
    pub fn remove_temporary_files(&mut self) -> Result<()> {
        let is_temporary = |name: &&String| name.starts_with("snapshot") && name.ends_with(".tmp");
        let names = self.file_system.list_files()?;
        names.iter().filter(is_temporary).try_for_each(|name| self.file_system.remove_file(name))
    }

    /// Returns the IDs that have a snapshot, sorted.
    pub fn list(&self) -> Result<Vec<u64>> {
        let names = self.file_system.list_files()?;
        let mut ids: Vec<_> =
            names.iter().filter_map(|name| parse_name(name, self.suffix)).collect();
        ids.sort_unstable();
        Ok(ids)
    }

    /// Returns the header of the last section of the snapshot `id`, and the chunks of all sections.
    pub fn read(&self, id: u64) -> Result<(SnapshotHeader, SnapshotChunks<F>)> {
        Self::read_file(self.file_system.open_file(&self.format_name(id), Caching::Buffered)?, id)
    }

    /// Like [`Self::read`], but from the device and not from the page cache.
    pub fn read_uncached(&self, id: u64) -> Result<(SnapshotHeader, SnapshotChunks<F>)> {
        let file = self.file_system.open_file(&self.format_name(id), Caching::Buffered)?;
        file.drop_cached_pages();
        Self::read_file(file, id)
    }

    pub(crate) fn read_file(file: F::File, id: u64) -> Result<(SnapshotHeader, SnapshotChunks<F>)> {
        let Some([_, position, salt, versioned_node, boot, cluster_id]) =
            read_header(&file, MAGIC)?.filter(|fields| fields[0] == id)
        else {
            return Err(StorageError::from_damage(file.get_name(), "invalid header"));
        };
        let (node, cluster_version) = (versioned_node as u32, (versioned_node >> 32) as u8);
        let base_header = SnapshotHeader { position, node, boot, cluster_id, cluster_version };
        let chain = SectionChain::read::<F>(&file, Section::new_base(base_header, salt))?;
        let header = chain.last.header;
        let chunks = SnapshotChunks {
            file_size: file.get_size()?,
            file,
            unread_sections: 0..chain.sections.len(),
            chain,
            checksums: [0; 2],
            offset: None,
            follows_damage: false,
        };
        Ok((header, chunks))
    }

    /// Reads the snapshot `id` from the device, and returns its size if it is intact and has the `expected` header.
    pub fn verify(&self, id: u64, expected: SnapshotHeader) -> Result<u64> {
        let (header, mut chunks) = self.read_uncached(id)?;
        if header != expected {
            let reason = format!("it has {header:?}, expected {expected:?}");
            return Err(StorageError::from_damage(chunks.file.get_name(), reason));
        }
        chunks.try_for_each(|chunk| chunk.map(drop))?;
        chunks.file.drop_cached_pages();
        Ok(chunks.file_size)
    }
}

struct SnapshotWriter<F: FileSystem> {
    file: F::File,
    /// The bytes that follow `offset`.
    buffer: Vec<u8>,
    checksum: u32,
    offset: u64,
    synced_offset: u64,
}

impl<F: FileSystem> SnapshotWriter<F> {
    fn write_record(&mut self, size: u64, chunk: &[u8]) -> Result<()> {
        self.checksum = extend_checksum(self.checksum, size, chunk);
        self.buffer.put_u64_le(size);
        self.buffer.put_u32_le(self.checksum);
        self.buffer.put_slice(chunk);
        let parts = self.buffer.chunks_exact(WRITE_SECTOR_COUNT * F::SECTOR_SIZE);
        let written_size = self.buffer.len() - parts.remainder().len();
        for part in parts {
            self.file.write_at(self.offset, part)?;
            self.offset += part.len() as u64;
            if self.offset - self.synced_offset >= (SYNC_SECTOR_COUNT * F::SECTOR_SIZE) as u64 {
                self.file.sync_data()?;
                self.synced_offset = self.offset;
            }
        }
        self.buffer.drain(..written_size);
        Ok(())
    }

    /// Writes the records of `chunks` and the end record.
    fn write_records(&mut self, chunks: impl IntoIterator<Item = Vec<u8>>) -> Result<()> {
        for chunk in chunks {
            self.write_record(chunk.len() as u64, &chunk)?;
        }
        self.write_record(END_SIZE, &[])
    }

    /// Writes the remaining bytes as whole sectors, and returns the offset after them.
    fn flush_buffer(mut self) -> Result<u64> {
        pad_to_sector::<F>(&mut self.buffer);
        self.file.write_at(self.offset, &self.buffer)?;
        Ok(self.offset + self.buffer.len() as u64)
    }
}

/// The chunks of a snapshot, each verified before it is returned. An error stands for one or more lost chunks.
/// The iteration continues after a single damaged chunk, and with the next section after any other error.
pub struct SnapshotChunks<F: FileSystem> {
    file: F::File,
    file_size: u64,
    chain: SectionChain,
    /// The indexes of the sections that follow the current one.
    unread_sections: std::ops::Range<usize>,
    /// The previous record's stored and computed checksums. If they differ, either can be the damaged one.
    checksums: [u32; 2],
    /// The offset of the next record; `None` between sections.
    offset: Option<u64>,
    follows_damage: bool,
}

impl<F: FileSystem> SnapshotChunks<F> {
    /// Returns the count of the increments, whose sections follow that of the base.
    pub fn get_increment_count(&self) -> usize {
        self.chain.sections.len() - 1
    }

    /// Returns the size of the file in bytes.
    pub fn get_file_size(&self) -> u64 {
        self.file_size
    }

    /// Returns the size of the increments in bytes.
    pub fn get_increment_bytes(&self) -> u64 {
        let first = self.chain.sections[1..].iter().flatten().next();
        first.map_or(0, |section| self.file_size - section.start_offset)
    }

    /// Limits the iteration to the section at `index`, from its start. The base has index 0.
    pub fn select_section(&mut self, index: usize) {
        (self.unread_sections, self.offset) = (index..index + 1, None);
    }

    fn read_bytes(&self, offset: u64, size: u64) -> Result<Vec<u8>> {
        if size > self.file_size - offset {
            let reason = format!("{size} bytes at offset {offset} exceed the file");
            return Err(StorageError::from_damage(self.file.get_name(), reason));
        }
        let mut bytes = vec![0; size as usize];
        self.file.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    fn read_record(&mut self, offset: u64) -> Result<Option<Vec<u8>>> {
        let mut header = &self.read_bytes(offset, RECORD_HEADER_SIZE as u64)?[..];
        let (size, checksum) = (header.get_u64_le(), header.get_u32_le());
        let chunk_offset = offset + RECORD_HEADER_SIZE as u64;
        let chunk = self.read_bytes(chunk_offset, if size == END_SIZE { 0 } else { size })?;
        let mut computed = extend_checksum(self.checksums[0], size, &chunk);
        if computed != checksum && self.follows_damage {
            computed = extend_checksum(self.checksums[1], size, &chunk);
        }
        self.checksums = [checksum, computed];
        let is_damaged = computed != checksum;
        // Two damaged records in a row indicate a wrong size, after which no offset is known.
        let has_next = size != END_SIZE && !(is_damaged && self.follows_damage);
        (self.offset, self.follows_damage) = (has_next.then(|| chunk_offset + size), is_damaged);
        if is_damaged {
            let reason = format!("wrong checksum in the record at offset {offset}");
            return Err(StorageError::from_damage(self.file.get_name(), reason));
        }
        Ok(self.offset.map(|_| chunk))
    }
}

impl<F: FileSystem> Iterator for SnapshotChunks<F> {
    type Item = Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(offset) = self.offset.take()
                && let Some(chunk) = self.read_record(offset).transpose()
            {
                return Some(chunk);
            }
            let index = self.unread_sections.next()?;
            let Some(section) = self.chain.sections[index] else {
                let reason = format!("increment {index} has no valid trailer");
                return Some(Err(StorageError::from_damage(self.file.get_name(), reason)));
            };
            self.checksums = [section.salt as u32; 2];
            (self.offset, self.follows_damage) = (Some(section.start_offset), false);
        }
    }
}
