# A misspelt field of JSON events lost links

**Fixed.**

**How it showed.** An independent check of clients' records sent 100 events with `deviceId`, under a mapping with
`device_id`. The reply was `200`, and no link existed. `load` took such a file too, beside one that had the field. And
it had no way to take files that all lacked a rare field.

**Cause.** JSON may leave out a null, so a batch with a misspelt field is byte for byte one whose events lack that id.

**What failed.** [A first patch](../../experiments/refuse-absent-fields.patch) refused a batch unless some event in it
had each field. But a live batch may be one payment. An independent test got `400` for one with no card, for one whose
`device` was null, and for `where=refund_id IS NULL`, and nothing let those through.

**Fix.** A field may be absent if `may_lack` names it, or once its source has shown it. A source is a file, a topic or a
producer. For a producer, a bookmark remembers the first batch that had every field. A null object, or an event that the
condition leaves out, lacks nothing.

**What is left.** A field that is renamed after its source has shown it counts as missing. Nothing can tell that from a
run of payments with no card.

**Test.** `test_a_field_may_be_absent_only_if_it_is_optional_or_its_sender_has_shown_it`.
