# `load` read a Delta table's retired files

**Fixed.**

**How it showed.** `load table/*.parquet` applied rows that an overwrite had removed.

**The cause.** Such files stay in the folder until a vacuum. Only the table's log says which count.

**The fix.** A file below the log of a lake table is refused. Reading the logs would take a library for each format,
with deletion vectors and renamed columns.

**Tests.** `test_the_files_of_a_lake_table_are_refused`.
