# A feed that was cut off passed for complete

**Fixed.**

**How it showed.** Through nginx with its default settings, a node died while sending a feed, and Python's `changes()`
gave 205,625 of 1,200,000 rows and no error. A reply that was cut inside its headers gave no rows and no error.

**Cause.** A feed of over 32 MiB had no length. nginx speaks HTTP/1.0 to its upstreams, which has no chunks either, so
the end of the connection was the end of the feed. Python's HTTP library also takes the end of a connection for the end
of the headers.

**Fix.** Every reply shows where it ends (`server/src/http/framing.rs`). Over HTTP/1.0 a long feed is read once to
measure it, and again, from the same generation, to send it with its length. Its last piece is held back until the
second reading is known to have that length. Any other streamed reply without a length gets `400` there, except events,
each of which marks its own end. Both clients ask again if a reply has no length, no chunks and is not a whole JSON
object. The Rust client also asks again if a refusal's body is cut off; it used to give up with the status and no code.

**Tests.** `tidewater/tests/cut_off_replies.rs`; `acceptance/test_cut_off_replies.py`, through a real nginx, and with
replies cut at every seventh byte; two in `client/tests/failover.rs`.

**Cost.** Over HTTP/1.0 a long feed is twice the work, and nothing is sent until it has been measured. A job whose long
feed differs in length between two readings of one snapshot cannot be read that way. The tests need nginx.

**Not chosen.** Refusing HTTP/1.0 would have made long feeds unreadable behind a stock proxy. A last row that marks the
end would protect only readers who look for it. A proxy that takes chunks from a node and gives HTTP/1.0 to its own
client still hides a cut from that client; ours refuse such a reply.
