# `load` ignored Parquet's page checksums

**Fixed.**

**How it showed.** An independent follow-up of suspected losses found it. One flipped bit gave a false link.

**The cause.** The library's feature `crc` was off.

**The fix.** It is on.

**Its cost.** Each page that has a checksum is hashed.

**Tests.** `test_a_parquet_page_that_fails_its_checksum_is_refused`.
