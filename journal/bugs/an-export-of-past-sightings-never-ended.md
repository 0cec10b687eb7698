# An export of past sightings read the history 128 times

**Fixed.** Release 0.6 had it. An independent test of the fraud job found it.

**How it showed.** 100,000 sightings were renewed in each of 500 epochs. The export of epoch 10 had not ended after 300
s.

**Cause.** A table has 128 parts, and each was taken back through the whole log by itself. One question covered all
parts, so it outlasted the client's patience, and the client began again.

**Fix.** A question takes back as many parts as make an answer, in one pass over the log. It gives up some of them if
the table proves to have been larger then. The same export takes 2.4 s. The list of flagged rings reads its table in the
same way. A large table still takes one pass for each 65,536 rows of a worker, and at most 128, but each ends in an
answer.

**Test.** `each_part_of_an_export_of_the_past_is_bounded_and_reads_the_log_once`.
