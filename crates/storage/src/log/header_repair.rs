//! Rebuilds the damaged header of a segment from its first frame.

use super::format::{FRAME_HEADER_SIZE, SegmentHeader};
use super::pool::SegmentFile;
use super::reader::SegmentReader;
use super::{Segment, format_name};
use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem};

/// Returns `file` as a segment, if its first frame is sound and has batches.
///
/// The frame may be from an earlier use of the file. The segment's sequence number is then a truncated one.
pub(super) fn repair_segment<F: FileSystem>(
    file_system: &F,
    file: SegmentFile,
) -> Result<Option<Segment>> {
    let (offset, mut bytes) = (F::SECTOR_SIZE as u64, [0; FRAME_HEADER_SIZE]);
    if file.size < offset + FRAME_HEADER_SIZE as u64 {
        return Ok(None);
    }
    file_system
        .open_file(&format_name(file.number), Caching::Buffered)?
        .read_at(offset, &mut bytes)?;
    let Some(header) = SegmentHeader::from_frame_header(offset, &bytes) else { return Ok(None) };
    let frame = SegmentReader::open(file_system, &Segment { file, header })?.read_frame()?;
    // The node's positions are consecutive. Otherwise the reader reports a gap before the segment.
    let previous_position = frame.and_then(|frame| frame.batches.first()?.0.checked_sub(1));
    Ok(previous_position.map(|previous_position| Segment {
        file,
        header: SegmentHeader { previous_position, ..header },
    }))
}
