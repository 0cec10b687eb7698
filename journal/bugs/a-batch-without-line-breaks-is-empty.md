# A batch that had lost its line breaks was acknowledged with no rows

**Fixed.**

**How it showed.** An independent test of the clients found it. `curl -d @file` got `200` for 0 of 1,000 links, if the
last column was an extra one.

**The cause.** The whole body was a header with thousands of ignored columns.

**The fix.** A header with ignored columns must end with a line break. The error names curl's option.

**Its cost.** An empty batch with extra columns needs its line break.

**Not chosen.** Refusing any repeated name would refuse the results of joins, and miss a body with few rows.

**Tests.** `a_header_never_swallows_rows`.
