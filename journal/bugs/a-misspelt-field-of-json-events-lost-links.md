# A misspelt field of JSON events loses links

**Open.** The only fix that we found refuses valid input.

**How it shows.** Over HTTP and in Python's dicts, a misspelt field counts as a missing id, unless it is its link's
first. Only the reply's counts show it.

**What we tried.** [A patch](../../experiments/refuse-absent-fields.patch) refuses a batch unless some event in it has
each field, as `load` and the connector do. But a live batch may be one payment. An independent test then got `400` for
one with no card, for one whose `device` was null, and for `where=refund_id IS NULL`. Whether an event was taken
depended on the others in its batch, so a trial would pass and production fail. We took the patch out. A batch with a
misspelt field is byte for byte one whose events lack that id.
