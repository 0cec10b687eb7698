# The Kafka connector took rounded floats for text ids

**Fixed.**

**How it showed.** An independent test of inputs sent long card numbers as doubles. Different cards became one account.

**Cause.** Any JSON value's spelling was taken as text.

**Fix.** Only a string or a whole number can be a column of text. Anything else stops the connector.

**Test.** `what_may_be_misread_stops_the_connector_but_an_old_round_keeps_its_rows`.
