//! Compresses the chunks of a checkpoint, where that pays.
//!
//! Coding and sending a byte costs several times what compressing it does, so even a small gain is
//! worth having. But a job that packs its own state leaves none, so a few samples are tried first.
//! A chunk's last byte says which it is.

use std::borrow::Cow;

use bytes::Bytes;

const PLAIN: u8 = 0;
const LZ4: u8 = 1;
/// It leaves a fifth less than LZ4 does, and the coding and writing that this spares pay for its time.
const ZSTD: u8 = 2;
const ZSTD_LEVEL: i32 = 1;
const ZSTD_SINCE_FORMAT: u32 = 19;

const SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = 16 << 10;

/// Every build that can run in a cluster of this `format` can read the result.
pub(crate) fn compress(chunk: Bytes, format: u32) -> Bytes {
    let (mut bytes, kind) = match is_compressible(&chunk) {
        true if format >= ZSTD_SINCE_FORMAT => (
            zstd::bulk::compress(&chunk, ZSTD_LEVEL).expect("its buffer has room for any bytes"),
            ZSTD,
        ),
        true => (lz4_flex::compress_prepend_size(&chunk), LZ4),
        false => (chunk.into(), PLAIN),
    };
    bytes.push(kind);
    bytes.into()
}

pub(crate) fn decompress(chunk: &[u8]) -> Result<Cow<'_, [u8]>, String> {
    match chunk.split_last() {
        Some((&PLAIN, bytes)) => Ok(bytes.into()),
        Some((&LZ4, bytes)) => {
            lz4_flex::decompress_size_prepended(bytes).map(Cow::from).map_err(|it| it.to_string())
        }
        Some((&ZSTD, bytes)) => zstd::decode_all(bytes).map(Cow::from).map_err(|it| it.to_string()),
        _ => Err("a chunk is of an unknown kind: run the build that wrote the checkpoint".into()),
    }
}

/// Whether samples lose a sixteenth of their size.
fn is_compressible(chunk: &[u8]) -> bool {
    let parts = chunk.chunks(chunk.len() / SAMPLES + SAMPLE_BYTES);
    let samples = parts.map(|part| &part[..part.len().min(SAMPLE_BYTES)]);
    let (before, after) = samples.fold((0, 0), |(before, after), sample| {
        (before + sample.len(), after + lz4_flex::compress(sample).len())
    });
    16 * after < 15 * before
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_chunk_that_shrinks_is_compressed_and_every_kind_comes_back() {
        let next = |x: &u64| Some(x.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
        let noise = std::iter::successors(Some(1), next).map(|x| (x >> 56) as u8);
        let noise: Vec<u8> = noise.take(300_000).collect();
        let sevens = vec![7; 300_000];
        let cases = [
            (vec![], 19, PLAIN),
            (noise, 19, PLAIN),
            (sevens.clone(), 18, LZ4),
            (sevens, 19, ZSTD),
        ];
        for (chunk, format, kind) in cases {
            let stored = compress(chunk.clone().into(), format);
            assert_eq!(stored.last(), Some(&kind));
            assert!(decompress(&stored).unwrap() == chunk);
        }
    }
}
