//! Telling what kind of file some bytes are from how they begin.

use std::fmt::{self, Display};

/// A kind of file that announces itself in its first bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signature {
    /// Arrow's IPC file format, which is also Feather.
    ArrowFile,
    /// Arrow's IPC stream format.
    ArrowStream,
    /// Anything that bzip2 has compressed.
    Bzip2,
    /// Anything that gzip has compressed.
    Gzip,
    /// Parquet.
    Parquet,
    /// Text with a byte order mark of UTF-16.
    Utf16,
    /// Anything that xz has compressed.
    Xz,
    /// A zip archive, as Excel's workbooks are.
    Zip,
    /// Anything that zstd has compressed.
    Zstd,
}

impl Signature {
    /// That of the file which begins with these bytes. Eight are enough.
    pub fn of(start: &[u8]) -> Option<Self> {
        match start {
            [b'A', b'R', b'R', b'O', b'W', b'1', 0, ..] => Some(Self::ArrowFile),
            [0xFF, 0xFF, 0xFF, 0xFF, ..] => Some(Self::ArrowStream),
            [b'B', b'Z', b'h', _, b'1', b'A', b'Y', b'&', ..] => Some(Self::Bzip2),
            [0x1F, 0x8B, ..] => Some(Self::Gzip),
            [b'P', b'A', b'R', b'1', 0x15, ..] => Some(Self::Parquet),
            [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] => Some(Self::Utf16),
            [0xFD, b'7', b'z', b'X', b'Z', ..] => Some(Self::Xz),
            [b'P', b'K', 3, 4, ..] => Some(Self::Zip),
            [0x28, 0xB5, 0x2F, 0xFD, ..] => Some(Self::Zstd),
            _ => None,
        }
    }
}

impl Display for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ArrowFile => "an Arrow file (Feather)",
            Self::ArrowStream => "an Arrow IPC stream",
            Self::Bzip2 => "compressed with bzip2",
            Self::Gzip => "compressed with gzip",
            Self::Parquet => "a Parquet file",
            Self::Utf16 => "text in UTF-16",
            Self::Xz => "compressed with xz",
            Self::Zip => "a zip archive or an Excel workbook",
            Self::Zstd => "compressed with zstd",
        })
    }
}
